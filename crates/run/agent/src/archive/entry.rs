//! What the coordination store says about a run's archive.

use std::time::SystemTime;

use coordination::{Dir, Key, MachineName};
use serde::{Deserialize, Serialize};

use crate::RelativePath;

/// In a run's part of the store: the machine that holds the run's final result, with its record and its evidence.
/// `None` while a controller is checking the run.
pub const RESULT_MACHINE: Key<Option<MachineName>> = Key::new("result-machine");
/// In a team's part: the runs that were submitted and are not archived, so that one that died can be listed.
pub const UNARCHIVED: Dir<SystemTime> = Dir::new("unarchived");
/// In a team's part: the runs that a fetch is archiving again, each under that command's lease.
pub(super) const ARCHIVING: Dir<()> = Dir::new("archiving");
/// In a team's part: the runs that were deleted, each with the machines that had not confirmed it. A machine that was
/// away deletes its files when it finds the run here.
pub(super) const DELETED: Dir<Vec<MachineName>> = Dir::new("deleted");

/// Records that a run is archived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archived {
    /// The machines that hold a copy, or the one that put it in the bucket.
    pub keepers: Vec<MachineName>,
    pub bytes: u64,
    pub at: SystemTime,
    /// The folder of the copy, within the run's. Empty in an archive from before attempts had names.
    #[serde(default)]
    pub attempt: RelativePath,
    /// The manifest's hash, in hexadecimal. Those earlier archives have none.
    #[serde(default)]
    pub manifest: Option<String>,
    #[serde(default)]
    pub coverage: Coverage,
    /// The machine that holds the run's final result, if the archive lacks that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result_machine: Option<MachineName>,
    /// The finished copies of other attempts that have a result or a file which this one lacks, as each machine has
    /// found them in its directory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded: Vec<(MachineName, RelativePath)>,
    /// When a machine that was about to prune the run last began or finished hashing the archive, and whether it has found
    /// that intact.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked: Option<(SystemTime, bool)>,
}

/// The machines whose files an archive has. No other machine prunes the run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Coverage {
    /// Every machine of the run, but these. Any other machine has only what a failed set-up left.
    AllBut(Vec<MachineName>),
    /// These alone, for a run whose machines are no longer known.
    Only(Vec<MachineName>),
}

impl Archived {
    /// The archived runs, in a team's part of the store.
    pub const ALL: Dir<Archived> = Dir::new("archive");

    pub(super) fn is_in_bucket(&self) -> bool {
        self.keepers.len() == 1
    }

    pub(super) fn accepts_manifest(&self, json: &[u8]) -> bool {
        self.manifest.as_ref().is_none_or(|hash| blake3::hash(json).to_hex().as_str() == hash)
    }
}

impl Default for Coverage {
    fn default() -> Self {
        Coverage::AllBut(Vec::new())
    }
}

impl Coverage {
    pub fn includes(&self, machine: &MachineName) -> bool {
        match self {
            Coverage::AllBut(absent) => !absent.contains(machine),
            Coverage::Only(gathered) => gathered.contains(machine),
        }
    }

    /// The machines that are known to have files that the archive lacks.
    pub fn absent(&self) -> &[MachineName] {
        match self {
            Coverage::AllBut(absent) => absent,
            Coverage::Only(_) => &[],
        }
    }

    pub(super) fn add(&mut self, machine: &MachineName) {
        match self {
            Coverage::AllBut(absent) => absent.retain(|other| other != machine),
            Coverage::Only(gathered) if !gathered.contains(machine) => gathered.push(machine.clone()),
            Coverage::Only(_) => {}
        }
    }
}
