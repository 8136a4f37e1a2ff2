//! Converts a FUSE request into an event: its sender and its name.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use crate::events::mask;

/// A file in the disk's root, for init to see whether faults are in force.
pub const PROBE: &str = "probe";

/// Some programs make random names from letters alone. Once a directory has had this many names, only their
/// extensions count.
const MAX_NAMES: usize = 24;
const MAX_EXTENSION: usize = 4;
const MAX_DIRECTORIES: usize = 512;
const MAX_RECENT: usize = 8;

pub enum Operation {
    Store(Arc<Event>),
    /// Init's own work, which no fault or trigger touches.
    Init,
    /// Init's request on the [`PROBE`]. Injected errors and a full disk affect it, but it does not count as
    /// the store's.
    Probe,
}

impl Operation {
    /// The store's `sync` or `syncfs`, which comes through init.
    pub fn sync_all() -> Operation {
        Operation::Store(Arc::new(Event { kind: "sync".into(), text: "sync".into() }))
    }
}

pub struct Event {
    pub kind: String,
    /// The event's text, with nothing masked.
    pub text: String,
}

#[derive(Default)]
pub struct Namer {
    /// The masked names that have been seen in each masked directory.
    names: HashMap<String, HashSet<String>>,
    /// The last distinct requests, by verb and paths. Most requests repeat one of them.
    recent: VecDeque<(String, Vec<String>, Arc<Event>)>,
}

impl Namer {
    /// `thread` is numbered as in the node. Paths are from the disk's root.
    pub fn operation(&mut self, thread: u32, verb: &str, paths: &[String]) -> Operation {
        if thread == 1 {
            return if paths == [PROBE] { Operation::Probe } else { Operation::Init };
        }
        if let Some((.., event)) = self.recent.iter().find(|(known, of, _)| known == verb && of == paths) {
            return Operation::Store(event.clone());
        }
        let (mut kind, mut text) = (verb.to_owned(), verb.to_owned());
        for path in paths.iter().map(|path| as_the_store_sees(path)) {
            kind.extend([" ", &self.mask(&path)]);
            text.extend([" ", &path]);
        }
        let event = Arc::new(Event { kind, text });
        self.recent.push_front((verb.to_owned(), paths.to_vec(), event.clone()));
        self.recent.truncate(MAX_RECENT);
        Operation::Store(event)
    }

    fn mask(&mut self, path: &str) -> String {
        let mut masked = String::new();
        for part in path.split_inclusive('/') {
            let (name, slash) = part.split_at(part.trim_end_matches('/').len());
            let name = self.admit(&masked, mask(name));
            masked.extend([&name, slash]);
        }
        masked
    }

    fn admit(&mut self, directory: &str, name: String) -> String {
        if !self.names.contains_key(directory) && self.names.len() < MAX_DIRECTORIES {
            self.names.insert(directory.to_owned(), HashSet::new());
        }
        match self.names.get_mut(directory) {
            Some(names) if names.contains(&name) => name,
            Some(names) if names.len() < MAX_NAMES => {
                names.insert(name.clone());
                name
            }
            _ => match name.rsplit_once('.') {
                Some((_, extension)) if extension.len() <= MAX_EXTENSION => format!("#.{extension}"),
                _ => "#".to_owned(),
            },
        }
    }
}

/// Relative to `/data`, the store's working directory, or else absolute.
fn as_the_store_sees(path: &str) -> String {
    match path.split_once('/').unwrap_or((path, "")) {
        ("data", "") => ".".to_owned(),
        ("data", rest) => rest.to_owned(),
        ("shm", _) => format!("/dev/{path}"),
        _ => format!("/{path}"),
    }
}
