//! The rules for a segment that an incident ended.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

use history::{Interval, Time};
use results::Harm;
use results::event_log::{CheckEnding, LoggedEvent, RunEvent, ServiceEvent};
use results::journal::Ending;

use super::SegmentReport;
use crate::{Facts, Latencies, Load, Reason};

impl Facts {
    /// The facts as if the load and the faults had ended when the harm began, since the store owed no service afterwards.
    /// Its exits and its replies still count, whenever they came.
    pub(crate) fn until_harm(&self) -> Cow<'_, Facts> {
        let (Some(harm), Some(Load { start, end: Some(end) })) = (&self.harm, self.load) else {
            return Cow::Borrowed(self);
        };
        let (mut facts, end) = (self.clone(), Time(harm.since.0.min(end.0).max(start.0)));
        facts.load = Some(Load { start, end: Some(end) });

        let journal = &mut facts.journal;
        journal.given_up = None;
        journal.episodes.retain(|episode| episode.began.0 < harm.since.0);
        let last_batch = journal.batches().next_back().map_or(0, |batch| batch.episodes().len());
        for episode in journal.episodes.iter_mut().rev().take(last_batch) {
            if episode.ended().is_none_or(|ended| ended.0 > harm.since.0) {
                episode.ending = Some(Ending::Spoiled(harm.since));
            }
        }

        // The harm may have come between an attempt that misfired and its retry.
        let done = BTreeSet::from_iter(journal.episodes.iter().filter(|it| it.stands()).map(|it| it.turn));
        for episode in journal.episodes.iter_mut().filter(|it| !done.contains(&it.turn)) {
            episode.ending = episode.voided_at().map(Ending::Spoiled);
        }

        facts.log.retain_mut(|logged| match &mut logged.event {
            _ if logged.during.until.0 <= harm.since.0 => true,
            RunEvent::Service(_) | RunEvent::CheckBegins(_) => false,
            RunEvent::Check(check) => {
                check.ending = CheckEnding::Cancelled;
                true
            }
            _ => true,
        });
        facts.log.push(LoggedEvent {
            source: "verdict".into(),
            during: Interval { from: harm.since, until: harm.since },
            event: RunEvent::Service(ServiceEvent::Interrupted),
        });
        Cow::Owned(facts)
    }

    /// How much load this segment owes. A harmed one owes what it had time for, and the run's last owes the rest.
    pub(crate) fn owed_load(&self) -> Duration {
        match (&self.harm, self.whole_load()) {
            (None, _) => self.plan.workload.duration,
            (Some(_), Some(load)) => self.account().counted().length_within(load),
            (Some(_), None) => Duration::ZERO,
        }
    }
}

impl SegmentReport {
    /// `facts` are those [until the harm](Facts::until_harm), and `reasons` those that the segment had by then.
    pub(crate) fn of(facts: &Facts, reasons: &[Reason], latencies: Latencies) -> Option<SegmentReport> {
        let (harm, Load { start, end }) = (facts.harm.clone()?, facts.load?);
        let shortfall = reasons.iter().find(|reason| reason.is_shortfall()).map(|reason| reason.why.clone());
        let counted = if shortfall.is_none() { facts.owed_load() } else { Duration::ZERO };
        let suspended = facts.account().only_suspended(Interval { from: start, until: end.unwrap_or(start) });
        let [counted_ns, suspended_ns] = [counted, suspended].map(|time| time.as_nanos() as u64);
        let latencies = if shortfall.is_none() { latencies } else { Latencies::default() };
        Some(SegmentReport { start, harm, counted_ns, suspended_ns, shortfall, latencies })
    }
}

pub(crate) fn cut_short(harm: &Harm) -> Reason {
    Reason::shortfall(format!("the load on this cluster was ended early, since {}", harm.what))
}
