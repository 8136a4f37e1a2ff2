//! Jepsen's `counter`, and Maelstrom's `g-counter` and `pn-counter`.

use super::{Completion, Decoder, Operation, misfit};
use crate::Model;
use crate::counter::{Call, Reply, Settings};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;

pub(in crate::foreign) struct Counters;

impl Decoder for Counters {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        match *f {
            "add" => Ok(Call::Add { amount: value.int().ok_or("this is not an amount; use an integer")? }),
            "read" | "final-read" => Ok(Call::Read),
            _ => Err(misfit(f, "a counter", ":add and :read")),
        }
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let outcome = completion.outcome(origin, |value| match (call, value) {
            (Call::Add { .. }, _) => Ok(Reply::Done.into()),
            (Call::Read, Edn::Nil) => Ok(Reply::Count(0).into()),
            (Call::Read, Edn::Int(count)) => Ok(Reply::Count(*count).into()),
            (Call::Read, _) => Err("this is not a count; use a signed 64-bit integer".into()),
        })?;
        output.add(origin, &key, call, outcome);
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note("The counter must be linearizable, which asks more than the bounds that Jepsen checks.");
        Settings::default().into()
    }
}
