//! Lets one process run at a time. Each process sleeps on a futex of its own until it is told to run or to exit.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

use sim_kernel::SpaceId;

const WAIT: u32 = 0;
const RUN: u32 = 1;
const EXIT: u32 = 2;

static WORDS: OnceLock<&[AtomicU32]> = OnceLock::new();

/// Call it before the first fork.
pub fn create() -> io::Result<()> {
    let words = crate::heap::map_shared(SpaceId::LIMIT * size_of::<AtomicU32>());
    if words.is_null() {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the mapping is zeroed, aligned, that long and never unmapped.
    WORDS.get_or_init(|| unsafe { std::slice::from_raw_parts(words.cast(), SpaceId::LIMIT) });
    Ok(())
}

/// Returns once `me` has the baton again.
pub fn pass(me: SpaceId, to: SpaceId) {
    tell(to, RUN);
    wait(me);
}

/// Makes a process exit when it next waits, or at once if it is waiting.
pub fn dismiss(space: SpaceId) {
    tell(space, EXIT);
}

pub fn wait(me: SpaceId) {
    loop {
        match word(me).compare_exchange(RUN, WAIT, AcqRel, Acquire) {
            Ok(_) => return,
            Err(EXIT) => crate::processes::exit(0),
            Err(_) => futex(word(me), libc::FUTEX_WAIT, WAIT),
        }
    }
}

fn tell(space: SpaceId, order: u32) {
    word(space).store(order, Release);
    futex(word(space), libc::FUTEX_WAKE, 1);
}

fn word(space: SpaceId) -> &'static AtomicU32 {
    &WORDS.get().expect("the root process has created the baton")[space.index()]
}

fn futex(word: &AtomicU32, operation: i32, value: u32) {
    // SAFETY: the word outlives the call, and there is no timeout.
    unsafe { libc::syscall(libc::SYS_futex, word, operation, value, 0_usize) };
}
