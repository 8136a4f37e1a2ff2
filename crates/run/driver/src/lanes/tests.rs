use std::collections::VecDeque;

use adapters::Target;
use rand::SeedableRng;

use super::*;

const WORKERS: u32 = 200;
const SICK: NodeId = NodeId(0);

/// Three nodes, which are never really dialled.
fn lanes(workload: &Workload) -> Lanes {
    let Workload { model, keys, timeout, redelivery, .. } = *workload;
    let target = Target {
        revisions: false,
        nodes: vec![([127, 0, 0, 1], 1).into(); 3],
        members: adapters::Members::new((0..3).map(NodeId)),
        model,
        keys,
        timeout,
        redelivery,
    };
    let whole = target.whole(Some(SICK));
    let adapter = adapters::open(&plan::Adapter::Refstore {}, target, None).unwrap();
    Lanes::new(adapter, whole, workload, WORKERS, SmallRng::seed_from_u64(1))
}

#[derive(Default)]
struct Traffic {
    max_held: usize,
    /// The milliseconds at which the sick node was sent a read, and a write.
    reads: Vec<u64>,
    writes: Vec<u64>,
}

/// Five seconds of a read and a write each millisecond. What does not hang is answered at once.
fn traffic(hangs: impl Fn(Intent, u64) -> bool) -> Traffic {
    let workload = Workload::default();
    let (mut lanes, mut held, mut traffic) =
        (lanes(&workload), VecDeque::<Permit>::new(), Traffic::default());
    let began = Instant::now();
    for millisecond in 0..5000 {
        let now = began + Duration::from_millis(millisecond);
        while let Some(permit) = held.pop_front_if(|permit| now - permit.granted >= workload.timeout) {
            lanes.release(permit, false, now);
        }
        lanes.review(now);
        for (intent, sent) in [(Intent::Read, &mut traffic.reads), (Intent::Write, &mut traffic.writes)] {
            let permit = lanes.any(Key(0), intent, now).expect("the other nodes are well");
            sent.extend((permit.lane.node == SICK).then_some(millisecond));
            if permit.lane.node == SICK && hangs(intent, millisecond) {
                held.push_back(permit);
            } else {
                lanes.release(permit, true, now);
            }
        }
        traffic.max_held = traffic.max_held.max(held.len());
    }
    traffic
}

#[test]
fn a_frozen_node_is_never_long_without_a_fresh_read_and_never_holds_all_the_workers() {
    let Traffic { max_held, reads, .. } = traffic(|_, _| true);
    let longest_gap = reads.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    println!("held {max_held} of {WORKERS} workers at most; went {longest_gap} ms at most without a read");
    assert!(max_held < WORKERS as usize * 4 / 5);
    assert!(longest_gap < 100 && reads.last() > Some(&4900));
}

#[test]
fn a_node_that_freezes_as_a_backlog_is_sent_leaves_workers_for_the_others() {
    for backlog in [250, 500] {
        let (mut lanes, began, mut held) = (lanes(&Workload::default()), Instant::now(), 0);
        for millisecond in 0..Workload::default().timeout.as_millis() as u64 {
            let now = began + Duration::from_millis(millisecond);
            lanes.review(now);
            for _ in 0..if millisecond == 0 { backlog } else { 2 } {
                match lanes.any(Key(0), Intent::Write, now).expect("the other nodes are well") {
                    permit if permit.lane.node == SICK => held += 1,
                    permit => lanes.release(permit, true, now),
                }
            }
        }
        assert!(held < WORKERS, "{held} workers are held after a backlog of {backlog}");
        let later = began + Workload::default().timeout;
        assert!(lanes.only(SICK, Key(0), Intent::Read, later).is_some(), "it may still answer reads");
    }
}

#[test]
fn the_only_node_that_answers_may_have_every_worker() {
    let (mut lanes, now) = (lanes(&Workload::default()), Instant::now());
    let permit = lanes.only(NodeId(1), Key(0), Intent::Write, now).unwrap();
    lanes.release(permit, true, now);
    assert!((0..WORKERS).all(|_| lanes.only(NodeId(1), Key(0), Intent::Write, now).is_some()));
}

#[test]
fn a_node_that_hangs_on_writes_keeps_its_whole_share_of_reads() {
    let Traffic { reads, writes, .. } = traffic(|intent, _| intent == Intent::Write);
    assert!(reads.len() > 2400 && writes.len() < 600, "{} and {}", reads.len(), writes.len());
}

#[test]
fn one_answer_restores_a_node_although_older_requests_are_still_timing_out() {
    let Traffic { reads, .. } = traffic(|_, millisecond| millisecond < 2000);
    assert!(reads.iter().filter(|at| (2100..3000).contains(*at)).count() > 430);
}

#[test]
fn probes_keep_their_pace_although_operations_are_drawn_only_a_little_faster() {
    let workload = Workload::default();
    let (mut lanes, began) = (lanes(&workload), Instant::now());
    let gap = workload.timeout / (WORKERS / 2);
    let draws = (0..140).map(|draw| began + gap * draw * 7 / 10);
    let granted = draws.filter(|&now| {
        lanes.review(now);
        lanes.only(SICK, Key(0), Intent::Write, now).is_some()
    });
    assert!((95..=105).contains(&granted.count()));
}

#[test]
fn a_retry_never_takes_a_probe() {
    let (mut lanes, began) = (lanes(&Workload::default()), Instant::now());
    let permit = lanes.only(SICK, Key(0), Intent::Read, began).unwrap();
    lanes.release(permit, false, began);
    for _ in 0..100 {
        assert_ne!(lanes.healthy(Key(0), Intent::Read, began + RETRY).unwrap().lane.node, SICK);
    }
}

#[test]
fn a_request_that_failed_at_one_node_goes_to_another() {
    let (mut lanes, now) = (lanes(&Workload::default()), Instant::now());
    for _ in 0..100 {
        assert_ne!(lanes.another(SICK, Key(0), Intent::Read, now).unwrap().lane.node, SICK);
    }
}

#[test]
fn a_lane_that_falls_silent_and_answers_again_is_one_disruption_and_one_recovery() {
    let (mut lanes, began) = (lanes(&Workload::default()), Instant::now());
    let permit = lanes.only(SICK, Key(0), Intent::Write, began).unwrap();
    (0..500).for_each(|millisecond| lanes.review(began + Duration::from_millis(millisecond)));
    let later = began + Duration::from_millis(500);
    let read = lanes.only(SICK, Key(0), Intent::Read, later).unwrap();
    assert!(lanes.is_in_doubt(read), "a leader that is cut off may still answer reads");
    lanes.release(permit, true, later);
    let changes: Vec<_> = std::iter::from_fn(|| lanes.take_change()).collect();
    assert_eq!(
        changes,
        [Change::Disrupted(began), Change::Recovered(Replica { node: SICK, shard: 0, leads: true })]
    );
    assert!(!lanes.is_in_doubt(read));
}

#[test]
fn the_latest_tries_of_each_node_are_reported_and_so_is_one_that_hangs() {
    let (mut lanes, start, limit) = (lanes(&Workload::default()), Instant::now(), Duration::from_secs(4));
    let at = |millis| start + Duration::from_millis(millis);
    for millis in 0..10 {
        let permit = lanes.only(NodeId(1), Key(0), Intent::Read, at(millis)).unwrap();
        lanes.release(permit, true, at(millis));
    }
    lanes.only(SICK, Key(0), Intent::Write, start).unwrap();
    let write = |hangs| Tries { node: SICK, observes: false, issued: vec![start], hangs };
    let reads =
        Tries { node: NodeId(1), observes: true, issued: (4..10).rev().map(at).collect(), hangs: false };
    assert_eq!(lanes.tries(limit, at(900)), [write(false), reads.clone()]);
    assert_eq!(lanes.tries(limit, at(1100)), [write(true), reads]);
}

#[test]
fn a_lane_hangs_for_as_long_as_an_old_request_does_although_probes_follow() {
    let (mut lanes, start, limit) = (lanes(&Workload::default()), Instant::now(), Duration::from_secs(4));
    let at = |millis| start + Duration::from_millis(millis);
    let first = lanes.only(SICK, Key(0), Intent::Write, start).unwrap();
    lanes.only(SICK, Key(0), Intent::Write, at(1050)).unwrap();
    assert!(lanes.tries(limit, at(1100))[0].hangs);
    lanes.release(first, false, at(1100));
    assert!(!lanes.tries(limit, at(1100))[0].hangs);
}

#[test]
fn a_waiting_key_is_reported_with_the_tries_of_its_own_shard_and_kind() {
    use crate::served::{Served, Waiting};

    let (mut lanes, start, limit) = (lanes(&Workload::default()), Instant::now(), Duration::from_secs(4));
    let at = |millis| start + Duration::from_millis(millis);
    lanes.only(SICK, Key(7), Intent::Write, start).unwrap();
    lanes.only(SICK, Key(8), Intent::Read, at(500)).unwrap();
    lanes.grant(LaneId { node: SICK, observes: false, shard: 1 }, at(1000)).unwrap();
    let waiting = |key| Some(Waiting { key: Key(key), since: start, may_be_chance: false });
    let mut served = Served::default();
    served.expect(&lanes, waiting(7), waiting(8), Default::default(), limit, at(1100));
    let tries = |observes, sent, hangs| Tries { node: SICK, observes, issued: vec![sent], hangs };
    assert_eq!(served.key_tries, [(7, tries(false, start, true)), (8, tries(true, at(500), false))]);
}
