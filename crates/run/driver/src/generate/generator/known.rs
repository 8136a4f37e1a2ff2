//! What one driver knows of each key: its last value, and whether a read has seen that value.

use std::time::Duration;

use adapters::Key;

/// How many keys are remembered. Hot keys have small numbers, so they never collide.
const ENTRIES: usize = 1 << 16;
/// A write may never be sent, so it is taken to be over once so many reads of its key have been answered.
const READS_PAST_A_WRITE: u8 = 8;
/// A key is hot if writes are drawn for it more often than this.
const HOT_INTERVAL: Duration = Duration::from_millis(100);

pub struct KnownValues(Vec<KnownValue>);

#[derive(Clone, Copy)]
pub struct KnownValue {
    key: Key,
    pub value: Option<i64>,
    pub is_written: bool,
    /// Whether a fault has put the value at risk, and no read has returned it since.
    pub is_held: bool,
    /// Whether a write of this key has been put off.
    pub is_wanted: bool,
    last_write: LastWrite,
    /// In milliseconds since the load began.
    hot_until: u32,
}

/// How far this driver's last write of a key has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LastWrite {
    InFlight { reads: u8 },
    Unread,
    BeingRead,
    Read,
}

impl KnownValues {
    pub fn new() -> KnownValues {
        KnownValues(vec![KnownValue::absent(Key(0)); ENTRIES])
    }

    /// A key whose entry was evicted by another is assumed absent.
    pub fn of(&mut self, key: Key) -> &mut KnownValue {
        let known_value = &mut self.0[key.0 as usize % ENTRIES];
        if known_value.key != key {
            *known_value = KnownValue::absent(key);
        }
        known_value
    }
}

impl KnownValue {
    fn absent(key: Key) -> KnownValue {
        let (is_written, is_held, is_wanted, hot_until) = Default::default();
        KnownValue {
            key,
            value: None,
            is_written,
            is_held,
            is_wanted,
            last_write: LastWrite::Read,
            hot_until,
        }
    }

    /// Whether overwriting the value would hide nothing.
    pub fn is_seen(&self) -> bool {
        self.last_write == LastWrite::Read && !self.is_held
    }

    /// Whether a read that is sent now would be the first to look for the value.
    pub fn needs_a_read(&self) -> bool {
        self.last_write == LastWrite::Unread || self.is_held
    }

    /// Records that a write was drawn, `elapsed` after the load began, and returns whether the key is hot.
    pub fn note_draw(&mut self, elapsed: Duration) -> bool {
        let is_hot = self.is_hot(elapsed);
        self.hot_until = (elapsed + HOT_INTERVAL).as_millis() as u32;
        is_hot
    }

    pub fn is_hot(&self, elapsed: Duration) -> bool {
        elapsed < Duration::from_millis(self.hot_until.into())
    }

    pub fn sent_a_write(&mut self) {
        self.last_write = LastWrite::InFlight { reads: 0 };
    }

    pub fn sent_a_read(&mut self) {
        if self.last_write == LastWrite::Unread {
            self.last_write = LastWrite::BeingRead;
        }
    }

    /// Whatever its outcome.
    pub fn write_ended(&mut self) {
        self.last_write = LastWrite::Unread;
    }

    /// A read that overlapped a write of ours may have seen the older value.
    pub fn saw(&mut self, value: Option<i64>) {
        self.is_held = false;
        self.last_write = match self.last_write {
            LastWrite::Unread if value != self.value => return,
            LastWrite::InFlight { reads } if reads < READS_PAST_A_WRITE => {
                LastWrite::InFlight { reads: reads + 1 }
            }
            _ => LastWrite::Read,
        };
        self.value = value;
    }
}
