//! What the checker needs from a model.

use history::{KeyHistory, Op};

use crate::budget::{Budget, Exhausted};
use crate::diagnosis::Diagnosis;

/// One model's view of one key's history. `check_by` adds the limits on time and memory, and minimizes the witness.
pub(crate) trait Rules<'a> {
    /// The most memory that the model holds for each operation, apart from what it reserves from the budget.
    const BYTES_PER_OP: usize;

    fn new(history: KeyHistory<'a>) -> Self;

    fn decide(&self, budget: Budget) -> Result<Decision, Exhausted>;

    /// Whether the `witness_ops` have no legal order, even with the help of any of the history's other
    /// operations. If so the history is illegal, because its own order would be one such.
    fn refutes(&self, witness_ops: &[WitnessOp], effort: Effort, budget: Budget) -> Result<bool, Exhausted>;

    /// A witness that is minimal by construction, if the model can build one sooner than the `suspects` can be cut down.
    fn minimal_witness(&self, _suspects: &[u32]) -> Option<Vec<u32>> {
        None
    }

    /// Says what went wrong in a minimal witness, which is sorted by start.
    fn diagnose(&self, witness: &[Op]) -> Diagnosis;

    /// Says why nothing that was found can be used, if the model itself failed on the way.
    fn close(self) -> Result<(), String>
    where
        Self: Sized,
    {
        Ok(())
    }
}

pub(crate) enum Decision {
    /// A legal order, as indexes into the history.
    Legal(Vec<u32>),
    /// Operations that refute the history. The fewer there are, the sooner they become a witness.
    Illegal(Vec<u32>),
}

/// An operation as a witness shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WitnessOp {
    pub index: u32,
    /// Whether the operation is a `cas`, shown without its condition.
    pub as_write: bool,
}

impl WitnessOp {
    pub fn unchanged(index: u32) -> WitnessOp {
        WitnessOp { index, as_write: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effort {
    /// A refutation that is hard to find may be missed.
    Quick,
    Exact,
}
