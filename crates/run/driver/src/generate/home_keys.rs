//! Home keys: keys that only one driver uses.
//!
//! Two clocks can't order operations that are closer together than their skew, so a store may be stale for
//! that long undetected. One clock can order them. Ranks are assigned in blocks, with one rank for each
//! driver, and a driver that draws any rank of such a block uses its own instead, which keeps the block as
//! popular as the plan made it.
//!
//! A key still changes clocks, when its driver is replaced and for its final read. The driver's
//! barrier, before its load and after, is what makes that safe.

use adapters::Key;
use plan::HomeKeys;

#[derive(Clone, Copy, Debug)]
pub struct Home {
    pub share: HomeKeys,
    pub ranks: u64,
    pub drivers: u64,
    /// This driver's slot, which its replacements share.
    pub slot: u64,
}

impl Home {
    /// The rank that this driver uses in place of one that it drew.
    pub fn claim(&self, rank: u64) -> u64 {
        if self.is_dealt(rank) { rank - rank % self.drivers + self.slot } else { rank }
    }

    /// # Panics
    /// If the key is another driver's, since one operation on it could invent a violation.
    pub fn has(&self, key: Key) -> bool {
        let rank = key.0 % self.ranks;
        assert_eq!(self.claim(rank), rank, "{key} is a home key of another driver");
        self.is_dealt(rank)
    }

    fn is_dealt(&self, rank: u64) -> bool {
        let block = rank / self.drivers;
        let is_whole = block < self.ranks / self.drivers;
        match self.share {
            HomeKeys::None => false,
            HomeKeys::Half => is_whole && block % 2 == 1,
            HomeKeys::All => is_whole,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Home {
        pub const NOWHERE: Home = Home { share: HomeKeys::None, ranks: u64::MAX, drivers: 1, slot: 0 };
    }

    /// For each of 14 ranks, which of three drivers use it, and whether they time it as their own.
    fn users(share: HomeKeys) -> Vec<Vec<(u64, bool)>> {
        let users_of = |rank| {
            let homes = (0..3).map(|slot| Home { share, ranks: 14, drivers: 3, slot });
            let users = homes.filter(|home| (0..14).any(|drawn| home.claim(drawn) == rank));
            users.map(|home| (home.slot, home.has(Key(rank)))).collect()
        };
        (0..14).map(users_of).collect()
    }

    #[test]
    fn a_key_is_either_everyones_or_at_home_with_one() {
        for (share, at_home) in [(HomeKeys::None, 0), (HomeKeys::Half, 6), (HomeKeys::All, 12)] {
            let (own, shared): (Vec<_>, Vec<_>) =
                users(share).into_iter().partition(|users| matches!(users[..], [(_, true)]));
            assert_eq!(own.len(), at_home);
            assert!(shared.iter().all(|users| *users == [(0, false), (1, false), (2, false)]));
        }
    }

    #[test]
    #[should_panic = "another driver"]
    fn using_the_key_of_another_driver_is_fatal() {
        Home { share: HomeKeys::All, ranks: 4, drivers: 2, slot: 0 }.has(Key(5));
    }
}
