//! Leaves the store idle now and then, so that its timers expire and it meets the next fault in that state.
//!
//! An idle stretch is a [suspension](crate::settled_reads) with nothing to read. It begins only once every fault is healed and
//! the store has served, so no limit runs meanwhile.

use std::time::Duration;

use anyhow::Result;
use history::Interval;
use plan::Workload;
use results::event_log::SuspensionCause;
use tokio::time::sleep;
use tracing::info;

use crate::run::Run;

impl Run {
    /// The length of the stretch that is due now, if one is. So many have been `left_out`, since they kept failing.
    pub(crate) fn due_idle_stretch(&self, left_out: u32) -> Option<Duration> {
        let (account, load) =
            (self.account(), Interval { from: self.load_so_far()?.start, until: self.now()? });
        let stretches = account.suspensions().iter().filter(|it| it.cause == SuspensionCause::IdleStretch);
        let complete = stretches.filter(|stretch| stretch.is_complete).count() as u32;
        let workload = &self.run_spec.plan.workload;
        let unsent = account.unsent().min(self.run_spec.plan.tester.max_extension);
        let loaded = account.counted().length_within(load).saturating_sub(unsent);
        due_stretch(workload, complete + left_out, loaded)
    }

    pub(crate) async fn stay_idle(&self, length: Duration) -> Result<()> {
        if !self.hold_while(|| async { Ok(true) }).await? {
            return Ok(());
        }
        self.while_settled(SuspensionCause::IdleStretch, async {
            info!("the load is idle for {length:.1?}");
            sleep(length).await;
            Ok(())
        })
        .await
    }
}

/// The length of the next stretch, if it is due after so many `earlier` ones and the time that was `loaded`. What an idle
/// store has got wrong shows only to later requests, so half an interval of load must be left.
fn due_stretch(workload: &Workload, earlier: u32, loaded: Duration) -> Option<Duration> {
    let (length, interval) = (workload.shaping().idle?, workload.shaping().idle_after);
    (interval * (earlier + 1) <= loaded && loaded + interval / 2 <= workload.duration).then_some(length)
}

#[cfg(test)]
mod tests {
    use plan::Shaping;

    use super::*;

    #[test]
    fn a_stretch_follows_each_interval_of_load_and_none_ends_the_load() {
        let seconds = Duration::from_secs;
        let shape = Shaping { idle: Some(seconds(100)), idle_after: seconds(20), ..Shaping::default() };
        let workload = Workload { duration: seconds(65), shape: Some(shape), ..Workload::default() };
        let mut begun = Vec::new();
        for loaded in 0..200 {
            if due_stretch(&workload, begun.len() as u32, seconds(loaded)) == Some(seconds(100)) {
                begun.push(loaded);
            }
        }
        assert_eq!(begun, [20, 40]);
    }
}
