//! What follows from the tester's [incidents](results::incidents): their time is not counted, and the limits on the
//! clocks apply only to the time that is.
//!
//! An operation with wide time bounds is still checked, under those bounds. It may hide a stale read, which is why its
//! time earns nothing, but it can't make a correct store look wrong.

use std::time::Duration;

use history::{Interval, Skew, Time};
use plan::Plan;
use results::account::Account;
use results::event_log::IncidentKind;
use results::incidents::{Incident, Incidents};

use crate::availability::Spans;
use crate::{Analysis, Facts, Load, Reason};

/// How long a role's report of an incident may take to reach the controller, which ends no load this soon after one.
pub const INCIDENT_REPORT_LAG: Duration = Duration::from_secs(2);
/// How long the tester may take to notice that a role or the coordination store has gone silent.
const DETECTION_TIME: Duration = Duration::from_secs(7);
/// How long after an incident the stream of a driver that was lost in it may be closed.
const CLOSING_ALLOWANCE: Duration = Duration::from_secs(15);

impl Facts {
    pub fn incidents(&self) -> Incidents {
        Incidents::of(&self.log)
    }

    pub fn account(&self) -> Account {
        Account::of(&self.log)
    }

    /// `None` unless the load has ended.
    pub(crate) fn whole_load(&self) -> Option<Interval> {
        let Load { start, end } = self.load?;
        Some(Interval { from: start, until: end? })
    }

    /// How much of the load lay in incidents.
    pub fn uncounted(&self) -> Duration {
        self.whole_load().map(|load| self.incident_spans().length_within(load)).unwrap_or_default()
    }

    /// The parts of the `intervals` that lie in no incident and no suspension.
    pub(crate) fn counted(&self, intervals: impl IntoIterator<Item = Interval>) -> Vec<Interval> {
        let counted = self.account().counted();
        intervals.into_iter().flat_map(|interval| counted.within(interval)).collect()
    }

    pub(crate) fn incident_spans(&self) -> Spans {
        self.incidents().iter().map(Incident::during).collect()
    }
}

/// Why a run of `plan` can't pass, if it has lost too much time to incidents.
pub fn too_many_incidents(plan: &Plan, uncounted: Duration) -> Option<String> {
    let limit = plan.tester.max_extension;
    (uncounted > limit).then(|| {
        format!(
            "incidents took {uncounted:.1?} of the load, and tester.max_extension lets it make up for only {limit:.0?}"
        )
    })
}

/// Why the load did not make up for its incidents, if it did not.
pub(crate) fn not_made_up(facts: &Facts, load: Interval) -> Option<String> {
    let account = facts.account();
    let (lasted, uncounted) = (account.unsuspended().length_within(load), account.lost().length_within(load));
    let (counted, planned) = (account.counted().length_within(load), facts.owed_load());
    // No load can be extended for an incident that begins as it ends.
    let is_unreported = |it: &&Incident| load.until.since(it.from) < INCIDENT_REPORT_LAG.min(planned / 4);
    let unreported: Spans = account.incidents().iter().filter(is_unreported).map(Incident::during).collect();
    // A load that was cut short has a reason of its own.
    let is_short = lasted >= planned && counted + unreported.length_within(load) < planned;
    too_many_incidents(&facts.plan, uncounted).or_else(|| {
        is_short
            .then(|| format!("only {counted:.1?} of the planned {planned:.0?} of load lay outside incidents"))
    })
}

/// Makes one reason of the shortfalls among the `reasons`, if starvation has left no extension to make up for them.
pub(crate) fn with_starvation(facts: &Facts, load: Interval, reasons: Vec<Reason>) -> Vec<Reason> {
    let (account, limit) = (facts.account(), facts.plan.tester.max_extension);
    let (lost, needed) = (account.lost().length_within(load), account.extension_needed(load));
    if !(lost <= limit && limit < needed) {
        return reasons;
    }
    let (shortfalls, others): (Vec<_>, Vec<_>) = reasons.into_iter().partition(Reason::is_shortfall);
    let one = shortfalls.into_iter().map(|reason| reason.why).reduce(|list, next| list + "; " + &next);
    let one = one.map(|why| {
        Reason::shortfall(format!(
            "something outside the run took its machines' CPU time for {:.1?} of the load, and tester.max_extension \
             lets it make up for only {limit:.0?}: {why}",
            account.starvation().anywhere().length_within(load)
        ))
    });
    one.into_iter().chain(others).collect()
}

/// Whether a fault that was in force during `window` lay wholly in an incident. One that the tester had not yet noticed
/// is no matter if the record shows that the load `was_sent` all the same.
pub(crate) fn covers_fault(incidents: &Spans, window: Interval, was_sent: bool) -> bool {
    let unnoticed = if was_sent { DETECTION_TIME } else { Duration::ZERO };
    let covers =
        |span: &Interval| (span.from + unnoticed).0 <= window.from.0 && window.until.0 <= span.until.0;
    incidents.touching(window).iter().any(covers)
}

/// Whether each operation whose skew bound is over the plan's limit began in an incident, or may have lasted into one.
pub(crate) fn account_for_skew(facts: &Facts, analysis: &Analysis) -> bool {
    let (limit, spans) = (Skew(facts.plan.tester.skew_limit.as_nanos() as u64), facts.incident_spans());
    let longest = analysis.series.step() + 2 * facts.plan.workload.timeout;
    let mut wide = analysis.series.points().filter(|(_, point)| point.max_skew > limit);
    facts.incidents().iter().any(|incident| incident.kind == IncidentKind::WideSkew)
        && wide.all(|(start, point)| {
            let from = Time(start.0.saturating_sub_unsigned(point.max_skew.0));
            !spans.touching(Interval { from, until: start + longest }).is_empty()
        })
}

/// The length of the incidents that a driver may have been lost in, if its stream was `closed` then.
pub(crate) fn before_closing(facts: &Facts, closed: Time) -> Duration {
    let from = Time(closed.0.saturating_sub_unsigned(CLOSING_ALLOWANCE.as_nanos() as u64));
    let spans = facts.incident_spans();
    spans.touching(Interval { from, until: closed }).iter().map(|span| span.until.since(span.from)).sum()
}
