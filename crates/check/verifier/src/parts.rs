//! Divides a long run's keys into parts, each of which is confirmed in a reading of the record of its own.
//!
//! A night has tens of millions of lists, and its key groups take several times the record's size once they are unpacked.
//! Keys are independent, so one part at a time bounds the memory and the temporary file, at the cost of time.

use std::hash::BuildHasher;
use std::path::Path;

use history::Model;
use history::evidence::{CheckSettings, Key};
use record::Record;
use rustc_hash::FxBuildHasher;
use serde::Deserialize;

use crate::claims::Claims;

/// What a part's keys may take. The operations that wait for their orders, or to be confirmed whole, have the rest of 1 GiB.
const BYTES_A_PART: u64 = 512 << 20;
/// What a key takes, with the room to spare in its page: a register without revisions, and any other.
const BYTES_A_REGISTER: u64 = 96;
const BYTES_ANOTHER_KEY: u64 = 256;
/// What a run of keys takes besides, if any of them is used, while the map of them grows.
const BYTES_A_PAGE: u64 = 160;
/// What a key takes besides if it is confirmed whole.
const BYTES_A_VIOLATED_KEY: u64 = 96;
/// Fewer registers fit in one part, whatever they take.
const FEW_REGISTERS: u64 = 1_000_000;
/// The operations of groups take about 180 bytes each on disk, and 25 in the record. So with the most parts, the temporary
/// file is as large as the record.
const GROUP_OPERATIONS_A_PART: u64 = 25_000_000;
const MAX_PARTS_OF_GROUPS: u64 = 8;
/// The counts come from the result, which may be forged.
pub const MAX_PARTS: u64 = 64;
/// A store that reports revisions does so among the first operations.
const OPERATIONS_SAMPLED: u64 = 100_000;
/// Consecutive keys stay together, since they share a page of memory.
const RUN_OF_KEYS: u64 = 64;
/// The first keys are the busiest, so each goes its own way.
const FEW_KEYS: u64 = 4096;

#[derive(Clone, Copy)]
pub struct Part {
    index: u64,
    of: u64,
}

impl Part {
    #[cfg(test)]
    pub const WHOLE: Part = Part { index: 0, of: 1 };

    /// How many parts the run in `dir` needs.
    pub fn count(dir: &Path, claims: &Claims) -> anyhow::Result<u64> {
        let (keys, violated) = (claims.keys.total, claims.keys.total.saturating_sub(claims.keys.passed));
        let parts_at = |bytes_a_key, pages: u64| {
            let sizes =
                [(keys, bytes_a_key), (pages.min(keys), BYTES_A_PAGE), (violated, BYTES_A_VIOLATED_KEY)];
            let bytes = sizes.map(|(number, bytes)| number.saturating_mul(bytes));
            bytes.into_iter().fold(0, u64::saturating_add).div_ceil(BYTES_A_PART)
        };
        let count = match CheckSettings::load(dir)?.model {
            Model::Register if keys <= FEW_REGISTERS => 1,
            Model::Register => {
                let pages = planned_keys(dir).map_or(keys, |planned| planned.div_ceil(RUN_OF_KEYS));
                // A register with revisions keeps an operation too.
                parts_at(if has_revisions(dir)? { BYTES_ANOTHER_KEY } else { BYTES_A_REGISTER }, pages)
            }
            Model::Append | Model::FifoQueue => parts_at(BYTES_ANOTHER_KEY, keys),
            Model::AtLeastOnceQueue => 1,
            Model::Group(_) => claims.operations.div_ceil(GROUP_OPERATIONS_A_PART).min(MAX_PARTS_OF_GROUPS),
        };
        Ok(count.clamp(1, MAX_PARTS))
    }

    pub fn all(of: u64) -> impl Iterator<Item = Part> {
        (0..of).map(move |index| Part { index, of })
    }

    pub fn is_first(self) -> bool {
        self.index == 0
    }

    #[inline]
    pub fn has(self, key: &Key) -> bool {
        match key {
            _ if self.of == 1 => true,
            Key::Numbered(number) => {
                FxBuildHasher.hash_one(if *number < FEW_KEYS { *number } else { number / RUN_OF_KEYS })
                    % self.of
                    == self.index
            }
            Key::Named(_) => self.is_first(),
        }
    }
}

/// How many keys the run's plan drew from.
fn planned_keys(dir: &Path) -> Option<u64> {
    #[derive(Deserialize)]
    struct Facts {
        plan: serde_json::Value,
    }
    let facts: Facts = serde_json::from_slice(&history::read_in(dir, "facts.json").ok()?).ok()?;
    facts.plan["workload"]["keys"].as_u64()
}

fn has_revisions(dir: &Path) -> anyhow::Result<bool> {
    let mut sample = 0..OPERATIONS_SAMPLED;
    let found = Record::in_run_folder(dir)?.each(|timed| {
        if timed.op.revisions.is_some() { Err(true) } else { sample.next().map(drop).ok_or(false) }
    });
    Ok(found.is_err_and(|has_revisions| has_revisions))
}
