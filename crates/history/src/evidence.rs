//! The evidence in a result folder: for each decided key, a legal order or a witness.
//!
//! `evidence/` holds JSON Lines files, directly or in a folder for each checker. Operations are named
//! as `[worker, seq]`, so the evidence holds for a history in any order and from any source. An order
//! may come in pieces, which are joined in the order of their files' paths and then of their lines. A
//! witness overrides any pieces that were written before the violation came to light.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::file::finish_line;
use crate::{Call, Error, Model, Op, OpId};

/// The name of the folder, within a result's.
pub const FOLDER: &str = "evidence";

/// What a run's keys were judged by. A history file says this for itself, and a record does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub model: Model,
    pub drained: bool,
}

impl Terms {
    const FILE: &str = "terms.json";

    pub fn save(&self, result: &Path) -> io::Result<()> {
        fs::create_dir_all(result.join(FOLDER))?;
        fs::write(result.join(FOLDER).join(Terms::FILE), serde_json::to_vec(self)?)
    }

    pub fn load(result: &Path) -> io::Result<Terms> {
        let path = result.join(FOLDER).join(Terms::FILE);
        let terms = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        terms.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }
}

/// The most operations on one line of an order.
const PIECE: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// The next operations of a legal order.
    Order(Vec<Name>),
    /// The pieces so far led nowhere, and the order begins again.
    Afresh,
    /// `writes` are those of the operations that it shows as a `write`, though they may be a `cas`.
    Witness { ops: Vec<Name>, writes: Vec<Name> },
}

/// An [`OpId`] in its short form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name(pub i64, pub u64);

impl From<OpId> for Name {
    fn from(id: OpId) -> Name {
        Name(id.worker, id.seq)
    }
}

/// Writes a legal order, or the next part of one. `order` indexes `ops`.
pub fn write_order(out: &mut impl Write, key: &str, ops: &[Op], order: &[u32]) -> io::Result<()> {
    write_ids(out, key, &order.iter().map(|&index| ops[index as usize].id).collect::<Vec<_>>())
}

pub fn write_ids(out: &mut impl Write, key: &str, order: &[OpId]) -> io::Result<()> {
    if order.is_empty() {
        return write(out, key, &Evidence::Order(Vec::new()));
    }
    let names = |piece: &[OpId]| piece.iter().map(|&id| id.into()).collect();
    order.chunks(PIECE).try_for_each(|piece| write(out, key, &Evidence::Order(names(piece))))
}

pub fn write_afresh(out: &mut impl Write, key: &str) -> io::Result<()> {
    write(out, key, &Evidence::Afresh)
}

pub fn write_witness(out: &mut impl Write, key: &str, witness: &[Op]) -> io::Result<()> {
    let ops = witness.iter().map(|op| op.id.into()).collect();
    let writes =
        witness.iter().filter(|op| matches!(op.call, Call::Write(_))).map(|op| op.id.into()).collect();
    write(out, key, &Evidence::Witness { ops, writes })
}

fn write(out: &mut impl Write, key: &str, evidence: &Evidence) -> io::Result<()> {
    serde_json::to_writer(&mut *out, &(key, evidence))?;
    out.write_all(b"\n")
}

/// The evidence files of a result folder, in order. A folder with no `evidence/` has none.
pub fn files(result: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = list(&result.join(FOLDER))?;
    for checker in paths.clone() {
        paths.extend(list(&checker)?);
    }
    paths.retain(|path| path.is_file() && path.extension().is_some_and(|extension| extension == "jsonl"));
    paths.sort();
    Ok(paths)
}

fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    if folder.is_dir() {
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
    } else {
        Ok(Vec::new())
    }
}

/// Hands each line of one evidence file to `sink`, with its key.
pub fn read(path: &Path, mut sink: impl FnMut(&str, Evidence) -> io::Result<()>) -> Result<(), Error> {
    let mut input = BufReader::new(File::open(path)?);
    let (mut text, mut line) = (Vec::new(), 0);
    while !input.fill_buf()?.is_empty() {
        text.clear();
        line += 1;
        finish_line(&mut input, &mut text, line)?;
        let (key, evidence): (String, Evidence) = serde_json::from_slice(&text).map_err(|error| {
            Error::at(line, format!("this is not evidence ({error}); check the history again"))
        })?;
        sink(&key, evidence)?;
    }
    Ok(())
}
