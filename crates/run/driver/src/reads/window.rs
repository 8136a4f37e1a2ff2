//! Limits the final reads in flight at one node, as TCP's congestion window does.
//!
//! A node goes on serving the reads that have timed out, so an overloaded one would otherwise never answer another in time.
//! And one whose backlog has cut it off from its peers may refuse every read, for as long as refusing them keeps it busy. So
//! a window follows the delay, to keep the backlog short, and halves at each read that fails.

use std::time::Duration;

use record::Answer;

use crate::engine::final_timeouts::REQUESTS_A_TIMEOUT;

/// However overloaded a node is, it may have so many reads in flight.
const MIN_SIZE: f64 = 2.0;
/// A window begins at this size, and delay alone takes it no lower. A store may be slow at random, whatever its load.
const USUAL_SIZE: f64 = REQUESTS_A_TIMEOUT as f64;
/// An answer is slow if it took longer than the quickest by one part in so many of the shortest timeout.
const SLACK_DIVISOR: u32 = 3;

#[derive(Clone)]
pub struct Window {
    size: f64,
    max_size: f64,
    in_flight: usize,
    quickest: Duration,
    slack: Duration,
}

impl Window {
    pub fn new(workers: usize, shortest_timeout: Duration) -> Window {
        let (max_size, slack) = (USUAL_SIZE.max(workers as f64), shortest_timeout / SLACK_DIVISOR);
        Window { size: USUAL_SIZE, max_size, in_flight: 0, quickest: Duration::MAX, slack }
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn has_room(&self) -> bool {
        (self.in_flight as f64) < self.size
    }

    pub fn send(&mut self) {
        self.in_flight += 1;
    }

    /// A whole window of quick answers doubles it, and one of slow answers halves it.
    pub fn settle(&mut self, took: Duration, answer: &Answer) {
        self.in_flight -= 1;
        let Answer::Ok(_) = answer else { return self.size = MIN_SIZE.max(self.size / 2.0) };
        self.quickest = self.quickest.min(took);
        self.size = match took - self.quickest > self.slack && self.size >= USUAL_SIZE {
            true => USUAL_SIZE.max(self.size - 0.5),
            false => self.max_size.min(self.size + 1.0),
        };
    }
}

#[cfg(test)]
mod tests {
    use history::Reply;

    use super::*;

    /// How many reads are in flight after 20 rounds, in each of which all get that `answer` after so many milliseconds.
    fn size_after(window: &mut Window, millis: u64, answer: &Answer) -> usize {
        let round = |_| {
            let sent = std::iter::from_fn(|| window.has_room().then(|| window.send())).count();
            (0..sent).for_each(|_| window.settle(Duration::from_millis(millis), answer));
            sent
        };
        Vec::from_iter((0..20).map(round))[19]
    }

    #[test]
    fn a_distant_node_gets_every_worker_and_one_that_queues_or_refuses_its_reads_gets_few() {
        let (mut window, ok) = (Window::new(300, Duration::from_secs(1)), Answer::Ok(Reply::Saw(None)));
        assert_eq!(size_after(&mut window, 900, &ok), 300);
        assert_eq!(size_after(&mut window, 1300, &ok), 8);
        assert_eq!(size_after(&mut window, 1, &Answer::Failed), 2);
        assert_eq!(size_after(&mut window, 1300, &ok), 8);
        assert_eq!(size_after(&mut window, 900, &ok), 300);
    }
}
