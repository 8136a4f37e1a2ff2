//! `--corpus`: what earlier runs learned and covered, and the failures that they shrank.
//!
//! A corpus is one file in a folder, which commands may share: each locks the folder to add a run. It changes only which
//! faults come first, so trouble in saving it never changes a verdict.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use history::Draft;
use nemesis::Learned;
use plan::{Engine, FaultKind, Plan, Script, Waits};
use serde::{Deserialize, Serialize};
use tracing::warn;
use verdict::{Facts, RunDir};

use crate::exit::usage;

const FILE: &str = "corpus.json";
const VERSION: u32 = 1;
/// Only the latest failures are kept, since each takes time from every later command.
const MAX_FAILURES: usize = 5;
/// A shrunk failure often depends on a race.
const REPLAYS: usize = 3;

#[derive(Default, Serialize, Deserialize)]
pub struct Corpus {
    /// `None` if it lasts only as long as the command.
    #[serde(skip)]
    folder: Option<PathBuf>,
    contents: Contents,
}

#[derive(Clone, Serialize, Deserialize)]
struct Contents {
    faultline_corpus: u32,
    learned: Learned,
    /// A simulated store has other timings, and a sequence of faults that it has had is still to be tried on a real one.
    #[serde(default)]
    learned_in_simulation: Learned,
    /// The latest first.
    failures: Vec<Failure>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Failure {
    signatures: Vec<String>,
    /// The [`limits`] of the plan that it was found under.
    limits: serde_json::Value,
    /// An earlier version kept none.
    #[serde(default)]
    timing: Option<serde_json::Value>,
    scripts: Vec<Script>,
}

/// What one run adds to a corpus.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lesson(Engine, Learned);

impl Lesson {
    pub fn of(Facts { plan, journal, .. }: &Facts) -> Lesson {
        Lesson(plan.engine, Learned::of_run(plan, &journal.episodes))
    }
}

impl Default for Contents {
    fn default() -> Contents {
        let (learned, learned_in_simulation, failures) = Default::default();
        Contents { faultline_corpus: VERSION, learned, learned_in_simulation, failures }
    }
}

impl Corpus {
    /// Makes the folder if it is missing.
    pub fn open(folder: &Path) -> Result<Corpus> {
        let contents =
            fs::create_dir_all(folder).map_err(Into::into).and_then(|()| read(folder)).map_err(|error| {
                usage(format!(
                    "{} can't be used: {error:#}; give --corpus another folder",
                    folder.join(FILE).display()
                ))
            })?;
        Ok(Corpus { folder: Some(folder.to_owned()), contents })
    }

    /// Has the search of `plan` go on from where earlier runs stopped.
    pub fn inform(&self, plan: &mut Plan) {
        let mut informed = plan.clone();
        let Contents { learned, learned_in_simulation, .. } = &self.contents;
        if plan.engine.is_real() { learned } else { learned_in_simulation }
            .pass_to(&mut informed.faults.prior);
        keep_if_valid(plan, informed);
    }

    /// Has `plan` replay each earlier failure that it allows and has time for, before it draws any fault.
    pub fn replay_in(&self, plan: &mut Plan) {
        // A plan's own scripts are not held to the targets of its power losses, nor their crash points to those of its kills.
        let (limits_power, limits_kills) = (
            !plan.faults.named_targets(FaultKind::PowerLoss).is_empty(),
            plan.faults.limits_crash_points_as_kills(),
        );
        let is_allowed = |failure: &Failure| {
            let mut steps = failure.scripts.iter().flat_map(|script| &script.steps);
            !(limits_power || limits_kills && steps.any(|step| step.fault.kind() == FaultKind::CrashPoint))
        };
        let (limits, original) = (limits(plan), plan.clone());
        for failure in self
            .contents
            .failures
            .iter()
            .filter(|it| is_allowed(it) && it.limits == limits && it.fits_timing_of(&original))
        {
            let once = |script: &Script| Script { repeat: false, optional: true, ..script.clone() };
            let mut replaying = plan.clone();
            replaying.faults.scripts.extend((0..REPLAYS).flat_map(|_| &failure.scripts).map(once));
            keep_if_valid(plan, replaying);
        }
    }

    pub fn add_run(&mut self, run: &RunDir) {
        match run.facts() {
            Ok(facts) => self.add(Lesson::of(&facts)),
            Err(error) => warn!("the corpus was left as it was: {error:#}"),
        }
    }

    pub fn add(&mut self, Lesson(engine, lesson): Lesson) {
        self.change(|Contents { learned, learned_in_simulation, .. }| {
            if engine.is_real() { learned } else { learned_in_simulation }.merge(lesson);
            Ok(())
        });
    }

    /// Adds a failure of `plan`, which the plan in the file `shrunk` reproduces.
    pub fn add_failure(&mut self, plan: &Plan, signatures: &[String], shrunk: &Path) {
        self.change(|contents| {
            let scripts = Plan::load(shrunk, &Default::default())?.faults.scripts;
            contents.failures.retain(|failure| failure.signatures != signatures);
            contents.failures.insert(
                0,
                Failure {
                    signatures: signatures.to_vec(),
                    limits: limits(plan),
                    timing: Some(timing(plan)),
                    scripts,
                },
            );
            contents.failures.truncate(MAX_FAILURES);
            Ok(())
        });
    }

    pub fn covered(&self) -> results::transitions::AllRuns {
        let mut covered = self.contents.learned.covered().clone();
        covered.merge(self.contents.learned_in_simulation.covered().clone());
        covered
    }

    /// Takes what was learned by a fleet's hunt, which began from a copy of this corpus.
    pub fn take_learning_of(&mut self, other: Corpus) {
        self.change(|contents| {
            contents.learned = other.contents.learned;
            contents.learned_in_simulation = other.contents.learned_in_simulation;
            Ok(())
        });
    }

    fn change(&mut self, change: impl FnOnce(&mut Contents) -> Result<()>) {
        let attempt = || {
            let Some(folder) = &self.folder else { return change(&mut self.contents) };
            let lock = File::open(folder)?;
            lock.lock()?;
            self.contents = read(folder)?;
            change(&mut self.contents)?;
            Ok(Draft::replace(&folder.join(FILE), &serde_json::to_vec(&self.contents)?)?)
        };
        if let Err(error) = attempt() {
            warn!("the corpus was left as it was: {error:#}");
        }
    }
}

fn read(folder: &Path) -> Result<Contents> {
    let contents: Contents = match history::read_in(folder, FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => Contents::default(),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    ensure!(contents.faultline_corpus <= VERSION, "a later version of Faultline wrote it");
    Ok(contents)
}

/// All that says which faults the store must survive. A script that was drawn under other limits might exceed these.
fn limits(plan: &Plan) -> serde_json::Value {
    let (store, faults) = (&plan.store, &plan.faults);
    let of_store =
        (store.nodes, store.syncs, &store.tolerates, &store.groups, store.action_names(), plan.persistence());
    serde_json::json!([
        of_store,
        *faults.kinds,
        faults.shapes,
        faults.tune,
        faults.scripts,
        plan.workload.model
    ])
}

/// All that says how long the faults may last, and how they may follow and overlap each other.
fn timing(Plan { faults, .. }: &Plan) -> serde_json::Value {
    serde_json::json!([
        faults.hold,
        faults.quiet,
        faults.absence,
        faults.idle,
        faults.overlap,
        faults.scheduler
    ])
}

impl Failure {
    /// If its own plan's is not known, no step may outlast the hold of its kind.
    fn fits_timing_of(&self, plan: &Plan) -> bool {
        let fits = |script: &Script| {
            script.steps.iter().all(|step| {
                let [from, until] = [&step.at, &step.until]
                    .map(|cue| script.time_of(cue, Waits::Shortest).unwrap_or_default());
                until.saturating_sub(from) <= plan.faults.hold_of(step.fault.kind()).most
            })
        };
        self.timing.as_ref().map_or_else(|| self.scripts.iter().all(fits), |own| *own == timing(plan))
    }
}

fn keep_if_valid(plan: &mut Plan, changed: Plan) {
    if changed.check().is_ok() {
        *plan = changed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: &str = "store = { nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }";
    const SCRIPT: &str = "scripts = [{ name = 'it', repeat = true, steps = [{ at = '0s', until = '1s', fault.kill = 'all' }] }]";

    fn plan(faults: &str) -> Plan {
        Plan::parse(&format!("{STORE}\n[faults]\n{faults}"), Path::new("plan.toml"), &Default::default())
            .unwrap()
    }

    #[test]
    fn commands_that_share_a_corpus_keep_each_others_failures_and_replay_them_only_under_the_same_limits() {
        let folder = tempfile::tempdir().unwrap();
        let (shrunk, kills) = (folder.path().join("shrunk.toml"), "kinds = ['kill']");
        fs::write(&shrunk, format!("{STORE}\n[faults]\n{SCRIPT}")).unwrap();
        let open = || Corpus::open(&folder.path().join("corpus")).unwrap();
        for (mut corpus, signature) in [(open(), "one"), (open(), "two"), (open(), "one")] {
            corpus.add_failure(&plan(kills), &[signature.into()], &shrunk);
        }
        let replays = |faults: &str| {
            let mut plan = plan(faults);
            open().replay_in(&mut plan);
            plan.faults.scripts.iter().filter(|script| script.optional && !script.repeat).count()
        };
        assert_eq!(replays(kills), 2 * REPLAYS);
        assert_eq!(replays("kinds = ['pause']"), 0);
        assert_eq!(replays("kinds = ['kill']\ntune.kill.targets = ['one']"), 0);
        let [short, long] = ["100ms", "2s"].map(|hold| format!("{kills}\nhold = '{hold}'"));
        assert_eq!([&short, &format!("{kills}\nscheduler = 'rounds'")].map(|it| replays(it)), [0, 0]);

        let as_saved_earlier = |contents: &mut Contents| {
            contents.failures.iter_mut().for_each(|failure| failure.timing = None);
            Ok(())
        };
        open().change(as_saved_earlier);
        assert_eq!([&short, &long].map(|it| replays(it)), [0, 2 * REPLAYS]);
    }

    #[test]
    fn a_crash_point_is_not_replayed_where_it_would_escape_the_targets_of_kills() {
        let crash =
            SCRIPT.replace("kill = 'all'", "crash-point = { nodes = 'all', at = ['*'], effect = 'kill' }");
        for (tune, replays) in [("", REPLAYS), ("tune.kill.targets = ['one']", 0)] {
            let folder = tempfile::tempdir().unwrap();
            let shrunk = folder.path().join("shrunk.toml");
            fs::write(&shrunk, format!("{STORE}\n[faults]\n{crash}")).unwrap();
            let mut plan = plan(&format!("kinds = ['kill', 'crash-point']\n{tune}"));
            let mut corpus = Corpus::open(&folder.path().join("corpus")).unwrap();
            corpus.add_failure(&plan, &["one".into()], &shrunk);
            corpus.replay_in(&mut plan);
            assert_eq!(plan.faults.scripts.len(), replays, "{tune}");
        }
    }

    #[test]
    fn a_file_that_is_not_a_corpus_is_refused_and_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (mut opened_before, file) = (Corpus::open(folder.path()).unwrap(), folder.path().join(FILE));
        for text in ["{}", "", r#"{"faultline_corpus": 2, "learned": {}, "failures": []}"#] {
            fs::write(&file, text).unwrap();
            let error = Corpus::open(folder.path()).err().unwrap().to_string();
            assert!(error.contains("give --corpus another folder"), "{error}");
            opened_before.change(|_| Ok(()));
            assert_eq!(fs::read_to_string(&file).unwrap(), text);
        }
    }
}
