//! Exhaustive search for a legal order of a register's or a queue's operations.
//!
//! It tries every order, breadth first. There are six shortcuts, each explained where it is taken: values that
//! nothing looks for are all the same value; of identical operations the most urgent goes first; time moves on while
//! that loses nothing; a position that is no better than one already reached is dropped; so is one that has
//! permanently overwritten what it has yet to see; and an operation that need not happen is not tried where it can't
//! matter.

use std::collections::VecDeque;

use fixedbitset::FixedBitSet;
use history::{Call, Moment, Op, Outcome, TimeLimit, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Rejection;
use crate::state::{State, seen, written};

/// Roughly how many bytes of positions a search may remember.
pub const MEMORY: usize = 256 << 20;

/// Whether the `ok` operations of `witness` have a legal order, with the help of any of its `unknown`
/// ones and any of `extra`.
pub(crate) fn is_legal(
    start: State,
    witness: &[Op],
    extra: Vec<Op>,
    deadline: TimeLimit,
) -> Result<bool, Rejection> {
    let moves = Moves::new(witness, extra);
    let mut waiting = FixedBitSet::with_capacity(moves.required);
    waiting.insert_range(..);
    let first = Position { waiting, state: start, floor: Moment::BEGINNING, spent: Vec::new() };

    let mut stage = Stage::default();
    stage.admit(first, false, &moves.ops);
    for _ in 0..moves.required {
        let mut next_stage = Stage::default();
        while let Some((position, after_optional)) = stage.frontier.pop_front() {
            for index in moves.worth_trying(&position, after_optional) {
                let overdue = deadline.is_reached();
                if overdue || stage.bytes + next_stage.bytes > MEMORY {
                    return Err(Rejection::TooHard);
                }
                match moves.play(&position, index) {
                    Some(next) if index < moves.required => next_stage.admit(next, false, &moves.ops),
                    Some(next) => stage.admit(next, true, &moves.ops),
                    None => {}
                }
            }
        }
        stage = next_stage;
    }
    Ok(!stage.frontier.is_empty())
}

/// A state of the search: how far an order has got.
#[derive(Clone)]
struct Position {
    /// The required operations that are yet to be placed.
    waiting: FixedBitSet,
    state: State,
    /// No earlier than the start of anything placed. What ended before it can't be placed any more.
    floor: Moment,
    /// The optional operations that have been placed and that had not ended by then, in ascending order.
    spent: Vec<usize>,
}

impl Position {
    fn has_spent(&self, index: usize) -> bool {
        self.spent.binary_search(&index).is_ok()
    }
}

/// The positions that have placed the same number of required operations.
#[derive(Default)]
struct Stage {
    reached: FxHashMap<(FixedBitSet, State), Vec<Reached>>,
    /// The positions that are not yet explored, and whether each one's last operation was optional.
    frontier: VecDeque<(Position, bool)>,
    bytes: usize,
}

/// A position without its `waiting` set, for comparison with others that have the same set.
struct Reached {
    floor: Moment,
    spent: Vec<usize>,
}

impl Stage {
    /// Adds `new`, unless an earlier position differs only in being no later and in having all the optional
    /// operations that `new` can still use. Whatever follows from `new` follows from that one.
    fn admit(&mut self, new: Position, after_optional: bool, ops: &[Op]) {
        let rivals = self.reached.entry((new.waiting.clone(), new.state.clone())).or_default();
        let unusable = |&index: &usize| new.has_spent(index) || ops[index].latest() < new.floor;
        if !rivals.iter().any(|old| old.floor <= new.floor && old.spent.iter().all(unusable)) {
            rivals.push(Reached { floor: new.floor, spent: new.spent.clone() });
            self.bytes += footprint(&new);
            self.frontier.push_back((new, after_optional));
        }
    }
}

/// A position is held up to twice: as reached, and in the frontier.
fn footprint(position: &Position) -> usize {
    let queued = if let State::Queue(queue) = &position.state { queue.len() } else { 0 };
    let heap = size_of_val(position.waiting.as_slice()) + size_of_val(&*position.spent);
    2 * (size_of::<Position>() + heap + queued * size_of::<Value>())
}

/// Operations that differ only in their times, by their starts, each with the latest end so far.
type IdenticalOps = Vec<(usize, Moment)>;

/// Every operation that an order may use.
#[derive(Default)]
struct Moves {
    /// The required operations by their ends, and then the optional ones.
    ops: Vec<Op>,
    required: usize,
    /// The ends of the optional ones, in order.
    expiries: Vec<Moment>,
    /// For each value that only one operation writes, the required ones that saw it.
    sightings: FxHashMap<Value, Vec<usize>>,
    /// Optional writes and deletes.
    overwrites: Vec<IdenticalOps>,
    /// Optional swaps, by the state that they need. In any other they do nothing.
    swaps: FxHashMap<State, Vec<IdenticalOps>>,
    others: Vec<IdenticalOps>,
}

impl Moves {
    fn new(witness: &[Op], extra: Vec<Op>) -> Moves {
        let mut ops: Vec<Op> = witness.iter().filter(|op| op.outcome != Outcome::Failed).cloned().collect();
        ops.sort_by_key(Op::latest);
        let required = ops.partition_point(Op::is_ok);
        ops.extend(extra);
        merge_unsought_values(&mut ops);

        let mut alike: FxHashMap<_, Vec<usize>> = FxHashMap::default();
        for (index, op) in ops.iter().enumerate() {
            alike.entry((index >= required, &op.call, op.reply())).or_default().push(index);
        }
        let mut moves = Moves::default();
        for ((optional, call, _), mut indexes) in alike {
            indexes.sort_by_key(|&index| ops[index].earliest());
            let identical = indexes.into_iter().scan(Moment::BEGINNING, |reach, index| {
                *reach = ops[index].latest().max(*reach);
                Some((index, *reach))
            });
            let home = match (optional, call) {
                (true, Call::Write(_) | Call::Delete) => &mut moves.overwrites,
                (true, Call::Cas { expect, .. }) => {
                    moves.swaps.entry(State::Register(expect.clone())).or_default()
                }
                _ => &mut moves.others,
            };
            home.push(identical.collect());
        }
        let mut expiries: Vec<Moment> = ops[required..].iter().map(Op::latest).collect();
        expiries.sort_unstable();
        Moves { sightings: sightings_of_unique_values(&ops, required), ops, required, expiries, ..moves }
    }

    /// The first end of a required operation that waits. Nothing that starts later can come next.
    fn ceiling(&self, position: &Position) -> Moment {
        position.waiting.minimum().map_or(Moment::NEVER, |most_urgent| self.ops[most_urgent].latest())
    }

    fn worth_trying(&self, position: &Position, after_optional: bool) -> Vec<usize> {
        let ceiling = self.ceiling(position);
        // To overwrite an optional operation at once is the same as not to have placed it.
        let overwrites = if after_optional { &[][..] } else { &self.overwrites };
        let swaps = self.swaps.get(&position.state).into_iter().flatten();
        let all = self.others.iter().chain(overwrites).chain(swaps);
        let mut next: Vec<usize> =
            all.flat_map(|identical| self.most_urgent(identical, position, ceiling)).collect();

        // An unknown dequeue has no end, so it can wait until just before a dequeue that has a reply.
        if !next.iter().any(|&index| self.ops[index].call == Call::Dequeue && self.ops[index].is_ok()) {
            next.retain(|&index| !is_blind_dequeue(&self.ops[index]));
        }
        next
    }

    /// The twins that can be placed now, less each one for which another is ready as soon and ends no
    /// later: the two can trade places in any legal order. For unknown operations this is counting.
    fn most_urgent(&self, identical: &IdenticalOps, position: &Position, ceiling: Moment) -> Vec<usize> {
        let over = identical.partition_point(|&(_, reach)| reach < position.floor);
        let mut chosen = Vec::new();
        let mut soonest_end = None;
        for &(index, _) in &identical[over..] {
            let (start, end) = (self.ops[index].earliest(), self.ops[index].latest());
            if start > ceiling || soonest_end.is_some_and(|soonest| start > soonest || end == Moment::NEVER) {
                break;
            }
            let free =
                if index < self.required { position.waiting[index] } else { !position.has_spent(index) };
            if free && end >= position.floor && soonest_end.is_none_or(|soonest| end < soonest) {
                if start <= position.floor {
                    chosen.clear();
                }
                chosen.push(index);
                soonest_end = Some(end);
            }
        }
        chosen
    }

    fn play(&self, position: &Position, index: usize) -> Option<Position> {
        let op = &self.ops[index];
        let mut next = position.clone();
        next.floor = next.floor.max(op.earliest());
        if index < self.required {
            next.waiting.remove(index);
        } else {
            next.spent.insert(next.spent.partition_point(|&other| other < index), index);
        }
        // Until the next end of any operation, waiting shuts nothing out.
        let expiry = self.expiries.get(self.expiries.partition_point(|&end| end < next.floor));
        next.floor = self.ceiling(&next).min(expiry.copied().unwrap_or(Moment::NEVER));
        next.spent.retain(|&spent| self.ops[spent].latest() >= next.floor);
        (next.state.apply(op) && !self.is_doomed(&position.state, &next)).then_some(next)
    }

    /// A value that is written once does not come back to a register, so whatever saw it has to go before it does.
    fn is_doomed(&self, before: &State, after: &Position) -> bool {
        let State::Register(Some(value)) = before else { return false };
        let awaited = |readers: &Vec<usize>| readers.iter().any(|&index| after.waiting[index]);
        after.state != *before && self.sightings.get(value).is_some_and(awaited)
    }
}

pub(crate) fn is_blind_dequeue(op: &Op) -> bool {
    op.call == Call::Dequeue && op.outcome == Outcome::Unknown
}

fn sightings_of_unique_values(ops: &[Op], required: usize) -> FxHashMap<Value, Vec<usize>> {
    let mut writes: FxHashMap<&Value, usize> = FxHashMap::default();
    ops.iter().filter_map(written).for_each(|value| *writes.entry(value).or_default() += 1);
    let mut sightings: FxHashMap<Value, Vec<usize>> = FxHashMap::default();
    for (index, op) in ops[..required].iter().enumerate() {
        for value in seen(op).iter().filter(|value| writes.get(value) == Some(&1)) {
            sightings.entry(value.clone()).or_default().push(index);
        }
    }
    sightings
}

/// Values that no operation saw or expected can't be told apart, so one of them stands for all.
fn merge_unsought_values(ops: &mut [Op]) {
    let mut sought: FxHashSet<Value> = ops.iter().flat_map(seen).cloned().collect();
    for op in ops.iter() {
        if let Call::Cas { expect, .. } = &op.call {
            sought.extend(expect.clone());
        }
    }
    let mut stand_in = None;
    for op in ops {
        if let Call::Write(value) | Call::Cas { value, .. } | Call::Enqueue(value) = &mut op.call
            && !sought.contains(value)
        {
            *value = stand_in.get_or_insert_with(|| value.clone()).clone();
        }
    }
}
