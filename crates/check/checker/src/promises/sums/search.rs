//! A complete search for an order in which every observation sees its sums.
//!
//! It is Wing and Gong's search, with three reductions that hold because writes commute. While no observation is open,
//! only the write that ends first is placed. Of equal writes, the one that ends first is placed first. A read that fits is
//! placed at once.
//!
//! To place a write with an unknown outcome is a *guess*. A wrong guess often fits for a while, and uses up a write that
//! is needed later. So the search first goes as deep as it can without one, and then prefers few guesses at the deepest
//! states. Among equals, the state nearest to an open observation goes first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;

use history::Moment;
use rustc_hash::FxHashSet;

use super::{Change, NO_CHANGE, Step, Sums};
use crate::budget::{Budget, Exhausted};

/// With many clients, the states that need no guess are too many to exhaust. After this many with no progress, they
/// share the search's time with the guesses.
const STATES_BEFORE_GUESSING: usize = 4096;
/// How many of the deepest levels of guesses share that time.
const LEVELS_IN_TURN: usize = 24;
/// How much less time a level gets, for one, two, and more guesses since the last observation.
const GUESS_WEIGHTS: [usize; 3] = [1, 2, 4];

pub(super) enum Found {
    Order(Vec<u32>),
    /// There is no order, even of the steps that had begun by then.
    Stuck(Moment),
    TooManyStates,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// How many of the steps that have an end have been opened.
    opened: usize,
    /// Those of them that are not yet placed, by their ends. They all overlap.
    open: Vec<u32>,
    /// For some kinds of pending write, by index, how many are placed.
    used: Vec<(u32, u32)>,
    sums: Vec<i128>,
    /// Until an observation is placed, `sums` lacks what the key held before the first step.
    is_anchored: bool,
    /// A pending write has no end, so it can always be placed just before an observation.
    awaits_observation: bool,
}

struct Node {
    state: Rc<State>,
    /// The node before, and the operation that was placed since.
    parent: Option<(usize, Option<u32>)>,
    score: Score,
    /// How many pending writes have been tried next. `None` until the other steps have been.
    pending_tried: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct Score {
    /// The observations that are placed.
    depth: usize,
    /// The pending writes that are placed since the last observation.
    guesses: usize,
}

/// The nodes that wait at one depth, nearest first and then newest first, and how many have been taken.
#[derive(Default)]
struct Level {
    waiting: BinaryHeap<(Reverse<i128>, usize)>,
    taken: usize,
}

struct Search<'s, 'a> {
    /// The steps that have an end, by their starts.
    steps: Vec<&'s Step<'a>>,
    /// The writes with unknown outcomes. Equal ones are together, by their starts.
    pending: Vec<Vec<&'s Step<'a>>>,
    /// What a counter may hold before the first of `steps`, as sorted ranges. A bank may hold anything.
    bases: Option<Vec<[i128; 2]>>,
    only_grows: bool,
    nodes: Vec<Node>,
    seen: FxHashSet<Rc<State>>,
    /// The nodes whose next step needs no guess: deepest, nearest and then newest first.
    plain: BinaryHeap<(usize, Reverse<i128>, usize)>,
    /// The other nodes, by their depth and their weight.
    levels: BTreeMap<(usize, usize), Level>,
    /// The greatest depth, and how many nodes have been taken since it was reached.
    progress: (usize, usize),
    bytes: usize,
    furthest: Moment,
}

pub(super) fn search(sums: &Sums, max_states: usize, budget: Budget) -> Result<Found, Exhausted> {
    let first = sums.steps.iter().find(|step| step.is_required).map_or(Moment::NEVER, |step| step.start);
    let (early, rest): (Vec<&Step>, Vec<&Step>) = sums.steps.iter().partition(|step| step.end < first);
    let (unknown, steps): (Vec<&Step>, Vec<&Step>) =
        rest.into_iter().partition(|step| step.end == Moment::NEVER);
    let mut pending = BTreeMap::<Change, Vec<&Step>>::new();
    unknown.into_iter().for_each(|step| pending.entry(step.change).or_default().push(step));
    let mut search = Search {
        steps,
        pending: pending.into_values().collect(),
        bases: sums.starts_at_zero.then(|| subset_sums(&early, budget)).transpose()?,
        only_grows: sums.starts_at_zero && sums.steps.iter().all(|step| step.added_to(0) >= 0),
        nodes: Vec::new(),
        seen: FxHashSet::default(),
        plain: BinaryHeap::new(),
        levels: BTreeMap::new(),
        progress: (0, 0),
        bytes: 0,
        furthest: Moment::BEGINNING,
    };
    let is_anchored = sums.starts_at_zero && early.is_empty();
    let first = State {
        opened: 0,
        open: Vec::new(),
        used: Vec::new(),
        sums: vec![0; sums.width],
        is_anchored,
        awaits_observation: false,
    };
    search.add(first, None, Score::default());
    for turn in 0usize.. {
        let Some(node) = search.take() else { break };
        if search.nodes[node].state.open.is_empty() {
            return Ok(Found::Order(search.order_of(node)));
        }
        if search.nodes.len() > max_states {
            return Ok(Found::TooManyStates);
        }
        if turn % 64 == 0 {
            budget.reserve(search.bytes)?.check_time()?;
        }
        search.expand(node);
    }
    Ok(Found::Stuck(search.furthest))
}

impl<'s, 'a> Search<'s, 'a> {
    /// A wrong turn may lead to a level that is too large to exhaust, so the levels before it keep a share of the time.
    fn take(&mut self) -> Option<usize> {
        self.progress.1 += 1;
        let is_plains_turn = self.progress.1 < STATES_BEFORE_GUESSING || self.progress.1.is_multiple_of(2);
        if (is_plains_turn || self.levels.is_empty())
            && let Some((.., node)) = self.plain.pop()
        {
            return Some(node);
        }
        let (deepest, _) = *self.levels.last_key_value()?.0;
        let levels = self.levels.iter_mut().rev().take(LEVELS_IN_TURN);
        let (&key, level) = levels.min_by_key(|((depth, weight), level)| {
            (level.taken + 16) * weight * (1 + deepest - depth).min(64).pow(3)
        })?;
        let (_, node) = level.waiting.pop().expect("an empty level is removed");
        level.taken += 1;
        if level.waiting.is_empty() {
            self.levels.remove(&key);
        }
        Some(node)
    }

    fn expand(&mut self, node: usize) {
        let Node { ref state, score, pending_tried, .. } = self.nodes[node];
        if let Some(tried) = pending_tried {
            return self.place_pending(node, tried);
        }
        let state = state.clone();
        let open: Vec<&Step> = state.open.iter().map(|&step| self.steps[step as usize]).collect();
        let fits_now = |step: &&Step| step.change == NO_CHANGE && step.before.as_ref() == Some(&state.sums);
        if let Some(read) = open.iter().position(fits_now).filter(|_| state.is_anchored) {
            return self.place(node, read);
        }
        if !open[0].is_required && !state.awaits_observation {
            let mut next = State::clone(&state);
            next.open.remove(0);
            self.add(next, Some((node, None)), score);
        }
        let is_observed = open.iter().any(|step| step.before.is_some());
        // Before a bank's first read, leaving a write out is as good as placing it.
        let has_effect = state.is_anchored || self.bases.is_some();
        for (position, step) in open.iter().enumerate().take(if is_observed { open.len() } else { 1 }) {
            let is_equal = |other: &&Step| {
                (other.change, other.is_required, &other.before)
                    == (step.change, step.is_required, &step.before)
            };
            if (has_effect || step.is_required)
                && self.fits(&state, step)
                && !open[..position].iter().any(is_equal)
            {
                self.place(node, position);
            }
        }
        if is_observed && has_effect && !self.pending.is_empty() {
            self.nodes[node].pending_tried = Some(0);
            self.await_guess(node, 0);
        }
    }

    /// Tries the next few pending writes that lead nearest to an observation, and queues the node again for the rest.
    fn place_pending(&mut self, node: usize, pending_tried: usize) {
        let Node { ref state, score, .. } = self.nodes[node];
        let state = state.clone();
        let targets: Vec<(&[i128], i128)> = self.targets(&state).map(|it| (it, state.distance(it))).collect();
        let candidate = |(kind, writes): (u32, &Vec<&'s Step<'a>>)| {
            let slot = state.used.binary_search_by_key(&kind, |&(kind, _)| kind);
            let write = *writes.get(slot.map_or(0, |at| state.used[at].1 as usize))?;
            let distance_after = |&(target, distance): &(&[i128], i128)| {
                let gain = |&(column, amount): &(usize, i128)| {
                    let gap = target[column] - state.sums[column];
                    length(gap) - length(gap - amount)
                };
                distance - write.change.iter().map(gain).sum::<i128>()
            };
            let distance = targets.iter().map(distance_after).min()?;
            (write.start <= self.steps[state.open[0] as usize].end).then_some((distance, kind, slot, write))
        };
        let mut candidates: Vec<_> = (0..).zip(&self.pending).filter_map(candidate).collect();
        candidates.sort_unstable_by_key(|&(distance, kind, ..)| (distance, kind));
        let tried = candidates.len().min(2 * pending_tried + 1);
        for &(_, kind, slot, write) in &candidates[pending_tried..tried] {
            let mut next = State::clone(&state);
            match slot {
                Ok(at) => next.used[at].1 += 1,
                Err(at) => next.used.insert(at, (kind, 1)),
            }
            next.apply(write);
            self.add(next, Some((node, Some(write.at.index))), Score { guesses: score.guesses + 1, ..score });
        }
        self.nodes[node].pending_tried = Some(tried);
        if let Some(&(distance, ..)) = candidates.get(tried) {
            self.await_guess(node, distance);
        }
    }

    fn fits(&self, state: &State, step: &Step) -> bool {
        match (&step.before, &self.bases) {
            (Some(before), _) if state.is_anchored => *before == state.sums,
            (Some(before), Some(bases)) => {
                let base = before[0] - state.sums[0];
                bases
                    .get(bases.partition_point(|[_, most]| *most < base))
                    .is_some_and(|[least, _]| *least <= base)
            }
            (before, _) => before.is_some() || !state.awaits_observation,
        }
    }

    fn place(&mut self, node: usize, position: usize) {
        let mut next = State::clone(&self.nodes[node].state);
        let step = self.steps[next.open.remove(position) as usize];
        next.apply(step);
        let mut score = self.nodes[node].score;
        if step.before.is_some() {
            score = Score { depth: score.depth + 1, guesses: 0 };
            self.progress = self.progress.max((score.depth, 0));
        }
        self.add(next, Some((node, Some(step.at.index))), score);
    }

    /// Opens the steps that may come next, and queues the state unless it is known or hopeless.
    fn add(&mut self, mut state: State, parent: Option<(usize, Option<u32>)>, score: Score) {
        let end = |step: &u32| self.steps[*step as usize].end;
        while let Some(step) = self.steps.get(state.opened)
            && state.open.first().is_none_or(|first| step.start <= end(first))
        {
            state
                .open
                .insert(state.open.partition_point(|other| end(other) <= step.end), state.opened as u32);
            state.opened += 1;
        }
        self.furthest = state.open.first().map_or(self.furthest, |first| self.furthest.max(end(first)));
        let is_overshot = self.only_grows && self.targets(&state).any(|target| target[0] < state.sums[0]);
        let state = Rc::new(state);
        if !is_overshot && self.seen.insert(state.clone()) {
            self.bytes += 384 + 8 * state.open.len() + 16 * (state.used.len() + state.sums.len());
            let nearest = self.targets(&state).map(|target| state.distance(target)).min().unwrap_or(0);
            let (node, needs_guess) =
                (self.nodes.len(), state.awaits_observation && state.is_anchored && nearest > 0);
            self.nodes.push(Node { state, parent, score, pending_tried: needs_guess.then_some(0) });
            if needs_guess {
                self.await_guess(node, nearest);
            } else {
                self.plain.push((score.depth, Reverse(nearest), node));
            }
        }
    }

    /// No guess from the node that is yet to be tried leads nearer than `distance` to an observation.
    fn await_guess(&mut self, node: usize, distance: i128) {
        let Score { depth, guesses } = self.nodes[node].score;
        let weight = GUESS_WEIGHTS[guesses.min(GUESS_WEIGHTS.len() - 1)];
        self.levels.entry((depth, weight)).or_default().waiting.push((Reverse(distance), node));
    }

    /// The sums that the open observations need.
    fn targets(&self, state: &State) -> impl Iterator<Item = &[i128]> {
        state.open.iter().filter_map(|&step| self.steps[step as usize].before.as_deref())
    }

    fn order_of(&self, last: usize) -> Vec<u32> {
        let path = std::iter::successors(self.nodes[last].parent, |&(node, _)| self.nodes[node].parent);
        let mut order: Vec<u32> = path.filter_map(|(_, op)| op).collect();
        order.reverse();
        order
    }
}

impl State {
    fn distance(&self, target: &[i128]) -> i128 {
        target.iter().zip(&self.sums).map(|(one, other)| length(one - other)).sum()
    }

    fn apply(&mut self, step: &Step) {
        self.awaits_observation = step.end == Moment::NEVER;
        if let Some(before) = &step.before {
            self.sums.clone_from(before);
            self.is_anchored = true;
        }
        step.change.iter().for_each(|&(column, amount)| self.sums[column] += amount);
    }
}

/// One sum's part of a distance. A sum that is exactly right says far more than one that is nearly so.
fn length(gap: i128) -> i128 {
    if gap == 0 { 0 } else { (1 << 32) + gap.abs() }
}

/// Every sum of some of a counter's `adds`, as sorted ranges. Small amounts leave few gaps.
fn subset_sums(adds: &[&Step], budget: Budget) -> Result<Vec<[i128; 2]>, Exhausted> {
    let mut ranges = vec![[0, 0]];
    for add in adds {
        budget.reserve(4 * size_of_val(&ranges[..]))?.check_time()?;
        let shifted: Vec<[i128; 2]> =
            ranges.iter().map(|range| range.map(|end| end + add.added_to(0))).collect();
        ranges.extend(shifted);
        ranges.sort();
        ranges.dedup_by(|next, kept| {
            let touches = next[0] <= kept[1] + 1;
            kept[1] = if touches { kept[1].max(next[1]) } else { kept[1] };
            touches
        });
    }
    Ok(ranges)
}
