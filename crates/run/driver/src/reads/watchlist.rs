//! Which of a driver's key groups to read again during the load, and which of them look damaged.
//!
//! A group is read when it retires and after the last heal. Damage in between would go unseen if a later fault repaired it,
//! so a sample of the retired groups is read again, at every replica. Where an ordinary read may lag, what it shows proves
//! nothing, and only makes its group a *suspect*. A correct store soon clears that. Otherwise the controller lets the store
//! settle, and the suspect gets reads that must not lag.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

/// Half of the sample is of the last groups to retire, and half of all earlier ones.
const RECENT_GROUPS: usize = 64;
/// Every read stays in its group's history, which is checked whole. With this many, the reads of a night are spread so thinly
/// that no group outgrows the memory limit for a key. They take 2 MB.
const OLDER_GROUPS: usize = 1 << 16;
/// Sampling stops while there are this many suspects. One is enough for a verdict.
const MAX_SAMPLED_SUSPECTS: usize = 8;
/// A suspect is dropped once this many settled periods have ended without an answer from one of its replicas.
const MAX_UNDECIDED_PERIODS: u32 = 2;

#[derive(Default)]
pub struct Watchlist {
    recent: VecDeque<Retired>,
    /// A uniform sample of the `older_count` groups that have left `recent`.
    older: Vec<Retired>,
    older_count: usize,
    /// The next to be read is first.
    suspects: VecDeque<Suspect>,
}

#[derive(Clone, Copy)]
struct Retired {
    group: Key,
    at: Instant,
}

struct Suspect {
    target: Target,
    since: Instant,
    /// A hash of the replies that last made it a suspect, and when they were first given.
    replies: Option<(u64, Instant)>,
    undecided_periods: u32,
}

/// A group to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    pub group: Key,
    pub is_retired: bool,
}

/// What the replicas of a group showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Sound,
    /// Replies that a settled store could not give, as their hash.
    Unsettled(u64),
    Unanswered,
}

impl Watchlist {
    pub fn note_retired(&mut self, group: Key, now: Instant, rng: &mut impl Rng) {
        self.recent.push_back(Retired { group, at: now });
        if self.recent.len() > RECENT_GROUPS
            && let Some(oldest) = self.recent.pop_front()
        {
            self.older_count += 1;
            if self.older.len() < OLDER_GROUPS {
                self.older.push(oldest);
            } else if let Some(replaced) = self.older.get_mut(rng.random_range(0..self.older_count)) {
                *replaced = oldest;
            }
        }
    }

    /// A group that retired at least `min_age` ago.
    pub fn sample(&mut self, min_age: Duration, now: Instant, rng: &mut impl Rng) -> Option<Target> {
        let tiers = [&*self.recent.make_contiguous(), &self.older];
        let first = rng.random_range(0..tiers.len());
        let mut drawn = [first, 1 - first].into_iter().filter_map(|tier| tiers[tier].choose(rng));
        let group = drawn.find(|retired| now - retired.at >= min_age)?.group;
        (self.suspects.len() < MAX_SAMPLED_SUSPECTS && !self.is_suspect(group))
            .then_some(Target { group, is_retired: true })
    }

    /// Each suspect in turn.
    pub fn next_suspect(&mut self) -> Option<Target> {
        let target = self.suspects.front()?.target;
        self.suspects.rotate_left(1);
        Some(target)
    }

    pub fn suspect(&mut self, target: Target, now: Instant) {
        if !self.is_suspect(target.group) {
            self.suspects.push_back(Suspect { target, since: now, replies: None, undecided_periods: 0 });
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = Target> {
        self.suspects.iter().map(|suspect| suspect.target)
    }

    pub fn is_suspect(&self, group: Key) -> bool {
        self.suspects.iter().any(|suspect| suspect.target.group == group)
    }

    pub fn has_suspected_for(&self, time: Duration, now: Instant) -> bool {
        self.suspects.iter().any(|suspect| now - suspect.since >= time)
    }

    /// Takes what reads that ended `now` found. If that is unsettled, returns since when the replies have been the same.
    pub fn note(&mut self, target: Target, finding: Finding, now: Instant) -> Option<Instant> {
        let hash = match finding {
            Finding::Unsettled(hash) => hash,
            Finding::Unanswered => return None,
            Finding::Sound => {
                self.clear(target.group);
                return None;
            }
        };
        self.suspect(target, now);
        let replies = &mut self.suspects.iter_mut().find(|it| it.target.group == target.group)?.replies;
        replies.take_if(|(last, _)| *last != hash);
        Some(replies.get_or_insert((hash, now)).1)
    }

    pub fn clear(&mut self, group: Key) {
        self.suspects.retain(|suspect| suspect.target.group != group);
    }

    pub fn end_settled_period(&mut self) {
        self.suspects.iter_mut().for_each(|suspect| suspect.undecided_periods += 1);
        self.suspects.retain(|suspect| suspect.undecided_periods < MAX_UNDECIDED_PERIODS);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const TARGET: Target = Target { group: Key(7), is_retired: true };

    #[test]
    fn a_suspects_time_begins_again_when_its_replies_change_and_not_when_a_read_fails() {
        let (mut watchlist, began) = (Watchlist::default(), Instant::now());
        let findings =
            [Finding::Unsettled(1), Finding::Unanswered, Finding::Unsettled(1), Finding::Unsettled(2)];
        let unchanged_since = (0..).zip(findings).map(|(second, finding)| {
            watchlist.note(TARGET, finding, began + SECOND * second).map(|since| (since - began).as_secs())
        });
        assert_eq!(Vec::from_iter(unchanged_since), [Some(0), None, Some(0), Some(3)]);
        assert!(watchlist.has_suspected_for(SECOND * 3, began + SECOND * 3));
        watchlist.note(TARGET, Finding::Sound, began + SECOND * 4);
        assert_eq!(watchlist.next_suspect(), None);
    }

    #[test]
    fn a_suspect_that_is_never_decided_is_dropped() {
        let mut watchlist = Watchlist::default();
        watchlist.suspect(TARGET, Instant::now());
        let is_kept = [(); 2].map(|()| {
            watchlist.end_settled_period();
            watchlist.is_suspect(TARGET.group)
        });
        assert_eq!(is_kept, [true, false]);
    }

    #[test]
    fn no_group_is_read_all_night() {
        let (mut watchlist, now, rng) =
            (Watchlist::default(), Instant::now(), &mut SmallRng::seed_from_u64(1));
        let mut reads = vec![0; 100_000];
        for group in 0..reads.len() as u64 {
            watchlist.note_retired(Key(group), now, rng);
            (0..4).for_each(|_| {
                reads[watchlist.sample(Duration::ZERO, now, rng).unwrap().group.0 as usize] += 1
            });
        }
        assert!(reads.iter().all(|&reads| reads < 100), "{:?}", reads.iter().max());
    }

    #[test]
    fn half_of_the_sample_is_recent_and_the_rest_is_of_any_age() {
        let (mut watchlist, now, rng) =
            (Watchlist::default(), Instant::now(), &mut SmallRng::seed_from_u64(1));
        (0..100_000).for_each(|group| watchlist.note_retired(Key(group), now, rng));
        assert_eq!(watchlist.sample(SECOND, now, rng), None);
        let drawn = Vec::from_iter((0..1000).map(|_| watchlist.sample(SECOND, now + SECOND, rng).unwrap()));
        let among =
            |groups: std::ops::Range<u64>| drawn.iter().filter(|it| groups.contains(&it.group.0)).count();
        assert!((400..600).contains(&among(99_936..100_000)) && (150..350).contains(&among(0..50_000)));
    }
}
