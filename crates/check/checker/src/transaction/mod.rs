//! Transactions over a group of keys, by the dependency graphs of Adya and Elle.
//!
//! The workload reveals the order of each key's versions, so a run needs no search: index the `writes`, resolve
//! the `reads` to versions, order the `versions`, and sort the `graph` topologically. That order is the
//! certificate. If there is none, a shortest `cycle` is the witness. Only appends that nobody read can need
//! a search, which is in `exclusion`, and blind writes, which are in `registers`.
//! `docs/models/transaction.md` has the rules.

mod bad_read;
mod coverage;
mod cycle;
mod diagnosis;
mod exclusion;
mod graph;
mod interference;
mod minimal;
mod reads;
mod registers;
mod schedule;
mod versions;
mod writes;

use history::transaction::{Isolation, Reply, Settings, Step};
use history::{Anomaly, Counts, InvalidReason, KeyHistory, Moment, NodeId, Op, OpId, Outcome};
use rustc_hash::FxHashSet;

use self::bad_read::BadRead;
use self::exclusion::Search;
use self::reads::Reads;
use self::versions::{Fork, VersionOrder};
use self::writes::Writes;
use crate::budget::{Budget, Exhausted};
use crate::diagnosis::Diagnosis;
use crate::group::{Coverage, GroupRules};
use crate::{CheckResult, Limits};

pub use cycle::{Dependency, Reason, Source};

/// An index into a group's operations, or into a witness.
pub type TxnId = u32;
type KeyId = u32;

/// What a step costs in the index of writes and in the graph.
const BYTES_PER_STEP: usize = 160;

/// One operation, with its steps and its span.
#[derive(Clone, Copy)]
struct Transaction<'a> {
    id: OpId,
    node: Option<NodeId>,
    steps: &'a [Step],
    reply: Option<&'a Reply>,
    /// Whether the transaction neither failed nor was refused.
    may_have_committed: bool,
    earliest: Moment,
    latest: Moment,
}

/// Why a check ended without an order.
enum Stop {
    /// With, for each `unknown` transaction known by then to have committed, one that saw it.
    BadRead(BadRead, Vec<Option<TxnId>>),
    Undecided(String),
    Exhausted(Exhausted),
}

impl GroupRules for Settings {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        let Some(transactions) = transactions(history.ops) else {
            return CheckResult::Undecided {
                reason: "an operation is not a transaction with its results".into(),
            };
        };
        let group = Group { isolation: self.isolation, ops: history.ops, transactions };
        let budget = Budget::new(limits);
        group.decide(budget).unwrap_or_else(|stop| match stop {
            Stop::BadRead(bad_read, observers) => {
                let (found, witness) = group.report_bad_read(&bad_read, &observers);
                group.minimise(found, witness, budget)
            }
            Stop::Undecided(reason) => CheckResult::Undecided { reason },
            Stop::Exhausted(limit) => {
                CheckResult::Undecided { reason: limit.describe(limits, "while ordering transactions") }
            }
        })
    }

    fn count(&self, ops: &[Op], counts: &mut Counts) {
        coverage::count(self, &transactions(ops).unwrap_or_default(), counts);
    }

    fn lost_writes(&self, ops: &[Op]) -> u64 {
        coverage::lost_writes(self, &transactions(ops).unwrap_or_default())
    }

    fn allowed_staleness(&self, _counts: &Counts) -> Option<String> {
        let note = "This level lets a transaction read a state of any age, so staleness was not checked.";
        (!self.isolation.respects_real_time()).then(|| note.to_owned())
    }

    fn invalid_reasons(&self, coverage: &Coverage) -> Vec<InvalidReason> {
        coverage::invalid_reasons(self, coverage)
    }
}

/// The cycle that the explanation of `witness` describes, if its anomaly is a cycle.
pub fn cycle_in(isolation: Isolation, kind: Anomaly, witness: &[Op]) -> Option<Vec<Dependency>> {
    let cycle =
        cycle::shortest(isolation, &transactions(witness)?, Budget::new(&Limits::default())).ok()??;
    (diagnosis::of_cycle(&cycle).kind == kind).then_some(cycle)
}

/// What explanations and drawings call the transaction at an index of a witness.
pub fn label(index: TxnId) -> String {
    format!("T{}", index + 1)
}

fn transactions(ops: &[Op]) -> Option<Vec<Transaction<'_>>> {
    ops.iter().map(Transaction::of).collect()
}

impl Transaction<'_> {
    fn of(op: &Op) -> Option<Transaction<'_>> {
        let (call, reply) = (op.call_of::<Settings>()?, op.reply_of::<Settings>());
        let may_have_committed = match op.outcome {
            Outcome::Ok { .. } => !reply.filter(|reply| reply.fits(call))?.refused,
            Outcome::Failed => false,
            Outcome::Unknown => true,
        };
        Some(Transaction {
            id: op.id,
            node: op.node,
            steps: call.steps(),
            reply,
            may_have_committed,
            earliest: op.earliest(),
            latest: op.latest(),
        })
    }
}

struct Group<'a> {
    isolation: Isolation,
    ops: &'a [Op],
    transactions: Vec<Transaction<'a>>,
}

impl Group<'_> {
    fn decide(&self, budget: Budget) -> Result<CheckResult, Stop> {
        let steps = self.transactions.iter().map(|txn| txn.steps.len() + 1).sum();
        let budget = budget.admit(steps, BYTES_PER_STEP)?;
        let writes = Writes::index(&self.transactions).map_err(Stop::Undecided)?;
        if writes.has_conditions && !self.isolation.has_snapshots() {
            return Err(Stop::Undecided(format!("{} says nothing of conditional writes", self.isolation)));
        }
        let reads = Reads::resolve(self.isolation, &self.transactions, &writes, budget)?;
        if registers::has_blind_writes(&self.transactions) {
            return Ok(registers::decide(self, &writes, &reads, budget)?);
        }
        let versions = match VersionOrder::infer(&writes, &reads) {
            Ok(versions) => versions,
            Err(Fork(pair)) => return self.report_cycle(pair.into(), &reads, budget),
        };

        let is_included =
            |txn: TxnId| reads.committed[txn as usize] || self.transactions[txn as usize].reply.is_some();
        let mut graph = versions.graph(self.isolation);
        graph.add_required_order(self.isolation, &self.transactions, is_included);
        let exclusions = versions.exclusions(self.isolation);
        let legal = |mut order: Vec<TxnId>| {
            order.retain(|&txn| is_included(txn));
            order.dedup();
            Ok(CheckResult::Legal { order })
        };
        let by_end = |txn: TxnId| self.transactions[txn as usize].latest;
        if let Some(order) = schedule::order(&graph, &exclusions, by_end, budget)? {
            return legal(order);
        }

        // A cycle that needs no clock is the stronger evidence.
        let without_time = versions.graph(self.isolation).shortest_cycle(budget).transpose();
        let cycle = without_time.or_else(|| graph.shortest_cycle(budget).transpose()).transpose()?;
        let with_readers = |mut suspects: Vec<TxnId>| {
            let steps = suspects.iter().flat_map(|&txn| self.transactions[txn as usize].steps);
            let written = steps.filter_map(Step::written);
            let readers = written.filter_map(|(key, _)| reads.longest[writes.key(key)? as usize].reader);
            suspects.extend(readers.collect::<Vec<_>>());
            suspects
        };
        if let Some(nodes) = cycle {
            let suspects = nodes.iter().filter_map(|&node| graph.transaction(node)).collect();
            return self.report_cycle(with_readers(suspects), &reads, budget);
        }
        match exclusion::search(&graph, &exclusions, by_end, budget)? {
            Search::Ordered(order) => legal(order),
            Search::Overlapping(suspects) => {
                let witness = self.witness(with_readers(suspects), &reads.observers);
                let found = self.misordering(&witness, self.isolation, budget)?;
                Ok(self.minimise(found.expect("the suspects must overlap"), witness, budget))
            }
        }
    }

    /// Cuts `suspects`, which show a cycle, down to those that its explanation needs.
    fn report_cycle(&self, suspects: Vec<TxnId>, reads: &Reads, budget: Budget) -> Result<CheckResult, Stop> {
        let mut witness = self.witness(suspects, &reads.observers);
        loop {
            let members: Vec<Transaction> =
                witness.iter().map(|&txn| self.transactions[txn as usize]).collect();
            let cycle =
                cycle::shortest(self.isolation, &members, budget)?.expect("the suspects show a cycle");
            let mentioned = diagnosis::mentioned(&cycle).map(|index| witness[index as usize]).collect();
            let needed = self.witness(mentioned, &reads.observers);
            if needed == witness {
                return Ok(self.minimise(
                    self.report(&witness, diagnosis::of_cycle(&cycle)),
                    witness,
                    budget,
                ));
            }
            witness = needed;
        }
    }

    /// `members` and the transactions that show that the `unknown` ones committed, each once, in order of start.
    fn witness(&self, mut members: Vec<TxnId>, observers: &[Option<TxnId>]) -> Vec<TxnId> {
        let mut included = FxHashSet::default();
        while let Some(txn) = members.pop() {
            if included.insert(txn) {
                members.extend(observers[txn as usize]);
            }
        }
        members.extend(included);
        members.sort_by_key(|&txn| (self.ops[txn as usize].start.0, self.ops[txn as usize].latest(), txn));
        members
    }

    fn report_bad_read(&self, bad_read: &BadRead, observers: &[Option<TxnId>]) -> (CheckResult, Vec<TxnId>) {
        let witness = self.witness(bad_read.transactions(), observers);
        let name = |txn| label(witness.iter().take_while(|&&member| member != txn).count() as TxnId);
        (self.report(&witness, bad_read.diagnose(&self.transactions, name)), witness)
    }

    fn report(&self, witness: &[TxnId], Diagnosis { kind, explanation }: Diagnosis) -> CheckResult {
        let witness: Vec<Op> = witness.iter().map(|&txn| self.ops[txn as usize].clone()).collect();
        let names: Vec<String> =
            (0..).zip(&witness).map(|(index, op)| format!("{} is {}", label(index), op.id)).collect();
        CheckResult::Illegal { kind, explanation: format!("{explanation} ({}.)", names.join(", ")), witness }
    }
}

impl From<Exhausted> for Stop {
    fn from(limit: Exhausted) -> Stop {
        Stop::Exhausted(limit)
    }
}
