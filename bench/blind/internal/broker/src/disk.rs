//! The node's one folder. No operation returns an error: the node exits, and recovery rewrites what it relies on.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, process};

use crate::lock::Lock;

/// `EX_IOERR` of sysexits.h.
const DISK_FAILED: i32 = 74;

pub trait File: Send + Sync {
    fn append(&self, bytes: &[u8]);
    fn sync(&self);
}

pub trait Disk: Send + Sync {
    /// In alphabetical order.
    fn names(&self) -> Vec<String>;
    fn read(&self, name: &str) -> Option<Vec<u8>>;
    fn create(&self, name: &str) -> Arc<dyn File>;
    fn rename(&self, from: &str, to: &str);
    fn remove(&self, name: &str);
    fn sync_names(&self);

    /// Atomic and durable. Only one thread at a time may replace a given file.
    fn replace(&self, name: &str, bytes: &[u8]) -> Arc<dyn File> {
        let temporary = format!("{name}.tmp");
        let file = self.create(&temporary);
        file.append(bytes);
        file.sync();
        self.rename(&temporary, name);
        self.sync_names();
        file
    }
}

pub struct Folder {
    path: PathBuf,
    directory: OpenFile,
}

impl Folder {
    pub fn open(path: PathBuf) -> Folder {
        Folder { directory: OpenFile::new(or_exit(fs::File::open(&path))), path }
    }
}

impl Disk for Folder {
    fn names(&self) -> Vec<String> {
        let entries = or_exit(fs::read_dir(&self.path));
        let mut names: Vec<_> =
            entries.filter_map(|entry| or_exit(entry).file_name().into_string().ok()).collect();
        names.sort();
        names
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(or_exit(result)),
        }
    }

    fn create(&self, name: &str) -> Arc<dyn File> {
        Arc::new(OpenFile::new(or_exit(fs::File::create(self.path.join(name)))))
    }

    fn rename(&self, from: &str, to: &str) {
        or_exit(fs::rename(self.path.join(from), self.path.join(to)));
    }

    fn remove(&self, name: &str) {
        or_exit(fs::remove_file(self.path.join(name)));
    }

    fn sync_names(&self) {
        self.directory.sync();
    }
}

struct OpenFile {
    file: fs::File,
    /// Linux reports a failed sync once to a descriptor, so a second thread's sync could succeed in error.
    syncing: Lock<()>,
}

impl OpenFile {
    fn new(file: fs::File) -> OpenFile {
        OpenFile { file, syncing: Lock::default() }
    }
}

impl File for OpenFile {
    fn append(&self, bytes: &[u8]) {
        or_exit((&self.file).write_all(bytes));
    }

    fn sync(&self) {
        let _alone = self.syncing.lock();
        or_exit(self.file.sync_all());
    }
}

fn or_exit<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("ERROR stopping, since the disk failed: {error}");
        process::exit(DISK_FAILED)
    })
}
