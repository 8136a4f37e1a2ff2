//! `TCP_INFO`, which gRPC reads of each connection. The state is true, and the rest is fixed.

use super::State;
use super::connection::{End, Phase};
use crate::Kernel;

/// Of a `tcp_info` in Linux 4.2.
const INFO_BYTES: usize = 144;
/// The offset and the value of `tcpi_rto`, `tcpi_snd_mss`, `tcpi_rcv_mss`, `tcpi_pmtu`, `tcpi_rtt` and `tcpi_snd_cwnd`.
const FIXED_FIELDS: [(usize, u32); 6] =
    [(8, 200_000), (16, 1448), (20, 1448), (60, 1500), (68, 300), (80, 10)];

/// With Linux's numbers.
enum TcpState {
    Established = 1,
    SynSent,
    SynReceived,
    FinWait1,
    FinWait2,
    Closed = 7,
    CloseWait,
    LastAck,
    Listening,
}

fn state_of(end: &End) -> TcpState {
    match (end.phase, end.is_write_shut(), end.has_peers_fin) {
        (Phase::SynSent, ..) => TcpState::SynSent,
        (Phase::SynReceived, ..) => TcpState::SynReceived,
        (Phase::Closed, ..) => TcpState::Closed,
        (_, false, false) => TcpState::Established,
        (_, false, true) => TcpState::CloseWait,
        (_, true, true) => TcpState::LastAck,
        (_, true, false) if end.is_fin_acknowledged() => TcpState::FinWait2,
        (_, true, false) => TcpState::FinWait1,
    }
}

impl Kernel {
    pub(super) fn tcp_info(&self, state: &State) -> Vec<u8> {
        let mut info = vec![0; INFO_BYTES];
        info[0] = match state {
            State::Listening { .. } => TcpState::Listening,
            State::Connected { end, .. } => state_of(&self.network.ends[end]),
            _ => TcpState::Closed,
        } as u8;
        for (offset, value) in FIXED_FIELDS {
            info[offset..offset + 4].copy_from_slice(&value.to_le_bytes());
        }
        info
    }
}
