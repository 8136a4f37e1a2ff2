//! A key's verdict while it waits for the end of the check.
//!
//! A store can violate millions of keys, and one witness can take megabytes. So a process holds only its first witnesses in
//! memory, and writes the others to a temporary file. The budget is the process's, since shards, channels and the recheck all
//! hold verdicts. The verifier's proof stays in memory. If the disk is full, so does the witness, and no violation is lost.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use history::{Anomaly, Moment, Op};
use parking_lot::Mutex;
use verifier::Confirmed;

use crate::KeyVerdict;
use crate::streaming::nanos;
use crate::streaming::recheck::is_minimal;

const MAX_HELD_BYTES: usize = 16 << 20;

static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Closed, and so deleted, with the last witness in it.
static FILE: Mutex<Weak<WitnessFile>> = Mutex::new(Weak::new());

pub struct StoredVerdict(Stored);

enum Stored {
    Violated(StoredViolation),
    Other(Box<KeyVerdict>),
}

struct StoredViolation {
    proof: Confirmed,
    kind: Anomaly,
    is_minimal: bool,
    /// By when the `ok` operations of the witness had ended.
    ended: i64,
    packed: Packed,
}

/// An explanation and a witness.
enum Packed {
    InMemory(Box<[u8]>),
    OnDisk { file: Arc<WitnessFile>, offset: u64, length: u32, checksum: u32 },
}

struct WitnessFile {
    file: File,
    length: AtomicU64,
}

impl From<KeyVerdict> for StoredVerdict {
    fn from(key_verdict: KeyVerdict) -> StoredVerdict {
        let is_minimal = is_minimal(&key_verdict);
        let KeyVerdict::Violated { proof, kind, explanation, witness } = key_verdict else {
            return StoredVerdict(Stored::Other(Box::new(key_verdict)));
        };
        let ended = witness.iter().filter(|op| op.is_ok()).map(|op| nanos(op.latest())).max();
        let packed =
            Packed::new(postcard::to_stdvec(&(explanation, witness)).expect("any witness can be packed"));
        let ended = ended.unwrap_or(i64::MIN);
        StoredVerdict(Stored::Violated(StoredViolation { proof, kind, is_minimal, ended, packed }))
    }
}

impl StoredVerdict {
    pub fn load(self) -> io::Result<KeyVerdict> {
        match self.0 {
            Stored::Violated(StoredViolation { proof, kind, packed, .. }) => {
                let (explanation, witness) = packed.unpack()?;
                Ok(KeyVerdict::Violated { proof, kind, explanation, witness })
            }
            Stored::Other(key_verdict) => Ok(*key_verdict),
        }
    }

    /// A copy of a violated key's anomaly, explanation and witness.
    pub(crate) fn read(&self) -> io::Result<Option<(Anomaly, String, Vec<Op>)>> {
        let Some(StoredViolation { kind, packed, .. }) = self.violation() else { return Ok(None) };
        packed.unpack().map(|(explanation, witness)| Some((*kind, explanation, witness)))
    }

    pub fn kind(&self) -> Option<Anomaly> {
        self.violation().map(|violation| violation.kind)
    }

    pub(crate) fn is_minimal(&self) -> bool {
        self.violation().is_some_and(|violation| violation.is_minimal)
    }

    /// As [`KeyVerdict::is_violated_before`].
    pub(crate) fn is_violated_before(&self, moment: Moment) -> bool {
        self.violation().is_some_and(|violation| Moment(violation.ended.into()) < moment)
    }

    pub(crate) fn is_unknown(&self) -> bool {
        matches!(&self.0, Stored::Other(other) if matches!(**other, KeyVerdict::Unknown { .. }))
    }

    fn violation(&self) -> Option<&StoredViolation> {
        if let Stored::Violated(violation) = &self.0 { Some(violation) } else { None }
    }
}

impl Packed {
    fn new(bytes: Vec<u8>) -> Packed {
        if HELD_BYTES.load(Ordering::Relaxed) + bytes.len() > MAX_HELD_BYTES
            && let Ok(on_disk) = Packed::write(&bytes)
        {
            return on_disk;
        }
        HELD_BYTES.fetch_add(bytes.len(), Ordering::Relaxed);
        Packed::InMemory(bytes.into())
    }

    fn write(bytes: &[u8]) -> io::Result<Packed> {
        let (file, length) = (WitnessFile::open()?, bytes.len().try_into().map_err(io::Error::other)?);
        let offset = file.length.fetch_add(u64::from(length), Ordering::Relaxed);
        file.file.write_all_at(bytes, offset)?;
        Ok(Packed::OnDisk { file, offset, length, checksum: crc32fast::hash(bytes) })
    }

    fn unpack(&self) -> io::Result<(String, Vec<Op>)> {
        let unpacked = match self {
            Packed::InMemory(bytes) => postcard::from_bytes(bytes),
            Packed::OnDisk { file, offset, length, checksum } => {
                let mut bytes = vec![0; *length as usize];
                file.file.read_exact_at(&mut bytes, *offset)?;
                if crc32fast::hash(&bytes) != *checksum {
                    return Err(io::Error::other(
                        "a temporary file was damaged; point TMPDIR at another disk",
                    ));
                }
                postcard::from_bytes(&bytes)
            }
        };
        unpacked.map_err(io::Error::other)
    }
}

impl Drop for Packed {
    fn drop(&mut self) {
        if let Packed::InMemory(bytes) = self {
            HELD_BYTES.fetch_sub(bytes.len(), Ordering::Relaxed);
        }
    }
}

impl WitnessFile {
    fn open() -> io::Result<Arc<WitnessFile>> {
        let mut shared = FILE.lock();
        if let Some(open) = shared.upgrade() {
            return Ok(open);
        }
        let file = tempfile::tempfile_in(history::spill_folder())?;
        let new = Arc::new(WitnessFile { file, length: AtomicU64::new(0) });
        *shared = Arc::downgrade(&new);
        Ok(new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_that_changed_on_disk_is_not_loaded() {
        let packed = Packed::write(&postcard::to_stdvec(&("text", Vec::<Op>::new())).unwrap()).unwrap();
        assert_eq!(packed.unpack().unwrap().0, "text");
        let Packed::OnDisk { file, offset, .. } = &packed else { unreachable!() };
        file.file.write_all_at(b"n", offset + 1).unwrap();
        assert!(packed.unpack().unwrap_err().to_string().contains("damaged"));
    }
}
