//! Reading a finished run's record: a manifest, and one folder of files for each recorder.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use history::{Folder, Header, Model, Moment, OpId};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::copies::{Copies, Location};
use crate::redeliveries::{Redeliveries, Unacknowledged};
use crate::{
    Assembler, Closure, FileName, Frame, FrameNo, Gap, Listed, Manifest, Position, Prefix, Proof, Sealed,
    Search, Stream, Summary, SuspectClocks, Timed,
};

/// About how many operations are handed over at a time: few enough to stay in a core's cache.
const BATCH_OPS: usize = 2048;

/// A record on disk.
#[derive(Debug)]
pub struct Record {
    manifest: Result<Manifest, String>,
    /// Used only if there is no manifest.
    prefix: Option<Prefix>,
    files: BTreeMap<Stream, Vec<(FileName, Location)>>,
    redeliveries: Redeliveries,
}

/// The result of reading a whole record. The record is complete only if there are no `gaps`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    pub issued: u64,
    pub recorded: u64,
    pub gaps: Vec<Gap>,
    pub streams: Vec<Summary>,
}

/// One stream of a [`Record`], a batch at a time.
pub struct Cursor<'a> {
    copies: Copies<'a>,
    closure: Option<Closure>,
    redeliveries: &'a Redeliveries,
    progress: Progress,
}

enum Progress {
    Reading(Box<Assembler>),
    Ended(Summary),
}

/// The record of a folder that has none.
impl Default for Record {
    fn default() -> Record {
        Record {
            manifest: Err("there is no record".into()),
            prefix: None,
            files: BTreeMap::new(),
            redeliveries: Redeliveries::default(),
        }
    }
}

impl Record {
    /// The name of its folder, within a run's.
    pub const FOLDER: &str = "record";
    /// The folder, within the record's, of the frames that a fleet's controller has collected from the recorders.
    pub const COLLECTED: &str = "collected";

    /// Fails only if the folder can't be listed. Anything that is wrong inside it is a gap.
    pub fn open(folder: &Path) -> io::Result<Record> {
        let mut files: BTreeMap<Stream, Vec<_>> = BTreeMap::new();
        let opened = Folder::open_part(folder)?;
        for recorder in fs::read_dir(folder)? {
            let recorder = recorder?;
            // The manifests aren't folders, and a folder that can't be listed is a lost copy.
            for file in fs::read_dir(recorder.path()).into_iter().flatten().flatten() {
                let name = file.file_name().to_str().and_then(FileName::parse);
                if let Some(name) = name.filter(|_| file.path().is_file()) {
                    let path = Path::new(&recorder.file_name()).join(file.file_name());
                    files.entry(name.stream).or_default().push((name, (opened.clone(), path)));
                }
            }
        }
        for copies in files.values_mut() {
            copies.sort_by_key(|(name, _)| name.first);
        }
        Ok(Record {
            manifest: Manifest::load(folder).map_err(|error| error.to_string()),
            files,
            ..Record::default()
        })
    }

    /// Opens the record in a run's folder, as [that of the run](Self::of_run) which the folder's facts name.
    pub fn in_run_folder(folder: &Path) -> io::Result<Record> {
        #[derive(Deserialize)]
        struct Facts {
            run: String,
        }
        let record = Record::open(&folder.join(Record::FOLDER))?.of_result_in(folder);
        match history::read_in(folder, "facts.json").ok().and_then(|json| serde_json::from_slice(&json).ok())
        {
            Some(Facts { run }) => Ok(record.of_run(&run)),
            None => Ok(record),
        }
    }

    /// Takes this as the record of `run`. If another run made it, it holds nothing of `run`, and is all gap.
    pub fn of_run(self, run: &str) -> Record {
        match self.manifest().and_then(|manifest| manifest.run.as_ref()).filter(|other| *other != run) {
            Some(other) => {
                let why = format!("the manifest is that of run {other}, and not of run {run}");
                Record { manifest: Err(why), ..Record::default() }
            }
            None => self,
        }
    }

    /// An early manifest names no run. A result that was reached from the whole record has that manifest's count, so a
    /// record with another count is another run's, and is all gap.
    pub fn of_result_in(self, folder: &Path) -> Record {
        #[derive(Deserialize)]
        struct RunResult {
            record: Counts,
        }
        #[derive(Deserialize)]
        struct Counts {
            issued: u64,
            gaps: Vec<IgnoredAny>,
        }
        let Some(own) = self.manifest().filter(|it| it.run.is_none()).map(Manifest::issued) else {
            return self;
        };
        match history::read_in(folder, "result.json").ok().and_then(|json| serde_json::from_slice(&json).ok())
        {
            Some(RunResult { record: Counts { issued, gaps } }) if gaps.is_empty() && issued != own => {
                let why = format!(
                    "the manifest is another run's: it has {own} operations, and result.json has {issued}"
                );
                Record { manifest: Err(why), ..Record::default() }
            }
            _ => self,
        }
    }

    /// Why there is no [`manifest`](Self::manifest), if there is none.
    pub fn manifest_error(&self) -> Option<&str> {
        self.manifest.as_ref().err().map(String::as_str)
    }

    /// `None` if it is missing or damaged, which [`each`](Self::each) reports as a gap.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref().ok()
    }

    /// Lets a record that has no manifest be checked up to the end of `prefix`.
    pub fn with_prefix(self, prefix: Option<Prefix>) -> Record {
        Record { prefix, ..self }
    }

    /// No operation that began before this is in a stream that [`streams`](Self::streams) leaves out.
    pub fn listed_until(&self) -> Moment {
        match (self.manifest(), &self.prefix) {
            (Some(_), _) => Moment::NEVER,
            (None, Some(prefix)) => prefix.until.exact(),
            (None, None) => Moment::BEGINNING,
        }
    }

    /// The streams of operations, if the manifest or else the prefix lists them.
    fn listed(&self) -> Option<Vec<Listed>> {
        let sealed = self.manifest().map(|manifest| manifest.streams.iter().map(Listed::from).collect());
        sealed.or_else(|| Some(self.prefix.as_ref()?.streams.clone()))
    }

    /// The gap of a record that has no manifest.
    fn unsealed_end(&self) -> Option<Gap> {
        let what = format!("the manifest is unreadable: {}", self.manifest_error()?);
        Some(Gap { after: self.listed_until(), ..Gap::anywhere(what) })
    }

    /// The streams of operations that are listed, or with no list, those that there are files of.
    pub fn streams(&self) -> Vec<Stream> {
        match self.listed() {
            Some(listed) => listed.iter().map(|one| one.stream).collect(),
            None => self.files.keys().copied().filter(|stream| !stream.id.holds_events()).collect(),
        }
    }

    /// Reads as `ok` those of the `deliveries` whose messages had been taken before. Each comes with a time by which it was
    /// received.
    pub fn with_redeliveries(self, deliveries: &[(Unacknowledged, history::Time)]) -> Record {
        Record { redeliveries: Redeliveries::among(deliveries, &self), ..self }
    }

    /// Whether [any such delivery](Self::with_redeliveries) was found. The live checkers have taken it for unknown.
    pub fn has_redeliveries(&self) -> bool {
        !self.redeliveries.is_empty()
    }

    /// Takes the record as `manifest` describes it, whatever the folder says.
    pub fn sealed_by(self, manifest: Manifest) -> Record {
        Record { manifest: Ok(manifest), ..self }
    }

    /// Moves each end that `manifest` does not prove as far as this folder's files go. A recorder that had died could not be
    /// asked for its last frames, but its disk may have them.
    pub fn extend(&self, mut manifest: Manifest) -> Manifest {
        let streams = manifest.streams.iter_mut().chain(&mut manifest.event_streams);
        for Sealed { stream, closure, .. } in streams.filter(|it| it.closure.proof == Proof::Unproved) {
            let end = self.end_of_files(*stream);
            if end.frame > closure.end.frame {
                // The writer may have gone on after the stamp, since too few recorders were fenced.
                (closure.end, closure.at) = (end, None);
            }
        }
        manifest
    }

    fn end_of_files(&self, stream: Stream) -> Position {
        let (mut copies, mut frame) = (Copies::new(self.files_of(stream)), FrameNo(0));
        let (mut assembler, mut ops) = (Assembler::new(stream.id, frame), Vec::new());
        while copies.frame(frame).is_some_and(|next| match stream.id.holds_events() {
            true => next.events().is_ok(),
            false => assembler.feed(next, &mut ops).is_ok(),
        }) {
            frame = frame.next();
            ops.clear();
        }
        Position { frame, issued: assembler.end(None, &mut ops).recorded }
    }

    /// Hands the JSON of every event to `sink`, a stream at a time, until it fails. Returns the event streams' gaps.
    /// Without a manifest, which is a gap in itself, it gives the events that there are files of.
    pub fn each_event<E>(&self, mut sink: impl FnMut(&[u8]) -> Result<(), E>) -> Result<Vec<Gap>, E> {
        let streams: Vec<_> = match self.manifest() {
            Some(manifest) => manifest.event_streams.iter().map(|one| (one.stream, Some(one))).collect(),
            None => self.files.keys().filter(|one| one.id.holds_events()).map(|&one| (one, None)).collect(),
        };
        let mut gaps = Vec::new();
        for (stream, sealed) in streams {
            let (mut copies, mut next) = (Copies::new(self.files_of(stream)), FrameNo(0));
            while sealed.is_none_or(|sealed| next < sealed.closure.end.frame)
                && let Some(Ok(events)) = copies.frame(next).map(Frame::events)
            {
                events.into_iter().try_for_each(&mut sink)?;
                next = next.next();
            }
            gaps.extend(sealed.and_then(|sealed| sealed.missing_events(next)));
        }
        Ok(gaps)
    }

    /// Adds the gaps of the event streams to a `reading` of the operations.
    pub fn with_gaps_in_events(&self, mut reading: Reading) -> Reading {
        let Ok(gaps) = self.each_event(|_| Ok::<_, Infallible>(()));
        reading.gaps.extend(gaps);
        reading
    }

    /// Hands every operation to `sink` on this thread, a stream at a time, until it fails.
    pub fn each<E>(&self, mut sink: impl FnMut(&Timed) -> Result<(), E>) -> Result<Reading, E> {
        let (mut ops, mut summaries) = (Vec::new(), Vec::new());
        for stream in self.streams() {
            let (mut cursor, mut summary) = (self.cursor(stream), None);
            while summary.is_none() {
                summary = cursor.advance(&mut ops);
                ops.drain(..).try_for_each(|timed| sink(&timed))?;
            }
            summaries.extend(summary);
        }
        Ok(self.reading(summaries))
    }

    /// Hands every operation to `sink`, as [`each`](Self::each) does, and says whether the clocks can be trusted.
    pub fn suspect_clocks(&self, model: Model, mut sink: impl FnMut(&Timed)) -> Option<SuspectClocks> {
        let Ok(reading) = self.each(|timed| {
            sink(timed);
            Ok::<_, Infallible>(())
        });
        SuspectClocks::of(&reading.streams, model)
    }

    /// Passes every operation to `sink` in batches, always from the stream that is furthest behind. No operation of a
    /// batch, or of a later one, began before the watermark that comes with it.
    pub fn each_by_time<E>(
        &self,
        mut sink: impl FnMut(Moment, Vec<Timed>) -> Result<(), E>,
    ) -> Result<Reading, E> {
        let mut cursors: Vec<_> = self.streams().into_iter().map(|stream| self.cursor(stream)).collect();
        let mut summaries = Vec::new();
        while let Some(index) = (0..cursors.len()).min_by_key(|&index| cursors[index].watermark()) {
            let (watermark, mut batch) = (cursors[index].watermark(), Vec::new());
            if let Some(summary) = cursors[index].advance(&mut batch) {
                summaries.push(summary);
                cursors.swap_remove(index);
            }
            sink(watermark, batch)?;
        }
        Ok(self.reading(summaries))
    }

    /// The history header, which names the hosts of the record's operations.
    pub fn header(&self, model: Model) -> Header {
        Header::of_run(model, self.streams().iter().map(|stream| stream.id.0 + 1).max().unwrap_or(0))
    }

    /// A cursor over one stream, for a reader that keeps the streams in step by their watermarks.
    pub fn cursor(&self, stream: Stream) -> Cursor<'_> {
        let listed = self.listed().into_iter().flatten().find(|one| one.stream == stream);
        Cursor {
            copies: Copies::new(self.files_of(stream)),
            closure: listed.and_then(|listed| listed.closure),
            redeliveries: &self.redeliveries,
            progress: Progress::Reading(Box::new(Assembler::new(stream.id, FrameNo(0)))),
        }
    }

    /// Adds up the cursors' summaries. A stream that has none among them is a gap.
    pub fn reading(&self, mut streams: Vec<Summary>) -> Reading {
        streams.sort_by_key(|summary| summary.stream);
        let recorded = streams.iter().map(|summary| summary.recorded).sum();
        let unread =
            self.streams().into_iter().filter(|one| streams.iter().all(|read| read.stream != one.id));
        let gaps = (self.unsealed_end().into_iter())
            .chain(unread.map(|one| Gap::anywhere(format!("{} was not read", one.id))))
            .chain(streams.iter().filter_map(|summary| summary.gap.clone()))
            .collect();
        Reading { issued: self.manifest().map_or(recorded, Manifest::issued), recorded, gaps, streams }
    }

    /// One operation, as [`each`](Self::each) gives it, for the price of a few chunks. If it is not found,
    /// and may lie behind a gap, that is the error.
    pub fn fetch(&self, id: OpId) -> Result<Option<Timed>, Gap> {
        let mut found = self.search(id)?;
        found.iter_mut().for_each(|timed| self.redeliveries.apply(&mut timed.op));
        Ok(found)
    }

    fn search(&self, id: OpId) -> Result<Option<Timed>, Gap> {
        let listed = self.listed().into_iter().flatten().find(|listed| listed.workers.contains(&id.worker));
        let Some(Listed { stream, closure, .. }) = listed else {
            return self.unsealed_end().map_or(Ok(None), Err);
        };
        let (files, end) = (self.files_of(stream), closure.map_or(FrameNo(u32::MAX), |it| it.end.frame));
        let chunks = files.iter().map(|(name, _)| name.first).filter(|&first| first < end);
        let (mut search, mut copies) = (Search::new(stream.id, id, chunks), Copies::new(files));
        while search.wanted() < end {
            match copies.frame(search.wanted()).map(|frame| search.feed(frame)) {
                Some(Ok(Some(timed))) => return Ok(Some(timed)),
                Some(Ok(None)) => {}
                None if search.skip() => {}
                None | Some(Err(_)) => {
                    let what = format!("{} of {} is unreadable", search.wanted(), stream.id);
                    let gap = Gap { what, after: search.horizon(), stream: Some(stream.id) };
                    return search.end(closure.as_ref()).map(Some).ok_or(gap);
                }
            }
        }
        Ok(search.end(closure.as_ref()))
    }

    fn files_of(&self, stream: Stream) -> &[(FileName, Location)] {
        self.files.get(&stream).map_or(&[], Vec::as_slice)
    }
}

impl Cursor<'_> {
    /// Like [`advance`](Self::advance), and also returns how long the client waited for each of the batch's outcomes
    /// other than `ok`. An operation has no end for those, since no check may rely on one.
    pub fn advance_with_waits(
        &mut self,
        ops: &mut Vec<Timed>,
    ) -> (Option<Summary>, BTreeMap<OpId, Duration>) {
        let mut waits = BTreeMap::new();
        if let Progress::Reading(assembler) = &mut self.progress {
            assembler.keep_waits();
        }
        (self.read_batch(ops, |assembler| waits = assembler.take_waits()), waits)
    }

    /// Adds the next batch to `ops`. With the last, and ever after, it returns the summary.
    pub fn advance(&mut self, ops: &mut Vec<Timed>) -> Option<Summary> {
        self.read_batch(ops, |_| {})
    }

    fn read_batch(
        &mut self,
        ops: &mut Vec<Timed>,
        afterwards: impl FnOnce(&mut Assembler),
    ) -> Option<Summary> {
        let (before, summary) = (ops.len(), self.assemble_batch(ops, afterwards));
        if !self.redeliveries.is_empty() {
            ops[before..].iter_mut().for_each(|timed| self.redeliveries.apply(&mut timed.op));
        }
        summary
    }

    fn assemble_batch(
        &mut self,
        ops: &mut Vec<Timed>,
        afterwards: impl FnOnce(&mut Assembler),
    ) -> Option<Summary> {
        let assembler = match &mut self.progress {
            Progress::Reading(assembler) => assembler,
            Progress::Ended(summary) => return Some(summary.clone()),
        };
        let (enough, mut bytes) = (ops.len() + BATCH_OPS, 0);
        while self.closure.is_none_or(|closure| assembler.wanted() < closure.end.frame) {
            let before = ops.len();
            // A malformed frame is not counted as read, so the summary names it as a gap.
            let Some(Ok(())) = self.copies.frame(assembler.wanted()).map(|frame| assembler.feed(frame, ops))
            else {
                break;
            };
            bytes += Timed::footprint_of(&ops[before..]);
            if ops.len() >= enough || bytes >= Timed::BATCH_BYTES {
                afterwards(assembler);
                return None;
            }
        }
        let summary = assembler.end(self.closure.as_ref(), ops);
        afterwards(assembler);
        self.progress = Progress::Ended(summary.clone());
        Some(summary)
    }

    /// No operation that is still to come, or that a gap hides, began before this.
    pub fn watermark(&self) -> Moment {
        match &self.progress {
            Progress::Reading(assembler) => assembler.watermark(),
            Progress::Ended(summary) => summary.watermark(),
        }
    }
}
