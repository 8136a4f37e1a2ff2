//! Gives each simulation of a machine a core of its own.
//!
//! A simulation's processes only ever take turns, and a turn that must wake another core costs several times as much, so all
//! are kept on one. Two simulations that began on the same core would then share it to their end, beside idle ones.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

/// Keeps other simulations off a core, for as long as another is free. It is a name that the kernel frees with its process.
pub(crate) struct CoreClaim {
    _name: Option<UnixDatagram>,
}

/// Keeps this thread, and all that it starts, on one core.
pub(crate) fn claim_core() -> Result<CoreClaim> {
    let (this_thread, current) = (Pid::from_raw(0), sched_getcpu()?);
    let allowed = sched_getaffinity(this_thread)?;
    // The kernel has started this process on a core that was idle, if it had one.
    let mut cores =
        (current..CpuSet::count()).chain(0..current).filter(|core| allowed.is_set(*core) == Ok(true));
    let claimed = cores.find_map(|core| {
        let name = SocketAddr::from_abstract_name(format!("faultline-simulation-on-core-{core}")).ok()?;
        Some((core, UnixDatagram::bind_addr(&name).ok()?))
    });
    let (core, name) = claimed.unzip();
    let mut only = CpuSet::new();
    only.set(core.unwrap_or(current))?;
    sched_setaffinity(this_thread, &only)?;
    Ok(CoreClaim { _name: name })
}
