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
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery,
    };
    let whole = target.whole(Some(SICK));
    let adapter = adapters::open(&plan::Adapter::Refstore { multiplex: None }, target, None).unwrap();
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
                    permit => _ = lanes.release(permit, true, now),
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
        [Change::Disrupted(SICK, began), Change::Recovered(Replica { node: SICK, shard: 0, leads: true })]
    );
    assert!(!lanes.is_in_doubt(read));
}

#[test]
fn while_the_load_is_paused_the_nodes_take_turns_and_one_that_hangs_is_passed_over() {
    let (mut lanes, start) = (lanes(&Workload::default()), Instant::now());
    let hanging = lanes.regardless(Some(SICK), Key(0), Intent::Write, start);
    let mut asked = BTreeSet::new();
    for now in (1..10).map(|tick| start + Duration::from_millis(tick)) {
        let permit = lanes.regardless(None, Key(0), Intent::Write, now);
        asked.insert(permit.lane.node);
        lanes.release(permit, false, now);
    }
    assert_eq!(asked.len(), lanes.members().len() - 1);
    assert!(!asked.contains(&hanging.lane.node));
    assert_eq!(lanes.in_flight(), 1);
}

#[test]
fn once_one_lane_of_a_shard_that_hung_answers_each_other_gets_one_probe_at_once() {
    let (mut lanes, began) = (lanes(&Workload::default()), Instant::now());
    let send = |lanes: &mut Lanes, node, millis| {
        lanes.only(NodeId(node), Key(0), Intent::Write, began + Duration::from_millis(millis))
    };
    let [first, _] = [1, 2].map(|node| send(&mut lanes, node, 0).unwrap());
    let elected = began + Duration::from_millis(500);
    lanes.review(elected);
    while send(&mut lanes, 2, 500).is_some() {}
    lanes.release(first, true, elected);
    assert!(send(&mut lanes, 2, 501).is_some() && send(&mut lanes, 2, 502).is_none());
}

#[test]
fn a_short_timeout_makes_a_lane_suspect_only_after_several_of_its_usual_waits() {
    let (ms, mut now) = (Duration::from_millis, Instant::now());
    let mut lanes = lanes(&Workload { timeout: ms(150), ..Workload::default() });
    let mut is_suspect_after = |wait| {
        let permit = lanes.regardless(Some(SICK), Key(0), Intent::Write, now);
        now += ms(wait);
        lanes.review(now);
        let is_suspect = lanes.is_in_doubt(permit);
        lanes.release(permit, true, now);
        is_suspect
    };
    (0..3000).for_each(|_| _ = is_suspect_after(8));
    assert_eq!([30, 51].map(is_suspect_after), [false, true]);
}

#[test]
fn a_frozen_node_gets_a_small_share_of_a_heavy_load_and_no_less_of_a_light_one() {
    let workload = Workload { timeout: Duration::from_millis(200), ..Workload::default() };
    for (rate, expected) in [(6000.0, 48), (100.0, 32), (1e6, 100)] {
        let (mut lanes, began) = (lanes(&workload), Instant::now());
        lanes.limit_probes(rate);
        lanes.only(SICK, Key(0), Intent::Read, began).unwrap();
        let is_sent = |step: &u32| {
            let now = began + Duration::from_secs(1) + Duration::from_micros(100) * *step;
            lanes.review(now);
            lanes.only(SICK, Key(0), Intent::Read, now).is_some()
        };
        let in_a_timeout = (0..2000).filter(is_sent).count();
        assert!(in_a_timeout.abs_diff(expected) <= 1, "{in_a_timeout} at {rate} op/s");
    }
}
