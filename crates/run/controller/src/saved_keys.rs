//! What a run's saved disks hold, for a later run that starts from them.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;

use anyhow::Result;
use history::{Call, Outcome, Reply, Value};
use plan::{Plan, SavedKeys};
use record::{Record, Timed};
use results::{FINAL_DISKS, Payloads};

/// The later run reads these after each of its recoveries.
const MAX_SAMPLED_KEYS: usize = 128;
const MAX_SAMPLED_BYTES: usize = 128 << 20;

/// Writes the list beside the disks. The run's whole record must be in its `folder`.
pub(crate) fn write(plan: &Plan, folder: &Path) -> Result<()> {
    let (mut last_key, mut finals, mut unsure) = (0, BTreeMap::new(), BTreeSet::new());
    let Ok(reading) =
        Record::open(&folder.join(Record::FOLDER))?.each(|Timed { key, op, is_final, .. }| {
            last_key = last_key.max(*key);
            match op.reply() {
                Some(Reply::Saw(Some(Value::Int(value)))) if *is_final => drop(finals.insert(*key, *value)),
                // Such a write may take effect even after the final read.
                None if op.outcome == Outcome::Unknown && op.call != Call::Read => drop(unsure.insert(*key)),
                _ => {}
            }
            Ok::<_, Infallible>(())
        });
    finals.retain(|key, _| !unsure.contains(key) && reading.gaps.is_empty());

    let SavedKeys { next_key: first, mut digests } = SavedKeys::inherited_by(&plan.store);
    let (payloads, mut payload, mut bytes) = (Payloads::of(&plan.workload), Vec::new(), 0);
    for (key, value) in finals.iter().step_by(finals.len().div_ceil(MAX_SAMPLED_KEYS).max(1)) {
        payloads.write(*value, &mut payload);
        bytes += payload.len();
        if bytes > MAX_SAMPLED_BYTES {
            break;
        }
        digests.insert(record::key_name(first + key), results::payload_digest(&payload));
    }
    let saved = SavedKeys { next_key: first + last_key + 1, digests };
    Ok(std::fs::write(folder.join(FINAL_DISKS).join(SavedKeys::FILE), serde_json::to_vec_pretty(&saved)?)?)
}
