//! Checking a finished run from its record's folder, on every core of the current rayon pool.
//!
//! It goes as a live run does, in rounds, so it needs no more memory. While the shards take one round,
//! the streams are read for the next.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use history::Moment;
use rayon::prelude::*;
use record::{Cursor, Record, Summary, Timed};

use crate::inquiry::{Ending, Inquiry, Suspect};
use crate::shard::Shard;
use crate::{Brief, Findings, Questions, Share, evidence_file};

/// More shards than threads, so that the one with the hottest key does not hold up the rest.
const SHARDS_A_THREAD: usize = 8;
const ROUND_OPS_A_THREAD: usize = 32_768;

type Evidence = Box<dyn Write + Send>;

/// Checks every key, and writes the evidence into the folder `evidence`, if that is given.
pub fn review(
    record: &Record,
    brief: &Brief,
    questions: &Questions,
    evidence: Option<&Path>,
) -> Result<Findings> {
    let threads = rayon::current_num_threads();
    let shares = (if threads == 1 { 1 } else { threads * SHARDS_A_THREAD }) as u32;
    let shard =
        |index| Ok(Shard::new(*brief, Share { index, of: shares }, create(evidence, &evidence_file(index))?));
    let mut shards = (0..shares).map(shard).collect::<Result<Vec<_>>>()?;
    let mut readers: Vec<StreamReader> =
        record.streams().into_iter().map(|stream| StreamReader::new(record.cursor(stream))).collect();
    let mut inquiry = Inquiry::new(*brief);

    // Without a manifest, whole streams may be missing.
    let gap = if record.manifest().is_some() { Moment::NEVER } else { Moment::DAWN };
    let mut round = Round::read(&mut readers, shares, gap);
    let watermark = loop {
        let (watermark, is_last) = (round.watermark, round.is_last);
        let (suspects, next) =
            rayon::join(|| round.deal(&mut shards), || Round::read(&mut readers, shares, gap));
        inquiry.open(suspects?, record)?;
        if is_last {
            break watermark;
        }
        round = next;
    };

    let (mut findings, mut others) = (Findings::none(brief, questions), Vec::new());
    for concluded in shards.into_par_iter().map(|shard| shard.conclude(questions)).collect::<Vec<_>>() {
        let (share, keys) = concluded?;
        findings.merge(share);
        others.extend(keys);
    }
    findings.streams = readers.into_iter().filter_map(|reader| reader.summary).collect();
    let (operations, header) = (findings.tally.operations(), record.header(brief.model));
    let ending = Ending { watermark, drained: questions.drained, operations, header };
    // Its name sorts after the shares', as what it says of a key must come after what they did.
    inquiry.close(others, &ending, record, &mut findings, &mut create(evidence, "whole.jsonl")?)?;
    Ok(findings)
}

fn create(folder: Option<&Path>, name: &str) -> io::Result<Evidence> {
    let Some(folder) = folder else { return Ok(Box::new(io::sink())) };
    fs::create_dir_all(folder)?;
    Ok(Box::new(BufWriter::new(File::create(folder.join(name))?)))
}

/// One stream, as far as it has been read.
struct StreamReader<'a> {
    cursor: Cursor<'a>,
    /// Its watermark before its last reading, and after.
    previous: Moment,
    watermark: Moment,
    summary: Option<Summary>,
}

impl<'a> StreamReader<'a> {
    fn new(cursor: Cursor<'a>) -> StreamReader<'a> {
        StreamReader { cursor, previous: Moment::DAWN, watermark: Moment::DAWN, summary: None }
    }

    /// About `most` more operations, by share.
    fn read(&mut self, most: usize, shares: u32) -> Vec<Vec<Timed>> {
        let room = || Vec::with_capacity(most / shares as usize * 5 / 4);
        let mut dealt: Vec<_> = (0..shares).map(|_| room()).collect();
        let (mut batch, mut read) = (Vec::new(), 0);
        while read < most && self.summary.is_none() {
            self.summary = self.cursor.advance(&mut batch);
            read += batch.len();
            batch.drain(..).for_each(|timed| dealt[Share::index_of(timed.key, shares) as usize].push(timed));
        }
        (self.previous, self.watermark) = (self.watermark, self.cursor.watermark());
        dealt
    }
}

struct Round {
    /// By share, and then by stream.
    ops: Vec<Vec<Vec<Timed>>>,
    watermark: Moment,
    gap: Moment,
    is_last: bool,
}

impl Round {
    fn read(readers: &mut [StreamReader], shares: u32, gap: Moment) -> Round {
        let is_open = |reader: &StreamReader| reader.summary.is_none();
        let slowest = readers.iter().filter(|reader| is_open(reader)).map(|reader| reader.watermark).min();
        // The shards hold all that a stream is ahead by, so it waits until the slowest reaches its last reading.
        let is_due = |reader: &StreamReader| Some(reader.previous.min(reader.watermark)) <= slowest;
        let due: Vec<_> = readers.iter_mut().filter(|reader| is_open(reader) && is_due(reader)).collect();
        let each = ROUND_OPS_A_THREAD * rayon::current_num_threads() / due.len().max(1);
        let mut ops: Vec<Vec<_>> = (0..shares).map(|_| Vec::new()).collect();
        for dealt in due.into_par_iter().map(|reader| reader.read(each.max(1), shares)).collect::<Vec<_>>() {
            ops.iter_mut().zip(dealt).for_each(|(share, part)| share.push(part));
        }
        let gap = readers
            .iter()
            .filter(|reader| !is_open(reader))
            .map(|reader| reader.watermark)
            .fold(gap, Moment::min);
        let watermark = readers.iter().map(|reader| reader.watermark).fold(gap, Moment::min);
        Round { ops, watermark, gap, is_last: !readers.iter().any(is_open) }
    }

    fn deal(self, shards: &mut [Shard<Evidence>]) -> io::Result<Vec<Suspect>> {
        let take = |(shard, ops): (&mut Shard<Evidence>, Vec<Vec<Timed>>)| {
            shard.halt_at(self.gap);
            ops.into_iter().for_each(|batch| shard.add(batch));
            shard.advance(self.watermark)
        };
        let suspects: io::Result<Vec<_>> =
            shards.par_iter_mut().zip(self.ops).with_max_len(1).map(take).collect();
        Ok(suspects?.into_iter().flatten().collect())
    }
}
