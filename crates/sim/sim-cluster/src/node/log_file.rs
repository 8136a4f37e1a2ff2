//! The file of a node's log.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

pub struct LogFile {
    file: File,
    length: u64,
    /// The first error, after which the log lacks lines.
    pub error: Option<String>,
    is_error_taken: bool,
}

impl LogFile {
    pub fn open(path: &Path) -> Result<LogFile> {
        let open = || {
            path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
            let file = File::options().create(true).append(true).open(path)?;
            std::io::Result::Ok(LogFile {
                length: file.metadata()?.len(),
                file,
                error: None,
                is_error_taken: false,
            })
        };
        open().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn take_new_error(&mut self) -> Option<String> {
        self.error.clone().filter(|_| !std::mem::replace(&mut self.is_error_taken, true))
    }
}

impl node_model::log::LogFile for LogFile {
    fn append(&mut self, text: &[u8]) {
        self.length += text.len() as u64;
        if let Err(error) = self.file.write_all(text) {
            self.error.get_or_insert(error.to_string());
        }
    }

    fn length(&self) -> u64 {
        self.length
    }
}
