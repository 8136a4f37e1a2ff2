//! The checking and saving phases: seal the record, collect the checkers' analyses, and write the run's folder.
//!
//! A result is valid only together with its record and its evidence. If either is lost before it has been collected,
//! the result is discarded and checking starts again. `result.json` is written last, so a folder that has it has the rest,
//! whatever becomes of the coordination store.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use std::time::Duration;

use agent::archive::{Archived, RESULT_MACHINE, SUPERSEDED, UNFINISHED};
use agent::{FileInfo, RelativePath};
use anyhow::{Context, Result};
use coordination::timeouts::{LONG_CALL_TIMEOUT, ROLE_FAILOVER_TIMEOUT};
use coordination::{MachineName, RoleKind, cancellation};
use futures::future::{join_all, try_join_all};
use live_check::Conclude;
use plan::Engine;
use record::{Manifest, Record};
use results::{Phase, Problem, StoreFailure};
use tokio::time::timeout;
use tracing::warn;
use verdict::{Analysis, CheckConfig, Facts, Questions, RunDir};

use crate::Mode;
use crate::disk_needs::disk_needed;
use crate::placement::{RoleInstance, Slot};
use crate::run::Run;
use crate::world::blocking;

/// How long a driver has to close its stream. After that it is fenced, which also proves where the stream ends.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the seal waits for the last events. They take milliseconds, unless a recorder must be replaced first.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);
/// Maximum attempts at checking. The loss of a machine can fail one attempt, but four failures suggest a bug in the
/// tester.
const MAX_ATTEMPTS: usize = 4;
const LOGS: &str = "logs";

impl Run {
    /// Returns the next phase.
    pub(crate) async fn check_and_save(&self) -> Result<Phase> {
        let (next, is_unarchived) = self.check_and_save_once().await?;
        // A file that was copied hours ago may have been damaged since, and no keeper takes such a file.
        if is_unarchived && self.world.drop_damaged_copies().await {
            self.note_event("checking was restarted: the controller's copy of the record was damaged".into())
                .await?;
            return Ok(self.check_and_save_once().await?.0);
        }
        Ok(next)
    }

    /// Returns the next phase, and whether archiving has failed.
    async fn check_and_save_once(&self) -> Result<(Phase, bool)> {
        let is_on_fleet = self.run_spec.mode == Mode::Fleet;
        if is_on_fleet {
            // A predecessor's archive stands: since then, part of the record may have been lost.
            if self.context.access.team()?.get(&Archived::ALL.key(&self.context.run)).await?.is_some() {
                return Ok((Phase::Done, false));
            }
            self.store.put(&RESULT_MACHINE, &None).await?;
        }
        self.prepare_next_segment().await?;
        self.check_with_retries().await?;
        if let Some(ended) = self.state().ended {
            if !is_on_fleet || self.await_second_copy(ended).await? {
                return Ok((Phase::Replacing, false));
            }
            // The segment is now the run's last.
            self.check_with_retries().await?;
        }
        if is_on_fleet {
            self.store.put(&RESULT_MACHINE, &Some(self.context.machine.clone())).await?;
            // The verdict does not depend on the archive. A run that is not archived stays on its machines.
            if let Err(error) = self.archive().await {
                warn!("{error:#}");
                return Ok((Phase::Done, true));
            }
        }
        Ok((Phase::Done, false))
    }

    async fn check_with_retries(&self) -> Result<()> {
        let mut attempts = 1;
        while let Err(error) = self.check().await {
            if attempts == MAX_ATTEMPTS {
                return Err(error);
            }
            attempts += 1;
            self.note_event(format!("checking was restarted: {error:#}")).await?;
        }
        Ok(())
    }

    /// Archives the run with all that its other machines would otherwise take with them when they prune it.
    async fn archive(&self) -> Result<()> {
        let mut folders = vec![LOGS, results::SAVED_DISKS];
        let of_segment =
            |number| folders.iter().map(move |name| format!("{}/{number}/{name}", history::segments::FOLDER));
        let earlier = Vec::from_iter((1..=self.run_spec.past.segments.len()).flat_map(of_segment));
        folders.extend(earlier.iter().map(String::as_str));
        if !blocking(|| self.run_dir.result()).is_ok_and(|result| result.record.gaps.is_empty()) {
            folders.push(Record::FOLDER);
        }
        let answered = self.gather_folders(&folders).await;
        let whole = answered.into_iter().map(async |name| self.has_own_folder(&name).await.then_some(name));
        let gathered: Vec<_> = join_all(whole).await.into_iter().flatten().collect();
        let mut absent = self.run_spec.machine_names();
        let spares = self.machines.layout().places.into_iter().map(|place| place.machine.name);
        absent.extend(Vec::from_iter(spares.filter(|name| !absent.contains(name))));
        absent.retain(|name| *name != self.context.machine && !gathered.contains(name));
        self.world.archive(&absent, disk_needed(&self.run_spec.plan, Mode::Fleet, false)).await
    }

    /// A machine may have come back without its disk.
    async fn has_own_folder(&self, machine: &MachineName) -> bool {
        let list = async { self.machines.agent(machine)?.files(&agent::WORK.parse()?).await };
        list.await
            .is_ok_and(|files| agent::archive::origin::of_listing(&files, machine).as_ref() == Some(machine))
    }

    async fn check(&self) -> Result<()> {
        self.reports().headline = None;
        blocking(|| self.run_dir.withdraw_result())?;
        let sealed = self.seal().await?;
        let manifest = self.with_files_of_dead_recorders(sealed.clone()).await;
        let facts = self.sealed_facts(manifest.as_ref()).await?;
        let answer = self.ask_checkers(sealed.as_ref(), &verdict::questions(&facts)).await;
        // The checkers have read only what the live recorders had.
        let answer = answer.filter(|_| manifest == sealed);
        let mut is_gathered = false;
        let (analysis, checkers) = match answer.filter(|(analysis, _)| is_final(analysis, &facts)) {
            Some((mut analysis, checkers)) => {
                let (values, mut has_redeliveries) = (verdict::unrecorded_values(&facts), false);
                if let Some(manifest) = manifest.as_ref().filter(|_| !values.is_empty()) {
                    self.gather_record_to_read(manifest).await?;
                    is_gathered = true;
                    let record = blocking(|| Record::open(&self.run_dir.record()))?;
                    analysis.never_sent = blocking(|| analysis::never_sent(&record, values));
                    let model = self.run_spec.plan.workload.model;
                    has_redeliveries =
                        blocking(|| results::event_log::with_redeliveries(record, model)).has_redeliveries();
                }
                match has_redeliveries {
                    true => (self.check_alone(manifest.as_ref(), &facts).await?, None),
                    false => (analysis, Some(checkers)),
                }
            }
            None => (self.check_alone(manifest.as_ref(), &facts).await?, None),
        };
        let mut facts = self.last_facts(facts).await?;
        facts.withdrawals = verdict::Withdrawals::of(&facts, &analysis);
        let mut result = verdict::conclude(&facts, manifest.as_ref(), &analysis);
        if !result.failures_to_attach().is_empty() || !result.run_verdict.violations().is_empty() {
            self.gather_failed_nodes(result.failures_to_attach()).await;
            blocking(|| self.run_dir.attach_failure_files(&self.run_spec.plan, &mut result));
        }
        let (is_last, violated) = (!self.goes_on_after(&result), result.run_verdict.keys().violated);
        match is_last {
            true => result = self.whole_result(result, &facts).await,
            false => facts.earlier.clear(),
        }
        blocking(|| self.run_dir.save_facts(&facts))?;
        self.await_overdue_copies().await;
        // A local run needs no early headline, since its whole result is ready at once. Unsaved disks would change it.
        let saves_disks = self.run_spec.plan.tester.save_disks && is_last;
        if self.run_spec.mode == Mode::Fleet && is_last && !saves_disks {
            blocking(|| self.unfinished().save_result(&result, &analysis))?;
            self.reports().headline = Some(result.run_verdict.headline().to_owned());
        }
        self.reports().upheld_violations = Some(violated);
        self.update_state(|state| state.phase = Phase::Saving).await?;

        if let Some((manifest, checkers)) = manifest.as_ref().zip(checkers) {
            if !is_gathered {
                self.gather_record(manifest).await?;
            }
            try_join_all(checkers.iter().map(|checker| self.gather_evidence(checker))).await?;
        }
        if saves_disks && let Err(error) = self.save_final_disks(&mut facts).await {
            facts.problems.push(format!("the disks were not saved for tester.save_disks: {error:#}").into());
            result = verdict::conclude(&facts, manifest.as_ref(), &analysis);
            self.gather_failed_nodes(result.failures_to_attach()).await;
            blocking(|| self.run_dir.attach_failure_files(&self.run_spec.plan, &mut result));
            result = self.whole_result(result, &facts).await;
            blocking(|| self.run_dir.save_facts(&facts))?;
        }
        // A fetch may take the result from this machine before it is archived. A full disk must not cost the result.
        if self.run_spec.mode == Mode::Fleet
            && let Err(error) = blocking(|| agent::archive::hash_record_and_evidence(self.run_dir.folder()))
        {
            warn!("can't keep the hashes of the record and the evidence: {error:#}");
        }
        // Fails if this controller has been replaced meanwhile. Its successor may be using the same folder.
        self.update_state(|_| ()).await?;
        blocking(|| self.run_dir.save_result(&result, &analysis))?;
        blocking(|| self.remove_unfinished());
        self.note_end_of_segment((!is_last).then_some(&result)).await
    }

    /// Has every process commit its last events, and seals the record. Returns `None` if it can't be sealed.
    async fn seal(&self) -> Result<Option<Manifest>> {
        let (closed, ()) =
            tokio::join!(self.roles.poll(RoleKind::Driver, &driver::Close, CLOSE_TIMEOUT), self.poll_exits());
        self.reports().note_drivers(closed);
        self.commit_counts().await?;
        // What a process does not commit in time is lost as if the process had been. This one's is kept in the facts.
        _ = tokio::join!(
            self.roles.poll(RoleKind::Nemesis, &nemesis::FlushEvents, FLUSH_TIMEOUT),
            timeout(FLUSH_TIMEOUT, self.log.flush())
        );
        match timeout(3 * ROLE_FAILOVER_TIMEOUT, self.world.seal_record())
            .await
            .context("sealing timed out")
            .flatten()
        {
            Ok(manifest) => Ok(Some(Manifest { run: Some(self.context.run.to_string()), ..manifest })),
            Err(error) => {
                self.note_problem(format!("the record could not be sealed: {error:#}")).await.map(|()| None)
            }
        }
    }

    /// A recorder that has died can't be asked for its frames, but its machine may still have them.
    async fn with_files_of_dead_recorders(&self, manifest: Option<Manifest>) -> Option<Manifest> {
        if self.run_spec.mode == Mode::Fleet && manifest.as_ref().is_none_or(|it| !it.gaps.is_empty()) {
            self.gather_folders(&[Record::FOLDER]).await;
        }
        manifest.map(|it| blocking(|| Record::open(&self.run_dir.record()).unwrap_or_default().extend(it)))
    }

    /// The facts with the events of the sealed record, which are read from the run's folder as `faultline check` will
    /// read them.
    async fn sealed_facts(&self, manifest: Option<&Manifest>) -> Result<Facts> {
        if let Some(manifest) = manifest.filter(|_| self.run_spec.mode == Mode::Fleet) {
            self.world.collect_events(manifest, &self.run_dir.record()).await?;
        }
        let mut facts = self.facts_without_events().await?;
        let record = blocking(|| Record::open(&self.run_dir.record())).unwrap_or_default();
        let record = manifest.cloned().into_iter().fold(record, Record::sealed_by);
        let recorded = blocking(|| facts.read_events(&record))?;
        blocking(|| facts.add_events(self.world.known_events(&recorded)));
        Ok(facts)
    }

    /// Where a result is until its record and its evidence have been collected. If they never are, a fetch still brings
    /// the violations that its headline announced, and retention spares the run for them.
    fn unfinished(&self) -> RunDir {
        RunDir::at(
            self.run_dir.folder().join(SUPERSEDED).join(self.context.machine.as_str()).join(UNFINISHED),
        )
    }

    fn remove_unfinished(&self) {
        let unfinished = self.unfinished();
        fs::remove_dir_all(unfinished.folder()).ok();
        for parent in unfinished.folder().ancestors().skip(1).take(2) {
            fs::remove_dir(parent).ok();
        }
    }

    /// Lists the last crashes of a run whose final reads were cut short, and brings the live view up to date.
    async fn poll_exits(&self) {
        if self.state().healed.is_some() {
            for (_, failures) in self.roles.poll(RoleKind::Nemesis, &nemesis::PollExits, CLOSE_TIMEOUT).await
            {
                self.reports().store_failures = failures;
            }
        }
    }

    async fn last_facts(&self, mut sealed: Facts) -> Result<Facts> {
        // The journal is read again, and a night's is too large to hold twice.
        sealed.journal = Default::default();
        let now = self.now();
        self.update_state(|state| state.checked = state.checked.or(now)).await?;
        let (answers, usage, hosts, collected, ()) = tokio::join!(
            self.poll_roles(),
            self.machines.usage(),
            self.final_health(),
            self.collect_driver_crashes(),
            self.have_agents_check_their_commits()
        );
        collected?;
        // A segment that an incident has ended is no pass, and the next can still be cancelled.
        let is_cancelled = match self.state().harm {
            Some(_) => self.store.value(&coordination::CANCELLED).await?.is_some(),
            None => !cancellation::close(&self.store).await?,
        };
        if is_cancelled {
            self.note_problem(Problem::Cancelled).await?;
        }
        let simulation = match self.run_spec.plan.engine {
            Engine::Real => None,
            Engine::Simulated => {
                Some(self.machines.agent(&self.context.machine)?.describe_simulation().await?)
            }
        };
        let facts =
            Facts { usage, hosts: hosts?, simulation, ..answers.and(self.facts_without_events().await)? }
                .with_events_of(sealed);
        if self.run_spec.mode == Mode::Fleet {
            // The facts may have been read from a backup of etcd. If so, an agent has noticed by now.
            self.context.lease.confirm(&self.context.access.store).await?;
        }
        Ok(facts)
    }

    /// Returns `None` if the record has a gap, or a checker met one or does not answer. A checker may have read frames
    /// that have since been lost, or have given up on frames that can be read again.
    async fn ask_checkers(
        &self,
        manifest: Option<&Manifest>,
        questions: &Questions,
    ) -> Option<(Analysis, Vec<RoleInstance>)> {
        manifest.filter(|manifest| manifest.gaps.is_empty())?;
        let pieces = Conclude::pieces(questions);
        let shares =
            Slot::all(RoleKind::Checker, &self.run_spec.plan).map(|slot| self.ask_checker(slot, &pieces));
        let answers = try_join_all(shares).await;
        let (mut all, mut checkers) =
            (Analysis::none(&CheckConfig::of(&self.run_spec.plan), questions), Vec::new());
        let warn = |error: &anyhow::Error| warn!("can't get the checkers' analyses: {error:#}");
        // One at a time, since each may list tens of megabytes of witnesses.
        for (copy, checker) in answers.inspect_err(warn).ok()? {
            let read = || anyhow::Ok(serde_json::from_reader(BufReader::new(File::open(copy)?))?);
            all.merge(blocking(read).inspect_err(warn).ok()?);
            checkers.push(checker);
        }
        all.streams.iter().all(|stream| stream.gap.is_none()).then_some((all, checkers))
    }

    async fn ask_checker(
        &self,
        slot: Slot,
        pieces: &[Conclude],
    ) -> Result<(std::path::PathBuf, RoleInstance)> {
        let mut next = 0;
        let checker = loop {
            let piece =
                pieces.get(next).context("the checker wants a piece of the questions that they lack")?;
            match self.roles.ask(slot, piece, LONG_CALL_TIMEOUT).await? {
                (_, Some(wanted)) => next = wanted,
                (checker, None) => break checker,
            }
        };
        let copy = self.context.folder.join(format!("findings-{}.json", slot.index));
        self.fetch_role_file(&checker, live_check::ANALYSIS_FILE, &copy).await?;
        Ok((copy, checker))
    }

    /// Checks what is left of the record in this process, as `faultline check` would.
    async fn check_alone(&self, manifest: Option<&Manifest>, facts: &Facts) -> Result<Analysis> {
        if let Some(manifest) = manifest {
            self.gather_record_to_read(manifest).await?;
        }
        let (check_config, evidence) = (CheckConfig::after(facts), self.run_dir.evidence());
        Ok(blocking(|| analysis::check_run(&self.run_dir, facts, &check_config, Some(&evidence)))?.1)
    }

    /// Damage to an early copy would read as a gap, although the recorders have the frames.
    async fn gather_record_to_read(&self, manifest: &Manifest) -> Result<()> {
        self.world.drop_damaged_copies().await;
        self.gather_record(manifest).await
    }

    async fn gather_record(&self, manifest: &Manifest) -> Result<()> {
        match self.run_spec.mode {
            Mode::Local => {
                blocking(|| manifest.save(&self.run_dir.record())).context("can't save the manifest")
            }
            Mode::Fleet => self.world.collect_record(manifest, &self.run_dir.record()).await,
        }
    }

    async fn gather_evidence(&self, checker: &RoleInstance) -> Result<()> {
        let to = self.run_dir.evidence().join(analysis::streaming::evidence_file(checker.slot.index));
        if self.run_spec.mode == Mode::Fleet {
            let from = checker.id().folder().join(&live_check::EVIDENCE_FILE.parse()?);
            let collected =
                self.world.collect_evidence(&self.machines.agent(&checker.machine)?, &from, &to).await;
            // A link to this machine's own file needs no room.
            if collected.is_ok() || checker.machine != self.context.machine {
                return collected;
            }
        }
        self.fetch_role_file(checker, live_check::EVIDENCE_FILE, &to).await
    }

    /// Copies a file from a role's folder to this machine.
    async fn fetch_role_file(&self, instance: &RoleInstance, name: &str, to: &Path) -> Result<()> {
        let from = instance.id().folder().join(&name.parse()?);
        if instance.machine != self.context.machine {
            return self.world.download(&self.machines.agent(&instance.machine)?, &from, to).await;
        }
        fs::remove_file(to).ok();
        fs::hard_link(from.under(self.run_dir.folder()), to).with_context(|| format!("can't keep {from}"))
    }

    /// Copies the nodes' logs and disks to the run's folder, and their stacks if the store has not recovered. What the nemesis
    /// has kept at the first failure stays.
    async fn gather_failed_nodes(&self, failures: &[StoreFailure]) {
        let failed: BTreeSet<&String> = failures.iter().flat_map(|failure| &failure.nodes).collect();
        let (layout, limit) = (self.machines.layout(), self.run_spec.plan.tester.keep_disks.as_u64());
        let nodes = layout.places.iter().flat_map(|place| place.nodes.iter().map(move |node| (place, *node)));
        let has_hung = failures.iter().any(|failure| failure.kind == results::StoreFailureKind::NoRecovery);
        // A node that was found crashed has had its disk saved already, before its restart.
        let saves = nodes.map(async |(place, node)| {
            let agent = self.machines.agent(&place.machine.name)?;
            let saved =
                if failed.contains(&node.to_string()) { agent.save_disk(node, limit).await } else { Ok(()) };
            saved.and(agent.keep_evidence(node, self.run_spec.plan.evidence_bytes_per_node(), has_hung).await)
        });
        for error in join_all(saves).await.into_iter().filter_map(Result::err) {
            warn!("some evidence of the failure was not kept: {error:#}");
        }
        self.gather_folders(&[LOGS, results::SAVED_DISKS]).await;
    }

    /// Copies the other machines' files in these parts of the run's folder. Returns the machines that gave them all.
    pub(crate) async fn gather_folders(&self, folders: &[&str]) -> Vec<MachineName> {
        let gather = async |agent: agent::Agent| {
            for folder in folders {
                for FileInfo { path, bytes } in agent.files(&folder.parse::<RelativePath>()?).await? {
                    let to = path.under(self.run_dir.folder());
                    // An earlier controller's machine has a manifest of its own, and early copies of others' logs.
                    let is_manifest = *folder == Record::FOLDER && path.parts().count() == 2;
                    if !is_manifest && !to.metadata().is_ok_and(|here| here.len() >= bytes) {
                        self.gather_file(&agent, &path, &to).await?;
                    }
                }
            }
            anyhow::Ok(agent.machine().name.clone())
        };
        let others =
            self.machines.agents().into_iter().filter(|agent| agent.machine().name != self.context.machine);
        let gathered = join_all(others.map(gather)).await.into_iter();
        gathered
            .filter_map(|one| one.inspect_err(|error| warn!("some files are missing: {error:#}")).ok())
            .collect()
    }

    /// Two machines may have a file of one name, and the longer is kept whichever arrives last.
    async fn gather_file(&self, agent: &agent::Agent, path: &RelativePath, to: &Path) -> Result<()> {
        let draft = to.with_file_name(format!(".from-{}", agent.machine().name));
        self.world.download(agent, path, &draft).await?;
        let bytes = draft.metadata()?.len();
        let is_shorter = to.metadata().is_ok_and(|here| here.len() > bytes);
        Ok(if is_shorter { fs::remove_file(draft) } else { fs::rename(draft, to) }?)
    }
}

/// The checkers began without the times of the clock jumps. A log that passes without them also passes with them.
/// They lacked the times of the restores too, without which they can't tell whether any restore was checked.
fn is_final(analysis: &Analysis, facts: &Facts) -> bool {
    let keys = analysis.tally.keys();
    keys.passed == keys.total && facts.journal.restores.is_empty()
        || facts.checked_model() == facts.plan.checked_model()
}
