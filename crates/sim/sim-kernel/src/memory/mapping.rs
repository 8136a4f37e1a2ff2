//! `mmap` and its relatives.

use std::ops::Range;

use libc::*;
use sim_loader::PAGE;

use super::areas::{Area, Backing};
use super::{HEAP_BASE, MAPPINGS_TOP};
use crate::abi::{Outcome, ensure, fail, only_flags, unsupported};
use crate::fs::Place;
use crate::{GUEST_ADDRESSES, Kernel, Source};

const READ_WRITE: i32 = PROT_READ | PROT_WRITE;
const IGNORED_FLAGS: i32 =
    MAP_DENYWRITE | MAP_EXECUTABLE | MAP_NORESERVE | MAP_STACK | MAP_POPULATE | MAP_NONBLOCK;
/// The most that is copied at once, for a program on a simulated disk.
const COPY_BYTES: u64 = 1 << 20;

/// The pages of a range that must begin at one.
fn pages(address: u64, length: u64) -> Outcome<Range<u64>> {
    ensure(address.is_multiple_of(PAGE), EINVAL)?;
    let end = length.checked_next_multiple_of(PAGE).and_then(|length| address.checked_add(length));
    Ok(address..end.ok_or(ENOMEM)?)
}

fn is_mappable(range: &Range<u64>) -> bool {
    range.start >= GUEST_ADDRESSES.start && range.end <= GUEST_ADDRESSES.end
}

/// Code stays writable for the host, so that a breakpoint costs no call.
fn host_protection(protection: i32, backing: &Backing) -> i32 {
    if matches!(backing, Backing::Code(_) | Backing::Stubs) && protection & PROT_EXEC != 0 {
        protection | READ_WRITE
    } else {
        protection
    }
}

impl Kernel {
    pub(crate) fn mmap(&mut self, [address, length, protection, flags, fd, offset]: [u64; 6]) -> Outcome {
        let (protection, flags) = (protection as i32, flags as i32);
        ensure(offset.is_multiple_of(PAGE), EINVAL)?;
        let file = (flags & MAP_ANONYMOUS == 0).then(|| self.file_at(fd as i32)).transpose()?;
        ensure(length != 0 && flags & MAP_SHARED_VALIDATE != 0, EINVAL)?;
        ensure(flags & MAP_HUGETLB == 0, ENOMEM)?;
        only_flags(
            flags,
            MAP_SHARED_VALIDATE | MAP_ANONYMOUS | MAP_FIXED | MAP_FIXED_NOREPLACE | IGNORED_FLAGS,
        )?;
        only_flags(protection, READ_WRITE | PROT_EXEC)?;
        let range = self.choose_range(address, length, flags)?;
        ensure(offset.checked_add(length).is_some_and(|end| end as i64 >= 0), EOVERFLOW)?;

        let is_shared = flags & MAP_SHARED != 0;
        let may_write = file.is_none_or(|file| self.files[file].flags & O_ACCMODE == O_RDWR);
        let shared = |object| Backing::Shared { object, may_write };
        match file
            .map(|file| self.mappable_place(file, is_shared && protection & PROT_WRITE != 0))
            .transpose()?
            .flatten()
        {
            Some(Place::Disk(inode)) if is_shared => {
                self.map_object(range.clone(), protection, Some(inode), offset, shared)?
            }
            Some(Place::Disk(inode)) if protection & PROT_EXEC == 0 => {
                self.map_object(range.clone(), protection, Some(inode), offset, Backing::Private)?
            }
            Some(place) => self.map_private(range.clone(), protection, &place, offset)?,
            None if is_shared => self.map_object(range.clone(), protection, None, 0, shared)?,
            None => self.map_zeros(range.clone(), protection)?,
        }
        Ok(range.start)
    }

    fn choose_range(&mut self, address: u64, length: u64, flags: i32) -> Outcome<Range<u64>> {
        let areas = &self.layout().areas;
        if flags & (MAP_FIXED | MAP_FIXED_NOREPLACE) != 0 {
            let range = pages(address, length)?;
            ensure(is_mappable(&range), ENOMEM)?;
            ensure(flags & MAP_FIXED_NOREPLACE == 0 || areas.is_free(&range), EEXIST)?;
            return Ok(range);
        }
        let hinted =
            pages(address - address % PAGE, length).ok().filter(|it| is_mappable(it) && areas.is_free(it));
        let length = pages(0, length)?.end;
        Ok(hinted.or_else(|| areas.find_free(MAPPINGS_TOP, length)).ok_or(ENOMEM)?)
    }

    pub(super) fn map_area(&mut self, area: Area, source: Source) -> Outcome<()> {
        self.host.map(area.range.clone(), host_protection(area.protection, &area.backing), source)?;
        self.guard(&area)?;
        self.note_protection(&area);
        self.layout().areas.insert(area);
        self.drop_unused_shared_objects();
        Ok(())
    }

    pub(crate) fn map_zeros(&mut self, range: Range<u64>, protection: i32) -> Outcome<()> {
        self.map_area(Area { range, protection, backing: Backing::Anonymous, origin: 0 }, Source::Zeros)
    }

    pub(crate) fn map_private(
        &mut self,
        range: Range<u64>,
        protection: i32,
        place: &Place,
        offset: u64,
    ) -> Outcome<()> {
        let sites = if protection & PROT_EXEC != 0 { self.sites_of(place)? } else { None };
        let data = if place.host_path().is_some() { Backing::HostFile } else { Backing::Copy };
        let (backing, origin) = (sites.map_or(data, Backing::Code), range.start.wrapping_sub(offset));
        let area = Area { range: range.clone(), protection, backing, origin };
        if let Some(path) = place.host_path() {
            self.map_area(area.clone(), Source::File { path, offset })?;
        } else {
            self.map_area(Area { protection: READ_WRITE, ..area.clone() }, Source::Zeros)?;
            for address in range.clone().step_by(COPY_BYTES as usize) {
                let bytes = self.read_place(
                    place,
                    address.wrapping_sub(origin),
                    COPY_BYTES.min(range.end - address),
                )?;
                if bytes.is_empty() {
                    break;
                }
                self.write_bytes(address, &bytes)?;
            }
            self.protect_area(area.clone())?;
        }
        self.replace_instructions(&area)
    }

    pub(super) fn protect_area(&mut self, area: Area) -> Outcome<()> {
        self.host.protect(area.range.clone(), host_protection(area.protection, &area.backing))?;
        self.guard(&area)?;
        self.note_protection(&area);
        self.layout().areas.insert(area);
        Ok(())
    }

    fn note_protection(&mut self, area: &Area) {
        match &area.backing {
            Backing::Shared { object, .. } if area.protection & PROT_WRITE != 0 => {
                object.is_writable.set(true)
            }
            Backing::Code(_) | Backing::Stubs => {}
            _ if area.protection & PROT_EXEC != 0 => self.note_generated_code(),
            _ => {}
        }
    }

    pub(crate) fn munmap(&mut self, address: u64, length: u64) -> Outcome {
        let range = pages(address, length).ok().filter(|range| !range.is_empty()).ok_or(EINVAL)?;
        let range = range.start.min(GUEST_ADDRESSES.end)..range.end.min(GUEST_ADDRESSES.end);
        if !range.is_empty() {
            self.host.unmap(range.clone())?;
            self.layout().areas.remove(&range);

            self.drop_unused_shared_objects();
        }
        Ok(0)
    }

    /// The parts of a range, all of which must be mapped.
    fn mapped_areas(&mut self, address: u64, length: u64) -> Outcome<Vec<Area>> {
        let range = pages(address, length)?;
        ensure(self.layout().areas.covers(&range), ENOMEM)?;
        Ok(self.layout().areas.within(&range))
    }

    pub(crate) fn mprotect(&mut self, address: u64, length: u64, protection: i32) -> Outcome {
        only_flags(protection, READ_WRITE | PROT_EXEC)?;
        for area in self.mapped_areas(address, length)? {
            let is_read_only = matches!(area.backing, Backing::Shared { may_write: false, .. });
            ensure(!is_read_only || protection & PROT_WRITE == 0, EACCES)?;
            self.protect_area(Area { protection, ..area })?;
        }
        Ok(0)
    }

    pub(crate) fn madvise(&mut self, address: u64, length: u64, advice: i32) -> Outcome {
        match advice {
            MADV_DONTNEED => {
                for area in self.mapped_areas(address, length)? {
                    match area.backing {
                        Backing::Anonymous | Backing::HostFile | Backing::Private(_) => {
                            self.host.discard(area.range)?
                        }
                        Backing::Copy if area.protection & PROT_WRITE != 0 => {
                            return unsupported("MADV_DONTNEED on a private, writable mapping of a file");
                        }
                        _ => {}
                    }
                }
                Ok(0)
            }
            MADV_NORMAL | MADV_RANDOM | MADV_SEQUENTIAL | MADV_WILLNEED | MADV_DONTDUMP | MADV_DODUMP
            | MADV_DOFORK | MADV_DONTFORK => self.mapped_areas(address, length).map(|_| 0),
            // A kernel before 4.5 with no huge pages knows none of these, nor any later advice.
            MADV_FREE | MADV_MERGEABLE..=MADV_NOHUGEPAGE | MADV_WIPEONFORK.. | ..0 => fail(EINVAL),
            _ => unsupported(format!("the advice {advice}")),
        }
    }

    /// For `mlock` and the like, since nothing is ever swapped out.
    pub(crate) fn check_mapped(&mut self, address: u64, length: u64) -> Outcome {
        self.mapped_areas(address - address % PAGE, length.saturating_add(address % PAGE)).map(|_| 0)
    }

    pub(crate) fn mincore(&mut self, address: u64, length: u64, vector: u64) -> Outcome {
        self.mapped_areas(address, length)?;
        self.write_bytes(vector, &vec![1; length.div_ceil(PAGE) as usize]).map(|()| 0)
    }

    pub(crate) fn msync(&mut self, address: u64, length: u64, flags: i32) -> Outcome {
        let is_valid =
            flags & !(MS_SYNC | MS_ASYNC | MS_INVALIDATE) == 0 && !flags & (MS_SYNC | MS_ASYNC) != 0;
        ensure(is_valid, EINVAL)?;
        // Linux syncs nothing through a mapping of a file that was opened only for reading.
        let part_of = |area: &Area| match &area.backing {
            Backing::Shared { object, may_write: true } => Some((object.file?, area.offsets())),
            _ => None,
        };
        let areas = self.mapped_areas(address, length)?;
        let mut parts = areas.iter().filter_map(part_of).filter(|_| flags & MS_SYNC != 0);
        let Some(((inode, handle), mut offsets)) = parts.next() else { return Ok(0) };
        for ((other, _), more) in parts {
            if other != inode {
                return unsupported("a sync of several files' mappings at once");
            }
            offsets = offsets.start.min(more.start)..offsets.end.max(more.end);
        }
        self.sync_inode(inode, handle, offsets)
    }

    pub(crate) fn mremap(&mut self, address: u64, old_length: u64, length: u64, flags: i32) -> Outcome {
        only_flags(flags, MREMAP_MAYMOVE)?;
        let (old, wanted) = (pages(address, old_length)?, pages(address, length)?);
        ensure(!wanted.is_empty() && !old.is_empty(), EINVAL)?;
        let areas = &self.layout().areas;
        let area = areas.at(address).ok_or(EFAULT)?.clone();
        if wanted.end <= old.end {
            return if wanted == old {
                Ok(address)
            } else {
                self.munmap(wanted.end, old.end - wanted.end).and(Ok(address))
            };
        }
        ensure(area.range.end >= old.end, EFAULT)?;
        if !matches!(area.backing, Backing::Anonymous | Backing::Shared { .. } | Backing::Private(_)) {
            return unsupported("growing a private mapping of a file");
        }
        let new = if is_mappable(&wanted) && areas.is_free(&(old.end..wanted.end)) {
            wanted
        } else {
            ensure(flags & MREMAP_MAYMOVE != 0, ENOMEM)?;
            areas.find_free(MAPPINGS_TOP, wanted.end - wanted.start).ok_or(ENOMEM)?
        };
        // The host moves only what has one protection.
        self.host.protect(old.clone(), area.protection)?;
        self.host.remap(old.clone(), new.clone())?;
        let origin = area.origin.wrapping_add(new.start.wrapping_sub(old.start));
        self.layout().areas.remove(&old);
        self.protect_area(Area { range: new.clone(), origin, ..area }).map(|()| new.start)
    }

    pub(crate) fn brk(&mut self, wanted: u64) -> Outcome {
        let end = self.layout().heap_end;
        if !(HEAP_BASE..MAPPINGS_TOP).contains(&wanted) {
            return Ok(end);
        }
        let (old, new) = (end.next_multiple_of(PAGE), wanted.next_multiple_of(PAGE));
        if new > old {
            if !self.layout().areas.is_free(&(old..new)) {
                return Ok(end);
            }
            self.map_zeros(old..new, READ_WRITE)?;
        } else if new < old {
            self.munmap(new, old - new)?;
        }
        self.layout().heap_end = wanted;
        Ok(wanted)
    }
}
