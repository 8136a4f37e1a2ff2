//! Tells whether the host has killed or stopped an adapter program, so that no reply of the store can be the cause.
//!
//! The program is the first process of a PID namespace, and the kernel gives such a process no SIGKILL or SIGSTOP from
//! inside. So either came from the host, or from the OOM killer, which a huge reply could provoke. Only where BPF is allowed
//! does the wrapper also see who kills one of the program's children.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use nix::unistd::Pid;

/// A program that is stopped for so many samples in a row is replaced. Samples are counted, and not time, so that a freeze
/// of the whole tester replaces none.
const MAX_STOPPED_SAMPLES: u32 = 8;
/// An OOM kill on this machine is remembered for at least so many samples, since a large process is slow to exit.
const OOM_SAMPLES: u32 = 120;

pub(crate) struct HostInterference {
    wrapper: Pid,
    samples: u32,
    stopped_samples: u32,
    /// The machine's count of OOM kills at two earlier samples, the older first.
    oom_kills: [Option<u64>; 2],
}

impl HostInterference {
    pub fn new(wrapper: Pid) -> HostInterference {
        HostInterference { wrapper, samples: 0, stopped_samples: 0, oom_kills: [oom_kills(); 2] }
    }

    /// Returns whether the program has been stopped for too long.
    pub fn sample(&mut self) -> bool {
        self.samples += 1;
        if self.samples.is_multiple_of(OOM_SAMPLES) {
            self.oom_kills = [self.oom_kills[1], oom_kills()];
        }
        self.stopped_samples = if self.is_stopped() == Some(true) { self.stopped_samples + 1 } else { 0 };
        self.stopped_samples >= MAX_STOPPED_SAMPLES
    }

    /// Whether the wrapper's `status` shows the host's doing. It passes on a SIGKILL that it did not send itself.
    pub fn explains(&self, status: ExitStatus) -> bool {
        status.signal() == Some(libc::SIGKILL)
            && self.oom_kills[0].is_some()
            && oom_kills() == self.oom_kills[0]
    }

    fn is_stopped(&self) -> Option<bool> {
        let program = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.wrapper)).ok()?;
        Some(is_stopped(Pid::from_raw(program.split_whitespace().next()?.parse().ok()?)))
    }
}

pub(crate) fn is_stopped(process: Pid) -> bool {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('T'))
}

fn oom_kills() -> Option<u64> {
    let counters = fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}
