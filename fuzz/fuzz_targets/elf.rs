//! No panic in reading a store's program for the simulator, and no segment or instruction outside the file.

#![no_main]

#[path = "../../crates/sim/sim-loader/tests/checks/mod.rs"]
mod checks;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    checks::check(bytes);
});
