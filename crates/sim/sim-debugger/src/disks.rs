//! Copies a node's files to a folder, as its store would read them: with what it has not synced.
//!
//! A guest chose every name. So each file is made anew in a directory that was made here, and no link leads out of the folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use sim_protocol::{FileEntry, FileKind, NodeIndex};
use sim_supervisor::Simulation;

/// Holes count, since each has to be read.
const MAX_BYTES: u64 = 64 << 30;

pub fn save(simulation: &mut Simulation, node: NodeIndex, folder: &Path) -> Result<()> {
    let entries = simulation.list_files(node)?;
    write(&entries, folder, |entry, offset| Ok(simulation.read_file(node, &entry.path, offset)?))
}

fn write(
    entries: &[FileEntry],
    folder: &Path,
    mut read: impl FnMut(&FileEntry, u64) -> Result<Vec<u8>>,
) -> Result<()> {
    let size = |entry: &FileEntry| if let FileKind::Regular { bytes, .. } = entry.kind { bytes } else { 0 };
    ensure!(
        entries.iter().map(size).fold(0, u64::saturating_add) <= MAX_BYTES,
        "its files are longer than {} GiB in all",
        MAX_BYTES >> 30
    );
    folder.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::create_dir(folder))?;
    let (mut directories, mut first_names) = (BTreeSet::from([Path::new("/")]), BTreeMap::new());
    for entry in entries {
        let path = Path::new(&entry.path);
        let place = path.parent().filter(|parent| directories.contains(parent)).zip(path.file_name());
        let (parent, name) = place.with_context(|| format!("{path:?} is in no directory of the disk"))?;
        let to = folder.join(parent.strip_prefix("/")?).join(name);
        let mut make = || match &entry.kind {
            FileKind::Directory => Ok(fs::create_dir(&to).map(|()| _ = directories.insert(path))?),
            FileKind::Symlink(target) => Ok(symlink(confined(parent, Path::new(target)), &to)?),
            FileKind::Regular { bytes, .. } => match first_names.entry(entry.inode).or_insert(to.clone()) {
                first if *first == to => copy(entry, *bytes, &to, &mut read),
                first => Ok(fs::hard_link(first, &to)?),
            },
        };
        make().with_context(|| format!("can't write {to:?}"))?;
    }
    Ok(())
}

fn copy(
    entry: &FileEntry,
    bytes: u64,
    to: &Path,
    read: &mut impl FnMut(&FileEntry, u64) -> Result<Vec<u8>>,
) -> Result<()> {
    let file =
        File::options().write(true).create_new(true).mode(u32::from(entry.mode) & 0o755 | 0o600).open(to)?;
    let mut offset = 0;
    while offset < bytes {
        let piece = read(entry, offset)?;
        ensure!(!piece.is_empty(), "the file is shorter than its directory says");
        if piece.iter().any(|&byte| byte != 0) {
            file.write_all_at(&piece, offset)?;
        }
        offset += piece.len() as u64;
    }
    file.set_len(bytes)?;
    Ok(UNIX_EPOCH.checked_add(entry.modified).map_or(Ok(()), |time| file.set_modified(time))?)
}

/// The target of a link in `directory`, as a relative path that takes the copy for the root.
fn confined(directory: &Path, target: &Path) -> PathBuf {
    let mut absolute = PathBuf::new();
    for component in directory.join(target).components() {
        match component {
            Component::Normal(name) => absolute.push(name),
            Component::ParentDir => _ = absolute.pop(),
            _ => {}
        }
    }
    let directory = directory.components().filter(|it| matches!(it, Component::Normal(_)));
    let common = directory.clone().zip(absolute.components()).take_while(|(one, other)| one == other).count();
    let steps =
        directory.skip(common).map(|_| Component::ParentDir).chain(absolute.components().skip(common));
    Some(PathBuf::from_iter(steps)).filter(|path| *path != Path::new("")).unwrap_or(".".into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn entry(path: &str, kind: FileKind) -> FileEntry {
        FileEntry { path: path.into(), kind, inode: path.len() as u64, mode: 0o4777, modified: Duration::MAX }
    }

    fn file(path: &str) -> FileEntry {
        entry(path, FileKind::Regular { bytes: 2, has_holes: false })
    }

    #[test]
    fn no_name_or_link_that_a_simulator_lists_leads_out_of_the_folder() {
        let link = |path, target: &str| entry(path, FileKind::Symlink(target.into()));
        let data = || entry("/data", FileKind::Directory);
        for entries in [
            vec![file("/../outside")],
            vec![file("outside")],
            vec![data(), file("/data/../../outside")],
            vec![data(), entry("/data/..", FileKind::Directory), file("/data/../outside")],
            vec![data(), link("/data/up", "../.."), file("/data/up/outside")],
            vec![data(), link("/data/x", "../../outside"), file("/data/x")],
            vec![data(), entry("/data/huge", FileKind::Regular { bytes: u64::MAX, has_holes: true })],
        ] {
            let top = tempfile::tempdir().unwrap();
            write(&entries, &top.path().join("n1"), |_, _| Ok(b"hi".to_vec())).unwrap_err();
            assert!(fs::read_dir(top.path()).unwrap().all(|entry| entry.unwrap().file_name() == "n1"));
        }
    }

    #[test]
    fn a_link_leads_to_the_same_file_of_the_copy() {
        for (directory, target, expected) in [
            ("/data/a", "b", "b"),
            ("/data/a", "/data/c/d", "../c/d"),
            ("/data/a", "/etc/passwd", "../../etc/passwd"),
            ("/data", "../../../../etc", "../etc"),
            ("/data", "/data", "."),
        ] {
            assert_eq!(confined(Path::new(directory), Path::new(target)), Path::new(expected));
        }
    }
}
