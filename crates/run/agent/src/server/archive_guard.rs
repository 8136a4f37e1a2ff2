//! Keeps the agent from deleting its archive along with its own folders.
//!
//! A mount can give a part of the archive a second path at any time, so the mount table is read before each removal.
//! The archive itself is not touched, since a stalled network file system must not hold up the end of a run.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::{folder, ownership};

#[derive(Clone)]
pub struct ArchiveGuard {
    pub data: PathBuf,
    /// A path with no links. `None` unless the archive is a directory.
    pub archive: Option<PathBuf>,
}

impl ArchiveGuard {
    /// Removes a folder of the agent's own, unless that might reach the archive.
    pub fn remove(&self, path: &Path) -> Result<()> {
        self.check(path)?;
        folder::remove(path)
    }

    /// As [`ownership::remove_own`], unless that might reach the archive.
    pub fn remove_own(&self, top: &Path, depth: usize, is_ours: fn(&Path) -> bool) -> Result<()> {
        self.check(top)?;
        ownership::remove_own(top, depth, is_ours)
    }

    /// Fails if deleting what is in `path` might reach the archive.
    pub fn check(&self, path: &Path) -> Result<()> {
        let (Some(archive), Ok(real)) = (&self.archive, path.canonicalize()) else { return Ok(()) };
        let mounts = Mounts::read()?;
        ensure!(
            !mounts.overlap(archive, &real, &self.data.canonicalize()?),
            "a mount puts files of the archive at {} in {}, which the agent keeps until that is unmounted",
            archive.display(),
            path.display()
        );
        // A file system in user space can give the archive's files a name that the table does not relate to it.
        let below = mounts.points_below(&real).next();
        below.map_or(Ok(()), |point| {
            anyhow::bail!("the agent keeps {} until {} is unmounted", path.display(), point.display())
        })
    }

    /// Whether the archive and `path` have a file in common.
    pub fn overlaps(&self, path: &Path) -> Result<bool> {
        let (Some(archive), Ok(real)) = (&self.archive, path.canonicalize()) else { return Ok(false) };
        Ok(Mounts::read()?.overlap(archive, &real, &self.data.canonicalize()?))
    }
}

struct Mounts(Vec<Mount>);

/// The folder `root` of the file system on `device` appears at `point`.
struct Mount {
    id: String,
    parent: String,
    device: String,
    root: PathBuf,
    point: PathBuf,
    /// The folders that an overlay is made of.
    layers: Vec<PathBuf>,
}

impl Mount {
    /// Each overlay and each export has a device of its own, although its files are another's.
    fn note_origin(&mut self, kind: &str, source: &str, options: &str) {
        match (kind, source.split_once(":/")) {
            ("overlay", _) => {
                let options = options.split(',').filter_map(|option| option.split_once('='));
                let layers =
                    options.filter(|(name, _)| matches!(*name, "upperdir" | "lowerdir" | "lowerdir+"));
                let folders = layers.flat_map(|(_, folders)| folders.split(':')).map(PathBuf::from);
                self.layers = folders.filter(|folder| folder.is_absolute()).collect();
            }
            ("nfs" | "nfs4", Some((server, export))) => {
                (self.device, self.root) = (server.to_owned(), Path::new("/").join(export));
            }
            _ => {}
        }
    }
}

/// A folder by its path within its file system, which is the same through every mount.
struct Subtree<'a> {
    device: &'a str,
    path: PathBuf,
}

impl Subtree<'_> {
    fn contains(&self, other: &Subtree) -> bool {
        self.device == other.device && other.path.starts_with(&self.path)
    }
}

impl Mounts {
    fn read() -> Result<Mounts> {
        let table = fs::read("/proc/self/mountinfo").context("can't read the mount table")?;
        Ok(Mounts::parse(&String::from_utf8_lossy(&table)))
    }

    fn parse(table: &str) -> Mounts {
        let mount = |line: &str| {
            let mut fields = line.split(' ').map(|field| {
                field
                    .replace(r"\040", " ")
                    .replace(r"\011", "\t")
                    .replace(r"\012", "\n")
                    .replace(r"\134", r"\")
            });
            let (id, parent, device) = (fields.next()?, fields.next()?, fields.next()?);
            let (root, point) = (PathBuf::from(fields.next()?), fields.next()?.into());
            let mut mount = Mount { id, parent, device, root, point, layers: Vec::new() };
            if let [kind, source, options] = &Vec::from_iter(fields.skip_while(|it| it != "-").skip(1))[..] {
                mount.note_origin(kind, source, options);
            }
            Some(mount)
        };
        Mounts(table.lines().filter_map(mount).collect())
    }

    /// Whether a file is in both the `archive` and `folder`. The archive may surround the agent's whole `data` folder,
    /// which is then no part of it.
    fn overlap(&self, archive: &Path, folder: &Path, data: &Path) -> bool {
        let (data, removed) = (self.resolve_with_layers(data), self.subtrees(folder));
        self.subtrees(archive).iter().any(|kept| {
            removed.iter().any(|removed| {
                removed.contains(kept)
                    || kept.contains(removed)
                        && !data.iter().any(|data| kept.contains(data) && data.contains(removed))
            })
        })
    }

    fn subtrees(&self, folder: &Path) -> Vec<Subtree<'_>> {
        self.points_below(folder).chain([folder]).flat_map(|path| self.resolve_with_layers(path)).collect()
    }

    fn points_below<'a>(&'a self, folder: &'a Path) -> impl Iterator<Item = &'a Path> {
        let points = self.0.iter().map(|mount| mount.point.as_path());
        points.filter(move |point| point.starts_with(folder) && *point != folder)
    }

    /// Descends the tree of mounts as the kernel does, so that a mount which another hides is not taken.
    fn mount_of(&self, path: &Path) -> Option<&Mount> {
        let on_the_way: Vec<_> = self.0.iter().filter(|mount| path.starts_with(&mount.point)).collect();
        let is_child_of = |mount: &Mount, parent: &Mount| mount.parent == parent.id && mount.id != parent.id;
        let first = |is_next: &dyn Fn(&Mount) -> bool| {
            on_the_way.iter().copied().filter(|mount| is_next(mount)).min_by_key(|mount| &mount.point)
        };
        let top = first(&|mount| !on_the_way.iter().any(|parent| is_child_of(mount, parent)));
        let descent = std::iter::successors(top, |parent| first(&|mount| is_child_of(mount, parent)));
        descent.take(on_the_way.len()).last()
    }

    fn resolve(&self, path: &Path) -> Subtree<'_> {
        match self.mount_of(path) {
            Some(Mount { device, root, point, .. }) => {
                Subtree { device, path: root.join(path.strip_prefix(point).unwrap_or(path)) }
            }
            // The table of a process in a chroot need not list its root.
            None => Subtree { device: "", path: path.into() },
        }
    }

    /// A folder of an overlay is also a folder of each layer.
    fn resolve_with_layers(&self, path: &Path) -> Vec<Subtree<'_>> {
        let layers = self.mount_of(path).into_iter().flat_map(|mount| {
            let within = path.strip_prefix(&mount.point).unwrap_or(path);
            mount.layers.iter().map(move |layer| self.resolve(&layer.join(within)))
        });
        layers.chain([self.resolve(path)]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reaches(archive: &str, mounts: &str) -> bool {
        let mounts = Mounts::parse(&format!("1 0 8:1 / /\n{mounts}"));
        mounts.overlap(archive.as_ref(), "/data/disks/red/run".as_ref(), "/data".as_ref())
    }

    #[test]
    fn any_part_of_the_archive_is_found_through_a_mount_in_either_direction() {
        for mounts in [
            "2 1 8:1 /archive /data/disks",
            "2 1 8:1 /archive/red /data/disks/red",
            r"2 1 8:1 /archive/blue/old /data/disks/red/run/old\040runs",
            "2 1 8:1 /data/disks/red /archive/red",
            "2 1 8:1 /data/disks/red/run/n1 /archive",
            "2 1 8:2 / /archive\n3 1 8:2 /red /data/disks/red",
        ] {
            assert!(reaches("/archive", mounts), "{mounts}");
        }
    }

    #[test]
    fn an_overlay_of_the_archive_is_found() {
        let overlay = "2 1 0:50 / /data/disks rw - overlay overlay lowerdir=/a,upperdir=/archive,workdir=/b";
        assert!(reaches("/archive", overlay));
    }

    #[test]
    fn a_second_export_of_the_archive_is_found() {
        let mounts = |export| {
            format!("2 1 0:50 / /archive rw - nfs4 nas:/runs rw\n3 1 0:51 / /data/disks rw - nfs {export} rw")
        };
        let exports = ["nas:/runs/red", "nas:/disks", "other:/runs"];
        assert_eq!(exports.map(|export| reaches("/archive", &mounts(export))), [true, false, false]);
    }

    #[test]
    fn a_mount_that_shares_no_file_with_the_archive_stops_nothing() {
        for (archive, mounts) in [
            ("/archive", ""),
            ("/data/archive", "2 1 8:2 / /data"),
            ("/data", ""),
            ("/archive", "2 1 8:2 /archive /data/disks"),
            ("/archive", "2 1 8:2 /a /archive\n3 1 8:2 /ab /data/disks"),
            // As in a container.
            ("/data", "2 1 0:50 / / rw - overlay overlay lowerdir=/a:/b,upperdir=/c,workdir=/d"),
            ("/archive", "2 1 0:50 / / rw - overlay overlay lowerdir=/a:/b,upperdir=/c,workdir=/d"),
            // The first mount is hidden, by one on top of it or above it.
            ("/archive", "2 1 8:1 /archive /data/disks\n3 2 8:2 / /data/disks"),
            ("/archive", "2 1 8:1 /archive /data/disks\n3 1 8:2 / /data"),
        ] {
            assert!(!reaches(archive, mounts), "{archive}: {mounts}");
        }
    }
}
