//! Results go to stdout, and everything else to stderr.
//!
//! Either may quote a store, an adapter or a folder from someone else, so neither carries a control sequence that
//! could move the cursor or reach the clipboard. A failure to write to stderr is ignored: a run must reach its verdict
//! although nobody reads its progress.

use std::env;
use std::io::{self, IsTerminal, Write};

use anyhow::Context;
use serde::Serialize;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

/// The stores' client libraries log every connection. Their errors are counted in the result instead.
// `FAULTLINE_LOG` can turn those logs and the debug level on, to show why a client or a role fails. Off because faults
// break connections all the time; neither the gain nor the volume was measured. Set it to debug an adapter or a role.
// No journal entry covers it.
const DEFAULT_LOG: &str = "info,async_nats=off,lapin=off,zookeeper_client=off";

/// The format of stdout: a summary for people, or JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Text,
    Json,
}

impl Output {
    /// Prints a command's result: as one JSON object, or as its summary.
    pub fn print(self, result: &impl Serialize, summary: impl FnOnce() -> String) -> anyhow::Result<()> {
        let text = match self {
            Output::Json => with_controls_escaped(&serde_json::to_string(result)?) + "\n",
            Output::Text => with_only_colors(&summary()),
        };
        match anstream::stdout().write_all(text.as_bytes()) {
            // A reader such as `head` has closed the pipe, which must not change the exit code.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context("could not write to stdout"),
        }
    }
}

/// Prints a line on stderr, as `eprintln!` does.
macro_rules! say {
    ($($format:tt)+) => {
        $crate::output::write_to_stderr(&($crate::output::plain(&format!($($format)+)) + "\n"))
    };
}
pub(crate) use say;

pub fn write_to_stderr(text: &str) {
    io::stderr().write_all(text.as_bytes()).ok();
}

/// `text` with a space for each control character but newlines and tabs.
pub fn plain(text: &str) -> String {
    text.replace(|character: char| character.is_control() && !matches!(character, '\n' | '\t'), " ")
}

/// `text` with a space for each control character.
pub fn one_line(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// As [`plain`], but keeps the sequences with which summaries and logs set a weight or a color.
fn with_only_colors(text: &str) -> String {
    const STYLES: [&str; 10] = ["[0m", "[1m", "[2m", "[3m", "[31m", "[32m", "[33m", "[34m", "[35m", "[36m"];
    let mut parts = text.split('\x1b');
    let first = plain(parts.next().unwrap_or_default());
    parts.fold(first, |text, part| {
        let is_style = STYLES.iter().any(|style| part.starts_with(style));
        text + if is_style { "\x1b" } else { " " } + &plain(part)
    })
}

/// JSON escapes only the controls below U+0020, and a terminal also obeys those from U+0080.
fn with_controls_escaped(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        match character.is_control() {
            true => escaped += &format!("\\u{:04x}", u32::from(character)),
            false => escaped.push(character),
        }
    }
    escaped
}

/// The log's destination. Each write is one whole event.
struct Log;

impl Write for Log {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        write_to_stderr(&with_only_colors(&String::from_utf8_lossy(event)));
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// `FAULTLINE_LOG` sets how much, as in `debug` or `recorder=trace`.
pub fn log_to_stderr() {
    let filter =
        EnvFilter::builder().parse_lossy(env::var("FAULTLINE_LOG").as_deref().unwrap_or(DEFAULT_LOG));
    let log = tracing_subscriber::fmt::layer()
        .with_writer(|| Log)
        .with_ansi(io::stderr().is_terminal())
        // Reporting a log that can't be written would panic, on the same full disk.
        .log_internal_errors(false)
        .with_filter(filter);
    tracing_subscriber::registry().with(log).with(adapters::broken_frame_layer()).init();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_weights_and_colors_reach_a_terminal() {
        let styled = "\x1b[1m\x1b[32mPASS\x1b[0m\n\tdone";
        assert_eq!(with_only_colors(styled), styled);
        assert_eq!(
            with_only_colors("a\x1b]0;title\x07\r\x1b[2J\x1b[8m\u{9b}A\x1b"),
            "a ]0;title   [2J [8m A "
        );
        assert_eq!(plain("\x1b[32mPASS\n"), " [32mPASS\n");
    }

    #[test]
    fn json_keeps_its_meaning_and_has_no_control_character() {
        let text = "\x1b\x7f\u{9d}0;title\u{9c}é";
        let json = with_controls_escaped(&serde_json::to_string(text).unwrap());
        assert!(!json.contains(char::is_control), "{json:?}");
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
