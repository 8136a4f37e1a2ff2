//! What a machine tells the hunt of its runs, whether the hunt is in this process or on another machine.

use anyhow::Result;
use controller::OnFailure;
use hunt::{Order, RunState, SATURATED, Saved, Summary};
use plan::Plan;
use tokio::time::Instant;
use verdict::{RunDir, RunResult};

use super::cpu::CpuSample;
use crate::corpus::Corpus;
use crate::run::{Finished, Group, Running};

/// The tag of a run in a [`Group`].
pub struct Started {
    pub number: u64,
    pub is_extra: bool,
    cpu: CpuSample,
    /// The kinds of anomaly that the run's plan lists as known.
    known: Vec<String>,
    has_scripts: bool,
}

impl Started {
    pub fn now(order: &Order) -> (Started, OnFailure) {
        let on_failure = if order.goes_on { OnFailure::Continue } else { OnFailure::ReadBack };
        let model = format!("{}/", order.plan.workload.model);
        let known = order.plan.known_failures.iter().filter_map(|known| known.signature.strip_prefix(&model));
        (
            Started {
                number: order.number,
                is_extra: order.is_extra,
                cpu: CpuSample::now(),
                has_scripts: !order.plan.faults.scripts.is_empty(),
                known: known.map(str::to_owned).collect(),
            },
            on_failure,
        )
    }
}

/// The hunt's age, by this machine's clock.
#[derive(Clone, Copy)]
pub struct HuntClock {
    at: Instant,
    age: std::time::Duration,
}

impl HuntClock {
    pub fn at(age: std::time::Duration) -> HuntClock {
        HuntClock { at: Instant::now(), age }
    }

    pub fn now(self) -> std::time::Duration {
        self.age + self.at.elapsed()
    }
}

impl Group<Started> {
    pub fn states(&self) -> Vec<(u64, RunState)> {
        self.running()
            .map(|run| {
                (
                    run.tag.number,
                    RunState::Running {
                        has_failed: run.may_have_new_failure() || run.status().has_suspicion,
                    },
                )
            })
            .collect()
    }

    pub fn cancel(&self, number: u64) {
        self.running().filter(|run| run.tag.number == number).for_each(|run| run.cancel());
    }
}

impl Running<Started> {
    /// A store failure has no signature until the run has ended.
    fn may_have_new_failure(&self) -> bool {
        let Started { known, .. } = &self.tag;
        let has_new_violation = || {
            let confirmed = RunDir::at(&self.folder).confirmed().confirmed;
            confirmed.iter().any(|violation| !known.contains(&violation.kind.to_string()))
        };
        self.has_failed() && (known.is_empty() || self.status().store_failures > 0 || has_new_violation())
    }
}

impl Finished<Started> {
    /// A run that was cancelled counts only if it had found something. The error is that of a run with no verdict.
    pub fn state(&self, clock: HuntClock, saved: Saved) -> Result<RunState, &anyhow::Error> {
        let finished = |result: &RunResult| {
            let (seen, is_saturated) =
                (clock.age + (self.seen_at - clock.at), self.tag.cpu.busy_since() > SATURATED);
            let facts = RunDir::at(&self.folder).facts().ok();
            let mut summary = Box::new(Summary::of(result, facts.as_ref(), seen, is_saturated));
            summary.missed_step = match &facts {
                Some(facts) => facts.journal.missed_by_any_script(&facts.plan).map(|why| hunt::clip(&why)),
                None => self.tag.has_scripts.then(|| "the run's facts.json could not be read".to_owned()),
            };
            let has_found_nothing =
                summary.failures.is_empty() && summary.leads.is_empty() && summary.suspicion.is_none();
            if self.was_cancelled && has_found_nothing {
                RunState::Cancelled
            } else {
                RunState::Finished { summary, saved }
            }
        };
        match &self.result {
            Err(_) if self.was_cancelled && !self.had_failed => Ok(RunState::Cancelled),
            result => result.as_ref().map(finished),
        }
    }
}

/// The user's plan for each seed, and the corpus that each run begins from.
pub struct Plans<'a, F>(pub F, pub &'a Corpus);

impl<F: Fn(u64) -> Result<Plan>> hunt::Plans for Plans<'_, F> {
    fn with_seed(&self, seed: u64) -> Result<Plan, String> {
        self.0(seed).map_err(|error| format!("{error:#}"))
    }

    fn inform(&self, plan: &mut Plan) {
        self.1.inform(plan);
    }

    fn replay_in(&self, plan: &mut Plan) {
        self.1.replay_in(plan);
    }
}
