//! Bringing a fleet's run to this machine, and saying what could not be brought.

use agent::archive::{Archive, Retrieval};
use anyhow::{Result, bail};
use controller::RunSpec;
use coordination::{Access, MachineName, RunId};
use tracing::warn;
use verdict::{Facts, RunDir, RunResult};

use super::salvage::{agreed_facts, salvage};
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
    /// Whether the folder has the facts that the run's controllers committed.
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
        let machines = run_spec.map(RunSpec::machine_names);
        let retrieval =
            Archive::of(access, id)?.retrieve(machines.as_deref(), run_dir.folder(), left_out).await?;
        let is_empty =
            run_dir.folder().read_dir().is_ok_and(|mut files| files.all(|file| file.is_ok_and(is_hidden)));
        if run_spec.is_none() && retrieval.archived.is_none() && retrieval.missing.is_empty() && is_empty {
            return Err(usage(format!(
                "no machine has anything of run {id}; `faultline fleet runs` lists your team's"
            )));
        }
        Ok(Retrieved { id: id.clone(), run_dir: run_dir.clone(), retrieval })
    }

    /// Whether no controller's final result is to be had. One that the archive has lost is not made up for.
    pub fn needs_verdict(&self) -> bool {
        !self.retrieval.is_from_archive && !report::html::holds_result(self.run_dir.folder())
    }

    /// Decides the verdict from the folder and from what the controllers committed, and saves it. It is never a pass.
    pub async fn decide(&self, access: &Access, run_spec: &RunSpec, why: String) -> Result<Decided> {
        let (id, run_dir) = (&self.id, self.run_dir.clone());
        let agreed = agreed_facts(id, run_spec, &access.run(id)?).await;
        let unrecorded =
            |_| Facts::new(id.to_string(), run_spec.plan.clone(), run_spec.began, run_spec.machines.len());
        let is_agreed = agreed.is_some();
        let mut facts = agreed.unwrap_or_else(|| run_dir.facts().unwrap_or_else(unrecorded));
        facts.problems.push(why);
        facts.problems.extend(self.retrieval.missing.iter().cloned());
        facts.problems.extend(self.absence());
        // On a thread that the runtime does not wait for, so that an interrupt ends the command at once.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || drop(sender.send(salvage(&facts, &run_dir))));
        let result = receiver.await??;
        Ok(Decided { result, has_facts: is_agreed && self.run_dir.exists() })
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

    fn absence(&self) -> Option<String> {
        let Retrieval { coverage, result_machine, .. } = &self.retrieval;
        let absent: Vec<_> = coverage.absent().iter().map(MachineName::as_str).collect();
        let result = result_machine.as_ref().map(|machine| format!(", and {machine} has the run's result"));
        let (result, machines) = (result.unwrap_or_default(), absent.join(", "));
        (!absent.is_empty()).then(|| format!("the files of {machines} could not be gathered{result}"))
    }
}

fn is_hidden(file: std::fs::DirEntry) -> bool {
    file.file_name().as_encoded_bytes().starts_with(b".")
}
