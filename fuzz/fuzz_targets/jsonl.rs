//! No panic; the hand-written scanner agrees with `serde_json`; a whole history survives a round trip.

#![no_main]

use faultline_fuzz::read;
use history::{Format, jsonl};

libfuzzer_sys::fuzz_target!(init: faultline_fuzz::stay_on_this_thread(), |bytes: &[u8]| {
    let answer = read(bytes);
    if bytes.starts_with(b"{\"") {
        // The scanner leaves any line with a tab in it to the library.
        let tab = |line: &[u8]| line.strip_prefix(b"{").map_or(line.to_vec(), |rest| [b"{\t", rest].concat());
        let tabbed: Vec<u8> = bytes.split_inclusive(|&byte| byte == b'\n').flat_map(tab).collect();
        assert_eq!(read(&tabbed), answer);
    }

    let Some((summary, ops)) = answer else { return };
    if summary.format == Format::JsonLines && summary.gaps.is_empty() {
        let mut writer = jsonl::Writer::new(Vec::new(), summary.header.clone()).unwrap();
        ops.iter().for_each(|(key, op)| writer.push(key, op).unwrap());
        assert_eq!(read(&writer.finish(summary.drained).unwrap()), Some((summary, ops)));
    }
});
