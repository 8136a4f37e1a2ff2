//! Did the store recover from each fault within `store.objectives.recovery`?
//!
//! A recovery lasts from a heal until the store is ready and has taken a write that began after the heal. Each node's turn
//! in a rolling action ends in such a heal, and so does a script's step that leaves no fault in force.
//! The record's operations give the time. The nemesis may be late to ask, so a
//! late yes to its readiness check counts only as far as a no, or a node that served nothing, bears it out.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, Time};
use plan::Serves;
use results::event_log::{HealthEvent, ReplyEvent, RunEvent};
use results::journal::{Injection, Nodes};
use results::{StoreFailure, StoreFailureKind};

use super::MIN_PROBES;
use super::node_delays::NodeDelays;
use super::objectives::{Shortfall, not_attributed, relay_lags};
use super::services::Services;
use super::slews::Slews;
use super::windows::{End, Owes, Window, Windows};
use crate::attribution::Excuse;
use crate::{Analysis, Facts, Obligation, Wait};
use results::spans::{Spans, earlier, later, length};

/// The longest recovery that is the store's doing, or else the longest in doubt. Each that starvation explains, and that was
/// `tried_again`, gets a note instead.
pub(super) fn recoveries(
    facts: &Facts,
    excuses: &[Excuse],
    limit: Duration,
    analysis: &Analysis,
    tried_again: &mut Vec<String>,
) -> Shortfall {
    let (windows, nodes) = (&Windows::of(facts), Nodes::from_iter(facts.plan.store.node_ids()));
    let answers = &analysis.service.waits[analysis.service.waits.len().saturating_sub(windows.waits.len())..];
    let services = &Services::new(facts, windows, answers);
    let (relay_lags, client_lags): (Spans, _) = (relay_lags(facts).collect(), &client_lags(facts));
    let (slews, starvation) = (&Slews::of(facts), facts.starvation());
    let node_delays = NodeDelays::of(&facts.log);
    let crashes = Vec::from_iter(facts.timeline().unaccounted().map(|exit| exit.during));
    let healed = &windows.all[..windows.all.partition_point(|window| window.owes != Owes::Keys)];
    let recoveries = healed.chunk_by(|window, _| matches!(window.end, End::Restart { .. }));
    // A restart continues the recovery before it, and a store that had recovered must recover from the restart too.
    let late =
        recoveries.flat_map(|parts| (0..parts.len()).map(|first| &parts[first..])).filter_map(|parts| {
            let healed = parts[0].during.from;
            let fault = facts.journal.faults_before(healed)?;
            // A crash is reported as such, and the recovery that it has delayed is no second failure.
            if crashes.iter().any(|crash| healed.0 <= crash.until.0 && crash.from.0 <= (healed + limit).0) {
                return None;
            }
            let recovery = Recovery { facts, windows, answers, services, slews, client_lags, parts, healed, limit };
            let delays = [recovery.first_write(), recovery.readiness()].into_iter().flatten();
            let overdue = delays.filter(|delay| recovery.is_late(delay.until));
            let whole = Interval { from: healed, until: overdue.clone().map(|it| it.until).reduce(later)? };
            if starvation.counted(whole) <= limit
                && node_delays.as_ref().is_some_and(|delays| was_tried_again(facts, delays, whole, limit))
            {
                tried_again.push(format!(
                    "Tried again, since a machine was starved of CPU time: the store took {:.1?} to recover after {fault}, \
                     and store.objectives allows {limit:?}.",
                    length(whole)
                ));
                return None;
            }
            let Delay { until, was_asked } = overdue.max_by_key(|delay| (delay.was_asked, delay.until.0))?;
            let during = Interval { from: healed, until };
            let evidence = format!(
                "the store took {:.1?} to recover, and store.objectives allows {limit:?}",
                length(during)
            );
            let doubt = match excuses.iter().find(|excuse| excuse.covers_wait(&nodes, during)) {
                Some(excuse) => Some(excuse.why.as_str()),
                None if length(during) - relay_lags.length_within(during) <= limit => {
                    Some("an agent that relays the nodes' packets stood still")
                }
                None if starvation.touches(during) && starvation.counted(during) <= limit => {
                    Some("a machine was starved of CPU time")
                }
                None => (!was_asked).then_some("the tester was not asking the store as its limit ended"),
            };
            let episode = facts.journal.episodes.iter().rfind(|episode| episode.began.0 <= healed.0)?;
            let shortfall = match doubt {
                // A void episode earns nothing, and its retry is timed.
                Some(_) if !was_asked && !episode.stands() => return None,
                Some(doubt) => Err(not_attributed(doubt, &evidence)),
                None => Ok(StoreFailure {
                    after_fault: Some(fault),
                    ..StoreFailure::new(StoreFailureKind::SlowRecovery, nodes.clone(), during, evidence)
                }),
            };
            Some((length(during), shortfall))
        });
    late.max_by_key(|(lasted, shortfall)| (shortfall.is_ok(), *lasted)).map(|(_, shortfall)| shortfall)
}

/// Whether the episode before a late `recovery` was voided for starvation, and each node that it disturbed waited for a
/// processor for as long as the recovery was late.
fn was_tried_again(facts: &Facts, delays: &NodeDelays, recovery: Interval, limit: Duration) -> bool {
    let episode = facts.journal.episodes.iter().rfind(|episode| episode.began.0 <= recovery.from.0);
    let repeated = episode.filter(|episode| episode.was_starved && episode.voided_at().is_some());
    let nodes: Nodes = repeated.into_iter().flat_map(|it| &it.faults).flat_map(Injection::affected).collect();
    !nodes.is_empty() && nodes.into_iter().all(|node| delays.undelayed(node, recovery) <= limit)
}

/// When a driver or its adapter did not work. A call that an adapter leaves unanswered may be waiting for the store.
fn client_lags(facts: &Facts) -> Spans {
    let is_lag = |event: &RunEvent| match event {
        RunEvent::Reply(ReplyEvent::Unanswered { .. }) => false,
        RunEvent::Reply(event) => event.client_failure().is_some(),
        event => *event == RunEvent::Health(HealthEvent::DriverLagged),
    };
    facts.log.iter().filter(|logged| is_lag(&logged.event)).map(|logged| logged.during).collect()
}

struct Recovery<'a> {
    facts: &'a Facts,
    windows: &'a Windows,
    answers: &'a [BTreeMap<Obligation, Wait>],
    services: &'a Services<'a>,
    slews: &'a Slews,
    client_lags: &'a Spans,
    /// The window that the heal opened, and those that follow its restarts after a disk fault.
    parts: &'a [Window],
    healed: Time,
    limit: Duration,
}

/// For how long the store lacked one sign of its recovery.
#[derive(Clone, Copy)]
struct Delay {
    until: Time,
    /// Whether the store was being asked for that sign as the limit ended.
    was_asked: bool,
}

impl Recovery<'_> {
    fn is_late(&self, time: Time) -> bool {
        let recovery = Interval { from: self.healed, until: time };
        length(recovery) > self.limit && length(recovery) > self.limit + self.slews.lost_within(recovery)
    }

    fn first_write(&self) -> Option<Delay> {
        let write = self.first_success(Obligation::Writes)?;
        // A group model's workload may have to read before it can write, so a store that holds its reads is asked for none.
        let read = self.facts.plan.workload.model.group().and_then(|_| self.first_success(Obligation::Reads));
        Some(Delay {
            was_asked: write.was_asked || read.is_some_and(|it| it.was_asked && self.is_late(it.until)),
            ..write
        })
    }

    /// `None` if the load had ended by the heal.
    fn first_success(&self, service: Obligation) -> Option<Delay> {
        let (mut until, mut ages) = (None, Vec::new());
        for index in self.parts.iter().filter_map(|window| window.since_heal) {
            let answer = self.answers.get(index).and_then(|services| services.get(&service));
            ages.extend(answer.iter().flat_map(|wait| &wait.attempts).map(|sent| sent.since(self.healed)));
            // A success at the wait's edge may be from before the heal.
            let success = answer.and_then(|wait| wait.first_success);
            until = Some(success.unwrap_or(self.windows.waits[index].until));
            if success.is_some() {
                break;
            }
        }
        let (until, late) = (until?, self.limit - self.limit / 10);
        let in_time = ages.partition_point(|&age| age <= self.limit);
        let was_asked_in_time = in_time >= MIN_PROBES as usize && ages[in_time - 1] >= late;
        // With few workers, the drivers can free one for a new write only once the limit is over. A store that had
        // recovered by then would not leave two such writes, and every other, without a success for a whole limit more.
        let went_unserved = |&&age: &&Duration| age >= late && age + self.limit <= until.since(self.healed);
        let was_asked_later =
            ages.len() >= MIN_PROBES as usize && ages.iter().filter(went_unserved).count() >= 2;
        // A request that waits in a client has not reached the store.
        let wait = Interval { from: self.healed, until };
        let were_clients_late = length(wait) - self.client_lags.length_within(wait) <= self.limit;
        Some(Delay { until, was_asked: (was_asked_in_time || was_asked_later) && !were_clients_late })
    }

    fn readiness(&self) -> Option<Delay> {
        let unready = self.parts.iter().take_while(|window| window.ready.is_none()).count();
        let ready = self.parts.get(unready).and_then(|window| window.ready);
        let checks = self.parts.iter().take(unready + 1).filter_map(|window| window.readiness.first());
        let refused = checks.filter_map(|wait| Some(wait.refusal.as_ref()?.0)).reduce(later);
        if let Some(refused) = refused.filter(|at| self.is_late(*at)) {
            return Some(Delay { until: ready.unwrap_or(refused), was_asked: true });
        }
        let ready = ready.filter(|at| self.is_late(*at))?;
        if !self.is_late(self.facts.load?.end?) {
            // No operation shows how the store was as its limit ended.
            return Some(Delay { until: ready, was_asked: false });
        }
        let members = self.services.members_at(ready, self.healed);
        let owing =
            members.filter(|(_, joined)| *joined == self.healed && self.facts.plan.serves() == Serves::All);
        let delays = owing.filter_map(|(node, _)| self.first_success(Obligation::Node(node)));
        let slowest = delays.max_by_key(|delay| delay.until.0)?;
        Some(Delay { until: earlier(slowest.until, ready), ..slowest })
    }
}
