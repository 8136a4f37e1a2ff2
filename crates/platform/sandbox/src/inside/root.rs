//! The file system that a confined program sees.
//!
//! It starts empty and is given what a program needs, so that nothing is visible by oversight: the
//! host's system directories or an image, read-only; its shipped files; and mount points for the directories that it
//! may write. Everything else is read-only, so that no write can escape a fault of the disk.

use std::ffi::CString;
use std::fs::{self, DirBuilder, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use history::NodeId;
use nix::errno::Errno;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{chdir, pivot_root, sethostname};

use super::image;
use crate::{CONFIG, DATA, FILES, Host, Program, node_address};
pub use node_model::paths::beneath;

/// The directories that every program can write. The caller mounts something on each.
pub const WRITABLE: [&str; 6] = [DATA, CONFIG, "/var", "/tmp", "/run", "/dev/shm"];
/// A directory that only init can read.
pub const PRIVATE: &str = "/.faultline";
/// Where init sees the whole of the node's disk.
pub const DISK: &str = "/.faultline/disk";

const SYSTEM: [&str; 9] = ["/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/etc", "/opt"];
const DEVICES: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
const ALWAYS_HIDDEN: &str = "/etc/faultline";
/// The new root is built on this mount point, since every host has it and nobody ships files from it.
const STAGE: &str = "/sys";
const NONE: Option<&str> = None;

/// The mount points of the image's volumes. Like the root that they are in, they belong to the whole process.
static VOLUMES: OnceLock<Vec<PathBuf>> = OnceLock::new();

/// Every directory that the store can write: [`WRITABLE`], and then its volumes. None is within another.
pub fn writable() -> impl Iterator<Item = &'static Path> {
    WRITABLE.into_iter().map(Path::new).chain(VOLUMES.get().into_iter().flatten().map(PathBuf::as_path))
}

/// A root that is being built, while the host's is still in view.
pub struct Root(());

impl Root {
    /// Gives the process its own mounts, host name and IPC. It must be in a new PID namespace already.
    pub fn build(name: &str, nodes: u16, host: &Host, program: &Program) -> Result<Root> {
        let root = Root::empty(MsFlags::MS_PRIVATE)?;
        sethostname(name)?;
        // Without root the program has init's user id, and only init's capabilities distinguish them.
        DirBuilder::new().mode(0o000).create(root.path(PRIVATE))?;
        let hosts = root.write_host_names(nodes)?;
        match &program.image {
            Some(image) => {
                image::mount(image, &program.build_images, &hosts, &root)
                    .context("cannot mount the image")?;
                ensure!(VOLUMES.set(image::mount_points(image)?).is_ok(), "a process has only one root");
            }
            None => root.add_system_directories(host, &hosts)?,
        }
        root.add_kernel_directories()?;
        for directory in WRITABLE {
            fs::create_dir(root.path(directory))?;
        }
        for (name, source) in &program.shipped {
            let target = root.path(beneath(FILES, name)?);
            bind_read_only(source, &target).with_context(|| format!("cannot ship {}", source.display()))?;
        }
        Ok(root)
    }

    /// A root for a process that is loaded already and starts no other: `folder`, and a read-only `/proc`.
    /// What the host mounts in `folder` later appears here too, so that both see the same files.
    ///
    /// There is no `/tmp`, since one in memory would defeat spilling. The process needs a `TMPDIR` within `folder`.
    pub fn of_one_folder(folder: &Path) -> Result<Root> {
        let root = Root::empty(MsFlags::MS_SLAVE)?;
        bind_read_only(Path::new("/proc"), &root.path("/proc"))?;
        bind(folder, &root.path(folder)).with_context(|| format!("cannot mount {}", folder.display()))?;
        Ok(root)
    }

    fn empty(propagation: MsFlags) -> Result<Root> {
        unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWUTS | CloneFlags::CLONE_NEWIPC)?;
        mount(NONE, "/", NONE, MsFlags::MS_REC | propagation, NONE)?;
        mount_memory(Path::new(STAGE), "mode=755")?;
        Ok(Root(()))
    }

    /// Where a path inside is, until the root is entered.
    pub fn path(&self, inside: impl AsRef<Path>) -> PathBuf {
        Path::new(STAGE).join(inside.as_ref().strip_prefix("/").unwrap_or(inside.as_ref()))
    }

    /// Enters the root, and detaches all of the host's mounts.
    pub fn enter(self) -> Result<()> {
        chdir(STAGE)?;
        pivot_root(".", ".").context("cannot change the root directory")?;
        umount2(".", MntFlags::MNT_DETACH)?;
        chdir("/")?;
        make_read_only(Path::new("/"), 0)
    }

    fn add_system_directories(&self, host: &Host, hosts: &Path) -> Result<()> {
        for directory in SYSTEM.map(Path::new) {
            if directory.is_symlink() {
                symlink(fs::read_link(directory)?, self.path(directory))?;
            } else if directory.exists() {
                bind_read_only(directory, &self.path(directory))?;
            }
        }
        for path in host.hidden.iter().map(PathBuf::as_path).chain([Path::new(ALWAYS_HIDDEN)]) {
            self.hide(path).with_context(|| format!("cannot hide {}", path.display()))?;
        }
        ensure!(Path::new("/etc/hosts").exists(), "this machine has no /etc/hosts; create it, even if empty");
        bind_read_only(hosts, &self.path("/etc/hosts")).context("cannot replace /etc/hosts")
    }

    fn hide(&self, path: &Path) -> Result<()> {
        let Ok(path) = path.canonicalize() else { return Ok(()) };
        let target = self.path(&path);
        if !SYSTEM.iter().any(|directory| path.starts_with(directory)) || !target.exists() {
            Ok(())
        } else if target.is_dir() {
            mount_memory(&target, "mode=0")?;
            make_read_only(&target, 0)
        } else {
            bind(Path::new("/dev/null"), &target)
        }
    }

    fn write_host_names(&self, nodes: u16) -> Result<PathBuf> {
        let names: String =
            (0..nodes).map(NodeId).map(|node| format!("{} {node}\n", node_address(node))).collect();
        let hosts = self.path(PRIVATE).join("hosts");
        fs::write(&hosts, format!("127.0.0.1 localhost\n{names}"))?;
        Ok(hosts)
    }

    fn add_kernel_directories(&self) -> Result<()> {
        let inert = MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOEXEC;
        for (kind, directory, flags) in
            [("proc", "/proc", inert), ("sysfs", "/sys", inert | MsFlags::MS_RDONLY)]
        {
            fs::create_dir(self.path(directory))?;
            mount(Some(kind), &self.path(directory), Some(kind), flags, NONE).with_context(|| {
                format!("cannot mount {directory}: in a container, leave it unmasked (--privileged)")
            })?;
        }
        // Init adds the clock shim to it later, which its capabilities allow whatever the mode.
        mount_memory(&self.path("/dev"), "mode=555,size=1m")?;
        for device in DEVICES {
            bind(Path::new(device), &self.path(device))?;
        }
        for (name, descriptor) in [("fd", ""), ("stdin", "/0"), ("stdout", "/1"), ("stderr", "/2")] {
            symlink(format!("/proc/self/fd{descriptor}"), self.path("/dev").join(name))?;
        }
        Ok(())
    }
}

pub fn bind(source: &Path, target: &Path) -> Result<()> {
    if fs::metadata(source)?.is_dir() {
        fs::create_dir_all(target)?;
    } else if !target.exists() {
        target.parent().map_or(Ok(()), fs::create_dir_all)?;
        File::create_new(target)?;
    }
    Ok(mount(Some(source), target, NONE, MsFlags::MS_BIND | MsFlags::MS_REC, NONE)?)
}

pub fn mount_memory(target: &Path, options: &str) -> Result<()> {
    fs::create_dir_all(target)?;
    let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
    mount(Some("tmpfs"), target, Some("tmpfs"), flags, Some(options)).context("cannot mount a tmpfs")
}

pub fn bind_read_only(source: &Path, target: &Path) -> Result<()> {
    bind(source, target)?;
    make_read_only(target, libc::AT_RECURSIVE)
}

/// Does `work` while init can change the root directory. No process of the store may be alive.
pub fn while_writable(work: impl FnOnce() -> Result<()>) -> Result<()> {
    change_attributes(Path::new("/"), 0, 0, libc::MOUNT_ATTR_RDONLY)?;
    work().and(make_read_only(Path::new("/"), 0))
}

pub fn make_read_only(target: &Path, scope: i32) -> Result<()> {
    change_attributes(
        target,
        scope,
        libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_NODEV,
        0,
    )
}

fn change_attributes(target: &Path, scope: i32, attr_set: u64, attr_clr: u64) -> Result<()> {
    let path = CString::new(target.as_os_str().as_bytes())?;
    let change = libc::mount_attr { attr_set, attr_clr, propagation: 0, userns_fd: 0 };
    // SAFETY: the kernel only reads the path and the structure, and both outlive the call.
    let result = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            libc::AT_FDCWD,
            path.as_ptr(),
            scope,
            &change,
            size_of_val(&change),
        )
    };
    Errno::result(result).context("cannot make a mount read-only, which needs Linux 5.12")?;
    Ok(())
}
