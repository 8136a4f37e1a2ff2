//! Shared mappings, and the page cache of files that are mapped.
//!
//! Each shared object has a region of the host's shared pages. A file's region is filled when it is first mapped, and
//! `write` changes both it and the disk. The kernel does not see a store to a mapped page, so it compares the region with
//! the disk whenever the disk's contents matter: at a read, a sync, the last unmapping, and so at a kill.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use disk_model::{BLOCK, Handle};
use libc::ENOMEM;

use super::areas::{Area, Backing};
use crate::abi::{Outcome, ensure, unsupported};
use crate::fs::{Inode, Place};
use crate::{Kernel, SHARED_PAGES_SIZE, Source};

const REGION_SIZE: u64 = 1 << 42;
const CHUNK: u64 = 64 * BLOCK;

pub struct SharedObject {
    /// Where its region begins.
    pub base: u64,
    pub file: Option<(Inode, Handle)>,
    /// Whether a guest has ever been able to store to it.
    pub is_writable: Cell<bool>,
    /// How many pages its file has.
    pub(super) pages: Cell<u64>,
}

#[derive(Default)]
pub struct SharedObjects {
    /// An object that only this list refers to is no longer mapped.
    objects: Vec<Rc<SharedObject>>,
    /// Where the regions begin that have never been used.
    next_base: u64,
    free_bases: Vec<u64>,
    /// How often the [guards](super::guards) that mappings need have changed.
    pub(super) changes: u64,
}

impl Kernel {
    pub(super) fn cache_of(&self, inode: Inode) -> Option<Rc<SharedObject>> {
        self.shared_objects
            .objects
            .iter()
            .find(|object| object.file.is_some_and(|(of, _)| of == inode))
            .cloned()
    }

    pub(super) fn map_object(
        &mut self,
        range: Range<u64>,
        protection: i32,
        file: Option<Inode>,
        offset: u64,
        backing: impl FnOnce(Rc<SharedObject>) -> Backing,
    ) -> Outcome<()> {
        ensure(offset + (range.end - range.start) <= REGION_SIZE, ENOMEM)?;
        let object = match file.and_then(|inode| self.cache_of(inode)) {
            Some(object) => object,
            None => self.new_shared_object(file)?,
        };
        let (origin, offset, backing) =
            (range.start.wrapping_sub(offset), object.base + offset, backing(object));
        let source = match backing {
            Backing::Private(_) => Source::CopyOnWrite { offset },
            _ => Source::SharedPages { offset },
        };
        self.map_area(Area { range, protection, backing, origin }, source)
    }

    fn new_shared_object(&mut self, inode: Option<Inode>) -> Outcome<Rc<SharedObject>> {
        let SharedObjects { next_base, free_bases, .. } = &mut self.shared_objects;
        let base = free_bases.pop().unwrap_or(*next_base);
        if base >= SHARED_PAGES_SIZE {
            return unsupported("over a million shared mappings at once");
        }
        *next_base = (base + REGION_SIZE).max(*next_base);
        if let Some(inode) = inode {
            for offset in (0..self.size_of(inode)).step_by(CHUNK as usize) {
                let bytes = self.disk_of(inode).fs.read(inode.ino, offset, CHUNK);
                if bytes.iter().any(|&byte| byte != 0) {
                    self.host.write_shared_pages(base + offset, &bytes)?;
                }
            }
        }
        let file = inode.map(|inode| (inode, self.open_inode(inode)));
        let pages = Cell::new(inode.map_or(0, |inode| self.size_of(inode).div_ceil(BLOCK)));
        let object = Rc::new(SharedObject { base, file, is_writable: Cell::new(false), pages });
        self.shared_objects.objects.push(object.clone());
        Ok(object)
    }

    pub(super) fn drop_unused_shared_objects(&mut self) {
        while let Some(index) =
            self.shared_objects.objects.iter().position(|object| Rc::strong_count(object) == 1)
        {
            let object = self.shared_objects.objects.remove(index);
            let outcome = self.save_stores(&object, 0..u64::MAX);
            self.end_if_failed("munmap", outcome);
            let outcome = self.host.clear_shared_pages(object.base..object.base + REGION_SIZE);
            self.end_if_failed("munmap", outcome.map_err(Into::into));
            self.shared_objects.free_bases.push(object.base);
            if let Some((inode, _)) = object.file {
                self.close_inode(inode);
            }
        }
    }

    /// Writes to the disk what guests have stored to this part of the file through mappings.
    pub(crate) fn save_mapped_stores(&mut self, inode: Inode, offsets: Range<u64>) -> Outcome<()> {
        self.cache_of(inode).map_or(Ok(()), |object| self.save_stores(&object, offsets))
    }

    pub(crate) fn save_all_mapped_stores(&mut self, node: sim_protocol::NodeIndex) -> Outcome<()> {
        let mut objects = self.shared_objects.objects.clone();
        objects.retain(|object| object.file.is_some_and(|(inode, _)| inode.node == node));
        objects.iter().try_for_each(|object| self.save_stores(object, 0..u64::MAX))
    }

    fn save_stores(&mut self, object: &SharedObject, offsets: Range<u64>) -> Outcome<()> {
        let Some((inode, _)) = object.file.filter(|_| object.is_writable.get()) else { return Ok(()) };
        self.check_size_for_mapping(&Place::Disk(inode))?;
        let end = offsets.end.min(self.size_of(inode));
        for start in (offsets.start - offsets.start % BLOCK..end).step_by(CHUNK as usize) {
            let saved = self.disk_of(inode).fs.read(
                inode.ino,
                start,
                CHUNK.min((end - start).next_multiple_of(BLOCK)),
            );
            let mut mapped = vec![0; saved.len()];
            self.host.read_shared_pages(object.base + start, &mut mapped)?;
            let pages = mapped.chunks(BLOCK as usize).zip(saved.chunks(BLOCK as usize));
            for (offset, (page, _)) in
                (start..).step_by(BLOCK as usize).zip(pages).filter(|(_, (new, old))| new != old)
            {
                self.write_mapped_page(inode, offset, page);
            }
        }
        Ok(())
    }

    pub(super) fn write_mapped_page(&mut self, inode: Inode, offset: u64, page: &[u8]) {
        let operation = self.operation(inode, "write", &[(inode.ino, None)]);
        // The disk reports a page that does not fit by itself, and without power the page is rightly lost.
        let _ = self.disk_of(inode).write_mapped(&operation, inode.ino, offset, page);
    }

    /// Adds what guests have stored through mappings to bytes of the file, and unlike a guest's read leaves the disk as it is.
    pub(crate) fn show_mapped_stores(&self, inode: Inode, offset: u64, bytes: &mut [u8]) -> Outcome<()> {
        match self
            .cache_of(inode)
            .filter(|it| it.is_writable.get() && offset < REGION_SIZE - bytes.len() as u64)
        {
            Some(object) => Ok(self.host.read_shared_pages(object.base + offset, bytes)?),
            None => Ok(()),
        }
    }

    /// Shows a write to the file's mappings.
    pub(crate) fn update_mappings(&mut self, inode: Inode, offset: u64, bytes: &[u8]) -> Outcome<()> {
        self.note_size(inode);
        match self.cache_of(inode).filter(|_| offset < REGION_SIZE - bytes.len() as u64) {
            Some(object) => Ok(self.host.write_shared_pages(object.base + offset, bytes)?),
            None => Ok(()),
        }
    }

    /// Shows a truncation or a hole to the file's mappings.
    pub(crate) fn clear_mappings(&mut self, inode: Inode, offsets: Range<u64>) -> Outcome<()> {
        self.note_size(inode);
        match self.cache_of(inode).filter(|_| offsets.start < REGION_SIZE) {
            Some(object) => Ok(self.host.clear_shared_pages(
                object.base + offsets.start..object.base + offsets.end.min(REGION_SIZE),
            )?),
            None => Ok(()),
        }
    }
}
