//! Watches the host's file systems and memory.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use super::disk::{self, FileSystem};
use super::memory::Memory;
use super::{Problem, ProblemLog, Report};
use crate::lock;

/// A disk that is full for less time than this may go unseen.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Samples the kernel's counters on a thread of its own, until it is dropped.
pub struct Monitor {
    sampler: Arc<Mutex<Sampler>>,
    /// When the last write probe began.
    probed: Mutex<Instant>,
}

struct Sampler {
    file_systems: Vec<FileSystem>,
    memory: Memory,
    sampled: Instant,
    log: ProblemLog,
}

impl Monitor {
    /// Watches the memory that this process may use, and the file systems that hold `folders`.
    pub fn start(folders: &[PathBuf]) -> io::Result<Monitor> {
        let mut file_systems =
            folders.iter().map(|folder| FileSystem::of(folder)).collect::<io::Result<Vec<_>>>()?;
        file_systems.sort_by_key(|file_system| file_system.device);
        file_systems.dedup_by_key(|file_system| file_system.device);
        let now = Instant::now();
        let sampler =
            Sampler { file_systems, memory: Memory::watch(), sampled: now, log: ProblemLog::default() };
        let sampler = Arc::new(Mutex::new(sampler));
        let shared = Arc::downgrade(&sampler);
        thread::Builder::new().name("health".into()).spawn(move || keep_sampling(&shared))?;
        Ok(Monitor { sampler, probed: Mutex::new(now) })
    }

    /// The problems since the start. It writes to each file system first, so it waits for a stalled disk.
    pub fn check(&self) -> Vec<Report> {
        let last_probe = std::mem::replace(&mut *lock(&self.probed), Instant::now());
        let folders: Vec<PathBuf> = lock(&self.sampler)
            .file_systems
            .iter()
            .map(|file_system| file_system.folder().to_owned())
            .collect();
        let problems: Vec<Problem> = folders.iter().filter_map(|folder| disk::probe(folder)).collect();

        let mut sampler = lock(&self.sampler);
        sampler.sample();
        problems.into_iter().for_each(|problem| sampler.log.record(problem, last_probe));
        sampler.log.reports()
    }

    /// Adds a problem that is present now, and began within the last `lag`.
    pub fn record(&self, problem: Problem, lag: Duration) {
        let now = Instant::now();
        self.with_log(|log| log.record(problem, now.checked_sub(lag).unwrap_or(now)));
    }

    /// Lets the other sources add to the log.
    pub(crate) fn with_log(&self, add: impl FnOnce(&mut ProblemLog)) {
        add(&mut lock(&self.sampler).log);
    }
}

fn keep_sampling(sampler: &Weak<Mutex<Sampler>>) {
    while sampler.upgrade().map(|sampler| lock(&sampler).sample()).is_some() {
        thread::sleep(SAMPLE_INTERVAL);
    }
}

impl Sampler {
    fn sample(&mut self) {
        let last_sample = std::mem::replace(&mut self.sampled, Instant::now());
        for problem in self.file_systems.iter_mut().flat_map(FileSystem::sample).chain(self.memory.sample()) {
            self.log.record(problem, last_sample);
        }
    }
}
