//! Runs one fault: it is injected, probed while it holds, healed, and probed again.
//!
//! Each step of a script runs on its own, so a slow probe delays no other step. It delays its own heal only if the
//! fault is too short to be probed otherwise, because a late heal costs less than a retry.
//!
//! A step writes its evidence to its `Injection` in the `RunningEpisode`, which other steps can watch.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use plan::{Fault, FaultKind, Step};
use results::event_log::{Hazard, LogError, ServiceEvent};
use results::journal::Nodes;
use sandbox::Evidence;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::together;
use crate::executor::StepContext;
use crate::fault_budget::damaged_by;
use crate::faults::{self, Mechanism, Outcome};

/// An injection may take this long without putting off its heal, which would shift the steps that follow.
const MAX_LATENESS: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A step that an event ends is probed one last time, unless its probes take longer than this.
const QUICK_PROBE: Duration = Duration::from_millis(10);

pub(crate) struct RunningStep<'a> {
    context: StepContext<'a>,
    fault: Fault<Nodes>,
    mechanism: Box<dyn Mechanism>,
}

impl<'a> RunningStep<'a> {
    pub fn new(context: StepContext<'a>, fault: &Fault<Nodes>, seed: u64) -> RunningStep<'a> {
        let mechanism = faults::mechanism(fault, &context.executor.all(), seed);
        RunningStep { context, fault: fault.clone(), mechanism }
    }

    /// Injects the fault now, and returns when it is to be healed: `length` from now or when `end` comes, whichever is
    /// first. If the faults that have not yet been healed leave no room for it, it waits for them.
    pub async fn run(&self, length: Duration, is_owed: bool, end: impl Future<Output = ()>) {
        let (step, until) = (&self.context, Instant::now() + length);
        self.await_room().await;
        if let Some((hold, nodes)) = self.mechanism.hold() {
            step.executor.watchdog.hold(step.index, hold, nodes).await;
        }
        let noted = self.note_exposure().await;
        let now = step.cluster().now().earliest;
        step.note(|injection| injection.begun = Some(now));
        // Another step's wait for the store has no limit while this fault is in force.
        step.executor.windows.close(ServiceEvent::Interrupted, None);
        let injected = match noted {
            Ok(()) => self.mechanism.inject(step).await,
            Err(error) => Outcome::Unconfirmed(format!("the fault could not be recorded first: {error}")),
        };
        let has_nothing_to_do = matches!(injected, Outcome::NothingToDo(_));
        self.note_injected(injected);

        // A drawn fault whose injection was delayed still holds for half its length, so that its confirmation means
        // something. A step of the plan's own is owed its whole time, of which carrying out an action is a part.
        let least = if is_owed && self.fault.kind() != FaultKind::Action {
            length.saturating_sub(MAX_LATENESS).max(length / 2)
        } else {
            length / 2
        };
        let until = until.max(Instant::now() + least);
        let end = step.running.cut_short.run_until_cancelled(end).map(drop);
        match has_nothing_to_do {
            true => drop(tokio::time::timeout_at(until, end).await),
            false => self.hold(until, end).await,
        }
        self.await_shortest_window().await;
    }

    /// What the fault exposes its nodes to that may excuse an exit.
    fn hazards(&self) -> impl Iterator<Item = Hazard> + use<> {
        let kind = self.fault.kind();
        let damages = !damaged_by(&self.context.executor.plan.store, [&self.fault]).is_empty();
        let damage = damages.then_some(match kind {
            FaultKind::Wipe => Hazard::DataLoss,
            _ if kind.damages_disk() => Hazard::Corruption,
            _ => Hazard::PowerLoss,
        });
        Hazard::of_disk_fault(kind).into_iter().chain(damage)
    }

    fn nodes(&self) -> Nodes {
        self.fault.groups().into_iter().flatten().copied().collect()
    }

    async fn note_exposure(&self) -> Result<(), LogError> {
        // A fault that damages a disk after its kill writes that excuse between the two.
        for hazard in self.hazards().filter(|_| !self.fault.kind().damages_disk()) {
            self.context.executor.failures.expose(hazard, &self.nodes()).await?;
        }
        self.context.executor.failures.note_fault(self.fault.kind()).await
    }

    /// A fault excuses nothing on the nodes that it did not reach. A store can notice a full disk without meeting it, so
    /// `note_heal` asks the nodes about that.
    async fn end_exposure(&self, is_healed: bool) {
        let failures = &self.context.executor.failures;
        let reached = self.context.read(|each| match each.not_reached {
            true => Nodes::new(),
            false if each.took_effect() && !each.met.is_empty() => each.met.clone(),
            false => each.nodes(),
        });
        for hazard in self.hazards().filter(|_| is_healed) {
            if hazard != Hazard::DiskFull {
                failures.note_not_reached(hazard, &self.nodes() - &reached).await;
            }
            failures.note_heal(hazard, &self.nodes()).await;
        }
    }

    async fn await_room(&self) {
        let in_force = &self.context.executor.in_force;
        let mut changes = in_force.subscribe();
        let enter = |faults: &mut BTreeMap<usize, Fault<Nodes>>| {
            let script = &self.context.running.episode.borrow().script;
            let is_clear = self.context.executor.has_room_for(script, &self.fault, faults);
            faults.extend(is_clear.then(|| (self.context.index, self.fault.clone())));
            is_clear
        };
        while !in_force.send_if_modified(enter) {
            changes.changed().await.expect("the nemesis is the sender");
        }
    }

    /// Probes at once, then every 500 ms, and for the last time just before `until`.
    async fn hold(&self, until: Instant, end: impl Future<Output = ()>) {
        let mut end = pin!(end.shared());
        let mut is_last = false;
        loop {
            let began = Instant::now();
            let is_ok = self.note_probed(self.mechanism.probe(&self.context).await);
            let took = began.elapsed();
            let latest = until - (took * 2 + Duration::from_millis(10));
            if is_last || !is_ok || Instant::now() > latest {
                break;
            }
            let next = latest.min(Instant::now() + PROBE_INTERVAL);
            let wait = async {
                match self.context.read(|injection| injection.not_reached) {
                    true => self.mechanism.await_effect(&self.context, next - Instant::now()).await,
                    false => sleep_until(next).await,
                }
            };
            tokio::select! {
                biased;
                () = end.as_mut().clone() => {
                    if took > QUICK_PROBE {
                        break;
                    }
                    is_last = true;
                }
                () = wait => is_last = Instant::now() >= latest,
            }
        }
        tokio::time::timeout_at(until, end.as_mut().clone()).await.ok();
    }

    pub async fn heal(self) {
        let step = &self.context;
        step.close_window();
        let healed = self.mechanism.heal(step).await;
        let now = step.cluster().now().latest;
        step.note(|injection| injection.healed_at = Some(now));
        if step.read(|injection| injection.not_reached) && self.mechanism.is_probed_after_heal() {
            self.note_probed(self.mechanism.probe(step).await);
            if !self.mechanism.acts_at_once() {
                self.await_shortest_window().await;
                step.close_window();
            }
        }
        self.end_exposure(healed.as_ref().is_none_or(|healed| healed.confirmed)).await;
        let released = step.executor.watchdog.release(step.index).await;
        let evidence = match (healed, released) {
            (None, None) => Evidence::confirmed("another fault keeps these nodes as they are"),
            (healed, released) => together(healed.into_iter().chain(released)),
        };
        if evidence.confirmed {
            step.executor.failures.note_end_of_fault(self.fault.kind());
        }
        step.note(|injection| injection.healed = Some(evidence));
    }

    /// Waits until the window is long enough for a request to overlap it.
    async fn await_shortest_window(&self) {
        if let Some(window) = self.context.read(|injection| injection.window) {
            let lasted = self.context.cluster().now().earliest.since(window.from);
            if lasted < Step::SHORTEST {
                sleep(Step::SHORTEST - lasted).await;
            }
        }
    }

    fn note_injected(&self, outcome: Outcome) {
        let not_reached = matches!(outcome, Outcome::NotReached(_) | Outcome::NothingToDo(_));
        if !not_reached || matches!(outcome, Outcome::NotReached(_)) && self.mechanism.acts_at_once() {
            self.context.open_window();
        }
        let evidence = match outcome {
            Outcome::Confirmed(detail) | Outcome::NotReached(detail) | Outcome::NothingToDo(detail) => {
                Evidence::confirmed(detail)
            }
            Outcome::Unconfirmed(detail) => Evidence::unconfirmed(detail),
        };
        self.context
            .note(|injection| (injection.injected, injection.not_reached) = (Some(evidence), not_reached));
    }

    /// Returns false if the probe failed.
    fn note_probed(&self, outcome: Outcome) -> bool {
        let step = &self.context;
        let (evidence, not_reached) = match outcome {
            Outcome::Confirmed(detail) => {
                step.open_window();
                (Evidence::confirmed(detail), false)
            }
            Outcome::Unconfirmed(detail) => (Evidence::unconfirmed(detail), false),
            Outcome::NotReached(detail) if step.read(|injection| injection.not_reached) => {
                (Evidence::unconfirmed(detail), true)
            }
            // The fault took effect, and another step has since hidden it from its probe.
            Outcome::NotReached(_) | Outcome::NothingToDo(_) => {
                step.note(|injection| injection.held = injection.held.take().or(injection.injected.clone()));
                return true;
            }
        };
        let is_ok = evidence.confirmed || not_reached;
        step.note(|injection| (injection.held, injection.not_reached) = (Some(evidence), not_reached));
        is_ok
    }
}

/// A step that an outage cuts short leaves its nodes to the recovery.
impl Drop for RunningStep<'_> {
    fn drop(&mut self) {
        self.context.holds().release(self.context.index);
        self.context
            .executor
            .in_force
            .send_modify(|faults| faults.retain(|step, _| *step != self.context.index));
    }
}
