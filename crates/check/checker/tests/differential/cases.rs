//! Small histories, most of them close to the line between legal and illegal. Times are small whole numbers,
//! so ties are common.

use history::{Call, Found, Model, Op, Outcome, Reply, Time, Value};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use synthetic::{Mix, Recipe};

pub fn legal(model: Model, seed: u64) -> Vec<Op> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let most = match model {
        Model::Register => pick(random, &[6, 9, 12, 18]),
        _ => pick(random, &[6, 8, 11]),
    };
    let recipe = Recipe {
        seed,
        mix: Mix {
            read: random.random_range(1..5),
            write: random.random_range(1..5),
            cas: pick(random, &[0, 2, 5, 12]),
            delete: pick(random, &[0, 0, 1, 3]),
        },
        origin: pick(random, &[0, 0, 0, -20, i64::MIN + 100, i64::MAX - 10_000]),
        gap: pick(random, &[1, 2, 4]),
        latency: pick(random, &[0, 2, 4, 8]),
        skew: pick(random, &[0, 0, 1, 3]),
        skew_varies: random.random(),
        failed: 0.05,
        unknown: pick(random, &[0.0, 0.1, 0.3]),
        landing: 0.7,
        late: 15,
        values: pick(random, &[None, None, Some(2), Some(3), Some(5)]).filter(|_| model == Model::Register),
        text: random.random_ratio(1, 10),
        found: pick(random, &[0.0, 0.3]),
        ..Recipe::new(model, random.random_range(most / 2..=most))
    };
    recipe.generate()
}

/// A legal history with a few things changed, in any order.
pub fn any(model: Model, seed: u64) -> Vec<Op> {
    let mut ops = legal(model, seed);
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    let values: Vec<Value> = ops.iter().filter_map(value).collect();
    for _ in 0..random.random_range(1..6) {
        let victim = random.random_range(0..ops.len());
        let other = random.random_range(0..ops.len());
        match random.random_range(0..8) {
            0 => ops[victim].outcome = pick(random, &[Outcome::Failed, Outcome::Unknown, Outcome::Unknown]),
            1..=3 => trade_times(&mut ops, victim, other),
            _ => garble(&mut ops[victim], values.choose(random).cloned(), random),
        }
    }
    ops.shuffle(random);
    ops
}

pub fn show(ops: &[Op]) -> String {
    let line = |op: &Op| {
        let end = if op.is_ok() { op.latest().0.to_string() } else { format!("{:?}", op.outcome) };
        format!("  #{} [{}, {end}] {:?} {:?}\n", op.id.seq, op.earliest().0, op.call, op.reply())
    };
    ops.iter().map(line).collect()
}

fn pick<T: Clone>(random: &mut impl Rng, choices: &[T]) -> T {
    choices[random.random_range(0..choices.len())].clone()
}

fn value(op: &Op) -> Option<Value> {
    match &op.call {
        Call::Group(_) => unreachable!("group models have their own tests"),
        Call::Write(value) | Call::Cas { value, .. } | Call::Append(value) | Call::Enqueue(value) => {
            Some(value.clone())
        }
        Call::Read | Call::Delete | Call::Dequeue => None,
    }
}

/// Each keeps its duration.
fn trade_times(ops: &mut [Op], one: usize, other: usize) {
    for (index, Time(start)) in [(one, ops[other].start), (other, ops[one].start)] {
        let op = &mut ops[index];
        if let Outcome::Ok { end, .. } = &mut op.outcome {
            *end = Time(start + (end.0 - op.start.0));
        }
        op.start = Time(start);
    }
}

/// Gives `op` another answer, about `value`.
fn garble(op: &mut Op, value: Option<Value>, random: &mut impl Rng) {
    let value = value.filter(|_| random.random_ratio(4, 5));
    if let Call::Cas { expect, .. } = &mut op.call
        && random.random()
    {
        return *expect = value;
    }
    let Outcome::Ok { reply, .. } = &mut op.outcome else { return };
    *reply = match &*reply {
        Reply::Group(_) => unreachable!("group models have their own tests"),
        Reply::Done | Reply::Unowed => reply.clone(),
        Reply::Saw(_) => Reply::Saw(value),
        Reply::Swapped => Reply::Refused(Found::Untold),
        Reply::Refused(_) => {
            pick(random, &[Reply::Swapped, Reply::Refused(value.map_or(Found::Null, Found::Value))])
        }
        Reply::List(list) => {
            let mut list = list.to_vec();
            let place = random.random_range(0..=list.len());
            match random.random_range(0..3) {
                0 => list.truncate(place),
                1 => list[place..].reverse(),
                _ => drop(list.splice(place..list.len().min(place + 1), value)),
            }
            Reply::List(list.into())
        }
    };
}
