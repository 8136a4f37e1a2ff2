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

use crate::claims::Claims;

/// How many keys take about 400 MiB.
const REGISTERS_A_PART: u64 = 6_000_000;
const OTHER_KEYS_A_PART: u64 = 1_500_000;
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
        let keys = claims.keys.total;
        let count = match CheckSettings::load(dir)?.model {
            // A register with revisions keeps an operation too.
            Model::Register if keys <= OTHER_KEYS_A_PART || !has_revisions(dir)? => {
                keys.div_ceil(REGISTERS_A_PART)
            }
            Model::Register | Model::Append | Model::FifoQueue => keys.div_ceil(OTHER_KEYS_A_PART),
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

fn has_revisions(dir: &Path) -> anyhow::Result<bool> {
    let mut sample = 0..OPERATIONS_SAMPLED;
    let found = Record::in_run_folder(dir)?.each(|timed| {
        if timed.op.revisions.is_some() { Err(true) } else { sample.next().map(drop).ok_or(false) }
    });
    Ok(found.is_err_and(|has_revisions| has_revisions))
}
