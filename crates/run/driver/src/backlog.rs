//! The requests that are still to be sent after the load.
//!
//! The store's limit runs from a request's first failure, so its retry must not wait behind the whole batch. Nor may the
//! retries of a shard that stays down hold up the rest. So retries have a queue of their own, and the two queues take turns.

use std::collections::VecDeque;

pub struct Backlog<T> {
    /// The ordinary requests, and the retries.
    queues: [VecDeque<T>; 2],
    is_retry_next: bool,
}

impl<T> Backlog<T> {
    pub fn push(&mut self, request: T, is_retry: bool) {
        self.queues[usize::from(is_retry)].push_back(request);
    }

    /// Makes it the next of the ordinary requests.
    pub fn push_front(&mut self, request: T) {
        self.queues[0].push_front(request);
    }

    pub fn pop(&mut self) -> Option<T> {
        let turn = usize::from(self.is_retry_next);
        self.is_retry_next = !self.is_retry_next;
        self.queues[turn].pop_front().or_else(|| self.queues[1 - turn].pop_front())
    }

    /// The oldest retry, or else the next request.
    pub fn oldest(&self) -> Option<&T> {
        self.queues.iter().rev().find_map(VecDeque::front)
    }

    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl<T> FromIterator<T> for Backlog<T> {
    fn from_iter<I: IntoIterator<Item = T>>(requests: I) -> Backlog<T> {
        Backlog { queues: [VecDeque::from_iter(requests), VecDeque::new()], is_retry_next: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_waits_for_one_request_at_most_and_endless_retries_take_half_of_the_turns() {
        let (mut backlog, mut sent) = (Backlog::from_iter(0..5), Vec::new());
        while let Some(request) = backlog.pop().filter(|_| sent.len() < 10) {
            sent.push(request);
            if request == 0 {
                backlog.push(request, true);
            }
        }
        assert_eq!(sent, [0, 0, 1, 0, 2, 0, 3, 0, 4, 0]);
    }
}
