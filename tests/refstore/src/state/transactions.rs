//! Tables of numbered rows, which a transaction reads and writes atomically. A row holds a list of values.
//!
//! A transaction runs whole when its log entry is applied, so transactions are strictly serializable. Each row
//! keeps its writes with their revisions, which lets the seeded bugs read the table as it was.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::table::Table;
use crate::bug::Bug;
use crate::command::{Blob, Reply, Row, Step};

type Rows = BTreeMap<Row, Vec<RowWrite>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tables {
    tables: Table<Rows>,
    revision: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct RowWrite {
    revision: u64,
    value: Blob,
    /// Whether the write replaced the row's list, and was not an append.
    replaces: bool,
}

impl Tables {
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// `received_at` is the revision at which the leader received the transaction, if a seeded bug is to use it.
    pub fn transact(&mut self, key: Blob, steps: &[Step], received_at: Option<u64>) -> Reply {
        self.revision += 1;
        let now = self.revision;
        let as_of = |bug: Bug| received_at.filter(|_| bug.is_on()).unwrap_or(now);
        let snapshot = as_of(Bug::CommitSkipsReadValidation);
        let rows = self.tables.get_or_default(key);

        let is_changed = |row| {
            rows.get(&row).and_then(|writes| writes.last()).is_some_and(|last| last.revision > snapshot)
        };
        if steps.iter().filter_map(Step::written_row).any(is_changed) {
            return Reply::Aborted;
        }
        let checked_at = as_of(Bug::ConditionCheckedOnReceipt);
        let holds = |rows: &Rows, step: &Step| match step {
            Step::Cas { row, expected, .. } => list(rows, *row, |at| at <= checked_at) == expected.as_slice(),
            _ => true,
        };
        let is_visible = |at| at <= snapshot || at == now;
        if !steps.iter().all(|step| holds(rows, step)) {
            let results = steps
                .iter()
                .map(|step| read(rows, step, |at| at <= snapshot.min(checked_at), |_| true))
                .collect();
            if received_at.is_some() && Bug::RefusalKeepsEarlierWrites.is_on() {
                let passed = steps.iter().take_while(|step| holds(rows, step)).count();
                steps[..passed].iter().for_each(|step| write(rows, step, now));
            }
            return Reply::Transacted { refused: true, results };
        }
        let is_indexed = |at| at <= as_of(Bug::RangeMissesNewRows) || at == now;
        let run = |step: &Step| {
            write(rows, step, now);
            if step.written_row().is_some() { Vec::new() } else { read(rows, step, is_visible, is_indexed) }
        };
        Reply::Transacted { refused: false, results: steps.iter().map(run).collect() }
    }

    /// Runs a transaction that has no writes.
    pub fn read(&self, key: &Blob, steps: &[Step]) -> Reply {
        let empty = Rows::new();
        let rows = self.tables.get(key).unwrap_or(&empty);
        let results = steps.iter().map(|step| read(rows, step, |_| true, |_| true)).collect();
        Reply::Transacted { refused: false, results }
    }
}

fn write(rows: &mut Rows, step: &Step, revision: u64) {
    if let Step::Append { row, value } | Step::Cas { row, value, .. } | Step::Set { row, value } = step {
        let replaces = !matches!(step, Step::Append { .. });
        rows.entry(*row).or_default().push(RowWrite { revision, value: value.clone(), replaces });
    }
}

/// The rows of a step that are not empty. A range finds only those with a write that is indexed.
fn read(
    rows: &Rows,
    step: &Step,
    is_visible: impl Fn(u64) -> bool,
    is_indexed: impl Fn(u64) -> bool,
) -> Vec<(Row, Vec<Blob>)> {
    let found: Vec<Row> = match *step {
        Step::Get { row } | Step::Append { row, .. } | Step::Cas { row, .. } | Step::Set { row, .. } => {
            vec![row]
        }
        Step::Range { from, to } => {
            let indexed = rows
                .range(from..to.max(from))
                .filter(|(_, writes)| writes.iter().any(|write| is_indexed(write.revision)));
            indexed.map(|(row, _)| *row).collect()
        }
    };
    found
        .into_iter()
        .map(|row| (row, list(rows, row, &is_visible)))
        .filter(|(_, list)| !list.is_empty())
        .collect()
}

/// What a row holds after its writes whose revisions are visible.
fn list(rows: &Rows, row: Row, is_visible: impl Fn(u64) -> bool) -> Vec<Blob> {
    let mut list = Vec::new();
    for write in rows.get(&row).into_iter().flatten().filter(|write| is_visible(write.revision)) {
        if write.replaces {
            list.clear();
        }
        list.push(write.value.clone());
    }
    list
}
