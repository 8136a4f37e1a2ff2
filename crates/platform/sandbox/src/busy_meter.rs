//! Whether a program is limited by its own CPU time.
//!
//! An interpreter with a global lock, or an event loop, can use one core however many are idle. Its requests then wait
//! in the program, and from outside that looks like a slow store. A program that could use more cores is taken as
//! limited too, since more copies of it are the remedy in both cases.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

use crate::inside::with_descendants;

/// The share of a core from which a process counts as busy. One that waits for a global lock stays a little under 1.
const BUSY_SHARE: f64 = 0.85;

pub(crate) struct BusyMeter {
    root: Pid,
    sampled: Instant,
    cpu: HashMap<Pid, Duration>,
}

impl BusyMeter {
    /// Watches `root` and its descendants.
    pub fn new(root: Pid) -> BusyMeter {
        BusyMeter { root, sampled: Instant::now(), cpu: HashMap::new() }
    }

    /// The processes' CPU time since the last call, and whether any one of them has kept a core busy.
    pub fn sample(&mut self) -> (Duration, bool) {
        let (now, cpu) = (Instant::now(), cpu_of_tree(self.root));
        let least = (now - std::mem::replace(&mut self.sampled, now)).mul_f64(BUSY_SHARE);
        let earlier = std::mem::replace(&mut self.cpu, cpu);
        let used =
            |(pid, cpu): (&Pid, &Duration)| cpu.saturating_sub(earlier.get(pid).copied().unwrap_or_default());
        let is_busy =
            self.cpu.iter().any(|process| earlier.contains_key(process.0) && used(process) >= least);
        (self.cpu.iter().map(used).sum(), is_busy)
    }

    /// As of the last sample.
    pub fn processes(&self) -> impl Iterator<Item = Pid> {
        self.cpu.keys().copied()
    }
}

fn cpu_of_tree(root: Pid) -> HashMap<Pid, Duration> {
    let cpu = |pid| Some((pid, clock_getcpuclockid(pid).and_then(clock_gettime).ok()?.into()));
    with_descendants(root).into_iter().filter_map(cpu).collect()
}
