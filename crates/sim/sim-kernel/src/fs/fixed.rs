//! The files that guests can't change: the host's, and the directories that lead to mounts.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use disk_model::ROOT;
use sim_loader::Sites;
use sim_protocol::NodeIndex;
use xxhash_rust::xxh3::xxh3_64;

use super::missing::MissingFiles;
use super::volumes::MOUNTS;
use super::{Inode, Place, Viewer, Volume, join};
use crate::abi::Outcome;
use crate::{HostEntry, Kernel};

pub struct Fixed {
    /// As guests see it, with no link.
    pub path: Vec<u8>,
    pub content: Content,
}

pub enum Content {
    /// With its path on the host, if it shows the host's entries.
    Directory(Option<Vec<u8>>),
    HostFile {
        path: Vec<u8>,
        size: u64,
        is_executable: bool,
    },
    Symlink(Vec<u8>),
    Text(Vec<u8>),
    Device(Device),
    /// An entry of `/proc/self/fd` for a file that has no path.
    Descriptor(i32),
    /// An entry of `/proc/self/fd` for a file on a disk. It leads to that file, whatever has become of its name.
    OpenFile(Inode),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Device {
    Null,
    Zero,
    Random,
}

/// What has been learnt of the host's files, by their paths there. They are taken not to change during a simulation.
#[derive(Default)]
pub struct HostFiles {
    entries: BTreeMap<Vec<u8>, Option<HostEntry>>,
    sites: BTreeMap<Vec<u8>, Option<Rc<Sites>>>,
    pub missing: MissingFiles,
}

impl Place {
    pub fn fixed(path: Vec<u8>, content: Content) -> Place {
        Place::Fixed(Rc::new(Fixed { path, content }))
    }

    pub fn root() -> Place {
        Place::fixed(b"/".to_vec(), Content::Directory(Some(b"/".to_vec())))
    }

    pub fn content(&self) -> Option<&Content> {
        if let Place::Fixed(fixed) = self { Some(&fixed.content) } else { None }
    }

    /// The path on the host of a regular file.
    pub fn host_path(&self) -> Option<&[u8]> {
        if let Content::HostFile { path, .. } = self.content()? { Some(path) } else { None }
    }
}

/// The entry of `directory` that `path` is, or is below.
pub fn entry_towards<'a>(directory: &[u8], path: &'a [u8]) -> Option<&'a [u8]> {
    let rest = path.strip_prefix(directory.strip_suffix(b"/").unwrap_or(directory))?.strip_prefix(b"/")?;
    rest.split(|&byte| byte == b'/').next()
}

impl Kernel {
    /// `directory` is a guest's path, and `host` is the same directory on the host, if it is there.
    pub(super) fn fixed_child(
        &mut self,
        viewer: Viewer,
        directory: &[u8],
        host: Option<&[u8]>,
        name: &[u8],
    ) -> Option<Place> {
        let (path, node) = (join(directory, name), viewer.node);
        if let Some((_, volume, name)) = MOUNTS.into_iter().find(|mount| mount.0.as_bytes() == path) {
            let guest = viewer.process.map(|pid| &self.guests[&self.processes[pid].guest]);
            let node = match volume {
                Volume::Shared => guest.filter(|guest| guest.sees_shared_folder).map(|_| NodeIndex(0))?,
                _ => node,
            };
            let ino = self.nodes[node].volumes.get(volume).fs.lookup(ROOT, name.as_bytes()).ok()?;
            return Some(Place::Disk(Inode { node, volume, ino }));
        }
        let mounts = &self.nodes[node].spec.mounts;
        let leads_to_mount =
            mounts.iter().any(|mount| entry_towards(&path, mount.guest_path.as_bytes()).is_some());
        let mounted = mounts.iter().rfind(|mount| mount.guest_path.as_bytes() == path);
        let host_path = match mounted.map(|mount| mount.host_path.as_bytes().to_vec()) {
            None if super::invented::is_invented(&path) => {
                return self.invented(viewer, &path).map(|it| Place::fixed(path, it));
            }
            mounted => mounted.or_else(|| Some(join(host?, name))),
        };
        let content = host_path.and_then(|host_path| self.host_content(host_path));
        Some(Place::fixed(path, content.or(leads_to_mount.then_some(Content::Directory(None)))?))
    }

    /// A file of the host's, by its path there, which has no link.
    pub(crate) fn host_place(&mut self, path: &[u8]) -> Outcome<Place> {
        let content = self.host_content(path.to_vec()).filter(|it| matches!(it, Content::HostFile { .. }));
        Ok(Place::fixed(path.to_vec(), content.ok_or(libc::ENOENT)?))
    }

    fn host_content(&mut self, path: Vec<u8>) -> Option<Content> {
        let entry = self.host_files.entries.entry(path.clone()).or_insert_with(|| self.host.entry(&path));
        Some(match entry.clone()? {
            HostEntry::Directory => Content::Directory(Some(path)),
            HostEntry::File { size, is_executable } => Content::HostFile { path, size, is_executable },
            HostEntry::Symlink(target) => Content::Symlink(target),
        })
    }

    /// In the order of their names, which the host's own order is not.
    pub(super) fn fixed_children(&mut self, directory: &Fixed) -> Vec<(Vec<u8>, Place)> {
        let Content::Directory(host) = &directory.content else { return Vec::new() };
        let mut names: BTreeSet<Vec<u8>> =
            host.iter().flat_map(|host| self.host.list(host)).flatten().collect();
        let mounts = self.node().spec.mounts.iter().map(|mount| mount.guest_path.clone());
        for path in mounts.chain(MOUNTS.map(|mount| mount.0.to_owned())).chain(self.invented_paths()) {
            names.extend(entry_towards(&directory.path, path.as_bytes()).map(<[u8]>::to_vec));
        }
        let child = |name: Vec<u8>| {
            let place = self.fixed_child(self.viewer(), &directory.path, host.as_deref(), &name)?;
            Some((name, place))
        };
        names.into_iter().filter_map(child).collect()
    }

    pub(crate) fn inspect_place<T>(&mut self, place: &Place, inspect: impl Fn(&[u8]) -> T) -> Outcome<T> {
        let Some(path) = place.host_path() else {
            return self.read_place(place, 0, self.status_of(place).size).map(|bytes| inspect(&bytes));
        };
        let mut result = None;
        self.host.inspect_file(path, &mut |bytes| result = Some(inspect(bytes)))?;
        Ok(result.ok_or(libc::EIO)?)
    }

    pub(crate) fn hash_host_files(&mut self, except: &str) -> Vec<(String, u64)> {
        let mut hashes = Vec::new();
        for (path, entry) in &self.host_files.entries {
            if matches!(entry, Some(HostEntry::File { .. }))
                && entry_towards(except.as_bytes(), path).is_none()
            {
                let mut add =
                    |bytes: &[u8]| hashes.push((String::from_utf8_lossy(path).into(), xxh3_64(bytes)));
                // A file that can't be read has shown a guest no more than its size.
                self.host.inspect_file(path, &mut add).ok();
            }
        }
        hashes
    }

    /// `None` if the file is not ELF.
    pub(crate) fn sites_of(&mut self, place: &Place) -> Outcome<Option<Rc<Sites>>> {
        if let Some(known) = place.host_path().and_then(|path| self.host_files.sites.get(path)) {
            return Ok(known.clone());
        }
        let sites = self.inspect_place(place, Sites::find)?.ok().map(Rc::new);
        self.host_files.sites.extend(place.host_path().map(|path| (path.to_vec(), sites.clone())));
        Ok(sites)
    }
}
