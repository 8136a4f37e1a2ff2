//! Finds out whether the store is to blame, once the final reads or the drain have been given up.
//!
//! The cause may also be a driver that stalled, was cut off or has a broken client, and `final_reads_timeout` may be
//! shorter than the store's limit. So the drivers replace their clients, and the reads are made again until some request
//! has failed for all of `store.ready.heal`. If they succeed instead, the run stays invalid.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use driver::Unanswered;
use futures::future::try_join_all;
use history::{Interval, Time};
use results::StoreFailureKind;
use results::journal::{Nodes, names};
use tracing::info;

use crate::placement::{RoleInstance, Slot};
use crate::run::Run;

const LIST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after a node's outage has begun the nemesis may journal it, unless the nemesis is being replaced.
const DETECTION_TIME: Duration = Duration::from_secs(10);
/// How often the store's limit is run, if the nemesis is replaced each time.
const MAX_LIMITS: usize = 3;

impl Run {
    /// Has the nemesis journal a store failure if there is one. Returns true if it restarted nodes instead, and the reads
    /// are to begin again.
    pub(crate) async fn investigate(&self, since: Time) -> Result<bool> {
        if self.list_unanswered().await.is_empty() {
            return Ok(false);
        }
        for _ in 0..MAX_LIMITS {
            let watcher = self.roles.live.borrow().get(&Slot::NEMESIS).map(|role| role.instance.clone());
            match self.retry_and_report(since).await? {
                // A nemesis that took over meanwhile has not watched the store's machines for the whole limit.
                Some((judge, false)) if Some(&judge) != watcher.as_ref() => {}
                reply => return Ok(reply.is_some_and(|(_, has_restarted)| has_restarted)),
            }
        }
        Ok(false)
    }

    /// Whether the journal already rules out a pass, and accounts for requests that keep failing.
    pub(crate) async fn has_missed_a_recovery(&self) -> Result<bool> {
        let journal = nemesis::read_journal(&self.store).await?;
        Ok(journal.unserved.is_some()
            || journal.given_up.is_some()
            || journal.store_failures().any(|failure| failure.kind == StoreFailureKind::NoRecovery))
    }

    /// Returns the nemesis that was told of a request that failed throughout the limit, if any did, and its reply.
    async fn retry_and_report(&self, since: Time) -> Result<Option<(RoleInstance, bool)>> {
        if self.has_missed_a_recovery().await? {
            return Ok(None);
        }
        let plan = &self.run_spec.plan;
        let limit = plan.store.ready.heal;
        info!("some requests keep failing, and are tried with new clients for {limit:?}");
        let from = self.stamp().await?;
        let reconnect = |slot| self.roles.ask(slot, &driver::Reconnect, ROLE_FAILOVER_TIMEOUT);
        try_join_all(Slot::all(RoleKind::Driver, plan).map(reconnect)).await?;
        // Two more, since a key may move to another driver, and a driver may stall.
        for _ in 0..limit.div_duration_f64(plan.tester.final_reads_timeout).ceil() as u64 + 2 {
            if self.read_everything(since).await.is_ok() {
                break;
            }
            let mut requests = self.list_unanswered().await;
            if requests.is_empty() {
                break;
            }
            name_sole_keys(&mut requests);
            requests.retain(|request| request.lasted >= limit && !request.may_be_chance);
            if let Some((what, nodes)) = describe(&requests) {
                let during = Interval { from, until: self.stamp().await? };
                let report = nemesis::ReportUnanswered { what, nodes, during };
                let timeout = nemesis::finish_timeout(plan) + ROLE_FAILOVER_TIMEOUT;
                return self.roles.ask(Slot::NEMESIS, &report, timeout).await.map(Some);
            }
        }
        Ok(None)
    }

    /// Fails if a request succeeded only after the store's limit, for longer than outages and restarts account for.
    /// The store is not blamed, since nobody checked the client and its network meanwhile.
    pub(crate) async fn require_timely_answers(&self, healed: Time) -> Result<()> {
        let limit = self.run_spec.plan.store.ready.heal;
        let lists = self.roles.poll(RoleKind::Driver, &driver::ListUnanswered, LIST_TIMEOUT).await;
        let mut late: Vec<_> = lists.iter().filter_map(|(_, list)| list.slowest.clone()).collect();
        for slot in Slot::all(RoleKind::Driver, &self.run_spec.plan) {
            if lists.iter().all(|(driver, _)| driver.slot != slot) {
                late.extend(driver::read_longest_wait(&self.store, slot.index).await?);
            }
        }
        let slowest = late.into_iter().max_by_key(|request| request.lasted);
        let Some(Unanswered { kind, key, lasted, .. }) = slowest.filter(|request| request.lasted >= limit)
        else {
            return Ok(());
        };
        let incidents = nemesis::read_journal(&self.store).await?.incidents;
        let is_first = self.roles.live.borrow().get(&Slot::NEMESIS).is_some_and(|it| it.instance.number == 0);
        let detection = if is_first { DETECTION_TIME } else { ROLE_FAILOVER_TIMEOUT };
        ensure!(
            lasted
                < longest_excused_wait(
                    incidents.iter().map(|incident| incident.at),
                    healed,
                    limit,
                    detection
                ),
            "after the load, a {kind}{} succeeded only after it had failed or waited for {lasted:.0?}, and the limit is {limit:?} \
             (store.ready.heal)",
            of(key)
        );
        Ok(())
    }

    /// Leaves out any kind of request that has never succeeded, since then the plan or the adapter may be wrong.
    async fn list_unanswered(&self) -> Vec<Unanswered> {
        let lists = self.roles.poll(RoleKind::Driver, &driver::ListUnanswered, LIST_TIMEOUT).await;
        let served: BTreeSet<_> = lists.iter().flat_map(|(_, list)| list.served_kinds.clone()).collect();
        let requests = lists.into_iter().flat_map(|(_, list)| list.requests);
        requests.filter(|request| served.contains(&request.kind)).collect()
    }
}

/// The longest wait that the `incidents` since the store was `healed` account for. It may have begun a `limit` before the
/// `detection` of the first did. The last is followed by a limit for the tester to bring the node back, and one for the store.
fn longest_excused_wait(
    incidents: impl Iterator<Item = Time> + Clone,
    healed: Time,
    limit: Duration,
    detection: Duration,
) -> Duration {
    let times = incidents.map(|at| at.0).filter(|at| *at >= healed.0);
    let Some((first, last)) = times.clone().min().zip(times.max()) else { return Duration::ZERO };
    let before_first = Time(first).since(healed).min(limit + detection);
    before_first + Time(last).since(Time(first)) + 2 * limit
}

/// Gives a kind of request that has failed for every key the name of that key, if only one is failing. Each of a group's
/// parts is timed alone, so none of them may have failed for as long.
fn name_sole_keys(requests: &mut [Unanswered]) {
    for index in 0..requests.len() {
        let alike = requests.iter().filter(|other| other.kind == requests[index].kind);
        let keys: BTreeSet<_> = alike.filter_map(|other| other.key).collect();
        if keys.len() == 1 {
            requests[index].key = keys.first().copied();
        }
    }
}

/// Names one of the `requests`, with a key if any has one, and the nodes at which that request failed.
fn describe(requests: &[Unanswered]) -> Option<(String, Nodes)> {
    let Unanswered { kind, key, .. } =
        requests.iter().min_by_key(|request| (request.key.is_none(), request.key))?;
    let alike = requests.iter().filter(|other| (&other.kind, &other.key) == (kind, key));
    let nodes: Nodes = alike.filter_map(|request| request.node).collect();
    let on = if nodes.is_empty() { String::new() } else { format!(" on {}", names(&nodes).join(" ")) };
    Some((format!("no {kind}{} succeeded{on}", of(*key)), nodes))
}

fn of(key: Option<u64>) -> String {
    key.map(|key| format!(" of {}", record::key_name(key))).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In seconds, with a limit of 4 s and a heal at 100 s.
    fn excused(incidents: &[u64]) -> u64 {
        let at = |second| Time(0) + Duration::from_secs(second);
        longest_excused_wait(
            incidents.iter().copied().map(at),
            at(100),
            Duration::from_secs(4),
            DETECTION_TIME,
        )
        .as_secs()
    }

    #[test]
    fn an_incident_begins_the_limit_again_and_excuses_no_longer_wait() {
        assert_eq!([excused(&[50]), excused(&[50, 103, 108]), excused(&[5000, 5600])], [0, 16, 622]);
    }

    /// A read fails from the heal on, for 25 s. A node is silent from 16 s to 24 s.
    #[test]
    fn known_bug_d_761_an_incident_does_not_excuse_a_wait_that_began_four_limits_before_it() {
        assert!(excused(&[119, 124]) <= 25);
    }

    #[test]
    fn a_kind_of_request_that_fails_for_only_one_key_is_named_by_it() {
        for (failing, named) in [([1, 1], Some(1)), ([1, 2], None)] {
            let (node, lasted) = (None, Duration::ZERO);
            let poll = |key| Unanswered { kind: "poll".into(), key, node, lasted, may_be_chance: false };
            let mut requests = [None, Some(failing[0]), Some(failing[1])].map(poll);
            name_sole_keys(&mut requests);
            assert_eq!(requests[0].key, named);
        }
    }
}
