//! What a saved disk holds: the store's changes, and nothing that the later run has from its own plan and image.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::inside::image::PRISTINE;
use crate::inside::ownership::{Ownership, is_directory, is_for_state};
use crate::inside::root::writable;
use crate::{Beneath, DATA};

#[derive(Default)]
pub struct Contents {
    /// With each directory before what it holds.
    pub paths: Vec<PathBuf>,
    /// The text that was rendered, for each file that the store has changed or removed since.
    pub rendered: BTreeMap<PathBuf, String>,
    /// The image's data that the store has removed. A directory stands for all that it held.
    pub removed: Vec<PathBuf>,
    /// The [`checksum`] of each other part of the image that the store has removed. It may be part of the build, so a later
    /// image loses it only if it is the same there.
    pub removed_if_same: BTreeMap<PathBuf, u32>,
    /// The directories that take the place of the later image's.
    pub data_directories: BTreeSet<PathBuf>,
    /// The [`checksum`] in the image of each outermost one that is in no volume. It may hold part of the build, so a later
    /// image must have the same.
    pub seeds: BTreeMap<PathBuf, u32>,
}

impl Contents {
    /// A later run is a reboot, so it gets nothing from the directories that are `in_memory`.
    pub fn of(
        root: &Beneath,
        rendered: &BTreeMap<PathBuf, String>,
        volumes: &[PathBuf],
        in_memory: &[&Path],
    ) -> io::Result<Contents> {
        let mut contents = Contents { rendered: rendered.clone(), ..Contents::default() };
        contents.rendered.retain(|path, text| {
            let read = |file: File| io::read_to_string(file.take(text.len() as u64 + 1));
            !root.read(path).and_then(read).is_ok_and(|found| found == *text)
        });
        let saved = || writable().filter(|directory| !in_memory.contains(directory));
        for directory in saved() {
            contents.paths.push(directory.to_owned());
            contents.paths.extend(root.tree(directory)?);
        }
        contents.paths.retain(|path| !rendered.contains_key(path) || contents.rendered.contains_key(path));
        if let Ok(image) = Beneath::open(PRISTINE) {
            let volumes = || volumes.iter().map(PathBuf::as_path).chain([Path::new(DATA)]);
            let is_in_volume = |path: &Path| volumes().any(|it| path.starts_with(it));
            let may_hold_data = |path: &Path| is_for_state(path) || is_in_volume(path);
            let ownership = Ownership::of(root, &image, |path| rendered.contains_key(path), may_hold_data)?;
            let of_image = BTreeSet::from_iter(ownership.of_image);
            contents.paths.retain(|path| !of_image.contains(path) || is_directory(root, path));
            let is_removed = |path: &PathBuf| {
                root.inspect(path).is_err() && path.parent().is_some_and(|parent| is_directory(root, parent))
            };
            let is_data = |path: &Path| {
                is_in_volume(path) || ownership.data_directories.iter().any(|it| it.starts_with(path))
            };
            for directory in saved() {
                for path in image.tree(directory)?.into_iter().filter(is_removed) {
                    if is_data(&path) {
                        contents.removed.push(path);
                    } else if !rendered.contains_key(&path)
                        && !path.ancestors().any(|it| ownership.data_directories.contains(it))
                    {
                        contents.removed_if_same.insert(path.clone(), checksum(&image, &path)?);
                    }
                }
            }
            for directory in ownership.data_directories.iter().filter(|it| !is_in_volume(it)) {
                if !contents.seeds.keys().any(|above| directory.starts_with(above)) {
                    contents.seeds.insert(directory.clone(), checksum(&image, directory)?);
                }
            }
            contents.data_directories = ownership.data_directories;
        }
        Ok(contents)
    }
}

/// Covers the names, contents and links under `top`, or those of `top` itself if it is no directory.
pub fn checksum(root: &Beneath, top: &Path) -> io::Result<u32> {
    let (mut sum, mut chunk) = (crc32fast::Hasher::new(), vec![0; 1 << 16]);
    let paths = if is_directory(root, top) { root.tree(top)? } else { vec![top.to_owned()] };
    for path in BTreeSet::from_iter(paths) {
        for name in [&path, &root.read_link(&path).unwrap_or_default()] {
            sum.update(name.as_os_str().as_encoded_bytes());
        }
        let Ok(mut file) = root.read(&path) else { continue };
        while let length @ 1.. = file.read(&mut chunk)? {
            sum.update(&chunk[..length]);
        }
    }
    Ok(sum.finalize())
}
