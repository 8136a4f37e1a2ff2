//! Names a store's requests to its disk, as events.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use disk_model::Event;

use super::{mask, matches};

/// Some programs make random names from letters alone. Once a directory has had this many names, only their
/// extensions count.
const MAX_NAMES: usize = 24;
const MAX_EXTENSION: usize = 4;
const MAX_DIRECTORIES: usize = 512;
const MAX_RECENT: usize = 8;

#[derive(Default)]
pub struct Namer {
    /// The masked names that have been seen in each masked directory.
    names: HashMap<String, HashSet<String>>,
    /// The last distinct requests, by verb and paths. Most requests repeat one of them.
    recent: VecDeque<(String, Vec<String>, Arc<Event>)>,
}

impl Namer {
    /// The event of a request such as `rename`. Paths are from the disk's root, so `/data/log` is `data/log`.
    pub fn event(&mut self, verb: &str, paths: &[String]) -> Arc<Event> {
        if let Some((.., event)) = self.recent.iter().find(|(known, of, _)| known == verb && of == paths) {
            return event.clone();
        }
        let (mut kind, mut text) = (verb.to_owned(), verb.to_owned());
        for path in paths.iter().map(|path| as_the_store_sees(path)) {
            kind.extend([" ", &self.mask(&path)]);
            text.extend([" ", &path]);
        }
        let event = Arc::new(Event { kind, text });
        self.recent.push_front((verb.to_owned(), paths.to_vec(), event.clone()));
        self.recent.truncate(MAX_RECENT);
        event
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

/// Whether one of `patterns` matches the event's kind, or its whole masked text, which keeps rare names.
pub fn is_named_by(patterns: &[String], event: &Event) -> bool {
    let whole = mask(&event.text);
    patterns.iter().any(|pattern| matches(pattern, &event.kind) || matches(pattern, &whole))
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
