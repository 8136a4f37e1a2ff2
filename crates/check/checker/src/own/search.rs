//! Searches for a legal order, knowing only the model's `step`.
//!
//! A *configuration* is a state, with the operations that led to it. Required operations are placed as late as they can
//! be: the search tries the one that ends first, and places another ahead of it only if that leads nowhere. It is
//! best-first, so a dead end is met with one extra operation before two, and with another order of the last few required
//! operations before any optional one. Three rules keep it small, and none can lose a legal order:
//!
//! - A read is placed as soon as its reply fits, since it changes nothing.
//! - Of two operations that the model can't tell apart, the more urgent goes first.
//! - A configuration is dropped if another differs only in having used fewer of the optional operations.

use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::problem::{Candidate, Problem};
use super::transitions::{StateId, Transitions};
use crate::budget::{Budget, Exhausted};

/// What advancing the front by one operation is worth. Each write that is placed ahead of the front costs 1.
const FRONT_WORTH: i64 = 4;
/// The work of trying one step, where comparing two configurations is 1.
pub(super) const STEP_WORK: u64 = 8;
/// A new configuration often has a new state, whose steps all need the interpreter.
const CONFIGURATION_WORK: u64 = 8 * STEP_WORK;
const WORK_BETWEEN_CHECKS: u64 = 256 * STEP_WORK;
const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Strategy {
    /// Finds an order soonest, if there is one.
    Find,
    /// Tries every order with `n` optional operations before any with more, and so visits the fewest configurations.
    Refute,
    /// As `Refute`, but limits only how many optional operations take effect, and lets them repeat. That allows more, so
    /// only a refutation counts. A counter with 30 pending additions then has 150 configurations in place of thousands.
    RefuteRelaxed,
}

pub(super) enum Found {
    Order(Vec<u32>),
    /// No order gets past the required operation `front`. It was tried in `states`.
    NoOrder {
        front: u32,
        states: Vec<StateId>,
    },
    OutOfWork,
}

struct Configuration {
    state: StateId,
    front: u32,
    /// In `Search::lists`, each sorted: the required operations beyond the front that are placed, and the optional ones.
    ahead: Range<u32>,
    used: Range<u32>,
    /// In `Search::lists`: what was placed since `parent`, as indexes into the history.
    placed: Range<u32>,
    parent: u32,
    /// The next one with the same hash of `state`, `front` and `ahead`.
    next: u32,
    score: i64,
    is_dropped: bool,
}

/// A configuration's moves from `first` on: each overlapping required operation, and then each optional one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Moves {
    priority: i64,
    configuration: u32,
    first: u32,
}

#[derive(Clone, Copy)]
enum Move {
    Start,
    Required(u32),
    Optional(u32),
}

pub(super) struct Search<'a> {
    problem: &'a Problem,
    transitions: &'a mut Transitions,
    strategy: Strategy,
    configurations: Vec<Configuration>,
    lists: Vec<u32>,
    by_hash: FxHashMap<u64, u32>,
    queue: BinaryHeap<Moves>,
    /// The `ahead` of the configuration that is being made.
    ahead: Vec<u32>,
    solution: Option<u32>,
    pub work: u64,
}

impl<'a> Search<'a> {
    pub fn new(problem: &'a Problem, transitions: &'a mut Transitions, strategy: Strategy) -> Search<'a> {
        let length = problem.required.len().min(1 << 12);
        Search {
            problem,
            transitions,
            strategy,
            configurations: Vec::with_capacity(length),
            lists: Vec::with_capacity(4 * length),
            by_hash: FxHashMap::with_capacity_and_hasher(length, FxBuildHasher),
            queue: BinaryHeap::with_capacity(length),
            ahead: Vec::new(),
            solution: None,
            work: 0,
        }
    }

    pub fn run(&mut self, max_work: u64, budget: Budget) -> Result<Found, Exhausted> {
        self.add(NONE, Move::Start, Transitions::INITIAL);
        let mut next_check = 0;
        loop {
            if let Some(solution) = self.solution {
                return Ok(Found::Order(self.order(solution)));
            }
            if self.work >= next_check {
                next_check = self.work + WORK_BETWEEN_CHECKS;
                budget.reserve(self.bytes())?.check_time()?;
            }
            if self.work > max_work || self.transitions.has_failed() {
                return Ok(Found::OutOfWork);
            }
            match self.queue.pop() {
                Some(moves) if self.configurations[moves.configuration as usize].is_dropped => {}
                Some(moves) => self.advance(moves),
                None => return Ok(self.dead_end()),
            }
        }
    }

    /// Vectors and tables may be half empty. `lists` is indexed by `u32`.
    fn bytes(&self) -> usize {
        if self.lists.len() > NONE as usize / 2 {
            return usize::MAX;
        }
        let each = size_of::<Configuration>() + size_of::<Moves>() + size_of::<(u64, u32)>();
        let own = 2 * (self.configurations.len() * each + size_of_val(&self.lists[..]));
        own + self.problem.bytes() + self.transitions.bytes()
    }

    fn optional_cost(&self) -> i64 {
        if self.strategy == Strategy::Find { 4 * FRONT_WORTH } else { 1 << 36 }
    }

    /// Tries the moves until one makes a new configuration, and queues the rest.
    fn advance(&mut self, Moves { priority, configuration: parent, first }: Moves) {
        let Configuration { state, front, score, .. } = self.configurations[parent as usize];
        let (problem, before) = (self.problem, self.work);
        let (overlapping, deadline) = (problem.overlapping(front), problem.deadline(front));
        for number in first.. {
            let (chosen, candidate) = match overlapping.get(number as usize) {
                Some(&place) => (Move::Required(place), problem.required[place as usize]),
                None => {
                    let place = number - overlapping.len() as u32;
                    let candidate = problem.optional.get(place as usize);
                    let Some(&candidate) = candidate.filter(|it| it.step.span.start <= deadline) else {
                        return;
                    };
                    if priority == score {
                        let priority = score - self.optional_cost() + 1;
                        return self.queue.push(Moves { priority, configuration: parent, first: number });
                    }
                    (Move::Optional(place), candidate)
                }
            };
            if !self.allows(parent, chosen, candidate) {
                continue;
            }
            self.work += STEP_WORK;
            let count = self.configurations.len();
            for outcome in self.transitions.step(state, candidate.step.call) {
                let (next, reply) = self.transitions.outcome(outcome);
                if matches!(chosen, Move::Optional(_)) || Some(reply) == candidate.step.reply {
                    self.add(parent, chosen, next);
                }
            }
            if self.configurations.len() > count || self.work > before + WORK_BETWEEN_CHECKS {
                return self.queue.push(Moves { priority, configuration: parent, first: number + 1 });
            }
        }
    }

    fn allows(&self, parent: u32, chosen: Move, Candidate { step, twin }: Candidate) -> bool {
        let Configuration { front, ahead, used, .. } = &self.configurations[parent as usize];
        let has = |list: &Range<u32>, place: u32| self.list(list).binary_search(&place).is_ok();
        match chosen {
            Move::Start => true,
            Move::Required(place) => {
                let is_waiting = |twin: u32| {
                    let start = self.problem.required[twin as usize].step.span.start;
                    twin >= *front && start <= self.problem.deadline(*front) && !has(ahead, twin)
                };
                !step.is_read && !has(ahead, place) && !twin.is_some_and(is_waiting)
            }
            Move::Optional(_) if self.strategy == Strategy::RefuteRelaxed => {
                let one_more = self.problem.optional.get(used.len());
                twin.is_none()
                    && one_more.is_some_and(|it| it.step.span.start <= self.problem.deadline(*front))
            }
            Move::Optional(place) => !has(used, place) && twin.is_none_or(|twin| has(used, twin)),
        }
    }

    /// Adds the configuration that `chosen` leads to, unless a known one is as good.
    fn add(&mut self, parent: u32, chosen: Move, state: StateId) {
        let (problem, mark) = (self.problem, self.lists.len());
        let from = self.configurations.get(parent as usize);
        let (front, ahead, mut used) =
            from.map_or((0, 0..0, 0..0), |it| (it.front, it.ahead.clone(), it.used.clone()));
        self.ahead.clear();
        self.ahead.extend_from_slice(&self.lists[ahead.start as usize..ahead.end as usize]);
        if let Move::Optional(place) = chosen {
            self.lists.extend_from_within(used.start as usize..used.end as usize);
            self.lists.insert(mark + self.lists[mark..].partition_point(|&other| other < place), place);
            used = self.since(mark);
        }
        let first_placed = self.lists.len();
        match chosen {
            Move::Start => {}
            Move::Required(place) => self.place(place),
            Move::Optional(place) => self.lists.push(problem.optional[place as usize].step.index),
        }
        let front = self.place_reads(front, state);
        let (placed, first_ahead) = (self.since(first_placed), self.lists.len());
        self.lists.extend_from_slice(&self.ahead);

        let writes_ahead = self.ahead.iter().filter(|&&place| !problem.required[place as usize].step.is_read);
        let score = i64::from(front) * FRONT_WORTH
            - writes_ahead.count() as i64
            - used.len() as i64 * self.optional_cost();
        let ahead = self.since(first_ahead);
        let new =
            Configuration { state, front, ahead, used, placed, parent, next: NONE, score, is_dropped: false };
        let Some(number) = self.insert(new) else { return self.lists.truncate(mark) };
        match front as usize == problem.required.len() {
            true => self.solution = Some(number),
            false => self.queue.push(Moves { priority: score, configuration: number, first: 0 }),
        }
    }

    fn place(&mut self, place: u32) {
        self.ahead.insert(self.ahead.partition_point(|&other| other < place), place);
        self.lists.push(self.problem.required[place as usize].step.index);
    }

    /// Places every read that `state` explains, and returns the new front.
    fn place_reads(&mut self, mut front: u32, state: StateId) -> u32 {
        let problem = self.problem;
        // The reads that begin by this time have been tried.
        let mut tried = None;
        loop {
            let passed = self.ahead.iter().zip(front..).take_while(|&(&place, next)| place == next).count();
            self.ahead.drain(..passed);
            front += passed as u32;
            if front as usize == problem.required.len() || tried == Some(problem.deadline(front)) {
                return front;
            }
            for &place in problem.overlapping(front) {
                let read = &problem.required[place as usize].step;
                if read.is_read && Some(read.span.start) > tried && self.ahead.binary_search(&place).is_err()
                {
                    self.work += 1;
                    let mut outcomes = self.transitions.step(state, read.call);
                    if outcomes.any(|outcome| Some(self.transitions.outcome(outcome).1) == read.reply) {
                        self.place(place);
                    }
                }
            }
            tried = Some(problem.deadline(front));
        }
    }

    /// `None` if a known configuration is as good. Drops those that `new` is better than.
    fn insert(&mut self, mut new: Configuration) -> Option<u32> {
        let (hash, number) =
            (FxBuildHasher.hash_one((new.state, new.front, &self.ahead)), self.configurations.len());
        new.next = self.by_hash.get(&hash).copied().unwrap_or(NONE);
        let mut at = new.next;
        while let Some(old) = self.configurations.get(at as usize) {
            self.work += 1;
            let next = old.next;
            if !old.is_dropped
                && (old.state, old.front, self.list(&old.ahead)) == (new.state, new.front, &self.ahead)
            {
                if self.leaves_as_much(&old.used, &new.used) {
                    return None;
                }
                self.configurations[at as usize].is_dropped = self.leaves_as_much(&new.used, &old.used);
            }
            at = next;
        }
        self.by_hash.insert(hash, number as u32);
        self.configurations.push(new);
        self.work += CONFIGURATION_WORK;
        Some(number as u32)
    }

    /// Whether every optional operation that is free after `other` is free after `used`.
    fn leaves_as_much(&self, used: &Range<u32>, other: &Range<u32>) -> bool {
        let mut others = self.list(other).iter();
        used.len() <= other.len()
            && (self.strategy == Strategy::RefuteRelaxed
                || self.list(used).iter().all(|place| others.find(|&other| other >= place) == Some(place)))
    }

    fn order(&self, solution: u32) -> Vec<u32> {
        let (mut order, mut at) = (Vec::with_capacity(self.problem.required.len()), solution);
        while let Some(configuration) = self.configurations.get(at as usize) {
            order.extend(self.list(&configuration.placed).iter().rev());
            at = configuration.parent;
        }
        order.reverse();
        order
    }

    fn dead_end(&self) -> Found {
        let front = self.configurations.iter().map(|it| it.front).max().expect("the start is one");
        let states = self.configurations.iter().filter(|it| it.front == front).map(|it| it.state).collect();
        Found::NoOrder { front, states }
    }

    fn list(&self, range: &Range<u32>) -> &[u32] {
        &self.lists[range.start as usize..range.end as usize]
    }

    fn since(&self, mark: usize) -> Range<u32> {
        mark as u32..self.lists.len() as u32
    }
}
