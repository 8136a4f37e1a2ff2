//! Everything that happened around one failure, in one list: the faults, who led, the operations, and every node's log.
//!
//! A witness says what broke. Why it broke is mostly in one unusual log line, which means something only beside the
//! fault that came just before it.

mod lines;
mod states;

use std::ops::RangeInclusive;

use askama::Template;
use askama::filters::HtmlSafe;
use history::{Moment, NodeId, Op, Time};
use results::journal::Injection;

use self::lines::{Quote, Selection};
use self::states::States;
use crate::html::logs::Logs;
use crate::html::markup::Html;
use crate::html::phrase::Names;
use crate::html::source::Run;
use crate::html::words::{self, clip};

const SECOND: i128 = 1_000_000_000;
/// How much time is shown before each operation. A write is lost soon after it is made, and the cause of a bad read
/// comes just before it.
const BEFORE: i128 = SECOND;
const AFTER: i128 = 4 * SECOND;
const BEFORE_THE_END: i128 = 6 * SECOND;
const AFTER_THE_END: i128 = SECOND / 10;
const MAX_STRETCHES: usize = 3;
const MAX_NODES: usize = 16;
const MAX_OPERATIONS: usize = 16;
const MAX_EVENTS: usize = 80;
/// How many bytes are read, of all the logs together.
const LOG_BYTES: u64 = 2 << 20;

#[derive(Template)]
#[template(path = "chronology.html")]
pub struct Chronology {
    /// The nodes whose states each row gives.
    nodes: Vec<NodeId>,
    rare: Vec<Quote>,
    rows: Vec<Row>,
    /// Lines of the commonest kinds, which have no row.
    routine_lines: u64,
    unreadable: Vec<String>,
}

impl HtmlSafe for Chronology {}

struct Row {
    time: String,
    states: String,
    what: What,
}

enum What {
    /// A fault, a heal, a new leader, or something unplanned.
    Event(String),
    Operation {
        number: usize,
        node: Option<NodeId>,
        what: Html,
        outcome: String,
    },
    Log(Quote),
    /// Time that is left out.
    Gap(String),
}

impl Chronology {
    /// The chronology around the operations of a witness, or else before a store failure. Either was observed at
    /// `shown`.
    pub fn of(run: &Run, logs: &mut Logs, ops: &[Op], involved: &[NodeId], shown: Moment) -> Chronology {
        let (stretches, nodes) = (stretches(run, ops, shown), nodes(run, involved));
        let (mut lines, mut unreadable) = (Vec::new(), Vec::new());
        for &node in &nodes {
            let max_bytes = LOG_BYTES / (nodes.len() * stretches.len()) as u64;
            match stretches
                .iter()
                .map(|stretch| logs.during(node, stretch, max_bytes))
                .collect::<Result<Vec<_>, _>>()
            {
                Ok(read) => lines.extend(read.into_iter().flatten()),
                Err(error) => unreadable.push(format!("logs/{node}.log can't be read: {error}")),
            }
        }
        let Selection { rare, quotes, routine_lines } = Selection::of(lines, run, logs);

        let mut happenings = events(run, &stretches);
        happenings.extend(operations(ops));
        happenings.extend(quotes.into_iter().map(|quote| (quote.by.exact(), What::Log(quote))));
        let gap = |pair: &[RangeInclusive<Moment>]| {
            (*pair[0].end(), What::Gap(words::nanos(pair[1].start().0 - pair[0].end().0)))
        };
        happenings.extend(stretches.windows(2).map(gap));
        happenings.sort_by_key(|&(at, _)| at);
        let states = States::of(run, &stretches);
        let row =
            |(at, what)| Row { time: words::clock(run.seconds(at)), states: states.at(at, &nodes), what };
        Chronology { rows: happenings.into_iter().map(row).collect(), nodes, rare, routine_lines, unreadable }
    }
}

/// The intervals to show, sorted and disjoint. Each reaches back to the start of the episode of faults that it begins
/// in.
fn stretches(run: &Run, ops: &[Op], shown: Moment) -> Vec<RangeInclusive<Moment>> {
    let episodes = &run.facts.journal.episodes;
    let from_its_episode = |at: Moment| {
        let began = episodes[..episodes.partition_point(|episode| episode.began.exact() <= at)].last();
        let began =
            began.map(|episode| episode.began.exact().0).filter(|began| at.0 - began <= BEFORE_THE_END);
        began.unwrap_or(at.0).min(at.0 - BEFORE)
    };
    let end = shown.0 + AFTER_THE_END;
    let around = |op: &Op| (from_its_episode(op.start.exact()), end.min(op.start.exact().0 + AFTER));
    let mut wanted: Vec<(i128, i128)> = ops.iter().map(around).collect();
    let earliest = wanted.iter().map(|&(from, _)| from).min().unwrap_or(i128::MIN);
    wanted.push((earliest.max(shown.0 - BEFORE_THE_END), end));
    wanted.sort_unstable();
    wanted.dedup_by(|next, last| {
        let overlaps = next.0 <= last.1;
        last.1 = if overlaps { last.1.max(next.1) } else { last.1 };
        overlaps
    });
    wanted.drain(..wanted.len().saturating_sub(MAX_STRETCHES));
    wanted.into_iter().map(|(from, until)| Moment(from)..=Moment(until)).collect()
}

/// The nodes to show: all of them, or in a large cluster those that are `involved` before the others.
fn nodes(run: &Run, involved: &[NodeId]) -> Vec<NodeId> {
    let mut nodes: Vec<NodeId> = (0..run.result.run.nodes).map(NodeId).collect();
    nodes.sort_by_key(|node| !involved.contains(node));
    nodes.truncate(MAX_NODES);
    nodes.sort();
    nodes
}

fn operations(ops: &[Op]) -> Vec<(Moment, What)> {
    let names = Names::of(ops);
    let operation = |(index, op): (usize, &Op)| {
        let outcome = match op.end() {
            Some(end) => format!("answered after {}", words::span(end.since(op.start).as_secs_f64())),
            None => op.outcome.name().to_owned(),
        };
        let what = Html::of(&names.describe(op));
        (op.start.exact(), What::Operation { number: index + 1, node: op.node, what, outcome })
    };
    ops.iter().enumerate().skip(ops.len().saturating_sub(MAX_OPERATIONS)).map(operation).collect()
}

/// The faults, heals, elections and unplanned events. Attempts that did not count are included, since they still
/// affected the store.
fn events(run: &Run, stretches: &[RangeInclusive<Moment>]) -> Vec<(Moment, What)> {
    let is_shown = |at: Time| stretches.iter().any(|stretch| stretch.contains(&at.exact()));
    let episodes = || run.facts.journal.episodes.iter();
    let injections = episodes().flat_map(|episode| &episode.faults);
    let mut events: Vec<(Time, String)> = Vec::new();
    let changes = episodes().flat_map(|episode| &episode.leader_changes).filter(|change| is_shown(change.at));
    events.extend(changes.map(|change| {
        let former = change.from.map(|former| format!(", in place of {former}")).unwrap_or_default();
        (change.at, format!("{} is seen to lead shard {}{former}", change.to, change.shard))
    }));
    let waits =
        episodes().flat_map(|episode| &episode.waits).filter(|wait| wait.occurred && is_shown(wait.ended));
    events
        .extend(waits.map(|wait| {
            (wait.ended, format!("the nemesis stops waiting for {}: {}", wait.event, wait.what))
        }));
    for (injection, window) in injections.filter_map(|injection| Some((injection, injection.window?))) {
        events.extend(is_shown(window.from).then(|| (window.from, describe(injection))));
        events.extend(is_shown(window.until).then(|| (window.until, format!("heal of {injection}"))));
    }
    let unplanned = run.result.unplanned.iter().filter(|incident| is_shown(incident.at));
    events.extend(
        unplanned.map(|incident| (incident.at, format!("{} {}", incident.nodes.join(" "), incident.what))),
    );
    let failures = run.result.store_failures.iter().filter(|failure| is_shown(failure.during.until));
    events.extend(failures.map(|failure| (failure.during.until, failure.evidence.clone())));

    events.sort_by_key(|(at, _)| at.0);
    events.drain(..events.len().saturating_sub(MAX_EVENTS));
    events.into_iter().map(|(at, text)| (at.exact(), What::Event(clip(&text, 400)))).collect()
}

/// The fault, with what set it off and what its probe saw.
fn describe(injection: &Injection) -> String {
    let triggers = injection.fired.iter().map(|(node, firing)| {
        let before = firing.preceding.iter().rev().take(3).rev().cloned().collect::<Vec<_>>().join(", ");
        format!("; on {node} at `{}`, which followed: {before}", firing.event)
    });
    let seen = injection.injected.iter().map(|evidence| format!(" ({})", clip(&evidence.detail, 100)));
    [injection.to_string()].into_iter().chain(triggers).chain(seen).collect()
}
