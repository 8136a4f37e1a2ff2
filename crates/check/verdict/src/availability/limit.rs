//! Whether one silence met its limit, missed it, or shows neither.
//!
//! A limit is met by the wall clock, and missed only by the slowest clock that the store may have had: that of a node whose time
//! is slewed, or of a [starved](results::starvation) machine. A success between the two is accepted only if the store had to
//! wait for a processor for as long as it was late, and the episode or the final read was tried again. If the record shows
//! which nodes were late, each of them must have waited for that long itself.

use std::time::Duration;

use history::{Class, Interval, Time};
use plan::Plan;
use results::event_log::{HealthEvent, RunEvent, Subject};
use results::journal::Nodes;
use results::obligations::Classifier;
use results::starvation::Starvation;

use super::MIN_PROBES;
use super::controls::{ControlLog, ProbedWait};
use super::keys::Probes;
use super::node_delays::NodeDelays;
use super::silence::{Silence, What};
use super::slews::Slews;
use super::windows::{End, Window};
use crate::{Facts, Obligation};
use results::spans::{Spans, earlier, length};

/// How much longer a limit can become because the tester sent nothing, outside incidents. Replacing a driver takes less.
const MAX_EXTENSION: Duration = Duration::from_secs(30);
/// The least by which one interval that may prove a miss is longer than the one before.
const MIN_STEP: Duration = Duration::from_millis(250);
/// A request that succeeds at random, in n tries on average, fails this many times n in a row once in a million.
const TRIES_BEYOND_CHANCE: u32 = 14;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    Met,
    /// The wait ended before the limit did, for a cause that leaves nothing owed.
    CutShort,
    /// The store is to blame for this interval, unless its hosts account for it.
    Missed(Interval),
    Inconclusive(Doubt),
}

/// Why a subject that had no success in time is not held against the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    NotAwaited,
    LateRestart,
    NeverServed,
    /// It was served this long after its limit began.
    ServedLate(Duration),
    /// The limit ended by the wall clock, but not by the time that the machines were given.
    Starved,
    Unwatched,
    NotProbed,
    HardlyAsked,
    Erratic,
    NotSingledOut,
    OnlyWithoutLoad,
    /// It is a delivery, for which the store may rightly have had nothing yet.
    EmptyAnswers,
}

/// The limit, and what is known of the tester at each time.
pub(super) struct Limit<'a> {
    plan: &'a Plan,
    length: Duration,
    /// When the tester sent nothing, for longer than a store that hangs could have made it.
    idle: Spans,
    incidents: Spans,
    slews: Slews,
    starvation: Starvation,
    node_delays: Option<NodeDelays<'a>>,
    /// From each batch that was voided for starvation until the next.
    repeated: Spans,
    watched: Spans,
    /// Each interval in which a driver probed, with its slot and the nodes that it could not reach.
    probing: Vec<(Interval, u32, &'a Nodes)>,
    /// Each long wait of a key that ended in a success, and how many probes that took.
    served: Vec<(Interval, Probes<'a>)>,
    controls: Option<ControlLog>,
}

impl<'a> Limit<'a> {
    pub fn new(facts: &'a Facts, sending: &[Interval], served: Vec<(Interval, Probes<'a>)>) -> Limit<'a> {
        let (plan, mut watched, mut probing) = (&facts.plan, Vec::new(), Vec::new());
        for logged in &facts.log {
            match &logged.event {
                RunEvent::Health(HealthEvent::ClusterWatched) => watched.push(logged.during),
                RunEvent::Health(HealthEvent::Probing { slot, unreachable }) => {
                    probing.push((logged.during, *slot, unreachable))
                }
                _ => {}
            }
        }
        // After the load, to send nothing is no stall.
        let load = facts
            .load
            .map(|load| Interval { from: load.start, until: load.end.unwrap_or(load.start + Duration::MAX) });
        let gaps =
            Spans::from_iter(sending.iter().copied()).gaps_after(plan.longest_lull() - plan.workload.timeout);
        let idle = load.into_iter().flat_map(|load| gaps.within(load)).collect();
        Limit {
            plan,
            length: plan.store.ready.heal,
            idle,
            incidents: facts.incident_spans(),
            slews: Slews::of(facts),
            starvation: facts.starvation(),
            node_delays: NodeDelays::of(&facts.log),
            repeated: repeated_batches(facts),
            watched: Spans::from_iter(watched),
            probing,
            served,
            controls: ControlLog::of(&facts.log),
        }
    }

    /// Whether the whole store `has_served` before the `silence` decides only whom a miss is blamed on.
    pub fn judge(&self, silence: &Silence, window: &Window, has_served: bool, overdue: &Nodes) -> Answer {
        if !self.is_overdue(silence) {
            return match window.end {
                _ if silence.is_served => Answer::Met,
                End::Fault | End::Run if silence.holds_window => Answer::Inconclusive(Doubt::NotAwaited),
                _ => Answer::CutShort,
            };
        }
        match window.end {
            // After an error from its disk, a store may rightly refuse to serve until it is restarted.
            End::Restart { follows_later_fault: false } => Answer::CutShort,
            End::Restart { follows_later_fault: true } => Answer::Inconclusive(Doubt::LateRestart),
            _ if matches!(silence.what.class(), Some(Class::Feature(it)) if it.may_be_answered_in_vain()) => {
                Answer::Inconclusive(Doubt::EmptyAnswers)
            }
            _ if self.was_tried_again(silence, window, overdue) => Answer::Met,
            _ if self.is_explained_by_starvation(silence) => Answer::Inconclusive(Doubt::Starved),
            _ if !has_served => Answer::Inconclusive(Doubt::NeverServed),
            _ => self.proof(silence, window, overdue).map_or_else(Answer::Inconclusive, Answer::Missed),
        }
    }

    /// The nodes that served nothing within the limit.
    pub fn overdue_nodes(&self, silences: &[Silence]) -> Nodes {
        silences.iter().filter(|it| self.is_overdue(it)).filter_map(|it| it.what.node()).collect()
    }

    fn by_slewed_clock(&self, wait: Interval) -> Duration {
        // Nearly every wait is far too short for a slew to matter, and a night has thousands of both.
        let is_close = length(wait) > self.length / 16;
        length(wait).saturating_sub(if is_close { self.slews.lost_within(wait) } else { Duration::ZERO })
    }

    fn by_slowest_clock(&self, wait: Interval) -> Duration {
        let (slewed, counted) = (self.by_slewed_clock(wait), self.starvation.counted(wait));
        if counted == length(wait) { slewed } else { counted.mul_f64(slewed.div_duration_f64(length(wait))) }
    }

    pub fn is_overdue(&self, silence: &Silence) -> bool {
        self.is_overdue_by(silence, |wait| self.by_slewed_clock(wait), length)
    }

    fn is_explained_by_starvation(&self, silence: &Silence) -> bool {
        !self.is_overdue_by(silence, |wait| self.by_slowest_clock(wait), |idle| self.starvation.counted(idle))
    }

    fn was_tried_again(&self, silence: &Silence, window: &Window, overdue: &Nodes) -> bool {
        let is_final = matches!(&silence.what, What::Key(subject) if subject.is_final);
        let undelayed = |wait| self.starvation.undelayed(wait);
        let mut late_nodes = match silence.what {
            What::Readiness { .. } => overdue.clone(),
            _ => silence.what.node().into_iter().collect(),
        }
        .into_iter();
        let was_delayed = |delays: &NodeDelays, node| {
            let undelayed = |wait| delays.undelayed(node, wait);
            !self.is_overdue_by(silence, undelayed, undelayed)
        };
        silence.is_served
            && (is_final || self.repeated.contains(window.during.from))
            && self.is_explained_by_starvation(silence)
            && !self.is_overdue_by(silence, undelayed, undelayed)
            && self.node_delays.as_ref().is_none_or(|delays| late_nodes.all(|node| was_delayed(delays, node)))
    }

    /// How much of a limit ran out in the parts of `wait` that lie in the `spans`.
    fn counted_in(&self, spans: &Spans, wait: Interval) -> Duration {
        spans.within(wait).map(|part| self.starvation.counted(part)).sum()
    }

    fn is_overdue_by(
        &self,
        silence: &Silence,
        clock: impl Fn(Interval) -> Duration,
        unslewed: impl Fn(Interval) -> Duration,
    ) -> bool {
        let counted = || silence.counted.within(silence.during);
        let idle: Duration = counted().flat_map(|part| self.idle.within(part)).map(&unslewed).sum();
        let in_incidents: Duration = counted().map(|part| self.incidents.length_within(part)).sum();
        // A readiness check needs no driver, so its refusal stands whatever the drivers did.
        let was_refused_late = matches!(silence.what, What::Readiness { .. })
            && silence
                .last_failure
                .is_some_and(|until| clock(Interval { until, ..silence.during }) > self.length);
        was_refused_late
            || counted().map(&clock).sum::<Duration>() > self.length + idle.min(MAX_EXTENSION + in_incidents)
    }

    /// The first interval that shows the store to have missed a whole limit by its own fault, or else the first thing
    /// that such an interval lacks.
    fn proof(&self, silence: &Silence, window: &Window, overdue: &Nodes) -> Result<Interval, Doubt> {
        let is_whole = |part: &Interval| {
            self.by_slowest_clock(*part) >= self.length + self.counted_in(&self.idle, *part)
        };
        let watched = silence.counted.within(silence.during).flat_map(|asked| self.watched.within(asked));
        let unwatched =
            if silence.is_served { Doubt::ServedLate(length(silence.during)) } else { Doubt::Unwatched };
        let watched = nonempty(watched.filter(is_whole), unwatched)?;
        let probed =
            nonempty(watched.into_iter().filter(|it| self.was_probed(silence, *it)), Doubt::NotProbed)?;
        let last_failure =
            silence.last_failure.filter(|_| silence.probes >= MIN_PROBES).ok_or(Doubt::HardlyAsked)?;
        // The shorter the interval, the less trouble on a host, or success of other keys, can overlap it.
        let candidates = probed.into_iter().flat_map(|part| {
            let (last, step) = (earlier(part.until, last_failure), (self.length / 4).max(MIN_STEP));
            let ends = (0..).map(move |steps| self.starvation.end_of(self.length + step * steps, part.from));
            let ends = ends.take_while(move |until| until.0 < last.0).chain([last]);
            ends.map(move |until| Interval { until, ..part })
        });
        let is_proof =
            |it: &Interval| it.until.0 <= last_failure.0 && is_whole(it) && self.was_probed(silence, *it);
        let mut proofs = candidates.filter(is_proof).peekable();
        proofs.peek().ok_or(Doubt::HardlyAsked)?;
        let mut proofs = proofs.filter(|it| !self.may_be_chance(silence, *it, overdue)).peekable();
        proofs.peek().filter(|_| !self.is_erratic(silence, window)).ok_or(Doubt::Erratic)?;
        proofs.find(|it| self.is_singled_out(silence, window, *it)).ok_or(Doubt::NotSingledOut)
    }

    /// Whether the store's answers to other requests show that this subject's failures are no chance.
    fn is_singled_out(&self, silence: &Silence, window: &Window, during: Interval) -> bool {
        let (Some(ready), Some(controls)) = (window.ready, &self.controls) else { return true };
        let wait = ProbedWait {
            during,
            last_limit: self.starvation.last(self.length, during),
            probing: &self.probing.iter().map(|it| it.0).collect(),
        };
        match &silence.what {
            what if what.is_writes_at_a_node() => true,
            What::Key(subject) if subject.is_final => controls.singles_out_final(
                silence.probes,
                Interval { from: ready, ..during },
                silence.during.from,
            ),
            What::Key(subject) => {
                controls.singles_out_key(subject.kind == Subject::WRITE, silence.probes, wait)
            }
            What::Service(class @ Obligation::Class(_)) => controls.singles_out_key(
                Classifier::of(&self.plan.workload).writes(*class),
                silence.probes,
                wait,
            ),
            What::Service(Obligation::Node(_)) | What::Readiness { .. } => true,
            What::Service(service) => {
                controls.singles_out_kind(*service == Obligation::Writes, silence.probes, wait)
            }
        }
    }

    /// The waits of keys that ended in a success. If the `silence` is a class's, a key's failed requests of that class are
    /// part of it, and no sign that the store answers at random.
    fn served_beside(&self, silence: &Silence) -> impl Iterator<Item = (Interval, Probes<'a>)> + Clone {
        self.served.iter().map(|(wait, probes)| (*wait, probes.without(silence.what.class())))
    }

    /// Whether other requests were served to probes in this `wait`, after so many tries that this one may be unlucky. A
    /// write or a read may need several requests in a row to succeed, as a lock's does, so its tries can't be counted.
    fn may_be_chance(&self, silence: &Silence, wait: Interval, overdue: &Nodes) -> bool {
        let others = self
            .served_beside(silence)
            .filter(|(at, probes)| probes.total > 0 && (wait.from.0..wait.until.0).contains(&at.until.0));
        // A key's probe that failed at a node which serves nothing is no sign of chance at that node.
        let left_out: Nodes = match silence.what.node() {
            Some(node) => overdue.iter().copied().chain([node]).collect(),
            None => Nodes::new(),
        };
        let has_failed_there = others.clone().any(|(_, probes)| probes.not_sent_to(&left_out) < probes.total);
        let tries = others.map(|(_, probes)| u64::from(probes.not_sent_to(&left_out)));
        let (served, tries) = (tries.clone().count() as u64, tries.sum::<u64>());
        match silence.what {
            What::Readiness { .. } => false,
            What::Service(Obligation::Writes | Obligation::Reads) => served > 0,
            // Each key failed only at the silent nodes. Its first success alone might have been a burst's.
            What::Service(Obligation::Node(_)) if tries == served && has_failed_there => false,
            _ if silence.what.is_writes_at_a_node() && tries <= served && has_failed_there => false,
            _ => u64::from(silence.probes) * served < u64::from(TRIES_BEYOND_CHANCE) * tries,
        }
    }

    /// Whether other keys, at any time in the `window`, failed much as this one did and then met their limits. The store may
    /// then serve at random, or in bursts that all of this key's probes missed.
    fn is_erratic(&self, silence: &Silence, window: &Window) -> bool {
        let (What::Key(_) | What::Service(Obligation::Class(_)), Some(ready)) = (&silence.what, window.ready)
        else {
            return false;
        };
        if silence.what.is_writes_at_a_node() {
            return false;
        }
        let others = self.served_beside(silence).filter(|(wait, _)| {
            wait.from.0 > ready.0
                && self.starvation.counted(*wait) <= self.length
                && silence.during.until.since(wait.until) > MIN_STEP
        });
        let tries = others.clone().map(|(_, probes)| u64::from(probes.total)).filter(|&tries| tries > 0);
        let is_unlucky = u64::from(silence.probes) * (tries.clone().count() as u64)
            < u64::from(TRIES_BEYOND_CHANCE) * tries.sum::<u64>();
        let probed = self.probing.iter().map(|it| it.0).collect::<Spans>().length_within(silence.during);
        let mut under_load = others.filter(|(_, probes)| probes.total == 0 && probes.attempts >= MIN_PROBES);
        is_unlucky || under_load.any(|(wait, _)| length(wait) * 2 > probed)
    }

    /// Whether the load and the idle clients of every driver were out of the way for a quarter of the limit, late enough
    /// in `wait` to show that the store had not recovered.
    fn was_probed(&self, silence: &Silence, wait: Interval) -> bool {
        let late = Interval { from: self.starvation.end_of(self.length / 2, wait.from), ..wait };
        (0..self.plan.role_counts().drivers).all(|slot| {
            let own = self.probing.iter().filter(|it| it.1 == slot && !self.was_cut_off(&silence.what, it.2));
            self.counted_in(&own.map(|it| it.0).collect(), late) >= self.length / 4
        })
    }

    /// Whether it may be the driver that kept `what` from succeeding. A frozen store's full backlog takes no connection
    /// either, so during the load only the loss of every node counts, and only for a key, which one driver retries.
    fn was_cut_off(&self, what: &What, unreachable: &Nodes) -> bool {
        match what {
            What::Key(subject) if subject.is_final => {
                subject.node.map_or(!unreachable.is_empty(), |node| unreachable.contains(&node))
            }
            What::Key(_) => self.plan.store.node_ids().all(|node| unreachable.contains(&node)),
            What::Readiness { .. } | What::Service(_) => false,
        }
    }
}

fn repeated_batches(facts: &Facts) -> Spans {
    let ends = facts.journal.batches().skip(1).map(|next| Time(next.began().0 - 1)).chain([Time(i64::MAX)]);
    let void =
        facts.journal.batches().zip(ends).filter(|(batch, _)| {
            batch.last_to_end().was_starved && batch.last_to_end().voided_at().is_some()
        });
    void.map(|(batch, until)| Interval { from: batch.began(), until }).collect()
}

fn nonempty(parts: impl Iterator<Item = Interval>, otherwise: Doubt) -> Result<Vec<Interval>, Doubt> {
    Some(Vec::from_iter(parts)).filter(|parts| !parts.is_empty()).ok_or(otherwise)
}
