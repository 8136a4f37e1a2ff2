//! What must hold for any bytes. The fuzz target shares it.

use std::sync::Arc;

use code_coverage::{CodeMap, Coverage, Functions, Reach, inlined_copies};

/// Returns whether the bytes were taken for a program.
pub fn check(bytes: &[u8]) -> bool {
    let entries = Functions::of(bytes).map(|it| it.entries_of("sign")).unwrap_or_default();
    let copies = inlined_copies(bytes, "sign").into_iter().flatten().map(|(offset, _)| offset);
    assert!(copies.chain(entries).all(|offset| offset < bytes.len() as u64));
    let Ok(map) = CodeMap::of(bytes) else { return false };
    assert!(map.blocks.iter().all(|block| block.probe < bytes.len() as u64));
    let blocks = vec![Reach::AfterFaults; map.blocks.len()];
    assert!(Coverage::of_program("store", "", Arc::new(map), blocks).to_lcov().ends_with("end_of_record\n"));
    true
}
