//! Compares a hunt's final ledger with the runs that the fleet has. A failure in either stands.
//!
//! The ledger is not changed, so every command that concludes the hunt does this again, and finds the runs of a machine that
//! has come back since.

use std::collections::BTreeSet;
use std::path::Path;

use agent::Agent;
use agent::archive::Archive;
use anyhow::{Context, Result};
use coordination::{Access, Machine, RunId};
use futures::{StreamExt, stream};
use history::{Interval, Time};
use hunt::{Hunt, Ledger, RunName, Summary};
use results::event_log::ProcessEvent;
use tracing::{debug, warn};
use verdict::attribution::JudgedExit;
use verdict::{Facts, RunDir, RunResult};

use super::follow::Follower;
use super::{HEARD, MACHINES, agent_id, id_of_run};
use crate::run::Retrieved;

const ASKED_AT_ONCE: usize = 64;
/// Every machine reaches the same bucket.
const BUCKET_READERS_TRIED: usize = 2;

impl Follower<'_> {
    /// `folder` is where the runs are examined.
    pub(super) async fn add_late_runs(&self, ledger: Ledger, folder: &Path) -> Result<Ledger> {
        let RunsOnFleet { mut numbers, former_members, mut answered } =
            runs_on_fleet(self.access, self.id, &ledger.runs_given_up()).await?;
        let handed_over = ledger.tally.kept_by_unheard.iter().filter(|(_, kept)| kept.is_subset(&numbers));
        answered.extend(handed_over.map(|(machine, _)| machine.clone()));
        numbers.retain(|number| ledger.tally.kept.iter().all(|kept| kept.name.number != *number));
        let mut hunt = Hunt::new(self.spec.settings.clone(), ledger);
        for number in numbers {
            if let Err(error) = self.add_late_run(&mut hunt, number, &former_members, folder).await {
                let run = id_of_run(self.id, number);
                hunt.stop(&format!(
                    "run {run} may have failed; try `faultline fleet fetch {run}` ({error:#})"
                ));
            }
        }
        self.note_heard(&mut hunt, &answered).await?;
        Ok(hunt.ledger().clone())
    }

    /// Clears the machines that have answered now, or did when the hunt was last concluded.
    async fn note_heard(&self, hunt: &mut Hunt, answered: &BTreeSet<String>) -> Result<()> {
        let (store, tally) = (self.access.run(self.id)?, &hunt.ledger().tally);
        if tally.unheard.is_empty() {
            return Ok(());
        }
        let mut heard = store.value(&HEARD).await?.unwrap_or_default();
        heard.extend(tally.unheard.intersection(answered).cloned());
        // Otherwise a machine may have the only copy of something that rules out a pass.
        if tally.unarchived.is_empty() && tally.problems.is_empty() {
            store.put(&HEARD, &heard).await?;
        }
        heard.iter().for_each(|machine| hunt.note_heard(machine));
        Ok(())
    }

    /// A run that adds nothing is deleted, as it would have been had its machine reported it.
    async fn add_late_run(
        &self,
        hunt: &mut Hunt,
        number: u64,
        former_members: &[Machine],
        folder: &Path,
    ) -> Result<()> {
        let (access, id) = (self.access, &id_of_run(self.id, number));
        let (folder, archive) =
            (tempfile::tempdir_in(folder)?, Archive::with_former_members(access, id, former_members)?);
        let run_dir = RunDir::at(folder.path());
        // An attempt to archive a run may have left only a part of a copy, which no fetch brings. If that run had failed,
        // the ledger says so.
        let Some(retrieved) = Retrieved::bring_if_any(&archive, id, None, &run_dir, &[]).await? else {
            return Ok(());
        };
        let had_saved_a_finding = agent::may_hold_a_finding(run_dir.folder());
        retrieved.decide(access, None, Default::default(), results::Problem::NoResult).await?;
        let result = run_dir.result().context("it has no result")?;
        let facts = run_dir.facts()?;
        let mut summary =
            Summary::of(&result, Some(&facts), hunt.ledger().searched_for.unwrap_or_default(), false);
        if run_dir.was_decided_by_fetch() {
            // The reasons of a run that was killed say only that.
            summary.simulator_problem = None;
            let is_unexplained =
                had_saved_a_finding && summary.failures.is_empty() && summary.leads.is_empty();
            let lost_replies = facts.log.iter().filter_map(verdict::rules_out_pass);
            summary.suspicion = (lost_replies.chain(verdict::unexplained_hangs(&facts)))
                .chain(unjudged_crash(&run_dir, &facts, &result))
                .chain(
                    is_unexplained
                        .then(|| "something had gone wrong that can no longer be judged".to_owned()),
                )
                .next();
        }
        let is_archived = retrieved.retrieval.archived.is_some();
        if hunt.add_late_run(RunName { number, seed: result.run.seed }, summary) {
            let save = archive.save_retrieved(&retrieved.retrieval, run_dir.folder());
            hunt.note_archived(
                number,
                is_archived || save.await.inspect_err(|error| warn!("{error:#}")).is_ok(),
            );
        } else {
            retrieved.ensure_whole()?;
            if !retrieved.retrieval.is_from_archive
                && let Err(error) = archive.delete(&[]).await
            {
                warn!("run {id} stays on its machine: {error:#}");
            }
        }
        Ok(())
    }
}

/// An exit that nothing accounts for, and that the `result` of a killed run does not blame on the store. The run ended before
/// it had recorded the exit, or checked its machine afterwards. What ended the run may have sent the store a signal too.
fn unjudged_crash(run_dir: &RunDir, facts: &Facts, result: &RunResult) -> Option<String> {
    let mut timeline = facts.timeline();
    let end = Time(facts.log.iter().map(|logged| logged.during.until.0).max().unwrap_or(0));
    for node in facts.plan.store.provisioned() {
        for exit in agent::hunting::logged_exits(run_dir.folder(), node) {
            let exited = ProcessEvent::Exited { node, exit, full_disk_unnoticed: false, roles: None };
            timeline.observe(Interval { from: end, until: end }, &exited);
        }
    }
    let is_reported = |crash: &JudgedExit| {
        let id = crash.as_failure().exit_id;
        result.store_failures.iter().any(|failure| failure.exit_id == id)
    };
    let mut crashes = timeline.unaccounted().filter(|crash| !crash.answer.may_be_from_the_host());
    let crash = crashes.find(|crash| !is_reported(crash) && result.leads.is_empty())?;
    Some(format!("{}, and the run was cut off before it could judge that; hunt again", crash.describe()))
}

/// The runs of a hunt that are in the archive, or that a machine has kept.
pub(super) struct RunsOnFleet {
    pub numbers: BTreeSet<u64>,
    /// The machines that answered although they are not in the fleet.
    former_members: Vec<Machine>,
    /// The [`agent_id`] of each machine that answered.
    answered: BTreeSet<String>,
}

/// A machine that still has any of the runs that were `given_up` hands them in first.
pub(super) async fn runs_on_fleet(
    access: &Access,
    hunt: &RunId,
    given_up: &BTreeSet<u64>,
) -> Result<RunsOnFleet> {
    let members = access.machines().await?;
    let borrowed = if given_up.is_empty() { Vec::new() } else { access.run(hunt)?.values(&MACHINES).await? };
    // TCP backs off during a cut, so a machine may be back for as long as it was away before it rejoins the fleet.
    let mut former_members = borrowed;
    former_members.retain(|machine| members.iter().all(|member| member.name != machine.name));
    let ask = async |machine| {
        let agent = Agent::new(access, hunt, machine);
        if !given_up.is_empty() {
            // A machine that is no longer lent refuses, and has kept its runs already.
            agent.hand_in(given_up.clone()).await.ok();
        }
        let numbers = agent.runs_of_hunt(false).await.inspect_err(|error| debug!("{error:#}")).ok()?;
        Some((agent, numbers))
    };
    let machines = stream::iter(members.iter().chain(&former_members));
    let answers: Vec<_> = machines.map(ask).buffer_unordered(ASKED_AT_ONCE).collect().await;
    let (agents, numbers): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
    let mut numbers = BTreeSet::from_iter(numbers.into_iter().flatten());
    for agent in agents.iter().take(BUCKET_READERS_TRIED) {
        match agent.runs_of_hunt(true).await {
            Ok(in_bucket) => {
                numbers.extend(in_bucket);
                break;
            }
            Err(error) => warn!("can't list the hunt's archived runs: {error:#}"),
        }
    }
    let has_answered = |machine: &Machine| agents.iter().any(|agent| agent.machine() == machine);
    former_members.retain(has_answered);
    let answered = agents.iter().map(|agent| agent_id(agent.machine())).collect();
    Ok(RunsOnFleet { numbers, former_members, answered })
}
