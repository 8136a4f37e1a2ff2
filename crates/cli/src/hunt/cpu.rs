//! How busy the cores are that this process may use.

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};

/// The kernel's counts for those cores, in ticks. Both are 0 if they can't be read.
#[derive(Clone, Copy, Default)]
pub struct CpuSample {
    idle: u64,
    total: u64,
}

impl CpuSample {
    pub fn now() -> CpuSample {
        let read = || {
            let own = Process::myself().ok()?;
            let (is_niced, allowed) = (own.stat().ok()?.nice > 0, own.status().ok()?.cpus_allowed_list?);
            let is_allowed = |core: u32| allowed.iter().any(|&(first, last)| (first..=last).contains(&core));
            let mut sample = CpuSample::default();
            for (_, time) in
                (0..).zip(KernelStats::current().ok()?.cpu_time).filter(|(core, _)| is_allowed(*core))
            {
                let idle = time.idle + time.iowait.unwrap_or(0);
                // Time that the hypervisor took is time that a run did not get.
                let other: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
                // The cores of the hunt's simulations, which are niced, are not a real run's to use.
                let nice = if is_niced { time.nice } else { 0 };
                sample.idle += idle;
                sample.total += idle + time.user + nice + time.system + other;
            }
            Some(sample)
        };
        read().unwrap_or_default()
    }

    /// The share of the cores' time that was not idle since this sample.
    pub fn busy_since(self) -> f64 {
        let now = CpuSample::now();
        match now.total.saturating_sub(self.total) {
            0 => 0.0,
            total => 1.0 - now.idle.saturating_sub(self.idle) as f64 / total as f64,
        }
    }
}
