//! A run's history, in the formats of other tools.
//!
//! A night's record does not fit in memory, so every format is written as the record is read. If the record has a
//! gap, each format marks the export as incomplete.

mod columns;
mod table;

use std::io::{self, Write};
use std::path::Path;

use history::evidence::CheckSettings;
use history::{Moment, edn, jsonl};
use record::{Reading, Record, Timed};

/// The history in a run's folder.
pub struct Source {
    settings: CheckSettings,
    record: Record,
}

impl Source {
    pub fn open(folder: &Path) -> io::Result<Source> {
        Ok(Source { settings: CheckSettings::load(folder)?, record: Record::in_run_folder(folder)? })
    }

    pub fn to_jsonl(&self, out: impl Write) -> io::Result<Reading> {
        let mut writer = jsonl::Writer::new(out, self.record.header(self.settings.model))?;
        let reading = self.record.each(|timed| writer.push(&timed.key_name(), &timed.op))?;
        if reading.gaps.is_empty() {
            writer.finish(self.settings.drained)
        } else {
            writer.leave_incomplete()
        }?;
        Ok(reading)
    }

    /// Says why [`to_jepsen`](Self::to_jepsen) would refuse this history, if it would.
    pub fn check_fits_jepsen(&self) -> io::Result<()> {
        edn::Writer::new(io::sink(), self.settings.model, false).map(drop)
    }

    pub fn to_jepsen(&self, out: impl Write) -> io::Result<Reading> {
        let mut writer = edn::Writer::new(out, self.settings.model, self.settings.drained)?;
        let reading = by_earliest(&self.record, |timed| writer.push(&timed.key_name(), &timed.op))?;
        if reading.gaps.is_empty() { writer.finish() } else { writer.leave_incomplete() }?;
        Ok(reading)
    }

    pub fn to_parquet(&self, out: impl Write + Send) -> io::Result<Reading> {
        let mut table = table::Writer::new(out, self.record.header(self.settings.model))?;
        let reading = self.record.each(|timed| table.push(timed))?;
        table.finish(reading.gaps.is_empty())?;
        Ok(reading)
    }
}

/// Merges the streams, holding only the operations that one which lags could still come before.
fn by_earliest(record: &Record, mut sink: impl FnMut(&Timed) -> io::Result<()>) -> io::Result<Reading> {
    let mut cursors: Vec<_> = record.streams().into_iter().map(|stream| record.cursor(stream)).collect();
    let (mut held, mut summaries) = (Vec::new(), Vec::new());
    while let Some(laggard) = (0..cursors.len()).min_by_key(|&index| cursors[index].watermark()) {
        if let Some(summary) = cursors[laggard].advance(&mut held) {
            summaries.push(summary);
            cursors.swap_remove(laggard);
        }
        let watermark = cursors.iter().map(|cursor| cursor.watermark()).min().unwrap_or(Moment::NEVER);
        held.sort_by_key(|timed| timed.op.earliest());
        let settled = held.partition_point(|timed| timed.op.earliest() <= watermark);
        held.drain(..settled).try_for_each(|timed| sink(&timed))?;
    }
    Ok(record.reading(summaries))
}
