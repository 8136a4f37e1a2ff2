//! The messages, syncs and log lines around a turning point, with a lane for each node.
//!
//! Each event has a row, so the drawing shows order and is not to scale. An arrow or a bar ends between the rows of the
//! events that came just before and just after its end.

use askama::Template;
use history::{NodeId, Time};
use results::experiments::{Change, Experiments, Window};
use results::timeline::{Entry, What};

use crate::html::source::Run;
use crate::html::words::{self, clip};

const MAX_ROWS: usize = 200;
const TOP: f64 = 30.0;
const ROW_HEIGHT: f64 = 18.0;
const FIRST_LANE: f64 = 130.0;
/// The lanes share at most this width, and the rest is for the text.
const LANES_WIDTH: f64 = 330.0;
const WIDEST_LANE: f64 = 90.0;
const WIDTH: f64 = 1064.0;
const CHARACTER_WIDTH: f64 = 7.3;
/// The one lane of all hosts that are no node.
const CLIENTS: &str = "clients";

#[derive(Template)]
#[template(path = "experiments/sequence.html")]
pub struct Sequence {
    title: &'static str,
    height: f64,
    lanes: Vec<(f64, String)>,
    text_x: f64,
    /// The top and the height of the turning point.
    band: (f64, f64),
    rows: Vec<Row>,
}

struct Row {
    x: f64,
    y: f64,
    time: String,
    mark: Mark,
    text: String,
}

enum Mark {
    /// To this lane and height.
    Message(f64, f64),
    /// Halfway to this lane.
    Lost(f64),
    /// Until this height.
    Sync(f64),
    Line,
    Fault,
}

impl Sequence {
    pub fn of(window: &Window, experiments: &Experiments, run: &Run) -> Sequence {
        let entries = &window.entries[..window.entries.len().min(MAX_ROWS)];
        let (first, last) =
            (entries.first().map_or(i64::MAX, |it| it.at.0), entries.last().map_or(0, |it| it.at.0));
        let shown = first.min(window.during.from.0)..=last.max(window.during.until.0);
        let of_faults = experiments.faults.iter().flat_map(|fault| {
            [
                (fault.begun, format!("{} begins", fault.fault)),
                (fault.until, format!("{} is healed", fault.fault)),
            ]
        });
        let mut events: Vec<(Time, Result<&Entry, String>)> =
            of_faults.filter(|(at, _)| shown.contains(&at.0)).map(|(at, text)| (at, Err(text))).collect();
        events.extend(entries.iter().map(|entry| (entry.at, Ok(entry))));
        events.sort_by_key(|(at, _)| at.0);

        let has_clients = entries.iter().any(|entry| hosts(entry).any(|host| NodeId::named(host).is_none()));
        let nodes =
            std::collections::BTreeSet::from_iter(entries.iter().flat_map(hosts).filter_map(NodeId::named));
        let names = Vec::from_iter(
            has_clients.then(|| CLIENTS.to_owned()).into_iter().chain(nodes.iter().map(NodeId::to_string)),
        );
        let step = (LANES_WIDTH / names.len().max(1) as f64).min(WIDEST_LANE).floor();
        let lane =
            |host: &str| FIRST_LANE + step * names.iter().position(|name| name == host).unwrap_or(0) as f64;
        let text_x = FIRST_LANE + step * (names.len() as f64 - 1.0).max(0.0) + 40.0;
        let top_of = |row: usize| TOP + ROW_HEIGHT * row as f64;
        let height_at = |at: Time| top_of(events.partition_point(|(other, _)| other.0 < at.0));
        let height = top_of(events.len()) + 6.0;

        let row = |(index, (at, event)): (usize, &(Time, Result<&Entry, String>))| {
            let (x, mark, text) = match event {
                Ok(entry) => {
                    let end = |at: Time| height_at(at).max(top_of(index + 1) - 3.0);
                    let mark = match &entry.what {
                        What::Message { to, arrived: Some(arrived), .. } => {
                            Mark::Message(lane(to), end(*arrived))
                        }
                        What::Message { to, .. } => Mark::Lost(lane(to).midpoint(lane(&entry.host))),
                        What::Sync { ended, .. } => Mark::Sync(ended.map_or(height, end)),
                        What::Log { .. } | What::Call { .. } => Mark::Line,
                    };
                    (lane(&entry.host), mark, describe(entry))
                }
                Err(text) => (FIRST_LANE, Mark::Fault, text.clone()),
            };
            let text = clip(&text, ((WIDTH - text_x) / CHARACTER_WIDTH) as usize - 2);
            Row {
                x,
                y: top_of(index) + ROW_HEIGHT / 2.0,
                time: format!("{:.6}", run.seconds(at.exact())),
                mark,
                text,
            }
        };
        let (from, until) =
            (height_at(window.during.from), height_at(Time(window.during.until.0.saturating_add(1))));
        Sequence {
            title: match window.change {
                Change::Rise => "Where the failure became likely",
                Change::Certainty => "Where the failure became certain",
                Change::Fault => "Where the last fault that mattered began",
            },
            height,
            lanes: names.iter().map(|name| (lane(name), name.clone())).collect(),
            text_x,
            band: (from - 1.0, (until - from).max(0.0) + 2.0),
            rows: events.iter().enumerate().map(row).collect(),
        }
    }
}

fn hosts(entry: &Entry) -> impl Iterator<Item = &str> {
    let receiver = if let What::Message { to, .. } = &entry.what { Some(to.as_str()) } else { None };
    [entry.host.as_str()].into_iter().chain(receiver)
}

fn describe(Entry { at, what, .. }: &Entry) -> String {
    match what {
        What::Message { bytes, start, arrived, .. } => {
            let printable =
                start.iter().map(|&byte| if byte.is_ascii_graphic() { char::from(byte) } else { '·' });
            let fate = if arrived.is_none() { ", dropped or held" } else { "" };
            format!("{bytes} B{fate}: {}", String::from_iter(printable))
        }
        What::Sync { thread, path, ended, has_failed } => {
            let took = ended.map(|ended| format!(" in {}", words::span(ended.since(*at).as_secs_f64())));
            format!(
                "thread {thread} {} {path}{}",
                if *has_failed { "fails to sync" } else { "syncs" },
                took.unwrap_or_default()
            )
        }
        What::Log { line } => line.clone(),
        What::Call { thread, function, .. } => format!("thread {thread} calls {function}"),
    }
}
