//! Runs the plan's check commands, and logs how each run ended. `verdict/src/checks.rs` judges that.

use futures::future::join_all;
use history::Interval;
use plan::Check;
use results::event_log::{CheckEnding, CheckEvent};
use tokio::time::{sleep, timeout};

use crate::executor::Executor;
use crate::stalls::Stalls;

/// A failing command is run this many times more within its `settle`.
const RETRIES: u32 = 16;
const MAX_STALLED_RUNS: u32 = 3;

impl Executor {
    /// Call it while no fault is in force and the store serves, and inject nothing until it returns.
    pub(crate) async fn run_checks(&self) {
        let is_due = |(name, _): &(&String, &Check)| !self.failed_checks.0.lock().contains_key(*name);
        let due = self.plan.store.checks.iter().filter(is_due);
        if !join_all(due.map(|(name, check)| self.run_until_settled(name, check))).await.is_empty() {
            self.windows.flush().await;
        }
    }

    async fn run_until_settled(&self, name: &str, check: &Check) {
        let (mut failing_since, mut stalled_runs) = (None, 0);
        let (during, event) = loop {
            let (during, event) = self.run_once(name, check).await;
            if let Err(error) = self.windows.log_check(during, event.clone()).await {
                self.invalid_reason.set(format!("the check {name} did not pass, and {error}")).ok();
            }
            match event.ending {
                CheckEnding::PASSED => return,
                CheckEnding::Stalled if stalled_runs < MAX_STALLED_RUNS => {
                    (failing_since, stalled_runs) = (None, stalled_runs + 1)
                }
                ending if ending.is_failure() => {
                    if during.from.since(*failing_since.get_or_insert(during.from)) >= check.settle {
                        break (during, event);
                    }
                    sleep(check.settle / RETRIES).await;
                }
                _ => break (during, event),
            }
        };
        // After an outage the window is repeated, and the check with it.
        if self.machine_monitor.unless_outage(async {}).await.is_none() {
            return;
        }
        let failure = verdict::failed_check(&self.plan, during, &event);
        tracing::warn!("{}: {}", failure.evidence, event.output);
        let is_the_stores = event.ending.is_failure() && self.failures.has_had_an_episode();
        if !is_the_stores {
            self.invalid_reason.set(failure.evidence.clone()).ok();
        }
        self.failed_checks.0.lock().insert(name.to_owned(), is_the_stores.then_some(failure));
    }

    async fn run_once(&self, name: &str, check: &Check) -> (Interval, CheckEvent) {
        let (from, is_final) = (self.cluster.now().earliest, self.finishing.is_cancelled());
        let (ending, output) = Stalls::during(async |stalls| {
            let (ending, output) = match timeout(check.timeout, self.cluster.run_check(name)).await {
                Ok(Ok((code, output))) => (CheckEnding::Exited(code), output),
                Ok(Err(error)) => (CheckEnding::NotLaunched, format!("{error:#}")),
                Err(_) => (CheckEnding::TimedOut, String::new()),
            };
            match ending {
                CheckEnding::PASSED => (ending, String::new()),
                _ if stalls.total().is_zero() => (ending, output),
                _ => (CheckEnding::Stalled, output),
            }
        })
        .await;
        let during = Interval { from, until: self.cluster.now().latest };
        (during, CheckEvent { name: name.to_owned(), is_final, ending, output })
    }
}
