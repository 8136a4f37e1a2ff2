//! Finding the files that a plan ships.
//!
//! A plan names them and never says where this machine has them, so a saved plan runs from any checkout. To run
//! where it was saved too, it may have a folder of links beside it, which lead nowhere on another machine.
//! A plan follows a link only to a file whose digest it has. So a plan that a person wrote follows none, and a saved
//! plan warns if a link leads to another build. A file that was not installed is saved as `./name`, so that a saved plan
//! with no link to it never runs an installed program of that name.

use std::collections::BTreeMap;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use crate::{PlanError, Store};

/// The name of a run's folder of links, and the extension of one plan's own.
const LINKS: &str = "shipped";

impl Store {
    /// What is shipped, by the name that it has under `/files`. In a plan that this process loaded, the paths are absolute.
    pub fn shipped(&self) -> BTreeMap<String, PathBuf> {
        let paths = if self.found.is_empty() { &self.ship } else { &self.found };
        self.ship.iter().map(|path| name(path)).zip(paths.iter().cloned()).collect()
    }

    /// Adds links so that the plans that a run saved in its `folder` find the same files. Usually no link is needed.
    pub fn link_shipped(&self, folder: &Path) -> io::Result<()> {
        self.link(folder, &[folder.join(LINKS)])
    }

    /// The same for one copy of the plan, at `file`. No other plan in its folder follows these links.
    pub fn link_shipped_for(&self, file: &Path) -> io::Result<()> {
        self.link(&file.with_file_name(""), &links_of(file))
    }

    /// New links go in the first of `links`.
    fn link(&self, folder: &Path, links: &[PathBuf]) -> io::Result<()> {
        for (path, found) in self.ship.iter().zip(&self.found) {
            if find_again(path, folder, links).as_ref() != Some(found) {
                if links[0].is_symlink() {
                    return Err(io::Error::other(format!("{} is a link; remove it", links[0].display())));
                }
                fs::create_dir_all(&links[0])?;
                let link = links[0].join(name(path));
                if link.is_symlink() {
                    fs::remove_file(&link)?;
                }
                symlink(found, link)?;
            }
        }
        Ok(())
    }

    /// Where an image's file or folder is. It is looked for as a shipped file is.
    pub fn find(&self, path: &Path) -> Option<PathBuf> {
        find(path, &self.folder)
    }

    /// Finds the shipped files of the plan that was read from `file`.
    pub(crate) fn find_shipped(&mut self, file: &Path) -> Result<(), PlanError> {
        if !self.images().is_empty() {
            self.folder = file.with_file_name("");
        }
        let folder = file.with_file_name("");
        for (index, path) in self.ship.iter_mut().enumerate() {
            let is_saved = self.digests.contains_key(&name(path));
            let found =
                if is_saved { find_again(path, &folder, &links_of(file)) } else { find(path, &folder) };
            let found = found.ok_or_else(|| {
                let problem = match is_saved && is_local(path) {
                    true => "is not beside the plan; move the plan beside it, or give its path",
                    false => "is not beside the plan, beside faultline or on the PATH; build or install it, or give its path",
                };
                PlanError::at(format!("store.ship.{index}"), format!("{} {problem}", path.display()))
            })?;
            if path.is_absolute() {
                *path = name(path).into();
            }
            if !is_local(path) && find_installed(path).as_ref() != Some(&found) {
                *path = Path::new(".").join(&path);
            }
            self.found.push(found);
        }
        Ok(())
    }
}

fn name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// The folders of links that the plan at `file` may follow: its own, and then its run's.
fn links_of(file: &Path) -> [PathBuf; 2] {
    [file.with_extension(LINKS), file.with_file_name(LINKS)]
}

/// Where a plan in `folder` finds `path`.
fn find(path: &Path, folder: &Path) -> Option<PathBuf> {
    first_of([folder.join(path)]).or_else(|| find_installed(path))
}

/// The same for a saved plan, which has these folders of `links`.
fn find_again(path: &Path, folder: &Path, links: &[PathBuf]) -> Option<PathBuf> {
    let linked = links.iter().filter_map(|links| fs::read_link(links.join(name(path))).ok());
    first_of([folder.join(path)].into_iter().chain(linked.filter(|_| path.is_relative())))
        .or_else(|| find_installed(path).filter(|_| !is_local(path)))
}

fn is_local(path: &Path) -> bool {
    path.starts_with(".") || path.starts_with("..")
}

fn find_installed(path: &Path) -> Option<PathBuf> {
    let beside_faultline = env::current_exe().ok().map(|program| program.with_file_name(""));
    let search_path = env::var_os("PATH").unwrap_or_default();
    first_of(
        beside_faultline.into_iter().chain(env::split_paths(&search_path)).map(|folder| folder.join(path)),
    )
}

fn first_of(places: impl IntoIterator<Item = PathBuf>) -> Option<PathBuf> {
    std::path::absolute(places.into_iter().find(|place| place.exists())?).ok()
}
