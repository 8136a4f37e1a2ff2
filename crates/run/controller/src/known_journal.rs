//! Reads the fault journal's latest episodes, and remembers what is needed of the earlier ones.

use anyhow::Result;
use coordination::Coordinator;
use history::Time;
use results::journal::Journal;

#[derive(Default)]
pub(crate) struct KnownJournal {
    /// How many episodes can no longer change, and are not read again.
    settled: usize,
    /// As [`verdict::hidden_until`], for those.
    hidden_until: Option<Time>,
    has_unended: bool,
}

impl KnownJournal {
    /// Returns the journal with only its last batch. Every earlier fault has been healed by `now`.
    async fn catch_up(&mut self, store: &Coordinator, now: Time) -> Result<Journal> {
        let mut journal = nemesis::read_journal_from(store, self.settled).await?;
        let episodes = journal.episodes.split_off(journal.settled_episodes());
        self.settled += journal.episodes.len();
        self.hidden_until = latest(self.hidden_until, verdict::hidden_until(&journal, Some(now)));
        self.has_unended |= journal.episodes.iter().any(|episode| episode.ending.is_none());
        Ok(Journal { episodes, ..journal })
    }

    /// Until when a clock fault may hide a message, if every fault ends `now`.
    pub async fn hidden_until(&mut self, store: &Coordinator, now: Time) -> Result<Option<Time>> {
        let last = self.catch_up(store, now).await?;
        Ok(latest(self.hidden_until, verdict::hidden_until(&last, Some(now))))
    }

    /// How many episodes there have been by `now`. `None` unless all have ended.
    pub async fn ended_episodes(&mut self, store: &Coordinator, now: Time) -> Result<Option<usize>> {
        let last = self.catch_up(store, now).await?.episodes;
        let have_ended = !self.has_unended && last.iter().all(|episode| episode.ending.is_some());
        Ok(have_ended.then_some(self.settled + last.len()))
    }
}

fn latest(one: Option<Time>, other: Option<Time>) -> Option<Time> {
    one.into_iter().chain(other).max_by_key(|time| time.0)
}

#[cfg(test)]
mod tests {
    use coordination::Dir;
    use results::journal::{Covers, Ending, Episode, Injection};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_early_clock_jump_is_remembered_and_its_page_is_not_read_again() {
        let (store, mut known) = (Coordinator::embedded(), KnownJournal::default());
        let key = |number: usize| Dir::new("faults/episodes").dir(number / 64).key(format!("{number:08}"));
        let jump = serde_json::from_str(r#"{"clock-jump": {"nodes": [0], "by": "+1s"}}"#).unwrap();
        let jump = Injection { healed_at: Some(Time(5)), ..Injection::intended(jump, Covers::default()) };
        for turn in 0..70 {
            let (faults, ending) =
                (vec![jump.clone(); usize::from(turn == 3)], Some(Ending::Recovered(Time(9))));
            store.put(&key(turn), &Episode { turn, faults, ending, ..Episode::default() }).await.unwrap();
        }
        assert_eq!(known.ended_episodes(&store, Time(10)).await.unwrap(), Some(70));
        store.put(&Dir::new("faults/packed").key(0), &"unreadable".to_owned()).await.unwrap();
        store.put(&key(70), &Episode { turn: 70, ..Episode::default() }).await.unwrap();
        assert_eq!(known.hidden_until(&store, Time(20)).await.unwrap(), Some(Time(1_000_000_005)));
        assert_eq!(known.ended_episodes(&store, Time(30)).await.unwrap(), None);
    }
}
