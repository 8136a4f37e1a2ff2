//! A file, directory, link, pipe or socket.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::contents::Contents;
use super::{Ino, Seq};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    Symlink(Vec<u8>),
    Pipe,
    Socket,
}

/// An inode's attributes. A change to them is durable at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attributes {
    pub kind: Kind,
    pub mode: u16,
    pub user: u32,
    pub group: u32,
    /// The time since 1970.
    pub modified: Duration,
}

pub struct Inode {
    pub attributes: Attributes,
    pub contents: Contents,
    /// A directory's entries, by [`position`].
    pub entries: BTreeMap<u64, (Vec<u8>, Ino)>,
    pub links: u32,
    /// How many references the kernel and unsynced name changes hold.
    pub references: u64,
    /// The directory of the inode's latest name, which may have been removed since.
    pub parent: Ino,
    pub name: Vec<u8>,
    /// Whether the file has been truncated to nothing since it was last closed.
    pub was_emptied: bool,
    /// The latest write that needed new blocks.
    pub last_allocating_write: Seq,
}

impl Inode {
    pub fn new(attributes: Attributes) -> Inode {
        let (contents, entries, name) = Default::default();
        Inode {
            attributes,
            contents,
            entries,
            links: 0,
            references: 0,
            parent: 0,
            name,
            was_emptied: false,
            last_allocating_write: 0,
        }
    }

    pub fn entry(&self, name: &[u8]) -> Option<Ino> {
        self.entries.get(&position(name)).map(|&(_, ino)| ino)
    }

    pub fn set_entry(&mut self, name: &[u8], target: Option<Ino>) {
        match target {
            Some(ino) => self.entries.insert(position(name), (name.to_vec(), ino)),
            None => self.entries.remove(&position(name)),
        };
    }
}

/// Where a name comes in a listing, after `.` and `..`. As in ext4 it is a hash, so that a listing can go on from it
/// whatever has been added or removed since. Names are taken never to collide in its 62 bits.
fn position(name: &[u8]) -> u64 {
    (SipHasher13::new().hash(name) >> 2) + 3
}
