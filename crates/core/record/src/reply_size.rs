//! Makes a reply fit in a frame, without losing the evidence that it was damaged.
//!
//! A payload is recorded as an integer, so a reply's text is all damage, and any part of it convicts the store as well
//! as the whole.

use std::sync::Arc;

use history::{Found, Reply, Value};

use crate::MAX_FRAME_BYTES;

/// The first damaged value of a reply keeps up to this much, which is a mebibyte of escaped bytes.
const FIRST_VALUE_BYTES: usize = (4 << 20) + 4;
/// The others share this much. Beyond it each keeps [`PREFIX_BYTES`], which has the digits that name its writer.
const OTHER_VALUES_BYTES: usize = 256 << 10;
const PREFIX_BYTES: usize = 32;
/// The rest of a frame is for the entries that precede the reply, and for a payload that is kept with it.
const MAX_REPLY_BYTES: usize = MAX_FRAME_BYTES - (2 << 20);
/// The most that an integer takes, or the tag and length of a text.
const VALUE_BYTES: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reply took {0} bytes with its damaged values cut short, and the record takes {MAX_REPLY_BYTES}")]
pub struct OversizedReply(usize);

/// Cuts the reply's damaged values short, and fails if the reply is still too large.
pub fn fit(reply: &mut Reply) -> Result<(), OversizedReply> {
    let mut left = None;
    let mut shorten = |value: &mut Value| {
        let Value::Text(text) = value else { return };
        let kept = text.floor_char_boundary(left.unwrap_or(FIRST_VALUE_BYTES).max(PREFIX_BYTES));
        left = Some(left.map_or(OTHER_VALUES_BYTES, |left: usize| left.saturating_sub(kept)));
        if kept < text.len() {
            *text = Arc::new(text[..kept].to_owned());
        }
    };
    let bytes = match reply {
        Reply::Saw(Some(value)) | Reply::Refused(Found::Value(value)) => {
            shorten(value);
            size_of_value(value)
        }
        Reply::List(list) => {
            Arc::make_mut(list).iter_mut().for_each(shorten);
            list.iter().map(size_of_value).sum()
        }
        Reply::Group(reply) => {
            Arc::make_mut(reply).visit_values(&mut shorten);
            postcard::experimental::serialized_size(reply).expect("replies have plain serde derives")
        }
        Reply::Done | Reply::Unowed | Reply::Swapped | Reply::Saw(None) | Reply::Refused(_) => 0,
    };
    if bytes <= MAX_REPLY_BYTES { Ok(()) } else { Err(OversizedReply(bytes)) }
}

fn size_of_value(value: &Value) -> usize {
    match value {
        Value::Int(_) => VALUE_BYTES,
        Value::Text(text) => VALUE_BYTES + text.len(),
    }
}
