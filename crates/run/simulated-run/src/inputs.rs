//! All that decides a simulated run, as its folder keeps it.
//!
//! The first run reads the same copies as every replay. So a program that is rebuilt afterwards changes neither, and both
//! see the same modes and the same plan.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use agent::{Bundle, Shipment};
use anyhow::{Context, Result, ensure};
use controller::OnFailure;
use history::Draft;
use plan::Plan;
use serde::{Deserialize, Serialize};
use verdict::RunDir;
use walkdir::WalkDir;

use crate::{Experiment, FOLDER};

const INPUTS: &str = "inputs.json";
const FILES: &str = "files";
const VERSION: u32 = 1;
/// As on the real engine, all may read and run every shipped file.
const MODE: u32 = 0o755;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inputs {
    /// The build of Faultline that made the run.
    pub build: String,
    pub plan: Plan,
    pub on_failure: OnFailure,
    /// The virtual time at which the run was asked to end, if it was.
    pub cancelled_at: Option<Duration>,
    /// Where the checker's searches reached their [limits in true time](history::time_limit). `None` until the run has ended.
    #[serde(default)]
    pub time_limits_reached: Option<BTreeSet<u64>>,
    /// Set if the run is to part from the one that the other inputs give.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub experiment: Option<Experiment>,
}

/// The inputs in a run's folder, with its copies of the shipped files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pinned {
    version: u32,
    pub inputs: Inputs,
    /// The hashes that the copies had when they were made.
    pub bundle: Bundle,
    #[serde(skip)]
    folder: PathBuf,
}

impl Inputs {
    /// Those of a run that has yet to be made.
    pub fn new(build: &str, plan: Plan, on_failure: OnFailure) -> Inputs {
        Inputs {
            build: build.into(),
            plan,
            on_failure,
            cancelled_at: None,
            time_limits_reached: None,
            experiment: None,
        }
    }

    /// Saves these in a new run's folder, with a copy of each file that the plan ships.
    pub fn pin(self, run_dir: &RunDir) -> Result<Pinned> {
        let (shipped, folder) = (self.plan.store.shipped(), folder_of(run_dir)?);
        place_files(&shipped, &folder.join(FILES), |from, to| {
            std::io::copy(&mut File::open(from)?, &mut File::create_new(to)?).map(drop)
        })?;
        let mut pinned = Pinned { version: VERSION, inputs: self, bundle: Bundle::default(), folder };
        pinned.bundle = Shipment::of(&pinned.files()?)?.bundle();
        pinned.save().map(|()| pinned)
    }

    /// The same for a folder that has the files of this `bundle` already.
    pub(crate) fn pin_beside(self, bundle: Bundle, run_dir: &RunDir) -> Result<Pinned> {
        debug_assert!(Path::new(FOLDER).join(FILES) == Path::new(agent::hunting::SIMULATED_FILES));
        let pinned = Pinned { version: VERSION, inputs: self, bundle, folder: folder_of(run_dir)? };
        pinned.save().map(|()| pinned)
    }
}

impl Pinned {
    pub fn load(run_dir: &RunDir) -> Result<Pinned> {
        #[derive(Deserialize)]
        struct Format {
            version: u32,
        }
        let path = Path::new(FOLDER).join(INPUTS);
        let read = || {
            let json = history::read_in(run_dir.folder(), &path)?;
            let Format { version } = serde_json::from_slice(&json)?;
            ensure!(version <= VERSION, "it has format {version}; use the later Faultline that wrote it");
            Ok(Pinned { folder: folder_of(run_dir)?, ..serde_json::from_slice(&json)? })
        };
        read().with_context(|| format!("can't read {}", run_dir.folder().join(&path).display()))
    }

    /// Checks inputs that may have come from anywhere. A link among the files could show a guest any file of this machine.
    pub fn check(&self) -> Result<()> {
        self.inputs.plan.check()?;
        for entry in WalkDir::new(self.folder.join(FILES)).follow_root_links(false) {
            let entry = entry?;
            let is_plain = entry.file_type().is_file() || entry.file_type().is_dir();
            ensure!(is_plain, "{} is not a plain file, so no run has put it there", entry.path().display());
        }
        Ok(())
    }

    /// The shipped files and folders that are not as the run had them, by name.
    pub fn changed_files(&self) -> Result<Vec<String>> {
        let (then, now) = (self.bundle.digests(), Shipment::of(&self.files()?)?.bundle().digests());
        let mut names =
            Vec::from_iter(then.keys().chain(now.keys().filter(|name| !then.contains_key(*name))));
        names.retain(|name| then.get(*name) != now.get(*name));
        Ok(names.into_iter().cloned().collect())
    }

    /// Saves other `inputs` in a new run's folder, with the same files.
    pub fn pin_with(&self, inputs: Inputs, run_dir: &RunDir) -> Result<Pinned> {
        let folder = folder_of(run_dir)?;
        place_files(&self.files()?, &folder.join(FILES), |from, to| {
            let has_mode = from.metadata()?.permissions().mode() & 0o7777 == MODE;
            if has_mode && fs::hard_link(from, to).is_ok() { Ok(()) } else { fs::copy(from, to).map(drop) }
        })?;
        let pinned = Pinned { version: VERSION, inputs, bundle: self.bundle.clone(), folder };
        pinned.save().map(|()| pinned)
    }

    /// Replaces the copies with links to those of an `other` run, to save space. Returns false if it shipped other files.
    pub fn share_files_of(&self, other: &Pinned) -> Result<bool> {
        if self.bundle.digests() != other.bundle.digests() {
            return Ok(false);
        }
        let (own, theirs, link) =
            (self.folder.join(FILES), other.folder.join(FILES), self.folder.join("link"));
        for entry in WalkDir::new(&own) {
            let entry = entry?;
            if entry.file_type().is_file() {
                fs::hard_link(theirs.join(entry.path().strip_prefix(&own)?), &link)?;
                fs::rename(&link, entry.path())?;
            }
        }
        Ok(true)
    }

    /// The copies, by the names that they have under `/files`.
    pub(crate) fn files(&self) -> Result<BTreeMap<String, PathBuf>> {
        let named = |entry: fs::DirEntry| (entry.file_name().to_string_lossy().into_owned(), entry.path());
        let folder = self.folder.join(FILES);
        let files = fs::read_dir(&folder).and_then(|entries| entries.map(|entry| entry.map(named)).collect());
        files.with_context(|| format!("can't list {}", folder.display()))
    }

    pub(crate) fn save(&self) -> Result<()> {
        let path = self.folder.join(INPUTS);
        Draft::replace(&path, &serde_json::to_vec(self)?)
            .with_context(|| format!("can't write {}", path.display()))
    }
}

/// The run's copy of the file or folder that it ships under this name.
pub(crate) fn shipped_file(run_dir: &RunDir, name: &str) -> PathBuf {
    run_dir.folder().join(FOLDER).join(FILES).join(name)
}

fn folder_of(run_dir: &RunDir) -> Result<PathBuf> {
    Ok(std::path::absolute(run_dir.folder())?.join(FOLDER))
}

/// Makes `folder` hold each of the `sources` under its name. Links are followed, as when files are shipped to an agent.
fn place_files(
    sources: &BTreeMap<String, PathBuf>,
    folder: &Path,
    place: impl Fn(&Path, &Path) -> std::io::Result<()>,
) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
    for (name, root) in sources {
        let place_all = || {
            for entry in WalkDir::new(root).follow_links(true) {
                let entry = entry?;
                let to = PathBuf::from_iter(folder.join(name).iter().chain(entry.path().strip_prefix(root)?));
                match entry.file_type() {
                    kind if kind.is_dir() => fs::create_dir(&to)?,
                    kind if kind.is_file() => place(entry.path(), &to)?,
                    _ => continue,
                }
                if to.metadata()?.permissions().mode() & 0o7777 != MODE {
                    fs::set_permissions(&to, Permissions::from_mode(MODE))?;
                }
            }
            anyhow::Ok(())
        };
        place_all().with_context(|| format!("can't copy {} to {}", root.display(), folder.display()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn pinned(folder: &TempDir) -> (Pinned, RunDir) {
        let (plan, run_dir) = (folder.path().join("plan.toml"), RunDir::at(folder.path().join("run")));
        fs::create_dir_all(folder.path().join("lib/inner")).unwrap();
        fs::write(folder.path().join("lib/inner/part"), "part").unwrap();
        fs::write(folder.path().join("db"), "first build").unwrap();
        let store = "nodes = 3, port = 1, command = ['db'], ship = ['db', 'lib'], adapter.kind = 'refstore'";
        fs::write(&plan, format!("store = {{ {store} }}")).unwrap();
        let plan = Plan::load(&plan, &Default::default()).unwrap();
        let inputs = Inputs::new("b", plan, OnFailure::Continue);
        inputs.pin(&run_dir).unwrap();
        (Pinned::load(&run_dir).unwrap(), run_dir)
    }

    #[test]
    fn a_rebuild_leaves_the_copies_alone_and_a_changed_copy_is_named() {
        let folder = TempDir::new().unwrap();
        let (pinned, _) = pinned(&folder);
        fs::write(folder.path().join("db"), "second build").unwrap();
        pinned.check().unwrap();
        assert_eq!(pinned.changed_files().unwrap(), [""; 0]);
        fs::write(pinned.files().unwrap()["lib"].join("inner/part"), "other").unwrap();
        assert_eq!(pinned.changed_files().unwrap(), ["lib"]);
    }

    #[test]
    fn a_link_among_the_copies_and_a_later_format_are_refused() {
        let folder = TempDir::new().unwrap();
        let (pinned, run_dir) = pinned(&folder);
        std::os::unix::fs::symlink(folder.path(), pinned.files().unwrap()["lib"].join("link")).unwrap();
        assert!(pinned.check().unwrap_err().to_string().contains("not a plain file"));
        fs::write(pinned.folder.join(INPUTS), r#"{"version": 2}"#).unwrap();
        assert!(format!("{:#}", Pinned::load(&run_dir).unwrap_err()).contains("format 2"));
    }
}
