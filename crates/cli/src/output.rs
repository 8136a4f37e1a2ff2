//! Results go to stdout, and everything else to stderr.

use std::io::{self, IsTerminal, Write};

use anyhow::Context;
use serde::Serialize;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Who is reading stdout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Text,
    Json,
}

impl Output {
    /// Prints a command's result: as one JSON object, or as its summary.
    pub fn print(self, result: &impl Serialize, summary: impl FnOnce() -> String) -> anyhow::Result<()> {
        let text = match self {
            Output::Json => serde_json::to_string(result)? + "\n",
            Output::Text => summary(),
        };
        match anstream::stdout().write_all(text.as_bytes()) {
            // A reader such as `head` has seen enough, which must not change the exit code.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context("could not write to stdout"),
        }
    }
}

/// `FAULTLINE_LOG` sets how much, as in `debug` or `faultline_recorder=trace`.
pub fn log_to_stderr() {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("FAULTLINE_LOG")
        .from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .init();
}
