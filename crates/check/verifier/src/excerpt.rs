//! A short history that stands for a long one when a witness is confirmed.
//!
//! Whatever excuses the witness in the long history also does in the short one, so a witness that is confirmed against
//! the excerpt holds against the whole key. For a list or a queue, the operations that are left out can't matter.
//!
//! For a register, a legal order needs at most one overwrite before each operation of the witness, and can't tell apart
//! the values that nothing looks for. So writes that are alike, and that lie alike among the witness's operations, are
//! replaced by a few that each span them all. A `cas` keeps its condition if it is pending or overlaps the witness.

use history::{Call, Model, Moment, Op, OpId, Outcome, Reply, Skew, Time, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::search::is_blind_dequeue;
use crate::state::{seen, written};

/// Any further `cas` counts as a write.
const MAX_SWAPS: usize = 100_000;

/// Is given each of the key's operations twice: all to [`select`](Self::select), and then all to
/// [`summarise`](Self::summarise).
pub struct Excerpt {
    model: Model,
    witness: Vec<Op>,
    shown: FxHashSet<OpId>,
    /// The values that the witness names, and those that a selected `cas` expects.
    sought: FxHashSet<Value>,
    selected: FxHashMap<OpId, Op>,
    /// The value that stands for all that are not sought.
    unsought: Option<Value>,
    /// By call, and by how many of the witness's operations they follow and precede.
    overwrites: FxHashMap<(Call, usize, usize), Overwrites>,
}

struct Overwrites {
    ids: Vec<OpId>,
    earliest: Moment,
    latest: Moment,
}

impl Excerpt {
    /// A group model has no shorter form, so all of its operations are selected.
    pub fn new(model: Model, witness: &[Op]) -> Excerpt {
        let (selected, unsought, overwrites) = Default::default();
        let (shown, sought) = (witness.iter().map(|op| op.id).collect(), witness.iter().flat_map(values));
        let sought = sought.cloned().collect();
        Excerpt { model, witness: witness.to_vec(), shown, sought, selected, unsought, overwrites }
    }

    pub fn select(&mut self, op: &Op) {
        if self.shown.contains(&op.id) || self.is_needed_unchanged(op) {
            if let Call::Cas { expect, .. } = &op.call {
                self.sought.extend(expect.clone());
            }
            self.selected.insert(op.id, op.clone());
        }
    }

    fn is_needed_unchanged(&self, op: &Op) -> bool {
        match self.model {
            Model::Register => {
                let swaps = matches!(op.call, Call::Cas { .. }) && changes(op);
                let acknowledged = || self.witness.iter().filter(|shown| shown.is_ok());
                swaps
                    && self.selected.len() < MAX_SWAPS
                    && !acknowledged().all(|shown| shown.precedes(op))
                    && !acknowledged().all(|shown| op.precedes(shown))
            }
            Model::Append => written(op).is_some(),
            Model::FifoQueue if is_blind_dequeue(op) => true,
            Model::FifoQueue | Model::AtLeastOnceQueue => values(op).any(|value| self.sought.contains(value)),
            Model::Group(_) => true,
        }
    }

    pub fn summarise(&mut self, op: &Op) {
        if self.model != Model::Register || !changes(op) || self.selected.contains_key(&op.id) {
            return;
        }
        let call = match written(op) {
            Some(value) if self.sought.contains(value) => Call::Write(value.clone()),
            Some(value) => Call::Write(self.unsought.get_or_insert_with(|| value.clone()).clone()),
            None => Call::Delete,
        };
        let follows = self.witness.iter().filter(|shown| shown.precedes(op)).count();
        let precedes = self.witness.iter().filter(|shown| op.precedes(shown)).count();
        let none = Overwrites { ids: Vec::new(), earliest: Moment::NEVER, latest: Moment::BEGINNING };
        let alike = self.overwrites.entry((call, follows, precedes)).or_insert(none);
        (alike.earliest, alike.latest) = (alike.earliest.min(op.earliest()), alike.latest.max(op.latest()));
        // The rules on revisions ask whether a value was written twice, hence the extra one.
        if alike.ids.len() <= self.witness.len() {
            alike.ids.push(op.id);
        }
    }

    pub fn into_ops(self) -> Vec<Op> {
        let mut ops: Vec<Op> = self.selected.into_values().collect();
        for ((call, ..), Overwrites { ids, earliest, latest }) in self.overwrites {
            let start = Time(i64::try_from(earliest.0).unwrap_or(i64::MIN));
            let end = i64::try_from(latest.0).map(Time);
            let outcome = end.map_or(Outcome::Unknown, |end| Outcome::Ok { end, reply: Reply::Done });
            ops.extend(ids.into_iter().map(|id| Op {
                id,
                call: call.clone(),
                start,
                outcome: outcome.clone(),
                skew: Skew(0),
                host: None,
                node: None,
                revisions: None,
            }));
        }
        ops
    }
}

fn values(op: &Op) -> impl Iterator<Item = &Value> {
    seen(op).iter().chain(written(op))
}

/// Whether `op` may have changed a register.
fn changes(op: &Op) -> bool {
    op.outcome != Outcome::Failed && (op.call == Call::Delete || written(op).is_some())
}
