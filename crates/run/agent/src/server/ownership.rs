//! Whether a data folder is an agent's. Faultline deletes only what it made.
//!
//! An agent knows its files in its cache, its nodes' disks and its scratch folder by their names, and deletes no others.
//! Another program may use the same names, so it takes a folder only if those three hold nothing else, and then marks it.
//! The rest of the folder may hold anything.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use blake3::Hash;
use tracing::warn;
use walkdir::WalkDir;

use super::archive_guard::ArchiveGuard;
use super::folder::{self, CACHE, Folders, RUNS, SANDBOX};
use crate::archive::{ATTEMPT_PREFIX, MANIFEST};

const MARK: &str = ".faultline-agent";
const NOTE: &str =
    "A Faultline agent uses this folder, and manages cache, disks and .scratch. Put nothing in those.\n";

pub fn adopt(folders: &Folders) -> Result<()> {
    let (root, mark) = (folders.root(), folders.root().join(MARK));
    if mark.symlink_metadata().is_ok() {
        return Ok(());
    }
    let foreign = first_foreign(&root.join(CACHE), 2, is_shipped)
        .or_else(|| first_foreign(&folders.disks(), 4, is_part_of_a_disk))
        .or_else(|| first_foreign(&folders.scratch(), 1, is_scratch));
    if let Some(path) = foreign {
        bail!(
            "the agent did not make {}, and would delete it; move it away, or give --data a new or empty folder",
            path.display()
        );
    }
    // An agent whose disk is full or read-only still joins the fleet, to say so.
    if let Err(error) = fs::write(&mark, NOTE) {
        warn!("can't write {}: {error}", mark.display());
    }
    Ok(())
}

/// Fails if the `archive` lies in a part of the data folder that the agent empties or prunes, by its name, a link or a
/// mount.
pub fn ensure_safe_for_archive(folders: &Folders, archive: &Path) -> Result<()> {
    let root = folders.root();
    let guard = ArchiveGuard { data: root.into(), archive: archive.canonicalize().ok() };
    for emptied in [root.join(CACHE), root.join(RUNS), folders.disks(), folders.scratch()] {
        if archive.starts_with(std::path::absolute(&emptied)?) || guard.overlaps(&emptied)? {
            bail!(
                "the agent deletes what is in {}, so the archive can't be at {}; give --archive another folder",
                emptied.display(),
                archive.display()
            );
        }
    }
    Ok(())
}

/// Below `top` an agent makes only folders, down to the entries at `depth` that `is_ours` knows by their paths. Any
/// folder may be a mount point.
fn first_foreign(top: &Path, depth: usize, is_ours: fn(&Path) -> bool) -> Option<PathBuf> {
    let entries = WalkDir::new(top).max_depth(depth).into_iter();
    let mut entries =
        entries.filter_entry(|entry| entry.depth() != 1 || entry.file_name() != "lost+found").flatten();
    let foreign = entries.find(|entry| match entry.depth() {
        0 => !top.is_dir(),
        at if at == depth => !is_ours(entry.path()),
        _ => !entry.file_type().is_dir(),
    });
    foreign.map(walkdir::DirEntry::into_path)
}

/// Removes the entries `depth` levels below `top` that `is_ours` knows, and the folders above them that are then empty.
pub fn remove_own(top: &Path, depth: usize, is_ours: fn(&Path) -> bool) -> Result<()> {
    clear_own(top, depth, is_ours, folder::remove)
}

/// As [`remove_own`], but moves those entries to the same places below `to`, which takes no longer if they are large.
pub fn move_own(top: &Path, depth: usize, is_ours: fn(&Path) -> bool, to: &Path) -> Result<()> {
    clear_own(top, depth, is_ours, |entry| {
        let place = to.join(entry.strip_prefix(top)?);
        let moved =
            place.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::rename(entry, &place));
        // A full disk has no room for the new folders.
        moved.or_else(|_| folder::remove(entry))
    })
}

fn clear_own(
    top: &Path,
    depth: usize,
    is_ours: fn(&Path) -> bool,
    clear: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    for entry in WalkDir::new(top).max_depth(depth).contents_first(true).into_iter().flatten() {
        if entry.depth() < depth {
            fs::remove_dir(entry.path()).ok();
        } else if is_ours(entry.path()) {
            clear(entry.path())?;
        }
    }
    Ok(())
}

/// Whether an entry of a run's folder is the run's own. The others would be archived copies, if the folder is a second name
/// of the archive's that the mount table does not show.
pub fn is_not_archived(path: &Path) -> bool {
    !name(path).starts_with(ATTEMPT_PREFIX) && !path.with_file_name(MANIFEST).exists()
}

/// `TEAM/HASH`
pub fn is_shipped(path: &Path) -> bool {
    Hash::from_hex(name(path)).is_ok() || name(path).starts_with(".partial")
}

/// `TEAM/RUN/NODE/disk`, `TEAM/RUN/NODE/boot` or `TEAM/RUN/site-EPOCH/shared`
pub fn is_part_of_a_disk(path: &Path) -> bool {
    let number = path.parent().and_then(|node| name(node).strip_prefix('n'));
    number.is_some_and(|number| number.parse::<u16>().is_ok()) && ["disk", "boot"].contains(&name(path))
        || name(path) == "shared" && path.parent().is_some_and(|above| name(above).starts_with(SANDBOX))
}

pub fn is_scratch(path: &Path) -> bool {
    name(path) == SANDBOX || ["files-", "image-"].iter().any(|prefix| name(path).starts_with(prefix))
}

fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(root: &Path, file: &str) {
        fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
        fs::write(root.join(file), "").unwrap();
    }

    fn take_over(root: &Path) -> Result<()> {
        Folders::Fleet(root.into()).take_over().map(drop)
    }

    #[test]
    fn an_ended_runs_disks_are_moved_whole_to_where_an_agent_still_knows_them_as_its_own() {
        let data = tempfile::tempdir().unwrap();
        let [run, aside] = ["disks/red/old", "disks/red/discarded-1"].map(|path| data.path().join(path));
        ["n1/disk/a/file", "n1/boot", "n2/notes"].into_iter().for_each(|file| write(&run, file));
        move_own(&run, 2, is_part_of_a_disk, &aside).unwrap();
        assert!(
            aside.join("n1/disk/a/file").exists()
                && !run.join("n1").exists()
                && run.join("n2/notes").exists()
        );
        remove_own(&aside, 2, is_part_of_a_disk).unwrap();
        assert!(!aside.exists());
    }

    #[test]
    fn a_folder_in_which_the_agent_would_delete_anothers_file_is_refused() {
        for file in [
            "disks/staging/db1/root.qcow2",
            "disks/staging/db1/n1/root.qcow2",
            "disks/staging/db1/volumes/disk",
            "cache/notes.txt",
            "cache/apt/archives/etcd.deb",
            "cache",
            ".scratch/notes.txt",
        ] {
            let data = tempfile::tempdir().unwrap();
            write(data.path(), file);
            for _ in 0..2 {
                assert!(take_over(data.path()).expect_err(file).to_string().contains("would delete it"));
            }
            assert!(data.path().join(file).exists());
        }
    }

    #[test]
    fn an_archive_where_the_agent_deletes_is_refused() {
        let top = tempfile::tempdir().unwrap();
        let is_taken = |archive: &str| {
            fs::create_dir_all(top.path().join(archive)).unwrap();
            ensure_safe_for_archive(&Folders::Fleet(top.path().join("data")), &top.path().join(archive))
                .is_ok()
        };
        assert!(["data/archive", "data/runs-archive", "big/archive"].into_iter().all(is_taken));
        std::os::unix::fs::symlink("../big", top.path().join("data/disks")).unwrap();
        for archive in ["big/archive", "data/disks/archive", "data/runs", "data/cache/a", "data/.scratch/a"] {
            assert!(!is_taken(archive), "{archive}");
        }
    }

    #[test]
    fn a_folder_of_an_earlier_build_is_taken_and_is_the_agents_from_then_on() {
        let (data, shipped) = (tempfile::tempdir().unwrap(), format!("cache/red/{}", blake3::hash(b"")));
        for file in [
            "agent.log",
            "lost+found/#12",
            "archive/red/run/attempt-1/result.json",
            "runs/red/run/logs/n1.log",
            "disks/lost+found/#12",
            "disks/red/run/n1/boot",
            "disks/red/run/n1/disk/anything",
            &shipped,
            "cache/red/.partial1",
            ".scratch/site/anything",
            ".scratch/files-00000000/store",
        ] {
            write(data.path(), file);
        }
        take_over(data.path()).unwrap();
        write(data.path(), "cache/red/a-damaged-name");
        take_over(data.path()).unwrap();
    }
}
