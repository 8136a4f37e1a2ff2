//! Runs that turn up once the ledger is final.
//!
//! A machine that was cut off or preempted keeps the runs that may hold a finding. And the archive may have runs that a
//! ledger has forgotten, if that was restored from a backup. Neither earns the hunt anything, but their failures stand.

use crate::hunt::MAX_GIVEN_UP;
use crate::{Hunt, KeptRun, RunName, Summary};

impl Hunt {
    /// Takes in a run that the tally does not have, and returns whether the result refers to its files.
    pub fn add_late_run(&mut self, name: RunName, mut summary: Summary) -> bool {
        self.classify(&mut summary);
        let (is_of_search, tally) = (self.may_have_lost(name.number), &mut self.ledger.tally);
        summary.failures.retain(|it| tally.runs_with(&it.signature) == 0);
        summary
            .leads
            .retain(|it| is_of_search && it.failure.known.is_none() && tally.runs_with(&it.outcome()) == 0);
        let has_new_failure = summary.failures.iter().any(|it| it.known.is_none());
        let suspicion = summary.suspicion.take().filter(|_| is_of_search && !has_new_failure);
        if summary.failures.is_empty() && summary.leads.is_empty() && suspicion.is_none() {
            return false;
        }
        suspicion.iter().for_each(|why| tally.note_problem(&format!("in {name}, which was given up, {why}")));
        tally.add_failures(name, &summary, true);
        tally.add_uncounted(&summary);
        tally.kept.push(KeptRun { name, shortfall: None });
        self.follow_leads(name, None, &mut summary);
        true
    }

    /// Notes that every run that `machine` kept has been [added](Self::add_late_run).
    pub fn note_heard(&mut self, machine: &str) {
        self.ledger.tally.unheard.remove(machine);
    }

    /// Notes whether a kept run is in the archive.
    pub fn note_archived(&mut self, number: u64, is_archived: bool) {
        let unarchived = &mut self.ledger.tally.unarchived;
        _ = if is_archived { unarchived.remove(&number) } else { unarchived.insert(number) };
    }

    /// False for a trial of a shrunk schedule, and for a run that was counted.
    fn may_have_lost(&self, number: u64) -> bool {
        let given_up = &self.ledger.given_up;
        let is_too_old = given_up.len() == MAX_GIVEN_UP && given_up.keys().all(|later| number < *later);
        given_up.contains_key(&number) || is_too_old || number > self.ledger.started
    }
}
