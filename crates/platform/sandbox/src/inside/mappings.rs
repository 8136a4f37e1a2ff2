//! Notes beside a persistent FUSE disk that its store may have dirty pages in a shared mapping.
//!
//! Such a page is in the kernel until it is written back, which a kill does. If the daemon dies first the page is lost, as
//! in a power loss. FUSE tells the daemon of neither the mapping nor the write, so init
//! [traps](super::volatile_state) each writable mapping, and looks for those that became writable later.

use std::fs;
use std::path::Path;
use std::rc::Rc;

use anyhow::Result;
use nix::unistd::Pid;

use super::disk;
use super::fuse::Daemon;
use super::processes;
use super::root::DISK;
use super::volatile_state::Marker;
use crate::daemon::protocol::SlowedSyncs;
use crate::kernel_file;

/// In a persistent folder, the [`Marker`] that the disk may lack mapped pages.
const MARKER: &str = "has-mapped-pages";

/// Drop it after the store, and before the disk.
pub struct Mappings {
    pub marker: Rc<Marker>,
    daemon: Rc<Daemon>,
}

impl Mappings {
    /// Call it before the root is entered.
    pub fn open(folder: &Path, daemon: Rc<Daemon>) -> Result<Mappings> {
        Ok(Mappings { marker: Marker::create(&folder.join(MARKER))?, daemon })
    }

    /// The mark stays until the node ends, since a mapping may have gone because the daemon has.
    pub fn note(&mut self) -> Result<()> {
        if !self.marker.is_set() && store_maps_the_disk()? {
            self.marker.set(true)?;
        }
        Ok(())
    }
}

impl Drop for Mappings {
    /// A daemon that has outlived the store and then answered a sync of each file has been given every page. An older
    /// Linux lets a process end while its pages are still on their way to the daemon.
    fn drop(&mut self) {
        let is_store_gone = || processes::list_processes().is_ok_and(|left| left.is_empty());
        let sync_files = || Ok(disk::open_files()?.try_for_each(|file| file.sync_data())?);
        let sync = || self.daemon.expedited(SlowedSyncs::Abandon, sync_files);
        if self.marker.is_set() && is_store_gone() && sync().is_ok() {
            self.marker.set(false).ok();
        }
    }
}

/// Whether the last node on this persistent folder may have taken mapped pages with it.
pub fn may_be_lost(folder: &Path) -> bool {
    Marker::is_set_at(&folder.join(MARKER))
}

fn store_maps_the_disk() -> Result<bool> {
    // Listing the mounts is dear, and most stores share no mapping at all.
    let mut device = None;
    for thread in processes::list_briefly()?.iter().map(|process| process.threads[0].id) {
        let maps = processes::read(thread, "maps").unwrap_or_default();
        // A kill loses a deleted file too.
        for mut fields in
            maps.lines().filter(|line| !line.ends_with(" (deleted)")).map(|line| line.split(' '))
        {
            let (range, access) = (fields.next().unwrap_or_default(), fields.next().unwrap_or_default());
            if !access.ends_with('s') {
                continue;
            }
            if device.is_none() {
                device = device_of_disk(&kernel_file::read("/proc/self/mountinfo")?);
            }
            let is_on_disk = device.as_deref().is_some_and(|device| fields.nth(1) == Some(device));
            if is_on_disk && (access.contains('w') || has_dirty_pages(thread, range)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// For a mapping that is read-only now. Most such have never been written, like that of etcd's database.
fn has_dirty_pages(thread: Pid, range: &str) -> bool {
    let is_opened_to_write = fs::symlink_metadata(format!("/proc/{thread}/map_files/{range}"))
        .is_ok_and(|link| !link.permissions().readonly());
    let smaps = is_opened_to_write.then(|| processes::read(thread, "smaps")).flatten().unwrap_or_default();
    let own = smaps
        .lines()
        .skip_while(|line| !line.starts_with(range))
        .take_while(|line| !line.starts_with("VmFlags"));
    own.filter_map(|line| line.split_once("_Dirty:")).any(|(_, size)| size.trim() != "0 kB")
}

/// As `/proc/PID/maps` shows it. A `stat` would be a request to the daemon, which a fault may hold.
fn device_of_disk(mounts: &str) -> Option<String> {
    let mount = mounts.lines().rfind(|mount| mount.split(' ').nth(4) == Some(DISK))?;
    let (major, minor) = mount.split(' ').nth(2)?.split_once(':')?;
    Some(format!("{:02x}:{:02x}", major.parse::<u32>().ok()?, minor.parse::<u32>().ok()?))
}
