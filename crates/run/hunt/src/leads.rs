//! Tries on the real engine what simulated runs have found.
//!
//! The episodes before the failure are replayed there, ahead of any new seed. A replay counts as a run only if it rules out a
//! pass, so it can't help a hunt to pass. A failure that [stands](Lead::stands) is a finding whatever its replays show. Any
//! other is a store failure that no control has cleared, and a pass needs a first round of its replays, which may go on after
//! the hunt's time.

use std::time::Duration;

use history::count;
use plan::{Engine, Plan, Script};
use serde::{Deserialize, Serialize};
use shrink::Schedule;
use verdict::{Facts, Failure, RunResult, Verdict};

use crate::ledger::Attempt;
use crate::summary::clip;
use crate::{Hunt, Ledger, Order, RunName, Summary, Tally};

/// How many of the episodes before a lead each replay repeats. Most bugs need one or two, but a lead may show late.
const EPISODES: [u8; 3] = [3, 6, 1];
const ROUND: u64 = EPISODES.len() as u64;
const LONGEST_REPLAY: Duration = Duration::from_secs(20);
/// A lead that does not stand, and that no replay has shown, is tried again from each later run that has it, up to this many
/// replays in all.
const MAX_REPLAYS: u64 = 12;
/// How long after the hunt's time an owed replay may still begin.
const MAX_OVERTIME: Duration = Duration::from_secs(300);
/// These bound the size of the ledger.
const MAX_LEADS: usize = 100;
const MAX_LEADS_IN_REPLAY: usize = 4;

/// A distinct failure of the simulated runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    pub failure: Failure,
    /// Whether its first run blamed the store for it.
    #[serde(default)]
    pub stands: bool,
    /// The first run that showed it, and how many did.
    pub run: RunName,
    pub runs: u64,
    /// How many replays have finished.
    pub replays: u64,
    /// Why a replay of a lead that stands could not be made, as on a machine that lacks one of its faults.
    #[serde(default)]
    pub obstacle: Option<String>,
    /// Whether any of them tested all that its plan asks for.
    #[serde(default)]
    has_passed_a_replay: bool,
    /// How many are waiting or under way.
    open_replays: usize,
    /// The episodes that they repeat.
    scripts: Vec<Script>,
}

/// One try at a lead.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Replay {
    /// An index into [`Tally::leads`].
    lead: usize,
    /// 0 if the ledger had no room for the lead's episodes. The replay is then the whole run.
    episodes: u8,
}

impl Lead {
    /// A run's own leads, and each new failure of a simulated run.
    pub fn all_of(result: &RunResult, facts: Option<&Facts>) -> Vec<Lead> {
        let of = |lead: &verdict::Lead, stands| {
            let scripts = facts.map(|facts| shrink::scripts_before(lead, facts, result));
            Lead { stands, ..Lead::after(scripts.unwrap_or_default(), &lead.failure) }
        };
        let new = result.failures.iter().filter(|it| result.engine.is_simulated() && it.known.is_none());
        let standing = new.map(|failure| of(&verdict::Lead::of(failure, result), true));
        result.leads.iter().map(|lead| of(lead, false)).chain(standing).take(MAX_LEADS).collect()
    }

    pub(crate) fn after(mut scripts: Vec<Script>, failure: &Failure) -> Lead {
        let most = EPISODES.into_iter().max().unwrap_or_default();
        scripts.drain(..scripts.len().saturating_sub(most.into()));
        let failure = Failure { example: clip(&failure.example), ..failure.clone() };
        Lead {
            failure,
            scripts,
            stands: false,
            run: RunName::default(),
            runs: 0,
            replays: 0,
            obstacle: None,
            has_passed_a_replay: false,
            open_replays: 0,
        }
    }

    /// What a run with this lead is an [example of](Summary::outcomes).
    pub(crate) fn outcome(&self) -> String {
        format!("lead {}", self.failure.signature)
    }

    /// Whether the hunt waits for another replay. For a lead that stands it waits only so that its result can name one.
    fn is_owed_a_replay(&self) -> bool {
        self.replays < if self.stands { 1 } else { ROUND }
    }

    fn is_worth_a_replay(&self) -> bool {
        let most = if self.stands { ROUND } else { MAX_REPLAYS };
        self.failure.known.is_none() && self.obstacle.is_none() && self.replays < most
    }

    /// Why the lead keeps a hunt from passing, if no replay has shown it.
    fn doubt(&self) -> Option<String> {
        let Lead { failure: Failure { signature, known, .. }, run, .. } = self;
        (known.is_none() && (self.is_owed_a_replay() || !self.has_passed_a_replay)).then(|| {
            format!(
                "{signature} showed in the simulated run {run}, and had {} on the real engine, where a pass needs {ROUND}, \
                 of which one must pass; run its schedule.toml with --engine real",
                count(self.replays, "replay")
            )
        })
    }
}

impl Tally {
    /// Whether any run but an extra one was blamed for the same failure.
    pub fn has_reproduced(&self, lead: &Lead) -> bool {
        self.findings.iter().any(|it| it.failure.signature == lead.failure.signature && it.own.runs > 0)
    }

    /// Why the leads keep a hunt from passing, although no run has failed.
    pub(crate) fn doubt_from_leads(&self) -> Option<String> {
        self.leads.iter().find_map(Lead::doubt)
    }
}

impl Hunt {
    /// Where the owed replays are among the runs to make again, while they may still begin.
    pub(crate) fn owed_replays(&self, now: Duration) -> impl Iterator<Item = usize> {
        let Ledger { tally, repeats, is_cancelling, searched_for, .. } = &self.ledger;
        let is_stopped = *is_cancelling || searched_for.is_some() || !tally.problems.is_empty();
        let may_begin = !is_stopped && now < self.settings.time.saturating_add(MAX_OVERTIME);
        let is_owed =
            |attempt: &Attempt| attempt.replay.is_some_and(|it| tally.leads[it.lead].is_owed_a_replay());
        (0..repeats.len()).filter(move |index| may_begin && is_owed(&repeats[*index]))
    }

    /// Takes in a run of the search, whose failures are in the tally already.
    pub(crate) fn follow_leads(&mut self, run: RunName, replay: Option<Replay>, summary: &mut Summary) {
        let Ledger { tally, repeats, .. } = &mut self.ledger;
        if let Some(Replay { lead, .. }) = replay {
            let lead = &mut tally.leads[lead];
            (lead.replays, lead.open_replays) = (lead.replays + 1, lead.open_replays.saturating_sub(1));
            lead.has_passed_a_replay |= summary.verdict_of_new_failures == Verdict::Pass;
        }
        for mut new in std::mem::take(&mut summary.leads) {
            let scripts = std::mem::take(&mut new.scripts);
            let index = tally.leads.iter().position(|lead| lead.failure.signature == new.failure.signature);
            // Only crashes have any number of signatures.
            if index.is_none() && tally.leads.len() >= MAX_LEADS {
                if new.failure.known.is_none() && !new.stands {
                    tally.note_problem(&format!(
                        "only the first {MAX_LEADS} leads were replayed; hunt with --engine real"
                    ));
                }
                continue;
            }
            tally.leads.extend(index.is_none().then_some(Lead { run, ..new }));
            let index = index.unwrap_or(tally.leads.len() - 1);
            let in_replay = tally.leads.iter().filter(|lead| lead.open_replays > 0).count();
            let lead = &mut tally.leads[index];
            lead.runs += 1;
            let has_room = in_replay < MAX_LEADS_IN_REPLAY;
            if lead.is_worth_a_replay() && lead.open_replays == 0 && (has_room || lead.is_owed_a_replay()) {
                let (scripts, episodes) = if has_room { (scripts, EPISODES) } else { Default::default() };
                (lead.scripts, lead.open_replays) = (scripts, episodes.len());
                let replays = episodes.map(|episodes| Some(Replay { lead: index, episodes }));
                repeats.extend(replays.map(|replay| Attempt { replay, ..Attempt::of(run.seed) }));
            }
        }
        self.drop_needless_replays();
    }

    /// Takes in a replay that could not be made. Returns false if the verdict needs it.
    pub(crate) fn excuse_replay(&mut self, Replay { lead, .. }: Replay, why: &str) -> bool {
        let lead = &mut self.ledger.tally.leads[lead];
        let stands = lead.stands;
        lead.obstacle = stands.then(|| clip(why));
        self.drop_needless_replays();
        stands
    }

    fn drop_needless_replays(&mut self) {
        let Ledger { tally, repeats, .. } = &mut self.ledger;
        for index in 0..tally.leads.len() {
            let lead = &tally.leads[index];
            if lead.open_replays == 0 || lead.obstacle.is_some() || tally.has_reproduced(lead) {
                (tally.leads[index].scripts, tally.leads[index].open_replays) = (Vec::new(), 0);
                repeats.retain(|attempt| attempt.replay.is_none_or(|replay| replay.lead != index));
            }
        }
    }

    /// `original` has the seed of the run that had the lead. If the lead's episodes make no valid plan, it searches.
    pub(crate) fn replay_order(
        &self,
        number: u64,
        mut original: Plan,
        Replay { lead, episodes }: Replay,
    ) -> Order {
        debug_assert_eq!(original.engine, Engine::Real);
        self.add_failures_of_earlier_build(&mut original);
        let scripts = &self.ledger.tally.leads[lead].scripts;
        let last = scripts.iter().enumerate().skip(scripts.len().saturating_sub(episodes.into()));
        let replay = Schedule::of(last).plan(&original, original.workload.duration.min(LONGEST_REPLAY));
        // In true time, an idle stretch would outlast the hunt.
        let is_brief = |replay: &Plan| episodes > 0 && replay.faults.longest_idle().is_zero();
        let plan = replay.on_engine(Engine::Real).ok().filter(is_brief).unwrap_or(original);
        Order { number, goes_on: !plan.known_failures.is_empty(), is_extra: false, plan }
    }
}
