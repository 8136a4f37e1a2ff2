//! A user's claim on machines, from joining the queue until the run's controllers take it over.
//!
//! Teams can't write claims, so an agent does it for them. Any agent can, and if it stops answering another
//! is used.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use coordination::{Access, Claim, Coordinator, Loan, Machine, MachineName, Needs, Queue, RunId, Team, Turn};
use rand::seq::IndexedRandom;
use rpc::Identity;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use crate::Agent;
use crate::request::RESTARTED;

const POLL: Duration = Duration::from_secs(1);
const AGENTS_TRIED: usize = 8;

/// Renews a run's claim until it is dropped. After that the claim lasts while any agent hosts one of the
/// run's controllers, and until the run's command has had time to seal the record without them.
pub struct Reservation {
    /// Empty while the run waits.
    pub agents: Vec<Agent>,
    claim_client: ClaimClient,
    _renewing: AbortOnDropHandle<()>,
}

impl Reservation {
    /// Claims any machines that are in service, and tells `waiting` whenever its place in the queue changes.
    pub async fn wait(
        access: &Access,
        run: &RunId,
        machines: usize,
        waiting: impl FnMut(&Queue),
    ) -> anyhow::Result<Self> {
        let mut reservation = Self::enqueue(access, run, machines, Needs::default()).await?;
        reservation.await_turn(Duration::MAX, waiting).await.map(|()| reservation)
    }

    /// Joins the back of the queue.
    pub async fn enqueue(
        access: &Access,
        run: &RunId,
        machines: usize,
        needs: Needs,
    ) -> anyhow::Result<Self> {
        let mut claim_client = ClaimClient::for_needs(access, run, &needs);
        let needs = &needs;
        claim_client.ask(|agent| async move { agent.enqueue(machines, needs.clone()).await }).await?;
        let renewing = AbortOnDropHandle::new(tokio::spawn(claim_client.clone().keep_renewing()));
        Ok(Self { agents: Vec::new(), claim_client, _renewing: renewing })
    }

    /// Waits for the machines. Fails once the fleet has continuously had too few in service for `max_wait`.
    pub async fn await_turn(
        &mut self,
        max_wait: Duration,
        mut waiting: impl FnMut(&Queue),
    ) -> anyhow::Result<()> {
        let (mut told, mut last_possible) = (None, Instant::now());
        loop {
            let queue = match self.claim_client.ask(|agent| async move { agent.take_turn().await }).await? {
                Turn::Granted(machines) => {
                    let ClaimClient { access, run, .. } = &self.claim_client;
                    self.agents = machines.iter().map(|machine| Agent::new(access, run, machine)).collect();
                    return Ok(());
                }
                Turn::Waiting(queue) => queue,
            };
            if queue.shortage.is_none() {
                last_possible = Instant::now();
            }
            ensure!(
                last_possible.elapsed() <= max_wait || queue.shortage.is_none(),
                "gave up after {} of {queue}; see `faultline fleet status`, or raise --max-wait",
                humantime::format_duration(max_wait)
            );
            if told.as_ref() != Some(&queue) {
                waiting(told.insert(queue));
            }
            sleep(POLL).await;
        }
    }

    /// Gives the machines back, and waits again at the place where the run first arrived.
    pub async fn requeue(&mut self, avoid: &BTreeSet<MachineName>) -> anyhow::Result<()> {
        self.agents.clear();
        self.claim_client.ask(|agent| async move { agent.requeue(avoid.clone()).await }).await
    }

    /// Frees a run's machines, or its place in the queue, at once.
    pub async fn release(access: &Access, run: &RunId) -> anyhow::Result<()> {
        ClaimClient::new(access, run).ask(|agent| async move { agent.release().await }).await
    }
}

/// Sends requests to the agent that last answered, and fails over to others.
#[derive(Clone)]
pub(crate) struct ClaimClient {
    access: Access,
    run: RunId,
    /// Selects agents of the same build, since another build may schedule by other rules.
    needs: Needs,
    agent: Option<Agent>,
}

impl ClaimClient {
    fn new(access: &Access, run: &RunId) -> Self {
        Self { access: access.clone(), run: run.clone(), needs: Needs::default(), agent: None }
    }

    pub fn for_needs(access: &Access, run: &RunId, needs: &Needs) -> Self {
        Self { needs: needs.clone(), ..Self::new(access, run) }
    }

    pub async fn ask<T, F>(&mut self, request: impl Fn(Agent) -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let mut untried = Vec::new();
        let mut tries = 0;
        loop {
            let agent = match self.agent.take() {
                Some(agent) => agent,
                None => self.another(&mut untried).await?,
            };
            let answer = request(agent.clone()).await;
            tries += 1;
            if !answer.as_ref().is_err_and(is_silent) || tries == AGENTS_TRIED {
                self.agent = Some(agent);
                return answer;
            }
        }
    }

    async fn another(&self, untried: &mut Vec<Machine>) -> anyhow::Result<Agent> {
        if untried.is_empty() {
            let members = self.access.members_best_first(&self.needs).await?;
            *untried = members.into_iter().rev().map(|member| member.machine).collect();
        }
        let machine = untried.pop().context("the fleet has no machines: start `faultline agent` on some")?;
        Ok(Agent::new(&self.access, &self.run, &machine))
    }

    async fn keep_renewing(mut self) {
        loop {
            sleep(Claim::TTL / 8).await;
            if let Err(error) = self.ask(|agent| async move { agent.renew().await }).await {
                warn!("can't renew the claim of run {}: {error:#}", self.run);
            }
        }
    }
}

/// Whether to try another agent: this one did not answer, or has restarted.
fn is_silent(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(rpc::Error::Refused(why)) => why == RESTARTED,
        _ => true,
    }
}

const SURVEY_ATTEMPTS: usize = 8;

/// A fleet's state, limited to what the caller may see.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeSurvey;

rpc::requests! { TakeSurvey => Survey; }

#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The machines that any run holds.
    pub held: Vec<MachineName>,
    /// How many runs wait, of all teams.
    pub waiting: usize,
    /// Oldest first: a team's own, or everyone's for an operator.
    pub claims: Vec<Claim>,
    /// The machines that any hunt has, and the loans that the caller may see.
    #[serde(default)]
    pub lent: Vec<MachineName>,
    #[serde(default)]
    pub loans: Vec<Loan>,
}

impl Survey {
    pub async fn take(access: &Access) -> anyhow::Result<Self> {
        let machines = access.machines().await?;
        let tried: Vec<_> = machines.choose_multiple(&mut rand::rng(), SURVEY_ATTEMPTS).collect();
        let mut survey = Err(anyhow!("the fleet has no machines"));
        for machine in tried {
            survey = access.dialer.client(machine.agent.clone()).call(&TakeSurvey).await.map_err(Into::into);
            if survey.is_ok() {
                break;
            }
        }
        survey
    }

    pub(crate) async fn for_peer(store: &Coordinator, peer: &Identity) -> anyhow::Result<Self> {
        let mut claims = Claim::all(store).await?;
        let held = claims.iter().flat_map(|claim| claim.machines.clone()).collect();
        let waiting = claims.iter().filter(|claim| claim.is_waiting()).count();
        let mut loans = store.values(&Loan::ALL).await?;
        let lent = loans.iter().flat_map(|loan| loan.machines.clone()).collect();
        let may_see = |team: &Team| *peer == Identity::Operator || *peer == Identity::Team(team.clone());
        claims.retain(|claim| may_see(&claim.team));
        loans.retain(|loan| may_see(&loan.team));
        Ok(Self { held, waiting, claims, lent, loans })
    }
}
