//! When the store was restored from a backup, as a setting of a model.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use schemars::JsonSchema;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Interval, Time};

/// A process that keeps being sent new lists refuses them once it holds this many restores, which take 24 MB.
const MAX_INTERNED: usize = 1_000_000;

/// A model is `Copy`, so each distinct list is kept until the process ends. A run has one.
static INTERNED: Mutex<Vec<&'static [Restore]>> = Mutex::new(Vec::new());

/// Between `from` and `until`, the store's data was replaced by a backup that began at `backup`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    pub backup: Time,
    pub from: Time,
    pub until: Time,
}

impl Restore {
    /// The counters of keys that a backup had to hold: those whose restored value was read back, and those of which no read
    /// showed what the restore left.
    pub const KEYS_READ: &str = "restored_keys_read";
    pub const KEYS_OVERWRITTEN: &str = "restored_keys_overwritten";

    /// The name of such a `counter` for the restore with this `index`.
    pub fn counter(counter: &str, index: usize) -> String {
        format!("{counter}/{}", index + 1)
    }

    /// When the writes were made that this restore may lose, if its backup may be stale by `lag`.
    pub fn excused(&self, lag: Duration) -> Interval {
        let lag = i64::try_from(lag.as_nanos()).unwrap_or(i64::MAX);
        Interval { from: Time(self.backup.0.saturating_sub(lag)), until: self.until }
    }

    /// Whether this restore excuses the loss of any write that was made during a `fault`.
    pub fn hides(&self, fault: Interval, lag: Duration) -> bool {
        self.excused(lag).from.0 <= fault.until.0 && fault.from.0 <= self.until.0
    }

    /// How much of the time `since` then is excused by any of the `restores`, which are in order.
    pub fn time_excused(restores: &[Restore], lag: Duration, mut since: Time) -> Duration {
        let mut total = Duration::ZERO;
        for Interval { from, until } in restores.iter().map(|restore| restore.excused(lag)) {
            total += until.since(Time(from.0.max(since.0)));
            since = Time(since.0.max(until.0));
        }
        total
    }
}

/// Restores, in the order of their starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, JsonSchema)]
pub struct Restores(&'static [Restore]);

impl Restores {
    /// `None` if the process holds too many already.
    pub fn new(mut restores: Vec<Restore>) -> Option<Restores> {
        restores.sort_by_key(|restore| restore.from.0);
        let mut interned = INTERNED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = interned.iter().find(|known| ***known == restores) {
            return Some(Restores(known));
        }
        let held: usize = interned.iter().map(|list| list.len()).sum();
        (held + restores.len() <= MAX_INTERNED).then(|| {
            let kept = &*restores.leak();
            interned.push(kept);
            Restores(kept)
        })
    }

    pub fn as_slice(self) -> &'static [Restore] {
        self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'de> Deserialize<'de> for Restores {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Restores, D::Error> {
        Restores::new(Vec::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom(format!("a process can hold at most {MAX_INTERNED} restores")))
    }
}
