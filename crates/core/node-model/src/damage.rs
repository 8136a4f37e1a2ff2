//! Bit flips, truncation and lost writes in a stopped store's files.
//!
//! Each fault damages one file, so that a checksum in one does not hide the lack of a checksum in another. Half of the
//! time a small file, such as the one with the node's vote, is nearly as likely as a large one. Stores allocate ahead, so
//! zeros are avoided. Damage is synced, and is confirmed by opening the file again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use disk_model::LostWrite;
use fault_protocol::{Circumstance, Evidence};
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::events::{mask, matches};

const MAX_PLACES_NAMED: usize = 4;

/// The size of a file's head, and of its tail: about that of a header, or of the last few records.
const END_BYTES: u64 = 256;
/// For each byte that is flipped, this many are drawn, and those that are not zero are preferred.
const CANDIDATES: u64 = 8;

/// The regular files of a node whose store is stopped.
pub trait Files {
    type File;

    fn open(&mut self, path: &Path) -> Result<Self::File>;
    fn length(&self, file: &Self::File) -> Result<u64>;
    /// The parts of the file that are not holes, in order. A sparse file may be far larger than its disk.
    fn extents(&self, file: &Self::File) -> Result<Vec<Range<u64>>>;
    fn read(&self, file: &Self::File, offset: u64, buffer: &mut [u8]) -> Result<()>;
    /// Durably writes some bytes at each offset.
    fn patch(&mut self, path: &Path, patches: &[(u64, Vec<u8>)]) -> Result<()>;
    /// Durably shortens the file.
    fn cut(&mut self, path: &Path, length: u64) -> Result<()>;
    /// Notes that the file's contents are about to be damaged. `None` is damage that the store can find without opening a file.
    fn note_damage(&mut self, path: Option<&Path>);
}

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

pub fn flip_bits(disk: &mut impl Files, files: &[PathBuf], bits: u32, seed: u64) -> Result<Evidence> {
    ensure!(bits > 0, "at least one bit must be flipped");
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let Some((path, used)) = choose_file(disk, files, &mut random)? else {
        return Ok(nothing_to_damage());
    };
    disk.note_damage(Some(path));
    let (file, mut flipped) = (disk.open(path)?, BTreeMap::new());
    for (offset, byte) in choose_bytes(disk, &file, used, bits.into(), &mut random)? {
        flipped.insert(offset, byte ^ (1 << random.random_range(0..8)));
    }
    disk.patch(path, &Vec::from_iter(flipped.iter().map(|(&offset, &byte)| (offset, vec![byte]))))?;
    let file = disk.open(path)?;
    for (&offset, &byte) in &flipped {
        if byte_at(disk, &file, offset)? != byte {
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

pub fn truncate(disk: &mut impl Files, files: &[PathBuf], bytes: u64, seed: u64) -> Result<Evidence> {
    ensure!(bytes > 0, "a truncation must cut at least one byte");
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let Some((path, used)) = choose_file(disk, files, &mut random)? else {
        return Ok(nothing_to_damage());
    };
    // A store can learn a file's length without opening it.
    disk.note_damage(None);
    let kept = used - random.random_range(1..=bytes.min(used));
    disk.cut(path, kept)?;
    let file = disk.open(path)?;
    let length = disk.length(&file)?;
    let detail = format!("{} held {used} bytes, and now holds {length}", path.display());
    Ok(Evidence::new(length == kept, detail))
}

/// `file` is the store's name for the file of the lost write.
pub fn lose_write<D: Files>(
    disk: &mut D,
    file: &Path,
    LostWrite { path, range, stale, stray }: LostWrite,
) -> Result<Evidence> {
    disk.note_damage(Some(file));
    let elsewhere =
        stray.as_ref().map(|(offset, _)| format!(", and its bytes are at {offset}")).unwrap_or_default();
    let patches = Vec::from_iter([(range.start, stale)].into_iter().chain(stray));
    let is_damaged = |disk: &mut D| -> Result<bool> {
        let file = disk.open(file)?;
        patches.iter().try_fold(true, |all, (offset, bytes)| {
            let mut found = vec![0; bytes.len()];
            disk.read(&file, *offset, &mut found)?;
            Ok(all && found == *bytes)
        })
    };
    let was_intact = !is_damaged(disk)?;
    disk.patch(file, &patches)?;
    Ok(match was_intact && is_damaged(disk)? {
        true => Evidence::confirmed(format!(
            "the synced write of bytes {range:?} of /{path} reads back undone{elsewhere}"
        )),
        false => Evidence::unconfirmed(format!("/{path} did not change")),
    })
}

/// Draws a file, and returns it with the length of its used part. `None` if every file is empty.
fn choose_file<'a>(
    disk: &mut impl Files,
    files: &'a [PathBuf],
    random: &mut impl Rng,
) -> Result<Option<(&'a Path, u64)>> {
    let files: Vec<(&Path, u64)> =
        files.iter().map(|path| Ok((path.as_path(), used_length(disk, path)?))).collect::<Result<_>>()?;
    let by_size = random.random();
    let weight = |&(_, used): &(&Path, u64)| if by_size { used } else { (used + 1).ilog2().into() };
    Ok(files.choose_weighted(random, weight).ok().copied())
}

/// Up to `count` different bytes with their offsets: of the file's head, of its tail, or of all of it.
fn choose_bytes<D: Files>(
    disk: &D,
    file: &D::File,
    used: u64,
    count: u64,
    random: &mut impl Rng,
) -> Result<Vec<(u64, u8)>> {
    let end = END_BYTES.max(count).min(used);
    let (start, length) = match random.random_range(0..4) {
        0 => (0, end),
        1 => (used - end, end),
        _ => (0, used),
    };
    let drawn = index::sample(random, length.try_into()?, length.min(count * CANDIDATES).try_into()?);
    let offsets = drawn.iter().map(|index| start + index as u64);
    let mut bytes =
        offsets.map(|offset| Ok((offset, byte_at(disk, file, offset)?))).collect::<Result<Vec<_>>>()?;
    bytes.sort_by_key(|(_, byte)| *byte == 0);
    bytes.truncate(count.try_into()?);
    Ok(bytes)
}

/// The length of the file without the zeros at its end.
fn used_length(disk: &mut impl Files, path: &Path) -> Result<u64> {
    let file = disk.open(path)?;
    let mut buffer = vec![0; 1 << 16];
    for mut unread in disk.extents(&file)?.into_iter().rev() {
        while !unread.is_empty() {
            let start = unread.end.saturating_sub(buffer.len() as u64).max(unread.start);
            let chunk = &mut buffer[..(unread.end - start) as usize];
            disk.read(&file, start, chunk)?;
            if let Some(last) = chunk.iter().rposition(|&byte| byte != 0) {
                return Ok(start + last as u64 + 1);
            }
            unread.end = start;
        }
    }
    Ok(0)
}

fn byte_at<D: Files>(disk: &D, file: &D::File, offset: u64) -> Result<u8> {
    let mut byte = [0];
    disk.read(file, offset, &mut byte)?;
    Ok(byte[0])
}

pub fn nothing_to_damage() -> Evidence {
    Evidence::unconfirmed("the store has written nothing to damage").with(Circumstance::NothingToDamage)
}
