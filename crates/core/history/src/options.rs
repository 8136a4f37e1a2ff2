//! What a user says about a history file that the file does not say itself.
//!
//! A result folder keeps these beside its evidence, so that `faultline-verify` reads the file as the check did.

use std::path::Path;
use std::str::FromStr;
use std::{fmt, io};

use serde::de::value::{Error as NameError, StrDeserializer};
use serde::{Deserialize, Serialize};

use crate::evidence::{self, CheckSettings};
use crate::{Draft, Model, Value};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// If the file's operations are those of this model, its settings replace the file's own. A result folder has
    /// it in its [`CheckSettings`].
    #[serde(skip)]
    pub settings: Option<Model>,
    pub model: Option<Shape>,
    pub initial: Option<Initial>,
    /// Fields of an operation that don't change its meaning.
    pub ignored_fields: Vec<String>,
    /// Whether Jepsen's sets, counters and banks must be linearizable, which their workloads don't promise.
    pub linearizable: bool,
}

/// A model as another tool's file has it. Each is expressed in the operations of one of Faultline's [`Model`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    #[serde(alias = "cas-register")]
    Register,
    Append,
    #[serde(alias = "list-append", alias = "rw-register", alias = "long-fork")]
    Transaction,
    FifoQueue,
    UnorderedQueue,
    #[serde(alias = "total-queue")]
    AtLeastOnceQueue,
    Mutex,
    /// Porcupine's strings, with `get`, `put` and `append`.
    Kv,
    #[serde(alias = "kafka")]
    Log,
    #[serde(alias = "set-full", alias = "g-set", alias = "broadcast")]
    Set,
    #[serde(alias = "g-counter", alias = "pn-counter")]
    Counter,
    UniqueIds,
    Bank,
    BankWithOverdrafts,
}

/// What every register holds at first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Initial {
    pub value: Option<Value>,
}

impl Options {
    const FILE: &str = "options.json";

    pub fn save(&self, result: &Path) -> io::Result<()> {
        Draft::replace(&result.join(evidence::FOLDER).join(Options::FILE), &serde_json::to_vec(self)?)
    }

    /// The options of a result folder. One from before there were any has no such file.
    pub fn load(result: &Path) -> io::Result<Options> {
        let path = result.join(evidence::FOLDER).join(Options::FILE);
        let options = match crate::read_in(result, Path::new(evidence::FOLDER).join(Options::FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Options::default()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let options =
            options.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))?;
        Ok(Options { settings: CheckSettings::load(result).ok().map(|settings| settings.model), ..options })
    }

    /// The flags of `faultline check` that give the model and the first value.
    pub fn flags(&self) -> String {
        let model = self.model.map(|shape| format!("--model {shape}"));
        let initial = self.initial.as_ref().map(|initial| format!("--initial {initial}"));
        model.into_iter().chain(initial).collect::<Vec<_>>().join(" ")
    }

    pub(crate) fn initial_value(&self) -> Option<&Value> {
        self.initial.as_ref()?.value.as_ref()
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Shape {
    type Err = NameError;

    fn from_str(name: &str) -> Result<Shape, NameError> {
        Shape::deserialize(StrDeserializer::new(name))
    }
}

impl fmt::Display for Initial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.value {
            Some(value) => value.fmt(f),
            None => f.write_str("nil"),
        }
    }
}

impl FromStr for Initial {
    type Err = &'static str;

    /// `nil`, or a value in JSON. Any other text is a string, since a shell removes quotes.
    fn from_str(text: &str) -> Result<Initial, Self::Err> {
        let value = match (text, serde_json::from_str::<serde_json::Value>(text)) {
            ("nil", _) => None,
            (_, Ok(json)) => serde_json::from_value(json).map_err(|_| "give an integer, a string or nil")?,
            (_, Err(_)) => Some(text.into()),
        };
        Ok(Initial { value })
    }
}
