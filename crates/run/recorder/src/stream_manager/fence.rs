//! Proving where a stream ends when its driver can't say.
//!
//! A driver that seems dead may only be frozen. So it is first stopped from moving to other recorders,
//! in the catalog, and then refused by enough of its present ones that it can never gather a quorum
//! again. Every start that was acknowledged is on one of those, so the furthest of their ends covers
//! every request that left. Frames beyond what was acknowledged only add operations that are unknown.

use std::time::Duration;

use anyhow::Result;
use coordination::timeouts::CLOCK_STAMP_TIMEOUT;
use coordination::{Role, RoleKind, RoleName};
use futures::future::{join_all, try_join_all};
use record::{Closure, Position, Proof};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::StreamManager;
use super::survey::Survey;
use crate::catalog::Catalog;
use crate::listing::{Listing, State};
use crate::message::{Fenced, Request, Response};
use crate::world::ask;

const FENCE_LIMIT: Duration = Duration::from_secs(1);
const COPY_LIMIT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long to wait for a recorder that holds its lease but does not answer.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

/// How long the closing of a stream can wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    /// Waits for a clock without limit, and for the recorders that hold their leases.
    None,
    /// Waits for a clock for [`CLOCK_STAMP_TIMEOUT`].
    Soon,
    /// Nor does it wait for a silent recorder.
    LastTry,
}

impl StreamManager {
    /// Closes a driver's stream now, whether or not the driver is dead. Once this returns, nothing
    /// more of the driver's can be acknowledged, or else the stream is marked as having a gap.
    pub async fn fence(&self, driver: &RoleName) -> Result<()> {
        self.close_all(|listing| listing.driver == *driver).await.map(drop)
    }

    /// Returns a catalog in which all the chosen streams are closed.
    pub(super) async fn close_all(&self, chosen: impl Fn(&Listing) -> bool) -> Result<Catalog> {
        let began = self.world.active_time().stopwatch();
        loop {
            let catalog = Catalog::read(&*self.world).await?;
            let open =
                catalog.listings.iter().filter(|listing| listing.closure().is_none() && chosen(listing));
            let urgency = if began.elapsed() > SILENCE_TIMEOUT { Urgency::LastTry } else { Urgency::Soon };
            let closing: Vec<_> = open.map(|listing| self.try_to_close(listing.clone(), urgency)).collect();
            if closing.is_empty() {
                return Ok(catalog);
            }
            if try_join_all(closing).await?.contains(&false) {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Returns false if the listing has changed, or if a recorder that is needed may yet answer.
    pub(super) async fn try_to_close(&self, mut listing: Listing, urgency: Urgency) -> Result<bool> {
        let world = &*self.world;
        let fencing = Listing { state: State::Fencing, ..listing.clone() };
        if listing.state == State::Open && !listing.advance(world, fencing).await? {
            return Ok(false);
        }
        // The furthest frames may be on one recorder only. Copy them and then ask again, so that the
        // loss of that recorder can't leave the stream closed at an end that nobody has.
        let (end, _) = self.fence_recorders(&listing, &listing.segment.recorders).await;
        let unsettled = (listing.stream, Catalog::read(world).await?.settled(&listing).frame..end.frame);
        let survey = Survey::take(world, false).await?;
        survey.restore(world, self.policy, &self.failed_routes, unsettled, Instant::now() + COPY_LIMIT).await;

        // Any set of the needed size proves an end. No frame is read or copied from a recorder that has lost its
        // lease, so its answer is used only if the others' are too few.
        let (needed, mut live) = (listing.segment.fences_needed(), world.live(RoleKind::Recorder).await?);
        live.retain(|recorder| listing.segment.recorders.contains(recorder));
        let (mut end, mut answered) = self.fence_recorders(&listing, &live).await;
        if answered < needed {
            if live.len() >= needed && urgency != Urgency::LastTry {
                return Ok(false);
            }
            (end, answered) = self.fence_recorders(&listing, &listing.segment.recorders).await;
        }
        let end = end.max(Catalog::read(world).await?.settled(&listing));
        let proof = if answered >= needed { Proof::Fenced } else { Proof::Unproved };
        let at = match urgency {
            _ if listing.holds_events() => None,
            Urgency::None => Some((self.stamp)().await),
            Urgency::Soon | Urgency::LastTry => {
                world.active_time().timeout(CLOCK_STAMP_TIMEOUT, (self.stamp)()).await
            }
        };
        let state = State::Closed(Closure { end, proof, at });

        let closed = listing.advance(world, Listing { state, ..listing.clone() }).await?;
        match proof {
            Proof::Unproved if closed => {
                warn!("where {} of {} ends can't be proved", listing.stream.id, listing.driver)
            }
            _ if listing.holds_events() => {}
            _ if closed => info!("fenced {} after {} operations", listing.driver, end.issued),
            _ => {}
        }
        Ok(closed)
    }

    /// Returns the furthest end among those of `recorders` that answered, and how many did.
    async fn fence_recorders(&self, listing: &Listing, recorders: &[Role]) -> (Position, usize) {
        let fence = |recorder| ask(&*self.world, recorder, Request::Fence(listing.stream), FENCE_LIMIT);
        let mut answers: Vec<Fenced> = Vec::new();
        for answer in join_all(recorders.iter().map(fence)).await {
            if let Ok(Response::Fenced(fenced)) = answer {
                answers.push(fenced);
            }
        }
        // Prefer a set that can also deliver its end.
        if answers.iter().filter(|answer| answer.intact).count() >= listing.segment.fences_needed() {
            answers.retain(|answer| answer.intact);
        }
        (answers.iter().map(|answer| answer.reached).max().unwrap_or_default(), answers.len())
    }
}
