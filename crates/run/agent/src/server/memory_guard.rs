//! Stops a run before it leaves the kernel to choose what is killed on a fleet's machine.
//!
//! The limits on a store and on an adapter count what each has mapped. They miss a `memfd`, pipes and sockets, and several
//! programs add up. But a machine hosts one run at a time, so what it has lost since that run came counts all of those, and
//! needs no cgroup.

use std::time::Duration;

use plan::ByteSize;
use procfs::{Current, Meminfo};
use tokio::time::sleep;

use super::{Config, headroom};

/// A process can take about 100 MB in this time.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// The share of the available memory that a run must leave. A store that leaks reaches its own limit first.
const SPARED_PERCENT: u64 = 3;

/// Returns, with the reason, once the machine has lost nearly all the memory that was available at this call.
pub async fn await_exhaustion(config: &Config) -> String {
    let (mut at_first, cores) = (None, headroom::cores());
    loop {
        let mut spare = 0;
        if let Some(now) = available_bytes() {
            let at_first = *at_first.get_or_insert(now);
            let least = at_first / 100 * SPARED_PERCENT;
            spare = now.saturating_sub(least);
            if now < least {
                let (name, now, at_first) = (&config.name, ByteSize(now), ByteSize(at_first));
                return format!(
                    "{name} has {now} of memory left, of the {at_first} that it had when the run came; \
                     have the store and the adapters use less"
                );
            }
        }
        sleep(headroom::time_to_use(spare, cores, MIN_INTERVAL)).await;
    }
}

/// The kernel kills nothing while it can swap.
fn available_bytes() -> Option<u64> {
    let memory = Meminfo::current().ok()?;
    Some(memory.mem_available? + memory.swap_free)
}
