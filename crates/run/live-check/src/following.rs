//! Follows the record, from its start and, after a failover, also from a checkpoint.
//!
//! Only the *whole* reading has certificates and evidence. The *resumed* one answers the controller and finds violations
//! until the whole one has caught up with it, and is then dropped.

use std::io;
use std::time::Duration;

use analysis::streaming::{Suspect, checkpoint};
use anyhow::{Context, Result};
use clock_sync::Follower;
use history::{Model, Moment, Time};
use record::Summary;
use recorder::{Batch, Place, Tail};
use tokio::sync::{MappedMutexGuard, MutexGuard, mpsc};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};
use tracing::{info, warn};

use crate::blocking::in_place;
use crate::checkpoints::{self, FETCH_TIMEOUT, INTERVAL};
use crate::reading::Reading;
use crate::{Checker, Confirmed, Settings};

/// Checkpoints take at most one part in so many of a checker's time.
const CHECKPOINT_SHARE: u32 = 100;
/// A successor reads this much of a night's record in about 2 s.
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// While it catches up, the whole reading of FIFO queues takes this many operations at a time, so that each backlog is
/// searched less often. Lists and registers are mostly cold, and gain nothing by that.
const CATCH_UP_ROUND: usize = 1 << 17;

pub(crate) struct Readings {
    /// `None` once the checker has concluded.
    pub whole: Option<Reading>,
    pub resumed: Option<Reading>,
    pub next_checkpoint: Instant,
}

/// A reading and a tail that go on from the share's latest checkpoint, if there is one.
pub(crate) async fn resume(
    context: &coordination::RoleContext,
    settings: &Settings,
) -> Option<(Reading, Tail, Batch)> {
    let resume = async {
        let Some(bytes) = checkpoints::load(context, settings.share.index).await? else { return Ok(None) };
        let (mut reading, bytes) =
            (Reading::new(settings, Box::new(io::sink()), &context.folder), &mut &bytes[..]);
        let mut tail = Tail::resume(context, checkpoint::take(bytes)?);
        in_place(|| reading.restore(bytes))?;
        // This fails if the checkpoint is that of an earlier segment.
        anyhow::Ok(tail.next().await?.map(|first| (reading, tail, first)))
    };
    let resumed = timeout(FETCH_TIMEOUT, resume).await.context("that timed out").flatten();
    resumed.inspect_err(|error| warn!("can't go on from a checkpoint: {error:#}")).ok().flatten()
}

impl Checker {
    /// The reading that is furthest ahead.
    pub(crate) async fn reading(&self) -> Result<MappedMutexGuard<'_, Reading>> {
        let leading = MutexGuard::try_map(self.readings.lock().await, |all| {
            all.resumed.as_mut().or(all.whole.as_mut())
        });
        leading.ok().context("the checker has already concluded")
    }

    /// A reading that knows every key, once the leading one has got as far as `as_of`. A checkpoint leaves out what was on
    /// disk, so this may have to wait for the whole reading.
    pub(crate) async fn complete_reading(&self, as_of: Time) -> Result<MappedMutexGuard<'_, Reading>> {
        let leading = self.reading().await?;
        if !leading.shard.is_partial() {
            return Ok(leading);
        }
        drop(leading);
        self.whole_watermark.subscribe().wait_for(|watermark| *watermark >= as_of.exact()).await?;
        let whole = MutexGuard::try_map(self.readings.lock().await, |all| all.whole.as_mut());
        whole.ok().context("the checker has already concluded")
    }

    /// Follows the record until the whole reading has caught up.
    pub(crate) async fn follow_resumed(
        &self,
        mut tail: Tail,
        first: Batch,
        suspects: mpsc::UnboundedSender<Suspect>,
    ) -> Result<()> {
        let mut next = Some(first);
        while let Some(mut batch) = next {
            self.keep_own_share(&mut batch).await?;
            let mut readings = self.readings.lock().await;
            let Readings { resumed: Some(reading), next_checkpoint, .. } = &mut *readings else { break };
            pass_on(reading.advance(batch.ops, batch.watermark, &batch.ended)?, &suspects)?;
            self.publish(reading, &tail, batch.place, next_checkpoint);
            drop(readings);
            next = tail.next().await?;
        }
        Ok(())
    }

    /// Follows the record from its start to its end. Returns each stream's summary.
    pub(crate) async fn follow_whole(
        &self,
        mut tail: Tail,
        suspects: mpsc::UnboundedSender<Suspect>,
        time: &Follower,
    ) -> Result<Vec<Summary>> {
        // The resumed reading has the core to itself until it has reached the present.
        if self.readings.lock().await.resumed.is_some() {
            timeout(INTERVAL, async { self.read_up_to(time.stamp().await).await }).await.ok();
            info!("went on from a checkpoint, and will now read the record from its start");
        }
        let (mut streams, mut round) = (Vec::new(), Vec::new());
        while let Some(mut batch) = tail.next().await? {
            self.keep_own_share(&mut batch).await?;
            self.traffic
                .lock()
                .await
                .as_mut()
                .context("the checker concluded before the record ended")?
                .note(&batch.ops);
            let mut readings = self.readings.lock().await;
            let Readings { whole, resumed, next_checkpoint } = &mut *readings;
            let whole = whole.as_mut().context("the checker concluded before the record ended")?;
            round.append(&mut batch.ops);
            if self.settings.check_config.model == Model::FifoQueue
                && resumed.as_ref().is_some_and(|resumed| resumed.frontier.watermark > batch.watermark)
                && round.len() < CATCH_UP_ROUND
                && batch.ended.is_empty()
            {
                continue;
            }
            pass_on(whole.advance(std::mem::take(&mut round), batch.watermark, &batch.ended)?, &suspects)?;
            // A gap may keep this reading from ever catching up.
            let is_needless = |resumed: &mut Reading| {
                resumed.frontier.watermark <= batch.watermark || whole.frontier.gap < Moment::NEVER
            };
            resumed
                .take_if(is_needless)
                .inspect(|_| info!("the reading from the record's start has caught up"));
            if resumed.is_none() {
                self.publish(whole, &tail, batch.place, next_checkpoint);
            }
            drop(readings);
            self.whole_watermark.send_replace(batch.watermark);
            streams.extend(batch.ended);
            yield_now().await;
        }
        Ok(streams)
    }

    /// A clock that broke the drift limit is reported before any violation that it may have caused.
    async fn keep_own_share(&self, batch: &mut Batch) -> Result<()> {
        if !batch.suspect_streams.is_empty() {
            self.clocks_are_suspect
                .get_or_try_init(async || self.context.store.put(&Confirmed::CLOCKS_ARE_SUSPECT, &true).await)
                .await?;
            // Either reading may be the further ahead.
            let contradictions =
                |streams: &[Summary]| streams.iter().map(|it| it.contradictions).sum::<u64>();
            if contradictions(&batch.suspect_streams) > contradictions(&self.suspect_streams.borrow()) {
                self.suspect_streams.send_replace(std::mem::take(&mut batch.suspect_streams));
            }
        }
        batch.ops.retain(|timed| self.settings.share.has(timed.key));
        Ok(())
    }

    /// Reports the progress of the leading `reading`, and keeps its checkpoints coming.
    fn publish(&self, reading: &Reading, tail: &Tail, place: Option<Place>, next_checkpoint: &mut Instant) {
        self.progress.send_modify(|progress| {
            (progress.operations, progress.watermark) = (reading.operations, reading.frontier.watermark);
            progress.has_gap = reading.frontier.gap != Moment::NEVER;
        });
        let began = Instant::now();
        if let Some(place) = place {
            let mut bytes = Vec::new();
            let saved = in_place(|| {
                checkpoint::put(&mut bytes, &place);
                reading.save(&mut bytes);
                checkpoints::save(&self.context, self.settings.share.index, reading.frontier.watermark, bytes)
            });
            saved.unwrap_or_else(|error| warn!("can't save a checkpoint: {error:#}"));
            *next_checkpoint = began + (began.elapsed() * CHECKPOINT_SHARE).clamp(INTERVAL, MAX_INTERVAL);
        // No checker of a simulation is ever lost.
        } else if began >= *next_checkpoint && !self.context.clock.is_simulated() {
            tail.ask_for_place();
            *next_checkpoint = began + INTERVAL;
        }
    }
}

fn pass_on(found: Vec<Suspect>, suspects: &mpsc::UnboundedSender<Suspect>) -> Result<()> {
    found
        .into_iter()
        .try_for_each(|suspect| suspects.send(suspect).ok())
        .context("the recheck of suspect keys has stopped")
}
