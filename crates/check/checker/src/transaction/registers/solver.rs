//! A complete search for the order of blind writes.
//!
//! Transactions are placed by their ends, each after whatever it has to wait for: its dependencies, and the readers of the
//! versions that it replaces. So what has been placed is always legal, and a wrong choice shows as a cycle of waits. One
//! pair of writers on that cycle is then swapped, and only what was placed since the first of them is undone. A cycle with
//! no pair left to swap goes back to the latest guess that it depends on, which is conflict-directed backjumping.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::Problem;
use crate::budget::{Budget, Exhausted};
use crate::transaction::TxnId;
use crate::transaction::graph::{Graph, Node, Successors};

pub(super) struct Refutation {
    /// The transactions that it needs.
    pub core: BTreeSet<TxnId>,
    /// The cycle under the order that was tried first, which is the likeliest.
    pub first_cycle: Vec<Link>,
    pub has_choices: bool,
}

pub(super) struct Link {
    pub from: TxnId,
    pub to: TxnId,
    pub cause: Cause,
}

/// Why one node waits for another.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Known,
    /// An index into the constraints.
    Constraint(usize),
    /// The other reads the first of these versions, and this one commits the second.
    Read([usize; 2]),
    /// The other commits the first of these versions, and this one begins to write the second.
    Write([usize; 2]),
}

/// Of two writers of a key, the first commits before the second begins.
struct Constraint {
    order: [TxnId; 2],
    grounds: Grounds,
}

#[derive(Default)]
struct Grounds {
    /// The constraints that were only guessed, by index.
    guesses: BTreeSet<usize>,
    transactions: BTreeSet<TxnId>,
}

#[derive(Clone, Copy)]
enum Status {
    Unplaced,
    Waiting,
    PlacedAt(usize),
}

struct Solver<'p, 'a> {
    problem: &'p Problem<'a>,
    graph: Graph,
    predecessors: Successors,
    /// The transactions still to be placed, with the next one last. Some may have been placed since.
    agenda: Vec<TxnId>,
    sequence: Vec<Node>,
    status: Vec<Status>,
    /// For each key, its initial version and those whose writers have begun, in order.
    orders: Vec<Vec<usize>>,
    constraints: Vec<Constraint>,
    /// The indexes of the constraints, by their second transaction.
    constraints_on: FxHashMap<TxnId, Vec<usize>>,
}

/// Returns a certificate, or why there is none.
pub(super) fn solve(problem: &Problem, budget: Budget) -> Result<Result<Vec<TxnId>, Refutation>, Exhausted> {
    let (mut solver, mut first_cycle, mut has_choices) = (Solver::new(problem), None, false);
    while let Some(&txn) = solver.agenda.last() {
        let Err(cycle) = solver.place(solver.graph.commit(txn)) else {
            solver.agenda.pop();
            continue;
        };
        budget.reserve(512 * solver.constraints.len())?.check_time()?;
        let first_cycle = first_cycle.get_or_insert_with(|| solver.links(&cycle));
        match solver.way_out(&cycle) {
            Ok(constraint) => solver.impose(constraint),
            Err(core) => {
                return Ok(Err(Refutation { core, first_cycle: std::mem::take(first_cycle), has_choices }));
            }
        }
        has_choices = true;
    }
    let mut order: Vec<TxnId> =
        solver.sequence.iter().filter_map(|&node| solver.graph.transaction(node)).collect();
    order.dedup();
    Ok(Ok(order))
}

impl<'p, 'a> Solver<'p, 'a> {
    fn new(problem: &'p Problem<'a>) -> Solver<'p, 'a> {
        let Problem { isolation, transactions, versions, keys, .. } = problem;
        let mut graph = Graph::new(*isolation, transactions.len());
        for (writer, readers) in
            versions.iter().filter_map(|version| Some((version.writer?, &version.readers)))
        {
            readers.iter().for_each(|&reader| graph.add(graph.commit(writer), graph.begin(reader)));
        }
        graph.add_required_order(*isolation, transactions, |_| true);
        let mut agenda = Vec::from_iter(0..transactions.len() as TxnId);
        agenda.sort_by_key(|&txn| std::cmp::Reverse(transactions[txn as usize].latest));
        Solver {
            problem,
            predecessors: graph.predecessors(),
            agenda,
            sequence: Vec::new(),
            status: vec![Status::Unplaced; graph.nodes()],
            orders: keys.iter().map(|&(_, initial)| vec![initial]).collect(),
            constraints: Vec::new(),
            constraints_on: FxHashMap::default(),
            graph,
        }
    }

    /// Places `goal` after all that it waits for. The error is a cycle: each node, and why it waits for the next.
    fn place(&mut self, goal: Node) -> Result<(), Vec<(Node, Cause)>> {
        // Each waiting node, why it waits for the next, and what else it waits for.
        let (mut path, mut next) = (Vec::<(Node, Cause, Vec<(Node, Cause)>)>::new(), goal);
        loop {
            match self.status[next as usize] {
                Status::PlacedAt(_) => {}
                Status::Unplaced => {
                    self.status[next as usize] = Status::Waiting;
                    path.push((next, Cause::Known, Vec::new()));
                }
                Status::Waiting => {
                    path.iter().for_each(|&(node, ..)| self.status[node as usize] = Status::Unplaced);
                    let cycle = path.iter().skip_while(|(node, ..)| *node != next);
                    return Err(cycle.map(|&(node, cause, _)| (node, cause)).collect());
                }
            }
            let Some((node, cause, awaited)) = path.last_mut() else { return Ok(()) };
            if awaited.is_empty() {
                *awaited = self.awaited_by(*node);
            }
            if let Some(first) = awaited.pop() {
                (next, *cause) = first;
            } else {
                next = *node;
                self.append(next);
                path.pop();
            }
        }
    }

    /// Those that hold under every order of the writes come last, and so are followed first.
    fn awaited_by(&self, node: Node) -> Vec<(Node, Cause)> {
        let (Problem { isolation, versions, written, .. }, graph) = (self.problem, &self.graph);
        let mut awaited = Vec::new();
        if let Some(txn) = graph.transaction(node).filter(|_| isolation.has_snapshots()) {
            for &own in &written[txn as usize] {
                let order = &self.orders[versions[own].key];
                let last =
                    *order.iter().rfind(|&&version| version != own).expect("a key has an initial version");
                let readers = versions[last]
                    .readers
                    .iter()
                    .filter(|&&reader| reader != txn && node == graph.commit(txn));
                awaited.extend(readers.map(|&reader| (graph.begin(reader), Cause::Read([last, own]))));
                awaited.extend(
                    versions[last].writer.map(|writer| (graph.commit(writer), Cause::Write([last, own]))),
                );
            }
            let first =
                |&index: &usize| (graph.commit(self.constraints[index].order[0]), Cause::Constraint(index));
            awaited.extend(self.constraints_on.get(&txn).into_iter().flatten().map(first));
            // Which version a commit replaces is not known until its transaction has begun.
            if node != graph.begin(txn) && !self.is_placed(graph.begin(txn)) {
                awaited.clear();
            }
        }
        awaited.extend(self.predecessors.of(node).iter().map(|&before| (before, Cause::Known)));
        awaited.retain(|&(before, _)| !self.is_placed(before));
        awaited
    }

    fn is_placed(&self, node: Node) -> bool {
        matches!(self.status[node as usize], Status::PlacedAt(_))
    }

    /// The transaction that begins at `node`, if one does.
    fn beginning_at(&self, node: Node) -> Option<TxnId> {
        self.graph.transaction(node).filter(|&txn| node == self.graph.begin(txn))
    }

    fn append(&mut self, node: Node) {
        self.status[node as usize] = Status::PlacedAt(self.sequence.len());
        self.sequence.push(node);
        for &version in
            self.beginning_at(node).into_iter().flat_map(|txn| &self.problem.written[txn as usize])
        {
            self.orders[self.problem.versions[version].key].push(version);
        }
    }

    /// A constraint that breaks the `cycle`, or else the transactions that rule every order out.
    fn way_out(&mut self, cycle: &[(Node, Cause)]) -> Result<Constraint, BTreeSet<TxnId>> {
        let (mut grounds, mut choices) = (Grounds::default(), BTreeSet::new());
        for &(node, cause) in cycle {
            grounds.transactions.extend(self.graph.transaction(node));
            let order = match cause {
                Cause::Known => continue,
                Cause::Constraint(index) => self.constraints[index].order.map(Some),
                Cause::Read(pair) | Cause::Write(pair) => {
                    pair.map(|version| self.problem.versions[version].writer)
                }
            };
            let [Some(first), Some(second)] = order else { continue };
            grounds.transactions.insert(first);
            let mut on_second =
                self.constraints_on.get(&second).into_iter().flatten().map(|&it| &self.constraints[it]);
            if let Some(constraint) = on_second.find(|constraint| constraint.order[0] == first) {
                grounds.guesses.extend(&constraint.grounds.guesses);
                grounds.transactions.extend(&constraint.grounds.transactions);
            } else {
                choices.insert([first, second]);
            }
        }
        // The more that two writers overlap, the likelier it is that they committed in the other order.
        let overlap = |order: &&[TxnId; 2]| {
            let [first, second] = order.map(|txn| &self.problem.transactions[txn as usize]);
            first.latest.0 - second.earliest.0
        };
        if let Some(&[first, second]) = choices.iter().max_by_key(overlap) {
            if choices.len() > 1 {
                grounds = Grounds { guesses: [self.constraints.len()].into(), ..Grounds::default() };
            }
            return Ok(Constraint { order: [second, first], grounds });
        }
        let Some(wrong_guess) = grounds.guesses.pop_last() else { return Err(grounds.transactions) };
        let [first, second] = self.constraints[wrong_guess].order;
        for Constraint { order: [_, txn], .. } in self.constraints.drain(wrong_guess..) {
            self.constraints_on.entry(txn).or_default().pop();
        }
        Ok(Constraint { order: [second, first], grounds })
    }

    /// Also undoes the begin of the constraint's second transaction, and all that followed it.
    fn impose(&mut self, constraint: Constraint) {
        let [_, second] = constraint.order;
        self.constraints_on.entry(second).or_default().push(self.constraints.len());
        self.constraints.push(constraint);
        let Status::PlacedAt(position) = self.status[self.graph.begin(second) as usize] else { return };
        for node in self.sequence.split_off(position).into_iter().rev() {
            self.status[node as usize] = Status::Unplaced;
            self.agenda.extend(self.graph.transaction(node).filter(|&txn| node == self.graph.commit(txn)));
            for &version in
                self.beginning_at(node).into_iter().flat_map(|txn| &self.problem.written[txn as usize])
            {
                self.orders[self.problem.versions[version].key].pop();
            }
        }
    }

    /// The waits between different transactions, with each one's `to` as the next one's `from`.
    fn links(&self, cycle: &[(Node, Cause)]) -> Vec<Link> {
        let waits =
            cycle.iter().rev().filter_map(|&(node, cause)| Some((self.graph.transaction(node)?, cause)));
        let links =
            waits.clone().zip(waits.cycle().skip(1)).map(|((from, _), (to, cause))| Link { from, to, cause });
        links.filter(|link| link.from != link.to).collect()
    }
}
