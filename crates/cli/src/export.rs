//! `faultline export`: a run's history, for other tools.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use history::evidence::Terms;
use history::{Moment, count, edn, jsonl};
use record::{Reading, Record, Timed};
use verdict::Verdict;

use crate::exit::usage;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A run's folder.
    dir: PathBuf,

    #[arg(long, value_name = "FORMAT")]
    to: Format,

    /// The file to write.
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// Our own JSON Lines.
    Jsonl,
    /// Jepsen's EDN, with [key value] pairs, in order of the widened times.
    Jepsen,
}

/// Exits with 4 if the record has a gap. The file then reads as incomplete too.
pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let Arguments { dir, to, out } = arguments;
    let (terms, record) = open(&dir).map_err(|error| {
        usage(format!("can't read {}: {error}; give the folder of a finished run", dir.display()))
    })?;
    let file = File::create(&out)
        .map(BufWriter::new)
        .map_err(|error| usage(format!("can't write {}: {error}; give --out another path", out.display())))?;

    let reading = match to {
        Format::Jsonl => to_jsonl(&record, terms, file),
        Format::Jepsen => to_jepsen(&record, terms, file),
    };
    let reading = reading.with_context(|| format!("could not write {}", out.display()))?;

    let gaps: Vec<&str> = reading.gaps.iter().map(|gap| gap.what.as_str()).collect();
    output.print(&serde_json::json!({"out": out, "operations": reading.recorded, "gaps": gaps}), || {
        let gaps: String = gaps.iter().map(|gap| format!("incomplete: {gap}\n")).collect();
        format!("wrote {} to {}\n{gaps}", count(reading.recorded, "operation"), out.display())
    })?;
    Ok(if gaps.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(Verdict::Incomplete.exit_code()) })
}

fn open(dir: &Path) -> io::Result<(Terms, Record)> {
    Ok((Terms::load(dir)?, Record::open(&dir.join("record"))?))
}

fn to_jsonl(record: &Record, terms: Terms, out: impl Write) -> io::Result<Reading> {
    let mut writer = jsonl::Writer::new(out, record.header(terms.model))?;
    let reading = record.each(|timed| writer.push(&timed.key_name(), &timed.op))?;
    if reading.gaps.is_empty() { writer.finish(terms.drained) } else { writer.leave_incomplete() }?;
    Ok(reading)
}

fn to_jepsen(record: &Record, terms: Terms, out: impl Write) -> io::Result<Reading> {
    let mut writer = edn::Writer::new(out, terms.model, terms.drained)?;
    let reading = by_earliest(record, |timed| writer.push(&timed.key_name(), &timed.op))?;
    if reading.gaps.is_empty() { writer.finish() } else { writer.leave_incomplete() }?;
    Ok(reading)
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
