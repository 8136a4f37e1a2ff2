//! Unpacks a copy of the shared folder, which is a tar archive that a team supplies.
//!
//! Only regular files and directories with plain relative paths are accepted, so no entry can lead a later one elsewhere.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Component, Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tar::EntryType;

use super::saved_disk::Attributes;

/// An entry's `name` with no `.` in it. Fails if it is absolute, or has `..`.
pub fn plain_path(name: &Path) -> Result<PathBuf> {
    let name: PathBuf = name.components().filter(|part| *part != Component::CurDir).collect();
    ensure!(
        name.components().all(|part| matches!(part, Component::Normal(_))),
        "{name:?} is not a plain path"
    );
    Ok(name)
}

/// `finish` sees each entry's path under `root`, once that has been made.
pub fn unpack_plain_entries(
    archive: impl Read,
    root: &Path,
    finish: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    let mut made = Vec::new();
    for entry in tar::Archive::new(archive).entries()? {
        let mut entry = entry?;
        let name = plain_path(&entry.path()?)?;
        let path = root.join(&name);
        if name.as_os_str().is_empty() {
            continue;
        }
        let mut attributes = Attributes::of(&mut entry, None)?;
        // This runs as root, and outside the node.
        attributes.mode &= 0o777;
        match entry.header().entry_type() {
            EntryType::Directory => fs::create_dir_all(&path)?,
            EntryType::Regular => {
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                let mut file = File::create(&path)?;
                ensure!(io::copy(&mut entry, &mut file)? == entry.size(), "{name:?} is cut short");
            }
            _ => bail!("{name:?} is neither a regular file nor a directory"),
        }
        finish(&path)?;
        made.push((path, attributes));
    }
    // Each new entry changes its directory's time.
    made.iter().rev().try_for_each(|(path, attributes)| attributes.apply_to(path))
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
            drop(unpack_plain_entries(archive.as_slice(), &root, is_plain));
            assert!(root.ancestors().skip(1).take(4).all(|above| fs::read_dir(above).unwrap().count() == 1));
        }
    }
}
