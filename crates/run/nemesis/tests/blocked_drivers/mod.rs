//! A driver whose workers are all held by requests that hang, so that it sends nothing for a whole limit, or one
//! whose lanes with such requests wait that long for a probe.

use std::time::Duration;

use history::{NodeId, Time};
use nemesis::{Cluster, DriverReport, Tries};
use sandbox::Action;
use tokio::time::sleep;

use super::{Run, failures, script, served, step};

const N1: NodeId = NodeId(0);
const N2: NodeId = NodeId(1);
const NEVER: u32 = u32::MAX;
const BLAMED: (usize, bool) = (1, false);
const IN_DOUBT: (usize, bool) = (0, true);

/// What follows the second of two pauses, with a limit of 6 s. The times are in ticks of 100 ms from that pause.
#[derive(Clone, Copy, Debug)]
struct Case {
    timeout_seconds: u64,
    /// Whether another driver is served throughout.
    has_other_driver: bool,
    /// Until when a key of that other driver fails.
    other_key_fails_until: u32,
    /// From then until it is `freed`, the driver sends nothing.
    blocked: u32,
    freed: u32,
    /// Whether it still sends reads meanwhile, which succeed. Only its writes then wait, for their lane's next probe.
    still_reads: bool,
    /// Whether it still sends writes to another node meanwhile, which refuses them as a follower would.
    asks_a_follower: bool,
    /// Whether its requests are all that a node gets, while its keys are served by another.
    only_a_node_waits: bool,
    /// When the driver's key is served again.
    served: u32,
    failover: u32,
}

const LOST_REQUESTS: Case = Case {
    timeout_seconds: 16,
    has_other_driver: true,
    other_key_fails_until: 0,
    blocked: 0,
    freed: 160,
    still_reads: false,
    asks_a_follower: false,
    only_a_node_waits: false,
    served: 162,
    failover: NEVER,
};

/// The number of store failures, and whether the store is in doubt.
async fn outcome(case: Case) -> (usize, bool) {
    let second = script("", &step(0, 20, "pause = 'n1'")) + "start = '20s'";
    let mut run = Run::new(&(script("", &step(0, 20, "pause = 'n2'")) + &second)).await;
    (run.plan.store.ready.heal, run.load.end) = (Duration::from_secs(6), Time(0) + Duration::from_secs(21));
    run.plan.workload.timeout = Duration::from_secs(case.timeout_seconds);
    let before = Time(0) + Duration::from_secs(20);
    (run.report.reads, run.report.writes) = (vec![before], vec![before]);
    let mut nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Pause).len() == 2).await;
    let mut last_send = before;
    for tick in 0..400 {
        if tick == case.failover {
            drop(nemesis);
            nemesis = run.start_nemesis().await;
        }
        let now = run.model.now().latest;
        if !(case.blocked..case.freed).contains(&tick) {
            last_send = now;
        }
        let (is_waiting, other_is_waiting) = (tick < case.served, tick < case.other_key_fails_until);
        let has_successes = case.has_other_driver || !is_waiting;
        let success = if has_successes { now } else { before };
        let tries = |sent, hangs| Tries { node: N1, observes: false, issued: vec![sent; 6], hangs };
        let refused = case.asks_a_follower.then(|| Tries { node: N2, ..tries(now, false) });
        let own = refused.into_iter().chain([tries(last_send, is_waiting)]);
        let key_tries = own.clone().filter(|_| is_waiting).map(|it| (7, it));
        let key_tries = key_tries.chain(other_is_waiting.then(|| (8, tries(now, false))));
        let keys = [is_waiting.then_some((7, before)), other_is_waiting.then_some((8, before))];
        let others = case.has_other_driver.then(|| tries(now, false));
        let reads = case.still_reads.then(|| Tries { observes: true, ..tries(now, false) });
        let report = DriverReport {
            nodes: vec![(N1, Some(success))],
            unserved_keys: keys.into_iter().flatten().collect(),
            tries: others.into_iter().chain(reads).chain(own).collect(),
            key_tries: key_tries.collect(),
            has_successes,
            ..served(success, success)
        };
        nemesis.nemesis.note_report(match case.only_a_node_waits {
            false => report,
            true => DriverReport {
                nodes: vec![(N1, Some(if is_waiting { before } else { now })), (N2, Some(now))],
                tries: vec![tries(last_send, is_waiting), Tries { node: N2, ..tries(now, false) }],
                has_successes: true,
                ..served(now, now)
            },
        });
        sleep(Duration::from_millis(100)).await;
    }
    let journal = run.run_to_end(nemesis).await;
    (failures(&journal).len(), journal.unserved.is_some())
}

/// Asserts the outcome both with and without another driver.
async fn assert_outcome(case: Case, expected: (usize, bool)) {
    for case in [case, Case { has_other_driver: false, ..case }] {
        assert_eq!(outcome(case).await, expected, "{case:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_not_asked_within_its_limit_is_neither_blamed_nor_passed() {
    assert_outcome(LOST_REQUESTS, IN_DOUBT).await;
    assert_outcome(Case { freed: 80, served: 80, ..LOST_REQUESTS }, IN_DOUBT).await;
    for failover in [30, 80, 161] {
        assert_outcome(Case { failover, ..LOST_REQUESTS }, IN_DOUBT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_asked_and_serves_within_its_limit_passes() {
    assert_outcome(Case { freed: 50, served: 52, ..LOST_REQUESTS }, (0, false)).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_misses_a_limit_after_the_lost_requests_have_ended_is_blamed() {
    for (freed, served) in [(160, NEVER), (160, 230), (NEVER, NEVER)] {
        assert_outcome(Case { freed, served, ..LOST_REQUESTS }, BLAMED).await;
    }
    let dead = Case { has_other_driver: false, served: NEVER, failover: 100, ..LOST_REQUESTS };
    assert_eq!(outcome(dead).await, BLAMED);
}

#[tokio::test(start_paused = true)]
async fn requests_that_hang_although_they_were_sent_after_the_heal_are_no_excuse() {
    assert_outcome(Case { blocked: 5, ..LOST_REQUESTS }, BLAMED).await;
}

#[tokio::test(start_paused = true)]
async fn a_blocked_driver_does_not_excuse_the_key_of_another() {
    assert_eq!(outcome(Case { other_key_fails_until: 80, ..LOST_REQUESTS }).await, BLAMED);
}

#[tokio::test(start_paused = true)]
async fn no_driver_counts_as_blocked_if_the_timeout_is_under_the_limit() {
    assert_outcome(Case { timeout_seconds: 5, freed: 80, served: 80, ..LOST_REQUESTS }, BLAMED).await;
}

/// With 4 workers, a silent lane's next probe is due after half of the timeout.
#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_while_a_drivers_writes_wait_for_a_probe_and_its_reads_go_on() {
    assert_outcome(Case { still_reads: true, freed: 80, served: 80, ..LOST_REQUESTS }, IN_DOUBT).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_while_the_writes_to_its_leader_wait_for_a_probe_and_a_follower_refuses() {
    assert_outcome(Case { asks_a_follower: true, freed: 80, served: 80, ..LOST_REQUESTS }, IN_DOUBT).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_blamed_while_it_waits_for_a_probe_and_the_others_serve() {
    for (freed, served) in [(80, 80), (60, 62)] {
        assert_eq!(outcome(Case { only_a_node_waits: true, freed, served, ..LOST_REQUESTS }).await, IN_DOUBT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_probe_excuses_the_store_for_one_more_limit_only() {
    for case in [
        Case { still_reads: true, ..LOST_REQUESTS },
        Case { asks_a_follower: true, ..LOST_REQUESTS },
        Case { only_a_node_waits: true, ..LOST_REQUESTS },
    ] {
        assert_outcome(Case { freed: 50, served: 52, ..case }, (0, false)).await;
        assert_outcome(Case { freed: 4, served: 90, ..case }, BLAMED).await;
        for (freed, served) in [(80, 160), (80, NEVER), (NEVER, NEVER)] {
            assert_outcome(Case { freed, served, ..case }, BLAMED).await;
        }
    }
}

/// The driver is freed as the successor's limit ends, and the store answers 200 ms later.
#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_if_a_driver_is_freed_as_a_successors_limit_ends() {
    assert_outcome(Case { failover: 100, ..LOST_REQUESTS }, IN_DOUBT).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_if_a_driver_is_freed_as_the_limit_ends() {
    assert_outcome(Case { freed: 60, served: 62, ..LOST_REQUESTS }, IN_DOUBT).await;
}

#[tokio::test(start_paused = true)]
async fn a_driver_that_was_freed_late_excuses_the_store_for_one_more_limit_only() {
    assert_outcome(Case { freed: 40, served: 90, ..LOST_REQUESTS }, IN_DOUBT).await;
    assert_outcome(Case { freed: 40, served: 130, ..LOST_REQUESTS }, BLAMED).await;
}

#[tokio::test(start_paused = true)]
async fn a_timeout_that_is_just_under_the_limit_can_free_a_driver_too_late() {
    assert_outcome(Case { timeout_seconds: 5, freed: 50, served: 65, ..LOST_REQUESTS }, IN_DOUBT).await;
}

#[tokio::test(start_paused = true)]
async fn a_driver_that_was_freed_at_once_is_no_excuse() {
    assert_outcome(Case { freed: 4, served: 90, ..LOST_REQUESTS }, BLAMED).await;
}

#[tokio::test(start_paused = true)]
async fn a_driver_that_was_freed_late_does_not_excuse_the_key_of_another() {
    assert_eq!(outcome(Case { freed: 50, other_key_fails_until: 80, ..LOST_REQUESTS }).await, BLAMED);
}
