//! Elle's list-append transactions, whose `:value` is a vector of `[:append key value]` and `[:r key list]`.
//!
//! Any transaction may use any keys, so a whole file is one group.

use super::{Completion, Decoder, Operation, list, written};
use crate::foreign::event::step_of;
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::transaction::{Call, Reply, Settings, Step, StepResult};
use crate::{Model, Value};

/// The name of a file's one group.
const GROUP: &str = "transactions";

pub(in crate::foreign) struct Transactions;

impl Decoder for Transactions {
    type Call = Call;

    fn call(&self, parts: &Parts) -> Result<Call, String> {
        let value = if parts.f == "txn" { &parts.value } else { &Edn::Nil };
        Ok(Call::Txn { steps: steps(value)?.into_iter().map(|(step, _)| step).collect() })
    }

    fn decode(
        &mut self,
        Operation { origin, call, .. }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let result = |(step, value): (Step, &Edn)| match step {
            Step::Read { .. } => list(value).map(StepResult::List),
            _ => Ok(StepResult::Written),
        };
        let outcome = completion.outcome(origin, |value| {
            let results = steps(value)?.into_iter().map(result).collect::<Result<_, _>>()?;
            Ok(Reply { refused: false, results }.into())
        })?;
        output.add(origin, GROUP, call, outcome);
        Ok(())
    }

    fn finish(self, _: &mut Output) -> Model {
        Settings::default().into()
    }
}

/// Each step, with its last field.
fn steps(value: &Edn) -> Result<Vec<(Step, &Edn)>, String> {
    let steps = value
        .items()
        .ok_or("this is not a transaction; give it `:f :txn` and a vector of steps as `:value`")?;
    steps.iter().map(step).collect()
}

fn step(step: &Edn) -> Result<(Step, &Edn), String> {
    match step_of(step) {
        Some(("r", [name])) => Ok((Step::Read { key: key(name)? }, &Edn::Nil)),
        Some(("r", [name, value])) => Ok((Step::Read { key: key(name)? }, value)),
        Some(("append", [name, value])) => {
            Ok((Step::Append { key: key(name)?, value: written(value)? }, value))
        }
        _ => Err("a transaction of several steps can only read and append; write each as [:r key list] or \
                  [:append key value]"
            .into()),
    }
}

/// A keyword keeps its colon, so that `:x` is not `"x"`.
fn key(name: &Edn) -> Result<Value, String> {
    match name {
        Edn::Int(number) => Ok(Value::Int(*number)),
        Edn::Text(text) | Edn::Keyword(text) => Ok(text.as_str().into()),
        _ => Err("this is not a key; use an integer, a string or a keyword".into()),
    }
}
