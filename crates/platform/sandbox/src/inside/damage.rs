//! A stopped store's files, as [`node_model::damage`] needs them.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use disk_model::LostWrite;
use nix::errno::Errno;
use nix::unistd::{Whence, lseek};
use node_model::damage::{self, Files};

use super::disk::bind_sources;
use super::root::DISK;
use super::unread_damage::UnreadDamage;
use crate::{Beneath, Evidence};

pub struct NodeFiles<'a>(pub &'a mut UnreadDamage);

impl Files for NodeFiles<'_> {
    type File = File;

    fn open(&mut self, path: &Path) -> Result<File> {
        Ok(Beneath::open("/")?.read(path)?)
    }

    fn length(&self, file: &File) -> Result<u64> {
        Ok(file.metadata()?.len())
    }

    fn extents(&self, file: &File) -> Result<Vec<Range<u64>>> {
        let (mut extents, mut end) = (Vec::new(), 0);
        loop {
            let start = match lseek(file, end, Whence::SeekData) {
                Err(Errno::ENXIO) => return Ok(extents),
                start => start?,
            };
            end = lseek(file, start, Whence::SeekHole)?;
            extents.push(start.cast_unsigned()..end.cast_unsigned());
        }
    }

    fn read(&self, file: &File, offset: u64, buffer: &mut [u8]) -> Result<()> {
        Ok(file.read_exact_at(buffer, offset)?)
    }

    fn patch(&mut self, path: &Path, patches: &[(u64, Vec<u8>)]) -> Result<()> {
        let file = Beneath::open("/")?.update(path)?;
        patches.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
        Ok(file.sync_data()?)
    }

    fn cut(&mut self, path: &Path, length: u64) -> Result<()> {
        let file = Beneath::open("/")?.update(path)?;
        file.set_len(length)?;
        Ok(file.sync_all()?)
    }

    fn note_damage(&mut self, path: Option<&Path>) {
        self.0.note(path.map(Path::to_owned));
    }
}

impl NodeFiles<'_> {
    pub fn lose_write(&mut self, drawn: Option<LostWrite>) -> Result<Evidence> {
        let Some(lost) = drawn else { return Ok(damage::nothing_to_damage()) };
        let on_disk = Path::new(&lost.path);
        damage::lose_write(
            self,
            &name_in_store(on_disk).unwrap_or_else(|| Path::new(DISK).join(on_disk)),
            lost,
        )
    }
}

/// The store's path for one on the disk.
fn name_in_store(on_disk: &Path) -> Option<PathBuf> {
    bind_sources().find_map(|(source, directory)| {
        Some(directory.join(Path::new(DISK).join(on_disk).strip_prefix(source).ok()?))
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use node_model::damage::{flip_bits, matching, nothing_to_damage, truncate};

    use super::*;

    #[test]
    fn only_a_file_that_a_pattern_names_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let files = Vec::from(["log-17", "catalog-17", "snapshot-3"].map(|name| folder.path().join(name)));
        files.iter().zip(["x", "x", ""]).for_each(|(file, data)| fs::write(file, data).unwrap());
        assert_eq!(matching(files.clone(), &[]), files);
        assert_eq!(matching(files.clone(), &["log-#".into()]), files[..1]);
        assert_eq!(matching(files.clone(), &["log-17".into()]), files[..1]);
        for empty_or_absent in ["snapshot-*", "wal-#"] {
            let named = matching(files.clone(), &[empty_or_absent.into()]);
            assert_eq!(
                flip_bits(&mut NodeFiles(&mut UnreadDamage::new(true)), &named, 1, 1).unwrap(),
                nothing_to_damage()
            );
            assert_eq!(
                truncate(&mut NodeFiles(&mut UnreadDamage::new(true)), &named, 1, 1).unwrap(),
                nothing_to_damage()
            );
        }
    }

    /// A log that is mostly holes and is followed by space allocated ahead, beside a vote of 16 bytes.
    #[test]
    fn flips_reach_a_small_file_and_the_head_middle_and_tail_of_a_large_one_and_seldom_a_zero() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["log", "vote"].map(|name| folder.path().join(name));
        let mut log: Vec<u8> = (0..100_000).map(|offset| if offset % 100 >= 60 { b'x' } else { 0 }).collect();
        log.resize(200_000, 0);
        let (mut vote, mut head, mut middle, mut tail, mut zeros) = (0, 0, 0, 0, 0);
        for seed in 0..200 {
            fs::write(&files[0], &log).unwrap();
            fs::write(&files[1], [1; 16]).unwrap();
            assert!(
                flip_bits(&mut NodeFiles(&mut UnreadDamage::new(true)), &files, 1, seed).unwrap().confirmed
            );
            let changed = fs::read(&files[0]).unwrap().iter().zip(&log).position(|(new, old)| new != old);
            zeros += usize::from(changed.is_some_and(|offset| log[offset] == 0));
            *match changed {
                None => &mut vote,
                Some(..256) => &mut head,
                Some(256..99_744) => &mut middle,
                Some(99_744..100_000) => &mut tail,
                Some(offset) => panic!("byte {offset} was never written"),
            } += 1;
        }
        assert!([vote, head, middle, tail].iter().all(|hits| *hits >= 10), "{vote} {head} {middle} {tail}");
        assert!(zeros < 20, "{zeros}");
    }
}
