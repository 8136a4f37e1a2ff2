//! What the simulated kernel relies on in the loader's results, whatever the file is.

use sim_loader::{PAGE, Program, Sites};

/// Returns whether the file was accepted as a program.
pub fn check(bytes: &[u8]) -> bool {
    let length = bytes.len() as u64;
    if let Ok(Sites { replaced, calls, atomics }) = Sites::find(bytes) {
        let are_in_order =
            |offsets: Vec<u64>| offsets.into_iter().chain([length]).is_sorted_by(|one, next| one < next);
        assert!(are_in_order(replaced.iter().map(|site| site.offset).collect()));
        assert!(are_in_order(calls.iter().map(|site| site.offset).collect()));
        assert!(are_in_order(atomics.iter().map(|site| site.offset).collect()));
    }
    sim_loader::stores(bytes, u64::MAX - 4, &[u64::MAX; 16], 1);
    sim_loader::MovableAtomic::decode(bytes).and_then(|atomic| atomic.moved(u64::MAX - 4, 1 << 63));
    let Ok(program) = Program::parse(bytes) else { return false };
    let span = program.span();
    assert!(span.start < span.end && span.end <= 1 << 40);
    for segment in &program.segments {
        assert!(
            segment.address % PAGE == 0
                && segment.offset % PAGE == 0
                && segment.file_size <= segment.memory_size
        );
        assert!(segment.file_size == 0 || segment.offset + segment.file_size <= length);
        assert!(span.start <= segment.address && segment.address + segment.memory_size <= span.end);
    }
    true
}
