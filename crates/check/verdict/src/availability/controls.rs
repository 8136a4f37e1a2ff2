//! Whether a key's failed probes single it out, or the store fails any request as often.
//!
//! Drivers count the outcomes of the *controls*: the requests whose keys were not already failing. If a request's fate
//! does not depend on its key, any of those and of the key's probes is as likely as any other to be among the failures.
//! Fisher's exact test gives the chance that all of the probes were. So a key is blamed only on evidence that the store
//! was answering others, and few probes need many controls.

use history::{Interval, Time};
use results::event_log::{Controls, HealthEvent, LoggedEvent, RunEvent, Tally};

use results::spans::Spans;

const MAX_CHANCE: f64 = 1e-6;

/// Each driver's counts, in the order of their intervals' ends.
pub(super) struct ControlLog(Vec<(Interval, Controls)>);

/// A time of at least one limit in which a subject was not served.
#[derive(Clone, Copy)]
pub(super) struct ProbedWait<'a> {
    pub during: Interval,
    /// The part of it in which the last limit ran out.
    pub last_limit: Interval,
    pub probing: &'a Spans,
}

impl ControlLog {
    /// `None` for a run of a version that counted no controls. Today's drivers log some with each interval of probing.
    pub fn of(log: &[LoggedEvent]) -> Option<ControlLog> {
        let mut pieces = Vec::from_iter(log.iter().filter_map(|logged| match logged.event {
            RunEvent::Health(HealthEvent::Controls(controls)) => Some((logged.during, controls)),
            _ => None,
        }));
        pieces.sort_by_key(|(during, _)| during.until.0);
        (!pieces.is_empty()).then_some(ControlLog(pieces))
    }

    /// For a key of the load, so many of whose `probes` failed. The load's own controls fail wherever a shard is down,
    /// and a group model sends few in a pause, so either those of the pause or of the whole wait will do.
    pub fn singles_out_key(&self, is_write: bool, probes: u32, wait: ProbedWait) -> bool {
        let (paused, whole) = (self.while_probing(wait), self.sum(wait.during, |_| true));
        // A store that is short of resources may fail most of its writes and none of its reads.
        let alike = |controls: Controls| if is_write { controls.writes } else { controls.all() };
        let latest = self.sum(wait.last_limit, |_| true);
        if alike(latest).answered == 0 && latest.recoveries == 0 {
            return self.singles_out_kind(is_write, probes, wait);
        }
        paused.all().answered > 0 && [paused, whole].into_iter().any(|it| rules_out_chance(alike(it), probes))
    }

    /// For writes or reads as a whole. Either nothing was answered for a limit, or the other kind was, throughout.
    pub fn singles_out_kind(&self, is_write: bool, probes: u32, wait: ProbedWait) -> bool {
        let other_kind = |controls: Controls| if is_write { controls.others } else { controls.writes };
        let latest = self.sum(wait.last_limit, |_| true);
        let [paused, whole] = [self.while_probing(wait), latest].map(other_kind);
        let is_steady =
            whole.failed == 0 || [paused, whole].into_iter().any(|it| rules_out_chance(it, probes));
        whole.answered == 0 && latest.recoveries == 0 || paused.answered > 0 && is_steady
    }

    /// For a request after the load that has failed `since` then. Little else is left to ask for by the time that it is
    /// probed, so its controls are those of its `window`: all of them, or those before a whole node began to fail them.
    pub fn singles_out_final(&self, probes: u32, window: Interval, since: Time) -> bool {
        let samples = [window, Interval { until: since, ..window }];
        samples.into_iter().any(|sample| rules_out_chance(self.sum(sample, |_| true).all(), probes))
    }

    fn while_probing(&self, wait: ProbedWait) -> Controls {
        self.sum(wait.during, |piece| wait.probing.contains(piece.from))
    }

    /// Adds up the `chosen` pieces within `interval`.
    fn sum(&self, interval: Interval, chosen: impl Fn(Interval) -> bool) -> Controls {
        let ended_by = |time: Time| self.0.partition_point(|(piece, _)| piece.until.0 <= time.0);
        let pieces = self.0.iter().take(ended_by(interval.until)).skip(ended_by(interval.from));
        let counted = pieces.filter(|(piece, _)| piece.from.0 >= interval.from.0 && chosen(*piece));
        counted.fold(Controls::default(), |sum, (_, more)| Controls {
            writes: sum.writes + more.writes,
            others: sum.others + more.others,
            recoveries: sum.recoveries.saturating_add(more.recoveries),
        })
    }
}

fn rules_out_chance(Tally { answered, failed }: Tally, probes: u32) -> bool {
    let failures = (1..=probes).map(|nth| f64::from(failed) + f64::from(nth));
    failures.map(|failed| failed / (failed + f64::from(answered))).product::<f64>() <= MAX_CHANCE
}
