//! Journals a missed recovery limit.

use history::Interval;
use results::journal::{Failure, Nodes, names};
use results::{StoreFailure, StoreFailureKind};
use verdict::attribution::{Answer, Effect};

use crate::journal;
use crate::supervise::failures::Failures;

impl Failures {
    /// Journals that the store did not serve throughout `waited`, although no fault was in force. It names the nodes
    /// that keep crashing, or else the `suspects`. Returns false if the store is not at fault: a node keeps stopping
    /// for an expected reason, or only nodes with damaged disks refuse to serve.
    pub async fn note_no_recovery(
        &self,
        suspects: Nodes,
        waited: Interval,
        why: &str,
    ) -> Result<bool, coordination::Error> {
        let exited = {
            let (damaged, timeline) = (self.damaged(), self.timeline.lock());
            let (halfway, exited) =
                (waited.from + waited.until.since(waited.from) / 2, timeline.crashing(waited));
            let mut recent = timeline.exits().iter().filter(|exit| exit.during.until.0 >= halfway.0);
            if exited.is_empty() && suspects.is_subset(&damaged)
                || recent.any(|exit| exit.answer != Answer::Crash)
                || timeline
                    .excuses()
                    .iter()
                    .any(|it| it.effects == [Effect::LateSilence] && it.covers_wait(&suspects, waited))
            {
                return Ok(false);
            }
            exited
        };
        let (nodes, subject) = match exited.is_empty() {
            true => (suspects, "the store".to_owned()),
            false => (exited.clone(), names(&exited).join(" ")),
        };
        let evidence = format!("{subject} did not recover: {why}");
        let failure = StoreFailure::new(StoreFailureKind::NoRecovery, nodes, waited, evidence);
        let number = {
            let mut missed = self.missed.lock();
            let was_down = std::mem::replace(&mut missed.1, true);
            (!was_down).then(|| (missed.0.push(failure.clone()), missed.0.len() - 1).1)
        };
        if let Some(number) = number {
            journal::write_failure(&self.store, number, &Failure { failure, exit: None }).await?;
        }
        journal::withdraw_provisional_unserved(&self.store).await.map(|()| true)
    }
}
