//! The bytes of a checkpoint: values, one after another.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use postcard::Result;

pub fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("a checker's state can be packed");
}

/// Removes the first value from `bytes`.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}
