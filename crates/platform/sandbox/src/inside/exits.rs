//! The exits of a node's store that the tester did not cause.
//!
//! They are kept in a file too, since init may be killed before the nemesis has asked for them.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};

use super::log;
use crate::{Exit, WRAPPER_DELAY};

/// A supervisor may restart its server many times while the nemesis is being replaced.
const RECENT_EXITS: usize = 32;
/// Whatever stops an agent may stop its stores too. So an orderly exit is saved only if init outlives it by this long.
const SHUTDOWN_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Exits {
    count: u32,
    recent: VecDeque<Noted>,
    /// Whether the last exit is that of a server whose first process has been running since.
    is_supervised: bool,
    file: Option<File>,
}

struct Noted {
    /// Its age is as of `at`.
    exit: Exit,
    at: Instant,
    save_at: Option<Instant>,
}

impl Exits {
    /// Continues from the exits that the node's earlier incarnations saved at `path`.
    pub fn saved_at(path: &Path) -> Result<Exits> {
        let mut options = File::options();
        options.read(true).append(true).create(true).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(path).with_context(|| format!("cannot write {}", path.display()))?;
        let mut exits = Exits::default();
        for line in BufReader::new(&file).split(b'\n') {
            let Ok((exit, time)) = serde_json::from_slice::<(Exit, SystemTime)>(&line?) else { continue };
            let exit = Exit { age: time.elapsed().unwrap_or_default(), ..exit };
            exits.add(Noted { exit, at: Instant::now(), save_at: None });
        }
        Ok(Exits { file: Some(file), ..exits })
    }

    /// Notes the crash of a server whose first process still runs, and returns its id.
    pub fn note_supervised(&mut self, exit: Exit) -> u64 {
        self.is_supervised = true;
        self.note(exit)
    }

    /// Notes an exit that no wrapper's is a part of, and returns its id.
    pub fn note_alone(&mut self, exit: Exit) -> u64 {
        self.settle();
        self.note(exit)
    }

    /// Notes the end of the first process, and returns its id. If that was a wrapper of a server which has just
    /// crashed, the two are one exit.
    pub fn note_end(&mut self, mut exit: Exit) -> u64 {
        if let Some(server) = self.recent.back().filter(|_| self.is_pending()).map(Noted::exit) {
            // No fault excuses a hardware exception, so the wrapper's own status must not replace one.
            let hides_it = server.status.is_hardware_exception() && !exit.status.is_hardware_exception();
            let status = if hides_it { server.status.clone() } else { exit.status };
            exit =
                Exit { status, process: exit.process, io_error: exit.io_error.or(server.io_error), ..server };
        }
        self.note_alone(exit)
    }

    /// No wrapper's exit can follow the last crash any more.
    pub fn settle(&mut self) {
        self.is_supervised = false;
    }

    /// Whether the last exit is not reported yet, since a wrapper's may still follow it.
    pub fn is_pending(&self) -> bool {
        self.is_supervised && self.recent.back().is_some_and(|last| last.at.elapsed() < WRAPPER_DELAY)
    }

    pub fn count(&self) -> u32 {
        self.count - u32::from(self.is_pending())
    }

    pub fn recent(&self) -> Vec<Exit> {
        self.recent.iter().take(self.recent.len() - usize::from(self.is_pending())).map(Noted::exit).collect()
    }

    pub fn next_save(&self) -> Option<Instant> {
        self.recent.iter().filter_map(|noted| noted.save_at).min()
    }

    pub fn save_due(&mut self) {
        for noted in &mut self.recent {
            if noted.save_at.take_if(|due| *due <= Instant::now()).is_some()
                && let Some(mut file) = self.file.as_ref()
            {
                let exit = noted.exit();
                // The line begins with a newline, in case the last one was cut short.
                let line = format!("\n{}", serde_json::json!([exit, SystemTime::now() - exit.age]));
                if let Err(error) = file.write_all(line.as_bytes()) {
                    log::note(format_args!("cannot save an exit: {error}"));
                }
            }
        }
    }

    fn note(&mut self, exit: Exit) -> u64 {
        let (id, at) = (exit.id, Instant::now());
        let save_at = Some(if exit.status.is_orderly() { at + SHUTDOWN_TIME } else { at });
        self.add(Noted { exit, at, save_at });
        self.save_due();
        id
    }

    /// Replaces the last exit if that has the same id.
    fn add(&mut self, noted: Noted) {
        if self.recent.pop_back_if(|last| last.exit.id == noted.exit.id).is_none() {
            self.count += 1;
        }
        if self.recent.len() == RECENT_EXITS {
            self.recent.pop_front();
        }
        self.recent.push_back(noted);
    }
}

impl Noted {
    fn exit(&self) -> Exit {
        Exit { age: self.exit.age + self.at.elapsed(), ..self.exit.clone() }
    }
}
