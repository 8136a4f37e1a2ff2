//! Makes the host fault at the accesses to a file's mapping that Linux would notice too.
//!
//! A page beyond the end of the file can't be accessed at all, and gives SIGBUS. A page whose sync has failed is read-only
//! until the next store, which makes it dirty again even if it changes no byte. Only the process of an address space can
//! protect its pages, so each brings its guards up to date before it next runs.

use std::ops::Range;

use libc::{BUS_ADRERR, PROT_NONE, PROT_READ, PROT_WRITE, SIGBUS};
use sim_loader::PAGE;

use super::areas::{Area, Backing};
use crate::Kernel;
use crate::abi::Outcome;
use crate::busy_waits::MAX_INSTRUCTION_BYTES;
use crate::fs::Inode;

impl Area {
    fn file(&self) -> Option<Inode> {
        match &self.backing {
            Backing::Shared { object, .. } | Backing::Private(object) => Some(object.file?.0),
            _ => None,
        }
    }

    /// The file that a store to the area would change.
    fn written_file(&self) -> Option<Inode> {
        self.file()
            .filter(|_| matches!(self.backing, Backing::Shared { .. }) && self.protection & PROT_WRITE != 0)
    }

    fn addresses_of(&self, offsets: Range<u64>) -> Range<u64> {
        offsets.start.wrapping_add(self.origin)..offsets.end.wrapping_add(self.origin)
    }
}

impl Kernel {
    /// Call it after anything that may have changed the file's size.
    pub(crate) fn note_size(&mut self, inode: Inode) {
        if let Some(object) = self.cache_of(inode) {
            let pages = self.size_of(inode).div_ceil(PAGE);
            self.shared_objects.changes += u64::from(object.pages.replace(pages) != pages);
        }
    }

    pub(crate) fn note_failed_sync(&mut self) {
        self.shared_objects.changes += 1;
    }

    pub(crate) fn update_guards(&mut self) -> Outcome<()> {
        let changes = self.shared_objects.changes;
        if std::mem::replace(&mut self.layout().guarded_at, changes) == changes {
            return Ok(());
        }
        let areas = Vec::from_iter(self.layout().areas.iter().filter(|area| area.file().is_some()).cloned());
        areas.into_iter().try_for_each(|area| self.protect_area(area))
    }

    /// The host must have just given the whole area its protection.
    pub(super) fn guard(&mut self, area: &Area) -> Outcome<()> {
        let (Some(inode), offsets) = (area.file(), area.offsets()) else { return Ok(()) };
        let end = self.end_of_pages(inode).clamp(offsets.start, offsets.end);
        if end < offsets.end {
            self.host.protect(area.addresses_of(end..offsets.end), PROT_NONE)?;
        }
        if area.written_file().is_some() {
            for page in self.inode(inode).contents.failed_pages().range(offsets.start / PAGE..end / PAGE) {
                self.host.protect(area.addresses_of(page * PAGE..(page + 1) * PAGE), PROT_READ)?;
            }
        }
        Ok(())
    }

    /// Makes the mapped pages at these addresses dirty, and lifts their guards.
    pub(crate) fn admit_stores(&mut self, addresses: Range<u64>) -> Outcome<()> {
        for area in self.layout().areas.within(&(addresses.start - addresses.start % PAGE..addresses.end)) {
            let (Some(inode), offsets) = (area.written_file(), area.offsets()) else { continue };
            for offset in (offsets.start..offsets.end.min(self.size_of(inode))).step_by(PAGE as usize) {
                let page = self.read_cached(inode, offset, PAGE)?;
                self.write_mapped_page(inode, offset, &page);
                self.host.protect(area.addresses_of(offset..offset + PAGE), area.protection)?;
            }
        }
        Ok(())
    }

    /// Handles the host's refusal of an access to a mapped page, and returns `false` if no guard was its cause.
    pub(crate) fn meet_guard(&mut self, address: u64) -> bool {
        let is_fetch = address.wrapping_sub(self.thread().context.rip) < MAX_INSTRUCTION_BYTES;
        let Some(area) = self.space().layout.areas.at(address).filter(|it| it.protection != PROT_NONE) else {
            return false;
        };
        if area.file().is_some_and(|inode| address.wrapping_sub(area.origin) >= self.end_of_pages(inode)) {
            self.raise_fault(SIGBUS, BUS_ADRERR, address);
        } else if area.written_file().is_some() && !is_fetch {
            let outcome = self.admit_stores(address..address + 1);
            self.end_if_failed("a store to a mapping", outcome);
        } else {
            return false;
        }
        true
    }

    fn end_of_pages(&self, inode: Inode) -> u64 {
        self.size_of(inode).next_multiple_of(PAGE)
    }
}
