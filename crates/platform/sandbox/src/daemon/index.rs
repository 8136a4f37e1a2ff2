//! A persistent disk's metadata, as a log on the host, so that the disk outlives its daemon even after
//! SIGKILL.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use disk_model::{Inodes, Record};

/// The log is rewritten once it has grown by this much, and by as much as it held when it was last rewritten.
const MIN_GROWTH: usize = 4 << 20;

pub struct Index {
    path: PathBuf,
    /// `None` until the index is first written, and while it is invalid.
    file: Option<File>,
    room: usize,
}

impl Index {
    /// Nothing is written to `path` before the first [`rewrite`](Self::rewrite).
    pub fn at(path: PathBuf) -> Index {
        Index { path, file: None, room: 0 }
    }

    /// Includes inodes that no longer have a name.
    pub fn read(path: &Path) -> io::Result<Inodes> {
        let (text, mut inodes) = (fs::read(path)?, Inodes::new());
        // A line that was cut off is for a request that was never answered.
        for line in text.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n")) {
            serde_json::from_slice::<Record>(line)?.replay(&mut inodes).ok_or(io::ErrorKind::InvalidData)?;
        }
        Ok(inodes)
    }

    /// `inodes` must already be as the record says.
    pub fn append(&mut self, record: &Record, inodes: &Inodes) -> io::Result<()> {
        let line = line_of(record);
        let (Some(file), Some(room)) = (&mut self.file, self.room.checked_sub(line.len())) else {
            return self.rewrite(inodes);
        };
        self.room = room;
        file.write_all(&line)
    }

    /// Marks the disk as lost until the next [`rewrite`](Self::rewrite), so that the image may be changed in
    /// many steps.
    pub fn invalidate(&mut self) -> io::Result<()> {
        self.file = None;
        fs::remove_file(&self.path)
    }

    /// Replaces the index, in one step, with one that describes these.
    pub fn rewrite(&mut self, inodes: &Inodes) -> io::Result<()> {
        let text: Vec<u8> = Record::snapshot(inodes).flat_map(|record| line_of(&record)).collect();
        let draft = self.path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&text)?;
        fs::rename(draft, &self.path)?;
        (self.file, self.room) = (Some(file), text.len().max(MIN_GROWTH));
        Ok(())
    }
}

fn line_of(record: &Record) -> Vec<u8> {
    let mut line = serde_json::to_vec(record).expect("a record has no map");
    line.push(b'\n');
    line
}
