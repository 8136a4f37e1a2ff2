//! Faultline's history format: a header, one JSON object a line, and a trailer that counts them.
//!
//! A line can be parsed knowing only the header, so blocks of lines are parsed and packed on all cores.
//! What depends on the other lines is then settled on one, in the file's order, so that the error reported
//! is always the first. That core also reads ahead, while the others parse.

mod envelope;
mod field;
mod line;
mod quote;
mod scan;
mod seen_ops;
mod word;
mod write;

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use rayon::prelude::*;

use self::envelope::Trailer;
use self::field::BadLine;
use self::line::{Block, Line, Parser};
use self::seen_ops::SeenOps;
use crate::file::finish_line;
use crate::groups::PackedItem;
use crate::{Error, Format, Header, Model, Summary, count};

pub use line::parse_object;
pub use quote::quote;
pub use write::{Writer, object};

/// Small enough to stay in a core's cache along with what is parsed from it.
const BLOCK: u64 = 256 << 10;

/// Takes the next operations, and the numbers of their lines.
type Sink<'a> = &'a mut dyn FnMut(&[PackedItem], &[u64]) -> io::Result<()>;

/// The header alone, or `None` if the file ends within it.
pub fn read_header(input: impl Read) -> Result<Option<Header>, Error> {
    Reading::default().header(&mut BufReader::new(input))
}

pub(crate) fn read(input: impl Read, sink: Sink) -> Result<Summary, Error> {
    let mut input = BufReader::new(input);
    let mut reading = Reading::default();
    let Some(header) = reading.header(&mut input)? else {
        return reading.finish(Header { model: Model::Register, hosts: None });
    };
    let parser = Parser::new(&header);
    let mut lines_read = reading.line;
    let mut read_ahead = || {
        let blocks = std::iter::from_fn(|| read_block(&mut input, &mut lines_read).transpose());
        blocks.take(rayon::current_num_threads()).collect::<Result<Vec<_>, _>>()
    };
    let (mut unparsed, mut parsed) = (read_ahead(), Vec::new());
    while let Ok(blocks @ [_, ..]) = unparsed.as_deref() {
        let earlier = std::mem::take(&mut parsed);
        unparsed = rayon::in_place_scope(|scope| {
            scope.spawn(|_| parsed = blocks.par_iter().map(|block| parser.block(block)).collect());
            reading.accept_all(earlier, sink).map(|()| read_ahead())
        })?;
    }
    reading.accept_all(parsed, sink)?;
    unparsed?;
    reading.finish(header.clone())
}

/// The next whole lines, unless the file is over.
fn read_block(input: &mut impl BufRead, lines_read: &mut u64) -> Result<Option<Vec<u8>>, Error> {
    if input.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut block = Vec::with_capacity(BLOCK as usize + 1024);
    input.take(BLOCK).read_to_end(&mut block)?;
    *lines_read += memchr::memchr_iter(b'\n', &block).count() as u64 + 1;
    finish_line(input, &mut block, *lines_read)?;
    Ok(Some(block))
}

/// The state after the lines read so far.
#[derive(Default)]
struct Reading {
    line: u64,
    seen_ops: SeenOps,
    trailer: Option<Trailer>,
    /// A line that stops short. It is a gap if it is the last, and malformed if not.
    cut_off: Option<u64>,
    /// The first operation with no start or no outcome, and how many there are.
    partial: Option<(u64, u64)>,
}

impl Reading {
    /// Reads the header. `None` if the file ends within it.
    fn header(&mut self, input: &mut impl BufRead) -> Result<Option<Header>, Error> {
        let mut text = Vec::new();
        while text.trim_ascii().is_empty() && !input.fill_buf()?.is_empty() {
            text.clear();
            self.line += 1;
            finish_line(input, &mut text, self.line)?;
        }
        match envelope::header(&text) {
            Ok(header) => Ok(Some(header)),
            Err(BadLine::CutOff) if input.fill_buf()?.is_empty() => {
                self.cut_off = Some(self.line);
                Ok(None)
            }
            Err(bad) => Err(Error::at(self.line.max(1), format!("{bad}; {}", envelope::HEADER_REMEDY))),
        }
    }

    fn accept_all(&mut self, blocks: Vec<Block>, sink: Sink) -> Result<(), Error> {
        let most = blocks.iter().map(|block| block.lines.len()).sum();
        let (mut items, mut numbers) = (Vec::with_capacity(most), Vec::with_capacity(most));
        let accepted = blocks.iter().try_for_each(|Block { lines, packed_items }| {
            let mut keep = |number, op| {
                items.push(PackedItem(&packed_items[op]));
                numbers.push(number);
            };
            lines.iter().try_for_each(|line| self.accept(line, &mut keep))
        });
        sink(&items, &numbers)?;
        accepted
    }

    fn accept(
        &mut self,
        parsed: &Result<Line<Range<usize>>, BadLine>,
        keep: impl FnOnce(u64, Range<usize>),
    ) -> Result<(), Error> {
        self.line += 1;
        let line = self.line;
        match (parsed, self.cut_off) {
            (Ok(Line::Blank), _) => {}
            (_, Some(earlier)) => {
                return Err(Error::at(earlier, format!("{}; complete it, on one line", BadLine::CutOff)));
            }
            _ if self.trailer.is_some() => {
                return Err(Error::at(line, "this comes after the trailer; make the trailer the last line"));
            }
            (Ok(Line::Op { id, op, whole }), _) => {
                self.seen_ops.add(*id, line)?;
                if !whole {
                    self.partial.get_or_insert((line, 0)).1 += 1;
                }
                keep(line, op.clone());
            }
            (Ok(Line::Trailer(trailer)), _) => self.trailer = Some(Trailer::clone(trailer)),
            (Err(BadLine::CutOff), _) => self.cut_off = Some(line),
            (Err(bad), _) => return Err(Error::at(line, bad.to_string())),
        }
        Ok(())
    }

    fn finish(self, header: Header) -> Result<Summary, Error> {
        let mut gaps = Vec::new();
        gaps.extend(self.cut_off.map(|line| format!("line {line}, the last, is cut off")));
        gaps.extend(match &self.trailer {
            Some(trailer) => self.seen_ops.missing(&trailer.issued)?,
            None => Some("there is no trailer to say how many operations were issued".to_owned()),
        });
        gaps.extend(self.partial.map(|(line, number)| {
            format!("{} with no start or no outcome, the first on line {line}", count(number, "operation"))
        }));
        let envelope::Trailer { drained, drained_at, invalid, .. } = self.trailer.unwrap_or_default();
        Ok(Summary {
            format: Format::JsonLines,
            header,
            drained,
            last_drains: if gaps.is_empty() { drained_at } else { Default::default() },
            gaps,
            caveats: crate::Caveats { untested: invalid, ..Default::default() },
        })
    }
}
