//! What a node has only until its machine restarts: System V objects, memory-backed directories, the boot id and
//! the uptime.
//!
//! A kill keeps them all. A power loss or a wipe must take them all together, since a store may trust one of them to
//! tell whether the others are still there.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::rc::Rc;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sched::{CloneFlags, unshare};

use super::root::{self, Root};
use super::uptime::Uptime;
use super::volatile_state::Marker;
use crate::Program;

/// These are a `tmpfs` on a real machine. A node has them on its disk, so that they outlive a restart of its agent.
const IN_MEMORY: [&str; 2] = ["/run", "/dev/shm"];
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The name of the boot id's file in a persistent folder.
const KEPT: &str = "boot-id";
/// In a persistent folder, the [`Marker`] that the node has System V memory.
const HAS_MEMORY: &str = "has-shared-memory";
/// The size and the first word of the segment that PostgreSQL has only as a lock.
const POSTGRESQL_LOCK: (usize, i32) = (56, 679_834_894);
/// Where any other node's file is made.
const DRAFT: &str = "/dev/.faultline-boot";
/// A store may mount a `/proc` for a container of its own only while the node has one of which no part is covered.
const WHOLE_PROC: &str = "/dev/.faultline-proc/whole";

pub struct Boot {
    id: File,
    uptime: Uptime,
    pub has_memory: Option<Rc<Marker>>,
    /// The id of the last segment that was found to be PostgreSQL's lock. It counts who is attached, so init looks once.
    lock: Option<i32>,
}

impl Boot {
    /// Gives the node a boot id of its own, which a persistent disk keeps through a restart of its agent. Call it before
    /// the root is entered.
    pub fn open(persistent: Option<&Path>, root: &Root) -> Result<Boot> {
        let path = persistent.map_or_else(|| root.path(DRAFT), |folder| folder.join(KEPT));
        let boot = Boot {
            id: File::options().write(true).create(true).truncate(false).mode(0o644).open(&path)?,
            uptime: Uptime::open(persistent)?,
            has_memory: persistent.map(|folder| Marker::create(&folder.join(HAS_MEMORY))).transpose()?,
            lock: None,
        };
        if boot.id.metadata()?.len() == 0 {
            boot.draw_id()?;
        }
        let whole_proc = root.path(WHOLE_PROC);
        DirBuilder::new().recursive(true).mode(0o700).create(&whole_proc)?;
        root::bind(&root.path("/proc"), &whole_proc)?;
        root::bind_read_only(&path, &root.path(BOOT_ID)).context("cannot replace the node's boot id")?;
        if persistent.is_none() {
            fs::remove_file(path)?;
        }
        Ok(boot)
    }

    /// The store must be dead. The caller empties the [`memory_directories`]. `time_lost` is as for [`Uptime::reset`].
    pub fn again(&mut self, time_lost: i64) -> Result<()> {
        self.lock = None;
        unshare(CloneFlags::CLONE_NEWIPC).context("cannot replace the node's IPC namespace")?;
        self.uptime.reset(time_lost)?;
        self.draw_id()
    }

    /// Notes whether a kill would leave the store any System V memory, which init's end does not.
    pub fn note_shared_memory(&mut self) -> Result<()> {
        const IS_REMOVED: u32 = 0o1000;
        let Some(marker) = &self.has_memory else { return Ok(()) };
        let mut is_lock = |id| {
            if self.lock != Some(id) && first_word(id) == Some(POSTGRESQL_LOCK.1) {
                self.lock = Some(id);
            }
            self.lock == Some(id)
        };
        let outlives_a_kill = |segment: &str| {
            let [_, id, mode, bytes, ..] = segment.split_whitespace().collect::<Vec<_>>()[..] else {
                return false;
            };
            u32::from_str_radix(mode, 8).is_ok_and(|mode| mode & IS_REMOVED == 0)
                && !(bytes.parse() == Ok(POSTGRESQL_LOCK.0) && id.parse().is_ok_and(&mut is_lock))
        };
        let segments = fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default();
        Ok(marker.set(segments.lines().any(outlives_a_kill))?)
    }

    fn draw_id(&self) -> Result<()> {
        Ok(self.id.write_all_at(node_model::boot_id(rand::random()).as_bytes(), 0)?)
    }
}

fn first_word(segment: i32) -> Option<i32> {
    // SAFETY: the kernel maps at least a page, at an address of its choice, and nothing uses that once it is detached.
    unsafe {
        let address = Errno::result(libc::shmat(segment, std::ptr::null(), libc::SHM_RDONLY)).ok()?;
        let word = address.cast::<i32>().read_volatile();
        libc::shmdt(address);
        Some(word)
    }
}

/// Whether the last node on this persistent folder took System V memory with it.
pub fn has_lost_memory(folder: &Path) -> bool {
    Marker::is_set_at(&folder.join(HAS_MEMORY))
}

/// The directories that a power loss empties. A volume is durable wherever it is, so one that holds a volume is left out.
pub fn memory_directories(program: &Program) -> Vec<&'static Path> {
    let volumes = || program.image.iter().flat_map(|image| &image.volumes);
    let directories = IN_MEMORY.into_iter().map(Path::new);
    directories.filter(|directory| !volumes().any(|volume| volume.starts_with(directory))).collect()
}
