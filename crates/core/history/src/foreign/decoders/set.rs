//! Jepsen's `set` and `set-full`, and Maelstrom's `g-set`.

use super::{Completion, Decoder, Operation, list, misfit, written};
use crate::Model;
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::set::{Call, Reply, Settings};

pub(in crate::foreign) struct Sets;

impl Decoder for Sets {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        match *f {
            "add" => Ok(Call::Add { value: written(value)? }),
            "read" | "final-read" => Ok(Call::Read),
            _ => Err(misfit(f, "a set", ":add and :read")),
        }
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let reply = |value: &Edn| match (&call, value) {
            (Call::Add { .. }, _) => Ok(Reply::Done),
            (Call::Read, Edn::Set(items)) => {
                items.iter().map(written).collect::<Result<_, _>>().map(Reply::Values)
            }
            (Call::Read, _) => list(value).map(Reply::Values),
        };
        let outcome = completion.outcome(origin, |value| reply(value).map(Into::into))?;
        output.add(origin, &key, call, outcome);
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note(
            "Every read of the set must be linearizable, which asks more than Jepsen's set checkers do.",
        );
        Settings::default().into()
    }
}
