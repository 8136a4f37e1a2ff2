//! A witness of the `weak-reads` model, with a row for each value and a column for each operation.

use history::weak_reads::{Call, Reply, Settings};
use history::{Op, Value};

use super::grid::Grid;

/// A longer witness is a long list, and its timeline says enough.
const MAX_OPERATIONS: usize = 12;

pub fn draw(witness: &[Op]) -> Option<Grid> {
    if witness.len() > MAX_OPERATIONS {
        return None;
    }
    let mut values = Vec::new();
    for (value, _) in witness.iter().flat_map(mentions) {
        if !values.contains(&value) {
            values.push(value);
        }
    }
    let rows = values.into_iter().map(|value| (value, value.map_or("nothing".into(), Value::to_string)));
    Grid::of("What each session wrote and saw", witness, rows, |value, op| {
        let (_, verb) = mentions(op).into_iter().find(|(mentioned, _)| mentioned == value)?;
        Some(format!("{verb} by session {}.{}", op.id.worker, op.call_of::<Settings>()?.session()))
    })
}

/// The values that `op` speaks of, each with what it did to it. `None` is an empty key.
fn mentions(op: &Op) -> Vec<(Option<&Value>, &'static str)> {
    if let Some(Reply::Found(found)) = op.reply_of::<Settings>() {
        return vec![(found.as_ref(), "found")];
    }
    match (op.call_of::<Settings>(), op.reply_of::<Settings>().map(|reply| reply.values())) {
        (Some(Call::Cas { expect, value, .. }), _) => {
            vec![(expect.as_ref(), "replaced"), (Some(value), "written")]
        }
        (Some(Call::Append { value, .. }), _) => vec![(Some(value), "appended")],
        (_, Some([])) => vec![(None, "read")],
        (_, seen) => {
            seen.unwrap_or_default().iter().take(MAX_OPERATIONS).map(|value| (Some(value), "read")).collect()
        }
    }
}
