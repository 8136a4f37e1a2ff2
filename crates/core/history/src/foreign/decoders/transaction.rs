//! Elle's transactions. A `:value` is a vector of `[:append key value]` and `[:r key list]` in a `list-append` history, and
//! of `[:w key value]` and `[:r key value]` in an `rw-register` one.
//!
//! Any transaction may use any keys, so a whole file is one group.

use super::{Completion, Decoder, Operation, list, seen, written};
use crate::foreign::event::step_of;
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::transaction::{Call, Reply, Settings, Step, StepResult};
use crate::{Model, Value};

/// The name of a file's one group.
const GROUP: &str = "transactions";

#[derive(Default)]
pub(in crate::foreign) struct Transactions {
    /// Whether the keys hold lists or single values, once a step has shown that.
    has_lists: Option<bool>,
}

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
        let results = if let Completion::Ok(parts) = &completion { steps(&parts.value)? } else { Vec::new() };
        let asked = call.steps().iter().map(|step| (step, &Edn::Nil));
        for (step, value) in asked.chain(results.iter().map(|(step, value)| (step, *value))) {
            let is_of_list = match (step, value) {
                (Step::Read { .. }, Edn::Nil) => continue,
                (Step::Append { .. }, _) | (_, Edn::List(_)) => true,
                _ => false,
            };
            if *self.has_lists.get_or_insert(is_of_list) != is_of_list {
                return Err(
                    "this file has both lists and registers; use either :append or :w throughout".into()
                );
            }
        }
        let result = |(step, value): (Step, &Edn)| match step {
            Step::Read { .. } if value.items().is_some() => list(value).map(StepResult::List),
            Step::Read { .. } => seen(value).map(|value| StepResult::List(Vec::from_iter(value))),
            _ => Ok(StepResult::Written),
        };
        let outcome = completion.outcome(origin, |_| {
            let results = results.into_iter().map(result).collect::<Result<_, _>>()?;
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
        Some(("w", [name, value])) => Ok((Step::Write { key: key(name)?, value: written(value)? }, value)),
        _ => {
            Err("this is not a step; write each as [:r key value], [:append key value] or [:w key value]"
                .into())
        }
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
