//! The audit queues, in simulated time, against a store that hangs for half of every second.

use std::path::Path;

use adapters::Target;
use plan::{Overrides, Plan};
use rand::SeedableRng;
use rustc_hash::FxHashSet;

use super::*;

const TICK: Duration = Duration::from_millis(5);
const WORKERS: usize = 100;
const SIX_HOURS: u64 = 6 * 3600;

fn plan(adapter: &str, seconds: u64) -> Plan {
    let text = format!(
        r#"store = {{ nodes = 3, port = 1, command = ["store"], adapter = {adapter} }}
        workload = {{ model = "fifo-queue", keys = 3, timeout = "400ms", duration = "{seconds}s" }}
        tester.drivers = 2"#
    );
    Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap()
}

fn with_prepared_queues(seconds: u64) -> Plan {
    plan(r#"{ kind = "program", command = ["adapter"] }"#, seconds)
}

#[derive(Default)]
struct Store {
    lengths: FxHashMap<Key, u64>,
    /// A queue's messages are numbered from 0. This is the last that each has delivered.
    taken: FxHashMap<Key, i64>,
    with_unknown_dequeue: FxHashSet<Key>,
    /// Deliveries from queues that had no unknown dequeue, in each minute.
    audited: Vec<u64>,
    delivered: u64,
    deepest_dequeued: u64,
    kept_to_the_end: Option<Key>,
}

impl Store {
    fn answer(&mut self, job: &Job, is_hung: bool, minute: usize) -> Answer {
        let length = self.lengths.entry(job.key).or_default();
        match job.intent {
            Intent::Dequeue if is_hung => {
                self.with_unknown_dequeue.insert(job.key);
                Answer::Unknown
            }
            _ if is_hung => Answer::Unknown,
            Intent::Dequeue if *length == 0 => Answer::Ok(Reply::Saw(None)),
            Intent::Dequeue => {
                self.deepest_dequeued = self.deepest_dequeued.max(*length);
                *length -= 1;
                let value = *self.taken.entry(job.key).and_modify(|taken| *taken += 1).or_default();
                self.delivered += 1;
                self.audited.resize(minute + 1, 0);
                self.audited[minute] += u64::from(!self.with_unknown_dequeue.contains(&job.key));
                Answer::Ok(Reply::Saw(Some(Value::Int(value))))
            }
            _ => {
                *length += 1;
                Answer::Ok(Reply::Done)
            }
        }
    }
}

fn driver(plan: &Plan) -> (Lanes, AuditQueues) {
    let (rng, target) = (|| SmallRng::seed_from_u64(1), Target::of(plan, sandbox::node_address));
    let adapter = adapters::open(&plan::Adapter::Refstore { multiplex: None }, target.clone(), None).unwrap();
    let lanes = Lanes::new(adapter, target.whole(None), &plan.workload, WORKERS as u32, rng());
    (lanes, AuditQueues::new(QueuePool::new(plan, 0), WORKERS, rng()))
}

/// Offers the first driver's audit queues an operation each tick, for the plan's duration.
fn simulate(plan: &Plan) -> Store {
    let ((mut lanes, mut audit), target) = (driver(plan), Target::of(plan, sandbox::node_address));
    let (mut store, mut in_flight, began) = (Store::default(), Vec::new(), Instant::now());
    for elapsed in (0..).map(|tick| TICK * tick).take_while(|&elapsed| elapsed < plan.workload.duration) {
        let (now, is_hung) = (began + elapsed, elapsed.subsec_millis() >= 500);
        for (job, answer, _) in
            in_flight.extract_if(.., |(_, _, due): &mut (Job, Answer, Instant)| *due <= now)
        {
            lanes.release(job.permit, matches!(answer, Answer::Ok(_)), now);
            let taken = store.taken.get(&job.key).map_or(0, |last| last + 1) as u64;
            let seq = (taken + store.lengths[&job.key]).saturating_sub(1);
            audit.settle(&job, OpId { worker: 0, seq }, &answer, now);
        }
        lanes.review(now);
        let Some(job) = audit.next(&mut lanes, now, elapsed) else { continue };
        assert!((plan.workload.keys..target.keys).contains(&job.key.0), "{} was not prepared", job.key);
        assert!(in_flight.iter().all(|(other, ..)| other.key != job.key), "one at a time for each queue");
        let answer = store.answer(&job, is_hung, elapsed.as_secs() as usize / 60);
        in_flight.push((job, answer, now + if is_hung { plan.workload.timeout } else { TICK }));
    }
    Store { kept_to_the_end: audit.kept_to_the_end.first().map(|kept| kept.key), ..store }
}

#[test]
fn most_messages_meet_no_unknown_dequeue_however_fast_faults_follow_each_other() {
    let store = simulate(&plan(r#"{ kind = "refstore" }"#, 600));
    let audited: u64 = store.audited.iter().sum();
    assert!(store.with_unknown_dequeue.len() > 100, "the faults met dequeues");
    assert!(audited > store.delivered * 2 / 3, "{audited} of {}", store.delivered);
}

#[test]
fn queues_that_were_prepared_in_advance_last_for_six_hours() {
    let store = simulate(&with_prepared_queues(SIX_HOURS));
    let by_ten_minutes: Vec<u64> = store.audited.chunks(10).map(|minutes| minutes.iter().sum()).collect();
    assert_eq!(by_ten_minutes.len(), 36);
    assert!(by_ten_minutes.iter().all(|&audited| audited > 0), "{by_ten_minutes:?}");

    let first = Key(3);
    let full = u64::from(LENGTH * (1 + MAX_REFILLS));
    assert_eq!(store.lengths[&first], full, "the first queue is kept to the end");
    assert!(!store.with_unknown_dequeue.contains(&first));
}

#[test]
fn some_queues_are_deep_while_they_have_no_unknown_dequeue() {
    let store = simulate(&plan(r#"{ kind = "refstore" }"#, 600));
    let kept = store.kept_to_the_end.unwrap();
    assert!(store.lengths[&kept] > 100, "{}", store.lengths[&kept]);
    assert!(!store.with_unknown_dequeue.contains(&kept));
    assert!(store.deepest_dequeued > 100, "{}", store.deepest_dequeued);
}

#[test]
fn no_queue_is_given_to_two_drivers_even_if_one_replaces_the_other() {
    let plan = with_prepared_queues(1000);
    let all = |pool: &mut QueuePool, seconds| -> Vec<Key> {
        std::iter::from_fn(|| pool.take(Duration::from_secs(seconds), Instant::now())).collect()
    };
    let mut replacement = QueuePool::new(&plan, 2);
    let mut taken =
        [all(&mut QueuePool::new(&plan, 0), 400), all(&mut QueuePool::new(&plan, 1), 2000)].concat();
    taken.extend(all(&mut replacement, 400));
    taken.extend(all(&mut replacement, 1000));
    taken.sort_by_key(|key| key.0);
    assert_eq!(taken, (3..1003).map(Key).collect::<Vec<_>>());
}

#[test]
fn each_new_leader_is_sent_one_dequeue_of_every_waiting_queue() {
    let (plan, now) = (plan(r#"{ kind = "refstore" }"#, 600), Instant::now());
    let ((mut lanes, mut audit), mut store) = (driver(&plan), Store::default());
    let mut step = |audit: &mut AuditQueues| {
        let job = audit.next(&mut lanes, now, Duration::ZERO)?;
        lanes.release(job.permit, true, now);
        audit.settle(&job, OpId { worker: 0, seq: 0 }, &store.answer(&job, false, 0), now);
        Some((job.key, job.intent, job.permit.lane.node))
    };
    (0..5000).for_each(|_| _ = step(&mut audit));
    assert_eq!(audit.standing, MAX_STANDING);

    let waiting = Vec::from_iter(audit.waiting.iter().rev().take(MAX_SAMPLED).map(|&(_, key)| Key(key)));
    for leader in [NodeId(1), NodeId(2)] {
        audit.sample_at(leader, |_| true, now);
        for &key in &waiting {
            assert_eq!(step(&mut audit), Some((key, Intent::Dequeue, leader)));
        }
        audit.sample_at(leader, |_| true, now);
        assert!(audit.to_sample.is_empty());
    }
}

#[test]
fn at_least_once_queues_are_used_again_so_a_long_run_needs_no_more_than_a_short_one() {
    let used = |seconds| {
        let mut plan = plan(r#"{ kind = "refstore" }"#, seconds);
        plan.workload.model = history::Model::AtLeastOnceQueue;
        simulate(&plan).with_unknown_dequeue.len()
    };
    let (short, long) = (used(300), used(3000));
    assert!(short > 100 && long < 2 * short, "{short} and {long}");
}
