//! The modes that an image gives its files.
//!
//! Everyone may read an unpacked image, since the store does not own it. But the store owns the copies on its disk, and may
//! refuse a data directory or a key that others can read. So the other modes are listed in a file that no store sees.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::Beneath;

/// By absolute path.
#[derive(Debug, Default, PartialEq)]
pub struct ImageModes(pub BTreeMap<PathBuf, u32>);

impl ImageModes {
    /// Relative to the image's root. A node has a directory of its own by this name.
    pub const FILE: &str = ".faultline";

    /// Each mode in octal, a space, its path and a zero byte.
    pub fn encode(&self) -> Vec<u8> {
        let line = |(path, mode): (&PathBuf, &u32)| {
            [format!("{mode:o} ").as_bytes(), path.as_os_str().as_bytes(), b"\0"].concat()
        };
        self.0.iter().flat_map(line).collect()
    }

    fn decode(bytes: &[u8]) -> ImageModes {
        let entry = |line: &[u8]| {
            let mut fields = line.splitn(2, |byte| *byte == b' ');
            let mode = u32::from_str_radix(str::from_utf8(fields.next()?).ok()?, 8).ok()?;
            Some((OsStr::from_bytes(fields.next()?).into(), mode))
        };
        ImageModes(bytes.split(|byte| *byte == 0).filter_map(entry).collect())
    }

    pub fn read(image: &Beneath) -> io::Result<ImageModes> {
        let mut bytes = Vec::new();
        if let Ok(mut file) = image.read(Path::new(ImageModes::FILE)) {
            file.read_to_end(&mut bytes)?;
        }
        Ok(ImageModes::decode(&bytes))
    }

    /// Never has a set-id bit.
    pub fn of(&self, path: &Path) -> Option<u32> {
        Some(self.0.get(path)? & 0o1777)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_as_it_was_written_and_no_change_of_one_byte_gives_a_set_id_bit() {
        let odd = PathBuf::from(OsStr::from_bytes(b"/a b\n\xff"));
        let modes = ImageModes([(odd, 0o600), ("/tmp".into(), 0o1777)].into());
        assert_eq!(ImageModes::decode(&modes.encode()), modes);
        for (place, byte) in
            (0..modes.encode().len()).flat_map(|place| (0..=255).map(move |byte| (place, byte)))
        {
            let mut bytes = modes.encode();
            bytes[place] = byte;
            let read = ImageModes::decode(&bytes);
            assert!(read.0.keys().all(|path| read.of(path).unwrap() < 0o2000));
        }
    }
}
