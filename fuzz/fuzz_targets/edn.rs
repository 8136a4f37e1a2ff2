//! No panic in any other tool's format, and a whole history can be written and read again with every operation.

#![no_main]

use std::io::Cursor;

use faultline_fuzz::read;
use history::{Format, Options, Shape, edn};

libfuzzer_sys::fuzz_target!(init: faultline_fuzz::stay_on_this_thread(), |bytes: &[u8]| {
    // The one decoder that no file selects by itself.
    let unordered = Options { model: Some(Shape::UnorderedQueue), ..Options::default() };
    history::read_as(Cursor::new(bytes), &unordered, |_| Ok(())).ok();

    let Some((summary, mut ops)) = read(bytes).filter(|(summary, _)| summary.gaps.is_empty()) else { return };
    if summary.format == Format::JsonLines || summary.header.model.group().is_some() {
        return;
    }
    ops.sort_by_key(|(_, op)| op.earliest());
    let mut writer = edn::Writer::new(Vec::new(), summary.header.model, summary.drained).unwrap();
    ops.iter().for_each(|(key, op)| writer.push(key, op).unwrap());

    let (again, ops_again) = read(&writer.finish().unwrap()).expect("what we write is well formed");
    assert_eq!((again.header.model, again.drained), (summary.header.model, summary.drained));
    assert_eq!((again.gaps.len(), ops_again.len()), (0, ops.len()));
});
