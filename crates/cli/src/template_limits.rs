//! Ends the process when a plan's templates take too much memory, time or stack.
//!
//! Neither an allocation nor a signal can fail with an error that a caller handles, so the error is reported here.

use std::sync::{LazyLock, OnceLock};

use plan::metering::{
    PLAN_TIME_LIMIT, TEMPLATE_MEMORY_LIMIT, TEMPLATE_TIME_LIMIT, exceeds_limit, set_watchdog,
};
use sandbox::{FatalError, MeteredAllocator, Watchdog, WatchdogErrors};

use crate::exit;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: MeteredAllocator<fn(isize)> = MeteredAllocator(|bytes| {
    if exceeds_limit(bytes) {
        refuse_the_plan()
    }
});

static OUTPUT: OnceLock<Output> = OnceLock::new();

static ERRORS: LazyLock<WatchdogErrors> = LazyLock::new(|| WatchdogErrors {
    stack_overflow: refusal(
        "a template of the plan overflows the stack; look for a value that contains itself or is nested too deeply",
    ),
    timeout: refusal(&format!(
        "a template of the plan takes over {} s of CPU time, or all of them over {} s; look for a very long list",
        TEMPLATE_TIME_LIMIT.as_secs(),
        PLAN_TIME_LIMIT.as_secs()
    )),
});

pub fn enforce(output: Output) {
    OUTPUT.get_or_init(|| output);
    set_watchdog(|limit| Box::new(Watchdog::arm(limit, &ERRORS)));
}

fn refusal(message: &str) -> FatalError {
    let code = verdict::EXIT_USAGE;
    let stdout = match OUTPUT.get() {
        Some(Output::Json) => format!("{}\n", exit::as_json(message, code)),
        _ => String::new(),
    };
    FatalError { stdout, stderr: format!("error: {message}\n"), code }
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
