//! Entering user and network namespaces.
//!
//! A network namespace here has no name and no mount. Only a descriptor holds it, so that it goes
//! when its owner does, however that happens.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::{io, panic, thread};

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, setns, unshare};
use nix::unistd::{Gid, Uid, getegid, geteuid, setgid, setgroups, setuid};

use crate::User;

/// Without root, enters a user namespace in which this process is root; with it, does nothing.
/// Call it before any thread starts.
pub fn gain_privilege() -> Result<()> {
    if geteuid().is_root() {
        return Ok(());
    }
    enter_user_namespace_as(User { uid: 0, gid: 0 }).context(
        "cannot make a user namespace: run as root, or allow them with the sysctls \
         user.max_user_namespaces and kernel.apparmor_restrict_unprivileged_userns",
    )
}

/// Moves the calling thread, and the threads that it starts from now on, into a client's namespace.
pub fn enter_network(path: &Path) -> Result<()> {
    let enter = || io::Result::Ok(setns(File::open(path)?, CloneFlags::CLONE_NEWNET)?);
    enter().with_context(|| format!("cannot enter the network namespace at {}", path.display()))
}

/// The caller's user and group take these ids in a new namespace, which has no others.
pub(crate) fn enter_user_namespace_as(User { uid, gid }: User) -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    unshare(CloneFlags::CLONE_NEWUSER)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{uid} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{gid} {group} 1"))?;
    Ok(())
}

/// Whether our user namespace has that id. One that was made without root has only ours.
pub(crate) fn user_exists(id: u32) -> Result<bool> {
    let map = fs::read_to_string("/proc/self/uid_map")?;
    let numbers: Vec<u64> = map.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    let (ranges, _) = numbers.as_chunks();
    Ok(ranges.iter().any(|&[first, _, count]| (first..first + count).contains(&id.into())))
}

/// Every thread takes `id` as its user and its only group, and loses all its capabilities.
pub(crate) fn become_user(id: u32) -> Result<()> {
    setgroups(&[])?;
    setgid(Gid::from_raw(id))?;
    Ok(setuid(Uid::from_raw(id))?)
}

pub(crate) const VSOCK_CHILD_MODE: &str = "vsock/child_ns_mode";
const TCP_CHILD_TABLE: &str = "ipv4/tcp_child_ehash_entries";

/// Sets one of this thread's network namespace's settings, if the kernel has it.
fn tune(setting: &str, value: &str) -> std::io::Result<()> {
    let path = Path::new("/proc/sys/net").join(setting);
    if path.exists() { fs::write(path, value) } else { Ok(()) }
}

pub(crate) struct NetworkNamespace(File);

impl NetworkNamespace {
    pub fn new() -> Result<NetworkNamespace> {
        on_spare_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context(
                "cannot make a network namespace: in a container, add the SYS_ADMIN and NET_ADMIN capabilities",
            )?;
            // These are settings of a namespace's parent. The parent is a spare one, so that the host is left alone.
            if [VSOCK_CHILD_MODE, TCP_CHILD_TABLE]
                .iter()
                .any(|it| Path::new("/proc/sys/net").join(it).exists())
            {
                // No filter of system calls sees a vsock socket that io_uring or `socketcall` makes. Linux 7.0 can confine such
                // sockets to a namespace.
                tune(VSOCK_CHILD_MODE, "local").context("cannot confine vsock to a new namespace")?;
                // A reset or a power loss lists connections, which would otherwise walk the whole host's table.
                tune(TCP_CHILD_TABLE, "16384").ok();
                unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace")?;
            }
            // Link-local addresses would be a way round every partition. Loopback keeps its own.
            tune("ipv6/conf/default/disable_ipv6", "1").context("cannot turn IPv6 off in a new namespace")?;
            // A new namespace inherits these from the host, and a run must be the same on every machine.
            for setting in ["arp_ignore", "arp_announce", "arp_filter", "rp_filter"] {
                for links in ["all", "default"] {
                    tune(&format!("ipv4/conf/{links}/{setting}"), "0")
                        .with_context(|| format!("cannot clear {setting} in a new namespace"))?;
                }
            }
            // Otherwise every bridged packet also passes the IP firewall's hooks, which are empty.
            tune("bridge/bridge-nf-call-iptables", "0").ok();
            Ok(NetworkNamespace(File::open("/proc/thread-self/ns/net")?))
        })
    }

    /// Sockets and processes that `work` makes stay in the namespace.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_spare_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// A path by which another process of the same user can enter the namespace, while this process holds it.
    pub fn path(&self) -> Result<PathBuf> {
        let process = fs::read_link("/proc/self")?;
        Ok(Path::new("/proc").join(process).join("fd").join(self.descriptor().to_string()))
    }

    pub fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// Runs `work` on a new thread, so that the caller's thread can't be left in the wrong namespace.
pub(crate) fn on_spare_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| {
        let spare = thread::Builder::new().spawn_scoped(scope, work)?;
        spare.join().unwrap_or_else(|cause| panic::resume_unwind(cause))
    })
}
