//! What a finished record must contain.
//!
//! A missing frame leaves no trace, so a reader compares the frames with the manifest. It is checksummed and
//! stored twice, like everything else in the record.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::Path;

use history::{Moment, Time};
use serde::{Deserialize, Serialize};

use crate::{Position, Stream, StreamId};

/// The version of the whole record. 2 added the calls and replies of group models, and revisions. 3 added the run's id,
/// and closures without a time. 4 added what a refused `cas` of `weak-reads` found. 5 added event streams and late replies. 6
/// added the controller's events, and the stream of a gap. 7 packs the calls and replies of group models. Every earlier one is still read.
pub const VERSION: u32 = 7;
const COPIES: [&str; 2] = ["manifest.json", "manifest.spare.json"];
const MAX_BYTES: u64 = 64 << 20;

/// Every stream of a run, and where each one ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The id of the run that made the record. `None` before version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run: Option<String>,
    /// The streams of operations.
    pub streams: Vec<Sealed>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub event_streams: Vec<Sealed>,
    /// How many operations could be read back when the record was sealed.
    pub recorded: u64,
    /// What was already missing then.
    pub gaps: Vec<Gap>,
    /// The fewest machines that held any one frame. With 1, the record is lost with that machine.
    pub machines: usize,
}

/// A stream that will never grow again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub stream: Stream,
    /// The process that wrote it, which for an event stream need not be a driver.
    pub driver: String,
    pub workers: Range<i64>,
    pub closure: Closure,
}

/// Where a stream ends, and how that is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    pub end: Position,
    pub proof: Proof,
    /// A stamp of the reference clock, taken after everything in the stream had happened. `None` if no clock answered,
    /// and for an event stream.
    pub at: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Proof {
    /// The driver closed it, with its own count.
    Counted,
    /// Enough recorders were fenced that no later frame was, or ever will be, acknowledged.
    Fenced,
    /// Too few recorders were left to ask. The stream reaches at least this far, and the rest is a gap.
    Unproved,
}

/// Something that the record lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub what: String,
    /// Every missing operation provably began after this, so a witness that ends before it is valid.
    pub after: Moment,
    /// The stream that lacks something. `None` if the gap concerns the whole record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<StreamId>,
}

impl Gap {
    /// A gap that may hide an operation of any stream and any time.
    pub fn anywhere(what: impl Into<String>) -> Gap {
        Gap { what: what.into(), after: Moment::BEGINNING, stream: None }
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    format: u32,
    crc32: u32,
    manifest: Manifest,
}

impl Manifest {
    /// How many operations the drivers may have sent.
    pub fn issued(&self) -> u64 {
        self.streams.iter().fold(0, |sum, sealed| sum.saturating_add(sealed.closure.end.issued))
    }

    /// Whether no stream can have an acknowledged frame beyond its end.
    pub fn proves_every_end(&self) -> bool {
        self.streams.iter().chain(&self.event_streams).all(|sealed| sealed.closure.proof != Proof::Unproved)
    }

    /// Writes it durably into a record's folder.
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        let envelope = Envelope { format: VERSION, crc32: self.checksum()?, manifest: self.clone() };
        let text = serde_json::to_vec_pretty(&envelope)?;
        fs::create_dir_all(folder)?;
        for name in COPIES {
            let mut file = File::create(folder.join(name))?;
            file.write_all(&text)?;
            file.sync_all()?;
        }
        File::open(folder)?.sync_all()
    }

    /// Reads whichever copy is intact.
    pub fn load(folder: &Path) -> io::Result<Manifest> {
        let (folder, [main, spare]) = (history::Folder::open_part(folder)?, COPIES);
        let load = |name| Manifest::load_copy(folder.file(name)?);
        load(main).or_else(|error| load(spare).or(Err(error)))
    }

    fn load_copy(file: File) -> io::Result<Manifest> {
        let mut text = Vec::new();
        file.take(MAX_BYTES).read_to_end(&mut text)?;
        let Envelope { format, crc32, mut manifest } = serde_json::from_slice(&text)?;
        if !(1..=VERSION).contains(&format) {
            return Err(io::Error::other(format!(
                "the manifest has format {format}; use the version that wrote it"
            )));
        }
        if crc32 != manifest.checksum()? {
            return Err(io::Error::other("the manifest's checksum does not match"));
        }
        if format < 6 {
            manifest.migrate_gaps();
        }
        let misplaced = manifest.streams.iter().filter(|sealed| sealed.stream.id.holds_events());
        let mut all = manifest.streams.iter().chain(&manifest.event_streams);
        if let Some(sealed) = misplaced.chain(all.find(|sealed| !sealed.stream.id.is_possible())).next() {
            return Err(io::Error::other(format!(
                "the manifest lists {}, which no run has",
                sealed.stream.id
            )));
        }
        Ok(manifest)
    }

    /// Before version 6 only the text of a gap named its stream.
    fn migrate_gaps(&mut self) {
        let streams = self.streams.iter().chain(&self.event_streams).map(|sealed| sealed.stream.id);
        for gap in &mut self.gaps {
            gap.stream = streams.clone().find(|stream| gap.what.starts_with(&format!("{stream}:")));
        }
    }

    fn checksum(&self) -> io::Result<u32> {
        Ok(crc32fast::hash(&serde_json::to_vec(self)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Saves `manifest` as a build with that `format` would, and loads it again.
    fn reload(manifest: &Manifest, format: u32) -> io::Result<Manifest> {
        let folder = tempfile::tempdir().unwrap();
        manifest.save(folder.path()).unwrap();
        let path = folder.path().join(COPIES[0]);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(r#""format": 7"#, &format!(r#""format": {format}"#))).unwrap();
        Manifest::load_copy(File::open(&path).unwrap())
    }

    /// An earlier build would judge a run without the events that it does not know.
    #[test]
    fn a_record_is_saved_as_version_7_and_only_a_later_one_is_refused() {
        assert_eq!([6, 7, 8].map(|format| reload(&Manifest::default(), format).is_ok()), [true, true, false]);
    }

    #[test]
    fn a_gap_of_version_5_is_given_its_stream() {
        let sealed = |id| Sealed {
            stream: Stream { id: StreamId(id), salt: 0 },
            driver: String::new(),
            workers: 0..1,
            closure: Closure { end: Position::default(), proof: Proof::Fenced, at: None },
        };
        let gaps = vec![Gap::anywhere("stream 12: frame 0 of 1 is unreadable in every copy")];
        let old = Manifest { streams: vec![sealed(1), sealed(12)], gaps, ..Manifest::default() };
        assert_eq!(reload(&old, 5).unwrap().gaps[0].stream, Some(StreamId(12)));
    }
}
