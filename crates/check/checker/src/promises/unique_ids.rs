//! A sequence that never gives one id twice. `docs/models/unique-ids.md` has the rules.

use history::unique_ids::{Reply, Settings};
use history::{Anomaly, Value};

use super::{Indexed, Promise, Stop, Typed, flaw};
use crate::budget::Budget;
use crate::rules::Effort;

impl Promise for Settings {
    /// The certificate lists the operations by their ids.
    fn judge(&self, ops: &[Typed<Self>], _: Effort, _: Budget) -> Result<Vec<u32>, Stop> {
        let mut ids: Vec<(&Value, Indexed)> =
            ops.iter().filter_map(|op| op.reply.map(|Reply::Id(id)| (id, op.at))).collect();
        ids.sort_by_key(|&(id, _)| id);
        if let Some([(id, first), (_, second)]) = ids.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return flaw(
                Anomaly::Duplicate,
                &[*first, *second],
                format!("{first} and {second} both got the id {id}."),
            );
        }
        let mut last_begun: Option<(&Value, Indexed)> = None;
        for &(id, op) in ids.iter().filter(|_| self.increasing) {
            if let Some((lower, later)) = last_begun.filter(|(_, later)| op.precedes(later)) {
                let explanation =
                    format!("{later} got the id {lower}, and began after {op} had got the greater id {id}.");
                return flaw(Anomaly::Reordered, &[op, later], explanation);
            }
            last_begun = last_begun.filter(|(_, last)| last.earliest() > op.earliest()).or(Some((id, op)));
        }
        Ok(ids.into_iter().map(|(_, op)| op.index).collect())
    }
}
