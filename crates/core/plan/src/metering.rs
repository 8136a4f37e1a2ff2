//! Limits on the memory, the time and the stack that a plan's templates take.
//!
//! The template engine limits its instructions, but one instruction can double a string, sum 10^11 numbers or recurse
//! for ever, and the engine has no hook for those. So the program's allocator reports to [`exceeds_limit`], and the
//! program [supplies a watchdog](set_watchdog). Both act only while a template is being rendered.

use std::any::Any;
use std::cell::Cell;
use std::sync::OnceLock;
use std::time::Duration;

pub const TEMPLATE_MEMORY_LIMIT: usize = 256 << 20;
/// The bytes of all nodes' rendered commands and files together.
pub(crate) const ALL_LAUNCHES_LIMIT: usize = 512 << 20;
/// The CPU time of one template, for one node. An ordinary one takes under 10 ms with 1,024 nodes.
pub const TEMPLATE_TIME_LIMIT: Duration = Duration::from_secs(5);
/// The CPU time of reading a plan, which renders every template for every node.
pub const PLAN_TIME_LIMIT: Duration = Duration::from_secs(120);

/// Until its result is dropped, ends the process if the calling thread overflows its stack or uses that much CPU time.
pub type Watchdog = fn(Duration) -> Box<dyn Any>;

static WATCHDOG: OnceLock<Watchdog> = OnceLock::new();

pub fn set_watchdog(watchdog: Watchdog) {
    WATCHDOG.get_or_init(|| watchdog);
}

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

/// Limits this thread until it is dropped. A meter within another shares that one's memory and time.
pub(crate) struct Meter {
    is_outermost: bool,
    _watchdog: Option<Box<dyn Any>>,
}

impl Meter {
    pub fn start() -> Meter {
        Meter::with_time_limit(PLAN_TIME_LIMIT)
    }

    pub fn of_template() -> Meter {
        Meter::with_time_limit(TEMPLATE_TIME_LIMIT)
    }

    fn with_time_limit(limit: Duration) -> Meter {
        let before = BYTES_LEFT.get();
        BYTES_LEFT.set(before.or(Some(TEMPLATE_MEMORY_LIMIT.cast_signed())));
        Meter { is_outermost: before.is_none(), _watchdog: WATCHDOG.get().map(|arm| arm(limit)) }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.is_outermost {
            BYTES_LEFT.set(None);
        }
    }
}
