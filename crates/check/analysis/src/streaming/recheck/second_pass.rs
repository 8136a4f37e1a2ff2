//! Follows a register a second time, if it got stuck and is too long to be checked whole.
//!
//! A swap that was refused without saying what it found may need some pending write to have taken effect. The first
//! pass has to pick one, and is stuck if that write is read later. By now the record shows which are ever read.
//! The first pass may also spend more pending deletes than it must, and lack one later. The second spends the fewest.

use std::io::Write;

use anyhow::Result;
use history::{Moment, Outcome, Value, evidence};
use rustc_hash::{FxHashMap, FxHashSet};
use verdict::{Analysis, CheckConfig, Questions};

use super::Lookup;
use crate::streaming::arrivals::{Arrivals, Batch, Frontier};
use crate::streaming::follow::needs;
use crate::streaming::shard::Shard;
use crate::streaming::{Scratch, Share};

/// How many operations are read before they are followed.
const ROUND: usize = 4096;

/// Enters `into` an analysis those of `keys` that can be certified now, and returns them. The record must have no gap.
pub(super) fn certify(
    check_config: &CheckConfig,
    mut keys: FxHashSet<u64>,
    record: &impl Lookup,
    into: &mut Analysis,
    evidence: &mut impl Write,
) -> Result<FxHashSet<u64>> {
    if keys.is_empty() {
        return Ok(keys);
    }
    if check_config.keep_certificates {
        let mut writer = evidence::Writer::new(&mut *evidence);
        keys.iter().try_for_each(|&key| writer.write(key, &evidence::Evidence::Afresh))?;
        writer.flush()?;
    }
    let mut shard = Shard::new(*check_config, Share { index: 0, of: 1 }, evidence, &Scratch::default());
    shard.reserve(pending_writes_that_are_seen(&keys, record)?);

    let (mut arrivals, mut round) = (Arrivals::default(), Vec::new());
    let mut advance = |round: &mut Vec<_>, watermark| {
        arrivals.add(Batch::new(1).fill(|batch| batch.append(round)));
        let frontier = Frontier { watermark, gap: Moment::NEVER };
        shard.advance(frontier, arrivals.due(0, frontier)).map(|_| drop(arrivals.pass(frontier)))
    };
    record.scan_by_time(&mut |timed, watermark| {
        if round.len() >= ROUND {
            advance(&mut round, watermark)?;
        }
        round.extend(keys.contains(&timed.key).then(|| timed.clone()));
        Ok(())
    })?;
    advance(&mut round, Moment::NEVER)?;

    let (analysis, stuck_again) = shard.conclude(&Questions::default())?;
    into.tally.merge(analysis.tally);
    into.writes += analysis.writes;
    stuck_again.iter().for_each(|unresolved_key| _ = keys.remove(&unresolved_key.key));
    Ok(keys)
}

/// The values of the pending writes of `keys` that an operation saw, and of those that led to them by pending swaps.
fn pending_writes_that_are_seen(keys: &FxHashSet<u64>, record: &impl Lookup) -> Result<FxHashSet<Value>> {
    let (mut expected_by, mut seen) = (FxHashMap::default(), FxHashSet::default());
    record.scan(Moment::NEVER, &mut |timed| {
        if keys.contains(&timed.key) && timed.op.outcome == Outcome::Unknown {
            let expected = needs(&timed.op).first().cloned();
            expected_by.extend(checker::written(&timed.op).map(|value| (value.clone(), expected)));
        }
        Ok(())
    })?;
    record.scan(Moment::NEVER, &mut |timed| {
        let mut next = checker::seen(&timed.op).first().filter(|_| keys.contains(&timed.key)).cloned();
        while let Some((value, expected)) = next.and_then(|value| expected_by.remove_entry(&value)) {
            seen.insert(value);
            next = expected;
        }
        Ok(())
    })?;
    Ok(seen)
}
