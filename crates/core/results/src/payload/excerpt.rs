//! What the record keeps of a large value that came back damaged.
//!
//! A whole payload is recorded as its number, whatever its size. A damaged one may be read thousands of times, so it is
//! recorded as its digest, with the blocks that differ from what was written.

use std::collections::BTreeMap;

use history::Value;
use serde::{Deserialize, Serialize};

use super::{Payloads, payload_digest};

/// No escaped bytes begin like this.
const PREFIX: &str = "\\damaged ";
const BLOCK_BYTES: usize = 128;
/// How many of the first damaged blocks are kept, and of the last.
const BLOCKS_AT_EACH_END: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedValue {
    pub length: usize,
    pub digest: String,
    /// The value whose payload this most likely was.
    pub original: Option<i64>,
    /// How many bytes differ from that payload's, within the length of both.
    pub changed: usize,
    /// What was returned, escaped, by offset.
    blocks: BTreeMap<usize, String>,
}

impl DamagedValue {
    /// Reads the text of a value that was no payload, whether the record has all of its bytes or an excerpt.
    pub fn parse(text: &str, payloads: Payloads) -> DamagedValue {
        let excerpt = text.strip_prefix(PREFIX).and_then(|json| serde_json::from_str(json).ok());
        excerpt.unwrap_or_else(|| DamagedValue {
            blocks: [(0, text.to_owned())].into(),
            ..DamagedValue::of(&record::damaged_bytes(text), payloads)
        })
    }

    pub(super) fn of(returned: &[u8], payloads: Payloads) -> DamagedValue {
        let (original, mut written) = (payloads.original(returned), Vec::new());
        original.inspect(|&value| payloads.write(value, &mut written));
        let blocks = (0..).step_by(BLOCK_BYTES).zip(returned.chunks(BLOCK_BYTES));
        let mut damaged: Vec<_> =
            blocks.filter(|&(at, block)| written.get(at..at + block.len()) != Some(block)).collect();
        if damaged.len() > 2 * BLOCKS_AT_EACH_END {
            damaged.drain(BLOCKS_AT_EACH_END..damaged.len() - BLOCKS_AT_EACH_END);
        }
        DamagedValue {
            length: returned.len(),
            digest: payload_digest(returned),
            original,
            changed: written.iter().zip(returned).filter(|(ours, theirs)| ours != theirs).count(),
            blocks: damaged.into_iter().map(|(at, block)| (at, block.escape_ascii().to_string())).collect(),
        }
    }

    /// The bytes that were kept, by offset.
    pub fn blocks(&self) -> impl Iterator<Item = (usize, Vec<u8>)> {
        self.blocks.iter().map(|(&at, text)| (at, record::damaged_bytes(text)))
    }

    pub(super) fn to_value(&self) -> Value {
        format!("{PREFIX}{}", serde_json::to_string(self).expect("it has only numbers and text"))
            .as_str()
            .into()
    }
}
