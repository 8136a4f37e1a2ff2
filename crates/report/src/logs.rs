//! What the nodes were saying at the time. A log may be gigabytes, so only a little of it is ever read.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use agent::Passage;
use anstream::adapter::strip_str;
use askama::Template;
use askama::filters::HtmlSafe;
use dossier::Dossier;
use history::{Moment, NodeId};

use crate::faults::Bands;
use crate::sighting::Sighting;
use crate::source::Source;
use crate::words::{self, clip};

const MOST_NODES: usize = 5;
/// From each end of a stretch.
const LINES: usize = 12;
const BYTES: u64 = 16 << 10;
const LONGEST_LINE: usize = 240;
/// What led up to a witness tells more than what followed it.
const BEFORE_NS: i128 = 1_000_000_000;
const AFTER_NS: i128 = 100_000_000;

pub struct Logs<'a> {
    source: &'a Source,
    folder: PathBuf,
    passages: BTreeMap<NodeId, Vec<Passage>>,
}

#[derive(Template)]
#[template(path = "log.html")]
pub struct Excerpt {
    open: bool,
    node: NodeId,
    /// Why this node matters.
    part: &'static str,
    /// Or why there are none.
    lines: Result<Vec<Line>, String>,
}

impl HtmlSafe for Excerpt {}

enum Line {
    Text { offset: u64, time: String, text: String },
    Skipped(Range<u64>),
}

impl<'a> Logs<'a> {
    pub fn of(source: &'a Source) -> Logs<'a> {
        Logs { source, folder: Dossier::at(&source.folder).logs(), passages: BTreeMap::new() }
    }

    /// From the nodes that answered, the last first, and then from the victims of the suspected fault.
    pub fn around(&mut self, sighting: &Sighting, bands: &Bands) -> Vec<Excerpt> {
        if self.source.run().is_none() || !self.folder.is_dir() {
            return Vec::new();
        }
        let asked = sighting.ops.iter().rev().filter_map(|op| Some((op.node?, "was asked")));
        let suspect = sighting.suspect(bands);
        let victims = suspect.into_iter().flat_map(|band| band.injection.nodes());
        let mut nodes: Vec<(NodeId, &str)> = Vec::new();
        for (node, part) in asked.chain(victims.map(|node| (node, "suffered the fault"))) {
            if nodes.len() < MOST_NODES && nodes.iter().all(|&(other, _)| other != node) {
                nodes.push((node, part));
            }
        }
        let (from, until) = sighting.stretch().into_inner();
        // A witness may begin long before the fault, and only the ends of a stretch are quoted.
        let from = suspect.map_or(from, |band| band.from.max(from));
        let stretch = Moment(from.0 - BEFORE_NS)..=Moment(until.0 + AFTER_NS);
        nodes.into_iter().map(|(node, part)| Excerpt::of(node, part, self.during(node, &stretch))).collect()
    }

    /// A node's last words, for a run that went wrong.
    pub fn ending(&self, node: NodeId) -> Excerpt {
        let read = |file: File| tail(&file, 0..file.metadata()?.len());
        Excerpt { open: node == NodeId(0), ..Excerpt::of(node, "", self.open(node).and_then(read)) }
    }

    fn during(&mut self, node: NodeId, stretch: &RangeInclusive<Moment>) -> io::Result<Vec<Line>> {
        let file = self.open(node)?;
        if !self.passages.contains_key(&node) {
            self.passages.insert(node, Passage::all(&self.folder, node)?);
        }
        let passages = &self.passages[&node];
        let passages = &passages[passages.partition_point(|passage| passage.by.exact() < *stretch.start())..];
        let passages =
            &passages[..passages.partition_point(|passage| passage.after.exact() <= *stretch.end())];
        let Some((first, last)) = passages.first().zip(passages.last()) else { return Ok(Vec::new()) };

        let (mut lines, mut dated) = (both_ends(&file, first.bytes.start..last.bytes.end)?, None);
        for line in &mut lines {
            let Line::Text { offset, time, .. } = line else { continue };
            let passage = passages.get(passages.partition_point(|passage| passage.bytes.end <= *offset));
            if let Some((run, passage)) = self.source.run().zip(passage).filter(|_| passage != dated) {
                *time = run.clock(passage.after);
            }
            dated = passage;
        }
        Ok(lines)
    }

    fn open(&self, node: NodeId) -> io::Result<File> {
        File::open(self.folder.join(format!("{node}.log")))
    }
}

impl Excerpt {
    fn of(node: NodeId, part: &'static str, lines: io::Result<Vec<Line>>) -> Excerpt {
        Excerpt { open: false, node, part, lines: lines.map_err(|error| error.to_string()) }
    }
}

fn both_ends(file: &File, bytes: Range<u64>) -> io::Result<Vec<Line>> {
    let mut lines = read(file, bytes.start..bytes.end.min(bytes.start + BYTES))?;
    lines.truncate(LINES);
    let rest = lines.last().map_or(bytes.end, |(line, _)| line.end)..bytes.end;
    Ok(lines.into_iter().map(Line::of).chain(tail(file, rest)?).collect())
}

fn tail(file: &File, bytes: Range<u64>) -> io::Result<Vec<Line>> {
    let mut lines = read(file, bytes.start.max(bytes.end.saturating_sub(BYTES))..bytes.end)?;
    lines.drain(..lines.len().saturating_sub(LINES));
    let skipped = lines.first().map(|(line, _)| bytes.start..line.start).filter(|bytes| !bytes.is_empty());
    Ok(skipped.map(Line::Skipped).into_iter().chain(lines.into_iter().map(Line::of)).collect())
}

/// Each line, and where it lies.
fn read(file: &File, bytes: Range<u64>) -> io::Result<Vec<(Range<u64>, String)>> {
    let mut text = vec![0; bytes.end.saturating_sub(bytes.start) as usize];
    file.read_exact_at(&mut text, bytes.start)?;
    let mut next = bytes.start;
    let place = |line: &[u8]| {
        let start = next;
        next += line.len() as u64;
        (start..next, String::from_utf8_lossy(line).into_owned())
    };
    Ok(text.split_inclusive(|&byte| byte == b'\n').map(place).collect())
}

impl Line {
    fn of((bytes, text): (Range<u64>, String)) -> Line {
        let text = clip(strip_str(&text).to_string().trim_end(), LONGEST_LINE);
        Line::Text { offset: bytes.start, time: String::new(), text }
    }
}
