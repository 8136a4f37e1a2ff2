//! The node's log, which is init's standard error.
//!
//! The store writes to a pipe, and init copies from that. A log that the host can't write then loses lines, but
//! gives the store no error to exit on. Nor can the store read its output back after a power loss.

use std::fmt::Display;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;

use anyhow::Result;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::stat::fstat;
use nix::unistd::{dup2_stderr, dup2_stdout};
use node_model::log::{Log, LogFile};

use super::launch;

/// How much the store can write while init is busy. Linux allows any user this much by default.
const PIPE_BYTES: usize = 1 << 20;

static FIRST_ERROR: OnceLock<String> = OnceLock::new();

/// The store's standard output and standard error.
pub struct Output {
    reader: PipeReader,
    writer: PipeWriter,
    log: Log<Stderr>,
}

impl Output {
    pub fn new(max_bytes: u64) -> Result<Output> {
        let (reader, writer) = io::pipe()?;
        fcntl(&reader, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        // A user with many pipes is refused, and keeps the default size.
        let _ = fcntl(&reader, FcntlArg::F_SETPIPE_SZ(PIPE_BYTES as i32));
        // So that the store can open /dev/stdout.
        launch::hand_over_descriptor(&writer)?;
        Ok(Output { reader, writer, log: Log::new(Stderr, max_bytes) })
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
        self.log.write(&text);
    }

    /// The lines that have been copied since the last call.
    pub fn take_lines(&mut self) -> Vec<String> {
        self.log.take_lines()
    }

    /// Logs the last output of a store that has ended, which is too late to be an event.
    pub fn drain(&mut self) {
        self.copy_to_log();
        self.log.note_stop();
    }

    /// As [`copy_to_log`](Self::copy_to_log), and a full log gets the last lines too. Call it when a process has ended.
    pub fn copy_last_words(&mut self) {
        self.copy_to_log();
        self.log.keep_last_words();
    }
}

impl AsFd for Output {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.reader.as_fd()
    }
}

/// Logs a line of the tester's own.
pub fn note(line: impl Display) {
    Stderr.note(line);
}

/// Why the log lacks something, if it does.
pub fn error() -> Option<String> {
    FIRST_ERROR.get().cloned()
}

struct Stderr;

impl LogFile for Stderr {
    fn append(&mut self, text: &[u8]) {
        if let Err(error) = io::stderr().write_all(text) {
            FIRST_ERROR.get_or_init(|| error.to_string());
        }
    }

    fn length(&self) -> u64 {
        fstat(io::stderr()).map_or(0, |log| log.st_size.unsigned_abs())
    }
}
