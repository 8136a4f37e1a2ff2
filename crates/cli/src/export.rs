//! `faultline export`: a run's history, for other tools.

use std::fs::File;
use std::io::{self, BufWriter};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use history::{Draft, count};
use report::export::Source;
use verdict::Verdict;

use crate::exit::usage;
use crate::output::{Output, say};

#[derive(clap::Args)]
pub struct Arguments {
    /// A run's folder.
    dir: PathBuf,

    /// The format to write.
    #[arg(long, value_name = "FORMAT")]
    to: Format,

    /// The file to write. An earlier one is replaced only once the export is complete.
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// Faultline's JSON Lines.
    Jsonl,
    /// Jepsen's EDN, with [key value] pairs, in order of the widened times.
    Jepsen,
    /// A table with a row for each operation, for DuckDB and the like.
    Parquet,
}

const WIDENED: &str =
    "note: a clock of the tester's broke the drift limit, so operations are widened to their causal bounds\n";

/// Exits with 4 if the record has a gap. The file then reads as incomplete too.
pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let Arguments { dir, to, out } = arguments;
    let source = Source::open(&dir).map_err(|error| {
        usage(format!("can't read {}: {error}; give the folder of a finished run", dir.display()))
    })?;
    if let Format::Jepsen = to {
        source.check_fits_jepsen().map_err(usage)?;
    }
    let unwritable =
        |error| usage(format!("can't write {}: {error}; give --out another path", out.display()));
    let write = |file: &File| match to {
        Format::Jsonl => source.to_jsonl(BufWriter::new(file)),
        Format::Jepsen => source.to_jepsen(BufWriter::new(file)),
        Format::Parquet => source.to_parquet(BufWriter::new(file)),
    };
    let stdout = stdout_at(&out);
    let reading = if let Some(stdout) = &stdout {
        write(stdout)
    } else if is_written_in_place(&out) {
        write(&File::options().append(true).open(&out).map_err(unwritable)?)
    } else {
        let draft = Draft::of(&out).map_err(unwritable)?;
        write(draft.file()).and_then(|reading| draft.commit().map(|()| reading))
    };
    let reading = reading.with_context(|| format!("could not write {}", out.display()))?;

    let gaps: Vec<&str> = reading.gaps.iter().map(|gap| gap.what.as_str()).collect();
    let summary = || {
        let gaps: String = gaps.iter().map(|gap| format!("incomplete: {gap}\n")).collect();
        let widened = if source.is_widened() { WIDENED } else { "" };
        format!("wrote {} to {}\n{widened}{gaps}", count(reading.recorded, "operation"), out.display())
    };
    let result =
        serde_json::json!({"out": out.to_string_lossy(), "operations": reading.recorded, "gaps": gaps});
    match stdout {
        Some(_) => say!("{}", summary().trim_end()),
        None => output.print(&result, summary)?,
    }
    Ok(if gaps.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(Verdict::Incomplete.exit_code()) })
}

/// A pipe, a device or one of the command's own descriptors can't be replaced by a rename. Nor can a folder.
fn is_written_in_place(out: &Path) -> bool {
    let descriptors = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self/fd"];
    descriptors.iter().any(|prefix| out.starts_with(prefix))
        || out.symlink_metadata().is_ok_and(|found| !found.is_file() && !found.is_symlink())
}

/// This command's stdout, if the export is to be written there. Nothing else may then be, since it would spoil the export.
fn stdout_at(out: &Path) -> Option<File> {
    let stdout = File::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
    let (own, named) = (stdout.metadata().ok()?, out.metadata().ok()?);
    let is_same = (own.dev(), own.ino()) == (named.dev(), named.ino());
    (is_same && is_written_in_place(out)).then_some(stdout)
}
