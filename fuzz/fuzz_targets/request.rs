//! No request to an agent causes a panic, or names a place outside the run's folder.

#![no_main]

use std::path::{Component, Path};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    serde_json::from_slice::<agent::NewNode>(bytes).ok();
    serde_json::from_slice::<agent::Bundle>(bytes).ok();
    let Ok(launch) = serde_json::from_slice::<agent::Launch>(bytes) else { return };
    let place = launch.folder.under(Path::new("run")).join(launch.name.as_str());
    assert!(place.starts_with("run") && place.components().all(|part| matches!(part, Component::Normal(_))));
});
