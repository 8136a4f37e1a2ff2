//! A message is its length, in four little-endian bytes, and then its postcard encoding.

use std::io::{self, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
const HEADER_BYTES: usize = 4;

pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; HEADER_BYTES]).map_err(io::Error::other)?;
    let length = checked_length(bytes.len() - HEADER_BYTES)? as u32;
    bytes[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    writer.write_all(&bytes)
}

/// A message that is too long or can't be decoded gives [`io::ErrorKind::InvalidData`].
pub fn read_message<T: DeserializeOwned>(reader: &mut impl Read) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header)?;
    let mut bytes = vec![0; checked_length(u32::from_le_bytes(header) as usize)?];
    reader.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

fn checked_length(length: usize) -> io::Result<usize> {
    let too_long = || format!("a message of {length} bytes is over the limit of {MAX_MESSAGE_BYTES}");
    if length <= MAX_MESSAGE_BYTES {
        Ok(length)
    } else {
        Err(io::Error::new(io::ErrorKind::InvalidData, too_long()))
    }
}
