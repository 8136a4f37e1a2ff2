//! What one live checker of three holds at the end of a night: 864 million operations over 5 million Zipf keys, with
//! 5% unknown outcomes for a quarter of the time. One answer near the end is wrong, and must be noticed.
//!
//! The keys and the operations are both divided by `SCALE`, 500 by default, and the memory is multiplied by it.
//! `SCALE=1` is the whole night, and `ONLY` chooses cases by the start of their names.
//! This file has one test, because the allocator counts for the whole process.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use analysis::streaming::{Arrivals, Batch, Frontier, LiveCheck, Share};
use history::{Call, Model, Moment, Op, OpId, Outcome, Reply, Skew, Time, Value};
use peak_alloc::PeakAlloc;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use record::{Margin, Timed};
use verdict::CheckConfig;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const SHARE: Share = Share { index: 0, of: 3 };
const NIGHT: u64 = 864_000_000;
const GAP_NS: i64 = 25_000;
const SKEW: Skew = Skew(200_000);
/// The largest batch that a checker which has fallen behind is given.
const ROUND: u64 = 12_000;
const LIST_LENGTH: f64 = 32.0;
/// Beyond the checker's array of keys, whose size does not shrink with the scale. Its map takes more for each key.
const FIRST_LIST: u64 = 3 << 24;
/// A small machine has 4 GiB, and the allocator's own overhead is not counted.
const MAX_GIB: f64 = 3.0;

#[test]
fn a_live_checker_fits_a_small_machine_for_a_night() {
    let scale = std::env::var("SCALE").map_or(500, |scale| scale.parse().unwrap());
    let only = std::env::var("ONLY").unwrap_or_default();
    let cases = [
        ("register", Model::Register, 50),
        ("append", Model::Append, 50),
        ("fifo, 50 : 50", Model::FifoQueue, 50),
        ("fifo, 52 : 48", Model::FifoQueue, 52),
    ];
    let mut too_large = Vec::new();
    for (name, model, percent_writes) in cases.into_iter().filter(|(name, ..)| name.starts_with(&only)) {
        let began = Instant::now();
        let gib =
            (held_after_a_night(model, percent_writes, scale) as u64 * scale) as f64 / f64::from(1 << 30);
        println!("{name}: {gib:.1} GiB in one checker of three, after {:.0?}", began.elapsed());
        too_large.extend((gib > MAX_GIB).then_some((name, gib)));
    }
    assert!(too_large.is_empty(), "GiB held by one checker: {too_large:?}");
}

fn held_after_a_night(model: Model, percent_writes: u32, scale: u64) -> usize {
    let (keys, operations) = (5_000_000 / scale, NIGHT / scale / ROUND * ROUND);
    let check_config = CheckConfig {
        model,
        all_keys_are_home_keys: false,
        key_timeout: Duration::from_secs(600),
        key_memory: 1 << 30,
        keep_certificates: false,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::from_secs(6 * 3600),
        timeout: Duration::from_secs(1),
    };
    let mut store = Store::new(model, percent_writes, keys);
    let (mut shard, mut arrivals) =
        (LiveCheck::new(check_config, SHARE, io::sink(), &Default::default()), Arrivals::default());
    let mut advance = |mut ops: Vec<Timed>, watermark| {
        arrivals.add(Batch::new(1).fill(|batch| batch.append(&mut ops)));
        let frontier = Frontier { watermark, gap: Moment::NEVER };
        let suspects = shard.advance(frontier, arrivals.due(0, frontier)).unwrap();
        arrivals.pass(frontier);
        suspects.into_iter().map(|suspect| suspect.key).collect::<Vec<_>>()
    };
    let before = ALLOCATOR.current_usage();
    for first in (0..operations).step_by(ROUND as usize) {
        let ops = (first..first + ROUND).filter_map(|number| store.serve(number)).collect();
        let stuck = advance(ops, Time((first + ROUND) as i64 * GAP_NS).earliest(SKEW));
        assert_eq!(stuck, [0; 0], "the store is correct so far");
    }
    // Nothing is left in `arrivals`, which does not shrink with the scale either.
    assert_eq!(advance(Vec::new(), Time(operations as i64 * GAP_NS).exact()), [0; 0]);
    let mut wrong = (operations + ROUND..)
        .find_map(|number| store.serve(number).filter(|timed| timed.op.is_ok()))
        .unwrap();
    drop(store.keys.drain(..));
    let held = ALLOCATOR.current_usage() - before;

    let (call, reply) = match model {
        Model::Append => (Call::Read, Reply::List([Value::Int(-1)].into())),
        Model::FifoQueue => (Call::Dequeue, Reply::Saw(Some(Value::Int(-1)))),
        _ => (Call::Read, Reply::Saw(Some(Value::Int(-1)))),
    };
    (wrong.op.call, wrong.op.outcome) = (call, Outcome::Ok { end: wrong.op.start, reply });
    let key = wrong.key;
    assert_eq!(advance(vec![wrong], Moment::NEVER), [key]);
    held
}

/// A correct store, and its load.
struct Store {
    model: Model,
    percent_writes: u32,
    rng: SmallRng,
    zipf: Zipf<f64>,
    total_weight: f64,
    /// By rank: the key in use, and what it holds.
    keys: Vec<(u64, VecDeque<Value>)>,
}

impl Store {
    fn new(model: Model, percent_writes: u32, keys: u64) -> Store {
        Store {
            model,
            percent_writes,
            rng: SmallRng::seed_from_u64(1),
            zipf: Zipf::new(keys as f64, 0.99).unwrap(),
            total_weight: (0..keys).map(weight).sum(),
            keys: (0..keys).map(|rank| (rank, VecDeque::new())).collect(),
        }
    }

    /// The run's operation with this number, if it is in the checker's share.
    fn serve(&mut self, number: u64) -> Option<Timed> {
        let model = self.model;
        // Half of a FIFO load goes to audit queues, which are emptied and are left out here.
        if model == Model::FifoQueue && number.is_multiple_of(2) {
            return None;
        }
        let rank = self.rng.sample(self.zipf) as u64 - 1;
        let filled = number as f64 / 2.0 * weight(rank) / self.total_weight / LIST_LENGTH;
        let list = FIRST_LIST + rank + self.keys.len() as u64 * filled as u64;
        let key = if model == Model::Append { list } else { rank };
        SHARE.has(key).then_some(())?;
        let (current, held) = &mut self.keys[rank as usize];
        if std::mem::replace(current, key) != key {
            held.clear();
        }
        let id = OpId { worker: (number % 2000) as i64, seq: number / 2000 };
        let value = Value::Int(id.value());
        let call = match (model, self.rng.random_ratio(self.percent_writes, 100)) {
            (Model::Register, true) => Call::Write(value),
            (Model::Append, true) => Call::Append(value),
            (_, true) => Call::Enqueue(value),
            (Model::FifoQueue, false) => Call::Dequeue,
            (_, false) => Call::Read,
        };
        let (start, is_partitioned) = (Time(number as i64 * GAP_NS), number % 800_000 < 200_000);
        let outcome = match is_partitioned && self.rng.random_ratio(5, 100) {
            true => Outcome::Unknown,
            false => Outcome::Ok { end: Time(start.0 + 2_000_000), reply: apply(model, &call, held) },
        };
        let op = Op { id, call, start, outcome, skew: SKEW, host: None, node: None, revisions: None };
        Some(Timed { key, op, is_final: false, orphan: false, is_late: false, margin: Margin::None })
    }
}

fn weight(rank: u64) -> f64 {
    (rank as f64 + 1.0).powf(-0.99)
}

fn apply(model: Model, call: &Call, held: &mut VecDeque<Value>) -> Reply {
    match call {
        Call::Read if model == Model::Append => return Reply::List(held.iter().cloned().collect()),
        Call::Read => return Reply::Saw(held.front().cloned()),
        Call::Dequeue => return Reply::Saw(held.pop_front()),
        Call::Write(value) => *held = [value.clone()].into(),
        Call::Append(value) | Call::Enqueue(value) => held.push_back(value.clone()),
        _ => unreachable!("the load has no other calls"),
    }
    Reply::Done
}
