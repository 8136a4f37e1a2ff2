//! A correct store under the nightly plan's load, as one checker of two sees it.
//!
//! 5% of the outcomes are unknown all night. A quarter of those writes take effect, and on a cold key are first read hours later.

use anyhow::Result;
use history::transaction::{self, Step, StepResult};
use history::{Call, Model, Moment, Op, OpId, Outcome, Reply, Skew, Time, Value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use record::{Margin, Timed};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::SHARE;

const KEYS: u64 = 5_000_000;
const EXPONENT: f64 = 0.99;
const WORKERS: u64 = 2000;
const REPLICAS: usize = 3;
const GAP_NS: i64 = 25_000;
const LATENCY_NS: i64 = 2_000_000;
const SKEW: Skew = Skew(200_000);
const LIST_LENGTH: f64 = 32.0;
const GROUPS_IN_USE: u64 = 200;
const GROUP_KEYS: usize = 8;
const WRITES_A_GROUP: usize = 128;
/// The largest batch that a checker which has fallen behind is given.
const ROUND: u64 = 12_000;

#[derive(Serialize, Deserialize)]
pub struct Round {
    pub ops: Vec<Timed>,
    pub watermark: Moment,
}

pub struct Store {
    model: Model,
    rng: SmallRng,
    zipf: Zipf<f64>,
    total_weight: f64,
    /// A register or a list is a group of one key.
    groups: FxHashMap<u64, Vec<Vec<i64>>>,
    in_use: Vec<u64>,
    /// Counts the whole run's operations.
    number: u64,
    ops: Vec<Timed>,
}

pub fn time_of(number: u64) -> Time {
    Time(number as i64 * GAP_NS)
}

impl Store {
    pub fn new(model: Model) -> Store {
        Store {
            model,
            rng: SmallRng::seed_from_u64(1),
            zipf: Zipf::new(KEYS as f64, EXPONENT).expect("both are positive"),
            total_weight: (0..KEYS).map(weight).sum(),
            groups: FxHashMap::default(),
            in_use: (0..GROUPS_IN_USE).collect(),
            number: 0,
            ops: Vec::new(),
        }
    }

    pub fn run(mut self, operations: u64, mut send: impl FnMut(Round) -> Result<()>) -> Result<()> {
        let mut flush =
            |store: &mut Store, watermark| send(Round { ops: std::mem::take(&mut store.ops), watermark });
        while self.number < operations {
            let end = self.number + ROUND;
            while self.number < end {
                self.step();
            }
            flush(&mut self, time_of(end).earliest(SKEW))?;
        }
        self.number += ROUND;
        let mut keys = Vec::from_iter(self.groups.keys().copied());
        keys.sort_unstable();
        for keys in keys.chunks(ROUND as usize / REPLICAS) {
            keys.iter().for_each(|&key| self.read_finally(key));
            let watermark = time_of(self.number).earliest(SKEW);
            flush(&mut self, watermark)?;
        }
        flush(&mut self, Moment::NEVER)
    }

    fn step(&mut self) {
        let (slot, rank) =
            (self.rng.random_range(0..self.in_use.len()), self.rng.sample(self.zipf) as u64 - 1);
        let filled = self.number as f64 / 2.0 * weight(rank) / self.total_weight / LIST_LENGTH;
        let key = match self.model {
            Model::Register => rank,
            Model::Append => rank + KEYS * filled as u64,
            _ => self.in_use[slot],
        };
        if !SHARE.has(key) {
            return self.number += 1;
        }
        let (within, is_known) = (self.rng.random_range(0..self.width()), !self.rng.random_ratio(5, 100));
        let (call, reply) = match self.rng.random() {
            true => self.read(key, within..within + 1),
            false => {
                let takes_effect = is_known || self.rng.random_ratio(1, 4);
                self.write(key, within, takes_effect)
            }
        };
        self.push(key, call, is_known.then_some(reply), false);
        if self.width() > 1 && self.lists(key).iter().map(Vec::len).sum::<usize>() >= WRITES_A_GROUP {
            self.in_use[slot] += GROUPS_IN_USE;
            self.read_finally(key);
        }
    }

    fn width(&self) -> usize {
        if self.model.group().is_some() { GROUP_KEYS } else { 1 }
    }

    fn lists(&mut self, key: u64) -> &mut [Vec<i64>] {
        let width = self.width();
        self.groups.entry(key).or_insert_with(|| vec![Vec::new(); width])
    }

    fn id(&self) -> OpId {
        OpId { worker: (self.number % WORKERS) as i64, seq: self.number / WORKERS }
    }

    fn write(&mut self, key: u64, within: usize, takes_effect: bool) -> (Call, Reply) {
        let (model, value) = (self.model, self.id().value());
        let list = &mut self.lists(key)[within];
        if takes_effect {
            list.truncate(if model == Model::Register { 0 } else { list.len() });
            list.push(value);
        }
        match model {
            Model::Register => (Call::Write(value.into()), Reply::Done),
            Model::Append => (Call::Append(value.into()), Reply::Done),
            _ => txn(
                vec![Step::Append { key: (within as i64).into(), value: value.into() }],
                vec![StepResult::Written],
            ),
        }
    }

    fn read(&mut self, key: u64, within: std::ops::Range<usize>) -> (Call, Reply) {
        let values = |list: &Vec<i64>| Vec::from_iter(list.iter().copied().map(Value::Int));
        let mut lists = Vec::from_iter(self.lists(key)[within.clone()].iter().map(values));
        match self.model {
            Model::Register => (Call::Read, Reply::Saw(lists[0].pop())),
            Model::Append => (Call::Read, Reply::List(lists.remove(0).into())),
            _ => txn(
                within.map(|key| Step::Read { key: (key as i64).into() }).collect(),
                lists.into_iter().map(StepResult::List).collect(),
            ),
        }
    }

    fn read_finally(&mut self, key: u64) {
        for replica in 1..=REPLICAS {
            let (call, reply) = self.read(key, 0..self.width());
            self.push(key, call, Some(reply), replica == REPLICAS);
        }
    }

    fn push(&mut self, key: u64, call: Call, reply: Option<Reply>, is_final: bool) {
        let (id, start) = (self.id(), time_of(self.number));
        let outcome =
            reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start.0 + LATENCY_NS), reply });
        let op = Op { id, call, start, outcome, skew: SKEW, host: None, node: None, revisions: None };
        self.ops.push(Timed { key, op, is_final, orphan: false, is_late: false, margin: Margin::None });
        self.number += 1;
    }
}

fn txn(steps: Vec<Step>, results: Vec<StepResult>) -> (Call, Reply) {
    (transaction::Call::Txn { steps }.into(), transaction::Reply { refused: false, results }.into())
}

fn weight(rank: u64) -> f64 {
    (rank as f64 + 1.0).powf(-EXPONENT)
}
