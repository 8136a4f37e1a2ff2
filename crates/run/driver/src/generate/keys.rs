//! Chooses the next key.
//!
//! A list is read whole, so it must stay short: each rank in the distribution moves on to a new key when its
//! list should have reached the plan's length. That is computed from the run's time and the rank's share of
//! the appends, not counted, so all drivers agree without communicating, and so does a replacement.

use std::time::Duration;

use adapters::Key;
use plan::{Distribution, Workload};
use rand::Rng;
use rand_distr::Zipf;

use crate::generate::home_keys::Home;

/// The rate that is assumed when the plan sets no limit.
const UNLIMITED_RATE: u32 = 50_000;
/// No rank fills this many lists in a night.
const UNUSED_LISTS: u64 = 1 << 24;

pub struct Keys {
    count: u64,
    home: Home,
    zipf: Option<Zipf<f64>>,
    exponent: f64,
    /// How many lists the hottest rank fills in a second.
    turnover: f64,
}

impl Keys {
    pub fn new(workload: &Workload, home: Home) -> anyhow::Result<Keys> {
        let (zipf, exponent) = match workload.distribution {
            Distribution::Uniform => (None, 0.0),
            Distribution::Zipf(exponent) => (Some(Zipf::new(workload.keys as f64, exponent)?), exponent),
        };
        let mix = workload.mix();
        let mut turnover = 0.0;
        if mix.append > 0 {
            let rate = f64::from(if workload.rate == 0 { UNLIMITED_RATE } else { workload.mean_rate() });
            let appends = rate * f64::from(mix.append) / (f64::from(mix.append) + f64::from(mix.read));
            turnover = appends / total_weight(workload.keys, exponent) / f64::from(workload.list_length);
        }
        Ok(Keys { count: workload.keys, home, zipf, exponent, turnover })
    }

    /// Any of the `hottest` registers.
    pub fn draw_hot(&self, rng: &mut impl Rng, hottest: u64) -> Key {
        Key(self.home.claim(rng.random_range(0..hottest.min(self.count))))
    }

    /// Keys for the few requests that must reach one shard: the coldest ranks. A rank's list may be in any shard at a given
    /// time, so for lists these are keys of one rank that the load does not come to.
    pub fn out_of_turn(&self) -> impl Iterator<Item = Key> {
        let are_lists = self.turnover > 0.0;
        (0..if are_lists { u64::MAX } else { self.count }).map(move |index| match are_lists {
            true => Key(self.home.claim(0) + self.count * (UNUSED_LISTS + index)),
            false => Key(self.home.claim(self.count - 1 - index)),
        })
    }

    /// Draws a key, `elapsed` after the load began.
    pub fn draw(&self, rng: &mut impl Rng, elapsed: Duration) -> Key {
        let rank = self.home.claim(match self.zipf {
            Some(zipf) => (rng.sample(zipf) as u64).min(self.count) - 1,
            None => rng.random_range(0..self.count),
        });
        if self.turnover == 0.0 {
            return Key(rank);
        }
        let filled = elapsed.as_secs_f64() * self.turnover * weight(rank, self.exponent);
        Key(rank.wrapping_add(self.count.wrapping_mul(filled as u64)))
    }
}

fn weight(rank: u64, exponent: f64) -> f64 {
    (rank as f64 + 1.0).powf(-exponent)
}

/// The sum of the Zipf weights, to within about 1%: distant ranks weigh much the same as their neighbours.
fn total_weight(ranks: u64, exponent: f64) -> f64 {
    let (mut rank, mut total) = (0, 0.0);
    while rank < ranks {
        let alike = (rank / 100).clamp(1, ranks - rank);
        total += alike as f64 * weight(rank, exponent);
        rank += alike;
    }
    total
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use history::Model;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn zipf_has_both_hot_keys_and_cold_ones() {
        let keys = Keys::new(&Workload { keys: 1000, ..Workload::default() }, Home::NOWHERE).unwrap();
        let (mut rng, mut draws) = (SmallRng::seed_from_u64(1), [0; 1000]);
        for _ in 0..60_000 {
            draws[keys.draw(&mut rng, Duration::ZERO).0 as usize] += 1;
        }
        assert!((7000..8500).contains(&draws[0]), "{}", draws[0]);
        assert!(draws.iter().filter(|&&draws| (1..20).contains(&draws)).count() > 500);
    }

    #[test]
    fn hot_and_cold_lists_alike_end_near_the_planned_length() {
        let workload =
            Workload { model: Model::Append, keys: 50, rate: 2000, list_length: 32, ..Workload::default() };
        let keys = Keys::new(&workload, Home::NOWHERE).unwrap();
        let (mut rng, mut lengths) = (SmallRng::seed_from_u64(1), HashMap::<Key, u32>::new());
        for append in 0..200_000 {
            *lengths.entry(keys.draw(&mut rng, Duration::from_millis(append))).or_default() += 1;
        }
        assert!((28..=34).contains(&(200_000 / lengths.len())), "{} lists", lengths.len());
        assert!(lengths.values().all(|&length| length < 64));
    }
}
