//! A key's requests around a witness, and the faults that touched them.

use askama::Template;
use askama::filters::HtmlSafe;
use history::{Op, Outcome};
use verdict::causes::{Ground, GroundKind, InjectedFault, InjectedFaults, Request, Suspect, Touch};

use crate::html::markup::Html;
use crate::html::phrase::Names;
use crate::html::sighting::Sighting;
use crate::html::source::Run;
use crate::html::words::{self, clip};

const MAX_SUSPECTS: usize = 4;
const MAX_TOUCHES: usize = 3;
/// How many requests are shown before the witness's first, and after its last.
const MARGIN: usize = 8;

#[derive(Template)]
#[template(path = "key_history.html")]
pub struct KeyHistory {
    suspects: Vec<Accusation>,
    rows: Vec<Row>,
}

impl HtmlSafe for KeyHistory {}

struct Accusation {
    fault: String,
    when: String,
    grounds: String,
}

enum Row {
    Request(RequestRow),
    Fault { time: String, label: String, length: String },
    Omitted(u64),
}

struct RequestRow {
    time: String,
    /// The request's number in the witness.
    number: Option<usize>,
    node: String,
    role: String,
    what: Html,
    outcome: &'static str,
    took: String,
    touches: String,
}

/// The requests that the table shows.
pub fn shown<'a>(sighting: &'a Sighting) -> &'a [Request] {
    let requests = &sighting.key.requests;
    let first = requests.iter().position(|request| request.in_witness);
    let Some((first, last)) = first.zip(requests.iter().rposition(|request| request.in_witness)) else {
        return &[];
    };
    &requests[first.saturating_sub(MARGIN)..requests.len().min(last + 1 + MARGIN)]
}

impl KeyHistory {
    pub fn of(sighting: &Sighting, names: &Names, run: &Run, faults: &InjectedFaults) -> Option<KeyHistory> {
        let mut suspects = Vec::from_iter(sighting.suspects.iter().take(MAX_SUSPECTS));
        suspects.sort_by_key(|suspect| suspect.fault.span.from.0);
        let mut rows = Vec::new();
        for fault in suspects.iter().map(|suspect| suspect.fault) {
            let (from, length) = (fault.span.from, words::nanos(fault.span.until.0 - fault.span.from.0));
            rows.push((from.0, Row::Fault { time: run.clock(from), label: label(fault), length }));
        }
        for (index, request) in shown(sighting).iter().enumerate() {
            let start = request.op.start.0;
            if index > 0 && request.omitted_before > 0 {
                rows.push((start, Row::Omitted(request.omitted_before)));
            }
            rows.push((start, Row::Request(RequestRow::of(request, &sighting.ops, names, run, faults))));
        }
        rows.sort_by_key(|&(at, _)| at);
        (!shown(sighting).is_empty()).then(|| KeyHistory {
            suspects: suspects.iter().map(|suspect| Accusation::of(suspect, sighting, run)).collect(),
            rows: rows.into_iter().map(|(_, row)| row).collect(),
        })
    }
}

impl Accusation {
    fn of(suspect: &Suspect, sighting: &Sighting, run: &Run) -> Accusation {
        let ground = |&Ground { kind, request }: &Ground| {
            let op = &sighting.key.requests[request].op;
            let node = op.node.map(|node| node.to_string()).unwrap_or_default();
            let request = format!("the {} at {}", op.call.name(), run.clock(op.start));
            match kind {
                GroundKind::InterruptedLastWrite => {
                    format!("interrupted {request}, the key's last write before the wrong answer")
                }
                GroundKind::InterruptedWrite => format!("interrupted {request}"),
                GroundKind::AtWitnessNode => format!("was on {node} while it served {request}"),
                GroundKind::StoppedNodeBefore => format!("stopped {node} before it answered {request}"),
                GroundKind::DuringWitness => format!("was on another node during {request}"),
                GroundKind::JustBefore => format!("came between the key's last other answer and {request}"),
                GroundKind::StoppedNodeSince => format!("stopped a node after {request}"),
            }
        };
        let span = suspect.fault.span;
        let is_telling =
            |&(rank, ground): &(usize, &Ground)| rank == 0 || ground.kind < GroundKind::JustBefore;
        let telling = suspect.grounds.iter().enumerate().filter(is_telling);
        Accusation {
            fault: label(suspect.fault),
            when: format!("{} to {}", run.clock(span.from), run.clock(span.until)),
            grounds: telling.map(|(_, it)| ground(it)).collect::<Vec<_>>().join("; "),
        }
    }
}

impl RequestRow {
    fn of(
        request: &Request,
        witness: &[Op],
        names: &Names,
        run: &Run,
        faults: &InjectedFaults,
    ) -> RequestRow {
        let (op, span) = (&request.op, request.span());
        let touch = |(fault, touch)| match touch {
            Touch::Connection => format!("its connection: {}", label(fault)),
            Touch::Node => format!("its node: {}", label(fault)),
            Touch::Leader => format!("the leader: {}", label(fault)),
            Touch::OtherNode => format!("another node: {}", label(fault)),
        };
        let touches: Vec<String> =
            faults.touching(request).into_iter().take(MAX_TOUCHES).map(touch).collect();
        let role = op.node.and_then(|node| faults.roles.of_node(node, op.start));
        let is_timed = op.is_ok() || request.waited.is_some();
        RequestRow {
            time: run.clock(op.start),
            number: witness.iter().position(|shown| shown.id == op.id).map(|index| index + 1),
            node: op.node.map(|node| node.to_string()).unwrap_or_default(),
            role: role.map(|role| role.to_string()).unwrap_or_default(),
            what: Html::of(&names.describe(op)),
            outcome: match op.outcome {
                Outcome::Ok { .. } => "ok",
                Outcome::Failed => "failed",
                Outcome::Unknown => "unknown",
            },
            took: if is_timed { words::nanos(span.until.0 - span.from.0) } else { String::new() },
            touches: touches.join("; "),
        }
    }
}

fn label(fault: InjectedFault) -> String {
    clip(&fault.injection.to_string(), 120)
}
