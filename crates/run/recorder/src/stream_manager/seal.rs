//! Seals the record.

use std::time::Duration;

use anyhow::{Context, Result};
use record::{FrameNo, Manifest, Proof, Sealed, Summary};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::StreamManager;
use super::fence::SILENCE_TIMEOUT;
use super::survey::Survey;
use crate::catalog::{Catalog, View};
use crate::listing::Slot;
use crate::tail::StreamTail;

/// How long the verdict may wait for spare copies. A frame that has one copy is not a gap.
const RESTORE_LIMIT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

impl StreamManager {
    /// Seals the record: forbids new streams, fences any that is not closed, has the recorders check their
    /// disks, and returns what the record holds. It can be called again, by this stream manager or by a
    /// successor.
    pub async fn seal(&self) -> Result<Manifest> {
        self.end_catalog().await?;
        let catalog = self.close_all(|_| true).await?;
        let survey = self.audit(&catalog).await?;

        let (mut manifest, mut machines) = (Manifest::default(), Vec::new());
        for listing in &catalog.listings {
            let closure = listing.closure().context("a stream was opened after the seal")?;
            let extents = survey.extents(listing.stream, FrameNo(0)..closure.end.frame);
            machines.extend(extents.iter().map(|extent| extent.machines()));
            let lost =
                extents.iter().find(|extent| extent.holders.is_empty()).map(|extent| extent.frames.start);
            let (driver, workers) = (listing.driver.to_string(), listing.workers.clone());
            let sealed = Sealed { stream: listing.stream, driver, workers, closure };

            if listing.holds_events() {
                manifest.gaps.extend(sealed.missing_events(lost.unwrap_or(closure.end.frame)));
                manifest.event_streams.push(sealed);
                continue;
            }
            if closure.proof != Proof::Unproved && lost.is_none() {
                manifest.recorded += closure.end.issued;
            } else {
                let summary = self.read_through(&catalog.view(listing)).await?;
                manifest.recorded += summary.recorded;
                manifest.gaps.extend(summary.gap);
            }
            manifest.streams.push(sealed);
        }
        Ok(Manifest { machines: machines.into_iter().min().unwrap_or(0), ..manifest })
    }

    async fn end_catalog(&self) -> Result<()> {
        loop {
            let catalog = Catalog::read(&*self.world).await?;
            if catalog.ended || self.world.swap(catalog.next_slot(), None, Slot::End).await? {
                return Ok(());
            }
        }
    }

    /// Surveys audited disks, until all copies are there or no more can be done about it.
    async fn audit(&self, catalog: &Catalog) -> Result<Survey> {
        let (began, mut deadline) = (self.world.active_time().stopwatch(), None);
        loop {
            let survey = Survey::take(&*self.world, true).await?;
            // The first survey may have waited as long for a silent recorder.
            let deadline = *deadline.get_or_insert(Instant::now() + RESTORE_LIMIT);
            if self.restore(catalog, &survey, deadline).await {
                continue;
            }
            let is_missing = self.assess(catalog, &survey).missing_frames > 0;
            if !is_missing || survey.silent == 0 || began.elapsed() > SILENCE_TIMEOUT {
                return Ok(survey);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Reads a whole stream, since only its frames show how much of it exists and when its gap begins.
    async fn read_through(&self, view: &View) -> Result<Summary> {
        let mut tail = StreamTail::new(self.world.clone(), view.listing.stream.id, Default::default());
        loop {
            match tail.step(view).await.map(|step| step.summary) {
                Ok(Some(summary)) => return Ok(summary),
                Ok(None) => {}
                Err(error) => {
                    warn!("what can't be reached counts as lost: {error:#}");
                    return Ok(tail.assembler.end(view.listing.closure().as_ref(), &mut Vec::new()));
                }
            }
        }
    }
}
