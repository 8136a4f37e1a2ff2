//! `sendfile` queues a file's pages on a connection, and no copy of them. So a write to the file changes what the peer has yet
//! to read, as sendfile(2) warns.
//!
//! The connection carries a copy all the same, and the reader lays the file's present bytes over it.

use std::ops::Range;

use disk_model::BLOCK;

use super::EndId;
use crate::Kernel;
use crate::abi::Outcome;
use crate::fs::Inode;

/// A part of a stream that is still a file's pages.
pub struct SentPages {
    pub positions: Range<u64>,
    pub inode: Inode,
    /// Where the first position is in the file.
    pub offset: u64,
}

impl Kernel {
    /// Brings up to date the `bytes` that the end is about to read.
    pub(super) fn show_sent_pages(&mut self, id: EndId, bytes: &mut [u8]) -> Outcome<()> {
        let end = self.end_at(id);
        let read = end.next_unread()..end.next_unread() + bytes.len() as u64;
        while end.sent_pages.pop_front_if(|pages| pages.positions.end <= read.start).is_some() {}
        let all = self.network.ends[&id].sent_pages.iter().take_while(|it| it.positions.start < read.end);
        for SentPages { positions, inode, offset } in all {
            let part = positions.start.max(read.start)..positions.end.min(read.end);
            if self.fs_of(*inode).contains(inode.ino) {
                let length = part.end - part.start;
                let mut present =
                    self.read_cached(*inode, offset + (part.start - positions.start), length)?;
                present.resize(length as usize, 0);
                bytes[(part.start - read.start) as usize..][..present.len()].copy_from_slice(&present);
            }
        }
        Ok(())
    }

    /// The whole pages of these files from `offset` on leave the page cache, so no later write reaches them.
    pub(crate) fn detach_sent_pages(&mut self, is_chosen: impl Fn(Inode) -> bool, offset: u64) {
        for end in self.network.ends.values_mut() {
            end.sent_pages.retain_mut(|pages| {
                if is_chosen(pages.inode) {
                    let kept = offset.next_multiple_of(BLOCK).saturating_sub(pages.offset);
                    pages.positions.end = pages.positions.end.min(pages.positions.start + kept);
                }
                !pages.positions.is_empty()
            });
        }
    }
}
