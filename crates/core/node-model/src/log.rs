//! A node's log, within its limit. The last tenth of that is kept for the last lines before each stop, which explain a crash.

use std::fmt::Display;

use fault_protocol::events::Lines;

use crate::log_controls::ControlFilter;

const TAIL_BYTES: usize = 16 << 10;

/// Where a log is kept. A failure to write loses lines, and gives the store no error to exit on.
pub trait LogFile {
    fn append(&mut self, text: &[u8]);
    /// An earlier incarnation of the node may have begun the file.
    fn length(&self) -> u64;

    /// Logs a line of the tester's own.
    fn note(&mut self, line: impl Display) {
        self.append(format!("faultline: {line}\n").as_bytes());
    }
}

pub struct Log<F> {
    pub file: F,
    lines: Lines,
    controls: ControlFilter,
    max_bytes: u64,
    /// The last bytes of the output that was dropped since the store last stopped, and the total length of
    /// that output.
    tail: Vec<u8>,
    left_out: usize,
}

impl<F: LogFile> Log<F> {
    pub fn new(file: F, max_bytes: u64) -> Log<F> {
        Log {
            file,
            lines: Lines::default(),
            controls: ControlFilter::default(),
            max_bytes,
            tail: Vec::new(),
            left_out: 0,
        }
    }

    /// Logs what the store has written.
    pub fn write(&mut self, text: &[u8]) {
        self.lines.feed(text);
        let text = self.controls.feed(text);
        self.keep(&text);
    }

    fn keep(&mut self, text: &[u8]) {
        if text.is_empty() {
            return;
        }
        let room = if self.left_out == 0 { self.room_below(self.max_bytes / 10 * 9) } else { 0 };
        let (kept, rest) = text.split_at(text.len().min(room));
        self.file.append(kept);
        if self.left_out == 0 && !rest.is_empty() && self.room_below(self.max_bytes) > TAIL_BYTES {
            self.file.append(b"\n");
            self.file.note(
                "the log is near store.limits.log, so only the last lines before the store stops are kept",
            );
        }
        self.left_out += rest.len();
        self.tail.extend(rest);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
    }

    /// The lines that have been written since the last call.
    pub fn take_lines(&mut self) -> Vec<String> {
        self.lines.take()
    }

    /// Gives a full log the last lines too. Call it when a process has ended.
    pub fn keep_last_words(&mut self) {
        let unfinished = self.controls.finish();
        self.keep(&unfinished);
        let (tail, left_out) = (std::mem::take(&mut self.tail), std::mem::take(&mut self.left_out));
        let kept = if self.room_below(self.max_bytes) > tail.len() { &tail[..] } else { &[] };
        if left_out > kept.len() {
            self.file.note(format_args!("{} {}", left_out - kept.len(), results::LOG_GAP_LINE));
        }
        self.file.append(kept);
    }

    /// Call it when the store has ended. Its last output is too late to be an event.
    pub fn note_stop(&mut self) {
        self.keep_last_words();
        self.lines = Lines::default();
    }

    /// How much the log can grow before it has `bytes`.
    fn room_below(&self, bytes: u64) -> usize {
        bytes.saturating_sub(self.file.length()).try_into().unwrap_or(usize::MAX)
    }
}
