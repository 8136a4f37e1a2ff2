//! What a node has only until its machine restarts: System V objects, memory-backed directories and the boot id.
//!
//! A kill keeps them all. A power loss or a wipe must take them all together, since a store may trust one of them to
//! tell whether the others are still there.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};

use super::root;
use crate::Program;

/// These are a `tmpfs` on a real machine. A node has them on its disk, so that they outlive a restart of its agent.
const IN_MEMORY: [&str; 2] = ["/run", "/dev/shm"];
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The boot id's file is made in `/dev`, since the root is read-only.
const DRAFT: &str = "/dev/.faultline-boot";

pub struct Boot {
    id: File,
}

impl Boot {
    /// Gives the node a boot id of its own. Call it inside the node's root.
    pub fn first() -> Result<Boot> {
        let boot = Boot { id: File::options().write(true).create_new(true).mode(0o444).open(DRAFT)? };
        boot.draw_id()?;
        root::bind(Path::new(DRAFT), Path::new(BOOT_ID)).context("cannot replace the node's boot id")?;
        fs::remove_file(DRAFT)?;
        Ok(boot)
    }

    /// The store must be dead. The caller empties the [`memory_directories`].
    pub fn again(&self) -> Result<()> {
        unshare(CloneFlags::CLONE_NEWIPC).context("cannot replace the node's IPC namespace")?;
        self.draw_id()
    }

    /// Writes a random UUID, in the kernel's form.
    fn draw_id(&self) -> Result<()> {
        let hex = format!("{:032x}", rand::random::<u128>());
        let id =
            format!("{}-{}-4{}-a{}-{}\n", &hex[..8], &hex[8..12], &hex[13..16], &hex[17..20], &hex[20..]);
        Ok(self.id.write_all_at(id.as_bytes(), 0)?)
    }
}

/// The directories that a power loss empties. A volume is durable wherever it is, so one that holds a volume is left out.
pub fn memory_directories(program: &Program) -> Vec<&'static Path> {
    let volumes = || program.image.iter().flat_map(|image| &image.volumes);
    let directories = IN_MEMORY.into_iter().map(Path::new);
    directories.filter(|directory| !volumes().any(|volume| volume.starts_with(directory))).collect()
}
