//! No frame of a store's causes a panic in the relay, is changed there, or outlasts the last heal.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    sandbox::relay_frames(&Vec::from_iter(bytes.chunks(80).map(|step| (step[0], step[1..].to_vec()))));
});
