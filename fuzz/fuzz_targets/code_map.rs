//! No panic in mapping a store's program for code coverage, and no probe outside the file.

#![no_main]

#[path = "../../crates/core/code-coverage/tests/checks/mod.rs"]
mod checks;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    checks::check(bytes);
});
