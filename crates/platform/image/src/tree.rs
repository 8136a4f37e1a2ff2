//! An image's files, as a tree in memory.
//!
//! Layers are applied to this tree and never to the disk, and links are resolved within it. Only the finished tree is
//! written out, and in that no path has a link above it. So the kernel never follows a link of the image's for us.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use sandbox::{ImageModes, User};

/// With the next limit, this bounds the tree's memory to about 250 MB.
const MAX_ENTRIES: usize = 500_000;
const MAX_NAME_BYTES: usize = 64 << 20;
const MAX_DEPTH: usize = 128;
/// The same limit as Linux has.
const MAX_LINKS_FOLLOWED: usize = 40;
/// Linux makes no longer link.
const MAX_TARGET_BYTES: usize = 4095;
/// Work is counted in bytes of paths looked up, with this many more for each lookup. Links and whiteouts can make it
/// grow faster than the image does. An entry that is 20 directories deep takes about 3,000.
const WORK_PER_LOOKUP: usize = 32;
const WORK_ALWAYS_ALLOWED: usize = 64 << 20;
const WORK_ALLOWED_PER_ENTRY: usize = 8 << 10;

#[derive(Clone, PartialEq)]
pub enum Entry {
    Directory,
    /// A regular file, with the number of its contents. Hard links share one.
    File(usize),
    Symlink(PathBuf),
}

/// What a layer's header says of a file or a directory.
#[derive(Clone, Copy)]
pub struct Attributes {
    pub mode: u32,
    pub modified: SystemTime,
}

/// Paths are relative to the root, which has no entry. They sort with each directory just before what it holds.
#[derive(Default)]
pub struct Tree {
    /// Each entry, with the layer that last added it or anything under it.
    entries: BTreeMap<PathBuf, (Entry, usize, Option<Attributes>)>,
    layer: usize,
    added: usize,
    name_bytes: usize,
    work: Cell<usize>,
}

impl Tree {
    pub fn begin_layer(&mut self) {
        self.layer += 1;
    }

    pub fn get(&self, path: &Path) -> Option<&Entry> {
        self.entries.get(path).map(|(entry, ..)| entry)
    }

    pub fn set_attributes(&mut self, path: &Path, attributes: Attributes) {
        if let Some((Entry::Directory | Entry::File(_), _, own)) = self.entries.get_mut(path) {
            *own = Some(attributes);
        }
    }

    /// The modes that the written tree will lack.
    pub fn modes(&self) -> ImageModes {
        let modes = self
            .entries
            .iter()
            .filter_map(|(path, (.., attributes))| Some((path, attributes.as_ref()?.mode)));
        let unusual = modes.filter(|(_, mode)| !matches!(mode & 0o1777, 0o644 | 0o755));
        ImageModes(unusual.map(|(path, mode)| (Path::new("/").join(path), mode)).collect())
    }

    /// Where `name` is, with every link followed. Its last parts need not exist, but what a link names must.
    pub fn resolve(&self, name: &Path) -> Result<PathBuf> {
        ensure!(name.components().all(|part| part != Component::ParentDir), "the path contains `..`");
        self.walk(PathBuf::new(), name, &mut 0)
    }

    /// As [`resolve`](Self::resolve), but a link in the last part is not followed.
    pub fn locate(&self, name: &Path) -> Result<PathBuf> {
        match (name.parent(), name.file_name()) {
            (Some(parent), Some(last)) => Ok(self.resolve(parent)?.join(last)),
            _ => self.resolve(name),
        }
    }

    fn walk(&self, mut at: PathBuf, path: &Path, links: &mut usize) -> Result<PathBuf> {
        for part in path.components() {
            match part {
                Component::RootDir => at.clear(),
                // As in Linux, the root is its own parent.
                Component::ParentDir => _ = at.pop(),
                Component::CurDir | Component::Prefix(_) => {}
                Component::Normal(name) => at = self.step(at, name, links)?,
            }
        }
        Ok(at)
    }

    fn step(&self, at: PathBuf, name: &OsStr, links: &mut usize) -> Result<PathBuf> {
        let next = at.join(name);
        self.charge_for(&next)?;
        ensure!(next.iter().count() <= MAX_DEPTH, "the path is more than {MAX_DEPTH} directories deep");
        let Some(Entry::Symlink(target)) = self.get(&next) else { return Ok(next) };
        *links += 1;
        ensure!(*links <= MAX_LINKS_FOLLOWED, "links form a loop");
        self.charge_for(target)?;
        let end = self.walk(at, target, links)?;
        let exists = end.as_os_str().is_empty() || self.get(&end).is_some();
        ensure!(exists, "the link {next:?} leads to {target:?}, which is not in the image");
        Ok(end)
    }

    fn charge_for(&self, looked_up: &Path) -> Result<()> {
        self.work.update(|work| work + WORK_PER_LOOKUP + looked_up.as_os_str().len());
        let allowed = WORK_ALWAYS_ALLOWED + self.added * WORK_ALLOWED_PER_ENTRY;
        ensure!(self.work.get() <= allowed, "the image's links and whiteouts take too many steps to resolve");
        Ok(())
    }

    /// Adds any missing directories above `path`, and replaces what is there. A directory over another keeps its entries.
    pub fn insert(&mut self, path: PathBuf, entry: Entry) -> Result<()> {
        let Some(parent) = path.parent() else {
            ensure!(entry == Entry::Directory, "the root must be a directory");
            return Ok(());
        };
        match self.entries.get(parent) {
            Some((Entry::Directory, layer, _)) if *layer == self.layer => {}
            Some((Entry::Directory, ..)) | None => self.insert(parent.to_owned(), Entry::Directory)?,
            Some(_) => bail!("{parent:?} is not a directory"),
        }
        self.added += 1;
        self.name_bytes += path.as_os_str().len();
        if let Entry::Symlink(target) = &entry {
            let length = target.as_os_str().len();
            ensure!(length <= MAX_TARGET_BYTES, "the link's target is longer than {MAX_TARGET_BYTES} bytes");
            self.name_bytes += length;
        }
        ensure!(self.added <= MAX_ENTRIES, "the image has more than {MAX_ENTRIES} entries");
        ensure!(self.name_bytes <= MAX_NAME_BYTES, "the image's names take more than {MAX_NAME_BYTES} bytes");
        if entry != Entry::Directory {
            self.remove(&path, |_| true)?;
        }
        let attributes = self.entries.get(&path).and_then(|(.., attributes)| *attributes);
        self.entries.insert(path, (entry, self.layer, attributes));
        Ok(())
    }

    /// Removes what earlier layers have at `path` and under it.
    pub fn white_out(&mut self, path: &Path) -> Result<()> {
        let current = self.layer;
        self.remove(path, |layer| layer < current)
    }

    fn remove(&mut self, top: &Path, is_from: impl Fn(usize) -> bool) -> Result<()> {
        let within = self.entries.range(top.to_owned()..).take_while(|(path, _)| path.starts_with(top));
        within.clone().try_for_each(|(path, _)| self.charge_for(path))?;
        let paths: Vec<PathBuf> =
            within.filter(|(_, (_, layer, _))| is_from(*layer)).map(|(path, _)| path.clone()).collect();
        for path in paths {
            self.entries.remove(&path);
        }
        Ok(())
    }

    /// Makes the new directory `root`, with a hard link to each file's `contents`.
    pub fn write(&self, root: &Path, contents: impl Fn(usize) -> PathBuf) -> Result<()> {
        let make_directory = |path: &Path| {
            fs::create_dir(path).and_then(|()| fs::set_permissions(path, Permissions::from_mode(0o755)))
        };
        make_directory(root)?;
        for (name, (entry, ..)) in &self.entries {
            let path = root.join(name);
            match entry {
                Entry::Directory => make_directory(&path),
                Entry::File(number) => fs::hard_link(contents(*number), &path),
                Entry::Symlink(target) => symlink(target, &path),
            }
            .with_context(|| format!("cannot write {name:?}"))?;
        }
        // Each new entry has changed its directory's time.
        for (name, entry) in &self.entries {
            if let (Entry::Directory, _, Some(attributes)) = entry {
                File::open(root.join(name))?.set_modified(attributes.modified)?;
            }
        }
        Ok(())
    }
}

/// Resolves an image's user. `None` for root, which no store runs as.
pub fn resolve(user: &str, passwd: &str, groups: &str) -> Result<Option<User>> {
    let (user, group) = user.split_once(':').map_or((user, None), |(user, group)| (user, Some(group)));
    if matches!(user, "" | "root") {
        return Ok(None);
    }
    let uid = id(user, passwd).with_context(|| format!("its user {user:?} is not in its /etc/passwd"))?;
    let gid = match group {
        Some(group) => {
            id(group, groups).with_context(|| format!("its group {group:?} is not in its /etc/group"))?
        }
        None => row(user, passwd).and_then(|row| row.get(3)?.parse().ok()).unwrap_or(0),
    };
    Ok((uid != 0).then_some(User { uid, gid }))
}

fn id(name: &str, table: &str) -> Option<u32> {
    name.parse().ok().or_else(|| row(name, table)?[2].parse().ok())
}

/// The row with this name or number.
fn row<'a>(name: &str, table: &'a str) -> Option<Vec<&'a str>> {
    let mut rows = table.lines().map(|line| line.split(':').collect::<Vec<_>>());
    rows.find(|row| row.len() > 2 && (row[0] == name || row[2] == name))
}
