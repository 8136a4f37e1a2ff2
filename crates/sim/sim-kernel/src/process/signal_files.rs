//! `signalfd`: a file from which a thread reads its own pending signals.

use libc::*;

use super::signals::UNBLOCKABLE;
use super::{Pid, SignalInfo};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail};
use crate::files::{Events, Kind, READABLE, Transfer, events_if};

const RECORD_BYTES: usize = size_of::<signalfd_siginfo>();

impl SignalInfo {
    /// As a `signalfd_siginfo`.
    fn record(&self) -> [u8; RECORD_BYTES] {
        let (mut words, [first, second]) = ([0; RECORD_BYTES / 4], self.fields);
        let halves = |word: u64| [word as u32, (word >> 32) as u32];
        (words[0], words[2]) = (self.signal as u32, self.code as u32);
        if self.timer().is_some() {
            [words[6], words[8]] = halves(first);
            [words[12], words[13]] = halves(second);
            words[11] = second as u32;
        } else {
            // The sender, and a child's status.
            [words[3], words[4]] = halves(first);
            words[10] = second as u32;
        }
        words.map(u32::to_le_bytes).as_flattened().try_into().expect("each word has four bytes")
    }
}

impl Kernel {
    pub(crate) fn signalfd(&mut self, fd: i32, set: u64, set_size: u64, flags: i32) -> Outcome {
        ensure(set_size == 8 && flags & !(SFD_CLOEXEC | SFD_NONBLOCK) == 0, EINVAL)?;
        let set = self.read_words(set).map(|[set]| set & !UNBLOCKABLE)?;
        if fd == -1 {
            let id = self.files.next_id();
            self.node_mut().signal_files.insert(id);
            return self.install_new(Kind::Signals(set), flags | O_RDWR);
        }
        let file = self.file_at(fd)?;
        let Kind::Signals(wanted) = &mut self.files[file].kind else { return fail(EINVAL) };
        *wanted = set;
        self.notify(file, READABLE);
        Ok(fd as u64)
    }

    /// For the current thread, which is the one that asks.
    pub(crate) fn signal_file_readiness(&self, set: u64) -> Events {
        events_if(self.pending_signals() & set != 0, READABLE)
    }

    pub(super) fn notify_signal_files(&mut self, pid: Pid) {
        for file in self.nodes[self.processes[pid].node].signal_files.clone() {
            self.notify(file, READABLE);
        }
    }

    pub(crate) fn read_signals(&mut self, transfer: &Transfer, set: u64) -> Outcome {
        let room = transfer.buffers.length() / RECORD_BYTES;
        ensure(room > 0, EINVAL)?;
        let bytes: Vec<u8> =
            (0..room).map_while(|_| self.take_signal(set)).flat_map(|info| info.record()).collect();
        if bytes.is_empty() {
            return self.wait_for_file(transfer.file, true, None);
        }
        self.scatter(&transfer.buffers, 0, &bytes).map(|()| bytes.len() as u64)
    }
}
