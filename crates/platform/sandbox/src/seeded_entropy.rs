//! Makes every random number of a process follow from a seed, for the supervisor of a simulated run.
//!
//! The order of a `HashMap`, the branch that `select!` tries first, the order in which a `watch` channel wakes its receivers
//! and `rand::rng` all come from the C library's `getrandom`. This program defines that function itself, so one seed fixes
//! them all, and no role has to avoid any of them. In every other process it is the plain system call.

use std::ffi::{c_uint, c_void};
use std::hash::RandomState;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

static SEED: OnceLock<u64> = OnceLock::new();
static SEEDED_CALLS: AtomicU64 = AtomicU64::new(0);

/// From now on this process has no secret random number, so it must make no key that anything trusts.
///
/// Call it first on a new thread, since a thread keeps the numbers that it has drawn.
pub fn seed_entropy(seed: u64) -> Result<()> {
    ensure!(SEED.set(seed).is_ok(), "this process has been seeded already");
    let _first_draws = (RandomState::new(), rand::random::<u64>());
    ensure!(
        SEEDED_CALLS.load(Ordering::Relaxed) >= 2,
        "this build draws random numbers that no seed can fix, so its simulations would not replay"
    );
    Ok(())
}

/// # Safety
/// As for the C library's: `buffer` must have room for `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    let Some(seed) = SEED.get().filter(|_| length > 0) else {
        // SAFETY: the kernel checks the buffer.
        return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) } as isize;
    };
    let call = SEEDED_CALLS.fetch_add(1, Ordering::Relaxed);
    // SAFETY: the caller lends these bytes, and they are initialized before a reference to them is made.
    let bytes = unsafe {
        buffer.write_bytes(0, length);
        std::slice::from_raw_parts_mut(buffer.cast(), length)
    };
    SmallRng::seed_from_u64(seed.rotate_left(32) ^ call).fill_bytes(bytes);
    length as isize
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;
    use std::thread;

    use super::*;

    #[test]
    fn a_process_that_was_not_seeded_draws_new_numbers() {
        let draw =
            || thread::spawn(|| (RandomState::new().hash_one(0), rand::random::<u128>())).join().unwrap();
        let (first, second) = (draw(), draw());
        assert!(first.0 != second.0 && first.1 != second.1);
        assert_eq!(SEEDED_CALLS.load(Ordering::Relaxed), 0);
    }
}
