//! The history that a result folder holds: a copy of the file that was checked, or a run's record.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, bail};
use history::evidence::Terms;
use history::{Format, Header, Op};
use record::Record;

pub struct Source {
    pub header: Header,
    pub drained: bool,
    pub gaps: Vec<String>,
}

/// Hands every operation to `sink`, with its key.
pub fn read(dir: &Path, mut sink: impl FnMut(&str, &Op) -> io::Result<()>) -> anyhow::Result<Source> {
    if dir.join(Record::FOLDER).is_dir() {
        let terms = Terms::load(dir)?;
        let record = Record::open(&dir.join(Record::FOLDER))?;
        let reading = record.each(|timed| sink(&timed.key_name(), &timed.op))?;
        let gaps = reading.gaps.into_iter().map(|gap| gap.what).collect();
        return Ok(Source { header: record.header(terms.model), drained: terms.drained, gaps });
    }
    for path in [Format::JsonLines, Format::Jepsen].map(|format| dir.join(format.file_name())) {
        if path.is_file() {
            let summary = history::read(File::open(&path)?, |entry| sink(entry.key, entry.op));
            let summary = summary.with_context(|| path.display().to_string())?;
            return Ok(Source { header: summary.header, drained: summary.drained, gaps: summary.gaps });
        }
    }
    bail!("{} holds no history; give a run's folder, or one made by `faultline check --out`", dir.display())
}
