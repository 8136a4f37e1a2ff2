//! Drains an at-least-once queue during the load, as soon as one of its messages is overdue.
//!
//! Only a drain can show that a message is lost, and a drain proves nothing while a fault is in force or another consumer
//! is open. So the controller lets the store [settle](crate::settled_reads), and makes the [same drain](crate::drain) as at
//! the end, of those queues alone. A correct store soon delivers the message.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use coordination::RoleKind;
use coordination::timeouts::{LONG_CALL_TIMEOUT, ROLE_FAILOVER_TIMEOUT};
use driver::{Drain, Drained, Search};
use futures::future::select_all;
use history::{Time, count};
use results::event_log::SuspensionCause;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use crate::OnFailure;
use crate::drain::{DRIVER, Scope};
use crate::placement::Slot;
use crate::run::Run;

const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
/// The drain is put off if a clock jump may hide a message for longer than this from now.
const LONGEST_CLOCK_WAIT: Duration = Duration::from_secs(10);
/// The fault journal is read for such queues during at most one part in so many of the time.
const JOURNAL_READING_SHARE: u32 = 20;
/// The run's state must fit in one value of the coordination store. The losses of other queues are left to the last drain.
const QUEUES_KEPT: usize = 4096;

impl Run {
    pub(crate) async fn drain_overdue_queues(&self) -> Result<()> {
        if !self.hold_while(|| async { Ok(self.overdue(None).await?.is_some()) }).await? {
            return Ok(());
        }
        let began = self.context.active_time().stopwatch();
        let outcome = self.while_settled(SuspensionCause::EarlyDrain, self.find_losses()).await;
        let lost = outcome.as_ref().cloned().unwrap_or_default();
        self.update_state(|state| state.drained_at = lost.clone().into_iter().take(QUEUES_KEPT).collect())
            .await?;
        info!(
            "the load was suspended for {:.1?}, and {} lost a message",
            began.elapsed(),
            queues(lost.len())
        );
        if !outcome?.is_empty() {
            // With `--fail-fast`, an episode that began now would only be cut short.
            timeout(CONFIRMATION_WAIT, self.until(|state| state.first_violation.is_some())).await.ok();
        }
        Ok(())
    }

    /// Has each checker confirm the losses that an early drain has found, and each of its successors too.
    pub(crate) async fn keep_confirming_losses(&self) -> Result<Infallible> {
        self.until(|state| !state.drained_at.is_empty()).await;
        let tell = async |slot| -> Result<Infallible> {
            loop {
                let request = live_check::ConfirmLosses {
                    drained_at: self.state().drained_at,
                    as_of: self.stamp().await?,
                };
                let (checker, _) = self.roles.ask(slot, &request, LONG_CALL_TIMEOUT).await?;
                self.roles.await_loss(&checker).await;
            }
        };
        let checkers = Slot::all(RoleKind::Checker, &self.run_spec.plan);
        // Only the live view and `--fail-fast` depend on that.
        let Err(error) = select_all(checkers.map(|slot| Box::pin(tell(slot)))).await.0;
        self.note_event(format!("the losses of a drain during the load were left to the end: {error:#}"))
            .await?;
        std::future::pending().await
    }

    /// For each queue that still lacks messages, returns when its drain began.
    async fn find_losses(&self) -> Result<BTreeMap<u64, Time>> {
        let at = self.stamp().await?;
        let Some(mut scope) = self.overdue(Some(at)).await? else { return Ok(BTreeMap::new()) };
        let keys = scope.only.clone().unwrap_or_default();
        let clock_wait = scope.hidden_until.map(|until| until.since(at)).unwrap_or_default();
        info!(?clock_wait, "the load is suspended, to drain {} with an overdue message", queues(keys.len()));

        // Most late messages come at once, and then need no probes.
        let search = Search { keys: keys.clone(), waiting: "an overdue message".into(), is_early: true };
        self.ask_while_busy(DRIVER, &search).await?;
        let (began, missing) =
            (self.context.active_time().stopwatch(), self.sought(&scope, self.stamp().await?).await?);
        if missing.is_empty() {
            return Ok(BTreeMap::new());
        }
        let drain = Drain { keys, is_early: true, ..Drain::default() };
        if let Drained::No { why } = self.ask_while_busy(DRIVER, &drain).await?.1 {
            bail!(why);
        }
        let is_unchanged = self.sought(&scope, self.stamp().await?).await? == missing;
        // Only the time since the true clock caught up counts.
        let searched_for = began.elapsed().saturating_sub(clock_wait);
        scope.hidden_until.take_if(|_| !searched_for.is_zero());
        let missing = self.search(&scope, if is_unchanged { searched_for } else { Duration::ZERO }).await?;
        Ok(missing.into_keys().map(|key| (key, at)).collect())
    }

    /// The queues with an overdue message, if there are any, and now is the time to drain them.
    async fn overdue(&self, as_of: Option<Time>) -> Result<Option<Scope>> {
        let shares =
            self.roles.poll(RoleKind::Checker, &live_check::Overdue { as_of }, ROLE_FAILOVER_TIMEOUT).await;
        let queues = Vec::from_iter(shares.into_iter().flat_map(|(_, share)| share));
        if queues.is_empty() {
            return Ok(None);
        }
        let (now, began) = (self.stamp().await?, Instant::now());
        let hidden_until = self.known_journal.lock().await.hidden_until(&self.store, now).await?;
        let reading_time = began.elapsed();
        let hidden_until = hidden_until.filter(|until| until.0 > now.0);
        let clock_wait = hidden_until.map_or(Duration::ZERO, |until| until.since(now));
        if clock_wait > LONGEST_CLOCK_WAIT {
            sleep(reading_time * JOURNAL_READING_SHARE).await;
            return Ok(None);
        }
        Ok(self.is_worth_draining(now).then_some(Scope { only: Some(queues), hidden_until }))
    }

    /// A run that goes on after a violation makes both drains, so the first must bring the news much sooner.
    fn is_worth_draining(&self, now: Time) -> bool {
        self.run_spec.on_failure == OnFailure::Stop
            || self.load_left(now) > self.run_spec.plan.tester.final_reads_timeout
    }
}

fn queues(number: usize) -> String {
    count(number as u64, "queue")
}
