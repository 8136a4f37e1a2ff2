//! Extends the load until the latency probes of starved time have been made again.

use std::time::Duration;

use history::Interval;
use tracing::{debug, info};
use verdict::{Facts, Load};

use crate::run::Run;

/// Each extension reads the run's events, and begins the nemesis's last recovery window again.
const MIN_EXTENSION: Duration = Duration::from_secs(2);

impl Run {
    /// For how much longer a `load` that is due to end must go on, if it may be extended by what is `left`.
    pub(crate) async fn time_for_starved_probes(&self, load: Interval, left: Duration) -> Duration {
        if self.run_spec.plan.store.objectives.latency.is_none() || left.is_zero() {
            return Duration::ZERO;
        }
        let load = Some(Load { start: load.from, end: Some(load.until) });
        match self.facts().await.map(|facts| verdict::load_owed_to_latency(&Facts { load, ..facts })) {
            Ok(Duration::ZERO) => Duration::ZERO,
            Ok(owed) => {
                let extension = owed.max(MIN_EXTENSION).min(left);
                info!("a machine was short of CPU time, so latency is measured for {extension:.0?} more");
                extension
            }
            Err(error) => {
                debug!("can't tell whether latency probes are owed: {error:#}");
                Duration::ZERO
            }
        }
    }
}
