//! The files of a run.

use std::fs::{self, File};
use std::io::{BufWriter, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use history::evidence::CheckSettings;
use history::{Draft, NodeId, Time};
use plan::Plan;
use record::Record;
use results::{Problem, StoreFailureKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::circumstances::keep_longer;
use crate::migration::{self, Version};
use crate::rules::hidden_messages;
use crate::segments::MAX_SEGMENTS;
use crate::{
    Analysis, Circumstances, Facts, RunResult, Series, Violation, log_excerpt, shallow_json, signatures,
    store_failures,
};

const FACTS: &str = "facts.json";
const CONFIRMED: &str = "confirmed.json";
const SERIES: &str = "series.json";
const PLAN: &str = "plan.toml";
const SCHEDULE: &str = "schedule.toml";

/// A run's folder.
#[derive(Clone, Debug)]
pub struct RunDir {
    folder: PathBuf,
}

/// The [`Facts`] about violations, for a run that has yet to save its last facts, and may be killed before it does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConfirmedSoFar {
    pub version: Version,
    /// How many of the run's segments had ended. `None` if the copy does not say.
    #[serde(default)]
    pub segments_ended: Option<usize>,
    pub confirmed: Vec<Violation>,
    pub clocks_are_suspect: bool,
    /// As they were when the last of the violations had been confirmed, or later.
    #[serde(default)]
    pub circumstances: Circumstances,
}

impl ConfirmedSoFar {
    /// Violations are only ever added, so the longer list is the later. Another segment's copy adds nothing.
    pub fn add_to(self, facts: &mut Facts) {
        if self.segments_ended.is_some_and(|ended| ended != facts.earlier.len()) {
            return;
        }
        facts.clocks_are_suspect |= self.clocks_are_suspect;
        keep_longer(&mut facts.confirmed, self.confirmed);
        self.circumstances.add_to(facts);
    }

    pub fn of(facts: &Facts) -> ConfirmedSoFar {
        let (confirmed, circumstances) = (facts.confirmed.clone(), Circumstances::of(facts));
        ConfirmedSoFar {
            confirmed,
            clocks_are_suspect: facts.clocks_are_suspect,
            circumstances,
            version: facts.version,
            segments_ended: Some(facts.earlier.len()),
        }
    }
}

const DISKS_KEPT: &str = "Each node's files from soon after the first failure are kept in disks/.";

impl RunDir {
    /// The files that [`facts`](Self::facts) reads.
    pub const FACT_FILES: [&str; 2] = [FACTS, CONFIRMED];
    /// A run has this file only from its first failure until its result.
    pub const CONFIRMED_FILE: &str = CONFIRMED;
    /// What each segment has of its own, besides its logs.
    pub const SEGMENT_FILES: [&str; 8] = [
        crate::RESULT_FILE,
        FACTS,
        SERIES,
        PLAN,
        SCHEDULE,
        Record::FOLDER,
        history::evidence::FOLDER,
        results::SAVED_DISKS,
    ];

    pub fn at(folder: impl Into<PathBuf>) -> RunDir {
        RunDir { folder: folder.into() }
    }

    /// Whether a run has been, or was being, written there.
    pub fn exists(&self) -> bool {
        self.holder_of_facts().is_some()
    }

    /// The folder with the latest `facts.json`. That file is moved aside with its segment, and the next saves its own only
    /// at its end.
    fn holder_of_facts(&self) -> Option<RunDir> {
        let segments = (1..MAX_SEGMENTS).rev().map(|number| self.segment(number));
        [self.clone()].into_iter().chain(segments).find(|holder| holder.folder.join(FACTS).is_file())
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The folder of one of the run's earlier segments, which are numbered from 1.
    pub fn segment(&self, number: usize) -> RunDir {
        RunDir::at(history::segments::folder_of(&self.folder, number))
    }

    pub fn record(&self) -> PathBuf {
        self.folder.join(Record::FOLDER)
    }

    /// The plan, with its variables and its seed filled in.
    pub fn plan(&self) -> PathBuf {
        self.folder.join(PLAN)
    }

    pub fn plan_text(&self) -> Result<String> {
        self.read_with(PLAN, |bytes| Ok(str::from_utf8(bytes)?.to_owned()))
    }

    pub fn logs(&self) -> PathBuf {
        self.folder.join("logs")
    }

    /// What a node logged up to its last exit.
    pub fn log_tail(&self, node: NodeId) -> std::io::Result<Vec<String>> {
        let latest = history::Interval { from: Time(i64::MAX), until: Time(i64::MAX) };
        let crash = results::StoreFailure::new(StoreFailureKind::Crash, [node], latest, "");
        log_excerpt::before(&self.logs(), node, &crash)
    }

    pub fn evidence(&self) -> PathBuf {
        self.folder.join(history::evidence::FOLDER)
    }

    /// The facts of the run's last segment, with all the earlier ones, whether the run finished or died.
    pub fn facts(&self) -> Result<Facts> {
        let mut facts =
            self.with_ended_segments(self.holder_of_facts().as_ref().unwrap_or(self).saved_facts()?);
        facts.log.clone_from(&facts.unrecorded);
        self.confirmed().add_to(&mut facts);
        self.read_events(&mut facts)?;
        Ok(facts)
    }

    pub(crate) fn saved_facts(&self) -> Result<Facts> {
        self.read_with(FACTS, |json| {
            let mut facts = migration::read_facts(json)?;
            crate::earlier_latency::add_conclusion(&mut facts, || self.result().ok());
            crate::ranges::check(&facts).map(|()| facts)
        })
    }

    /// Adds the events of the folder's record to `facts`. A record that can't be listed is left to its check, which
    /// reports that.
    pub fn read_events(&self, facts: &mut Facts) -> Result<()> {
        match Record::open(&self.record()) {
            Ok(record) => facts.read_events(&record.of_run(&facts.run)).map(drop),
            Err(_) => Ok(()),
        }
    }

    /// Whether a fetch reached the folder's verdict, because it found no controller's result.
    pub fn was_decided_by_fetch(&self) -> bool {
        #[derive(Deserialize)]
        struct Problems {
            problems: Vec<Problem>,
        }
        self.read(FACTS).is_ok_and(|Problems { problems }| problems.contains(&Problem::NoResult))
    }

    /// What a [`ConfirmedFile`](crate::ConfirmedFile) last saved, if anything.
    pub fn confirmed(&self) -> ConfirmedSoFar {
        self.read_with(CONFIRMED, ConfirmedSoFar::from_file).unwrap_or_default()
    }

    /// Whether the drain may have missed a message that the store still holds, so that its absence is no loss.
    pub fn may_hide_a_message(&self) -> bool {
        let is_in_doubt = self.facts().is_ok_and(|facts| hidden_messages::doubt(&facts).is_some());
        is_in_doubt && !self.result().is_ok_and(|result| result.run_verdict.keys().unknown == 0)
    }

    pub fn result(&self) -> Result<RunResult> {
        self.read(crate::RESULT_FILE)
    }

    pub fn series(&self) -> Result<Series> {
        self.read_with(SERIES, |json| {
            let series: Series = serde_json::from_slice(json)?;
            series.check_ranges().map(|()| series)
        })
    }

    /// Also writes the plan, and the faults as they ran, each as a plan that can be run.
    pub fn save_facts(&self, facts: &Facts) -> Result<()> {
        self.write(PLAN, facts.whole_plan().to_toml()?.as_bytes())?;
        if let Some(load) = facts.load {
            self.write(SCHEDULE, facts.journal.replay(&facts.plan, load.start).to_toml()?.as_bytes())?;
        }
        CheckSettings { model: facts.checked_model(), drained: facts.drained }.save(&self.folder)?;
        let path = self.folder.join(FACTS);
        let write = |draft: Draft| {
            shallow_json::write(BufWriter::new(draft.file()), facts).and_then(|()| draft.commit())
        };
        Draft::of(&path).and_then(write).with_context(|| format!("can't write {}", path.display()))
    }

    /// For a run whose last facts are saved, since those hold the same.
    pub fn remove_confirmed(&self) {
        fs::remove_file(self.folder.join(CONFIRMED)).ok();
    }

    pub fn save_result(&self, result: &RunResult, analysis: &Analysis) -> Result<()> {
        self.sync_evidence()?;
        self.write(SERIES, &serde_json::to_vec(&analysis.series)?)?;
        self.replace_result(result)
    }

    /// For a result that has been saved, and has since gained something that no verdict depends on.
    pub fn replace_result(&self, result: &RunResult) -> Result<()> {
        self.write(crate::RESULT_FILE, crate::inert_json::of(result)?.as_bytes())
    }

    /// Makes the evidence that the folder has so far survive a power loss.
    fn sync_evidence(&self) -> Result<()> {
        let sync = || {
            if self.evidence().is_dir() {
                for entry in fs::read_dir(self.evidence())? {
                    File::open(entry?.path())?.sync_all()?;
                }
                File::open(self.evidence())?.sync_all()?;
            }
            std::io::Result::Ok(())
        };
        sync().with_context(|| format!("can't sync {}", self.evidence().display()))
    }

    /// Adds to each of the result's store failures the log lines and the disks that this folder has of it.
    pub fn attach_failure_files(&self, plan: &Plan, result: &mut RunResult) {
        store_failures::attach_files(&mut result.store_failures, plan, &self.folder);
        let has_disk = |node| self.folder.join(results::saved_disk(node)).is_file();
        if result.run_verdict.notes().iter().all(|note| note != DISKS_KEPT)
            && plan.store.node_ids().all(has_disk)
        {
            result.run_verdict.note(DISKS_KEPT);
        }
        // What a node logged as it crashed is part of the crash's signature.
        result.failures = signatures::group(result, &plan.known_failures);
        crate::leads::attach_files(result, plan, &self.folder);
    }

    /// Removes a result and its evidence, which must not be mixed with those of another attempt.
    pub fn withdraw_result(&self) -> Result<()> {
        let removals =
            [fs::remove_file(self.folder.join(crate::RESULT_FILE)), fs::remove_dir_all(self.evidence())];
        match removals.into_iter().filter_map(Result::err).find(|error| error.kind() != ErrorKind::NotFound) {
            Some(error) => Err(error).with_context(|| format!("can't clear {}", self.folder.display())),
            None => Ok(()),
        }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.read_with(name, |json| Ok(serde_json::from_slice(json)?))
    }

    fn read_with<T>(&self, name: &str, parse: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        let path = self.folder.join(name);
        let read = || parse(&history::read_in(&self.folder, name)?);
        read().with_context(|| format!("can't read {}", path.display()))
    }

    /// Writes the file atomically, so that a crash leaves no partial result.
    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.folder.join(name);
        let written = fs::create_dir_all(&self.folder).and_then(|()| Draft::replace(&path, bytes));
        written.with_context(|| format!("can't write {}", path.display()))
    }
}

/// Atomically writes a file that is derived from a result, since another process may be watching the folder.
pub fn write_derived(folder: &Path, name: &str, text: &str) -> Result<()> {
    let path = folder.join(name);
    Draft::replace(&path, text.as_bytes()).with_context(|| format!("can't write {}", path.display()))
}
