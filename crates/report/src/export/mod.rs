//! A run's history, in the formats of other tools.
//!
//! A night's record does not fit in memory, so every format is written as the record is read. If the record has a
//! gap, each format marks the export as incomplete. The operations don't show why a run was invalid, so the formats that
//! can be checked again carry that too.
//!
//! Whoever reads an export trusts its times. So the record is read once beforehand, and if a clock broke the drift
//! limit, every operation is widened as it is for the run's own witnesses.

mod columns;
mod rules;
mod table;

use std::borrow::Cow;
use std::io::{self, Write};
use std::path::Path;

use history::evidence::CheckSettings;
use history::{Header, Moment, edn, jsonl, segments};
use record::{Gap, Margin, Reading, Record, SuspectClocks, Timed};
use verdict::{RunDir, Verdict};

/// A run that was killed while it was checked has no evidence folder, and its facts hold the same settings.
fn settings_of(folder: &Path) -> io::Result<CheckSettings> {
    match CheckSettings::load(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let facts = RunDir::at(folder).facts().map_err(|_| error)?;
            Ok(CheckSettings { model: facts.checked_model(), drained: facts.drained })
        }
        loaded => loaded,
    }
}

/// Why the run in `folder` earned no pass, even if all its operations are legal.
fn why_invalid(folder: &Path) -> Option<String> {
    let run = Some(RunDir::at(folder)).filter(RunDir::exists)?;
    let Ok(result) = run.result() else {
        return Some("the exported run has no readable result; check its folder instead".into());
    };
    let first = result.run_verdict.reasons().iter().find(|reason| reason.verdict == Verdict::Invalid)?;
    Some(format!("the exported run was invalid: {}", first.why))
}

/// The history in a run's folder.
pub struct Source {
    /// In order. They share one timeline, and no worker.
    segments: Vec<Segment>,
    settings: CheckSettings,
    /// One for each segment whose folder is missing.
    gaps: Vec<Gap>,
    invalid: Option<String>,
}

struct Segment {
    /// What comes before the name of each of its keys.
    prefix: String,
    settings: CheckSettings,
    /// As [`verdict::Facts::drained_at`].
    drained_at: std::collections::BTreeMap<u64, history::Time>,
    record: Record,
    clocks: Option<SuspectClocks>,
    /// The most that `clocks` moves any operation's start back.
    widened_by_ns: i64,
}

impl Source {
    pub fn open(folder: &Path) -> io::Result<Source> {
        history::require_plain_files(folder)?;
        let last = Segment::open(folder, String::new())?;
        let (mut settings, mut segments, mut gaps) = (last.settings, Vec::new(), Vec::new());
        for number in 1..=RunDir::at(folder).facts().map_or(0, |facts| facts.earlier.len()) {
            match Segment::open(&segments::folder_of(folder, number), segments::key_name(number, "")) {
                Ok(segment) => {
                    settings.model = rules::joined(settings.model, segment.settings.model).ok_or_else(|| {
                        io::Error::other(format!(
                            "its segments were checked by different rules, so export each folder in {} by itself",
                            segments::FOLDER
                        ))
                    })?;
                    settings.drained &= segment.settings.drained;
                    segments.push(segment);
                }
                Err(error) => gaps.push(Gap::anywhere(format!("segment {number} can't be read: {error}"))),
            }
        }
        segments.push(last);
        Ok(Source { segments, settings, gaps, invalid: why_invalid(folder) })
    }

    /// Whether the operations are exported with their causal bounds, since a clock broke the drift limit.
    pub fn is_widened(&self) -> bool {
        self.segments.iter().any(|segment| segment.clocks.is_some())
    }

    pub fn to_jsonl(&self, out: impl Write) -> io::Result<Reading> {
        let mut writer = jsonl::Writer::new(out, self.header())?;
        self.invalid.iter().for_each(|why| writer.mark_invalid(why));
        let reading = self.read(|segment| {
            segment.drained_at.iter().for_each(|(&key, &at)| writer.note_drain(segment.key_name(key), at));
            segment
                .record
                .each(|timed| writer.push(&segment.key_name(timed.key), &segment.exported(timed).op))
        })?;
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
        self.invalid.iter().try_for_each(|why| writer.mark_invalid(why))?;
        let reading = self.read(|segment| {
            segment.drained_at.iter().for_each(|(&key, &at)| writer.note_drain(segment.key_name(key), at));
            segment.by_earliest(|timed| writer.push(&segment.key_name(timed.key), &timed.op))
        })?;
        if reading.gaps.is_empty() { writer.finish() } else { writer.leave_incomplete() }?;
        Ok(reading)
    }

    pub fn to_parquet(&self, out: impl Write + Send) -> io::Result<Reading> {
        let mut table = table::Writer::new(out, self.header())?;
        let reading = self.read(|segment| {
            Ok(segment
                .record
                .each(|timed| table.push(&segment.key_name(timed.key), &segment.exported(timed)))?)
        })?;
        table.finish(reading.gaps.is_empty())?;
        Ok(reading)
    }

    /// Each segment numbers its hosts from 0.
    fn header(&self) -> Header {
        let headers = self.segments.iter().map(|segment| segment.record.header(self.settings.model));
        headers.max_by_key(|header| header.hosts.as_ref().map(Vec::len)).expect("a run has a last segment")
    }

    /// Adds up what `read` finds in each segment.
    fn read(&self, mut read: impl FnMut(&Segment) -> io::Result<Reading>) -> io::Result<Reading> {
        let mut all = Reading { issued: 0, recorded: 0, gaps: self.gaps.clone(), streams: Vec::new() };
        for segment in &self.segments {
            let Reading { issued, recorded, gaps, streams } =
                segment.record.with_gaps_in_events(read(segment)?);
            (all.issued, all.recorded) = (all.issued + issued, all.recorded + recorded);
            all.gaps.extend(gaps);
            all.streams.extend(streams);
        }
        Ok(all)
    }
}

impl Segment {
    fn open(folder: &Path, prefix: String) -> io::Result<Segment> {
        let (mut settings, record) = (settings_of(folder)?, Record::in_run_folder(folder)?);
        let record = results::event_log::with_redeliveries(record, settings.model);
        // Whoever reads an export also trusts its drain.
        settings.drained &= !RunDir::at(folder).may_hide_a_message();
        let mut widest = 0;
        let clocks = record.suspect_clocks(settings.model, |timed| {
            if let Margin::Causal(widths) = timed.margin {
                widest = widest.max(widths.before_ns());
            }
        });
        let widened_by_ns = if clocks.is_some() { widest } else { 0 };
        let drained_at = RunDir::at(folder).facts().map(|facts| facts.drained_at).unwrap_or_default();
        Ok(Segment { prefix, settings, drained_at, record, clocks, widened_by_ns })
    }

    fn key_name(&self, key: u64) -> String {
        let mut name = record::key_name(key);
        name.insert_str(0, &self.prefix);
        name
    }

    fn exported<'a>(&self, timed: &'a Timed) -> Cow<'a, Timed> {
        match &self.clocks {
            Some(clocks) => Cow::Owned(Timed { op: clocks.widen(timed.op.clone(), timed.margin), ..*timed }),
            None => Cow::Borrowed(timed),
        }
    }

    /// Merges the streams, holding only the operations that one which lags could still come before.
    fn by_earliest(&self, mut sink: impl FnMut(&Timed) -> io::Result<()>) -> io::Result<Reading> {
        let record = &self.record;
        let mut cursors: Vec<_> = record.streams().into_iter().map(|stream| record.cursor(stream)).collect();
        let (mut batch, mut held, mut summaries) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(laggard) = (0..cursors.len()).min_by_key(|&index| cursors[index].watermark()) {
            if let Some(summary) = cursors[laggard].advance(&mut batch) {
                summaries.push(summary);
                cursors.swap_remove(laggard);
            }
            held.extend(batch.drain(..).map(|timed| self.exported(&timed).into_owned()));
            let watermark = cursors.iter().map(|cursor| cursor.watermark()).min().unwrap_or(Moment::NEVER);
            let watermark = Moment(watermark.0.saturating_sub(self.widened_by_ns.into()));
            held.sort_by_key(|timed| timed.op.earliest());
            let settled = held.partition_point(|timed| timed.op.earliest() <= watermark);
            held.drain(..settled).try_for_each(|timed| sink(&timed))?;
        }
        Ok(record.reading(summaries))
    }
}
