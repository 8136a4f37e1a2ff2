//! Groups of transactions, run against a multi-version store that keeps an isolation level or sometimes breaks it.

use history::transaction::{Call, Isolation, Reply, Step, StepResult};
use history::{Op, OpId, Outcome, Skew, Time, Value};
use rand::Rng;

/// What a group is made from. Times are in nanoseconds, and a transaction begins about every `interval`.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    /// The level that the store provides, apart from injected errors.
    pub isolation: Isolation,
    pub is_conditional: bool,
    pub transactions: usize,
    pub keys: i64,
    pub max_steps: usize,
    pub interval: i64,
    pub max_latency: i64,
    pub max_skew: u64,
    /// The shares of transactions whose outcome is unknown, and that fail.
    pub unknown: f64,
    pub failed: f64,
    /// How often the store reads the wrong snapshot, ignores a conflict, or keeps a failed write.
    pub error_rate: f64,
    pub has_final_read: bool,
}

impl Default for Recipe {
    /// The shape of a group in a run with the default settings.
    fn default() -> Recipe {
        Recipe {
            isolation: Isolation::default(),
            is_conditional: false,
            transactions: 150,
            keys: 8,
            max_steps: 4,
            interval: 1_000_000,
            max_latency: 4_000_000,
            max_skew: 250_000,
            unknown: 0.02,
            failed: 0.02,
            error_rate: 0.0,
            has_final_read: true,
        }
    }
}

/// For each key, its values with the times at which they were committed.
struct Store {
    keys: Vec<Vec<(i64, Value)>>,
    is_conditional: bool,
}

impl Recipe {
    /// A group's transactions, in order of their commits.
    pub fn generate(&self, rng: &mut impl Rng) -> Vec<Op> {
        let span = self.interval * self.transactions as i64;
        let mut commits: Vec<i64> = (0..self.transactions).map(|_| rng.random_range(0..=span)).collect();
        commits.sort_unstable();
        commits.dedup();
        let mut store =
            Store { keys: vec![Vec::new(); self.keys as usize], is_conditional: self.is_conditional };
        let mut ops: Vec<Op> =
            (0..).zip(commits).map(|(seq, at)| self.transact(&mut store, seq, at, rng)).collect();
        if self.has_final_read {
            let at = span + 2 * (self.max_latency + self.max_skew as i64) + 1;
            let steps = (0..self.keys).map(|key| Step::Read { key: key.into() }).collect();
            let results = (0..self.keys).map(|key| StepResult::List(store.list(key, at))).collect();
            let outcome = Outcome::Ok { end: Time(at + 1), reply: Reply { refused: false, results }.into() };
            ops.push(op(ops.len() as u64, steps, Time(at), outcome, Skew(0)));
        }
        ops
    }

    fn transact(&self, store: &mut Store, seq: u64, commit: i64, rng: &mut impl Rng) -> Op {
        let [before, after] = [(); 2].map(|()| rng.random_range(0..=self.max_latency / 2));
        let (start, end) = (commit - before, commit + after);
        let steps = self.steps(store, seq, start, rng);
        let writes: Vec<(i64, &Value)> =
            steps.iter().filter_map(Step::written).map(|(key, value)| (number(key), value)).collect();

        let oldest = if self.isolation.respects_real_time() { start } else { start - self.max_latency };
        let may_lag = self.isolation.allows_overlap() || writes.is_empty();
        let snapshot = if may_lag { rng.random_range(oldest..=commit) } else { commit };
        let mut snapshot_of_step = || match rng.random_bool(self.error_rate) {
            true => rng.random_range(start - 2 * self.max_latency..=commit),
            false => snapshot,
        };
        let reply = store.run(&steps, &mut snapshot_of_step);

        let conflicts = writes
            .iter()
            .any(|&(key, _)| store.keys[key as usize].last().is_some_and(|last| last.0 >= snapshot));
        let fails = (conflicts && !rng.random_bool(self.error_rate)) || rng.random_bool(self.failed);
        if !reply.refused && (!fails || rng.random_bool(self.error_rate / 4.0)) {
            writes.iter().for_each(|&(key, value)| store.keys[key as usize].push((commit, value.clone())));
        }

        let skew = rng.random_range(0..=self.max_skew);
        let error = rng.random_range(-(skew as i64)..=skew as i64);
        let outcome = match fails {
            _ if rng.random_bool(self.unknown) => Outcome::Unknown,
            true => Outcome::Failed,
            false => Outcome::Ok { end: Time(end + error), reply: reply.into() },
        };
        op(seq, steps, Time(start + error), outcome, Skew(skew))
    }

    fn steps(&self, store: &Store, seq: u64, start: i64, rng: &mut impl Rng) -> Vec<Step> {
        let (mut steps, may_write) = (Vec::<Step>::new(), rng.random_bool(0.7));
        for index in 0..rng.random_range(1..=self.max_steps) {
            let number = rng.random_range(0..self.keys);
            let (key, value) = (Value::Int(number), OpId { worker: index as i64 + 1, seq }.value().into());
            let is_written = steps.iter().filter_map(Step::written).any(|(other, _)| *other == key);
            steps.push(match rng.random_range(0..8) {
                0..4 if may_write && !self.is_conditional => Step::Append { key, value },
                0..4 if may_write && !is_written => {
                    Step::Cas { key, expect: store.list(number, start).pop(), value }
                }
                7 => Step::Range { from: number, to: rng.random_range(number..self.keys) + 1 },
                _ => Step::Read { key },
            });
        }
        steps
    }
}

impl Store {
    /// What a key held just before `snapshot`.
    fn list(&self, key: i64, snapshot: i64) -> Vec<Value> {
        let values = &self.keys[key as usize];
        let visible = &values[..values.partition_point(|(at, _)| *at < snapshot)];
        let first = if self.is_conditional { visible.len().saturating_sub(1) } else { 0 };
        visible[first..].iter().map(|(_, value)| value.clone()).collect()
    }

    fn run(&self, steps: &[Step], snapshot_of_step: &mut impl FnMut() -> i64) -> Reply {
        let snapshots: Vec<i64> = steps.iter().map(|_| snapshot_of_step()).collect();
        let refused = steps.iter().zip(&snapshots).any(|(step, &snapshot)| {
            matches!(step, Step::Cas { key, expect, .. } if self.list(number(key), snapshot) != expect.as_slice())
        });
        let result = |(index, step): (usize, &Step)| {
            let read = |key: i64| {
                let mut list = self.list(key, snapshots[index]);
                for (_, value) in steps[..index]
                    .iter()
                    .filter_map(Step::written)
                    .filter(|own| !refused && number(own.0) == key)
                {
                    list.truncate(if self.is_conditional { 0 } else { usize::MAX });
                    list.push(value.clone());
                }
                list
            };
            match step {
                Step::Read { key } => StepResult::List(read(number(key))),
                Step::Cas { key, .. } if refused => StepResult::List(read(number(key))),
                Step::Range { from, to } => StepResult::Entries(
                    (*from..*to).map(|key| (key, read(key))).filter(|(_, list)| !list.is_empty()).collect(),
                ),
                Step::Append { .. } | Step::Cas { .. } | Step::Write { .. } => StepResult::Written,
            }
        };
        Reply { refused, results: steps.iter().enumerate().map(result).collect() }
    }
}

fn number(key: &Value) -> i64 {
    let Value::Int(number) = key else { unreachable!("a recipe's keys are integers") };
    *number
}

fn op(seq: u64, steps: Vec<Step>, start: Time, outcome: Outcome, skew: Skew) -> Op {
    let (id, call) = (OpId { worker: 0, seq }, Call::Txn { steps }.into());
    Op { id, call, start, outcome, skew, host: None, node: None, revisions: None }
}
