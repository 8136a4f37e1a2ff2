//! Elle's transactions. A `:value` is a vector of `[:append key value]` and `[:r key list]` in a `list-append` history, and
//! of `[:w key value]` and `[:r key value]` in an `rw-register` one.
//!
//! Any transaction may use any keys, so a whole file is one group.
//!
//! The model's keys begin empty, so a read of the `--initial` value becomes a read of an empty key. A transaction that wrote
//! the first values would not do, since a level that ignores real time could order it after others.

use super::register::{USUAL_INITIAL, usual_initials};
use super::{Completion, Decoder, Operation, list, seen, written};
use crate::foreign::event::step_of;
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::transaction::{Call, Reply, Settings, Step, StepResult};
use crate::{Model, Options, Value};

/// The name of a file's one group.
const GROUP: &str = "transactions";

/// Stands for a read of nil from a register that began with a value, which no order explains.
const NIL: &str = "nil";

pub(in crate::foreign) struct Transactions<'a> {
    options: &'a Options,
    saw_usual_initial: bool,
    saw_nil: bool,
    /// Whether the keys hold lists or single values, once a step has shown that.
    has_lists: Option<bool>,
}

impl Transactions<'_> {
    pub fn new(options: &Options) -> Transactions<'_> {
        Transactions { options, saw_usual_initial: false, saw_nil: false, has_lists: None }
    }

    /// What the model's key holds, if the file's register holds `value`.
    fn register(&mut self, value: Option<Value>) -> Vec<Value> {
        self.saw_usual_initial |= value == Some(USUAL_INITIAL);
        self.saw_nil |= value.is_none();
        if value.as_ref() == self.options.initial_value() {
            return Vec::new();
        }
        vec![value.unwrap_or_else(|| NIL.into())]
    }

    fn note_doubtful_writes(&self, call: &Call, output: &mut Output) {
        let Some(initial) = self.options.initial_value() else { return };
        for (key, value) in call.steps().iter().filter_map(Step::written) {
            if value == initial {
                let why = format!("{value} is both the first value of key {key} and written to it");
                output.caveats.ambiguous_keys.entry(GROUP.to_owned()).or_insert(why);
            } else if *value == NIL.into() {
                output.leave_unchecked("with --initial, the string \"nil\" can't be told from nil");
            }
        }
    }
}

impl Decoder for Transactions<'_> {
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
        if self.has_lists == Some(true) && self.options.initial.is_some() {
            return Err("this is a history of lists, which begin empty; leave out --initial".into());
        }
        if !matches!(completion, Completion::Failed(_)) {
            self.note_doubtful_writes(&call, output);
        }
        let result = |(step, value): (Step, &Edn)| match step {
            Step::Read { .. } if value.items().is_some() => list(value).map(StepResult::List),
            Step::Read { .. } => seen(value).map(|value| StepResult::List(self.register(value))),
            _ => Ok(StepResult::Written),
        };
        let outcome = completion.outcome(origin, |_| {
            let results = results.into_iter().map(result).collect::<Result<_, _>>()?;
            Ok(Reply { refused: false, results }.into())
        })?;
        output.add(origin, GROUP, call, outcome);
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        if let Some(value) = self.options.initial_value() {
            output.note(&format!("A read of a register's first value, {value}, is shown as an empty list."));
        }
        let may_begin_as_usual = self.options.initial.is_none() && self.saw_usual_initial && !self.saw_nil;
        output.caveats.assumption = may_begin_as_usual.then(|| usual_initials(self.options));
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
