//! Asks each machine that has left a hunt which runs it kept, so that the hunt can pass although that machine is then restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use agent::{Agent, Survey};
use anyhow::Result;
use coordination::{Access, Machine, RunId};
use hunt::Hunt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::hunter::Hunter;
use super::{LEDGER, agent_id, machine_of};

/// A machine that is cut off may be back at any time, and a dead one never is. So the pause doubles.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const ASKED_AT_ONCE: usize = 64;
/// How long a drain waits for a hunt, which may have no coordinator left to ask.
const DRAIN_LIMIT: Duration = Duration::from_secs(60);
const DRAIN_POLL: Duration = Duration::from_secs(1);

/// The coordinator's part.
#[derive(Default)]
pub struct Departures {
    /// When each agent is next asked, and the pause after that.
    due: BTreeMap<String, (Instant, Duration)>,
    answers: JoinSet<Option<Listing>>,
}

struct Listing {
    agent: String,
    numbers: BTreeSet<u64>,
    /// The hunt's latest run when the machine was asked.
    last_run: u64,
}

impl Departures {
    /// Takes in the answers so far, and asks the silent agents that `have_left` the hunt's share.
    pub fn review(&mut self, hunter: &Hunter, hunt: &mut Hunt, have_left: impl Fn(&str) -> bool) {
        while let Some(answer) = self.answers.try_join_next() {
            // The machine may have come back meanwhile, and left with other runs.
            let is_current = |it: &Listing| hunt.ledger().runs_given_up().last() <= Some(&it.last_run);
            if let Some(Listing { agent, numbers, .. }) = answer.ok().flatten().filter(is_current) {
                hunt.note_kept_by(&agent, numbers);
            }
        }
        let (ledger, now) = (hunt.ledger(), Instant::now());
        let silent = BTreeSet::from_iter(ledger.silent_machines().filter(|agent| have_left(agent)));
        self.due.retain(|agent, _| silent.contains(agent));
        for agent in silent {
            let (due, pause) = self.due.entry(agent.clone()).or_insert((now, FIRST_PAUSE));
            if *due <= now && self.answers.len() < ASKED_AT_ONCE {
                (*due, *pause) = (now + *pause, LONGEST_PAUSE.min(*pause * 2));
                let (access, id, agent) =
                    (hunter.access.clone(), hunter.assignment.hunt.clone(), agent.clone());
                let last_run = ledger.last_run();
                self.answers.spawn(async move {
                    let numbers = ask(&access, &id, &agent).await?;
                    Some(Listing { agent, numbers, last_run })
                });
            }
        }
    }
}

/// Only the incarnation that hosted the runs can answer for them, and only once it has ended the loan. To end a run under a
/// live hunter would give that run a result, which could rule out the hunt's pass.
async fn ask(access: &Access, hunt: &RunId, agent: &str) -> Option<BTreeSet<u64>> {
    let machine = access.store.value(&Machine::ALL.key(machine_of(agent))).await.ok()?;
    let agent = Agent::new(access, hunt, &machine.filter(|it| agent_id(it) == agent)?);
    let refusal = agent.hand_in(BTreeSet::new()).await.err()?;
    matches!(refusal.downcast_ref(), Some(rpc::Error::Refused(_))).then_some(())?;
    agent.runs_of_hunt(false).await.ok()
}

/// Waits until no hunt depends on these drained `machines`, and returns the hunts that still do after a minute.
pub async fn await_hunts(access: &Access, machines: &[Machine]) -> Result<Vec<RunId>> {
    let (mut loans, began) = (Survey::take(access).await?.loans, Instant::now());
    loop {
        for loan in std::mem::take(&mut loans) {
            // A team writes its ledgers, and a malformed one must not stop a drain.
            let ledger = access.store.of_run(&loan.team, &loan.hunt).value(&LEDGER).await.ok().flatten();
            let is_needed = |machine| ledger.as_ref().is_some_and(|it| it.depends_on(&agent_id(machine)));
            loans.extend(machines.iter().any(is_needed).then_some(loan));
        }
        if loans.is_empty() || began.elapsed() > DRAIN_LIMIT {
            return Ok(loans.into_iter().map(|loan| loan.hunt).collect());
        }
        sleep(DRAIN_POLL).await;
    }
}
