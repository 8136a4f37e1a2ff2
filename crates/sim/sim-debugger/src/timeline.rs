//! Joins observations into the entries of a timeline: a sync with its end, and a held message with its release.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::time::Duration;

use history::NodeId;
use results::timeline::{Entry, MESSAGE_START_BYTES, What};
use sim_protocol::{PacketHeader, Passage, SentPacket, Stream};

use crate::time_of;

/// A longer line or path is cut.
const MAX_TEXT_BYTES: usize = 4096;

#[derive(Default)]
pub struct Timeline {
    pub entries: Vec<Entry>,
    /// Indexes of entries, by thread.
    open_syncs: BTreeMap<u32, usize>,
    /// Indexes of entries. A hold releases packets in the order in which it took them.
    held: BTreeMap<PacketHeader, VecDeque<usize>>,
}

impl Timeline {
    fn add(&mut self, time: Duration, host: &str, what: What) -> usize {
        self.entries.push(Entry { at: time_of(time), host: host.to_owned(), what });
        self.entries.len() - 1
    }

    pub fn add_packet(&mut self, time: Duration, sender: &str, receiver: &str, packet: SentPacket) {
        if packet.header.payload_bytes > 0 {
            let (to, bytes) = (receiver.to_owned(), packet.header.payload_bytes.into());
            let start = packet.payload.iter().take(MESSAGE_START_BYTES).copied().collect();
            let index = self.add(time, sender, What::Message { to, bytes, start, arrived: None });
            self.route(index, &packet);
        }
    }

    pub fn release(&mut self, packet: &SentPacket) {
        if let Some(index) = self.held.get_mut(&packet.header).and_then(VecDeque::pop_front) {
            self.route(index, packet);
        }
    }

    fn route(&mut self, index: usize, packet: &SentPacket) {
        match (packet.passage, &mut self.entries[index].what) {
            (Passage::ArrivesAt(time), What::Message { arrived, .. }) => *arrived = Some(time_of(time)),
            (Passage::Held, _) => self.held.entry(packet.header).or_default().push_back(index),
            _ => {}
        }
    }

    pub fn begin_sync(&mut self, time: Duration, host: &str, thread: u32, path: Option<OsString>) {
        let path = path.map_or("/".into(), |path| text_of(path.as_encoded_bytes()));
        let index = self.add(time, host, What::Sync { thread, path, ended: None, has_failed: false });
        self.open_syncs.insert(thread, index);
    }

    pub fn end_sync(&mut self, time: Duration, thread: u32, is_failure: bool) {
        let entry = self.open_syncs.remove(&thread).map(|index| &mut self.entries[index].what);
        if let Some(What::Sync { ended, has_failed, .. }) = entry {
            (*ended, *has_failed) = (Some(time_of(time)), is_failure);
        }
    }

    pub fn add_line(&mut self, time: Duration, host: &str, line: String) {
        self.add(time, host, What::Log { line });
    }
}

fn text_of(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_TEXT_BYTES)]).into_owned()
}

/// The unfinished line of each stream.
#[derive(Default)]
pub struct Lines(BTreeMap<(NodeId, Stream), Vec<u8>>);

impl Lines {
    /// Empty lines are left out.
    pub fn completed_by(&mut self, node: NodeId, stream: Stream, bytes: &[u8]) -> Vec<String> {
        let (line, mut lines) = (self.0.entry((node, stream)).or_default(), Vec::new());
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            line.extend(piece.iter().take(MAX_TEXT_BYTES - line.len()));
            if piece.ends_with(b"\n") {
                lines
                    .extend(Some(text_of(std::mem::take(line).trim_ascii_end())).filter(|it| !it.is_empty()));
            }
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_the_same_however_the_writes_were_split_and_a_long_one_is_cut() {
        let text = [b"one\r\n\ntwo \xff\n".as_slice(), &[b'x'; 2 * MAX_TEXT_BYTES], b"\nunfinished"].concat();
        for size in [1, 2, 5, 4097, text.len()] {
            let mut lines = Lines::default();
            let found =
                text.chunks(size).flat_map(|piece| lines.completed_by(NodeId(0), Stream::Stderr, piece));
            assert_eq!(Vec::from_iter(found), ["one", "two \u{fffd}", &"x".repeat(MAX_TEXT_BYTES)]);
        }
    }
}
