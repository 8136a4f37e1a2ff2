//! Reads the record again, for operations that the incremental check has dropped.
//!
//! The record was complete up to a watermark when it was first read, but a disk can fail before the second read. An
//! operation that is missing the second time would make a read of its value look corrupt, or a delivered message look
//! lost. So a new gap is an error, and never an answer.

use std::io;

use anyhow::{Result, ensure};
use history::{Moment, OpId};
use record::{Gap, Record, Timed};

pub trait Lookup {
    /// `None` only if no such operation began before `until`.
    fn fetch(&self, id: OpId, until: Moment) -> Result<Option<Timed>>;

    /// Passes to `sink` at least every operation that began before `until`.
    fn scan(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()>;

    /// As [`scan`](Self::scan), with the drivers' operations in about the order of their starts.
    fn scan_in_step(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()> {
        self.scan(until, sink)
    }

    /// Passes every operation to `sink` with a watermark: neither it nor any later one began before that.
    fn scan_by_time(&self, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> Result<()> {
        self.scan(Moment::NEVER, &mut |timed| sink(timed, Moment::BEGINNING))
    }
}

impl Lookup for Record {
    fn fetch(&self, id: OpId, until: Moment) -> Result<Option<Timed>> {
        Record::fetch(self, id).or_else(|gap| require_after(&gap, until).map(|()| None))
    }

    fn scan(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()> {
        self.each(sink)?.gaps.iter().try_for_each(|gap| require_after(gap, until))
    }

    fn scan_in_step(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()> {
        let reading = self.each_by_time(|_, batch| batch.iter().try_for_each(&mut *sink))?;
        reading.gaps.iter().try_for_each(|gap| require_after(gap, until))
    }

    fn scan_by_time(&self, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> Result<()> {
        let reading =
            self.each_by_time(|watermark, batch| batch.iter().try_for_each(|timed| sink(timed, watermark)))?;
        reading.gaps.iter().try_for_each(|gap| require_after(gap, Moment::NEVER))
    }
}

fn require_after(gap: &Gap, until: Moment) -> Result<()> {
    ensure!(gap.after >= until, "the record was damaged while it was checked ({}); check it again", gap.what);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};

    use clock::{Exchange, Local};
    use history::{Call, NodeId, Time};
    use record::{
        CHUNK_BYTES, Closure, Encoder, FileName, FrameNo, Manifest, Proof, Sealed, Start, Stream, StreamId,
    };

    use super::*;

    const WRITE: OpId = OpId { worker: 0, seq: 0 };

    /// A whole record of one write, and its only file.
    fn record_in(folder: &Path) -> (Record, PathBuf) {
        let stream = Stream { id: StreamId(0), salt: 7 };
        let mut encoder = Encoder::new(stream, 0..1, CHUNK_BYTES);
        encoder.exchange(Exchange { sent: Local(0), received: Local(0), stamp: Time(0), leap_ns: 0 });
        let call = Call::Write(WRITE.value().into());
        encoder.start(0, &Start { key: 0, call, node: NodeId(0), is_final: false, at_home: false });
        encoder.close();
        let frame = encoder.cut().unwrap().unwrap();

        let name = FileName { stream, first: FrameNo(0), serial: 0 };
        let file = folder.join("recorder-0").join(name.to_string());
        fs::create_dir(folder.join("recorder-0")).unwrap();
        fs::write(&file, &frame.bytes).unwrap();
        let closure = Closure { end: frame.end, proof: Proof::Counted, at: Some(Time(1)) };
        let streams = vec![Sealed { stream, driver: "driver-0".into(), workers: 0..1, closure }];
        Manifest { streams, recorded: 1, machines: 1, ..Manifest::default() }.save(folder).unwrap();
        (Record::open(folder).unwrap(), file)
    }

    #[test]
    fn a_write_that_is_lost_after_the_first_reading_is_not_taken_for_one_that_never_was() {
        let folder = tempfile::tempdir().unwrap();
        let (record, file) = record_in(folder.path());
        let fetch = |id, until| Lookup::fetch(&record, id, until).map(|found| found.is_some()).ok();
        let can_scan = |until| record.scan(until, &mut |_| Ok(())).is_ok();
        assert_eq!(fetch(WRITE, Moment::NEVER), Some(true));
        assert_eq!(fetch(OpId { seq: 1, ..WRITE }, Moment::NEVER), Some(false));
        assert!(can_scan(Moment::NEVER));

        fs::remove_file(file).unwrap();
        assert_eq!(fetch(WRITE, Moment::NEVER), None);
        assert!(!can_scan(Moment::NEVER));

        // A gap that the first reading found too has kept the watermark back, and is not an error.
        assert_eq!(fetch(WRITE, Moment::BEGINNING), Some(false));
        assert!(can_scan(Moment::BEGINNING));
    }
}
