//! Limits a drain's dequeues in flight at each node, so that the drain's own load makes none of them time out.
//!
//! Each unknown dequeue can explain a lost message, so a timeout is too late a sign of overload. A window starts small, and
//! follows the delay: it grows with each quick answer, and shrinks with each slow one or failure.

use std::time::Duration;

use adapters::Key;
use history::{NodeId, Reply};
use record::Answer;

use crate::backlog::Backlog;
use crate::engine::final_timeouts::REQUESTS_A_TIMEOUT;

const MIN_WINDOW: usize = 2;
/// An answer is slow once it has used one part in so many of the time that the quickest answer left of the timeout. A window can
/// double before its delay shows, which still leaves a third.
const SLACK_DIVISOR: u32 = 3;

/// What is kept from one sweep to the next.
pub struct Windows {
    /// The shortest that a request gets.
    timeout: Duration,
    /// An answer of "empty" may cost the store far less than the deliveries that follow it. So those open a window only as far
    /// as the timeout can grow with it.
    max_by_empty_answers: usize,
    /// By node.
    windows: Vec<Window>,
    /// The node whose turn is next.
    turn: usize,
}

struct Window {
    size: usize,
    in_flight: usize,
    /// Among the answers of "empty", for which a store may wait, and among the deliveries.
    quickest: [Duration; 2],
    to_ask: Backlog<Key>,
}

impl Windows {
    pub fn new((timeout, longest): (Duration, Duration)) -> Windows {
        let max_by_empty_answers = (REQUESTS_A_TIMEOUT as f64 * longest.div_duration_f64(timeout)) as usize;
        Windows { timeout, max_by_empty_answers, windows: Vec::new(), turn: 0 }
    }

    /// Forgets the requests of a sweep that gave up.
    pub fn clear(&mut self) {
        self.windows.iter_mut().for_each(|it| (it.in_flight, it.to_ask) = (0, Backlog::from_iter([])));
    }

    pub fn push(&mut self, key: Key, node: NodeId, is_retry: bool) {
        let (quickest, count) = ([self.timeout; 2], self.windows.len().max(usize::from(node.0) + 1));
        let new = || Window { size: MIN_WINDOW, in_flight: 0, quickest, to_ask: Backlog::from_iter([]) };
        self.windows.resize_with(count, new);
        self.windows[usize::from(node.0)].to_ask.push(key, is_retry);
    }

    /// For a `node` that has just answered. Only its retries may go first.
    pub fn push_front(&mut self, key: Key, node: NodeId) {
        self.windows[usize::from(node.0)].to_ask.push_front(key);
    }

    /// How many requests the `node` may come to hold at once.
    pub fn depth(&self, node: NodeId) -> usize {
        let window = &self.windows[usize::from(node.0)];
        window.size.min(window.in_flight + window.to_ask.len())
    }

    /// Offers `grant` the next request of each node that has room, until it takes one. It gives back any other with whether
    /// that is a retry.
    pub fn send<T>(&mut self, mut grant: impl FnMut(Key, NodeId) -> Result<T, bool>) -> Option<T> {
        for _ in 0..self.windows.len() {
            self.turn = (self.turn + 1) % self.windows.len();
            let window = &mut self.windows[self.turn];
            // A retry that its lane can't take must not cost an ordinary request its turn.
            for _ in 0..if window.in_flight < window.size { window.to_ask.len().min(2) } else { 0 } {
                let key = window.to_ask.pop()?;
                match grant(key, NodeId(self.turn as u16)) {
                    Ok(granted) => {
                        window.in_flight += 1;
                        return Some(granted);
                    }
                    Err(is_retry) => window.to_ask.push(key, is_retry),
                }
            }
        }
        None
    }

    /// A request to the `node` has ended, and `took` so long.
    pub fn settle(&mut self, node: NodeId, took: Duration, answer: &Answer) {
        let window = &mut self.windows[usize::from(node.0)];
        let (is_ok, is_delivery) =
            (matches!(answer, Answer::Ok(_)), matches!(answer, Answer::Ok(Reply::Saw(Some(_)))));
        let quickest = &mut window.quickest[usize::from(is_delivery)];
        if is_ok {
            *quickest = took.min(*quickest);
        }
        let may_grow = is_delivery || is_ok && window.size < self.max_by_empty_answers;
        if !is_ok || took >= *quickest + (self.timeout - *quickest) / SLACK_DIVISOR {
            window.size = MIN_WINDOW.max(window.size - 1);
        } else if may_grow && 2 * window.in_flight > window.size {
            // A window that is mostly unused has not been tried.
            window.size += 1;
        }
        window.in_flight -= 1;
    }

    pub fn waiting(&self) -> usize {
        self.windows.iter().map(|window| window.to_ask.len()).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.windows.iter().all(|window| window.in_flight == 0 && window.to_ask.is_empty())
    }

    /// Some request that is still to be sent.
    pub fn unsent(&self) -> Option<(Key, NodeId)> {
        (0..).zip(&self.windows).find_map(|(node, window)| Some((*window.to_ask.oldest()?, NodeId(node))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many dequeues are in flight at once after 20 rounds, in each of which all get that `answer` in the time that it `took`.
    fn window_after(windows: &mut Windows, took: Duration, answer: &Answer) -> usize {
        let round = |_| {
            (0..100).for_each(|key| windows.push(Key(key), NodeId(0), false));
            let sent = std::iter::from_fn(|| windows.send(|_, _| Ok(()))).count();
            (0..sent).for_each(|_| windows.settle(NodeId(0), took, answer));
            sent
        };
        Vec::from_iter((0..20).map(round))[19]
    }

    #[test]
    fn only_deliveries_open_a_window_wide_and_a_long_poll_does_not_close_it() {
        let (mut windows, millis) =
            (Windows::new((Duration::from_secs(1), Duration::from_secs(1))), Duration::from_millis);
        let [empty, delivery] = [None, Some(1.into())].map(|value| Answer::Ok(Reply::Saw(value)));
        assert_eq!(window_after(&mut windows, millis(400), &empty), REQUESTS_A_TIMEOUT);
        assert!(window_after(&mut windows, millis(1), &delivery) >= 100);
        assert!(window_after(&mut windows, millis(400), &empty) >= 100);
        assert_eq!(window_after(&mut windows, millis(400), &delivery), MIN_WINDOW);
    }
}
