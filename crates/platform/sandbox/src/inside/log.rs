//! The node's log, which is init's standard error.
//!
//! The store writes to a pipe, and init copies from that. A log that the host can't write then loses lines, but
//! gives the store no error to exit on. Nor can the store read its output back after a power loss.
//!
//! The last tenth of a log's size is kept for the last lines before each stop, which explain a crash.

use std::fmt::Display;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;

use anyhow::Result;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::stat::fstat;
use nix::unistd::{dup2_stderr, dup2_stdout};

use super::launch;
use crate::events::Lines;

/// How much the store can write while init is busy. Linux allows any user this much by default.
const PIPE_BYTES: usize = 1 << 20;
const TAIL_BYTES: usize = 16 << 10;

static FIRST_ERROR: OnceLock<String> = OnceLock::new();

/// The store's standard output and standard error.
pub struct Output {
    reader: PipeReader,
    writer: PipeWriter,
    lines: Lines,
    max_bytes: u64,
    /// The last bytes of the output that was dropped since the store last stopped, and the total length of
    /// that output.
    tail: Vec<u8>,
    left_out: usize,
}

impl Output {
    pub fn new(max_bytes: u64) -> Result<Output> {
        let (reader, writer) = io::pipe()?;
        fcntl(&reader, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        // A user with many pipes is refused, and keeps the default size.
        let _ = fcntl(&reader, FcntlArg::F_SETPIPE_SZ(PIPE_BYTES as i32));
        // So that the store can open /dev/stdout.
        launch::hand_over_descriptor(&writer)?;
        Ok(Output { reader, writer, lines: Lines::default(), max_bytes, tail: Vec::new(), left_out: 0 })
    }

    /// Makes the pipe the calling process's standard output and standard error.
    pub fn redirect(&self) -> Result<()> {
        dup2_stdout(&self.writer)?;
        Ok(dup2_stderr(&self.writer)?)
    }

    /// Copies all that was written before this call, up to the pipe's capacity so that a flood can't block
    /// init.
    pub fn copy_to_log(&mut self) {
        let mut text = Vec::new();
        // It ends in `WouldBlock` once the pipe is empty.
        let _ = (&self.reader).take(PIPE_BYTES as u64).read_to_end(&mut text);
        self.lines.feed(&text);
        if text.is_empty() {
            return;
        }
        let room = if self.left_out == 0 { room_below(self.max_bytes / 10 * 9) } else { 0 };
        let (kept, rest) = text.split_at(text.len().min(room));
        append(kept);
        if self.left_out == 0 && !rest.is_empty() && room_below(self.max_bytes) > TAIL_BYTES {
            append(b"\n");
            note("the log is near store.limits.log, so only the last lines before the store stops are kept");
        }
        self.left_out += rest.len();
        self.tail.extend(rest);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
    }

    /// The lines that have been copied since the last call.
    pub fn take_lines(&mut self) -> Vec<String> {
        self.lines.take()
    }

    /// Logs the last output of a store that has ended, which is too late to be an event.
    pub fn drain(&mut self) {
        self.copy_last_words();
        self.lines = Lines::default();
    }

    /// As [`copy_to_log`](Self::copy_to_log), and a full log gets the last lines too. Call it when a process has ended.
    pub fn copy_last_words(&mut self) {
        self.copy_to_log();
        let (tail, left_out) = (std::mem::take(&mut self.tail), std::mem::take(&mut self.left_out));
        let kept = if room_below(self.max_bytes) > tail.len() { &tail[..] } else { &[] };
        if left_out > kept.len() {
            note(format_args!("{} {}", left_out - kept.len(), results::LOG_GAP_LINE));
        }
        append(kept);
    }
}

impl AsFd for Output {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.reader.as_fd()
    }
}

/// Logs a line of the tester's own.
pub fn note(line: impl Display) {
    append(format!("faultline: {line}\n").as_bytes());
}

/// Why the log lacks something, if it does.
pub fn error() -> Option<String> {
    FIRST_ERROR.get().cloned()
}

/// How much the log can grow before it has `bytes`. An earlier incarnation of the node may have begun it.
fn room_below(bytes: u64) -> usize {
    let length = fstat(io::stderr()).map_or(0, |log| log.st_size.unsigned_abs());
    bytes.saturating_sub(length).try_into().unwrap_or(usize::MAX)
}

fn append(text: &[u8]) {
    if let Err(error) = io::stderr().write_all(text) {
        FIRST_ERROR.get_or_init(|| error.to_string());
    }
}
