//! A node's disk, and the files that are rendered for it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use nix::unistd::{UnlinkatFlags, unlinkat};

use super::ext4::Ext4;
use super::launch::hand_over;
use super::root::{self, Root, SCRATCH};
use super::vigil::{self, Life, exclusively};
use crate::{CONFIG, DATA, Disk, Evidence, NodeSpec};

/// What a lasting folder calls a disk of each sort.
const IMAGE: &str = "image";
const DIRECTORY: &str = "data";

pub struct NodeDisk {
    medium: Medium,
    rendered: BTreeMap<PathBuf, String>,
    /// False if an earlier life of the node left it.
    is_new: bool,
}

enum Medium {
    Directory(#[expect(dead_code, reason = "it is held to be dropped")] HostDirectory),
    LastingDirectory,
    Ext4(Ext4),
}

/// Removed when dropped, by way of its parent's descriptor, since the host's paths are out of view by then.
struct HostDirectory {
    parent: File,
    name: String,
}

impl NodeDisk {
    /// The part that needs the host's files.
    pub fn create(node: &NodeSpec, folder: &Path, root: &Root) -> Result<NodeDisk> {
        let rendered = node.rendered.iter().map(|(name, text)| Ok((place(name)?, text.clone())));
        let rendered = rendered.collect::<Result<_>>()?;
        let is_new = node.lasting.as_ref().is_none_or(|folder| !folder.exists());
        let medium = match &node.lasting {
            Some(folder) => Medium::lasting(node.disk, folder, is_new, root)?,
            None => Medium::fleeting(node, folder, root)?,
        };
        fs::create_dir(root.path(Ext4::mount_point()))?;
        Ok(NodeDisk { medium, rendered, is_new })
    }

    /// The part that is done inside the node's root.
    pub fn prepare(&mut self) -> Result<()> {
        if let Medium::Ext4(ext4) = &mut self.medium {
            ext4.mount()?;
        }
        hand_over(Path::new(DATA))?;
        hand_over(Path::new(CONFIG))?;
        if self.is_new { self.render() } else { Ok(()) }
    }

    pub fn can_lose_power(&self) -> bool {
        matches!(self.medium, Medium::Ext4(_))
    }

    pub fn lose_power(&mut self) -> Result<Evidence> {
        let files = files_under(Path::new(DATA))?;
        let Medium::Ext4(ext4) = &mut self.medium else { bail!("a directory can't lose power") };
        let evidence = ext4.lose_power(&files)?;
        SCRATCH.into_iter().try_for_each(empty)?;
        Ok(evidence)
    }

    pub fn wipe(&mut self) -> Result<Evidence> {
        let before = self.written()?.len();
        SCRATCH.into_iter().chain([DATA, CONFIG]).try_for_each(empty)?;
        self.render()?;
        Ok(match self.written()?.len() {
            0 => Evidence::confirmed(format!(
                "the disk held {before} of the store's files, and now holds none"
            )),
            left => Evidence::unconfirmed(format!("{left} files are still on the disk")),
        })
    }

    /// The files that the store made, in order.
    pub fn written(&self) -> Result<Vec<PathBuf>> {
        let mut files = files_under(Path::new(DATA))?;
        files.retain(|file| !self.rendered.contains_key(file));
        Ok(files)
    }

    pub fn next_look(&self) -> Option<Instant> {
        if let Medium::Ext4(ext4) = &self.medium { ext4.next_look() } else { None }
    }

    /// Watches for anyone flushing the disk behind the store's back.
    pub fn look(&mut self) {
        if let Medium::Ext4(ext4) = &mut self.medium {
            ext4.look();
        }
    }

    /// Only into empty directories, so there is no link of the store's to follow.
    fn render(&mut self) -> Result<()> {
        for (path, text) in &self.rendered {
            let write = || {
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                File::options()
                    .write(true)
                    .create_new(true)
                    .mode(0o700)
                    .open(path)?
                    .write_all(text.as_bytes())?;
                path.ancestors().filter(|part| part.parent().is_some()).try_for_each(hand_over)
            };
            write().with_context(|| format!("cannot write {}", path.display()))?;
        }
        // Or a power loss would undo the set-up too.
        if let Medium::Ext4(ext4) = &mut self.medium { ext4.flush() } else { Ok(()) }
    }
}

impl Medium {
    fn fleeting(node: &NodeSpec, folder: &Path, root: &Root) -> Result<Medium> {
        Ok(match node.disk {
            Disk::Ext4 { bytes } => Medium::Ext4(Ext4::create(&tempfile::tempfile_in(folder)?, bytes)?),
            Disk::Directory => {
                let directory = HostDirectory::create(folder, format!("{}.disk", node.id))?;
                root::bind(&folder.join(&directory.name), &root.path(DATA))?;
                Medium::Directory(directory)
            }
        })
    }

    fn lasting(disk: Disk, folder: &Path, is_new: bool, root: &Root) -> Result<Medium> {
        let bind = |name, inside| {
            if is_new {
                fs::create_dir_all(folder.join(name))?;
            }
            root::bind(&folder.join(name), &root.path(inside))
        };
        // Some stores keep state in their configuration, which a kill does not undo.
        bind("config", CONFIG)?;
        Ok(match disk {
            Disk::Ext4 { bytes } => {
                // The loop device keeps the lock, until the file system has been written out and unmounted.
                let image =
                    File::options().read(true).write(true).create_new(is_new).open(folder.join(IMAGE));
                let image = exclusively(image?)?;
                vigil::keep(folder, &folder.join(IMAGE))?;
                Medium::Ext4(if is_new { Ext4::create(&image, bytes) } else { Ext4::open(&image) }?.lasting())
            }
            Disk::Directory => {
                bind(DIRECTORY, DATA)?;
                vigil::keep(folder, &folder.join(DIRECTORY))?;
                Medium::LastingDirectory
            }
        })
    }
}

/// Whether a [lasting](NodeSpec::lasting) folder is as the end of `life` left it, by every sign that it can show.
/// Fails while the node's last life is still being written out.
pub fn seems_whole(folder: &Path, life: Life) -> Result<bool> {
    let image = folder.join(IMAGE);
    if !image.exists() {
        return vigil::saw_the_end_of(life, folder, &folder.join(DIRECTORY));
    }
    let is_unmounted = vigil::inspect(&image, Ext4::is_unmounted)?.unwrap_or(false);
    Ok(is_unmounted && vigil::saw_the_end_of(life, folder, &image)?)
}

impl HostDirectory {
    fn create(folder: &Path, name: String) -> Result<HostDirectory> {
        let path = folder.join(&name);
        fs::create_dir(&path)
            .with_context(|| format!("cannot make {}: use a fresh folder", path.display()))?;
        Ok(HostDirectory { parent: File::open(folder)?, name })
    }

    fn remove(&self) -> Result<()> {
        empty(&format!("/proc/self/fd/{}/{}", self.parent.as_raw_fd(), self.name))?;
        Ok(unlinkat(&self.parent, self.name.as_str(), UnlinkatFlags::RemoveDir)?)
    }
}

impl Drop for HostDirectory {
    fn drop(&mut self) {
        if let Err(error) = self.remove() {
            eprintln!("faultline: cannot remove {}: {error:#}", self.name);
        }
    }
}

fn place(name: &str) -> Result<PathBuf> {
    let path = Path::new(name);
    match path.strip_prefix(DATA) {
        Ok(rest) => root::beneath(DATA, rest),
        Err(_) => root::beneath(CONFIG, path.strip_prefix(CONFIG).unwrap_or(path)),
    }
}

fn empty(directory: &str) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())
        } else {
            fs::remove_file(entry.path())
        }?;
    }
    Ok(())
}

/// Regular files only, and no link is followed.
fn files_under(top: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, mut directories) = (Vec::new(), vec![top.to_owned()]);
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            match entry.file_type()? {
                kind if kind.is_dir() => directories.push(entry.path()),
                kind if kind.is_file() => files.push(entry.path()),
                _ => {}
            }
        }
    }
    files.sort();
    Ok(files)
}
