//! The misses of a run that is still going on.
//!
//! A night has tens of thousands of waits, and the checkers need not answer them all again and again. Only a wait that
//! the nemesis watched can be missed, and the first few show whether the store has ever served.

use history::{Interval, Time};
use results::StoreFailure;
use results::event_log::{HealthEvent, RunEvent};

use super::{Spans, availability, waits};
use crate::rules::doubt_of_miss;
use crate::{Facts, ServiceAnswers};

/// So many of the first waits are asked about, and so many of the watched ones.
const MAX_WAITS: usize = 64;

/// What the record must answer for the misses so far.
pub struct LiveQuestions {
    pub waits: Vec<Interval>,
    /// The record must have been read up to this time.
    pub as_of: Time,
    /// Where each of `waits` is among all the waits.
    indices: Vec<usize>,
}

impl LiveQuestions {
    /// `None` if nothing can have been missed.
    pub fn of(facts: &Facts) -> Option<LiveQuestions> {
        let watched = facts.log.iter().filter(|it| it.event == RunEvent::Health(HealthEvent::ClusterWatched));
        let watched: Spans = watched.map(|it| it.during).collect();
        let (as_of, all) = (watched.hull()?.until, waits(facts));
        let later = (MAX_WAITS..all.len()).filter(|&index| !watched.touching(all[index]).is_empty());
        let indices = Vec::from_iter((0..all.len().min(MAX_WAITS)).chain(later.take(MAX_WAITS)));
        Some(LiveQuestions { waits: indices.iter().map(|&index| all[index]).collect(), as_of, indices })
    }

    /// The limits that the store has missed, and that nothing so far excuses.
    pub fn missed(&self, facts: &Facts, answers: ServiceAnswers) -> Vec<StoreFailure> {
        let mut waits = vec![Default::default(); self.indices.last().map_or(0, |last| last + 1)];
        for (&index, answer) in self.indices.iter().zip(answers.waits) {
            waits[index] = answer;
        }
        let mut missed = availability(facts, &ServiceAnswers { waits, ..answers }).missed;
        // The facts lack the machines' latest reports, and each is asked again before a miss is announced.
        let timeline = facts.timeline();
        let unchecked = timeline.hosts().unchecked(&facts.plan);
        let excuses = Vec::from_iter(timeline.excuses().into_iter().filter(|it| !unchecked.contains(it)));
        missed.retain(|miss| doubt_of_miss(facts, &excuses, miss).is_none());
        missed
    }
}
