//! Progress that fits on one line of stderr: redrawn in place on a terminal, and printed now and then anywhere else.

use std::io::{Read, Seek};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::{one_line, say};

const PRINT_INTERVAL: Duration = Duration::from_secs(10);

pub struct StatusLine {
    bar: ProgressBar,
    printed: Instant,
}

impl StatusLine {
    pub fn new() -> StatusLine {
        let style = ProgressStyle::with_template("{wide_msg}").expect("the template is well formed");
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        StatusLine { bar, printed: Instant::now() }
    }

    pub fn show(&mut self, line: String) {
        if !self.bar.is_hidden() {
            self.bar.set_message(one_line(&line));
        } else if self.printed.elapsed() >= PRINT_INTERVAL {
            say!("{line}");
            self.printed = Instant::now();
        }
    }

    /// Prints a line that stays, above the status. Part of it may have come from a store.
    pub fn say(&self, line: &str) {
        self.bar.suspend(|| say!("{}", one_line(line)));
    }
}

/// `0:07`, or `5:59:53`.
pub fn clock(duration: Duration) -> String {
    let seconds = duration.as_secs();
    match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
        (0, minutes, seconds) => format!("{minutes}:{seconds:02}"),
        (hours, minutes, seconds) => format!("{hours}:{minutes:02}:{seconds:02}"),
    }
}

/// A smaller input is usually checked before a bar could be read.
const WORTH_A_BAR: u64 = 16 << 20;

/// Follows a history as it is read, and then as it is judged.
pub struct Bar(ProgressBar);

impl Bar {
    pub fn reading(bytes: u64) -> Bar {
        let bar = if bytes < WORTH_A_BAR { ProgressBar::hidden() } else { ProgressBar::new(bytes) };
        bar.set_style(style("reading {bar:40} {bytes} of {total_bytes}, {elapsed}"));
        if !bar.is_hidden() {
            bar.enable_steady_tick(Duration::from_millis(200));
        }
        Bar(bar.with_finish(ProgressFinish::AndClear))
    }

    pub fn watch(&self, input: impl Read + Seek) -> impl Read + Seek {
        self.0.wrap_read(input)
    }
}

impl analysis::batch::Progress for Bar {
    fn checking(&self, operations: u64) {
        self.0.set_style(style("checking {bar:40} {human_pos} of {human_len} operations, {elapsed}"));
        self.0.set_length(operations);
        self.0.set_position(0);
    }

    fn checked(&self, more: u64) {
        self.0.inc(more);
    }
}

fn style(template: &'static str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is well formed")
}
