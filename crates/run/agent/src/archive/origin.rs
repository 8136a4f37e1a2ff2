//! Which machine a run's folder belongs to. The agent's name does not say: a disk may come back under another name, and
//! a name may come back without its disk. So an empty file in the folder is named after the machine that made it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use coordination::MachineName;

use super::is_under;
use crate::{FileInfo, RelativePath, WORK};

const RAN_ON: &str = "ran-on-";
/// Marks the folder of a machine that rejoined a run without the one that it had.
const JOINED_LATE: &str = "joined-late";

/// Marks a new folder. `machine` is `None` if the run has begun already.
pub(crate) fn mark(run_folder: &Path, machine: Option<&MachineName>) -> io::Result<()> {
    let work = run_folder.join(WORK);
    // A folder that exists has its mark, and may hold a team's links.
    match fs::create_dir(&work) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(()),
        made => made?,
    }
    File::create_new(work.join(machine.map_or(JOINED_LATE.into(), |name| format!("{RAN_ON}{name}"))))?;
    File::open(work)?.sync_all()
}

/// The machine that made the folder, which is its `holder` if that joined late. An earlier build's folder has no mark.
pub(crate) fn of_folder(run_folder: &Path, holder: &MachineName) -> io::Result<Option<MachineName>> {
    let entries = match fs::read_dir(run_folder.join(WORK)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => entries?,
    };
    for entry in entries {
        if let Some(machine) = entry?.file_name().to_str().and_then(machine_in) {
            return Ok(Some(machine));
        }
    }
    Ok(has_joined_late(run_folder).then(|| holder.clone()))
}

pub(super) fn has_joined_late(run_folder: &Path) -> bool {
    run_folder.join(WORK).join(JOINED_LATE).exists()
}

/// The machine whose files these are, as `holder` lists them. `None` if the holder has lost the folder that it had.
pub fn of_listing(files: &[FileInfo], holder: &MachineName) -> Option<MachineName> {
    let mut names = files.iter().filter_map(|file| name_in_work(&file.path));
    let is_original = !files.is_empty() && names.clone().all(|name| name != JOINED_LATE);
    is_original.then(|| names.find_map(machine_in).unwrap_or_else(|| holder.clone()))
}

pub(super) fn is_mark(path: &RelativePath) -> bool {
    name_in_work(path).is_some_and(|name| name == JOINED_LATE || name.starts_with(RAN_ON))
}

fn name_in_work(path: &RelativePath) -> Option<&str> {
    path.parts().last().filter(|_| is_under(path, &[WORK]) && path.parts().count() == 2)
}

fn machine_in(file_name: &str) -> Option<MachineName> {
    file_name.strip_prefix(RAN_ON)?.parse().ok()
}
