//! `read` and `write`, for every kind of file.

use libc::*;
use sim_protocol::{GuestId, Stream};

use super::{FileId, Kind};
use crate::Kernel;
use crate::abi::{Buffers, Outcome, Stop, ensure, fail};
use crate::clock::MICROSECOND;

/// A longer write to the supervisor goes in pieces, which bounds the size of a report.
const OUTPUT_PIECE_BYTES: usize = 64 << 10;

pub struct Transfer {
    pub file: FileId,
    pub buffers: Buffers,
    /// For `pread` and `pwrite`.
    pub offset: Option<u64>,
    /// `MSG_DONTWAIT` and the like.
    pub flags: i32,
}

impl Transfer {
    pub fn may_wait(&self) -> bool {
        self.flags & MSG_DONTWAIT == 0
    }
}

impl Kernel {
    /// `forbidden` is the access mode that does not allow the transfer.
    fn transfer(&self, fd: i32, buffers: Buffers, offset: Option<u64>, forbidden: i32) -> Outcome<Transfer> {
        ensure(offset.is_none_or(|offset| offset as i64 >= 0), EINVAL)?;
        let file = self.file_of_call(fd)?;
        ensure(offset.is_none() || matches!(self.files[file].kind, Kind::Path(_)), ESPIPE)?;
        ensure(self.files[file].flags & O_ACCMODE != forbidden, EBADF)?;
        Ok(Transfer { file, buffers, offset, flags: 0 })
    }

    pub(crate) fn read(&mut self, fd: i32, buffers: Buffers, offset: Option<u64>) -> Outcome {
        let transfer = self.transfer(fd, buffers, offset, O_WRONLY)?;
        match self.files[transfer.file].kind {
            Kind::Path(_) => self.read_path_file(&transfer),
            Kind::Pipe(_) | Kind::Socket(_) if transfer.buffers.length() == 0 => Ok(0),
            Kind::Pipe(ends) => self.read_pipe(&transfer, ends),
            Kind::Socket(_) => self.receive(&transfer),
            Kind::Event(_) | Kind::Timer(_) => self.read_counter(&transfer),
            Kind::Signals(set) => self.read_signals(&transfer, set),
            Kind::Output(..) | Kind::Epoll(_) => fail(EINVAL),
        }
    }

    pub(crate) fn write(&mut self, fd: i32, buffers: Buffers, offset: Option<u64>) -> Outcome {
        let transfer = self.transfer(fd, buffers, offset, O_RDONLY)?;
        match self.files[transfer.file].kind {
            Kind::Path(_) => self.write_path_file(&transfer),
            Kind::Pipe(_) if transfer.buffers.length() == 0 => Ok(0),
            Kind::Pipe(ends) => self.write_pipe(&transfer, ends),
            Kind::Socket(_) => self.send(&transfer),
            Kind::Output(guest, stream) => self.write_output(&transfer, guest, stream),
            Kind::Event(_) => self.add_to_counter(&transfer),
            Kind::Timer(_) | Kind::Signals(_) | Kind::Epoll(_) => fail(EINVAL),
        }
    }

    fn write_output(&mut self, transfer: &Transfer, guest: GuestId, stream: Stream) -> Outcome {
        let (done, total) = (self.call().progress, transfer.buffers.length());
        let bytes = self.gather(&transfer.buffers, done, (total - done).min(OUTPUT_PIECE_BYTES))?;
        self.call_mut().progress += bytes.len();
        if !bytes.is_empty() {
            self.emit_output(guest, stream, bytes);
        }
        if self.call().progress == total {
            return Ok(total as u64);
        }
        self.hold_for_call(transfer.file);
        self.wait_uninterruptibly(self.now + MICROSECOND)
    }

    /// A transfer that has moved some bytes and can't go on returns their count, and no error.
    pub(crate) fn unless_partly_done(&self, outcome: Outcome) -> Outcome {
        match outcome {
            Err(Stop::Errno(_) | Stop::Interrupted(_)) if self.call().progress > 0 => {
                Ok(self.call().progress as u64)
            }
            outcome => outcome,
        }
    }
}
