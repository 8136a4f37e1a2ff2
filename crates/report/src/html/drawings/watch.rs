//! A watch's witness as a grid: a row for each operation, and a column for each revision that matters.

use std::collections::{BTreeMap, BTreeSet};

use askama::Template;
use history::Op;
use history::watch::{Batch, Call, Event, Key, Poll, Reply, Revision, Settings, Update};

use crate::html::markup::Html;

const MAX_COLUMNS: usize = 12;
const MAX_EDITS_IN_CELL: usize = 8;

#[derive(Template)]
#[template(path = "drawings/watch.html")]
struct Grid {
    revisions: Vec<Revision>,
    rows: Vec<(String, Vec<Cell>)>,
}

#[derive(Default)]
struct Cell {
    /// Whether the row's poll claims to have every event of this revision.
    is_covered: bool,
    lines: Vec<String>,
    missing: Vec<String>,
}

/// A key, and whether it was put rather than deleted.
type Edit = (Key, bool);

pub fn draw(witness: &[Op]) -> Option<Html> {
    // The drawing is of events, and a read of keys has none.
    if witness.iter().any(|op| matches!(op.call_of::<Settings>(), Some(Call::Read { .. }))) {
        return None;
    }
    let polls: Vec<(&Poll, &Batch)> = witness.iter().filter_map(as_poll).collect();
    let events = || polls.iter().flat_map(|(_, batch)| &batch.events);
    let mut placed: BTreeMap<Revision, &Update> = BTreeMap::new();
    for op in witness {
        let Some(Call::Update(update)) = op.call_of::<Settings>() else { continue };
        let seen_at = events().filter(|event| is_of(event, update)).map(|event| event.revision);
        placed.extend(seen_at.chain(acknowledged_at(op)).map(|revision| (revision, update)));
    }
    let ends = polls
        .iter()
        .flat_map(|(poll, batch)| [Some(poll.from), batch.last_revision(), batch.progress])
        .flatten();
    let others = events().map(|event| event.revision).filter(|_| placed.is_empty());
    let mut revisions = BTreeSet::new();
    for revision in placed.keys().copied().chain(ends).chain(others) {
        if revisions.len() < MAX_COLUMNS {
            revisions.insert(revision);
        }
    }
    let row = |op: &Op| match (op.call_of::<Settings>(), as_poll(op)) {
        (_, Some((poll, batch))) => (
            format!("poll of keys {} to {}", poll.keys.0, poll.keys.1.saturating_sub(1)),
            revisions
                .iter()
                .map(|revision| poll_cell(poll, batch, *revision, placed.get(revision).copied()))
                .collect(),
        ),
        (Some(Call::Update(update)), _) => {
            let lines = |revision| {
                edits(update).filter(|_| acknowledged_at(op) == Some(revision)).map(describe).collect()
            };
            let cells = revisions.iter().map(|&revision| Cell { lines: lines(revision), ..Cell::default() });
            (format!("update, {}", op.outcome.name()), cells.collect())
        }
        _ => (op.call.name().to_owned(), Vec::new()),
    };
    let rows = witness.iter().map(row).collect();
    Some(Html::of(&Grid { revisions: revisions.into_iter().collect(), rows }))
}

fn poll_cell(poll: &Poll, batch: &Batch, revision: Revision, update: Option<&Update>) -> Cell {
    let events = batch.events.iter().filter(|event| event.revision == revision);
    let returned: Vec<Edit> = events.map(|event| (event.key, event.value.is_some())).collect();
    let is_covered = revision >= poll.from && batch.last_revision() >= Some(revision);
    let owed = update.into_iter().flat_map(edits).filter(|edit| is_covered && poll.keys.contains(edit.0));
    let missing =
        owed.filter(|edit| !returned.contains(edit)).take(MAX_EDITS_IN_CELL).map(describe).collect();
    let notes =
        [(revision == poll.from, "asked from here"), (batch.progress == Some(revision), "progress notice")];
    let notes = notes.into_iter().filter(|(applies, _)| *applies).map(|(_, note)| note.to_owned());
    let lines = notes.chain(returned.into_iter().take(MAX_EDITS_IN_CELL).map(describe)).collect();
    Cell { is_covered, lines, missing }
}

fn as_poll(op: &Op) -> Option<(&Poll, &Batch)> {
    let (Call::Poll(poll), Reply::Batch(batch)) = op.call_of::<Settings>().zip(op.reply_of::<Settings>())?
    else {
        return None;
    };
    Some((poll, batch))
}

fn acknowledged_at(update: &Op) -> Option<Revision> {
    if let Reply::Revision(revision) = update.reply_of::<Settings>()? { Some(*revision) } else { None }
}

fn is_of(event: &Event, update: &Update) -> bool {
    event.value.as_ref().map_or(update.deletes.contains(&event.key), |value| *value == update.value)
}

fn edits(update: &Update) -> impl Iterator<Item = Edit> {
    update.puts.iter().map(|&key| (key, true)).chain(update.deletes.iter().map(|&key| (key, false)))
}

fn describe((key, is_put): Edit) -> String {
    format!("{} key {key}", if is_put { "put" } else { "delete" })
}
