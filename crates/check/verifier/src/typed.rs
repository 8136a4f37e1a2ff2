//! The operations of a group model, with their calls and replies in that model's own types.

use std::ops::Deref;

use history::{Op, Outcome};

use crate::Rejection;
use crate::minimal::Effort;

pub(crate) struct Typed<'a, Call, Reply> {
    pub op: &'a Op,
    pub call: &'a Call,
    /// Present exactly if the operation was `ok`, and then of a kind that answers the call.
    pub reply: Option<&'a Reply>,
}

/// Implemented by a group model's settings.
pub(crate) trait Rules<Call, Reply> {
    /// Succeeds only if `ops` are legal. `certificate` indexes them, and is not trusted.
    fn confirm_certificate(&self, ops: &[Typed<Call, Reply>], certificate: &[u32]) -> Result<(), Rejection>;

    /// Succeeds only if `witness`, which is a subset of `ops`, shows them to be illegal.
    fn confirm_witness(
        &self,
        ops: &[Typed<Call, Reply>],
        witness: &[Typed<Call, Reply>],
    ) -> Result<(), Rejection>;

    /// As `confirm_witness`, for a `part` of a confirmed one. That decides only whether the whole is minimal.
    fn confirm_part(
        &self,
        ops: &[Typed<Call, Reply>],
        part: &[Typed<Call, Reply>],
        _: Effort,
    ) -> Result<(), Rejection> {
        self.confirm_witness(ops, part)
    }
}

impl<Call, Reply> Typed<'_, Call, Reply> {
    pub fn has_failed(&self) -> bool {
        matches!(self.op.outcome, Outcome::Failed)
    }
}

impl<Call, Reply> Deref for Typed<'_, Call, Reply> {
    type Target = Op;

    fn deref(&self) -> &Op {
        self.op
    }
}

/// A numbered rule of the model's page in `docs/models`, and one of the operations that break it.
pub(crate) struct BrokenRule(pub u8, pub history::OpId);

/// Fails with that rule unless it `holds`.
pub(crate) fn require(holds: bool, rule: u8, op: &Op) -> Result<(), BrokenRule> {
    if holds { Ok(()) } else { Err(BrokenRule(rule, op.id)) }
}

impl From<BrokenRule> for Rejection {
    fn from(BrokenRule(rule, op): BrokenRule) -> Rejection {
        Rejection::Unproved(format!("{op} breaks rule {rule} of the model"))
    }
}
