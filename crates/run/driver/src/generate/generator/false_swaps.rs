//! The swaps whose condition is false on purpose.
//!
//! Every other swap expects the value that its driver last knew. With no contention all of those are right, and so would pass
//! a store that never compares.

use adapters::Key;

/// One is sent after so many swaps with no refusal. The first comes sooner, so that a short load has one.
const PERIOD: usize = 16;
const FIRST: usize = 4;

#[derive(Default)]
pub struct FalseSwaps {
    drawn: usize,
    /// How many had been drawn at the last refusal or false swap.
    last_false: Option<usize>,
    sent: usize,
    /// This driver's last acknowledged write, and the value of the one before.
    last: Option<(Key, i64)>,
    earlier: Option<i64>,
}

impl FalseSwaps {
    pub fn note_write(&mut self, key: Key, value: i64) {
        self.earlier = self.last.replace((key, value)).map(|(_, value)| value);
    }

    pub fn note_refusal(&mut self) {
        self.last_false = Some(self.drawn);
    }

    /// What to send in place of a swap that was drawn for `key`, if anything: a key, and what to expect there. In turn, that is
    /// another value at a written key, no value there, and another value at the drawn key, which may be empty.
    pub fn in_place_of(&mut self, key: Key) -> Option<(Key, Option<i64>)> {
        let ((written, _), earlier) = self.last.zip(self.earlier)?;
        self.drawn += 1;
        let kinds = [(written, Some(earlier)), (written, None), (key, Some(earlier))];
        (self.drawn >= self.last_false.map_or(FIRST, |last| last + PERIOD)).then(|| {
            (self.last_false, self.sent) = (Some(self.drawn), self.sent + 1);
            kinds[(self.sent - 1) % kinds.len()]
        })
    }
}
