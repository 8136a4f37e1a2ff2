//! The seed's streams. They are apart, so that a guest which asks for more random bytes changes no latency.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sim_protocol::NodeIndex;

use crate::Kernel;

pub type Random = ChaCha8Rng;

pub struct Streams {
    pub schedule: Random,
    pub network: Random,
    pub guests: Random,
    /// For what a new node is given.
    pub nodes: Random,
    pub surveys: Random,
}

impl Streams {
    pub fn new(seed: u64) -> Streams {
        let stream = |number| {
            let mut random = Random::seed_from_u64(seed);
            random.set_stream(number);
            random
        };
        Streams {
            schedule: stream(0),
            network: stream(1),
            guests: stream(2),
            nodes: stream(3),
            surveys: stream(4),
        }
    }
}

impl Kernel {
    pub(crate) fn reseed(&mut self, seed: u64) {
        self.random = Streams::new(seed);
        for node in (0..self.nodes.len() as u16).map(NodeIndex) {
            let seed = self.random.nodes.random();
            self.with_disk(node, |disk| disk.reseed(seed));
        }
    }
}

/// A number whose count of bits is uniform in `bits`. It uses no floating point, which libraries round differently.
pub fn log_uniform(random: &mut Random, bits: std::ops::Range<u32>) -> u64 {
    let least = 1_u64 << random.random_range(bits);
    random.random_range(least..2 * least)
}
