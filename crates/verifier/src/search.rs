//! Exhaustive search for a legal order of a register's or a queue's operations.
//!
//! It tries every order, breadth first. There are four shortcuts, each explained where it is taken:
//! values that nothing looks for are all the same value; of identical operations the most urgent goes
//! first; a position that is no better than one already reached is dropped; and an operation that need
//! not happen is not tried where it can't matter.

use std::collections::VecDeque;
use std::time::Instant;

use fixedbitset::FixedBitSet;
use history::{Call, Moment, Op, Outcome, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Rejection;
use crate::state::{State, seen};

/// Roughly how many bytes of positions a search may remember.
pub const MEMORY: usize = 256 << 20;

/// Whether the `ok` operations of `witness` have a legal order, with the help of any of its `unknown`
/// ones and any of `extra`.
pub(crate) fn is_legal(
    start: State,
    witness: &[Op],
    extra: Vec<Op>,
    deadline: Option<Instant>,
) -> Result<bool, Rejection> {
    let moves = Moves::new(witness, extra);
    let mut waiting = FixedBitSet::with_capacity(moves.required);
    waiting.insert_range(..);
    let first = Position { waiting, state: start, floor: Moment::DAWN, spent: Vec::new() };

    let mut reached = Reached::default();
    let mut frontier = VecDeque::from([(first, false)]);
    while let Some((position, after_optional)) = frontier.pop_front() {
        let Some(most_urgent) = position.waiting.minimum() else { return Ok(true) };
        for index in moves.worth_trying(&position, moves.ops[most_urgent].latest(), after_optional) {
            if reached.bytes > MEMORY || deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(Rejection::TooHard);
            }
            let next = moves.play(&position, index).filter(|next| reached.admit(next, &moves.ops));
            frontier.extend(next.map(|next| (next, index >= moves.required)));
        }
    }
    Ok(false)
}

/// Where an order has got to.
#[derive(Clone)]
struct Position {
    /// The required operations that it has yet to place.
    waiting: FixedBitSet,
    state: State,
    /// The latest start of anything placed.
    floor: Moment,
    /// The optional operations that it has placed, in ascending order.
    spent: Vec<usize>,
}

impl Position {
    fn has_spent(&self, index: usize) -> bool {
        self.spent.binary_search(&index).is_ok()
    }
}

#[derive(Default)]
struct Reached {
    positions: FxHashMap<(FixedBitSet, State), Vec<Position>>,
    bytes: usize,
}

impl Reached {
    /// Remembers `new`, unless an earlier position differs only in being no later and in having all the
    /// optional operations that `new` can still use. Whatever follows from `new` follows from that one.
    fn admit(&mut self, new: &Position, ops: &[Op]) -> bool {
        let rivals = self.positions.entry((new.waiting.clone(), new.state.clone())).or_default();
        let unusable = |&index: &usize| new.has_spent(index) || ops[index].latest() < new.floor;
        if rivals.iter().any(|old| old.floor <= new.floor && old.spent.iter().all(unusable)) {
            return false;
        }
        rivals.push(new.clone());
        self.bytes += footprint(new);
        true
    }
}

/// A position is held up to three times: as a key, as a rival and in the frontier.
fn footprint(position: &Position) -> usize {
    let queued = if let State::Queue(queue) = &position.state { queue.len() } else { 0 };
    let heap = size_of_val(position.waiting.as_slice()) + size_of_val(&*position.spent);
    3 * (size_of::<Position>() + heap + queued * size_of::<Value>())
}

/// Operations that differ only in their times, by their starts, each with the latest end so far.
type Twins = Vec<(usize, Moment)>;

/// Every operation that an order may use.
#[derive(Default)]
struct Moves {
    /// The required ones by their ends, and then the optional ones.
    ops: Vec<Op>,
    required: usize,
    /// Optional writes and deletes.
    overwrites: Vec<Twins>,
    /// Optional swaps, by the state that they need. In any other they do nothing.
    swaps: FxHashMap<State, Vec<Twins>>,
    others: Vec<Twins>,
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
            let twins = indexes.into_iter().scan(Moment::DAWN, |reach, index| {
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
            home.push(twins.collect());
        }
        Moves { ops, required, ..moves }
    }

    /// What may come next, given that a required operation ends at `ceiling`.
    fn worth_trying(&self, position: &Position, ceiling: Moment, after_optional: bool) -> Vec<usize> {
        // To overwrite an optional operation at once is the same as not to have placed it.
        let overwrites = if after_optional { &[][..] } else { &self.overwrites };
        let swaps = self.swaps.get(&position.state).into_iter().flatten();
        let all = self.others.iter().chain(overwrites).chain(swaps);
        let mut next: Vec<usize> = all.flat_map(|twins| self.most_urgent(twins, position, ceiling)).collect();

        // An unknown dequeue has no end, so it can wait until just before a dequeue that has a reply.
        if !next.iter().any(|&index| self.ops[index].call == Call::Dequeue && self.ops[index].is_ok()) {
            next.retain(|&index| !is_blind_dequeue(&self.ops[index]));
        }
        next
    }

    /// The twins that can be placed now, less each one for which another is ready as soon and ends no
    /// later: the two can trade places in any legal order. For unknown operations this is counting.
    fn most_urgent(&self, twins: &Twins, position: &Position, ceiling: Moment) -> Vec<usize> {
        let over = twins.partition_point(|&(_, reach)| reach < position.floor);
        let mut chosen = Vec::new();
        let mut soonest_end = None;
        for &(index, _) in &twins[over..] {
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
        next.state.apply(op).then_some(next)
    }
}

pub(crate) fn is_blind_dequeue(op: &Op) -> bool {
    op.call == Call::Dequeue && op.outcome == Outcome::Unknown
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
