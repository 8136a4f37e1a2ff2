//! What the verifier needs from a group model.

use std::time::Duration;

use history::{GroupModel, KeyHistory, Listed, Op, Operations};

use crate::Rejection;
use crate::minimal::Effort;
use crate::typed::{Rules, Typed};

/// A model's [`Rules`], for operations whose types have not been checked.
pub(crate) trait GroupRules {
    /// Succeeds only if the whole history is legal. `certificate` indexes `history.ops`, and is not trusted.
    fn confirm_certificate(&self, history: KeyHistory, certificate: &[u32]) -> Result<(), Rejection>;

    /// Succeeds only if `witness` shows the history to be illegal. Its operations are the history's own, each once.
    fn confirm_witness(&self, history: KeyHistory, witness: &[Op], limit: Duration) -> Result<(), Rejection>;

    /// Whether `part` of a witness is a witness too, which shows that the whole is not minimal.
    fn is_refuted_by_part(
        &self,
        history: KeyHistory,
        part: &[Op],
        effort: Effort,
        limit: Duration,
    ) -> Result<bool, Rejection>;
}

impl<M: Listed + Rules<M::Call, M::Reply>> GroupRules for M {
    fn confirm_certificate(&self, history: KeyHistory, certificate: &[u32]) -> Result<(), Rejection> {
        Rules::confirm_certificate(self, &typed::<M>(history.ops)?, certificate)
    }

    fn confirm_witness(&self, history: KeyHistory, witness: &[Op], _: Duration) -> Result<(), Rejection> {
        Rules::confirm_witness(self, &typed::<M>(history.ops)?, &typed::<M>(witness)?)
    }

    fn is_refuted_by_part(
        &self,
        history: KeyHistory,
        part: &[Op],
        effort: Effort,
        _: Duration,
    ) -> Result<bool, Rejection> {
        match self.confirm_part(&typed::<M>(history.ops)?, &typed::<M>(part)?, effort) {
            Err(Rejection::TooHard) => Err(Rejection::TooHard),
            confirmed => Ok(confirmed.is_ok()),
        }
    }
}

type TypedOps<'a, M> = Vec<Typed<'a, <M as Operations>::Call, <M as Operations>::Reply>>;

fn typed<M: Listed>(ops: &[Op]) -> Result<TypedOps<'_, M>, Rejection> {
    let mut typed = Vec::with_capacity(ops.len());
    for op in ops {
        let (call, reply) = (op.call_of::<M>(), op.reply_of::<M>());
        let call = call.filter(|call| reply.map_or(!op.is_ok(), |reply| M::fits(call, reply)));
        typed.push(Typed { op, call: call.ok_or(Rejection::Malformed(op.id))?, reply });
    }
    Ok(typed)
}

pub(crate) fn rules(model: &GroupModel) -> &dyn GroupRules {
    history::settings_of!(model)
}
