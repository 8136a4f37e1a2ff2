//! Keeps new messages out of a shared FIFO queue that has had an unknown dequeue, which could explain the loss of any.
//!
//! Each of the plan's queues is a *rank*, served by one *generation* of queue after another. Enqueues go to the newest.
//! Dequeues drain the older ones first, so the mix and the backlog stay as the plan asks. The controller passes each driver's
//! retirements on to the others, so that they go on sharing their queues.
//!
//! Spare queues are limited, and are released over the run as audit queues are. A rank that has none left is *spent*, and a
//! *substitute* takes its load: one of the lowest ranks that are not. So the busy ranks use the idle ones' spares too. Once
//! every rank is spent, the audit queues get all the load that they can take. The rest stays on the spent queues, where a
//! duplicate, a reordering or more losses than unknown dequeues still show.
//!
//! No verdict rests on any of this: the checker judges each queue from the record, and the last drain reads them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use adapters::Key;
use history::Reply;
use plan::Plan;
use record::Answer;

use crate::RetiredQueues;
use crate::engine::job::Intent;
use crate::generate::home_keys::Home;
use crate::queues::audit::released;

/// So few that a fault spends few, and so many that they are in several shards.
const MAX_SUBSTITUTES: usize = 8;
/// Choosing substitutes passes over every spent rank below them.
const CHOICE_INTERVAL: Duration = Duration::from_millis(50);
/// How many old retirements a driver passes on in one exchange, for the sake of one that has just started.
const PAGE: usize = 1024;

pub struct SharedQueues {
    ranks: u64,
    home: Home,
    /// A spare serves the rank that is its key modulo `ranks`, as a list does.
    spares: Range<u64>,
    duration: Duration,
    /// For each rank, the generation after the last that is known to have had an unknown dequeue.
    retired: BTreeMap<u64, u64>,
    /// This driver's own retirements since the last exchange.
    news: BTreeMap<u64, u64>,
    /// The ranks and generations that this driver has enqueued to, and has not found empty since they were retired.
    unemptied: BTreeSet<(u64, u64)>,
    substitutes: Vec<u64>,
    chosen_at: Option<Duration>,
}

impl SharedQueues {
    /// `None` unless the plan has FIFO queues and an allowance of further ones.
    pub fn new(plan: &Plan, home: Home) -> Option<SharedQueues> {
        let (retired, news, unemptied, substitutes, chosen_at) = Default::default();
        plan.retires_queues().then(|| SharedQueues {
            ranks: plan.workload.keys,
            home,
            spares: plan.spare_keys(),
            duration: plan.workload.duration,
            retired,
            news,
            unemptied,
            substitutes,
            chosen_at,
        })
    }

    /// The rank that takes the messages of `rank`, `elapsed` after the load began.
    pub fn taker(&mut self, Key(rank): Key, elapsed: Duration) -> Key {
        if !self.is_spent(rank, elapsed) {
            return Key(rank);
        }
        self.choose_substitutes(elapsed);
        let first = (rank as usize).checked_rem(self.substitutes.len()).unwrap_or(0);
        let mut in_turn = self.substitutes[first..].iter().chain(&self.substitutes[..first]).copied();
        Key(in_turn.find(|&other| !self.is_spent(other, elapsed)).unwrap_or(rank))
    }

    /// The queue that takes an operation on `rank`.
    pub fn route(&mut self, rank: Key, intent: Intent, elapsed: Duration) -> Key {
        let Key(taker) = self.taker(rank, elapsed);
        let oldest = |rank: u64| self.unemptied.range((rank, 0)..(rank + 1, 0)).next().copied();
        let to_drain =
            (intent == Intent::Dequeue).then(|| oldest(rank.0).or_else(|| oldest(taker))).flatten();
        let (rank, generation) = to_drain.unwrap_or_else(|| (taker, self.newest(taker, elapsed)));
        Key(generation.checked_sub(1).map_or(rank, |spare| self.first_spare(rank) + spare * self.ranks))
    }

    /// Whether every rank that this driver may use is spent.
    pub fn are_all_spent(&mut self, elapsed: Duration) -> bool {
        let Key(taker) = self.taker(Key(self.home.claim(0)), elapsed);
        self.is_spent(taker, elapsed)
    }

    /// Notes an answer from a queue. Returns its rank, unless the answer is "empty" and a newer queue may not be.
    pub fn settle(
        &mut self,
        Key(key): Key,
        intent: Intent,
        answer: &Answer,
        elapsed: Duration,
    ) -> Option<Key> {
        let rank = key % self.ranks;
        let generation = key.checked_sub(self.first_spare(rank)).map_or(0, |above| above / self.ranks + 1);
        let is_retired = generation < self.retired.get(&rank).copied().unwrap_or(0);
        match answer {
            Answer::Failed => {}
            _ if intent != Intent::Dequeue => _ = self.unemptied.insert((rank, generation)),
            Answer::Unknown if !is_retired => {
                raise(&mut self.retired, rank, generation + 1);
                raise(&mut self.news, rank, generation + 1);
            }
            Answer::Ok(Reply::Saw(None)) if is_retired => {
                self.unemptied.remove(&(rank, generation));
                return (generation >= self.newest(rank, elapsed)).then_some(Key(rank));
            }
            _ => {}
        }
        Some(Key(rank))
    }

    /// Adopts the retirements of other drivers. Returns this one's latest, and any page that is asked for.
    pub fn exchange(&mut self, told: RetiredQueues) -> RetiredQueues {
        told.retired.into_iter().for_each(|(rank, generation)| raise(&mut self.retired, rank, generation));
        let mut retired = std::mem::take(&mut self.news);
        let page = told.page.and_then(|first| {
            let mut rest = self.retired.range(first..);
            retired.extend(rest.by_ref().take(PAGE));
            rest.next().map(|(&rank, _)| rank)
        });
        RetiredQueues { retired, page }
    }

    fn choose_substitutes(&mut self, elapsed: Duration) {
        if self.chosen_at.is_none_or(|at| elapsed >= at + CHOICE_INTERVAL) {
            let usable = (0..self.ranks).filter(|&rank| self.home.claim(rank) == rank);
            let unspent = usable.filter(|&rank| !self.is_spent(rank, elapsed));
            (self.substitutes, self.chosen_at) = (unspent.take(MAX_SUBSTITUTES).collect(), Some(elapsed));
        }
    }

    /// Whether the rank's newest queue has had an unknown dequeue.
    fn is_spent(&self, rank: u64, elapsed: Duration) -> bool {
        self.retired.get(&rank).is_some_and(|&retired| retired > self.released(rank, elapsed))
    }

    fn first_spare(&self, rank: u64) -> u64 {
        rank + (self.spares.start - rank).next_multiple_of(self.ranks)
    }

    fn newest(&self, rank: u64, elapsed: Duration) -> u64 {
        self.retired.get(&rank).map_or(0, |&retired| retired.min(self.released(rank, elapsed)))
    }

    /// How many spares the rank may have used.
    fn released(&self, rank: u64, elapsed: Duration) -> u64 {
        let spares = self.spares.end.saturating_sub(self.first_spare(rank)).div_ceil(self.ranks);
        released(spares, elapsed, self.duration)
    }
}

fn raise(generations: &mut BTreeMap<u64, u64>, rank: u64, generation: u64) {
    let known = generations.entry(rank).or_default();
    *known = generation.max(*known);
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::engine::job::Intent::{Dequeue, Enqueue};

    const START: Duration = Duration::ZERO;
    const END: Duration = Duration::from_secs(100);
    const EMPTY: Answer = Answer::Ok(Reply::Saw(None));

    /// Its 3 ranks share the spares k67 to k78.
    fn queues() -> SharedQueues {
        queues_of(Home::NOWHERE)
    }

    fn queues_of(home: Home) -> SharedQueues {
        let text = r#"store = { nodes = 3, port = 1, command = ["store"], adapter = { kind = "refstore" } }
            workload = { model = "fifo-queue", keys = 3, audit_queues = 76, duration = "100s" }"#;
        SharedQueues::new(&Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap(), home)
            .unwrap()
    }

    /// Where an enqueue and a dequeue of `rank` go.
    fn routes(queues: &mut SharedQueues, rank: u64) -> [u64; 2] {
        [Enqueue, Dequeue].map(|intent| queues.route(Key(rank), intent, END).0)
    }

    #[test]
    fn a_queue_with_an_unknown_dequeue_gets_no_more_messages_and_is_drained() {
        let mut queues = queues();
        queues.settle(Key(0), Enqueue, &Answer::Unknown, END);
        queues.settle(Key(0), Dequeue, &Answer::Failed, END);
        assert_eq!(queues.settle(Key(0), Dequeue, &EMPTY, END), Some(Key(0)));
        assert_eq!(routes(&mut queues, 0), [0, 0]);
        (0..2).for_each(|_| _ = queues.settle(Key(0), Dequeue, &Answer::Unknown, END));
        assert_eq!([routes(&mut queues, 0), routes(&mut queues, 1)], [[69, 0], [1, 1]]);
        assert_eq!(queues.settle(Key(0), Dequeue, &EMPTY, END), None);
        assert_eq!(routes(&mut queues, 0), [69, 69]);
    }

    #[test]
    fn a_driver_follows_anothers_retirements_and_drains_what_it_enqueued() {
        let (mut one, mut other) = (queues(), queues());
        other.settle(Key(1), Enqueue, &Answer::Ok(Reply::Done), END);
        one.settle(Key(67), Dequeue, &Answer::Unknown, END);
        other.exchange(one.exchange(RetiredQueues { retired: [(1, 1)].into(), page: Some(0) }));
        assert_eq!([routes(&mut one, 1), routes(&mut other, 1)], [[70, 70], [70, 1]]);
    }

    #[test]
    fn a_new_driver_learns_every_retirement_from_replies_of_a_bounded_size() {
        let (mut old, mut new) = (queues(), queues());
        let told = RetiredQueues { retired: (0..10_000).map(|rank| (rank, 1)).collect(), page: None };
        assert_eq!(old.exchange(told).retired, [].into(), "old retirements are told only on request");
        let mut page = Some(0);
        while page.is_some() {
            let reply = old.exchange(RetiredQueues { retired: BTreeMap::new(), page });
            assert!(reply.retired.len() <= PAGE);
            page = reply.page;
            new.exchange(reply);
        }
        assert_eq!(new.retired, old.retired);
    }

    /// The queues that take the messages of the driver's first rank, if each has an unknown dequeue at once.
    fn spend(queues: &mut SharedQueues, elapsed: Duration) -> Vec<u64> {
        let (mut used, rank) = (Vec::new(), Key(queues.home.claim(0)));
        while !queues.are_all_spent(elapsed) {
            used.push(queues.route(rank, Enqueue, elapsed).0);
            queues.settle(Key(used[used.len() - 1]), Dequeue, &Answer::Unknown, elapsed);
        }
        used
    }

    #[test]
    fn a_busy_rank_uses_every_queue_that_has_been_released_before_one_with_an_unknown_dequeue() {
        let mut queues = queues();
        assert_eq!(spend(&mut queues, START), [0, 69, 1, 67, 2, 68]);
        assert_eq!(queues.route(Key(0), Enqueue, START), Key(69));
        assert_eq!(spend(&mut queues, END), [72, 75, 78, 70, 73, 76, 71, 74, 77]);
        assert_eq!(spend(&mut queues, 2 * END), [0; 0], "none is beyond those prepared");
    }

    #[test]
    fn known_bug_g_401_no_message_goes_to_a_queue_that_has_had_an_unknown_dequeue() {
        let mut queues = queues();
        let spent = spend(&mut queues, END);
        assert!(!spent.contains(&queues.route(Key(0), Enqueue, END).0));
    }

    #[test]
    fn no_substitute_is_a_home_key_of_another_driver() {
        let home = Home { share: plan::HomeKeys::All, ranks: 3, drivers: 2, slot: 1 };
        assert_eq!(spend(&mut queues_of(home), START), [1, 67, 2, 68]);
    }

    #[test]
    fn a_spent_ranks_dequeues_follow_its_messages_to_the_substitute() {
        let mut queues = queues();
        queues.settle(Key(69), Enqueue, &Answer::Ok(Reply::Done), START);
        queues.settle(Key(69), Dequeue, &Answer::Unknown, START);
        let mut routes = |answer: &Answer| {
            queues.settle(Key(69), Dequeue, answer, START);
            [Enqueue, Dequeue].map(|intent| queues.route(Key(0), intent, START).0)
        };
        assert_eq!([routes(&Answer::Failed), routes(&EMPTY)], [[1, 69], [1, 1]]);
    }
}
