//! A run's progress on stderr: a small panel on a terminal, and a line now and then anywhere else.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use console::{Term, style, truncate_str};
use history::{count, thousands};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use plan::Plan;
use results::incidents::Incident;
use results::{Phase, Status};

use crate::output::{one_line, say};
use crate::status_line::clock;

/// Rates are taken over about this many statuses, since each one's counts are a little out of date.
const SMOOTHING: usize = 3;
/// A log gets about a hundred lines of a long run, and is never silent for long enough to look hung.
const LINES_A_RUN: u32 = 100;
const LINE_INTERVALS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(60));
const LABEL_WIDTH: usize = 12;
const CANNOT_PASS: &str = "can no longer pass";

pub struct View {
    /// Hidden if there is no terminal.
    panel: ProgressBar,
    planned: Duration,
    recent: VecDeque<Status>,
    /// The last plain line.
    printed: Option<(Instant, Status)>,
    cannot_pass: Option<String>,
    headline: Option<String>,
    /// The incidents that the last status had.
    incidents: Vec<Incident>,
}

/// Prints above the panel.
pub struct Notices(Option<ProgressBar>);

impl View {
    pub fn of(plan: &Plan) -> View {
        let style = ProgressStyle::with_template("{msg}").expect("the template is well formed");
        let panel = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        View {
            panel,
            planned: plan.workload.duration + plan.idle_time(),
            recent: VecDeque::new(),
            printed: None,
            cannot_pass: None,
            headline: None,
            incidents: Vec::new(),
        }
    }

    pub fn notices(&self) -> Notices {
        Notices(Some(self.panel.clone()))
    }

    pub fn show(&mut self, mut status: Status) {
        // These may quote a store, an adapter or a readiness command.
        let quotes =
            status.cannot_pass.iter_mut().chain(&mut status.waiting_for).chain(&mut status.faults_in_force);
        quotes.for_each(|text| *text = one_line(text));
        self.announce(&status.incidents);
        self.say_why_no_pass(&status);
        if status.headline != self.headline {
            self.notices().say(&match &status.headline {
                Some(headline) => {
                    format!("verdict: {headline}. It is final once its record has been archived")
                }
                None => "the verdict is being computed again, after the loss of a machine".to_owned(),
            });
            self.headline.clone_from(&status.headline);
        }
        if self.panel.is_hidden() { self.log(status) } else { self.draw(status) }
    }

    /// Gives one notice for each reason.
    pub fn say_why_no_pass(&mut self, status: &Status) {
        let why = status.cannot_pass.as_deref().map(one_line);
        if let Some(why) = why.filter(|why| self.cannot_pass.as_ref() != Some(why)) {
            self.notices().say(&format!("this run {CANNOT_PASS}: {why}"));
            self.cannot_pass = Some(why);
        }
    }

    /// Gives one notice for each incident, although its interval may grow.
    fn announce(&mut self, incidents: &[Incident]) {
        for new in incidents {
            let is_same = |old: &Incident| {
                old.kind == new.kind && old.from.0 <= new.until.0 && new.from.0 <= old.until.0
            };
            if !self.incidents.iter().any(is_same) {
                let (what, length) = (one_line(&new.what), new.length());
                self.notices().say(&format!("incident: {what}. Its {length:.1?} do not count"));
            }
        }
        if !incidents.is_empty() {
            self.incidents = incidents.to_vec();
        }
    }

    fn log(&mut self, status: Status) {
        let interval = (self.planned / LINES_A_RUN).clamp(LINE_INTERVALS.0, LINE_INTERVALS.1);
        let due = |(at, last): &(Instant, Status)| {
            at.elapsed() >= interval
                || last.phase != status.phase
                || last.waiting_for.is_none() && status.waiting_for.is_some()
        };
        if self.printed.as_ref().is_none_or(due) {
            let before = &self.printed.take().map(|(_, last)| last).unwrap_or_default();
            say!("{}", Frame { status: &status, before, planned: self.planned }.line());
            self.printed = Some((Instant::now(), status));
        }
    }

    fn draw(&mut self, status: Status) {
        let before = self.recent.front().unwrap_or(&status);
        let width = Term::stderr().size().1.into();
        self.panel.set_message(Frame { status: &status, before, planned: self.planned }.panel(width));
        self.recent.push_back(status);
        if self.recent.len() > SMOOTHING {
            self.recent.pop_front();
        }
    }
}

impl Notices {
    /// Prints nothing.
    pub const NONE: Notices = Notices(None);

    pub fn say(&self, text: &str) {
        let Some(panel) = &self.0 else { return };
        let width = Term::stderr().size_checked().map_or(usize::MAX, |(_, columns)| columns.into());
        panel.suspend(|| say!("{}", textwrap::fill(text, width)));
    }
}

/// A status, and an earlier one to take rates from.
struct Frame<'a> {
    status: &'a Status,
    before: &'a Status,
    planned: Duration,
}

impl Frame<'_> {
    fn line(&self) -> String {
        let Status { phase, counts, faults_in_force, .. } = self.status;
        let mut parts = vec![phase.to_string()];
        if *phase == Phase::Loading {
            parts.extend([self.times(), self.rates()]);
        }
        if *phase > Phase::Starting {
            parts.push(count(counts.issued, "operation"));
            parts.extend(faults_in_force.iter().cloned());
            parts.extend(self.lag().map(|lag| format!("checking {lag}")));
            parts.push(self.violations());
            parts.extend(self.status.cannot_pass.as_ref().map(|_| CANNOT_PASS.to_owned()));
        }
        parts.extend(self.status.waiting_for.as_ref().map(|what| format!("waiting for {what}")));
        parts.join(" · ")
    }

    /// No row is wider than `width`, since one that wrapped would be left behind by the next redraw.
    fn panel(&self, width: usize) -> String {
        let Status { phase, counts, faults_in_force, violated_keys, .. } = self.status;
        let totals = outcomes([counts.ok, counts.failed, counts.unknown]);
        let faults = match faults_in_force.as_slice() {
            [] => "none".to_owned(),
            faults => style(faults.join("; ")).for_stderr().yellow().to_string(),
        };
        let violations = style(self.violations()).for_stderr();
        let violations = if *violated_keys > 0 { violations.red().bold() } else { violations };
        let checking =
            self.lag().map_or_else(|| violations.to_string(), |lag| format!("{violations} · {lag}"));
        let rows = [
            (phase.to_string(), self.bar(width.saturating_sub(LABEL_WIDTH + 1))),
            ("each second".to_owned(), self.per_second().map_or_else(|| "-".to_owned(), outcomes)),
            ("in all".to_owned(), totals),
            ("fault".to_owned(), faults),
            ("checking".to_owned(), checking),
        ];
        let doom = |why| style(format!("{CANNOT_PASS}: {why}")).for_stderr().red().to_string();
        let verdict = self.status.cannot_pass.as_ref().map(|why| ("verdict".to_owned(), doom(why)));
        let waiting = self.status.waiting_for.clone().map(|what| ("waiting for".to_owned(), what));
        let row = |(label, text): (String, String)| {
            let row = format!("{}{text}", style(format!("{label:LABEL_WIDTH$}")).for_stderr().bold());
            truncate_str(&row, width.saturating_sub(1), "…").into_owned()
        };
        rows.into_iter().chain(waiting).chain(verdict).map(row).collect::<Vec<_>>().join("\n")
    }

    fn bar(&self, width: usize) -> String {
        let times = self.times();
        let cells = width.saturating_sub(times.len() + 2);
        let share = self.counted().div_duration_f64(self.planned).min(1.0);
        let full = (cells as f64 * share) as usize;
        format!("{}{}  {times}", "█".repeat(full), style("░".repeat(cells - full)).for_stderr().dim())
    }

    fn counted(&self) -> Duration {
        self.status.elapsed.saturating_sub(self.status.uncounted)
    }

    fn times(&self) -> String {
        let (Status { phase, uncounted, .. }, elapsed) = (self.status, self.counted());
        let mut done = format!("{} of {}", clock(elapsed), clock(self.planned));
        if uncounted.as_secs() > 0 {
            done += &format!(" ({} not counted)", clock(*uncounted));
        }
        match (phase, self.planned.as_secs().checked_sub(elapsed.as_secs())) {
            (Phase::Loading, Some(left)) => format!("{done}, {} left", clock(Duration::from_secs(left))),
            (Phase::Loading, None) => format!("{done}, finishing the faults"),
            _ => done,
        }
    }

    /// Ok, failed and unknown. Only the load has a rate.
    fn per_second(&self) -> Option<[u64; 3]> {
        let span = self.status.elapsed.saturating_sub(self.before.elapsed).as_secs_f64();
        let (now, then) = (self.status.counts, self.before.counts);
        let pairs = [(now.ok, then.ok), (now.failed, then.failed), (now.unknown, then.unknown)];
        (self.status.phase == Phase::Loading && span >= 0.5)
            .then(|| pairs.map(|(now, then)| (now.saturating_sub(then) as f64 / span).round() as u64))
    }

    fn rates(&self) -> String {
        let [ok, failed, unknown] = self.per_second().unwrap_or_default();
        format!("{} op/s: {ok} ok, {failed} failed, {unknown} unknown", ok + failed + unknown)
    }

    fn lag(&self) -> Option<String> {
        self.status.checking_lag.map(|lag| format!("{:.1} s behind", lag.as_secs_f64()))
    }

    fn violations(&self) -> String {
        let violations = match self.status.violated_keys {
            0 => "no violation so far".to_owned(),
            keys => format!("{} violated", count(keys, "key")),
        };
        match self.status.store_failures {
            0 => violations,
            failures => format!("{violations} · {}", count(failures, "store failure")),
        }
    }
}

/// Formats the counts in columns that are wide enough for a long run's totals.
fn outcomes(figures: [u64; 3]) -> String {
    let [ok, failed, unknown] = figures.map(thousands);
    format!("{:<18}{:<20}{unknown} unknown", ok + " ok", failed + " failed")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn night() -> (Status, Status) {
        let mut before =
            Status { phase: Phase::Loading, elapsed: Duration::from_secs(20_000), ..Status::default() };
        (before.counts.ok, before.counts.unknown) = (760_000_000, 40_000_000);
        let mut status = Status {
            elapsed: Duration::from_secs(20_002),
            faults_in_force: vec![
                "partition of n1, n2, n3, n4, n5, n6, n7 from n8, n9, n10, n11, n12".into();
                3
            ],
            checking_lag: Some(Duration::from_millis(1500)),
            violated_keys: 2,
            cannot_pass: Some("pause of n2 was not confirmed".into()),
            ..before.clone()
        };
        (status.counts.ok, status.counts.unknown) = (760_076_000, 40_004_000);
        (before, status)
    }

    #[test]
    fn the_panel_fits_any_terminal() {
        let (before, status) = night();
        for planned in [0, 30, 21_600].map(Duration::from_secs) {
            for width in [2, 20, 80, 120] {
                let panel = Frame { status: &status, before: &before, planned }.panel(width);
                assert!(panel.lines().count() > 1, "{panel}");
                assert!(panel.lines().all(|row| console::measure_text_width(row) < width), "{panel}");
            }
        }
    }

    #[test]
    fn a_plain_line_says_all_that_the_panel_does() {
        let (before, status) = night();
        let line = Frame { status: &status, before: &before, planned: Duration::from_secs(21_600) }.line();
        let wanted = [
            "5:33:22 of 6:00:00, 26:38 left",
            "38000 ok, 0 failed, 2000 unknown",
            "partition",
            "1.5 s behind",
            "2 keys violated",
            "can no longer pass",
        ];
        assert!(wanted.iter().all(|part| line.contains(part)), "{line}");
    }
}
