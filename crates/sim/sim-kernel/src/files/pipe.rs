//! Pipes. A connected pair of Unix sockets is two of them.

use std::collections::VecDeque;

use libc::*;

use super::{ALL_EVENTS, ERROR, Events, FileId, HANGUP, Kind, READABLE, Transfer, WRITABLE, events_if};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, only_flags};
use crate::table::id;

const DEFAULT_CAPACITY: usize = 64 << 10;
const MAX_CAPACITY: usize = 1 << 20;

id!(PipeId);

pub struct Pipe {
    pub bytes: VecDeque<u8>,
    capacity: usize,
    /// `None` once that end is closed.
    pub reader: Option<FileId>,
    /// `None` once that end is closed, and for a guest's standard input.
    pub writer: Option<FileId>,
    pub is_write_closed: bool,
    /// The writer was a socket that was closed with unread input, and the reader has yet to be told.
    pub is_reset: bool,
}

/// The pipes that a file reads and writes. A pipe is removed once both of its ends are closed.
#[derive(Clone, Copy)]
pub struct PipeEnds {
    pub input: Option<PipeId>,
    pub output: Option<PipeId>,
}

impl Kernel {
    pub(crate) fn new_pipe(&mut self, capacity: usize) -> PipeId {
        self.pipes.add(Pipe {
            bytes: VecDeque::new(),
            capacity,
            reader: None,
            writer: None,
            is_write_closed: false,
            is_reset: false,
        })
    }

    pub(crate) fn pipe2(&mut self, address: u64, flags: i32) -> Outcome {
        only_flags(flags, O_CLOEXEC | O_NONBLOCK)?;
        let (pipe, node) = (self.new_pipe(DEFAULT_CAPACITY), self.current.node);
        let reader =
            self.new_file(node, Kind::Pipe(PipeEnds { input: Some(pipe), output: None }), flags & O_NONBLOCK);
        let output = Kind::Pipe(PipeEnds { input: None, output: Some(pipe) });
        let writer = self.new_file(node, output, flags & O_NONBLOCK | O_WRONLY);
        (self.pipes[pipe].reader, self.pipes[pipe].writer) = (Some(reader), Some(writer));
        self.install_pair([reader, writer], flags & O_CLOEXEC != 0, address)
    }

    pub(crate) fn pipe_at(&self, id: Option<PipeId>) -> Option<&Pipe> {
        self.pipes.get(id?)
    }

    fn notify_end(&mut self, file: Option<FileId>, events: Events) {
        file.into_iter().for_each(|file| self.notify(file, events));
    }

    /// Writes for the supervisor, where no bytes close the pipe.
    pub(crate) fn feed_pipe(&mut self, id: PipeId, bytes: &[u8]) {
        self.trace.add_bytes(bytes);
        match self.pipes.get_mut(id).filter(|pipe| !pipe.is_write_closed) {
            Some(pipe @ Pipe { reader: Some(_), .. }) if !bytes.is_empty() => {
                pipe.bytes.extend(bytes);
                self.notify_end(self.pipes[id].reader, READABLE);
            }
            _ => self.close_pipe_ends(PipeEnds { input: None, output: Some(id) }),
        }
    }

    pub(crate) fn close_pipe_ends(&mut self, ends: PipeEnds) {
        for (id, is_output) in [(ends.input, false), (ends.output, true)] {
            let Some((id, pipe)) = id.and_then(|id| Some((id, self.pipes.get_mut(id)?))) else { continue };
            let files = [pipe.reader, pipe.writer];
            match is_output {
                true => (pipe.writer, pipe.is_write_closed) = (None, true),
                false => pipe.reader = None,
            }
            if pipe.reader.is_none() && pipe.is_write_closed {
                self.pipes.remove(id);
            }
            files.into_iter().for_each(|file| self.notify_end(file, ALL_EVENTS));
        }
    }

    pub(crate) fn unread_in_pipe(&self, ends: PipeEnds) -> usize {
        self.pipe_at(ends.input).map_or(0, |pipe| pipe.bytes.len())
    }

    pub(crate) fn take_reset(&mut self, ends: PipeEnds) -> bool {
        ends.input
            .and_then(|id| self.pipes.get_mut(id))
            .is_some_and(|pipe| std::mem::take(&mut pipe.is_reset))
    }

    /// Whether nothing more can arrive, and whether nothing more can be sent.
    pub(crate) fn shut_directions(&self, ends: PipeEnds) -> (bool, bool) {
        let is_shut = |id| self.pipe_at(id).is_none_or(|pipe| pipe.is_write_closed || pipe.reader.is_none());
        (is_shut(ends.input), is_shut(ends.output))
    }

    pub(crate) fn has_room_in_pipe(&self, ends: PipeEnds) -> bool {
        self.pipe_at(ends.output)
            .is_none_or(|pipe| pipe.capacity.saturating_sub(pipe.bytes.len()) >= PIPE_BUF)
    }

    pub(super) fn pipe_readiness(&self, ends: PipeEnds) -> Events {
        let (is_input_shut, is_output_shut) = self.shut_directions(ends);
        match ends.input {
            Some(_) => events_if(self.unread_in_pipe(ends) > 0, READABLE) | events_if(is_input_shut, HANGUP),
            None => events_if(self.has_room_in_pipe(ends), WRITABLE) | events_if(is_output_shut, ERROR),
        }
    }

    pub(crate) fn read_pipe(&mut self, transfer: &Transfer, ends: PipeEnds) -> Outcome {
        let Some(id) = ends.input.filter(|_| self.unread_in_pipe(ends) > 0) else {
            return match self.shut_directions(ends) {
                _ if self.take_reset(ends) => fail(ECONNRESET),
                (true, _) => Ok(0),
                _ => self.wait_for_file(
                    transfer.file,
                    transfer.may_wait(),
                    self.timeout_of(transfer.file, SO_RCVTIMEO),
                ),
            };
        };
        let was_full = !self.has_room_in_pipe(PipeEnds { input: None, output: Some(id) });
        let bytes: Vec<u8> = self.pipes[id].bytes.iter().take(transfer.buffers.length()).copied().collect();
        self.scatter(&transfer.buffers, 0, &bytes)?;
        if transfer.flags & MSG_PEEK == 0 {
            self.pipes[id].bytes.drain(..bytes.len());
            self.notify_end(self.pipes[id].writer.filter(|_| was_full), WRITABLE);
        }
        Ok(bytes.len() as u64)
    }

    pub(crate) fn write_pipe(&mut self, transfer: &Transfer, ends: PipeEnds) -> Outcome {
        let Some(id) = ends.output.filter(|_| !self.shut_directions(ends).1) else {
            let outcome = self.broken_pipe(transfer.flags & MSG_NOSIGNAL == 0);
            return self.unless_partly_done(outcome);
        };
        let (done, total, pipe) = (self.call().progress, transfer.buffers.length(), &self.pipes[id]);
        let room = pipe.capacity.saturating_sub(pipe.bytes.len());
        // A write of up to `PIPE_BUF` bytes is never split.
        if room >= total.min(PIPE_BUF) || total > PIPE_BUF && room > 0 {
            let bytes = self.gather(&transfer.buffers, done, room.min(total - done))?;
            self.pipes[id].bytes.extend(&bytes);
            self.call_mut().progress += bytes.len();
            self.notify_end(self.pipes[id].reader.filter(|_| !bytes.is_empty()), READABLE);
        }
        if self.call().progress == total {
            return Ok(total as u64);
        }
        let outcome = self.wait_for_file(
            transfer.file,
            transfer.may_wait(),
            self.timeout_of(transfer.file, SO_SNDTIMEO),
        );
        self.unless_partly_done(outcome)
    }

    pub(super) fn pipe_size(&mut self, file: FileId, wanted: Option<u32>) -> Outcome {
        let id = match self.files[file].kind {
            Kind::Pipe(PipeEnds { input, output }) => input.or(output).ok_or(EBADF)?,
            Kind::Output(..) => return Ok(DEFAULT_CAPACITY as u64),
            _ => return fail(EBADF),
        };
        let pipe = &mut self.pipes[id];
        if let Some(size) = wanted.map(|size| (size as usize).max(PIPE_BUF).next_power_of_two()) {
            ensure(size <= MAX_CAPACITY, EPERM).and(ensure(size >= pipe.bytes.len(), EBUSY))?;
            pipe.capacity = size;
            self.notify_end(self.pipes[id].writer, WRITABLE);
        }
        Ok(self.pipes[id].capacity.min(MAX_CAPACITY) as u64)
    }
}
