//! Limits a drain's dequeues in flight at each node, so that the drain's own load makes none of them time out.
//!
//! Each unknown dequeue can explain a lost message, so a timeout is too late a sign of overload. A window starts small, and
//! follows the delay: it grows with each quick answer, and shrinks with each slow one.

use std::time::Duration;

use adapters::Key;
use history::NodeId;

use crate::backlog::Backlog;

const MIN_WINDOW: usize = 2;
/// An answer is slow once it has used one part in so many of the time that the quickest answer left of the timeout. A window can
/// double before its delay shows, which still leaves a third.
const SLACK_DIVISOR: u32 = 3;

/// What is kept from one sweep to the next.
pub struct Windows {
    timeout: Duration,
    /// By node.
    windows: Vec<Window>,
    /// The node whose turn is next.
    turn: usize,
}

struct Window {
    size: usize,
    in_flight: usize,
    quickest: Duration,
    to_ask: Backlog<Key>,
}

impl Windows {
    pub fn new(timeout: Duration) -> Windows {
        Windows { timeout, windows: Vec::new(), turn: 0 }
    }

    /// Forgets the requests of a sweep that gave up.
    pub fn clear(&mut self) {
        self.windows.iter_mut().for_each(|it| (it.in_flight, it.to_ask) = (0, Backlog::from_iter([])));
    }

    pub fn push(&mut self, key: Key, node: NodeId, is_retry: bool) {
        let (quickest, count) = (self.timeout, self.windows.len().max(usize::from(node.0) + 1));
        let new = || Window { size: MIN_WINDOW, in_flight: 0, quickest, to_ask: Backlog::from_iter([]) };
        self.windows.resize_with(count, new);
        self.windows[usize::from(node.0)].to_ask.push(key, is_retry);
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
    pub fn settle(&mut self, node: NodeId, took: Duration, is_ok: bool) {
        let window = &mut self.windows[usize::from(node.0)];
        if is_ok {
            window.quickest = window.quickest.min(took);
        }
        if took >= window.quickest + (self.timeout - window.quickest) / SLACK_DIVISOR {
            window.size = MIN_WINDOW.max(window.size - 1);
        } else if is_ok && 2 * window.in_flight > window.size {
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
