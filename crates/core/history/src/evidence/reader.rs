//! Reading evidence, in either format.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use super::block::{Context, MAGIC};
use super::{Evidence, JSON_LINES, Key, has_extension};
use crate::Error;
use crate::file::finish_line;

/// The entries of one file, in order. Entries after an error are meaningless.
pub struct Reader<R = BufReader<File>> {
    input: R,
    is_json_lines: bool,
    /// The current line or block, and how many of them have been read.
    buffer: Vec<u8>,
    count: u64,
    /// How much of the current block has been decoded.
    decoded: usize,
    context: Context,
}

impl Reader {
    /// Opens one of the [`files`](super::files) of `result`.
    pub fn open(result: &Path, path: &Path) -> io::Result<Reader> {
        let relative = path.strip_prefix(result).map_err(io::Error::other)?;
        let input = BufReader::new(crate::open_in(result, relative)?);
        Ok(Reader { is_json_lines: has_extension(path, JSON_LINES), ..Reader::binary(input) })
    }
}

impl<R: BufRead> Reader<R> {
    pub fn binary(input: R) -> Reader<R> {
        Reader {
            input,
            is_json_lines: false,
            buffer: Vec::new(),
            count: 0,
            decoded: 0,
            context: Context::default(),
        }
    }

    fn entry(&mut self) -> Result<Option<(Key, Evidence)>, Error> {
        if self.decoded == self.buffer.len() {
            if self.input.fill_buf()?.is_empty() {
                return Ok(None);
            }
            self.buffer.clear();
            self.count += 1;
            if self.is_json_lines {
                return self.line().map(Some);
            }
            self.read_block()?;
        }
        let mut rest = &self.buffer[self.decoded..];
        let entry = self.context.decode(&mut rest).map_err(|error| self.damaged(error))?;
        self.decoded = self.buffer.len() - rest.len();
        Ok(Some(entry))
    }

    fn line(&mut self) -> Result<(Key, Evidence), Error> {
        let read = finish_line(&mut self.input, &mut self.buffer, self.count);
        self.decoded = self.buffer.len();
        read?;
        let (key, evidence): (String, Evidence) = serde_json::from_slice(&self.buffer).map_err(|error| {
            Error::at(self.count, format!("this is not evidence ({error}); check the history again"))
        })?;
        Ok((key.as_str().into(), evidence))
    }

    fn read_block(&mut self) -> io::Result<()> {
        (self.decoded, self.context) = (0, Context::default());
        let mut header = [[0; 4]; 2];
        self.input.read_exact(header.as_flattened_mut()).map_err(|error| self.damaged(error))?;
        if header[0] != MAGIC {
            return Err(self.damaged("the block's header is not that of this version"));
        }
        let length = u32::from_le_bytes(header[1]);
        if self.input.by_ref().take(length.into()).read_to_end(&mut self.buffer)? < length as usize {
            return Err(self.damaged("the block is truncated"));
        }
        Ok(())
    }

    fn damaged(&self, why: impl std::fmt::Display) -> io::Error {
        io::Error::other(format!("block {} is not evidence ({why}); check the history again", self.count))
    }
}

impl<R: BufRead> Iterator for Reader<R> {
    type Item = Result<(Key, Evidence), Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.entry().transpose()
    }
}
