//! The plain lists of a report.

use askama::Template;
use askama::filters::HtmlSafe;
use verdict::RunVerdict;

use crate::html::markup::{Budget, Shortlist};
use crate::html::source::Run;
use crate::html::words::{self, clip, number};

const BUDGET: Budget = Budget(50_000);
const LONGEST_CELL: usize = 500;

/// Something short, such as a time or a key, and a sentence about it. An empty table shows nothing.
#[derive(Template)]
#[template(path = "table.html")]
pub struct Table {
    title: &'static str,
    columns: [&'static str; 2],
    length: u64,
    rows: Shortlist,
}

impl HtmlSafe for Table {}

#[derive(Template)]
#[template(source = "<tr><td>{{ self.0 }}<td>{{ self.1 }}", ext = "html")]
struct Row(String, String);

impl Table {
    fn new<'a>(
        title: &'static str,
        columns: [&'static str; 2],
        rows: impl ExactSizeIterator<Item = (String, &'a String)>,
    ) -> Table {
        let length = rows.len() as u64;
        let rows = rows.map(|(short, long)| Row(clip(&short, 60), clip(long, LONGEST_CELL)));
        Table { title, columns, length, rows: Shortlist::within(BUDGET, rows) }
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn unknown_keys(run_verdict: &RunVerdict) -> Table {
        let keys = run_verdict.unknown_keys().iter().map(|unknown| (unknown.key.clone(), &unknown.reason));
        Table::new("Keys that were not decided", ["Key", "Why"], keys)
    }

    pub fn gaps(run: &Run) -> Table {
        let gaps = run.result.record.gaps.iter();
        let gaps = gaps.map(|gap| (gap.after.map_or("any time".into(), |after| run.clock(after)), &gap.what));
        Table::new("Gaps in the record", ["After", "What is missing"], gaps)
    }

    pub fn errors(run: &Run) -> Table {
        let errors = run.result.load.errors.iter().map(|(text, times)| (number(times), text));
        Table::new("What clients were told when they did not succeed", ["Times", "Outcome and error"], errors)
    }

    pub fn incidents(run: &Run) -> Table {
        let incidents = run.result.unplanned.iter();
        let incidents =
            incidents.map(|it| (format!("{} {}", run.clock(it.at), it.nodes.join(" ")), &it.what));
        Table::new("Unplanned events that affected the store", ["When and where", "What"], incidents)
    }

    pub fn tester_incidents(run: &Run) -> Table {
        let incidents = run.result.incidents.iter();
        let incidents =
            incidents.map(|it| (format!("{} to {}", run.clock(it.from), run.clock(it.until)), &it.what));
        Table::new("Incidents, whose time earned no coverage", ["When", "What"], incidents)
    }

    pub fn events(run: &Run) -> Table {
        let events = run.result.events.iter();
        let events =
            events.map(|event| (event.at.map_or("at the start".into(), |at| run.clock(at)), &event.what));
        Table::new("What the tester survived", ["When", "What"], events)
    }
}

#[derive(Template)]
#[template(path = "host.html")]
struct Host {
    name: String,
    skew: String,
    /// The host's skew as a percentage of the largest.
    percent: f64,
    over_limit: bool,
    contradictions: u64,
    untimed: u64,
}

/// The rows of the table of skew.
pub fn hosts(run: &Run) -> Shortlist {
    let clock = &run.result.clock;
    let hosts = clock.hosts.iter().map(|host| Host {
        name: clip(&host.host, 60),
        skew: words::nanos(host.max_skew_ns),
        percent: 100.0 * host.max_skew_ns as f64 / clock.max_skew_ns.max(1) as f64,
        over_limit: host.max_skew_ns > clock.limit_ns,
        contradictions: host.contradictions,
        untimed: host.untimed_operations,
    });
    Shortlist::within(BUDGET, hosts)
}
