//! Bringing a fleet's run to this machine, and saying what could not be brought.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use agent::archive::{Archive, Retrieval, SUPERSEDED, UNFINISHED};
use anyhow::{Result, bail};
use controller::{RunSpec, fallback_copies};
use coordination::{Access, MachineName, RunId};
use record::Manifest;
use results::Problem;
use tracing::warn;
use verdict::{ConfirmedSoFar, Facts, RESULT_FILE, RunDir, RunResult, Verdict};

use super::salvage::{agreed_facts, latest_facts, salvage};
use crate::exit::usage;

/// A run's folder on this machine, with all that the fleet could give.
pub struct Retrieved {
    id: RunId,
    run_dir: RunDir,
    pub retrieval: Retrieval,
}

/// The verdict of a run that had none.
pub struct Decided {
    pub result: RunResult,
    /// Whether the folder has the facts that the run's controllers committed, as far as etcd still has them.
    pub has_facts: bool,
}

impl Retrieved {
    /// Leaves out the top-level folders in `left_out`. There is no `run_spec` once the run has been pruned.
    pub async fn bring(
        access: &Access,
        id: &RunId,
        run_spec: Option<&RunSpec>,
        run_dir: &RunDir,
        left_out: &[&str],
    ) -> Result<Retrieved> {
        Retrieved::bring_if_any(&Archive::of(access, id)?, id, run_spec, run_dir, left_out).await?.ok_or_else(
            || {
                usage(format!(
                    "no machine has anything of run {id}; `faultline fleet runs` lists your team's"
                ))
            },
        )
    }

    /// As [`bring`](Self::bring). `None` if nothing is known of the run.
    pub async fn bring_if_any(
        archive: &Archive,
        id: &RunId,
        run_spec: Option<&RunSpec>,
        run_dir: &RunDir,
        left_out: &[&str],
    ) -> Result<Option<Retrieved>> {
        let machines = run_spec.map(RunSpec::machine_names);
        let retrieval = archive.retrieve(machines.as_deref(), run_dir.folder(), left_out).await;
        let retrieval = retrieval.inspect_err(|_| drop(withdraw_pass(run_dir)))?;
        let is_empty =
            run_dir.folder().read_dir().is_ok_and(|mut files| files.all(|file| file.is_ok_and(is_hidden)));
        let is_unknown =
            run_spec.is_none() && retrieval.archived.is_none() && retrieval.missing.is_empty() && is_empty;
        Ok((!is_unknown).then(|| Retrieved { id: id.clone(), run_dir: run_dir.clone(), retrieval }))
    }

    /// Whether no controller's final result is to be had. One that the archive has lost is not made up for.
    pub fn needs_verdict(&self) -> bool {
        let Retrieval { is_from_archive, missing, .. } = &self.retrieval;
        (!is_from_archive || missing.is_empty()) && !report::html::holds_result(self.run_dir.folder())
    }

    /// The facts of the folder's verdict, if the folder has more than that verdict. An earlier fetch may have reached it
    /// while some machines were away. Or it is one segment's alone, if the run died before it could set that one aside.
    fn outdated_facts(&self, copies: &[RunDir]) -> Option<Facts> {
        let (run_dir, result) = (&self.run_dir, self.run_dir.result().ok());
        let lacks_a_segment = result.as_ref().is_some_and(|result| run_dir.has_segment_unknown_to(result));
        let facts = (lacks_a_segment || run_dir.was_decided_by_fetch()).then(|| run_dir.facts().ok())??;
        let mut all = facts.clone();
        copies.iter().for_each(|copy| copy.confirmed().add_to(&mut all));
        self.add_superseded_violations(&mut all);
        let has_more = lacks_a_segment
            || result.as_ref().is_some_and(|result| run_dir.has_failure_unknown_to(result))
            || copies.iter().any(|copy| copy.confirmed().segments_ended > Some(facts.earlier.len()))
            || ConfirmedSoFar::of(&all) != ConfirmedSoFar::of(&facts);
        // With less of the record, a new verdict might lack violations that the old one has.
        let loses_nothing = self.retrieval.missing.is_empty() && run_dir.record().exists()
            || result.is_some_and(|result| result.run_verdict.keys().violated == 0);
        (loses_nothing && has_more).then_some(facts)
    }

    fn superseded(&self) -> impl Iterator<Item = PathBuf> {
        self.run_dir.folder().join(SUPERSEDED).read_dir().into_iter().flatten().flatten().map(|it| it.path())
    }

    /// Adds the violations of the results that are not final. Only a run's last analysis may have found them, and a
    /// record with no manifest does not show them again.
    fn add_superseded_violations(&self, facts: &mut Facts) {
        let folders = self.superseded().flat_map(|folder| [folder.clone(), folder.join(UNFINISHED)]);
        let mut keys: BTreeSet<_> = facts.confirmed.iter().map(|violation| violation.key.clone()).collect();
        for result in folders.filter_map(|folder| RunDir::at(folder).result().ok()) {
            let violations = result.run_verdict.violations().iter();
            // The controller that reached that result had every excuse.
            facts.unexcused.extend(violations.clone().map(|violation| violation.kind));
            facts
                .confirmed
                .extend(violations.filter(|violation| keys.insert(violation.key.clone())).cloned());
        }
    }

    /// If the run needs a verdict, decides it from the folder, from what the controllers committed and from what this
    /// command has `seen`, and saves it. It is never a pass. There is no `run_spec` if etcd has lost the run, and then
    /// no verdict unless a controller's machine has given its copy of the plan.
    pub async fn decide(
        &self,
        access: &Access,
        run_spec: Option<&RunSpec>,
        seen: ConfirmedSoFar,
        why: Problem,
    ) -> Result<Option<Decided>> {
        let (id, run_dir, copies) = (&self.id, self.run_dir.clone(), fallback_copies(&self.run_dir));
        let outdated = self.outdated_facts(&copies);
        if outdated.is_none() && !self.needs_verdict() {
            return Ok(None);
        }
        let agreed = match run_spec {
            _ if outdated.is_some() => outdated,
            Some(run_spec) => agreed_facts(id, run_spec, &access.run(id)?).await,
            None => None,
        };
        let is_all_read = agreed.is_some() || run_spec.is_none();
        // A hunt's run has no spec in etcd. Its plan was at the top of its machine's folder.
        let set_aside = || self.superseded().find_map(|folder| RunDir::at(folder).facts().ok());
        let first = || run_spec.map(|run_spec| run_spec.first_facts(id)).or_else(set_aside);
        let Some(mut facts) = latest_facts(&run_dir, agreed, seen, first) else {
            return Ok(None);
        };
        self.add_superseded_violations(&mut facts);
        facts.problems.retain(|problem| *problem != why);
        facts.problems.push(why);
        facts
            .problems
            .extend(self.retrieval.missing.iter().cloned().chain(self.absence()).map(Problem::Other));
        // On a thread that the runtime does not wait for, so that an interrupt ends the command at once.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || drop(sender.send(salvage(&facts, &run_dir))));
        let result = receiver.await??;
        Ok(Some(Decided { result, has_facts: is_all_read && self.run_dir.exists() }))
    }

    /// Fails if the folder lacks anything that the fleet has, or that was archived. A machine that was lost during a
    /// run whose record is whole costs only its logs, so that is a warning.
    pub fn ensure_whole(&self) -> Result<()> {
        let mut missing = self.retrieval.missing.clone();
        let has_record = self.retrieval.result_machine.is_none()
            && self.run_dir.result().is_ok_and(|result| result.record.gaps.is_empty());
        match self.absence() {
            Some(absence) if self.retrieval.archived.is_some() && has_record => warn!("{absence}"),
            absence => missing.extend(absence),
        }
        if !self.retrieval.missing.is_empty() {
            withdraw_pass(&self.run_dir)?;
        }
        if !missing.is_empty() {
            bail!(
                "{} has only part of run {}: {}",
                self.run_dir.folder().display(),
                self.id,
                missing.join("; ")
            );
        }
        Ok(())
    }

    /// Fails if the result is a pass whose record was never collected, which an earlier build could archive.
    pub fn refuse_unsealed_pass(&self) -> Result<()> {
        let Retrieved { id, run_dir, retrieval } = self;
        // A trimmed run has no evidence, and a recorder's machine may have brought back a part of its record.
        let is_unsealed = (retrieval.is_unsealed || run_dir.record().exists() && run_dir.evidence().exists())
            && Manifest::load(&run_dir.record()).is_err_and(|error| error.kind() == ErrorKind::NotFound);
        if is_unsealed && run_dir.result().is_ok_and(|result| result.run_verdict.verdict() == Verdict::Pass) {
            self.ensure_whole().and(withdraw_pass(&self.run_dir))?;
            bail!("the record of run {id} has no manifest, so its result is no pass; run the plan again");
        }
        Ok(())
    }

    fn absence(&self) -> Option<String> {
        let Retrieval { coverage, result_machine, .. } = &self.retrieval;
        let absent: Vec<_> = coverage.absent().iter().map(MachineName::as_str).collect();
        let result = result_machine.as_ref().map(|machine| format!(", and {machine} has the run's result"));
        let (result, machines) = (result.unwrap_or_default(), absent.join(", "));
        (!absent.is_empty()).then(|| format!("the files of {machines} could not be gathered{result}"))
    }
}

/// CI and the index read a folder's verdict, and not the exit code of the command that failed to fill it. A result that
/// is too damaged to read may still say pass.
fn withdraw_pass(run_dir: &RunDir) -> Result<()> {
    if run_dir.result().is_ok_and(|result| result.run_verdict.verdict() != Verdict::Pass)
        || !report::html::holds_result(run_dir.folder())
    {
        return Ok(());
    }
    let (folder, aside) = (run_dir.folder(), run_dir.folder().join(SUPERSEDED));
    fs::remove_file(folder.join(report::html::FILE)).ok();
    report::summary::clear(folder)?;
    fs::create_dir_all(&aside)?;
    Ok(fs::rename(folder.join(RESULT_FILE), aside.join(RESULT_FILE))?)
}

fn is_hidden(file: std::fs::DirEntry) -> bool {
    file.file_name().as_encoded_bytes().starts_with(b".")
}
