//! The controller's part in the record: acknowledging it, keeping its copies, and ending it.
//!
//! The stream manager is stateless. Each step starts from the catalog and the recorders' inventories, and
//! ends in a compare-and-write, so a successor can continue from any point, and two at once are safe. Writers
//! never wait for it.

mod fence;
mod seal;
mod survey;

use std::sync::Arc;

use anyhow::Result;
use coordination::timeouts::RECORD_SURVEY_INTERVAL;
use coordination::{Coordinator, Role, RoleKind};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use history::Time;
use record::{FrameNo, Listed, Proof};
use rpc::Dialer;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::fence::Urgency;
use self::survey::FailedRoutes;
pub(crate) use self::survey::Survey;
use crate::Policy;
use crate::catalog::Catalog;
use crate::listing::{Listing, Published, State};
use crate::world::{RealWorld, World, live_writers};

#[derive(Clone)]
pub struct StreamManager {
    world: Arc<dyn World>,
    policy: Policy,
    stamp: Arc<dyn Fn() -> BoxFuture<'static, Time> + Send + Sync>,
    health: watch::Sender<Health>,
    failed_routes: Arc<FailedRoutes>,
}

/// The state of the record as of the last round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// How many operations' starts lie before the published positions.
    pub acknowledged: u64,
    /// Acknowledged frames that have fewer copies than they should.
    pub short_frames: u64,
    /// Those among them that no answering recorder has.
    pub missing_frames: u64,
    /// Whether waiting can't make the record whole: an end is unproved, or frames are missing although
    /// every recorder answered.
    pub has_gap: bool,
}

impl StreamManager {
    /// `stamp` gives a reading of the reference clock that was taken after it was called.
    pub fn of_run<F>(
        store: &Coordinator,
        dialer: &Dialer,
        policy: Policy,
        stamp: impl Fn() -> F + Send + Sync + 'static,
    ) -> StreamManager
    where
        F: Future<Output = Time> + Send + 'static,
    {
        StreamManager::new_in(Arc::new(RealWorld::of_run(store, dialer)), policy, stamp)
    }

    pub(crate) fn new_in<F>(
        world: Arc<dyn World>,
        policy: Policy,
        stamp: impl Fn() -> F + Send + Sync + 'static,
    ) -> StreamManager
    where
        F: Future<Output = Time> + Send + 'static,
    {
        StreamManager {
            world,
            policy,
            stamp: Arc::new(move || stamp().boxed()),
            health: watch::Sender::default(),
            failed_routes: Arc::default(),
        }
    }

    /// Once a second: publishes how far the streams are acknowledged, restores lost copies, and closes
    /// the streams of processes that have lost their leases. It returns only if the catalog is out of
    /// reach, and may be dropped at any point.
    pub async fn tend(&self) -> Result<std::convert::Infallible> {
        let keep_copies = async {
            loop {
                let next = Instant::now() + RECORD_SURVEY_INTERVAL;
                self.keep_copies().await?;
                sleep_until(next).await;
            }
        };
        // A separate loop, because closing waits for the reference clock, which may be failing over.
        let close_abandoned = async {
            loop {
                let next = Instant::now() + RECORD_SURVEY_INTERVAL / 2;
                self.close_abandoned().await?;
                sleep_until(next).await;
            }
        };
        tokio::select! {
            biased;
            failed = keep_copies => failed,
            failed = close_abandoned => failed,
        }
    }

    /// The streams of operations so far. `None` while an open one has no acknowledged frame, since a reader could not
    /// tell from when on that stream may have operations.
    pub async fn list(&self) -> Result<Option<Vec<Listed>>> {
        let catalog = Catalog::read(&*self.world).await?;
        let list = |listing: &Listing| {
            let (stream, workers, closure) = (listing.stream, listing.workers.clone(), listing.closure());
            let has_begun = closure.is_some() || catalog.settled(listing).frame > FrameNo(0);
            has_begun.then_some(Listed { stream, workers, closure })
        };
        Ok(catalog.listings.iter().filter(|listing| !listing.holds_events()).map(list).collect())
    }

    pub fn health(&self) -> Health {
        *self.health.borrow()
    }

    /// Whether the record would stay whole without the `silent` recorders: the others show that they have every settled
    /// frame, and are enough to prove where each open stream ends.
    pub async fn can_spare(&self, silent: &[Role]) -> Result<bool> {
        let catalog = Catalog::read(&*self.world).await?;
        let mut others = self.world.live(RoleKind::Recorder).await?;
        others.retain(|recorder| !silent.contains(recorder));
        let survey = Survey::of(&*self.world, others, false).await;
        let is_provable =
            |listing: &Listing| listing.closure().is_some() || survey.can_fence(&listing.segment);
        Ok(catalog.listings.iter().all(is_provable) && self.assess(&catalog, &survey).missing_frames == 0)
    }

    async fn keep_copies(&self) -> Result<()> {
        // Copies are judged only up to what was settled before the survey began. Beyond that, a
        // recorder that seems to lack frames may merely have answered first.
        let catalog = Catalog::read(&*self.world).await?;
        let survey = Survey::take(&*self.world, false).await?;

        let position = |listing: &Listing| catalog.settled(listing).max(survey.acknowledged(listing.stream));
        let positions: Published =
            catalog.listings.iter().map(|one| (one.stream.id, position(one))).collect();
        let acknowledged = positions.values().map(|position| position.issued).sum();
        if positions != catalog.published {
            self.world.publish(positions).await?;
        }
        self.health.send_replace(Health { acknowledged, ..self.assess(&catalog, &survey) });
        self.restore(&catalog, &survey, Instant::now() + RECORD_SURVEY_INTERVAL).await;
        Ok(())
    }

    async fn restore(&self, catalog: &Catalog, survey: &Survey, deadline: Instant) -> bool {
        let wanted = catalog.listings.iter().map(|one| (one.stream, FrameNo(0)..catalog.settled(one).frame));
        let restores = wanted
            .map(|wanted| survey.restore(&*self.world, self.policy, &self.failed_routes, wanted, deadline));
        join_all(restores).await.contains(&true)
    }

    fn assess(&self, catalog: &Catalog, survey: &Survey) -> Health {
        let mut health = Health::default();
        for listing in &catalog.listings {
            for extent in survey.extents(listing.stream, FrameNo(0)..catalog.settled(listing).frame) {
                let frames = u64::from(extent.frames.end.0 - extent.frames.start.0);
                health.short_frames += if extent.is_short(self.policy) { frames } else { 0 };
                health.missing_frames += if extent.holders.is_empty() { frames } else { 0 };
            }
        }
        let mut closures = catalog.listings.iter().filter_map(Listing::closure);
        health.has_gap = closures.any(|closure| closure.proof == Proof::Unproved)
            || health.missing_frames > 0 && survey.silent == 0;
        health
    }

    async fn close_abandoned(&self) -> Result<()> {
        // Read the catalog first, since a writer takes its lease before it opens a stream.
        let catalog = Catalog::read(&*self.world).await?;
        let writers = live_writers(&*self.world).await?;
        let abandoned = |listing: &&Listing| match listing.state {
            State::Open => !writers.contains(&listing.driver),
            State::Fencing => true,
            State::Closed(_) => false,
        };
        let listings = catalog.listings.iter().filter(abandoned);
        try_join_all(listings.map(|listing| self.try_to_close(listing.clone(), Urgency::None))).await?;
        Ok(())
    }
}
