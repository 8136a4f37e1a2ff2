//! A limit on the memory that a plan's templates take.
//!
//! The template engine limits its instructions, but one instruction can double a string, and it has no hook for its
//! memory. So the program's allocator reports to [`exceeds_limit`], which counts while a template is being rendered.

use std::cell::Cell;

pub const TEMPLATE_MEMORY_LIMIT: usize = 256 << 20;
/// The bytes of all nodes' rendered commands and files together.
pub(crate) const ALL_LAUNCHES_LIMIT: usize = 512 << 20;

thread_local! {
    /// The bytes that this thread may still allocate. `None` unless it is rendering templates.
    static BYTES_LEFT: Cell<Option<isize>> = const { Cell::new(None) };
}

/// Counts `bytes` that this thread is about to allocate, or has freed if negative. It allocates nothing itself, and
/// stops counting once it has returned true, so that the caller can report the error.
#[inline]
pub fn exceeds_limit(bytes: isize) -> bool {
    let Some(left) = BYTES_LEFT.get().map(|left| left.saturating_sub(bytes)) else { return false };
    BYTES_LEFT.set((left >= 0).then_some(left));
    left < 0
}

/// Counts this thread's allocations until it is dropped. A meter within another shares that one's limit.
pub(crate) struct Meter {
    is_outermost: bool,
}

impl Meter {
    pub fn start() -> Meter {
        let before = BYTES_LEFT.get();
        BYTES_LEFT.set(before.or(Some(TEMPLATE_MEMORY_LIMIT.cast_signed())));
        Meter { is_outermost: before.is_none() }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.is_outermost {
            BYTES_LEFT.set(None);
        }
    }
}
