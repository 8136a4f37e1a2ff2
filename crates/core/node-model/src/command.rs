//! What a node reports of an operator's command.

use fault_protocol::{Circumstance, Evidence, ExitStatus};

/// How many bytes are kept of the end of the command's stdout, and of its stderr.
const KEPT_BYTES: usize = 2048;

pub fn keep_end(printed: &mut Vec<u8>) {
    printed.drain(..printed.len().saturating_sub(KEPT_BYTES));
}

/// Confirmed, with what the command printed on its stdout, once it has exited with 0. `printed` has its stderr too.
pub fn outcome(status: Option<&ExitStatus>, printed: [&Vec<u8>; 2]) -> Evidence {
    let [output, errors] = printed.map(|bytes| String::from_utf8_lossy(bytes));
    match status {
        None => Evidence::unconfirmed("the command is still running").with(Circumstance::CommandIsRunning),
        Some(ExitStatus::Code(0)) => Evidence::confirmed(output.trim()),
        Some(status) => {
            let printed = [output.trim(), errors.trim()].join(" ");
            Evidence::unconfirmed(format!("the command ended with {status}: {}", printed.trim()))
        }
    }
}
