//! `SO_LINGER` with a time: `close` waits up to that long for the peer to acknowledge all, even if the socket does not block.

use libc::{SO_LINGER, SOL_SOCKET};

use super::connection::{EndId, Owner};
use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Outcome, Restart, Stop};
use crate::clock::SECOND;
use crate::files::Kind;

impl Kernel {
    pub(crate) fn close_and_linger(&mut self, fd: i32) -> Outcome {
        let id = match self.call().lingers_for {
            Some(id) => id,
            None => {
                let id = match self.files[self.file_at(fd)?].kind {
                    Kind::Socket(Socket { state: State::Connected { end, .. }, .. }) => end,
                    _ => return self.close(fd),
                };
                self.close(fd).map(|_| id)?
            }
        };
        // Another descriptor may still have the socket.
        let end = self.network.ends.get_mut(&id).filter(|end| end.owner == Owner::Nobody && end.is_waiting());
        let Some((linger, end)) = end.map(|end| (end.options.get((SOL_SOCKET, SO_LINGER)), end)) else {
            return Ok(0);
        };
        if linger & 1 == 0 {
            return Ok(0);
        }
        end.lingerer = Some(self.current.thread);
        self.call_mut().lingers_for = Some(id);
        match self.wait_until(Some(self.deadline_after((linger >> 32) * SECOND)), Restart::Never) {
            Err(Stop::Blocked) => Err(Stop::Blocked),
            // The descriptor is closed, whatever has ended the wait.
            _ => Ok(0),
        }
    }

    pub(super) fn end_linger(&mut self, id: EndId) {
        let thread = self.network.ends.get_mut(&id).and_then(|end| end.lingerer.take());
        let call = thread.and_then(|thread| self.threads.get(thread)?.call.as_ref());
        if let Some(thread) = thread.filter(|_| call.is_some_and(|call| call.lingers_for == Some(id))) {
            self.wake(thread);
        }
    }
}
