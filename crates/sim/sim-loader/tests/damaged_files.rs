//! Damages a real program's headers at random. `fuzz/fuzz_targets/elf.rs` goes further, with the same checks.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sim_loader::{Program, Sites};

mod checks;

#[test]
fn a_damaged_program_is_refused_or_stays_within_its_bounds() {
    let original = std::fs::read("/bin/true").unwrap();
    assert!(Program::parse(&original).is_ok() && Sites::find(&original).is_ok());
    let (mut random, mut accepted) = (ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..3000 {
        let mut bytes = original.clone();
        for _ in 0..random.random_range(1..8) {
            // The program headers are at the start, and the section headers at the end.
            let distance = random.random_range(1..250) * 8;
            let offset = if random.random() { distance } else { bytes.len() - distance };
            let word = [0, 1, u64::MAX, 1 << 63, 1 << 40, random.random_range(0..1 << 16)]
                [random.random_range(0..6)];
            bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
        }
        if random.random_ratio(1, 10) {
            bytes.truncate(random.random_range(0..bytes.len()));
        }
        accepted += u32::from(checks::check(&bytes));
    }
    assert!(
        (300..2900).contains(&accepted),
        "{accepted} were accepted, so the damage is too light or too heavy"
    );
}
