//! Gives a simulated run other requests from some moment on, for an experiment.
//!
//! With the same requests at the same times, a race between a request and a store's timer would seem certain from the start of
//! the load. A simulation's drivers all share one thread, so this needs no path to each of their generators.

use std::cell::RefCell;

use rand::SeedableRng;
use rand::rngs::SmallRng;

thread_local! {
    static SEEDS: RefCell<Option<SmallRng>> = const { RefCell::new(None) };
}

/// From now on, `seed` decides the operations and the keys that this thread's drivers draw.
pub fn reseed_load(seed: u64) {
    SEEDS.set(Some(SmallRng::seed_from_u64(seed)));
}

/// `rng` as it is, unless the load has been reseeded.
pub(crate) fn current(rng: &mut SmallRng) -> &mut SmallRng {
    SEEDS.with_borrow_mut(|seeds| seeds.iter_mut().for_each(|seeds| *rng = SmallRng::from_rng(seeds)));
    rng
}
