//! The program's allocator, which ends the process when a plan's templates take too much memory.
//!
//! An allocation can't fail with an error that a caller handles, so the error is reported here.

use std::sync::OnceLock;

use plan::memory::{TEMPLATE_MEMORY_LIMIT, exceeds_limit};
use sandbox::MeteredAllocator;

use crate::exit;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: MeteredAllocator<fn(isize)> = MeteredAllocator(|bytes| {
    if exceeds_limit(bytes) {
        refuse_the_plan()
    }
});

static OUTPUT: OnceLock<Output> = OnceLock::new();

pub fn report_to(output: Output) {
    OUTPUT.get_or_init(|| output);
}

#[cold]
fn refuse_the_plan() -> ! {
    let limit = TEMPLATE_MEMORY_LIMIT >> 20;
    let error = exit::usage(format!(
        "the plan's templates take more than {limit} MiB of memory; look for a loop that keeps growing a value"
    ));
    exit::after(&error, OUTPUT.get().copied().unwrap_or(Output::Text));
    std::process::exit(verdict::EXIT_USAGE.into())
}
