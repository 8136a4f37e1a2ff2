//! The periods of a run's load, each with a margin that favours the run.

use std::ops::Range;
use std::time::Duration;

use history::{Interval, Op, Time};
use plan::{Plan, Serves};
use results::account::Account;
use results::event_log::{IncidentKind, LoggedEvent, ProcessEvent, RunEvent, ServiceEvent};
use results::journal::{Ending, Journal, Nodes};
use results::obligations::{Obligation, ShardWrites, after_each_heal};

/// The verdict places an operation only to within 34 ms.
const TICK: Duration = Duration::from_millis(35);
/// How far a home key's times may lie off the timeline, and how late the nemesis may notice a stopped node.
const SLACK: Duration = Duration::from_millis(600);

pub struct Periods {
    load: Interval,
    pub windows: Vec<Window>,
    faults: Spans,
    fault_free: Spans,
    /// Incidents, suspensions, and the store's recovery from each exit or other unplanned event.
    doubtful: Spans,
    account: Account,
    /// Empty unless some incident is one of a wide skew.
    excuses_for_skew: Spans,
    /// By how much an operation with a wide skew may miss an incident, since the verdict compares whole steps of its chart.
    skew_slack: Duration,
}

/// From a heal, or the load's start, until the next fault.
pub struct Window {
    pub during: Interval,
    pub owed: Vec<Obligation>,
    pub lacks_shards: bool,
}

/// Whether an operation's time counts towards the share of successes and the rate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    Surely,
    Maybe,
    Never,
}

/// Sorted and disjoint.
#[derive(Default)]
struct Spans(Vec<Interval>);

impl Periods {
    pub fn of(plan: &Plan, load: Interval, journal: &Journal, log: &[LoggedEvent]) -> Periods {
        let during = |is_wanted: fn(&RunEvent) -> bool| {
            log.iter().filter(move |logged| is_wanted(&logged.event)).map(|logged| logged.during)
        };
        let exits = during(|event| matches!(event, RunEvent::Process(ProcessEvent::Exited { .. })));
        let unplanned =
            journal.incidents.iter().map(|incident| Interval { from: incident.at, until: incident.at });
        let recoveries =
            exits.chain(unplanned).map(|it| Interval { until: it.until + plan.store.ready.heal, ..it });
        let account = Account::of(log);
        let (incidents, suspended) = (account.incidents(), account.suspended().within(load));
        let in_incidents = || incidents.iter().map(|incident| incident.during());
        let has_wide_skew = incidents.iter().any(|incident| incident.kind == IncidentKind::WideSkew);
        Periods {
            load,
            windows: windows(plan, load, journal, log),
            faults: Spans::of(journal.injections().filter_map(|injection| injection.window)),
            fault_free: Spans::of(journal.fault_free(load).into_iter()),
            doubtful: Spans::of(
                recoveries.map(|it| widened(it, SLACK)).chain(in_incidents()).chain(suspended),
            ),
            excuses_for_skew: Spans::of(in_incidents().filter(|_| has_wide_skew)),
            skew_slack: 2 * plan.workload.timeout + plan.workload.duration / 1000 + SLACK,
            account,
        }
    }

    pub fn may_be_in_the_load(&self, op: &Op) -> bool {
        let near = around(op, SLACK);
        let is_within = |it: &Interval| it.from.0 <= near.from.0 && near.until.0 <= it.until.0;
        (self.load.from.0..=self.load.until.0).contains(&op.start.0)
            && !self.account.suspended().touching(near).iter().any(is_within)
    }

    /// How long the load lasted, without its suspensions.
    pub fn length(&self) -> Duration {
        self.account.unsuspended().length_within(self.load)
    }

    pub fn has_faults(&self) -> bool {
        !self.faults.0.is_empty()
    }

    pub fn may_be_under_a_fault(&self, op: &Op) -> bool {
        !self.faults.touching(around(op, TICK)).is_empty()
    }

    pub fn may_account_for_skew(&self, op: &Op) -> bool {
        !self
            .excuses_for_skew
            .touching(around(op, self.skew_slack + Duration::from_nanos(op.skew.0)))
            .is_empty()
    }

    /// The indices of the [`windows`](Self::windows) in which an operation that `began` then may lie.
    pub fn windows_touching(&self, began: Interval) -> Range<usize> {
        let Interval { from, until } = widened(began, TICK);
        let first = self.windows.partition_point(|window| window.during.until.0 < from.0);
        first..first + self.windows[first..].partition_point(|window| window.during.from.0 <= until.0)
    }

    pub fn trust(&self, op: &Op) -> Trust {
        // Only a home key's operation has no skew, and its times may be off the timeline.
        let near = around(op, if op.skew.0 == 0 { SLACK } else { TICK });
        match self.fault_free.touching(near) {
            [] => Trust::Never,
            [only] if only.from.0 <= near.from.0 && near.until.0 <= only.until.0 => {
                if self.doubtful.touching(near).is_empty() { Trust::Surely } else { Trust::Maybe }
            }
            _ => Trust::Maybe,
        }
    }

    /// For how long the plan's rate was offered: in all, and at least in time that counts.
    pub fn offered(&self) -> (Duration, Duration) {
        let counted = |it: &Interval| {
            let probing = self.account.probing().length_within(*it);
            it.until.since(it.from).saturating_sub(probing + self.doubtful.within(*it))
        };
        let in_all = self.account.offered().length_within(self.load);
        (in_all, self.fault_free.0.iter().map(counted).sum())
    }
}

/// The load's start and each batch that the store recovered from owe a window before the next batch.
fn windows(plan: &Plan, load: Interval, journal: &Journal, log: &[LoggedEvent]) -> Vec<Window> {
    let (mut heals, mut members) = (Vec::new(), Vec::new());
    for logged in log {
        match &logged.event {
            RunEvent::Service(ServiceEvent::Healed | ServiceEvent::HealedWithinAction) => {
                heals.push(logged.during.from)
            }
            RunEvent::Service(ServiceEvent::Members { nodes, .. }) => {
                members.push((logged.during.from, nodes.clone()))
            }
            _ => {}
        }
    }
    let serving = plan.store.groups().into_iter().filter(|group| group.serves).flat_map(|group| group.nodes);
    members.push((Time(i64::MIN), serving.collect()));
    members.sort_by_key(|(from, _)| from.0);
    heals.sort_by_key(|at| at.0);

    let batches =
        journal.batches().filter(|batch| !matches!(batch.last_to_end().ending, Some(Ending::Skipped(_))));
    let healed =
        |began: Time| heals.get(heals.partition_point(|at| at.0 < began.0)).copied().unwrap_or(began);
    let froms = batches.clone().map(|batch| batch.owes_a_window().then(|| healed(batch.began())));
    let untils = batches.map(|batch| batch.began()).chain([Time(i64::MAX)]);
    let (shards, of_the_plan) = (ShardWrites::of(log), after_each_heal(&plan.workload));
    let window = |(from, until): (Option<Time>, Time)| {
        let during = Interval { from: Time(from?.0.min(until.0)), until };
        let nodes = constant_members(&members, during).into_iter().filter(|_| plan.serves() == Serves::All);
        Some(Window {
            during,
            owed: of_the_plan.iter().copied().chain(nodes.map(Obligation::Node)).collect(),
            lacks_shards: shards.are_missing(during),
        })
    };
    [Some(load.from)].into_iter().chain(froms).zip(untils).filter_map(window).collect()
}

/// The nodes that were members throughout an interval.
fn constant_members(members: &[(Time, Nodes)], during: Interval) -> Nodes {
    let first = members.partition_point(|(from, _)| from.0 <= during.from.0).saturating_sub(1);
    let sets = members[first..].iter().take_while(|(from, _)| from.0 <= during.until.0);
    sets.map(|(_, nodes)| nodes.clone()).reduce(|all, next| &all & &next).unwrap_or_default()
}

fn around(op: &Op, margin: Duration) -> Interval {
    widened(Interval { from: op.start, until: op.start }, margin + Duration::from_nanos(op.skew.0))
}

fn widened(Interval { from, until }: Interval, margin: Duration) -> Interval {
    let nanos = u64::try_from(margin.as_nanos()).unwrap_or(u64::MAX);
    Interval {
        from: Time(from.0.saturating_sub_unsigned(nanos)),
        until: Time(until.0.saturating_add_unsigned(nanos)),
    }
}

impl Spans {
    fn of(intervals: impl Iterator<Item = Interval>) -> Spans {
        let mut all = Vec::from_iter(intervals.filter(|it| it.from.0 <= it.until.0));
        all.sort_by_key(|it| it.from.0);
        all.dedup_by(|next, last| {
            let joins = next.from.0 <= last.until.0;
            last.until.0 = if joins { last.until.0.max(next.until.0) } else { last.until.0 };
            joins
        });
        Spans(all)
    }

    fn touching(&self, interval: Interval) -> &[Interval] {
        let later = &self.0[self.0.partition_point(|it| it.until.0 < interval.from.0)..];
        &later[..later.partition_point(|it| it.from.0 <= interval.until.0)]
    }

    fn within(&self, interval: Interval) -> Duration {
        let part = |it: &Interval| {
            Time(it.until.0.min(interval.until.0)).since(Time(it.from.0.max(interval.from.0)))
        };
        self.touching(interval).iter().map(part).sum()
    }
}
