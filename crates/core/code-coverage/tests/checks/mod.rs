//! What must hold for any bytes. The fuzz target shares it.

use std::sync::Arc;

use code_coverage::{CodeMap, Coverage, Reach};

/// Returns whether the bytes were taken for a program.
pub fn check(bytes: &[u8]) -> bool {
    let Ok(map) = CodeMap::of(bytes) else { return false };
    assert!(map.blocks.iter().all(|block| block.probe < bytes.len() as u64));
    let blocks = vec![Reach::AfterFaults; map.blocks.len()];
    assert!(Coverage::of_program("store", "", Arc::new(map), blocks).to_lcov().ends_with("end_of_record\n"));
    true
}
