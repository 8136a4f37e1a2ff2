//! The evidence in a result folder: for each decided key, a legal order or a witness.
//!
//! `evidence/` holds the files, directly or in a folder for each checker. Operations are named by worker
//! and sequence number, so the evidence holds for a history in any order and from any source. An order
//! may come in pieces, which are joined in the order of their files' paths and then of their entries. A
//! witness overrides any pieces that were written before the violation was found.
//!
//! A [`Writer`] makes binary files. A [`Reader`] also reads the JSON Lines files of earlier versions.

mod block;
mod reader;
mod writer;

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};

pub use self::reader::Reader;
pub use self::writer::Writer;
use crate::{Draft, Model, OpId};

/// The extensions of the two formats.
const BINARY: &str = "bin";
const JSON_LINES: &str = "jsonl";

/// The name of the folder, within a result's.
pub const FOLDER: &str = "evidence";

/// The settings with which a run's keys were checked. A history file includes them, and a record does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckSettings {
    pub model: Model,
    pub drained: bool,
}

/// What the file of [`CheckSettings`] holds.
#[derive(Serialize, Deserialize)]
struct Terms {
    #[serde(flatten)]
    settings: CheckSettings,
    /// Absent if the build that wrote it could leave a witness with operations to spare.
    #[serde(default)]
    minimal_witnesses: bool,
    /// Absent if the build that wrote it left minimality to the checker.
    #[serde(default)]
    minimized_by_verifier: bool,
}

impl Terms {
    fn load(result: &Path) -> io::Result<Terms> {
        let path = result.join(FOLDER).join(CheckSettings::FILE);
        let terms = crate::read_in(result, Path::new(FOLDER).join(CheckSettings::FILE))
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        terms.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }
}

/// What a result folder promises about the length of its witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Minimality {
    Unpromised,
    /// The checker minimized them. Those of a bank, a counter or a run with suspect clocks may have operations to spare.
    ByChecker,
    ByVerifier,
}

impl Minimality {
    pub fn of(result: &Path) -> Minimality {
        match Terms::load(result) {
            Ok(Terms { minimized_by_verifier: true, .. }) => Minimality::ByVerifier,
            Ok(Terms { minimal_witnesses: true, .. }) => Minimality::ByChecker,
            _ => Minimality::Unpromised,
        }
    }
}

impl CheckSettings {
    const FILE: &str = "terms.json";

    pub fn save(&self, result: &Path) -> io::Result<()> {
        fs::create_dir_all(result.join(FOLDER))?;
        let terms = Terms { settings: *self, minimal_witnesses: true, minimized_by_verifier: true };
        Draft::replace(&result.join(FOLDER).join(CheckSettings::FILE), &serde_json::to_vec(&terms)?)
    }

    pub fn load(result: &Path) -> io::Result<CheckSettings> {
        Terms::load(result).map(|terms| terms.settings)
    }
}

/// A key's name. Those of a run, `k0`, `k1` and so on, are held as numbers, which take less space.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Key {
    Numbered(u64),
    Named(String),
}

impl From<u64> for Key {
    fn from(number: u64) -> Key {
        Key::Numbered(number)
    }
}

impl From<&str> for Key {
    fn from(name: &str) -> Key {
        // `k07` and `k+7` are other keys than `k7`.
        let digits =
            name.strip_prefix('k').filter(|digits| *digits == "0" || !digits.starts_with(['0', '+']));
        digits
            .and_then(|digits| digits.parse().ok())
            .map_or_else(|| Key::Named(name.to_owned()), Key::Numbered)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Numbered(number) => write!(f, "k{number}"),
            Key::Named(name) => f.write_str(name),
        }
    }
}

/// One entry of a file. The binary format numbers the variants, so add new ones at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// The next operations of a legal order.
    Order(Vec<Name>),
    /// Discard the earlier pieces: the order begins again.
    Afresh,
    /// A witness. `writes` lists the operations that it shows as a `write`, though they may be a `cas`.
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

/// The evidence files of a result folder, in order. A folder with no `evidence/` has none.
pub fn files(result: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = list(&result.join(FOLDER))?;
    for checker in paths.clone() {
        paths.extend(list(&checker)?);
    }
    paths.retain(|path| path.is_file() && (has_extension(path, BINARY) || has_extension(path, JSON_LINES)));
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

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|found| found == extension)
}
