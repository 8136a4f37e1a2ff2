//! Porcupine's key-value store: strings, at first empty, with `:get`, `:put` and `:append`.
//!
//! Each key is a register. An append that some get saw is a `cas` from the string before it. Any other append is a write
//! of a value that no get returns, because nothing is read between it and the next put. Every legal order of those
//! operations is one of the file's. The converse needs each get to show which appends it saw, so a key on which
//! one does not is reported as ambiguous.

mod names;
mod prefixes;

use std::collections::{BTreeMap, BTreeSet};

use self::names::Names;
use self::prefixes::Prefixes;
use super::{Completion, Decoder, Operation, misfit};
use crate::foreign::layout::Parts;
use crate::foreign::output::{Origin, Output};
use crate::foreign::syntax::Edn;
use crate::{Call, Model, Outcome, Reply, Value};

#[derive(Default)]
pub(in crate::foreign) struct Strings(BTreeMap<String, Vec<Step>>);

#[derive(PartialEq)]
pub(in crate::foreign) enum StringCall {
    Get,
    Put(String),
    Append(String),
}

struct Step {
    origin: Origin,
    call: StringCall,
    /// With [`Reply::Saw`] for a get, and [`Reply::Done`] for the others.
    outcome: Outcome,
}

impl Decoder for Strings {
    type Call = StringCall;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<StringCall, String> {
        match (*f, &**value) {
            ("get", _) => Ok(StringCall::Get),
            ("put", Edn::Text(text)) => Ok(StringCall::Put(text.clone())),
            ("append", Edn::Text(text)) => Ok(StringCall::Append(text.clone())),
            ("put" | "append", _) => Err(NOT_A_STRING.into()),
            _ => Err(misfit(f, "strings", ":get, :put and :append")),
        }
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<StringCall>,
        completion: Completion,
        _: &mut Output,
    ) -> Result<(), String> {
        let outcome = completion.outcome(origin, |value| match (&call, value) {
            (StringCall::Get, Edn::Text(text)) => Ok(Reply::Saw(held(text))),
            (StringCall::Get, Edn::Nil) => Ok(Reply::Saw(None)),
            (StringCall::Get, _) => Err(NOT_A_STRING.into()),
            _ => Ok(Reply::Done),
        })?;
        self.0.entry(key).or_default().push(Step { origin, call, outcome });
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note(
            "Each string is checked as a register, with null for \"\". An append is a cas, or if no get saw it, a \
             write of \"…\" and its text.",
        );
        for (key, steps) in &self.0 {
            let Prefixes { of_appends, ambiguous } = Prefixes::of(steps);
            if let Some(line) = ambiguous {
                let why = format!(
                    "several sequences of puts and appends could give the string that line {line} got, and the one \
                     that was tried is illegal; give each put and append a text that no other has or is made of"
                );
                output.caveats.ambiguous_keys.insert(key.clone(), why);
            }
            let got: BTreeSet<&str> = steps.iter().filter_map(Step::got).collect();
            let mut names = Names::new(steps, &got);
            for (index, Step { origin, call, outcome }) in steps.iter().enumerate() {
                let (call, outcome) = match (call, of_appends.get(&index), outcome.clone()) {
                    (StringCall::Get, _, outcome) => (Call::Read, outcome),
                    (StringCall::Put(text), _, outcome) => {
                        (held(text).map_or(Call::Delete, Call::Write), outcome)
                    }
                    // An append of nothing has no effect and observes nothing, as a failed one.
                    (StringCall::Append(text), ..) if text.is_empty() => {
                        (Call::Write("".into()), Outcome::Failed)
                    }
                    (StringCall::Append(text), Some(prefix), outcome) => {
                        let is_ok = matches!(outcome, Outcome::Ok { .. });
                        let expect = (!prefix.is_empty()).then(|| names.of(prefix));
                        let call = Call::Cas { expect, value: names.of(&[*prefix, text].concat()) };
                        (call, if is_ok { origin.ok(Reply::Swapped) } else { outcome })
                    }
                    (StringCall::Append(text), None, outcome) => {
                        let mut unseen = format!("…{text}");
                        while got.range(unseen.as_str()..).next().is_some_and(|it| it.starts_with(&unseen)) {
                            unseen.insert(0, '…');
                        }
                        (Call::Write(unseen.as_str().into()), outcome)
                    }
                };
                output.add(*origin, key, call, outcome);
            }
            if names.has_numbers() {
                output.note("A long string that a key held between two appends, and no get returned, is shown as a number.");
            }
        }
        Model::Register
    }
}

const NOT_A_STRING: &str = "this is not a string; with :get, :put and :append every value must be one";

fn held(text: &str) -> Option<Value> {
    (!text.is_empty()).then(|| text.into())
}

impl Step {
    fn got(&self) -> Option<&str> {
        match &self.outcome {
            Outcome::Ok { reply: Reply::Saw(Some(Value::Text(text))), .. } => Some(text),
            _ => None,
        }
    }

    fn latest(&self) -> i64 {
        if let Outcome::Ok { end, .. } = self.outcome { end.0 } else { i64::MAX }
    }
}
