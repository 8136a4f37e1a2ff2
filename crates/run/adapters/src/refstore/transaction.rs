//! A transaction as one `TXN` command. A group is a table, and its keys are the table's rows.

use history::Value;
use history::transaction::{Reply, Step, StepResult};

use super::frames::{list, number, tuple};
use super::{Connection, Frame, bulk};
use crate::request::key_number;
use crate::{Failure, Key, received};

impl Connection {
    pub(super) async fn transact(&mut self, group: Key, steps: &[Step]) -> Result<Reply, Failure> {
        let mut words: Vec<Vec<u8>> = Vec::new();
        for step in steps {
            let (verb, rows, values): (&str, &[i64], &[&Value]) = match step {
                Step::Read { key } => ("GET", &[key_number(key)?], &[]),
                Step::Range { from, to } => ("RANGE", &[*from, *to], &[]),
                Step::Append { key, value } => ("APPEND", &[key_number(key)?], &[value]),
                Step::Write { key, value } => ("SET", &[key_number(key)?], &[value]),
                Step::Cas { key, expect: Some(expect), value } => {
                    ("CAS", &[key_number(key)?], &[expect, value])
                }
                Step::Cas { key, expect: None, value } => ("CASNIL", &[key_number(key)?], &[value]),
            };
            words.push(verb.into());
            words.extend(rows.iter().map(|row| row.to_string().into()));
            words.extend(values.iter().map(|value| value.as_bytes().into()));
        }
        let frame = self.command("TXN", group, words).await?;
        let [refused, results] = tuple(&frame)?;
        let refused = number::<u8>(refused)? != 0;
        let result = |(step, entries): (&Step, Vec<_>)| match step {
            Step::Range { .. } => StepResult::Entries(entries),
            Step::Append { .. } | Step::Cas { .. } | Step::Write { .. } if !refused => StepResult::Written,
            _ => StepResult::List(entries.into_iter().flat_map(|(_, list)| list).collect()),
        };
        let results = list(results, |rows| list(rows, entry))?;
        Ok(Reply { refused, results: steps.iter().zip(results).map(result).collect() })
    }
}

fn entry(frame: &Frame) -> Result<(i64, Vec<Value>), Failure> {
    let [row, values] = tuple(frame)?;
    Ok((number(row)?, list(values, |value| Ok(received::value(&bulk(value)?)))?))
}
