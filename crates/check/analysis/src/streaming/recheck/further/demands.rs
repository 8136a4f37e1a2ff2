//! The parts of a register's history that only an unknown delete, or an unknown write that nothing saw, can explain.
//!
//! Such an operation takes effect once at most, but every later window is given it afresh. So each window is also checked
//! without them, and the witnesses of that are gathered, to be checked together at the end of the key.

use checker::{CheckResult, Limits};
use history::{Anomaly, Call, Found, KeyHistory, Model, Op, Reply, Value};
use rustc_hash::FxHashSet;

use super::waivers::Waivers;
use super::windows::Window;
use crate::streaming::follow::{effect_only, needs};

/// Showing that a witness is minimal takes a search for each of its operations, so a longer one could not be confirmed.
const MAX_GATHERED: usize = 100_000;

#[derive(Default)]
pub(super) struct Demands {
    pub gathered: Window,
    /// The replies that have been gathered, which the next window has too.
    waivers: Waivers,
}

impl Demands {
    /// Gathers from a `window` whose anomalies have been `waived`. `last_delete` is the last acknowledged one before it.
    pub fn gather(&mut self, window: &Window, waived: &Waivers, last_delete: Option<&Op>, limits: &Limits) {
        let mut ops: Vec<Op> = window.ops.iter().filter_map(|op| waived.apply(op.clone())).collect();
        let needed: FxHashSet<Value> = ops.iter().flat_map(needs).cloned().collect();
        let is_unseen = |op: &mut Op| match checker::written(op) {
            _ if op.is_ok() => false,
            Some(value) => !needed.contains(value),
            None => op.call == Call::Delete,
        };
        let unseen: Vec<Op> = ops.extract_if(.., is_unseen).collect();
        let room = MAX_GATHERED.min(limits.memory / size_of::<Op>() / 2);
        while !unseen.is_empty() && self.gathered.ops.len() < room {
            ops = ops.into_iter().filter_map(|op| self.waivers.apply(op)).collect();
            let history = KeyHistory { model: Model::Register, drained: false, ops: &ops };
            let CheckResult::Illegal { witness, .. } = checker::check(history, limits) else { return };
            for op in &witness {
                self.gathered.add_or_strengthen(&window.recorded[&op.id], op.clone());
            }
            for op in helpers(&witness, window, last_delete) {
                self.gathered.add(op, if op.is_ok() { effect_only(op) } else { Some(op.clone()) });
            }
            if !self.waivers.add(Model::Register, Anomaly::StaleRead, &witness, &ops) {
                return;
            }
        }
    }
}

/// The operations that may explain a part of `witness`. Without the last delete before it, a write of an earlier witness
/// would seem to be the one that a `null` follows.
fn helpers<'a>(witness: &[Op], window: &'a Window, last_delete: Option<&'a Op>) -> Vec<&'a Op> {
    let has_refusal = witness.iter().any(|op| op.reply() == Some(&Reply::Refused(Found::Untold)));
    let acknowledged = || witness.iter().filter(|shown| shown.is_ok());
    let changes = window.recorded.values().filter(|op| match op.call {
        Call::Delete => op.is_ok(),
        _ => has_refusal && checker::written(op).is_some(),
    });
    let (before, others): (Vec<&Op>, Vec<&Op>) =
        changes.partition(|op| acknowledged().all(|shown| op.precedes(shown)));
    let deletes_before = before.into_iter().filter(|op| op.call == Call::Delete).chain(last_delete);
    let meanwhile = others.into_iter().filter(|op| !acknowledged().all(|shown| shown.precedes(op)));
    meanwhile.chain(deletes_before.max_by_key(|op| op.latest())).collect()
}
