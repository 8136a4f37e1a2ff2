//! Keeps the store's [exits](node_model::exits) in a file too, since init may be killed before the nemesis has asked for them.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use node_model::exits::Exits;

use super::log;
use crate::Exit;

/// Whatever stops an agent may stop its stores too. So an orderly exit is saved only if init outlives it by this long.
const SHUTDOWN_TIME: Duration = Duration::from_secs(1);

pub struct SavedExits {
    pub noted: Exits,
    /// The id of each exit that has yet to be saved, and when that is due.
    unsaved: Vec<(u64, Instant)>,
    file: File,
    /// Is sent a datagram after each exit that is saved.
    announcements: Option<UnixDatagram>,
}

impl SavedExits {
    /// Continues from the exits that the node's earlier incarnations saved at `path`.
    pub fn at(path: &Path) -> Result<SavedExits> {
        let mut options = File::options();
        options.read(true).append(true).create(true).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(path).with_context(|| format!("cannot write {}", path.display()))?;
        let mut noted = Exits::default();
        for line in BufReader::new(&file).split(b'\n') {
            let Ok((exit, time)) = serde_json::from_slice::<(Exit, SystemTime)>(&line?) else { continue };
            noted.note_alone(Exit { age: time.elapsed().unwrap_or_default(), ..exit }, Instant::now());
        }
        Ok(SavedExits { noted, unsaved: Vec::new(), file, announcements: None })
    }

    pub fn announced_on(self, socket: UnixDatagram) -> SavedExits {
        SavedExits { announcements: Some(socket), ..self }
    }

    /// `note` is one of the methods of [`Exits`] that note an exit. Returns the exit's id.
    pub fn note(&mut self, note: fn(&mut Exits, Exit, Instant) -> u64, exit: Exit) -> u64 {
        let now = Instant::now();
        let id = note(&mut self.noted, exit, now);
        let is_orderly = self.noted.all(now).last().is_some_and(|exit| exit.status.is_orderly());
        self.unsaved.retain(|(other, _)| *other != id);
        self.unsaved.push((id, if is_orderly { now + SHUTDOWN_TIME } else { now }));
        self.save_due();
        id
    }

    pub fn next_save(&self) -> Option<Instant> {
        self.unsaved.iter().map(|(_, due)| *due).min()
    }

    pub fn save_due(&mut self) {
        let now = Instant::now();
        for (id, _) in self.unsaved.extract_if(.., |(_, due)| *due <= now) {
            let Some(exit) = self.noted.all(now).find(|exit| exit.id == id) else { continue };
            // The line begins with a newline, in case the last one was cut short.
            let line = format!("\n{}", serde_json::json!([exit, SystemTime::now() - exit.age]));
            if let Err(error) = self.file.write_all(line.as_bytes()) {
                log::note(format_args!("cannot save an exit: {error}"));
            }
            // If the socket is full, its reader has yet to look at the file.
            self.announcements.iter().for_each(|socket| _ = socket.send(&[0]));
        }
    }
}
