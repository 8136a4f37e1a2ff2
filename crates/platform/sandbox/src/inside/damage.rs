//! Bit flips, truncation and lost writes in a stopped store's files.
//!
//! Each fault damages one file, so that a checksum in one does not hide the lack of a checksum in another. Half of the
//! time a small file, such as the one with the node's vote, is nearly as likely as a large one. Stores allocate ahead, so
//! zeros are avoided. Damage is synced, and is confirmed by opening the file again.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use disk_model::LostWrite;
use nix::errno::Errno;
use nix::unistd::{Whence, lseek};
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::events::{mask, matches};

use super::disk::bind_sources;
use super::root::DISK;
use super::unread_damage::UnreadDamage;
use crate::{Beneath, Circumstance, Evidence};

const MAX_PLACES_NAMED: usize = 4;

/// The size of a file's head, and of its tail: about that of a header, or of the last few records.
const END_BYTES: u64 = 256;
/// For each byte that is flipped, this many are drawn, and those that are not zero are preferred.
const CANDIDATES: u64 = 8;

/// Those of the `files` whose paths, masked or not, end in one of the `patterns`. With no pattern, all.
pub fn matching(mut files: Vec<PathBuf>, patterns: &[String]) -> Vec<PathBuf> {
    let is_named = |path: &str| {
        patterns.iter().any(|pattern| matches(&format!("*/{}", pattern.trim_start_matches('/')), path))
    };
    files.retain(|path| {
        let path = path.to_string_lossy();
        patterns.is_empty() || is_named(&path) || is_named(&mask(&path))
    });
    files
}

pub fn flip_bits(files: &[PathBuf], bits: u32, seed: u64, unread: &mut UnreadDamage) -> Result<Evidence> {
    ensure!(bits > 0, "at least one bit must be flipped");
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let Some((path, used)) = choose_file(files, &mut random)? else {
        return Ok(nothing_to_damage());
    };
    unread.note(Some(path.to_owned()));
    let file = Beneath::open("/")?.update(path)?;
    let mut flipped = BTreeMap::new();
    for (offset, byte) in choose_bytes(&file, used, bits.into(), &mut random)? {
        let byte = byte ^ (1 << random.random_range(0..8));
        file.write_all_at(&[byte], offset)?;
        flipped.insert(offset, byte);
    }
    file.sync_data()?;
    let file = Beneath::open("/")?.read(path)?;
    for (&offset, &byte) in &flipped {
        if byte_at(&file, offset)? != byte {
            return Ok(Evidence::unconfirmed(format!("{} did not change", path.display())));
        }
    }
    let named: Vec<String> = flipped.keys().take(MAX_PLACES_NAMED).map(u64::to_string).collect();
    Ok(Evidence::confirmed(format!(
        "{} bits read back flipped in the {used} bytes of {}, as at {}",
        flipped.len(),
        path.display(),
        named.join(", ")
    )))
}

pub fn truncate(files: &[PathBuf], bytes: u64, seed: u64, unread: &mut UnreadDamage) -> Result<Evidence> {
    ensure!(bytes > 0, "a truncation must cut at least one byte");
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let Some((path, used)) = choose_file(files, &mut random)? else {
        return Ok(nothing_to_damage());
    };
    // A store can learn a file's length without opening it.
    unread.note(None);
    let kept = used - random.random_range(1..=bytes.min(used));
    let file = Beneath::open("/")?.update(path)?;
    file.set_len(kept)?;
    file.sync_all()?;
    let length = Beneath::open("/")?.read(path)?.metadata()?.len();
    let detail = format!("{} held {used} bytes, and now holds {length}", path.display());
    Ok(Evidence::new(length == kept, detail))
}

pub fn lose_write(drawn: Option<LostWrite>, unread: &mut UnreadDamage) -> Result<Evidence> {
    let Some(LostWrite { path, range, stale, stray }) = drawn else {
        return Ok(nothing_to_damage());
    };
    unread.note(name_in_store(Path::new(&path)));
    let elsewhere =
        stray.as_ref().map(|(offset, _)| format!(", and its bytes are at {offset}")).unwrap_or_default();
    let patches = Vec::from_iter([(range.start, stale)].into_iter().chain(stray));
    let is_damaged = || -> Result<bool> {
        let file = Beneath::open(DISK)?.read(&path)?;
        patches.iter().try_fold(true, |all, (offset, bytes)| {
            let mut found = vec![0; bytes.len()];
            file.read_exact_at(&mut found, *offset)?;
            Ok(all && found == *bytes)
        })
    };
    let (was_intact, file) = (!is_damaged()?, Beneath::open(DISK)?.update(&path)?);
    patches.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
    file.sync_data()?;
    Ok(match was_intact && is_damaged()? {
        true => Evidence::confirmed(format!(
            "the synced write of bytes {range:?} of /{path} reads back undone{elsewhere}"
        )),
        false => Evidence::unconfirmed(format!("/{path} did not change")),
    })
}

/// The store's path for one on the disk.
fn name_in_store(on_disk: &Path) -> Option<PathBuf> {
    bind_sources().find_map(|(source, directory)| {
        Some(directory.join(Path::new(DISK).join(on_disk).strip_prefix(source).ok()?))
    })
}

/// Draws a file, and returns it with the length of its used part. `None` if every file is empty.
fn choose_file<'a>(files: &'a [PathBuf], random: &mut impl Rng) -> Result<Option<(&'a Path, u64)>> {
    let files: Vec<(&Path, u64)> =
        files.iter().map(|path| Ok((path.as_path(), used_length(path)?))).collect::<Result<_>>()?;
    let by_size = random.random();
    let weight = |&(_, used): &(&Path, u64)| if by_size { used } else { (used + 1).ilog2().into() };
    Ok(files.choose_weighted(random, weight).ok().copied())
}

/// Up to `count` different bytes with their offsets: of the file's head, of its tail, or of all of it.
fn choose_bytes(file: &File, used: u64, count: u64, random: &mut impl Rng) -> Result<Vec<(u64, u8)>> {
    let end = END_BYTES.max(count).min(used);
    let (start, length) = match random.random_range(0..4) {
        0 => (0, end),
        1 => (used - end, end),
        _ => (0, used),
    };
    let drawn = index::sample(random, length.try_into()?, length.min(count * CANDIDATES).try_into()?);
    let offsets = drawn.iter().map(|index| start + index as u64);
    let mut bytes = offsets.map(|offset| Ok((offset, byte_at(file, offset)?))).collect::<Result<Vec<_>>>()?;
    bytes.sort_by_key(|(_, byte)| *byte == 0);
    bytes.truncate(count.try_into()?);
    Ok(bytes)
}

/// The length of the file without the zeros at its end.
fn used_length(path: &Path) -> Result<u64> {
    let file = Beneath::open("/")?.read(path)?;
    let mut buffer = vec![0; 1 << 16];
    for mut unread in extents(&file)?.into_iter().rev() {
        while !unread.is_empty() {
            let start = unread.end.saturating_sub(buffer.len() as u64).max(unread.start);
            let chunk = &mut buffer[..(unread.end - start) as usize];
            file.read_exact_at(chunk, start)?;
            if let Some(last) = chunk.iter().rposition(|&byte| byte != 0) {
                return Ok(start + last as u64 + 1);
            }
            unread.end = start;
        }
    }
    Ok(0)
}

/// The parts of the file that are not holes, in order. A sparse file may be far larger than its disk.
fn extents(file: &File) -> Result<Vec<Range<u64>>> {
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

fn byte_at(file: &File, offset: u64) -> Result<u8> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    Ok(byte[0])
}

fn nothing_to_damage() -> Evidence {
    Evidence::unconfirmed("the store has written nothing to damage").with(Circumstance::NothingToDamage)
}

#[cfg(test)]
mod tests {
    use std::fs;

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
            assert_eq!(flip_bits(&named, 1, 1, &mut UnreadDamage::new(true)).unwrap(), nothing_to_damage());
            assert_eq!(truncate(&named, 1, 1, &mut UnreadDamage::new(true)).unwrap(), nothing_to_damage());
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
            assert!(flip_bits(&files, 1, seed, &mut UnreadDamage::new(true)).unwrap().confirmed);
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
