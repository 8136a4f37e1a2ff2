//! Drops root privileges in one of the tester's own processes.
//!
//! A role parses what a store, an adapter and a team send it, so it is treated as if they could take it
//! over. It gets a user of its own, and a file system that holds only its run's folder.
//!
//! The agent, as root, opens paths in that folder too. So a role can't make symbolic links or special
//! files, and every path there leads to a plain file or folder of the same run.

use std::fs::File;
use std::os::unix::fs::lchown;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};
use nix::errno::Errno;
use nix::sched::{CloneFlags, setns};
use nix::sys::prctl;
use serde::{Deserialize, Serialize};

use crate::inside::Root;
use crate::namespace::{become_user, on_spare_thread, user_exists};

/// The roles' user id. It differs from the stores', so that neither can signal or trace the other.
/// Distributions leave it unassigned.
pub const ROLE_USER: u32 = 65533;

/// Makes a folder writable by roles.
pub fn give_to_roles(folder: &Path) -> Result<()> {
    if user_exists(ROLE_USER)? {
        lchown(folder, Some(ROLE_USER), Some(ROLE_USER))
            .with_context(|| format!("cannot give {} to user {ROLE_USER}", folder.display()))?;
    }
    Ok(())
}

/// All that a role may use of its host. It names paths there, so it must come from the agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Isolation {
    /// The only folder that stays in view, at the same path.
    pub folder: PathBuf,
    /// The network namespace to live in, if not the host's.
    pub network: Option<PathBuf>,
}

impl Isolation {
    /// Call it before any thread starts. Threads that `on_host_network` starts are isolated too, but stay
    /// in the host's network namespace.
    ///
    /// An agent without root has only one user, which the role then keeps, but with no capabilities. The kernel lets no
    /// process trace one that has more, or look through its `/proc/PID/root`, so the agent's files stay out of reach.
    pub fn enter(&self, on_host_network: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        let network = self
            .network
            .as_ref()
            .map(File::open)
            .transpose()
            .context("cannot find the role's network namespace")?;
        let has_own_user = user_exists(ROLE_USER)?;
        Root::of_one_folder(&self.folder)?.enter()?;
        prctl::set_no_new_privs()?;
        deny(DENIED_CALLS).context("cannot install a seccomp filter")?;
        if let Some(network) = network {
            // A thread can drop only its own capabilities, and this one needs them for `setns`.
            match has_own_user {
                true => on_host_network()?,
                false => on_spare_thread(|| drop_capabilities().and_then(|()| on_host_network()))?,
            }
            setns(network, CloneFlags::CLONE_NEWNET).context("cannot enter the role's network namespace")?;
        }
        if has_own_user { become_user(ROLE_USER) } else { drop_capabilities() }
    }
}

/// For the calling thread, and those that it starts from now on.
fn drop_capabilities() -> Result<()> {
    // The version of the call's layout, and 0 for this thread. Then the effective, permitted and inheritable sets, twice.
    let (header, empty) = ([linux_raw_sys::general::_LINUX_CAPABILITY_VERSION_3, 0], [0_u32; 6]);
    // SAFETY: both arrays have that version's layout, and the kernel only reads them.
    Errno::result(unsafe { libc::syscall(libc::SYS_capset, &header, &empty) })
        .context("cannot drop capabilities")?;
    Ok(())
}

const DENIED_CALLS: &[libc::c_long] = &[
    libc::SYS_symlinkat,
    libc::SYS_mknodat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    // io_uring can make symbolic links without their own system call.
    libc::SYS_io_uring_setup,
    libc::SYS_execve,
    libc::SYS_execveat,
];

#[cfg(target_arch = "x86_64")]
pub(crate) const ARCHITECTURE: u32 = linux_raw_sys::ptrace::AUDIT_ARCH_X86_64;
#[cfg(target_arch = "aarch64")]
pub(crate) const ARCHITECTURE: u32 = linux_raw_sys::ptrace::AUDIT_ARCH_AARCH64;
#[cfg(target_arch = "riscv64")]
pub(crate) const ARCHITECTURE: u32 = linux_raw_sys::ptrace::AUDIT_ARCH_RISCV64;
/// The x32 ABI numbers its calls from here, under the same architecture as x86-64.
pub(crate) const FIRST_X32_CALL: u32 = 0x4000_0000;

/// Makes these calls fail with `EPERM`, and every call of another ABI, which has other numbers for them.
fn deny(calls: &[libc::c_long]) -> Result<()> {
    let step = |code: u32, k: u32, jt: u8, jf: u8| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let refuse = step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0, 0);
    let refuse_if = |test: u32, number: u32| [step(BPF_JMP | test | BPF_K, number, 0, 1), refuse];

    let mut filter = vec![
        load(std::mem::offset_of!(libc::seccomp_data, arch)),
        step(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0),
        refuse,
        load(std::mem::offset_of!(libc::seccomp_data, nr)),
    ];
    filter.extend(refuse_if(BPF_JGE, FIRST_X32_CALL));
    filter.extend(calls.iter().flat_map(|&call| refuse_if(BPF_JEQ, call as u32)));
    filter.push(step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0));

    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // Some kernels would otherwise slow the process with speculation barriers.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel only reads the program, which outlives the call.
    Errno::result(unsafe {
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program)
    })?;
    Ok(())
}
