//! Ends the connections that other nodes still believe in after a node's [outage](super::outage).
//!
//! Each is probed until its peer answers with a reset, which shows that the peer has no such connection any more.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use libc::{BPF_B, BPF_IND, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_LDX, BPF_MSH, BPF_RET, BPF_W};
use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, recv};

use super::outage::{Connection, PROBE, RST, raw_socket, split_segment};

const HALF_OPEN_TIME: Duration = Duration::from_secs(2);
/// A partition may drop the probes, so they are repeated.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_ROUNDS: u32 = 120;
/// How long answers are taken after a round. The kernel copies every segment that the node receives meanwhile.
const ANSWER_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct HalfOpen {
    /// When each connection is next probed, and how many probes it has left.
    connections: BTreeMap<Connection, (Instant, u32)>,
    /// The socket that gets the answers to the last round, and when it is to be closed.
    answers: Option<(OwnedFd, Instant)>,
}

impl HalfOpen {
    pub(super) fn add(&mut self, connections: Vec<Connection>) {
        let due = Instant::now() + HALF_OPEN_TIME;
        self.connections.extend(connections.into_iter().map(|connection| (connection, (due, PROBE_ROUNDS))));
    }

    pub fn next_probe(&self) -> Option<Instant> {
        self.connections.values().map(|(due, _)| *due).chain(self.answers.as_ref().map(|(_, end)| *end)).min()
    }

    pub fn probe_if_due(&mut self, now: Instant) {
        if self.next_probe().is_none_or(|due| due > now) {
            return;
        }
        self.take_answers();
        let mut due = self.connections.iter_mut().filter(|(_, (due, _))| *due <= now).peekable();
        let raw = due.peek().and_then(|_| raw_socket().ok());
        // Without the filter, the store's traffic may crowd an answer out. That costs one more probe.
        raw.iter().for_each(|raw| _ = take_only_answers(raw));
        for (connection, (due, rounds)) in due {
            raw.iter().for_each(|raw| PROBE.send(raw, *connection));
            (*due, *rounds) = (now + PROBE_INTERVAL, *rounds - 1);
        }
        self.connections.retain(|_, (_, rounds)| *rounds > 0);
        self.answers = raw.map(|raw| (raw, now + ANSWER_TIME));
    }

    fn take_answers(&mut self) {
        let Some((raw, _)) = self.answers.take() else { return };
        let mut headers = [0; 80];
        for _ in 0..2 * self.connections.len() {
            let Ok(length) = recv(raw.as_raw_fd(), &mut headers, MsgFlags::empty()) else { return };
            // A reset has the sequence number that the probe acknowledged.
            if let Some((connection, [_, _, _, _, 0, 0, 0, 0, _, _, _, _, _, RST, ..])) =
                split_segment(&headers[..length])
            {
                self.connections.remove(&connection);
            }
        }
    }
}

/// Has the socket keep only the bare resets whose sequence number is 0.
fn take_only_answers(raw: &OwnedFd) -> nix::Result<()> {
    let step = |code: u32, k: u32, jf: u8| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        // The length of the IP header, from which the two loads below count.
        step(BPF_LDX | BPF_B | BPF_MSH, 0, 0),
        step(BPF_LD | BPF_B | BPF_IND, 13, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, RST.into(), 3),
        step(BPF_LD | BPF_W | BPF_IND, 4, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, 0, 1),
        step(BPF_RET | BPF_K, u32::MAX, 0),
        step(BPF_RET | BPF_K, 0, 0),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    let (option, size) = ((&raw const program).cast(), size_of_val(&program) as u32);
    // SAFETY: the kernel copies the program, which outlives the call.
    Errno::result(unsafe {
        libc::setsockopt(raw.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, option, size)
    })
    .map(drop)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use history::NodeId;
    use nix::poll::{PollFd, PollFlags, poll};
    use std::os::fd::AsFd;

    use super::*;
    use crate::address::Endpoint;
    use crate::namespace::NetworkNamespace;

    #[test]
    fn as_root_a_connection_is_probed_only_until_its_peer_has_none() {
        let end = |node, port| SocketAddrV4::new(Endpoint::Node(NodeId(node)).address(), port);
        let answering = Connection { local: end(0, 4000), remote: end(0, 6379) };
        // No route leads there.
        let cut_off = Connection { remote: "192.0.2.1:6379".parse().unwrap(), ..answering };
        let left = NetworkNamespace::new().unwrap().within(|| {
            crate::network::make_every_address_local()?;
            let mut half_open = HalfOpen::default();
            half_open.add(vec![answering, cut_off]);
            half_open.probe_if_due(half_open.next_probe().unwrap());
            let answers = PollFd::new(half_open.answers.as_ref().unwrap().0.as_fd(), PollFlags::POLLIN);
            poll(&mut [answers], 60_000u16)?;
            half_open.probe_if_due(half_open.next_probe().unwrap());
            Ok((Vec::from_iter(half_open.connections.into_keys()), half_open.answers.is_some()))
        });
        assert!(left.unwrap() == (vec![cut_off], false));
    }
}
