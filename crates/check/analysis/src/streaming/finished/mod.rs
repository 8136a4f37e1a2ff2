//! Checks a finished run from its record's folder, on every thread of the current rayon pool.
//!
//! It works in rounds as a live check does, so it needs no more memory. While the shards process one round, the
//! streams are read for the next.

mod source;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use record::Record;
use verdict::{Analysis, CheckConfig, Questions};

use self::source::Source;
use crate::streaming::arrivals::{Arrivals, Frontier};
use crate::streaming::live::LiveCheck;
use crate::streaming::recheck::{Ending, Recheck, Suspect};
use crate::streaming::{Scratch, Share, evidence_file};

/// More shards than threads, so that the one with the hottest key does not hold up the rest.
const SHARDS_A_THREAD: usize = 8;

/// For all shards together, as much as two live checkers have.
const MEMORY: usize = 2 * Scratch::DEFAULT_MEMORY;
const MIN_MEMORY_A_SHARD: usize = 4 << 20;

type Evidence = Box<dyn Write + Send>;

/// Checks every key, and writes the evidence into the folder `evidence`, if that is given.
pub fn check_record(
    record: &Record,
    check_config: &CheckConfig,
    questions: &Questions,
    evidence: Option<&Path>,
) -> Result<Analysis> {
    let threads = rayon::current_num_threads();
    let shares = (threads * SHARDS_A_THREAD) as u32;
    let shard = |index| {
        Ok(LiveCheck::new(
            *check_config,
            Share { index, of: shares },
            create(evidence, &evidence_file(index))?,
            &Scratch::new(&history::spill_folder(), (MEMORY / shares as usize).max(MIN_MEMORY_A_SHARD)),
        ))
    };
    let mut shards = (0..shares).map(shard).collect::<Result<Vec<_>>>()?;
    let (mut source, mut arrivals) = (Source::new(record, check_config, shares), Arrivals::default());
    let mut recheck = Recheck::new(*check_config);

    let mut is_read = false;
    while !is_read {
        let frontier = source.frontier();
        is_read = source.has_ended();
        let suspects = round(&mut shards, &arrivals, frontier, &mut source)?;
        source.reuse(arrivals.pass(frontier));
        source.deliver(&mut arrivals);
        recheck.open(suspects, record)?;
    }

    let watermark = source.frontier().watermark;
    let (mut analysis, mut others) = (Analysis::none(check_config, questions), Vec::new());
    source.conclude(questions).for_each(|stream| analysis.merge(stream));
    for concluded in shards.into_par_iter().map(|shard| shard.conclude(questions)).collect::<Vec<_>>() {
        let (share, keys) = concluded?;
        analysis.merge(share);
        others.extend(keys);
    }
    let (operations, header) = (analysis.tally.operations(), record.header(check_config.model));
    let ending = Ending {
        watermark,
        drained: questions.drained,
        drained_at: questions.drained_at.clone(),
        operations,
        header,
    };
    // This file's name sorts after the shares' files, since its entries for a key must follow theirs.
    recheck.close(others, &ending, record, &mut analysis, &mut create(evidence, "whole.bin")?)?;
    Ok(analysis)
}

/// Advances the shards to `frontier`, and meanwhile reads the next round.
fn round(
    shards: &mut [LiveCheck<Evidence>],
    arrivals: &Arrivals,
    frontier: Frontier,
    source: &mut Source,
) -> io::Result<Vec<Suspect>> {
    let mut results: Vec<_> = shards.iter().map(|_| Ok(Vec::new())).collect();
    // A round lasts until its last task ends, so the longest start first: the streams, and then the shards with the
    // hottest keys first.
    rayon::scope_fifo(|scope| {
        source.read_on(scope);
        for (shard_index, (shard, result)) in shards.iter_mut().zip(&mut results).enumerate() {
            scope.spawn_fifo(move |_| *result = shard.advance(frontier, arrivals.due(shard_index, frontier)));
        }
    });
    Ok(results.into_iter().collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect())
}

fn create(folder: Option<&Path>, name: &str) -> io::Result<Evidence> {
    let Some(folder) = folder else { return Ok(Box::new(io::sink())) };
    fs::create_dir_all(folder)?;
    Ok(Box::new(BufWriter::new(File::create(folder.join(name))?)))
}
