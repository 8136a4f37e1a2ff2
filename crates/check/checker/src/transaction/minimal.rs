//! Cuts a witness down until no part of it shows an anomaly, of whatever kind.
//!
//! A cycle that needs no clock is the stronger evidence, so such a witness is not cut down to one that needs real time.

use std::ops::Range;

use history::Value;
use history::transaction::{Isolation, Step, StepResult};
use rustc_hash::{FxHashMap, FxHashSet};

use super::bad_read::{BadRead, Problem};
use super::cycle;
use super::reads::Reads;
use super::writes::Writes;
use super::{Group, Stop, Transaction, TxnId, diagnosis, interference, registers};
use crate::CheckResult;
use crate::budget::{Budget, Exhausted};

impl Group<'_> {
    /// `found` is an anomaly of the `members`, which are in order of start. It stands if the budget runs out.
    pub(super) fn minimise(
        &self,
        mut found: CheckResult,
        mut members: Vec<TxnId>,
        budget: Budget,
    ) -> CheckResult {
        let Ok(writes) = Writes::index(&self.transactions) else { return found };
        // A bad read's witness gets its writer back, so a step need not make the witness smaller.
        let mut tried = FxHashSet::default();
        loop {
            tried.insert(members.clone());
            let timeless = self.isolation.timeless();
            let needs_no_clock = self.anomaly_among(&members, timeless, &writes, budget).is_some();
            let isolation = if needs_no_clock { timeless } else { self.isolation };
            let without = |spare: Range<usize>| {
                let rest = [&members[..spare.start], &members[spare.end..]].concat();
                self.anomaly_among(&rest, isolation, &writes, budget)
                    .filter(|(_, next)| !tried.contains(next))
            };
            match spares(members.len()).find_map(without) {
                Some(smaller) => (found, members) = smaller,
                None => return found,
            }
        }
    }

    /// What the `members` show with nothing of the other transactions but their writes, and its witness.
    fn anomaly_among(
        &self,
        members: &[TxnId],
        isolation: Isolation,
        writes: &Writes,
        budget: Budget,
    ) -> Option<(CheckResult, Vec<TxnId>)> {
        budget.check_time().ok()?;
        let mut transactions: Vec<Transaction> =
            self.transactions.iter().map(|&txn| Transaction { steps: &[], reply: None, ..txn }).collect();
        members.iter().for_each(|&txn| transactions[txn as usize] = self.transactions[txn as usize]);
        let committed = match Reads::resolve(isolation, &transactions, writes, budget) {
            Ok(reads) => reads.committed,
            Err(Stop::BadRead(bad_read, observers)) => {
                return Some(self.report_bad_read(&bad_read, &observers));
            }
            Err(Stop::Undecided(_) | Stop::Exhausted(_)) => return None,
        };
        if writes.appends
            && isolation.has_snapshots()
            && let Some(bad_read) = self.diverging_lists(members)
        {
            return Some(self.report_bad_read(&bad_read, &vec![None; transactions.len()]));
        }
        let took_place =
            |txn: &TxnId| committed[*txn as usize] || transactions[*txn as usize].reply.is_some();
        let witness: Vec<TxnId> = members.iter().copied().filter(took_place).collect();
        Some((self.misordering(&witness, isolation, budget).ok()??, witness))
    }

    /// Two whole lists of a key of which neither is a prefix of the other. [`Reads`] compares them only without their
    /// readers' own appends, since the rest shows as a cycle wherever the writers are members too.
    fn diverging_lists(&self, members: &[TxnId]) -> Option<BadRead> {
        let mut longest: FxHashMap<Value, (TxnId, &[Value])> = FxHashMap::default();
        for &reader in members {
            let Transaction { steps, reply, .. } = self.transactions[reader as usize];
            let lists =
                steps.iter().zip(reply.iter().flat_map(|reply| &reply.results)).flat_map(|read| match read {
                    (Step::Read { key }, StepResult::List(list)) => vec![(key.clone(), list)],
                    (_, StepResult::Entries(all)) => {
                        all.iter().map(|(key, list)| (Value::Int(*key), list)).collect()
                    }
                    _ => Vec::new(),
                });
            for (key, list) in lists {
                let known = longest.entry(key.clone()).or_insert((reader, list));
                if list.starts_with(known.1) {
                    *known = (reader, list);
                } else if !known.1.starts_with(list) {
                    let (list, other, other_list) = (list.clone(), known.0, known.1.to_vec());
                    return Some(BadRead {
                        reader,
                        problem: Problem::IncompatibleOrder { key, list, other, other_list },
                    });
                }
            }
        }
        None
    }

    /// Why no order fits the dependencies among `witness`, all of which took place.
    pub(super) fn misordering(
        &self,
        witness: &[TxnId],
        isolation: Isolation,
        budget: Budget,
    ) -> Result<Option<CheckResult>, Exhausted> {
        let shown: Vec<Transaction> = witness.iter().map(|&txn| self.transactions[txn as usize]).collect();
        let diagnosis = match cycle::shortest(isolation, &shown, budget)? {
            Some(cycle) => Some(diagnosis::of_cycle(&cycle)),
            None if registers::has_blind_writes(&shown) => None,
            None => interference::find(isolation, &shown, budget)?,
        };
        Ok(diagnosis.map(|diagnosis| self.report(witness, diagnosis)))
    }
}

/// The parts of a witness to try without: the quarters of a large one, and then each member.
fn spares(members: usize) -> impl Iterator<Item = Range<usize>> {
    const LARGE: usize = 32;
    let quarters =
        (0..4).filter(move |_| members >= LARGE).map(move |at| at * members / 4..(at + 1) * members / 4);
    quarters.chain((0..members).map(|member| member..member + 1))
}
