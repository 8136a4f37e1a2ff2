//! Queues of bounded length.

use std::collections::VecDeque;

/// Appends `item`, and drops the oldest if there are `most` already.
pub fn push_within<T>(items: &mut VecDeque<T>, item: T, most: usize) {
    if items.len() == most {
        items.pop_front();
    }
    items.push_back(item);
}
