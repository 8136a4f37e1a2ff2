//! What the clients for watches share: the names of a group's keys, and the joining of responses.

use history::watch::{self, Batch};

use crate::{Failure, Key};

/// As the store sees it, such as `k7/00003`. The names sort as the numbers do.
pub fn key_name(group: Key, key: watch::Key) -> String {
    format!("{group}/{key:05}")
}

/// The inverse of [`key_name`]. Any other name becomes a key that no watch asks for, which the checker reports.
pub fn key_number(group: Key, name: &[u8]) -> watch::Key {
    let number = str::from_utf8(name).ok().and_then(|name| name.rsplit_once('/')?.1.parse().ok());
    number.filter(|&key| key_name(group, key).as_bytes() == name).unwrap_or(watch::Key::MAX)
}

pub fn revision(number: i64) -> Result<watch::Revision, Failure> {
    number.try_into().map_err(|_| Failure::unreadable("the store returned a negative revision"))
}

/// Appends the `next` response to `batch`, or gives it back if that could hide a split revision or a false
/// progress notice.
pub fn join(batch: &mut Batch, next: Batch) -> Result<(), Batch> {
    let ends = batch.events.last().zip(next.events.first());
    let overlaps = ends.is_some_and(|(last, first)| first.revision <= last.revision);
    if overlaps || batch.progress.is_some() || batch.compacted.is_some() {
        return Err(next);
    }
    batch.events.extend(next.events);
    (batch.progress, batch.compacted) = (next.progress, next.compacted);
    Ok(())
}

#[cfg(test)]
mod tests {
    use history::watch::Event;

    use super::*;

    fn events(revisions: &[u64]) -> Batch {
        let events = revisions.iter().map(|&revision| Event { revision, key: 0, value: None });
        Batch { events: events.collect(), ..Batch::default() }
    }

    #[test]
    fn responses_are_joined_only_between_revisions_and_before_a_notice() {
        let mut batch = events(&[1, 2]);
        assert_eq!(join(&mut batch, events(&[2, 3])), Err(events(&[2, 3])));
        assert_eq!(join(&mut batch, events(&[3])), Ok(()));
        assert_eq!(join(&mut batch, Batch { progress: Some(5), ..Batch::default() }), Ok(()));
        assert_eq!(join(&mut batch, events(&[4])), Err(events(&[4])));
        assert_eq!(batch, Batch { progress: Some(5), ..events(&[1, 2, 3]) });
    }

    #[test]
    fn another_groups_key_is_not_taken_for_ours() {
        assert_eq!(key_number(Key(7), b"k7/00003"), 3);
        assert_eq!(key_number(Key(7), b"k8/00003"), watch::Key::MAX);
    }
}
