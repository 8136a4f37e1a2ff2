//! Lists that are appended to and read whole, one key at a time.

use super::{Completion, Decoder, Operation, list, misfit, written};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::{Call, Model, Reply};

pub(in crate::foreign) struct Lists;

impl Decoder for Lists {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        match *f {
            "read" | "get" => Ok(Call::Read),
            "append" => written(value).map(Call::Append),
            _ => Err(misfit(f, "lists", ":append and :read")),
        }
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let outcome = completion.outcome(origin, |value| match call {
            Call::Read => Ok(Reply::List(list(value)?.into())),
            _ => Ok(Reply::Done),
        })?;
        output.add(origin, &key, call, outcome);
        Ok(())
    }

    fn finish(self, _: &mut Output) -> Model {
        Model::Append
    }
}
