//! Keeps a directory archive within the age and size that the operator has set.
//!
//! No run is deleted. One is trimmed: its folders go (the record, evidence, logs and disks), and the files at
//! its top stay, the result among them. A run that [may hold a finding](may_hold_a_finding) is never trimmed.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use tracing::{info, warn};
use verdict::Verdict;

use super::findings::{Outcome, may_hold_a_finding};
use super::folder::{self, size_of};
use crate::archive::{ATTEMPT_PREFIX, MANIFEST, SPARE, TRIMMED, TRIMMED_NOTE, has_folders, replace};

/// Does nothing unless one of the limits is set.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    pub max_age: Option<Duration>,
    /// The size limit of this machine's archive.
    pub max_bytes: Option<u64>,
}

/// An archived run that may be trimmed, and has not been.
struct Candidate {
    folder: PathBuf,
    is_pass: bool,
    age: Duration,
}

impl Retention {
    /// Leaves runs younger than `min_age`, which their users may still be fetching.
    pub fn apply(self, archive: &Path, min_age: Duration) -> Result<()> {
        if self.max_age.is_none() && self.max_bytes.is_none() {
            return Ok(());
        }
        let folders =
            folder::runs_in(archive)?.into_iter().map(|(team, run)| archive.join(format!("{team}/{run}")));
        let mut candidates: Vec<_> =
            folders.flat_map(copies_in).filter_map(Candidate::at).filter(|run| run.age >= min_age).collect();
        candidates.sort_by_key(|run| std::cmp::Reverse((run.is_pass, run.age)));
        let mut bytes = size_of(archive);
        for Candidate { folder, age, .. } in candidates {
            if self.max_age.is_some_and(|max| age > max) || self.max_bytes.is_some_and(|max| bytes > max) {
                let before = size_of(&folder);
                match trim(&folder) {
                    Ok(()) => info!("trimmed {}", folder.display()),
                    Err(error) => warn!("can't trim {}: {error:#}", folder.display()),
                }
                bytes = (bytes + size_of(&folder)).saturating_sub(before);
            }
        }
        Ok(())
    }
}

impl Candidate {
    fn at(folder: PathBuf) -> Option<Candidate> {
        let age = fs::metadata(folder.join(MANIFEST)).ok()?.modified().ok()?.elapsed().ok()?;
        has_folders(&folder).then_some(())?;
        let is_pass = Outcome::read(&folder.join(verdict::RESULT_FILE)).ok()?.verdict == Verdict::Pass;
        (!may_hold_a_finding(&folder)).then_some(Candidate { folder, is_pass, age })
    }
}

/// A run's folder has one for each attempt, and is itself the copy if the run was archived before attempts had names.
fn copies_in(run: PathBuf) -> Vec<PathBuf> {
    let entries = fs::read_dir(&run).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.filter(|path| is_attempt(path)).chain([run]).collect()
}

fn is_attempt(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(ATTEMPT_PREFIX.as_bytes()))
}

/// The manifest stays as it is, since the run's entry has its hash. The note comes first, or the copy would look
/// damaged and be restored. But a full disk has room for the note only afterwards.
pub(crate) fn trim(copy: &Path) -> Result<()> {
    let note = || replace(copy, TRIMMED, TRIMMED_NOTE.as_bytes());
    let (noted, spare) = (note(), copy.join(SPARE));
    for entry in fs::read_dir(&spare).into_iter().flatten().chain(fs::read_dir(copy)?) {
        let path = entry?.path();
        if path.is_dir() && !is_attempt(&path) && path != spare {
            folder::remove(&path)?;
        }
    }
    noted.or_else(|_| note())
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::SystemTime;

    use serde_json::json;

    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);
    const RECORD_BYTES: u64 = 100_000;

    /// Each run's name, verdict, violated keys and age in days.
    const RUNS: [(&str, &str, u64, u32); 8] = [
        ("new-pass", "pass", 0, 0),
        ("pass", "pass", 0, 2),
        ("old-pass", "pass", 0, 5),
        ("invalid", "invalid", 0, 9),
        ("violation", "violation", 1, 9),
        ("gap-and-violation", "incomplete", 1, 9),
        ("crash", "store-failure", 0, 9),
        ("of-a-later-build", "unheard-of", 0, 9),
    ];

    /// The runs whose records are gone afterwards.
    fn trimmed(retention: Retention) -> Vec<&'static str> {
        let archive = tempfile::tempdir().unwrap();
        let folder = |run| archive.path().join("red").join(run);
        for (run, verdict, violated, days) in RUNS {
            fs::create_dir_all(folder(run).join("record")).unwrap();
            fs::write(folder(run).join("record/frames"), vec![0; RECORD_BYTES as usize]).unwrap();
            let keys = json!({"total": 1, "passed": 0, "violated": violated, "unknown": 0});
            fs::write(folder(run).join("result.json"), json!({"verdict": verdict, "keys": keys}).to_string())
                .unwrap();
            let manifest = json!({"record/frames": blake3::hash(b""), "result.json": blake3::hash(b"")});
            fs::write(folder(run).join(MANIFEST), manifest.to_string()).unwrap();
            File::open(folder(run).join(MANIFEST))
                .unwrap()
                .set_modified(SystemTime::now() - DAY * days)
                .unwrap();
        }
        retention.apply(archive.path(), DAY).unwrap();
        assert!(RUNS.iter().all(|(run, ..)| folder(run).join("result.json").exists()));
        RUNS.iter().map(|(run, ..)| *run).filter(|run| !folder(run).join("record").exists()).collect()
    }

    #[test]
    fn nothing_is_trimmed_unless_a_limit_is_set() {
        assert!(trimmed(Retention::default()).is_empty());
    }

    #[test]
    fn a_run_is_not_trimmed_if_a_result_that_was_replaced_found_a_bug() {
        let copy = tempfile::tempdir().unwrap();
        let result = |violated: u64| {
            let keys = json!({"total": 1, "passed": 0, "violated": violated, "unknown": 0});
            json!({"verdict": "incomplete", "keys": keys}).to_string()
        };
        fs::create_dir_all(copy.path().join("superseded/attempt-1")).unwrap();
        fs::write(copy.path().join(MANIFEST), "{}").unwrap();
        fs::write(copy.path().join("result.json"), result(0)).unwrap();
        for violated in [0, 1] {
            fs::write(copy.path().join("superseded/attempt-1/result.json"), result(violated)).unwrap();
            assert_eq!(Candidate::at(copy.path().into()).is_some(), violated == 0);
        }
    }

    #[test]
    fn a_run_is_not_trimmed_if_any_other_result_in_its_folder_has_a_failure_or_is_unreadable() {
        let keys = json!({"total": 1, "passed": 1, "violated": 0, "unknown": 0});
        let result = |verdict| json!({"verdict": verdict, "keys": keys}).to_string();
        for (place, verdict, is_trimmed) in [
            ("superseded/attempt-1/superseded/m1", "pass", true),
            ("superseded/attempt-1/superseded/m1", "violation", false),
            ("superseded/attempt-1", "unheard-of", false),
            ("segments/1", "invalid", true),
            ("segments/1", "violation", false),
        ] {
            let copy = tempfile::tempdir().unwrap();
            fs::create_dir_all(copy.path().join(place)).unwrap();
            fs::write(copy.path().join(MANIFEST), "{}").unwrap();
            fs::write(copy.path().join("result.json"), result("pass")).unwrap();
            fs::write(copy.path().join(place).join("result.json"), result(verdict)).unwrap();
            assert_eq!(Candidate::at(copy.path().into()).is_some(), is_trimmed, "{place} {verdict}");
        }
    }

    #[test]
    fn runs_over_the_age_are_trimmed_unless_they_found_a_bug() {
        assert_eq!(trimmed(Retention { max_age: Some(DAY * 3), max_bytes: None }), ["old-pass", "invalid"]);
    }

    #[test]
    fn the_oldest_passes_go_first_and_only_as_many_as_the_size_needs() {
        let within =
            |records: u64| Retention { max_age: None, max_bytes: Some(records * RECORD_BYTES + 10_000) };
        assert_eq!(trimmed(within(7)), ["old-pass"]);
        assert_eq!(trimmed(within(6)), ["pass", "old-pass"]);
        assert_eq!(trimmed(within(0)), ["pass", "old-pass", "invalid"]);
    }
}
