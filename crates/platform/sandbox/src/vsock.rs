//! Keeps stores and adapters from vsock on a kernel that can't confine it to a network namespace.
//!
//! Every store and adapter is denied `socket(AF_VSOCK)`. But a filter can't see which socket `io_uring` or the 32-bit
//! `socketcall` makes, so on such a kernel those are denied whole.

use std::fs;
use std::mem::offset_of;
use std::path::Path;

use anyhow::Result;
use libc::seccomp_data;
use linux_raw_sys::ptrace::AUDIT_ARCH_I386;
use nix::errno::Errno;

use crate::inside::seccomp::{self, Test};
use crate::isolation::{ARCHITECTURE, FIRST_X32_CALL};
use crate::namespace::VSOCK_CHILD_MODE;

const I386_SOCKETCALL: u32 = 102;
/// The first argument of a `socketcall` that makes a socket.
const SYS_SOCKET: u32 = 1;

/// If this is 1, the stores of a local run may use `io_uring`, and so reach the machine's vsock. That is for a store that needs
/// a ring and that its user trusts. See journal/bugs/W-46-local-store-reaches-vsock.md.
const ALLOW: &str = "FAULTLINE_ALLOW_UNCONFINED_VSOCK";

/// Applies to this process and all that it starts, so call it before any thread starts.
pub fn deny_unconfined_vsock(is_local: bool) -> Result<()> {
    let is_allowed = is_local && std::env::var_os(ALLOW).is_some_and(|value| value == "1");
    if !is_allowed && deny_if_unconfined(Path::new("/proc"))? && !is_local {
        tracing::warn!(
            "this kernel does not confine vsock, so stores and adapters can't use io_uring or 32-bit sockets here. \
             To allow those, load vsock on Linux 7.0 or later, or leave it unloaded and set kernel.modules_disabled"
        );
    }
    Ok(())
}

/// For a node's log, where it explains the error of a store that needs a ring.
pub(crate) fn advice_on_rings() -> Option<String> {
    // SAFETY: the kernel refuses the null pointer, if no filter has refused the call.
    let outcome = Errno::result(unsafe { libc::syscall(libc::SYS_io_uring_setup, 0, 0_usize) });
    (outcome == Err(Errno::ENOSYS)).then(|| {
        format!("io_uring is not available. If the kernel has it, {ALLOW}=1 allows it in a local run")
    })
}

fn deny_if_unconfined(proc: &Path) -> Result<bool> {
    if !is_unconfined(proc) {
        return Ok(false);
    }
    let call = |architecture, number| {
        let is_of_abi = Test::Is(offset_of!(seccomp_data, arch) as u32, architecture);
        vec![is_of_abi, Test::Is(offset_of!(seccomp_data, nr) as u32, number)]
    };
    // This has one number in every ABI.
    let ring = libc::SYS_io_uring_setup as u32;
    let mut socket = call(AUDIT_ARCH_I386, I386_SOCKETCALL);
    socket.push(Test::Is(offset_of!(seccomp_data, args) as u32, SYS_SOCKET));
    let rings = [(ARCHITECTURE, ring), (ARCHITECTURE, ring | FIRST_X32_CALL), (AUDIT_ARCH_I386, ring)];
    let mut calls = Vec::from(rings.map(|(architecture, number)| call(architecture, number)));
    calls.push(socket);
    seccomp::deny(&calls).map(|()| true)
}

/// The absence of vsock is not enough, since any user's first socket loads its modules.
fn is_unconfined(proc: &Path) -> bool {
    let read = |file| fs::read_to_string(proc.join(file));
    let is_loaded = read("misc").map_or(true, |devices| devices.lines().any(|line| line.ends_with(" vsock")));
    let can_load = read("sys/kernel/modules_disabled").is_ok_and(|is_disabled| is_disabled.trim() == "0");
    !proc.join("sys/net").join(VSOCK_CHILD_MODE).exists() && (is_loaded || can_load)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a thread is denied rings on a machine with these files. The call is invalid, so it makes none.
    fn denies_rings(files: &[(&str, &str)]) -> bool {
        let proc = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = proc.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let attempt = move || {
            nix::sys::prctl::set_no_new_privs().unwrap();
            // SAFETY: the kernel refuses the null pointer.
            let setup = || Errno::result(unsafe { libc::syscall(libc::SYS_io_uring_setup, 0, 0_usize) });
            let before = setup();
            let has_denied = deny_if_unconfined(proc.path()).unwrap();
            assert_eq!(setup(), if has_denied { Err(Errno::ENOSYS) } else { before });
            has_denied
        };
        std::thread::spawn(attempt).join().unwrap()
    }

    #[test]
    fn rings_are_denied_only_where_a_store_could_reach_the_machines_vsock() {
        let (loaded, absent) = (("misc", "229 fuse\n121 vsock\n"), ("misc", "229 fuse\n"));
        let modules = |is_disabled| ("sys/kernel/modules_disabled", is_disabled);
        assert!(denies_rings(&[loaded]));
        assert!(denies_rings(&[loaded, modules("1\n")]));
        assert!(denies_rings(&[absent, modules("0\n")]));
        assert!(!denies_rings(&[absent, modules("1\n")]));
        assert!(!denies_rings(&[absent]));
        assert!(!denies_rings(&[loaded, modules("0\n"), ("sys/net/vsock/child_ns_mode", "global\n")]));
    }
}
