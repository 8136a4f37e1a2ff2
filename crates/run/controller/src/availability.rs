//! The recovery limits that the store has missed so far, by the verdict's own rules.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use coordination::RoleKind;
use coordination::timeouts::LONG_CALL_TIMEOUT;
use futures::future::try_join_all;
use results::event_log::{HealthEvent, LoggedEvent, ReplyEvent, RunEvent};
use results::{Phase, StoreFailure};
use tokio::time::{Instant, sleep};
use tracing::debug;
use verdict::{LiveQuestions, ServiceAnswers};

use crate::placement::Slot;
use crate::run::{Run, driver_crashes};
use crate::whole_reads::WholeReads;
use crate::world::on_other_thread;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a wait is judged. The drivers' last events about it may follow the nemesis's.
const TIMES_JUDGED: u32 = 4;

impl Run {
    /// Returns once the checkers have caught up with the last wait that could have been missed.
    pub(crate) async fn missed_recoveries(&self) -> Result<Vec<StoreFailure>> {
        let facts = self.facts().await?;
        let (questions, facts) = on_other_thread(move || Ok((LiveQuestions::of(&facts), facts))).await?;
        let Some(questions) = questions else { return Ok(Vec::new()) };
        let request = live_check::Served { waits: questions.waits.clone(), as_of: questions.as_of };
        let shares = Slot::all(RoleKind::Checker, &facts.plan)
            .map(|checker| self.roles.ask(checker, &request, LONG_CALL_TIMEOUT));
        let mut answers = ServiceAnswers::default();
        try_join_all(shares).await?.into_iter().for_each(|(_, share)| answers.merge(share));
        on_other_thread(move || Ok(questions.missed(&facts, answers))).await
    }

    /// Keeps the live view's misses up to date. Nothing else depends on that, so an error only delays it.
    pub(crate) async fn watch_availability(&self) -> Infallible {
        let is_watched = |logged: &LoggedEvent| logged.event == RunEvent::Health(HealthEvent::ClusterWatched);
        let is_hang =
            |logged: &LoggedEvent| matches!(logged.event, RunEvent::Reply(ReplyEvent::Unanswered { .. }));
        let (mut known, mut times_left, mut has_new_hang) = (0, 0, false);
        let (mut for_misses, mut for_hangs) = (WholeReads::default(), WholeReads::default());
        while self.phase() < Phase::Checking {
            sleep(POLL_INTERVAL).await;
            let events;
            (events, known) = self
                .log
                .read_where(known, |logged| !logged.repeats_episode())
                .await
                .unwrap_or((Vec::new(), known));
            self.note_events(&events, known);
            has_new_hang |= events.iter().any(is_hang);
            if has_new_hang && for_hangs.admit(self.loaded()) {
                has_new_hang = self.note_hangs().await.is_err();
            }
            self.note_lost_replies(&events).await;
            times_left = if events.iter().any(is_watched) { TIMES_JUDGED } else { times_left };
            if times_left > 0 && for_misses.admit(self.loaded()) {
                match self.missed_recoveries().await {
                    Ok(missed) => (self.reports().missed, times_left) = (missed, times_left - 1),
                    Err(error) => debug!("can't judge the store's recovery yet: {error:#}"),
                }
            }
        }
        std::future::pending().await
    }

    /// A reply that a driver or its adapter has lost rules out a pass, as the live view and `--fail-fast` must know.
    async fn note_lost_replies(&self, events: &[LoggedEvent]) {
        let crashes = driver_crashes(&self.store).await.unwrap_or_default();
        if let Some(why) = events.iter().filter_map(verdict::rules_out_pass).chain(crashes).next() {
            self.reports().lost_reply.get_or_insert((why, Instant::now()));
        }
    }

    /// An adapter that hung with no fault to explain it may be stuck at a damaged reply.
    async fn note_hangs(&self) -> Result<()> {
        let facts = self.facts().await?;
        let reasons = on_other_thread(move || Ok(verdict::unexplained_hangs(&facts))).await?;
        self.reports().unexplained_hang = reasons.into_iter().next();
        Ok(())
    }
}
