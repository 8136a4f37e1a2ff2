//! Notes on a persistent disk that the store has state which a kill would keep, and the loss of init would not.
//!
//! That is System V memory, and dirty pages in a shared mapping of a FUSE disk. A node that comes back without them must
//! count as a lost disk. Init may be killed at any moment, so it traps the calls that make such state, and sets a marker
//! on the host before they go on.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use libc::sock_filter;

use super::clock::SHARED_PAGE;
use super::seccomp::{Call, Test, compile};
use super::syncfs::is_on_disk;

pub const CALLS: [i64; 2] = [libc::SYS_shmget, libc::SYS_mmap];
/// How long a thread may take to make a segment, once init has let it. Until then no list of segments rules it out.
const CREATION_TIME: Duration = Duration::from_secs(1);

/// A file on the host that is empty unless it is set.
pub struct Marker {
    file: File,
    is_set: Cell<bool>,
}

pub struct VolatileState {
    memory: Rc<Marker>,
    /// Only a FUSE disk has this.
    mapped_pages: Option<Rc<Marker>>,
    /// When the store last asked for a new segment.
    segment_asked_at: Option<Instant>,
    is_trapped: bool,
}

impl Marker {
    pub fn create(path: &Path) -> io::Result<Rc<Marker>> {
        Ok(Rc::new(Marker { file: File::create(path)?, is_set: Cell::new(false) }))
    }

    pub fn is_set_at(path: &Path) -> bool {
        fs::metadata(path).is_ok_and(|file| file.len() > 0)
    }

    pub fn is_set(&self) -> bool {
        self.is_set.get()
    }

    pub fn set(&self, is_set: bool) -> io::Result<()> {
        if self.is_set() != is_set {
            self.file.set_len(is_set.into())?;
            self.is_set.set(is_set);
        }
        Ok(())
    }
}

impl VolatileState {
    pub fn new(memory: Rc<Marker>, mapped_pages: Option<Rc<Marker>>) -> VolatileState {
        VolatileState { memory, mapped_pages, segment_asked_at: None, is_trapped: true }
    }

    pub fn filter(&self) -> Vec<sock_filter> {
        use Test::{HasBit, Is};
        let ([shmget, mmap], argument) = (CALLS.map(|call| Is(0, call as u32)), |index: u32| 16 + 8 * index);
        let (trap, allow) = (libc::SECCOMP_RET_USER_NOTIF, libc::SECCOMP_RET_ALLOW);
        let mut clauses = vec![(vec![shmget], trap)];
        if self.mapped_pages.is_some() {
            // Init itself makes each program map that page, and can serve no trap meanwhile.
            let [low, high] = [SHARED_PAGE as u32, (SHARED_PAGE >> 32) as u32];
            let [is_shared, is_anonymous] =
                [libc::MAP_SHARED, libc::MAP_ANONYMOUS].map(|flag| HasBit(argument(3), flag as u32));
            clauses.extend([
                (vec![mmap, Is(argument(0), low), Is(argument(0) + 4, high)], allow),
                (vec![mmap, is_anonymous], allow),
                (vec![mmap, is_shared, HasBit(argument(2), libc::PROT_WRITE as u32)], trap),
            ]);
        }
        clauses.into_iter().flat_map(|(tests, action)| compile(&tests, action)).collect()
    }

    /// Call it before a store runs. Without traps it may make a segment unseen, so only init's orderly end clears the marker.
    pub fn begin(&mut self, is_trapped: bool) -> io::Result<()> {
        self.is_trapped = is_trapped;
        if is_trapped { Ok(()) } else { self.memory.set(true) }
    }

    /// Returns the call if it is none of those in the [filter](Self::filter).
    pub fn serve<'a>(&mut self, call: Call<'a>) -> io::Result<Option<Call<'a>>> {
        let [key, _, flags, _, descriptor, _] = call.data.args;
        match (i64::from(call.data.nr), &self.mapped_pages) {
            (libc::SYS_shmget, _) => {
                if key as i32 == libc::IPC_PRIVATE || flags as i32 & libc::IPC_CREAT != 0 {
                    self.memory.set(true)?;
                    self.segment_asked_at = Some(Instant::now());
                }
            }
            (libc::SYS_mmap, Some(marker)) => {
                let file = format!("/proc/{}/fd/{}", call.thread, descriptor as i32);
                // A kill loses a deleted file too.
                let is_deleted =
                    fs::read_link(&file).is_ok_and(|it| it.to_string_lossy().ends_with(" (deleted)"));
                if !is_deleted && is_on_disk(&file) != Some(false) {
                    marker.set(true)?;
                }
            }
            _ => return Ok(Some(call)),
        }
        call.proceed();
        Ok(None)
    }

    /// Whether the store may have a segment that a list which is read now would lack.
    pub fn may_have_unlisted_segment(&self) -> bool {
        !self.is_trapped || self.segment_asked_at.is_some_and(|at| at.elapsed() < CREATION_TIME)
    }
}
