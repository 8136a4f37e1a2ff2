//! When a leader may begin its next round of messages. It does no I/O.
//!
//! A round costs the same packets and syncs however few requests it carries. A leader that began one for whatever had just
//! arrived would fill a small machine's core at any rate, and every request would queue for that core. So a busy leader has
//! one round in flight, which both appends its writes and confirms its reads.
//!
//! That costs a request up to a round, which could hide a bug that is stale only briefly. So a leader that is not busy never
//! waits, and none waits on a timer.

/// A replica is busy after a tick with so many requests, which is 1,000 a second.
const BUSY_REQUESTS: usize = 40;
/// A round that is slower than this may have been lost, and holds up no other.
const PATIENCE_TICKS: u32 = 2;

#[derive(Default)]
pub struct Rounds {
    requests_in_tick: usize,
    is_busy: bool,
    ticks_in_flight: u32,
}

impl Rounds {
    pub fn note_request(&mut self) {
        self.requests_in_tick += 1;
    }

    pub fn tick(&mut self) {
        self.is_busy = std::mem::take(&mut self.requests_in_tick) >= BUSY_REQUESTS;
        self.ticks_in_flight = self.ticks_in_flight.saturating_add(1);
    }

    pub fn may_begin(&mut self, is_one_in_flight: bool) -> bool {
        if !is_one_in_flight {
            self.ticks_in_flight = 0;
        }
        !(is_one_in_flight && self.is_busy && self.ticks_in_flight < PATIENCE_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(rounds: &mut Rounds, requests: usize) {
        (0..requests).for_each(|_| rounds.note_request());
        rounds.tick();
    }

    #[test]
    fn only_a_busy_leader_waits_for_its_last_round() {
        let mut rounds = Rounds::default();
        for (requests, waits) in [(BUSY_REQUESTS - 1, false), (BUSY_REQUESTS, true), (0, false)] {
            tick(&mut rounds, requests);
            assert_eq!([rounds.may_begin(false), rounds.may_begin(true)], [true, !waits]);
        }
    }

    #[test]
    fn a_leader_that_is_cut_off_goes_on_proposing() {
        let mut rounds = Rounds::default();
        let may_begin = [(); 4].map(|()| {
            tick(&mut rounds, BUSY_REQUESTS);
            rounds.may_begin(true)
        });
        assert_eq!(may_begin, [false, true, true, true]);
    }
}
