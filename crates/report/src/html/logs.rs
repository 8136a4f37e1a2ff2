//! What the nodes logged. A log may be gigabytes, so only a little of it is ever read.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anstream::adapter::strip_str;
use askama::Template;
use askama::filters::HtmlSafe;
use history::{Moment, NodeId, Time};
use results::LogSpan;
use results::events::kind_of_line;
use verdict::RunDir;

use crate::html::source::Source;
use crate::html::words::{self, clip};

const LAST_LINES: usize = 12;
const LAST_BYTES: u64 = 16 << 10;
const LONGEST_LINE: usize = 240;
/// How common each kind of line is, is estimated from this many evenly spaced pieces of each log.
const SAMPLES: u64 = 32;
const SAMPLE_BYTES: u64 = 32 << 10;

pub struct Logs {
    folder: PathBuf,
    nodes: u16,
    log_spans: BTreeMap<NodeId, Vec<LogSpan>>,
    /// How many lines of each kind the samples of all the logs have, once that has been asked.
    frequencies: Option<HashMap<String, u64>>,
}

/// A line, and the time by which it had been written. So it never comes before the fault that caused it.
pub struct Line {
    pub node: NodeId,
    pub by: Time,
    pub text: String,
    /// The line's text with the variable parts masked.
    pub kind: String,
}

/// The last lines of a node's log, for a run that went wrong.
#[derive(Template)]
#[template(path = "log.html")]
pub struct Ending {
    node: NodeId,
    /// How many bytes come before the lines, and the lines. Or why there are none.
    lines: Result<(u64, Vec<String>), String>,
}

impl HtmlSafe for Ending {}

impl Logs {
    pub fn of(source: &Source) -> Logs {
        let (folder, nodes) =
            (RunDir::at(&source.folder).logs(), source.run().map_or(0, |run| run.result.run.nodes));
        Logs { folder, nodes, log_spans: BTreeMap::new(), frequencies: None }
    }

    pub fn ending(&self, node: NodeId) -> Ending {
        let last_lines = |file: File| {
            let length = file.metadata()?.len();
            let mut lines = read(&file, length.saturating_sub(LAST_BYTES)..length)?;
            lines.drain(..lines.len().saturating_sub(LAST_LINES));
            let skipped = lines.first().map_or(0, |&(offset, _)| offset);
            Ok((skipped, lines.iter().map(|(_, text)| clip(text, LONGEST_LINE)).collect()))
        };
        Ending {
            node,
            lines: self.open(node).and_then(last_lines).map_err(|error: io::Error| error.to_string()),
        }
    }

    /// What `node` logged in `stretch`. If that is over `max_bytes`, its two ends.
    pub fn during(
        &mut self,
        node: NodeId,
        stretch: &RangeInclusive<Moment>,
        max_bytes: u64,
    ) -> io::Result<Vec<Line>> {
        let file = self.open(node)?;
        if !self.log_spans.contains_key(&node) {
            self.log_spans.insert(node, LogSpan::all(&self.folder, node)?);
        }
        let log_spans = &self.log_spans[&node];
        let log_spans =
            &log_spans[log_spans.partition_point(|log_span| log_span.by.exact() < *stretch.start())..];
        let log_spans =
            &log_spans[..log_spans.partition_point(|log_span| log_span.after.exact() <= *stretch.end())];
        let Some((first, last)) = log_spans.first().zip(log_spans.last()) else { return Ok(Vec::new()) };

        let Range { start, end } = first.bytes.start..last.bytes.end;
        let lines = match end.saturating_sub(start) <= max_bytes {
            true => read(&file, start..end)?,
            false => {
                [read(&file, start..start + max_bytes / 2)?, read(&file, end - max_bytes / 2..end)?].concat()
            }
        };
        let line = |(offset, text): (u64, String)| {
            let log_span = log_spans.get(log_spans.partition_point(|log_span| log_span.bytes.end <= offset));
            Line {
                node,
                by: log_span.unwrap_or(last).by,
                kind: kind_of_line(&text),
                text: clip(&text, LONGEST_LINE),
            }
        };
        Ok(lines.into_iter().map(line).collect())
    }

    /// How many lines of this kind all the nodes logged in the whole run. Of long logs, in a sample.
    pub fn frequency(&mut self, kind: &str) -> u64 {
        if self.frequencies.is_none() {
            let mut frequencies = HashMap::new();
            let lines = (0..self.nodes).filter_map(|node| self.sample(NodeId(node)).ok()).flatten();
            lines.for_each(|(_, text)| *frequencies.entry(kind_of_line(&text)).or_default() += 1);
            self.frequencies = Some(frequencies);
        }
        self.frequencies.as_ref().and_then(|frequencies| frequencies.get(kind).copied()).unwrap_or(0)
    }

    fn sample(&self, node: NodeId) -> io::Result<Vec<(u64, String)>> {
        let file = self.open(node)?;
        let length = file.metadata()?.len();
        if length <= SAMPLES * SAMPLE_BYTES {
            return read(&file, 0..length);
        }
        let starts = (0..SAMPLES).map(|sample| length / SAMPLES * sample);
        Ok(starts
            .map(|start| read(&file, start..start + SAMPLE_BYTES))
            .collect::<io::Result<Vec<_>>>()?
            .concat())
    }

    fn open(&self, node: NodeId) -> io::Result<File> {
        results::open_log(&self.folder, node)
    }
}

/// The lines that begin within `bytes`, each with its offset. Half a line would look like a rare one.
fn read(file: &File, bytes: Range<u64>) -> io::Result<Vec<(u64, String)>> {
    let mut next = bytes.start.saturating_sub(1);
    let mut text = vec![0; bytes.end.saturating_sub(next) as usize];
    file.read_exact_at(&mut text, next)?;
    let place = |line: &[u8]| {
        next += line.len() as u64;
        (
            next - line.len() as u64,
            strip_str(&String::from_utf8_lossy(line)).to_string().trim_end().to_owned(),
        )
    };
    let lines = text.split_inclusive(|&byte| byte == b'\n').map(place);
    Ok(lines.filter(|(offset, text)| *offset >= bytes.start && !text.is_empty()).collect())
}
