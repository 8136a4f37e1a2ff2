//! Runs the plan's check commands, and logs how each run ended. `verdict/src/checks.rs` judges that.
//!
//! A run's start is durable before its command is launched, and its ending before anything else is done.

use futures::future::join_all;
use history::{Interval, Time};
use plan::Check;
use results::event_log::{CheckEnding, CheckEvent, CheckStart, LogError, RunEvent};
use tokio::time::sleep;

use crate::executor::Executor;
use crate::stalls::Stalls;

/// A failing command is run this many times more within its `settle`.
const RETRIES: u32 = 16;
const MAX_STALLED_RUNS: u32 = 3;
const MAX_RUNS_WITH_AN_EXIT: u32 = 3;

impl Executor {
    /// Whether no fault has begun, and some check has yet to pass or to fail.
    pub(crate) fn owes_a_first_check(&self) -> bool {
        let has_ended = |name: &String| {
            self.passed_checks.lock().contains(name) || self.failed_checks.0.lock().contains_key(name)
        };
        !self.failures.has_had_an_episode() && !self.plan.store.checks.keys().all(has_ended)
    }

    /// Call it while no fault is in force and the store serves, and inject nothing until it returns.
    pub(crate) async fn run_checks(&self) {
        let is_due = |(name, _): &(&String, &Check)| !self.failed_checks.0.lock().contains_key(*name);
        let due = self.plan.store.checks.iter().filter(is_due);
        join_all(due.map(|(name, check)| self.run_until_settled(name, check))).await;
    }

    async fn run_until_settled(&self, name: &str, check: &Check) {
        let (mut failing_since, mut stalled_runs, mut runs_with_an_exit) = (None, 0, 0);
        let mut urgent = None;
        let (during, event) = loop {
            let starts = self.failures.has_recovered().then(|| self.failures.starts());
            let (during, event) = match self.run_once(name, check).await {
                Ok(ended) => ended,
                Err(error) => {
                    self.invalid_reason.set(format!("the check {name} can't be recorded: {error}")).ok();
                    return;
                }
            };
            match event.ending {
                CheckEnding::PASSED => {
                    self.passed_checks.lock().insert(name.to_owned());
                    return;
                }
                _ if event.was_stalled && stalled_runs < MAX_STALLED_RUNS => {
                    (failing_since, stalled_runs) = (None, stalled_runs + 1)
                }
                _ if runs_with_an_exit < MAX_RUNS_WITH_AN_EXIT
                    && self.recovers_from_an_exit(starts).await =>
                {
                    (failing_since, runs_with_an_exit) = (None, runs_with_an_exit + 1)
                }
                ending if ending.is_failure() => {
                    let failing = Interval { from: *failing_since.get_or_insert(during.from), ..during };
                    urgent.get_or_insert_with(|| self.starvation.urgency.clone());
                    if during.from.since(failing.from) >= check.settle {
                        self.await_news_of_starvation(failing.from).await;
                    }
                    let needed = {
                        let (clock, until) = (self.starvation.clock.lock(), during.from);
                        let needed =
                            verdict::time_to_fail(&self.plan, check, ending, clock.starvation(), failing);
                        if clock.counted(Interval { until, ..failing }) >= needed {
                            break (during, event);
                        }
                        needed
                    };
                    sleep(needed / RETRIES).await;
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
        let has_passed = self.failures.has_had_an_episode() || self.passed_checks.lock().contains(name);
        let is_the_stores = event.ending.is_failure() && !event.was_stalled && has_passed;
        if !is_the_stores {
            self.invalid_reason.set(failure.evidence.clone()).ok();
        }
        self.failed_checks.0.lock().insert(name.to_owned(), is_the_stores.then_some(failure));
    }

    /// Whether a node has exited since there had been so many `starts`, and the store is ready again. `None` stands for an
    /// earlier exit from which the store had not recovered.
    async fn recovers_from_an_exit(&self, starts: Option<u64>) -> bool {
        self.watchdog.inspect(&self.all()).await;
        starts != Some(self.failures.starts())
            && self.await_ready_within(self.plan.store.ready.heal).await.confirmed
    }

    async fn run_once(&self, name: &str, check: &Check) -> Result<(Interval, CheckEvent), LogError> {
        let (id, is_final) = (rand::random(), self.finishing.is_cancelled());
        let (ending, output) = (CheckEnding::Cancelled, String::new());
        let event = CheckEvent {
            name: name.to_owned(),
            id,
            is_inherited: false,
            was_stalled: false,
            is_final,
            ending,
            output,
        };
        let mut run = CheckRun { executor: self, from: self.cluster.now().earliest, event };
        let start = RunEvent::CheckBegins(CheckStart { name: name.to_owned(), id });
        self.windows.log_event(self.since(run.from), start);
        self.windows.await_durable().await?;
        run.from = self.cluster.now().earliest;
        (run.event.ending, run.event.output, run.event.was_stalled) = Stalls::during(async |stalls| {
            let (ending, output) =
                match self.within_limit(check.timeout, self.cluster.run_check(name, id)).await {
                    Some(Ok((code, output))) => (CheckEnding::Exited(code), output),
                    Some(Err(error)) => (CheckEnding::NotLaunched, format!("{error:#}")),
                    None => (CheckEnding::TimedOut, String::new()),
                };
            let was_stalled = !stalls.total().is_zero() || self.relay_lags.any_since(run.from);
            match ending {
                CheckEnding::PASSED => (ending, String::new(), was_stalled),
                _ if was_stalled && !ending.is_failure() => (CheckEnding::Stalled, output, was_stalled),
                _ => (ending, output, was_stalled),
            }
        })
        .await;
        let ended = (self.since(run.from), run.event.clone());
        drop(run);
        self.windows.await_durable().await.map(|()| ended)
    }
}

/// Logs its ending when it is dropped, since the load's end or an outage may cancel the run at any point.
struct CheckRun<'a> {
    executor: &'a Executor,
    from: Time,
    event: CheckEvent,
}

impl Drop for CheckRun<'_> {
    fn drop(&mut self) {
        self.executor.windows.log_event(self.executor.since(self.from), RunEvent::Check(self.event.clone()));
    }
}
