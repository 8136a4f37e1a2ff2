//! Times the recovery from each heal in the middle of a script, if the plan sets `objectives.recovery`.
//!
//! The recovery window of an episode opens only when its script has ended. A script that waits after a heal, or injects its next
//! fault much later, would give the store all of that time. No step waits for the recovery: the next fault closes its window, as
//! it may in any plan. Only an idle stretch waits, since no write could show the recovery in it.

use plan::FaultKind;
use results::event_log::ServiceEvent;
use results::journal::{Episode, Injection};
use tokio::sync::watch;

use crate::executor::Executor;

/// Whether one script's last heal is being timed.
#[derive(Default)]
pub(crate) struct TimedHeals(watch::Sender<bool>);

impl TimedHeals {
    /// A step of the `episode` has been healed. Call it before anything that waits for that step's end goes on.
    pub fn note_heal(&self, executor: &Executor, episode: &Episode) {
        if executor.plan.store.objectives.recovery.is_some() && executor.owes_a_recovery(episode) {
            self.0.send_replace(true);
        }
    }

    pub async fn await_recovery(&self) {
        self.0.subscribe().wait_for(|is_timing| !is_timing).await.expect("we are the sender");
    }

    /// A window that is open when this is dropped becomes the episode's own.
    pub async fn keep_timing(&self, executor: &Executor) -> ! {
        let (mut is_timing, mut in_force) = (self.0.subscribe(), executor.in_force.subscribe());
        loop {
            is_timing.wait_for(|is_timing| *is_timing).await.map(drop).expect("we are the sender");
            let next_fault = async { in_force.wait_for(|faults| !faults.is_empty()).await.map(drop) };
            tokio::select! {
                biased;
                _ = next_fault => {}
                () = executor.finishing.cancelled() => {}
                () = Box::pin(executor.time_recovery()) => {}
            }
            executor.windows.close(ServiceEvent::Interrupted, None);
            self.0.send_replace(false);
        }
    }
}

impl Executor {
    /// A store may first need a restart after an error from its disk, a change of its members, or the end of a clock's slew.
    /// Those wait for the script's end.
    fn owes_a_recovery(&self, episode: &Episode) -> bool {
        let is_over = |fault: &Injection| fault.is_settled() && fault.fault.kind() != FaultKind::ClockRate;
        self.in_force.borrow().is_empty()
            && episode.faults.iter().filter(|fault| fault.begun.is_some()).all(is_over)
            && self.failures.owed_a_restart().is_empty()
            && self.pending_change().is_none()
            && !self.has_stopped_waiting()
    }

    async fn time_recovery(&self) {
        let since = self.cluster.now().latest;
        self.windows.open(ServiceEvent::HealedWithinScript);
        let ready = self.await_ready_since(since).await;
        self.log_if_unready(since, &ready).await;
        if ready.confirmed && self.idleness.until().is_none() {
            self.await_timed_recovery().await;
        }
    }
}
