//! Sending and receiving.

use libc::*;

use super::connection::{EndId, Phase, copy_out};
use super::sent_pages::SentPages;
use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Buffers, Outcome, Stop, ensure, fail, only_flags, unsupported};
use crate::files::{ERROR, Events, HANGUP, PEER_HAS_SHUT, READABLE, Transfer, WRITABLE, events_if};

// Offsets in a `msghdr`.
const NAME_LENGTH: u64 = 8;
const CONTROL_LENGTH: u64 = 40;
const FLAGS: u64 = 48;

impl Kernel {
    pub(crate) fn socket_readiness(&self, socket: &Socket) -> Events {
        match &socket.state {
            State::Unconnected => WRITABLE | HANGUP,
            State::Udp(mailbox) => mailbox.readiness(),
            State::Listening { accepted, .. } => events_if(!accepted.is_empty(), READABLE),
            State::UnixListening { waiting, .. } => events_if(!waiting.is_empty(), READABLE),
            State::Connected { end, .. } => self.network.ends[end].readiness(),
            &State::Paired(ends) => {
                let (is_input_shut, is_output_shut) = self.shut_directions(ends);
                events_if(is_input_shut && is_output_shut, HANGUP)
                    | events_if(is_input_shut, READABLE | PEER_HAS_SHUT)
                    | events_if(self.unread_in_pipe(ends) > 0, READABLE)
                    | events_if(self.pipe_at(ends.input).is_some_and(|pipe| pipe.is_reset), ERROR)
                    | events_if(is_output_shut || self.has_room_in_pipe(ends), WRITABLE)
            }
        }
    }

    pub(crate) fn unread_in_socket(&self, socket: &Socket) -> Outcome<usize> {
        match socket.state {
            State::Unconnected => Ok(0),
            State::Udp(ref mailbox) => Ok(mailbox.next_length()),
            State::Listening { .. } | State::UnixListening { .. } => fail(EINVAL),
            State::Connected { end, .. } => Ok(self.network.ends[&end].incoming.len()),
            State::Paired(ends) => Ok(self.unread_in_pipe(ends)),
        }
    }

    /// `to` is the address and the length of a socket address, which a stream ignores.
    pub(crate) fn sendto(&mut self, fd: i32, buffers: Buffers, flags: i32, to: (u64, u32)) -> Outcome {
        only_flags(flags, MSG_DONTWAIT | MSG_NOSIGNAL | MSG_MORE | MSG_EOR | MSG_CONFIRM)?;
        let transfer = Transfer { file: self.file_of_call(fd)?, buffers, offset: None, flags };
        match self.socket_in(transfer.file)?.is_udp() && to.0 != 0 {
            true => self.send_datagram(&transfer, Some(self.read_address(to.0, to.1)?)),
            false => self.send(&transfer),
        }
    }

    /// `from` is where the sender's address and its length go. Also returns whether a datagram was cut short.
    pub(crate) fn recvfrom(
        &mut self,
        fd: i32,
        buffers: Buffers,
        flags: i32,
        from: (u64, u64),
    ) -> Outcome<(u64, bool)> {
        let (room, transfer) =
            (buffers.length(), Transfer { file: self.file_of_call(fd)?, buffers, offset: None, flags });
        let is_udp = self.socket_in(transfer.file)?.is_udp();
        only_flags(
            flags,
            MSG_DONTWAIT
                | MSG_NOSIGNAL
                | MSG_PEEK
                | MSG_WAITALL
                | MSG_CMSG_CLOEXEC
                | if is_udp { MSG_TRUNC } else { 0 },
        )?;
        let (length, sender) = if is_udp {
            self.receive_datagram(&transfer)?
        } else {
            (self.receive(&transfer)? as usize, None)
        };
        match sender {
            _ if from.0 == 0 => {}
            Some(sender) => self.write_address(sender, from.0, from.1)?,
            None => self.write_u32(from.1, 0)?,
        }
        Ok((if flags & MSG_TRUNC != 0 { length } else { length.min(room) } as u64, length > room))
    }

    pub(crate) fn sendmsg(&mut self, fd: i32, header: u64, flags: i32) -> Outcome {
        let [name, name_length, vectors, count, _, control_length] = self.read_words(header)?;
        if control_length != 0 {
            return unsupported("control messages");
        }
        self.sendto(fd, self.read_iovecs(vectors, count)?, flags, (name, name_length as u32))
    }

    pub(crate) fn recvmsg(&mut self, fd: i32, header: u64, flags: i32) -> Outcome {
        let [name, _, vectors, count] = self.read_words(header)?;
        let (count, is_cut) =
            self.recvfrom(fd, self.read_iovecs(vectors, count)?, flags, (name, header + NAME_LENGTH))?;
        self.write_words(header + CONTROL_LENGTH, [0])?;
        self.write_u32(header + FLAGS, if is_cut { MSG_TRUNC as u32 } else { 0 }).map(|()| count)
    }

    pub(crate) fn send(&mut self, transfer: &Transfer) -> Outcome {
        match *self.socket_in(transfer.file)? {
            Socket { state: State::Connected { end, .. }, .. } => {
                let outcome = self.send_to_peer(transfer, end);
                self.unless_partly_done(outcome)
            }
            Socket { state: State::Paired(ends), .. } => self.write_pipe(transfer, ends),
            Socket { state: State::Udp(_), .. } => self.send_datagram(transfer, None),
            // No datagram socket has a name, so there is none to send to.
            Socket { is_unix: true, ref unix, .. } => fail(if unix.is_datagram { ENOENT } else { ENOTCONN }),
            _ => self.broken_pipe(transfer.flags & MSG_NOSIGNAL == 0),
        }
    }

    fn send_to_peer(&mut self, transfer: &Transfer, id: EndId) -> Outcome {
        let (done, total, end) = (self.call().progress, transfer.buffers.length(), self.end_at(id));
        if end.error != 0 || end.is_write_shut() {
            // A write that has sent something leaves the error for the next.
            ensure(done == 0, EPIPE)?;
            return match std::mem::take(&mut end.error) {
                0 | EPIPE => self.broken_pipe(transfer.flags & MSG_NOSIGNAL == 0),
                error => fail(error),
            };
        }
        if end.phase == Phase::Established {
            let length = end.room().min(total - done);
            let bytes = self.gather(&transfer.buffers, done, length)?;
            let position = self.end_at(id).next_unwritten();
            self.end_at(id).outgoing.extend(&bytes);
            if let Some((inode, offset)) = transfer.buffers.origin.filter(|_| length > 0)
                && let Some(peer) = self.network.ends.get_mut(&id.peer())
            {
                let (positions, offset) = (position..position + length as u64, offset + done as u64);
                peer.sent_pages.push_back(SentPages { positions, inode, offset });
            }
            self.call_mut().progress += length;
            self.flush(id);
            if done + length == total {
                return Ok(total as u64);
            }
        }
        self.wait_for_file(transfer.file, transfer.may_wait(), self.timeout_of(transfer.file, SO_SNDTIMEO))
    }

    pub(crate) fn receive(&mut self, transfer: &Transfer) -> Outcome {
        match self.socket_in(transfer.file)?.state {
            State::Connected { end, .. } => {
                let outcome = self.receive_from_peer(transfer, end);
                self.unless_partly_done(outcome)
            }
            State::Paired(_) if transfer.flags & MSG_WAITALL != 0 => {
                unsupported("MSG_WAITALL on a Unix socket")
            }
            State::Paired(ends) => self.read_pipe(transfer, ends),
            State::Udp(_) => self
                .receive_datagram(transfer)
                .map(|(length, _)| length.min(transfer.buffers.length()) as u64),
            _ => fail(ENOTCONN),
        }
    }

    fn receive_from_peer(&mut self, transfer: &Transfer, id: EndId) -> Outcome {
        let (done, total, end) = (self.call().progress, transfer.buffers.length(), self.end_at(id));
        let peeks = transfer.flags & MSG_PEEK != 0;
        let awaits_more =
            transfer.flags & MSG_WAITALL != 0 && end.incoming.len() < total && !end.is_input_over();
        if peeks && awaits_more && !end.incoming.is_empty() {
            let timeout = self.timeout_of(transfer.file, SO_RCVTIMEO);
            // Whatever ends the wait, the call returns what there is.
            if let Err(Stop::Blocked) = self.wait_for_file::<()>(transfer.file, transfer.may_wait(), timeout)
            {
                return Err(Stop::Blocked);
            }
        }
        let end = self.end_at(id);
        if !end.incoming.is_empty() {
            let mut bytes = copy_out(&end.incoming, 0, end.incoming.len().min(total - done));
            self.show_sent_pages(id, &mut bytes)?;
            self.scatter(&transfer.buffers, done, &bytes)?;
            if peeks {
                return Ok(bytes.len() as u64);
            }
            let (now, round_trip) = (self.now, self.network.links.round_trip(&self.network.ends[&id]));
            let end = self.end_at(id);
            end.incoming.drain(..bytes.len());
            end.windows.note_read(bytes.len(), now, round_trip);
            if end.phase == Phase::Established && end.has_window_to_announce() {
                self.acknowledge(id, false, false);
            }
            self.call_mut().progress += bytes.len();
            if transfer.flags & MSG_WAITALL == 0 || done + bytes.len() == total {
                return Ok((done + bytes.len()) as u64);
            }
        }
        let (done, end) = (self.call().progress, self.end_at(id));
        if end.error != 0 && !end.has_peers_fin && done == 0 {
            return fail(std::mem::take(&mut end.error));
        }
        if end.is_input_over() {
            return Ok(done as u64);
        }
        self.wait_for_file(transfer.file, transfer.may_wait(), self.timeout_of(transfer.file, SO_RCVTIMEO))
    }
}
