//! Reads the small files of `/proc` and `/sys`, some of which are read many times a second.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Such a file shows a size of 0, so the standard library would ask for that and then read it 32 bytes at a time at first.
/// Bytes that are not UTF-8 are replaced.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    let mut bytes = Vec::with_capacity(8192);
    File::open(path)?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
