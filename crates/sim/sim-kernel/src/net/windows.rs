//! How much one end of a connection may have in flight, and the sizes of its buffers.
//!
//! As in Linux, all three begin small and grow only while data flows. So a quiet connection soon fills when its peer is cut
//! off or paused. The congestion window follows the queue of a link with a bandwidth, and not its losses, so it keeps such a
//! link busy without overrunning it.

use crate::clock::{MILLISECOND, Nanos};

const MSS: usize = 1448;
const MAX_SEGMENT_BYTES: usize = 64 << 10;
const INITIAL_WINDOW: usize = 10 * MSS;
/// What Linux gives a new connection over Ethernet.
const INITIAL_SEND_BUFFER: usize = 85 << 10;
const INITIAL_RECEIVE_BUFFER: usize = 128 << 10;
/// Linux grows its buffers to about this size by itself. Over loopback it begins there.
const MAX_BUFFER: usize = 2 << 20;
/// A window doubles in each round trip while its link's queue is shorter than this.
const SHORT_QUEUE: Nanos = 50 * MILLISECOND;
/// The real engine drops a packet that would wait for longer.
const LONGEST_QUEUE: Nanos = 200 * MILLISECOND;

pub struct Windows {
    congestion: usize,
    /// How long the link took to send the last packet, with the wait for those before it.
    queue: Nanos,
    /// These two hold unless the program has set its own.
    pub send_buffer: usize,
    pub receive_buffer: usize,
    /// What the program has read in the round trip that ends at `round_ends`.
    read_in_round: usize,
    round_ends: Nanos,
}

impl Windows {
    pub fn new(is_loopback: bool) -> Windows {
        let [congestion, send_buffer, receive_buffer] = match is_loopback {
            true => [MAX_BUFFER; 3],
            false => [INITIAL_WINDOW, INITIAL_SEND_BUFFER, INITIAL_RECEIVE_BUFFER],
        };
        Windows { congestion, queue: 0, send_buffer, receive_buffer, read_in_round: 0, round_ends: 0 }
    }

    /// How many of the `wanted` bytes the next segment may have.
    pub fn segment_length(&self, wanted: usize, in_flight: usize) -> usize {
        // A narrow link sends a long segment for so long that it needs several to stay busy.
        let longest = if self.queue == 0 { MAX_SEGMENT_BYTES } else { (self.congestion / 8).max(MSS) };
        let (wanted, room) =
            (wanted.min(longest).min(MAX_SEGMENT_BYTES), self.congestion.saturating_sub(in_flight));
        // Filling every small gap would cut a long transfer into ever smaller segments.
        if room >= wanted.min(self.congestion / 4) { wanted.min(room) } else { 0 }
    }

    /// The peer has acknowledged `bytes` of those that were `in_flight`.
    pub fn note_acknowledged(&mut self, bytes: usize, in_flight: usize, queue: Nanos) {
        let window = self.congestion;
        let window = match queue {
            LONGEST_QUEUE.. => window.saturating_sub(bytes / 2),
            _ if 2 * in_flight <= window => window,
            // The part that is the same for every window evens out the connections that share a link.
            SHORT_QUEUE.. => window + bytes / 4 + 2 * MSS * bytes / window,
            _ => window + bytes,
        };
        (self.congestion, self.queue) = (window.clamp(2 * MSS, MAX_BUFFER), queue);
        self.send_buffer = (3 * self.congestion).clamp(self.send_buffer, MAX_BUFFER);
    }

    pub fn note_read(&mut self, bytes: usize, now: Nanos, round_trip: Nanos) {
        if now >= self.round_ends {
            (self.read_in_round, self.round_ends) = (0, now + round_trip);
        }
        self.read_in_round += bytes;
        self.receive_buffer = (4 * self.read_in_round).clamp(self.receive_buffer, MAX_BUFFER);
    }
}
