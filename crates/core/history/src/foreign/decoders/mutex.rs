//! Knossos's mutex, which has no owner, no lease and no token: a register that is swapped between two values.

use super::{Completion, Decoder, Operation, misfit};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::{Call, Model, Reply};

pub(in crate::foreign) struct Mutex;

impl Mutex {
    pub const FREE: &str = "free";
    const HELD: &str = "held";
}

impl Decoder for Mutex {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        let (from, to) = match *f {
            "acquire" => (Mutex::FREE, Mutex::HELD),
            "release" => (Mutex::HELD, Mutex::FREE),
            _ => return Err(misfit(f, "a mutex", ":acquire and :release")),
        };
        if **value != Edn::Nil {
            return Err(
                "this value may be a lock's name, its owner or a token, and a mutex has none of those; \
                        make it nil, and give a name as `:key`"
                    .into(),
            );
        }
        Ok(Call::Cas { expect: Some(from.into()), value: to.into() })
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        output.add(origin, &key, call, completion.outcome(origin, |_| Ok(Reply::Swapped))?);
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note(
            "A mutex is checked as a register that worker -1 sets to \"free\". An acquire is a cas to \"held\", and \
             a release is a cas back.",
        );
        Model::Register
    }
}
