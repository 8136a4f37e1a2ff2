//! Unpacks the tar archives that a team supplies: a saved disk, or a copy of the shared folder.
//!
//! Only regular files and directories with plain relative paths are accepted, so no entry can lead a later one elsewhere.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::stat::{Mode, umask};
use tar::EntryType;

use super::root::writable;

/// A saved disk's list of the files that did not fit.
pub const OMITTED: &str = "OMITTED.txt";

/// `admit` sees each entry's path under `root` before that is made, and `finish` afterwards.
pub fn unpack_plain_entries(
    archive: impl Read,
    root: &Path,
    admit: impl Fn(&Path) -> Result<()>,
    finish: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    for entry in tar::Archive::new(archive).entries()? {
        let mut entry = entry?;
        let name: PathBuf = entry.path()?.components().filter(|part| *part != Component::CurDir).collect();
        ensure!(
            name.components().all(|part| matches!(part, Component::Normal(_))),
            "{name:?} is not a plain path"
        );
        let path = root.join(&name);
        if name.as_os_str().is_empty() {
            continue;
        }
        admit(&path)?;
        match entry.header().entry_type() {
            EntryType::Directory => fs::create_dir_all(&path)?,
            EntryType::Regular => {
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                let mode = entry.header().mode()? & 0o777;
                let mut file =
                    File::options().write(true).create(true).truncate(true).mode(mode).open(&path)?;
                ensure!(io::copy(&mut entry, &mut file)? == entry.size(), "{name:?} is cut short");
            }
            _ => bail!("{name:?} is neither a regular file nor a directory"),
        }
        finish(&path)?;
    }
    Ok(())
}

pub fn append_directories(archive: &mut tar::Builder<impl Write>, paths: &[PathBuf]) -> io::Result<()> {
    paths.iter().try_for_each(|path| {
        let mut header = tar::Header::new_gnu();
        header.set_entry_type(EntryType::Directory);
        header.set_mode(0o700);
        header.set_size(0);
        archive.append_data(&mut header, path.strip_prefix("/").unwrap_or(path), io::empty())
    })
}

/// The built-in command [`UNPACK_DISK`](crate::UNPACK_DISK). Call it in a fork that has dropped its privileges. An image
/// need not have `tar` or `zstd`.
pub fn unpack_disk_and_exit(archives: &[String]) -> Result<Infallible> {
    // This closes the error pipe too, which tells init that the command has begun.
    super::launch::close_descriptors_but(None)?;
    // A saved disk lacks the modes of its directories, and some stores refuse one that others can read.
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
    let outcome = archives
        .iter()
        .try_for_each(|path| unpack_disk(path).with_context(|| format!("cannot unpack {path}")));
    if let Err(error) = &outcome {
        // Init's second thread may have held the lock of `stderr` at the fork.
        let _ = nix::unistd::write(io::stderr(), format!("{error:#}\n").as_bytes());
    }
    // SAFETY: it only ends the process, before any destructor can undo what the parent owns.
    unsafe { libc::_exit(outcome.is_err().into()) }
}

fn unpack_disk(path: &str) -> Result<()> {
    let admit = |path: &Path| {
        ensure!(
            path != Path::new("/").join(OMITTED),
            "it lacks some files; save it with a larger tester.keep_disks"
        );
        ensure!(
            writable().any(|directory| path.starts_with(directory)),
            "{path:?} is not on the node's disk"
        );
        Ok(())
    };
    unpack_plain_entries(zstd::Decoder::new(File::open(path)?)?, Path::new("/"), admit, |_| Ok(()))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn entry(name: &[u8], kind: EntryType) -> Vec<u8> {
        let mut header = tar::Header::new_gnu();
        header.as_old_mut().name[..name.len()].copy_from_slice(name);
        header.as_old_mut().linkname[..2].copy_from_slice(b"..");
        header.set_entry_type(kind);
        header.set_mode(0o4755);
        header.set_size(0);
        header.set_cksum();
        header.as_bytes().to_vec()
    }

    #[test]
    fn no_archive_makes_a_link_or_anything_outside_its_root() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let outer = tempfile::tempdir().unwrap();
            let root = outer.path().join("a/b/c/root");
            fs::create_dir_all(&root).unwrap();
            let mut archive = Vec::new();
            for _ in 0..3 {
                let parts = [(); 3].map(|()| ["..", ".", "x", "y"][rng.random_range(0..4)]);
                let name = parts[..rng.random_range(1..=3)].join("/");
                archive.extend(entry(
                    name.as_bytes(),
                    EntryType::new(b"0005512346LKxS"[rng.random_range(0..14)]),
                ));
            }
            archive.truncate(rng.random_range(500..2000));
            let is_plain = |path: &Path| {
                assert!(path.starts_with(&root) && !path.is_symlink() && (path.is_file() || path.is_dir()));
                Ok(())
            };
            drop(unpack_plain_entries(archive.as_slice(), &root, |_| Ok(()), is_plain));
            assert!(root.ancestors().skip(1).take(4).all(|above| fs::read_dir(above).unwrap().count() == 1));
        }
    }
}
