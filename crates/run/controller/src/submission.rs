//! Claims a run's machines on a fleet, and replaces any on which the set-up fails.
//!
//! A set-up's error seldom names its cause, so each agent is asked to check its own machine again. If all pass, the
//! plan is at fault and the run fails. Otherwise the run releases its machines and keeps its place in the queue.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use agent::{Agent, Reservation};
use anyhow::{Context, Result};
use coordination::{Access, Member, Needs, RunId, cancellation};
use futures::future::join_all;
use plan::Plan;
use tokio::time::sleep;

use crate::abilities::require_all_kinds_of_fleet;
use crate::network_checks::BadMachines;
use crate::provision::{Setup, Unfit, machines_for, needs};
use crate::{Mode, OnFailure, RunSpec};

/// How long a run may need its certificate beyond its load, for its set-up, checking and archiving.
const CERTIFICATE_MARGIN: Duration = Duration::from_secs(2 * 3600);
const MAX_SET_UPS: usize = 10;
/// The pause between set-ups, so that a machine that was just lost leaves the fleet before it has failed all of them.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// What a user asks of a fleet.
pub struct Submission<'a> {
    pub access: &'a Access,
    pub run: &'a RunId,
    pub plan: &'a Plan,
    pub on_failure: OnFailure,
    /// The user's build of Faultline.
    pub build: &'a str,
    /// How long the run waits while too few machines are in service. Waiting for other runs has no limit.
    pub max_wait: Duration,
}

impl Submission<'_> {
    /// Returns once the run's controllers have started. `tell` is called with each message for the user.
    pub async fn start(&self, tell: impl Fn(String)) -> Result<RunSpec> {
        let Submission { access, run, plan, on_failure, max_wait, .. } = *self;
        let wanted = machines_for(plan, Mode::Fleet);
        let certificate_hours = plan
            .workload
            .duration
            .saturating_add(plan.idle_time() + CERTIFICATE_MARGIN)
            .as_secs()
            .div_ceil(3600);
        let needs = Needs { build: Some(self.build.into()), certificate_hours, ..needs(plan) };
        self.check_certificate()?;
        let members = Member::all(&access.store).await?;
        needs.check_possible(wanted, &members).map_err(Unfit)?;
        require_all_kinds_of_fleet(plan, wanted, &members).map_err(Unfit)?;
        let mut reservation = Reservation::enqueue(access, run, wanted, needs.clone()).await?;
        let (mut notes, mut avoid) = (Vec::new(), BTreeSet::new());
        loop {
            reservation.await_turn(max_wait, |queue| tell(queue.to_string())).await?;
            self.check_certificate()?;
            // A handle that has written is fenced once its keys are cleared, so each set-up has its own.
            let (agents, store) = (&reservation.agents, access.run(run)?);
            let setup = Setup { plan, mode: Mode::Fleet, on_failure, notes: &notes, cached: None };
            let error = match setup.provision(&store, agents).await {
                Ok(run_spec) => return Ok(run_spec),
                Err(error) => error,
            };
            let BadMachines(mut bad) = recheck(agents, &needs).await;
            for (machine, why) in error.downcast_ref::<BadMachines>().into_iter().flat_map(|bad| &bad.0) {
                bad.entry(machine.clone()).or_insert_with(|| why.clone());
            }
            if bad.is_empty() && agents.len() == wanted && !is_unanswered(&error) {
                return Err(error);
            }
            avoid.extend(bad.keys().cloned());
            let why = if bad.is_empty() { format!("{error:#}") } else { BadMachines(bad).to_string() };
            anyhow::ensure!(
                notes.len() + 1 < MAX_SET_UPS,
                "{MAX_SET_UPS} set-ups have failed, the last because {why}"
            );
            notes.push(format!("the run was set up again on other machines, because {why}"));
            tell(format!("setting up again, and keeping its place in the queue: {why}"));
            reservation.requeue(&avoid).await.context(why)?;
            let goes_on = cancellation::clear_unless_cancelled(&store).await?;
            anyhow::ensure!(goes_on, "the run was cancelled before it began");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The run's roles use the team's certificate until the run is archived.
    fn check_certificate(&self) -> Result<()> {
        let left = self.access.credentials.expiry()?.duration_since(SystemTime::now()).unwrap_or_default();
        let needed = self.plan.workload.duration.saturating_add(self.plan.idle_time() + CERTIFICATE_MARGIN);
        if left < needed {
            let [left, needed] = [left, needed].map(|time| time.as_secs() / 60);
            return Err(Unfit(format!(
                "your team's certificate expires in {left} minutes, and this run needs it for {needed}; \
                 ask the operator for a new one from `faultline fleet certs`"
            ))
            .into());
        }
        Ok(())
    }
}

/// Whether an agent did not answer, which no plan can cause.
fn is_unanswered(error: &anyhow::Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|error| !matches!(error, rpc::Error::Refused(_) | rpc::Error::Malformed(_)))
}

async fn recheck(agents: &[Agent], needs: &Needs) -> BadMachines {
    let check = async |agent: &Agent| {
        let why = match agent.recheck().await {
            Ok(health) => {
                let obstacle = needs.unmet_by(&health).or_else(|| needs.lacks_room(&health))?;
                format!("failed its own checks ({})", obstacle.detail)
            }
            Err(error) => format!("could not be checked ({})", error.root_cause()),
        };
        Some((agent.machine().name.clone(), why))
    };
    BadMachines(join_all(agents.iter().map(check)).await.into_iter().flatten().collect())
}
