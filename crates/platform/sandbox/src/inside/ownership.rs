//! Which of the files that came from an image are the store's, and so outlast that image.
//!
//! A change belongs to whoever made it, so what the store has written is its own and the rest is the image's. But the files
//! of a data directory depend on each other, and an image may come with one that is initialised. So a directory in which the
//! store has written is the store's as a whole, as the volume that a deployment would mount there is. One that holds a
//! program is an installation instead: to keep that would run the old build under the new one's name. No list knows every
//! program, so such a directory outlasts its image only if the next has the same files there, or it is in a volume.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use super::root::writable;
use crate::Beneath;

/// The directories of `/var` that have one directory for each program.
const SHARED: [&str; 4] = ["/var/lib", "/var/local", "/var/opt", "/var/spool"];
const DISPOSABLE: [&str; 5] = ["/var/cache", "/var/lock", "/var/log", "/var/run", "/var/tmp"];
const PROGRAM_HEADERS: [&[u8]; 2] = [b"\x7fELF", b"#!"];
const PROGRAM_EXTENSIONS: [&str; 16] = [
    "beam", "class", "dll", "ez", "jar", "js", "lua", "php", "pl", "pm", "py", "pyc", "rb", "sh", "war",
    "wasm",
];
/// A store writes such files beside its configuration as often as beside its data.
const INCIDENTAL_EXTENSIONS: [&str; 4] = ["lock", "log", "out", "pid"];

pub struct Ownership {
    /// What is the image's on the disk, with each directory before what it holds. A directory may hold the store's files too.
    pub of_image: Vec<PathBuf>,
    /// The directories that the image seeded, and that are the store's as a whole.
    pub data_directories: BTreeSet<PathBuf>,
    /// Those files of the image that may be data too: the store has written below their directory, which has no program.
    pub unclear: Vec<PathBuf>,
}

impl Ownership {
    /// Compares the writable directories of the `disk` with the `image` that they were copied from.
    pub fn of(
        disk: &Beneath,
        image: &Beneath,
        is_ignored: impl Fn(&Path) -> bool,
        may_hold_data: impl Fn(&Path) -> bool,
    ) -> io::Result<Ownership> {
        let list = |root: &Beneath| {
            let trees = writable().map(|directory| root.tree(directory)).collect::<io::Result<Vec<_>>>()?;
            io::Result::Ok(Vec::from_iter(trees.into_iter().flatten().filter(|path| !is_ignored(path))))
        };
        let (mut of_image, mut changed): (Vec<_>, Vec<_>) =
            list(disk)?.into_iter().partition(|path| is_same(disk, image, path));
        changed.retain(|path| !type_of(disk, path).is_some_and(|it| it.is_socket()));
        let mut seeds = list(image)?;
        seeds.retain(|path| !is_directory(image, path));
        changed.extend(seeds.iter().filter(|path| type_of(disk, path).is_none()).cloned());

        let mut candidates = directories_above(&changed);
        candidates.retain(|directory| may_hold_data(directory));
        seeds.retain(|path| is_within(path, &candidates));
        let installations = directories_above(seeds.iter().filter(|path| is_program(image, path)));
        let candidates = &(&candidates & &directories_above(&seeds)) - &installations;

        changed.retain(|path| !is_directory(disk, path) && !has_extension(path, &INCIDENTAL_EXTENSIONS));
        let written_in = changed.iter().filter_map(|path| path.parent()).map(Path::to_owned).collect();
        let data_directories = &candidates & &written_in;
        of_image.retain(|path| !is_within(path, &data_directories));
        let is_unclear = |path: &&PathBuf| is_within(path, &candidates) && !is_directory(image, path);
        let unclear = of_image.iter().filter(is_unclear).cloned().collect();
        Ok(Ownership { of_image, data_directories, unclear })
    }
}

/// Whether the Filesystem Hierarchy Standard lets one program keep its data in this `directory`.
pub fn is_for_state(directory: &Path) -> bool {
    directory.parent().is_some_and(|parent| parent.starts_with("/var"))
        && !SHARED.iter().any(|shared| directory == Path::new(shared))
        && !DISPOSABLE.iter().any(|disposable| directory.starts_with(disposable))
}

/// Whether both have a directory at `path`, or the same link, or a file with the same contents.
pub fn is_same(one: &Beneath, other: &Beneath, path: &Path) -> bool {
    match type_of(one, path).filter(|kind| type_of(other, path) == Some(*kind)) {
        Some(kind) if kind.is_file() => has_same_contents(one, other, path).unwrap_or(false),
        Some(kind) if kind.is_symlink() => one.read_link(path).ok() == other.read_link(path).ok(),
        kind => kind.is_some_and(|kind| kind.is_dir()),
    }
}

pub fn is_directory(root: &Beneath, path: &Path) -> bool {
    type_of(root, path).is_some_and(|kind| kind.is_dir())
}

fn type_of(root: &Beneath, path: &Path) -> Option<std::fs::FileType> {
    Some(root.inspect(path).ok()?.metadata().ok()?.file_type())
}

fn has_same_contents(one: &Beneath, other: &Beneath, path: &Path) -> io::Result<bool> {
    let (mut one, mut other) = (one.read(path)?, other.read(path)?);
    let mut left = one.metadata()?.len();
    if other.metadata()?.len() != left {
        return Ok(false);
    }
    let (mut ours, mut theirs) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    while left > 0 && ours == theirs {
        let length = left.min(ours.len() as u64) as usize;
        one.read_exact(&mut ours[..length])?;
        other.read_exact(&mut theirs[..length])?;
        left -= length as u64;
    }
    Ok(ours == theirs)
}

/// The mode does not tell: a jar is not executable, and an image that was built on Windows has no file that is not.
fn is_program(image: &Beneath, path: &Path) -> bool {
    let mut header = Vec::new();
    has_extension(path, &PROGRAM_EXTENSIONS)
        || (image.read(path).and_then(|file| file.take(4).read_to_end(&mut header)).is_ok()
            && PROGRAM_HEADERS.iter().any(|start| header.starts_with(start)))
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|found| extensions.iter().any(|extension| found == *extension))
}

fn directories_above<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> BTreeSet<PathBuf> {
    paths.into_iter().flat_map(|path| path.ancestors().skip(1)).map(Path::to_owned).collect()
}

fn is_within(path: &Path, directories: &BTreeSet<PathBuf>) -> bool {
    path.ancestors().any(|above| directories.contains(above))
}
