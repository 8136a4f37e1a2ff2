//! When the store's wall clocks were wrong, as a setting of a model.

use std::sync::{Mutex, PoisonError};

use schemars::JsonSchema;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Time;

/// A process that keeps being sent new lists refuses them once it holds this many jumps, which take 24 MB.
const MAX_INTERNED: usize = 1_000_000;

/// A model is `Copy`, so each distinct list is kept until the process ends. A run has one.
static INTERNED: Mutex<Vec<&'static [ClockJump]>> = Mutex::new(Vec::new());

/// From `from` to `until`, the store may have acted on a wall clock that was `by` nanoseconds ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClockJump {
    pub from: Time,
    pub until: Time,
    pub by: i64,
}

/// Clock jumps in the order of their starts, which is also the order of their ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, JsonSchema)]
pub struct ClockJumps(&'static [ClockJump]);

impl ClockJumps {
    /// A jump that lies within a longer one counts as lasting to the end of that.
    pub fn new(mut jumps: Vec<ClockJump>) -> ClockJumps {
        if jumps.is_empty() {
            return ClockJumps::default();
        }
        jumps.sort_by_key(|jump| jump.from.0);
        let mut until = i64::MIN;
        for jump in &mut jumps {
            until = until.max(jump.until.0).max(jump.from.0);
            jump.until = Time(until);
        }
        let mut interned = INTERNED.lock().unwrap_or_else(PoisonError::into_inner);
        ClockJumps(interned.iter().copied().find(|known| **known == jumps).unwrap_or_else(|| {
            let kept = &*Box::leak(jumps.into_boxed_slice());
            interned.push(kept);
            kept
        }))
    }

    pub fn as_slice(self) -> &'static [ClockJump] {
        self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'de> Deserialize<'de> for ClockJumps {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ClockJumps, D::Error> {
        let jumps = Vec::<ClockJump>::deserialize(deserializer)?;
        let held: usize =
            INTERNED.lock().unwrap_or_else(PoisonError::into_inner).iter().map(|it| it.len()).sum();
        if !jumps.is_empty() && held + jumps.len() > MAX_INTERNED {
            return Err(D::Error::custom(format!("a process can hold at most {MAX_INTERNED} clock jumps")));
        }
        Ok(ClockJumps::new(jumps))
    }
}
