//! Jepsen's and Maelstrom's `unique-ids`.

use super::{Completion, Decoder, Operation, misfit};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::unique_ids::{Call, Reply, Settings};
use crate::{Model, Value};

pub(in crate::foreign) struct UniqueIds;

impl Decoder for UniqueIds {
    type Call = Call;

    fn call(&self, Parts { f, .. }: &Parts) -> Result<Call, String> {
        (*f == "generate").then_some(Call::Generate).ok_or_else(|| misfit(f, "unique ids", ":generate"))
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let outcome = completion.outcome(origin, |id| match id {
            Edn::Int(number) => Ok(Reply::Id(Value::Int(*number)).into()),
            _ => Ok(Reply::Id(spelling(id)?.as_str().into()).into()),
        })?;
        if matches!(&completion, Completion::Ok(parts) if *parts.value == Edn::Nil) {
            output.leave_unchecked(
                "an id is nil, and the file can't show whether the store gave none or it was lost",
            );
        }
        output.add(origin, &key, call, outcome);
        Ok(())
    }

    fn finish(self, _: &mut Output) -> Model {
        Settings::default().into()
    }
}

/// Text that no other id has. Maelstrom's ids are often pairs of a node and a number.
fn spelling(id: &Edn) -> Result<String, String> {
    Ok(match id {
        Edn::Nil => "nil".to_owned(),
        Edn::Int(number) => number.to_string(),
        Edn::Text(text) => format!("'{}'", text.escape_default()),
        Edn::Keyword(word) | Edn::Number(word) => word.clone(),
        Edn::Map(_) => {
            let fields =
                id.fields().map(|(key, value)| Ok(format!("{} {}", spelling(key)?, spelling(value)?)));
            let mut fields = fields.collect::<Result<Vec<_>, String>>()?;
            fields.sort_unstable();
            format!("{{{}}}", fields.join(", "))
        }
        Edn::List(parts) => {
            format!("[{}]", parts.iter().map(spelling).collect::<Result<Vec<_>, _>>()?.join(" "))
        }
        _ => {
            return Err(
                "this is not an id; use a number, a string, a keyword, or a vector or a map of those".into(),
            );
        }
    })
}
