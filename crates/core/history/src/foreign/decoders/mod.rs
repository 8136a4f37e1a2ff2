//! What the operations of each model's Jepsen histories mean.
//!
//! A decoder expresses them in a model that Faultline has, so the checker and the verifier need no code for the file's.
//! Both trust it, as they trust an adapter. Its operations must therefore be legal exactly if the file's are, or it must
//! say in the [`Output`] where they may not be.

mod bank;
mod bank_bounds;
mod counter;
mod drains;
mod kafka;
mod list;
mod mutex;
mod queue;
mod register;
mod set;
mod stale_reads;
mod strings;
mod transaction;
mod unique_ids;
mod unordered_queue;

pub(super) use self::bank::Banks;
pub(super) use self::counter::Counters;
pub(super) use self::kafka::Kafka;
pub(super) use self::list::Lists;
pub(super) use self::mutex::Mutex;
pub(super) use self::queue::Queues;
pub(super) use self::register::Registers;
pub(super) use self::set::Sets;
pub(super) use self::strings::Strings;
pub(super) use self::transaction::Transactions;
pub(super) use self::unique_ids::UniqueIds;
pub(super) use self::unordered_queue::UnorderedQueues;
use super::layout::Parts;
use super::output::{Origin, Output};
use super::syntax::Edn;
use crate::{Model, Outcome, Reply, Value};

/// Each error says what is wrong with the entry at hand, and how to mend it.
pub(super) trait Decoder {
    /// What was asked. An enum, whose variant an `:info` must repeat.
    type Call: PartialEq;

    /// Fields that this model's tests add to their entries.
    const FIELDS: &[&str] = &[];

    /// What an entry asks, without any result that it has.
    fn call(&self, parts: &Parts) -> Result<Self::Call, String>;

    /// Operations come in the order of their completions.
    fn decode(
        &mut self,
        operation: Operation<Self::Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String>;

    /// Adds the operations that had to wait for the whole file, and returns the model of them all.
    fn finish(self, output: &mut Output) -> Model;
}

pub(super) struct Operation<C> {
    pub origin: Origin,
    pub key: String,
    pub call: C,
}

pub(super) enum Completion<'a> {
    Ok(Parts<'a>),
    /// A `:fail` or an `:info` has its parts if it is laid out as an invocation is.
    Failed(Option<Parts<'a>>),
    Unknown(Option<Parts<'a>>),
}

impl Completion<'_> {
    /// An operation that did not succeed may have the results of its first steps here, or an error.
    fn value(&self) -> &Edn {
        match self {
            Completion::Ok(parts) | Completion::Failed(Some(parts)) | Completion::Unknown(Some(parts)) => {
                &parts.value
            }
            _ => &Edn::Nil,
        }
    }

    /// `reply` reads the value of an `:ok`.
    fn outcome(
        &self,
        origin: Origin,
        reply: impl FnOnce(&Edn) -> Result<Reply, String>,
    ) -> Result<Outcome, String> {
        Ok(match self {
            Completion::Ok(parts) => origin.ok(reply(&parts.value)?),
            Completion::Failed(_) => Outcome::Failed,
            Completion::Unknown(_) => Outcome::Unknown,
        })
    }
}

fn misfit(f: &str, model: &str, functions: &str) -> String {
    let f = f.escape_debug();
    format!(
        "`:{f}` does not fit this history of {model}; use {functions}, or name another model with --model"
    )
}

fn written(value: &Edn) -> Result<Value, String> {
    seen(value)?.ok_or_else(|| "nil can be seen but not written; use an integer or a string".into())
}

fn seen(value: &Edn) -> Result<Option<Value>, String> {
    match value {
        Edn::Nil => Ok(None),
        Edn::Int(number) => Ok(Some(Value::Int(*number))),
        Edn::Text(text) => Ok(Some(text.as_str().into())),
        _ => Err("this is not a value that a store can hold; use a signed 64-bit integer or a string".into()),
    }
}

/// A member of a reply. A store may answer with nil there, which is then a value that nobody wrote.
fn member(value: &Edn) -> Result<Value, String> {
    Ok(seen(value)?.unwrap_or_else(|| "nil, which can't be written".into()))
}

fn list(value: &Edn) -> Result<Vec<Value>, String> {
    match value {
        Edn::Nil => Ok(Vec::new()),
        Edn::List(items) => items.iter().map(member).collect(),
        _ => Err("this should be a whole list; write it as a vector".into()),
    }
}
