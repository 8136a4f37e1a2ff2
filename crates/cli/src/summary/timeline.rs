//! Draws a witness as a small text timeline.
//!
//! Only the order of the ends matters to a witness, and its operations may be microseconds or hours
//! apart, so the picture is not to scale: each distinct end gets a column. The bars include the skew,
//! so two of them overlap exactly when neither operation precedes the other.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Call, Found, Moment, Op, OpId, Outcome, Reply, Skew, Value};

const MAX_ROWS: usize = 12;
const MAX_LIST_ITEMS: usize = 6;
const LONGEST_VALUE: usize = 24;

/// Each operation takes two lines if any would be wider than `width` on one. `places` says where each is in its file,
/// for a format whose times are only positions.
pub fn render(mut ops: Vec<Op>, places: &BTreeMap<OpId, String>, width: usize) -> String {
    ops.sort_by_key(|op| (op.earliest(), op.latest()));
    let hidden = ops.len().saturating_sub(MAX_ROWS);
    if hidden > 0 {
        ops.drain(MAX_ROWS / 2..MAX_ROWS / 2 + hidden);
    }
    let mut columns: Vec<Moment> = ops.iter().flat_map(|op| [op.earliest(), op.latest()]).collect();
    columns.sort();
    columns.dedup();

    let origin = ops.iter().map(|op| op.start.0).min().unwrap_or(0);
    let when = |op: &Op| match places.is_empty() {
        true => when(op, origin),
        false => places.get(&op.id).cloned().unwrap_or_else(|| "before the file".to_owned()),
    };
    let table: Vec<[String; 4]> =
        ops.iter().map(|op| [who(op), what(op), bar(op, &columns), when(op)]).collect();
    let [who_width, what_width, bar_width] =
        [0, 1, 2].map(|cell| table.iter().map(|row| row[cell].chars().count()).max().unwrap_or(0));
    let one_line = |[who, what, bar, when]: &[String; 4]| {
        format!("{who:who_width$}  {what:what_width$}  {bar:bar_width$}  {when}")
    };
    // A line that the terminal wraps would break the bars' alignment.
    let two_lines = |[who, what, bar, when]: &[String; 4]| {
        format!("{who:who_width$}  {what}\n{:who_width$}  {bar:bar_width$}  {when}", "")
    };
    let fits = table.iter().all(|row| one_line(row).chars().count() <= width);
    let mut lines: Vec<String> =
        table.iter().map(|row| if fits { one_line(row) } else { two_lines(row) }).collect();
    if hidden > 0 {
        lines.insert(MAX_ROWS / 2, format!("… {hidden} more …"));
    }
    lines.join("\n")
}

/// Where a witness's operation is in another tool's file.
pub fn place(object: &serde_json::Value) -> Option<String> {
    let line = object["line"].as_u64()?;
    let lines = object["completion_line"]
        .as_u64()
        .map_or(format!("line {line}"), |end| format!("lines {line} and {end}"));
    Some(lines + &object["index"].as_i64().map(|index| format!(", :index {index}")).unwrap_or_default())
}

fn who(op: &Op) -> String {
    op.node.map_or_else(|| op.id.to_string(), |node| format!("{} at {node}", op.id))
}

fn what(op: &Op) -> String {
    let call = match &op.call {
        Call::Read | Call::Delete | Call::Dequeue => op.call.name().to_owned(),
        Call::Write(value) | Call::Append(value) | Call::Enqueue(value) => {
            format!("{} {}", op.call.name(), short(value))
        }
        Call::Cas { expect, value } => format!("cas {} to {}", nullable(expect), short(value)),
        Call::Group(call) => call.to_string(),
    };
    match &op.outcome {
        Outcome::Failed => format!("{call} (failed)"),
        Outcome::Unknown => format!("{call} (unknown)"),
        Outcome::Ok { reply, .. } => match reply {
            Reply::Done | Reply::Unowed | Reply::Swapped => call,
            Reply::Group(reply) => format!("{call} → {reply}"),
            Reply::Saw(value) => format!("{call} → {}", nullable(value)),
            Reply::List(values) => format!("{call} → {}", list(values)),
            Reply::Refused(Found::Untold) => format!("{call} → refused"),
            Reply::Refused(Found::Null) => format!("{call} → refused, found null"),
            Reply::Refused(Found::Value(found)) => format!("{call} → refused, found {}", short(found)),
        },
    }
}

fn nullable(value: &Option<Value>) -> String {
    value.as_ref().map_or_else(|| "null".to_owned(), short)
}

fn short(value: &Value) -> String {
    let text = value.to_string();
    text.char_indices()
        .nth(LONGEST_VALUE)
        .map_or_else(|| text.clone(), |(end, _)| format!("{}…", &text[..end]))
}

/// Lists differ at their ends, if anywhere.
fn list(values: &[Value]) -> String {
    let skipped = values.len().saturating_sub(MAX_LIST_ITEMS);
    let head = (skipped > 0).then(|| format!("… {skipped} more"));
    format!(
        "[{}]",
        head.into_iter().chain(values[skipped..].iter().map(short)).collect::<Vec<_>>().join(", ")
    )
}

fn bar(op: &Op, columns: &[Moment]) -> String {
    let step = if columns.len() > 12 { 1 } else { 3 };
    let [from, to] =
        [op.earliest(), op.latest()].map(|end| step * columns.partition_point(|&other| other < end));
    let shape = match op.outcome {
        Outcome::Failed => "×".to_owned(),
        Outcome::Unknown => format!("├{}", "┄".repeat(to - from)),
        Outcome::Ok { .. } if from == to => "│".to_owned(),
        Outcome::Ok { .. } => format!("├{}┤", "─".repeat(to - from - 1)),
    };
    " ".repeat(from) + &shape
}

fn when(op: &Op, origin: i64) -> String {
    let mut text = format!("+{}", span(op.start.0.abs_diff(origin)));
    if op.skew != Skew(0) {
        text += &format!(" {}", op.skew);
    }
    if let Some(end) = op.end() {
        text += &format!(", took {}", span(end.0.abs_diff(op.start.0)));
    }
    text
}

fn span(nanoseconds: u64) -> String {
    if nanoseconds < 1000 {
        format!("{nanoseconds}ns")
    } else {
        format!("{:.3?}", Duration::from_nanos(nanoseconds))
    }
}

#[cfg(test)]
mod tests {
    use history::Time;

    use super::*;

    #[test]
    fn a_witness_that_is_too_wide_has_its_bars_on_lines_of_their_own() {
        let write = |seq, start| Op {
            id: OpId { worker: 1, seq },
            call: Call::Write(7.into()),
            start: Time(start),
            outcome: Outcome::Ok { end: Time(start + 5), reply: Reply::Done },
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        let lines = |width| {
            render(vec![write(1, 0), write(2, 10)], &BTreeMap::new(), width)
                .lines()
                .map(str::to_owned)
                .collect::<Vec<_>>()
        };
        assert_eq!(
            lines(49),
            [
                "worker 1 #1  write 7  ├──┤        +0ns, took 5ns",
                "worker 1 #2  write 7        ├──┤  +10ns, took 5ns"
            ]
        );
        assert_eq!(
            lines(48),
            [
                "worker 1 #1  write 7",
                "             ├──┤        +0ns, took 5ns",
                "worker 1 #2  write 7",
                "                   ├──┤  +10ns, took 5ns"
            ]
        );
    }
}
