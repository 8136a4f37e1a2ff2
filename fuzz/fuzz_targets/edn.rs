//! No panic, and a whole history can be written and read again with every operation.

#![no_main]

use faultline_fuzz::read;
use history::edn;

libfuzzer_sys::fuzz_target!(init: faultline_fuzz::stay_on_this_thread(), |bytes: &[u8]| {
    let Some((summary, mut ops)) = read(bytes).filter(|(summary, _)| summary.gaps.is_empty()) else { return };
    ops.sort_by_key(|(_, op)| op.earliest());
    let mut writer = edn::Writer::new(Vec::new(), summary.header.model, summary.drained).unwrap();
    ops.iter().for_each(|(key, op)| writer.push(key, op).unwrap());

    let (again, ops_again) = read(&writer.finish().unwrap()).expect("what we write is well formed");
    assert_eq!((again.header.model, again.drained), (summary.header.model, summary.drained));
    assert_eq!((again.gaps.len(), ops_again.len()), (0, ops.len()));
});
