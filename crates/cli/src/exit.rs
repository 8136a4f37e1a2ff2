//! How a command ends when it has no verdict. An error counts as a failure of the tester unless it is marked
//! as a usage error, so that no failure can be mistaken for anything milder.

use std::fmt;
use std::process::ExitCode;

use crate::output::{Output, say};

pub const CODES: &str = "Exit codes: 0 pass, 1 violation, 2 bad usage or malformed input, 3 unknown, \
                         4 incomplete, 5 invalid, 6 store failure, 70 a failure of the tester itself.";

/// A usage error: something that the user must fix.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Usage(String);

/// An error that exits with 2. Its message should say what to do next.
pub fn usage(message: impl fmt::Display) -> anyhow::Error {
    Usage(format!("{message:#}")).into()
}

/// Reports `error` and gives the code to exit with.
pub fn after(error: &anyhow::Error, output: Output) -> ExitCode {
    let code = if error.is::<Usage>() { verdict::EXIT_USAGE } else { verdict::EXIT_INTERNAL };
    let message = format!("{error:#}");
    say!("error: {message}");
    if let Err(unprinted) = output.print(&as_json(&message, code), String::new) {
        say!("error: {unprinted:#}");
    }
    ExitCode::from(code)
}

pub fn as_json(message: &str, code: u8) -> serde_json::Value {
    serde_json::json!({"error": message, "exit": code})
}
