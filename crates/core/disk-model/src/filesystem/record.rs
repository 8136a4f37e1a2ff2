//! The records of a [`Storage`](crate::Storage)'s index, from which the metadata can be rebuilt.
//!
//! They describe what reads see, and not what is unsynced. So to the store, a disk that is loaded again is as a kill
//! left it.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::image::Block;
use super::{Attributes, Edit, Ino, Inode, Inodes};

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// `blocks` are all that the inode has among `pages`.
    Inode {
        ino: Ino,
        attributes: Attributes,
        size: u64,
        pages: Range<u64>,
        blocks: Vec<(u64, Block)>,
    },
    Names(Vec<Edit>),
}

impl Record {
    pub(super) fn of(ino: Ino, inode: &Inode, pages: Range<u64>) -> Record {
        let blocks =
            inode.contents.blocks.range(pages.clone()).map(|(&page, &block)| (page, block)).collect();
        Record::Inode { ino, attributes: inode.attributes.clone(), size: inode.contents.size, pages, blocks }
    }

    /// The records that rebuild `inodes` from nothing.
    pub fn snapshot(inodes: &Inodes) -> impl Iterator<Item = Record> {
        let entries = inodes.iter().flat_map(|(&directory, inode)| {
            inode.entries.values().map(move |(name, ino)| Edit {
                directory,
                name: name.clone(),
                old: None,
                new: Some(*ino),
            })
        });
        let records = inodes.iter().map(|(&ino, inode)| Record::of(ino, inode, 0..u64::MAX));
        records.chain([Record::Names(entries.collect())])
    }

    /// Applies the record. `None` if it names a directory that no earlier record has.
    pub fn replay(self, inodes: &mut Inodes) -> Option<()> {
        match self {
            Record::Inode { ino, attributes, size, pages, blocks } => {
                let inode = inodes.entry(ino).or_insert_with(|| Inode::new(attributes.clone()));
                (inode.attributes, inode.contents.size) = (attributes, size);
                inode.contents.blocks.extract_if(pages, |_, _| true).for_each(drop);
                inode.contents.blocks.extend(blocks);
            }
            Record::Names(edits) => {
                for Edit { directory, name, new, .. } in edits {
                    inodes.get_mut(&directory)?.set_entry(&name, new);
                }
            }
        }
        Some(())
    }
}
