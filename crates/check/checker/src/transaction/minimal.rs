//! Cuts a witness down until no part of it shows an anomaly, of whatever kind.
//!
//! A cycle that needs no clock is the stronger evidence, so such a witness is not cut down to one that needs real time.

use history::transaction::Isolation;
use rustc_hash::FxHashSet;

use super::cycle;
use super::reads::Reads;
use super::writes::Writes;
use super::{Group, Stop, Transaction, TxnId, diagnosis, interference};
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
            let timeless = if self.isolation.allows_overlap() {
                Isolation::SnapshotIsolation
            } else {
                Isolation::Serializable
            };
            let needs_no_clock = self.anomaly_among(&members, timeless, &writes, budget).is_some();
            let isolation = if needs_no_clock { timeless } else { self.isolation };
            let without = |spare: usize| {
                let rest = [&members[..spare], &members[spare + 1..]].concat();
                self.anomaly_among(&rest, isolation, &writes, budget)
                    .filter(|(_, next)| !tried.contains(next))
            };
            match (0..members.len()).find_map(without) {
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
        let committed = match Reads::resolve(&transactions, writes, budget) {
            Ok(reads) => reads.committed,
            Err(Stop::BadRead(bad_read, observers)) => {
                return Some(self.report_bad_read(&bad_read, &observers));
            }
            Err(Stop::Undecided(_) | Stop::Exhausted(_)) => return None,
        };
        let took_place =
            |txn: &TxnId| committed[*txn as usize] || transactions[*txn as usize].reply.is_some();
        let witness: Vec<TxnId> = members.iter().copied().filter(took_place).collect();
        Some((self.misordering(&witness, isolation, budget).ok()??, witness))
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
            None => interference::find(isolation, &shown, budget)?,
        };
        Ok(diagnosis.map(|diagnosis| self.report(witness, diagnosis)))
    }
}
