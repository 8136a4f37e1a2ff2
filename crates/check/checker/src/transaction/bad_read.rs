//! The anomalies that one transaction's reads show without a cycle.

use history::transaction::Abridged;
use history::{Anomaly, Value};

use super::{Transaction, TxnId};
use crate::diagnosis::Diagnosis;

pub(super) struct BadRead {
    pub reader: TxnId,
    pub problem: Problem,
}

pub(super) enum Problem {
    NeverWritten { key: Value, value: Value },
    SeveralValues { key: Value, list: Vec<Value> },
    OutOfRange { key: i64, from: i64, to: i64 },
    Aborted { key: Value, value: Value, writer: TxnId },
    Intermediate { key: Value, writer: TxnId },
    RepeatedValue { key: Value, value: Value },
    RepeatedKey { key: i64 },
    Internal { key: Value, list: Vec<Value> },
    FalseRefusal,
    IncompatibleOrder { key: Value, list: Vec<Value>, other: TxnId, other_list: Vec<Value> },
}

impl BadRead {
    pub fn transactions(&self) -> Vec<TxnId> {
        match self.problem {
            Problem::Aborted { writer: other, .. }
            | Problem::Intermediate { writer: other, .. }
            | Problem::IncompatibleOrder { other, .. } => vec![self.reader, other],
            _ => vec![self.reader],
        }
    }

    /// `name` gives what the explanation calls a transaction.
    pub fn diagnose(&self, transactions: &[Transaction], name: impl Fn(TxnId) -> String) -> Diagnosis {
        let (kind, what) = match &self.problem {
            Problem::NeverWritten { key, value } => (
                Anomaly::CorruptValue,
                format!("found {value} in key {key}, and no client sent that value to that key"),
            ),
            Problem::SeveralValues { key, list } => (
                Anomaly::CorruptValue,
                format!("read {} from key {key}, which holds one value at a time", Abridged(list)),
            ),
            Problem::OutOfRange { key, from, to } => {
                (Anomaly::CorruptValue, format!("read the range {from}..{to}, and was given key {key}"))
            }
            Problem::Aborted { key, value, writer } => {
                let fate = if transactions[*writer as usize].reply.is_some() { "refused" } else { "aborted" };
                let writer = name(*writer);
                (
                    Anomaly::G1a,
                    format!(
                        "found {value} in key {key}. {writer} wrote it, and the store had {fate} {writer}"
                    ),
                )
            }
            Problem::Intermediate { key, writer } => (
                Anomaly::G1b,
                format!(
                    "read a state of key {key} that is part of the way through {}'s writes to it, or has them out of order",
                    name(*writer)
                ),
            ),
            Problem::RepeatedValue { key, value } => {
                (Anomaly::Duplicate, format!("found {value} twice in key {key}, and it was appended once"))
            }
            Problem::RepeatedKey { key } => {
                (Anomaly::Duplicate, format!("was given key {key} twice by one range read"))
            }
            Problem::Internal { key, list } => (
                Anomaly::Internal,
                format!(
                    "found {} in key {key}, which contradicts its own other steps on that key",
                    Abridged(list)
                ),
            ),
            Problem::FalseRefusal => (
                Anomaly::FalseRefusal,
                "was refused, although each of its conditions found what it expected".to_owned(),
            ),
            Problem::IncompatibleOrder { key, list, other, other_list } => (
                Anomaly::IncompatibleOrder,
                format!(
                    "found {} in key {key}, and {} found {}. A list only grows, so one should be a prefix of the other",
                    Abridged(list),
                    name(*other),
                    Abridged(other_list)
                ),
            ),
        };
        Diagnosis::new(kind, format!("{} {what}.", name(self.reader)))
    }
}
