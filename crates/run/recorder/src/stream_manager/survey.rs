//! Finds which recorders hold which frames, and copies frames that have too few copies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use coordination::{Role, RoleKind, RoleName};
use futures::future::join_all;
use record::{FrameNo, Position, Stream};
use tokio::time::Instant;
use tracing::debug;

use crate::listing::Segment;
use crate::message::{Holding, Inventory, Request, Response};
use crate::world::{World, ask};
use crate::{Policy, lock};

const INVENTORY_LIMIT: Duration = Duration::from_secs(1);
const AUDIT_LIMIT: Duration = Duration::from_secs(5);
const RESTORE_LIMIT: Duration = Duration::from_secs(5);

pub struct Survey {
    answers: Vec<(Role, Inventory)>,
    /// How many live recorders did not answer, and so count as holding nothing, or can't yet tell all that they hold.
    pub silent: usize,
}

/// When each copy of a stream from one recorder to another last failed. It only decides the order of attempts.
pub type FailedRoutes = Mutex<BTreeMap<(Stream, RoleName, RoleName), Instant>>;

/// Consecutive frames that the same recorders hold.
pub struct Extent<'a> {
    pub frames: Range<FrameNo>,
    pub holders: Vec<&'a Role>,
}

impl Survey {
    /// With `audit`, each recorder checks its disk before it answers.
    pub async fn take(world: &dyn World, audit: bool) -> Result<Survey> {
        Ok(Survey::of(world, world.live(RoleKind::Recorder).await?, audit).await)
    }

    /// As [`take`](Self::take), as if only these recorders were `live`.
    pub async fn of(world: &dyn World, live: Vec<Role>, audit: bool) -> Survey {
        let limit = if audit { AUDIT_LIMIT } else { INVENTORY_LIMIT };
        let answers =
            join_all(live.iter().map(|one| ask(world, one, Request::Inventory { audit }, limit))).await;

        let mut survey = Survey { answers: Vec::new(), silent: 0 };
        for (recorder, answer) in live.into_iter().zip(answers) {
            match answer {
                Ok(Response::Inventory(inventory)) => {
                    survey.silent +=
                        usize::from(inventory.streams.values().any(|holding| holding.is_in_doubt));
                    survey.answers.push((recorder, inventory));
                }
                _ => survey.silent += 1,
            }
        }
        survey
    }

    /// Whether some recorder of each of the segment's quorums has answered.
    pub fn can_fence(&self, segment: &Segment) -> bool {
        let answers = self.answers.iter().filter(|(recorder, _)| segment.recorders.contains(recorder));
        answers.count() >= segment.fences_needed()
    }

    /// The furthest that the stream's writer has told any recorder it is acknowledged.
    pub fn acknowledged(&self, stream: Stream) -> Position {
        self.holdings(stream).map(|(_, holding)| holding.acknowledged).max().unwrap_or_default()
    }

    /// Divides `frames` wherever the holders change.
    pub fn extents(&self, stream: Stream, frames: Range<FrameNo>) -> Vec<Extent<'_>> {
        let ranges = self.holdings(stream).flat_map(|(_, holding)| holding.frames.iter());
        let mut edges: BTreeSet<FrameNo> = ranges.flat_map(|range| [range.start, range.end]).collect();
        edges.retain(|edge| frames.contains(edge));
        edges.extend([frames.start.min(frames.end), frames.end]);

        let holders = |frame| {
            let holding = self.holdings(stream).filter(|(_, holding)| holding.frames.contains(frame));
            holding.map(|(recorder, _)| recorder).collect()
        };
        let bounds = edges.iter().zip(edges.iter().skip(1));
        bounds.map(|(&start, &end)| Extent { frames: start..end, holders: holders(start) }).collect()
    }

    /// Gives each extent that is short of copies one more, as far as there is a recorder for it and
    /// time before `deadline`. Returns whether anything was copied.
    pub async fn restore(
        &self,
        world: &dyn World,
        policy: Policy,
        failed: &FailedRoutes,
        (stream, frames): (Stream, Range<FrameNo>),
        deadline: Instant,
    ) -> bool {
        let mut targets: Vec<&Role> = self.answers.iter().map(|(recorder, _)| recorder).collect();
        policy.rotate(stream.id, &mut targets);
        // A disk that can't be read may still take writes.
        targets.sort_by_key(|target| {
            self.holdings(stream).any(|(of, holding)| of == *target && holding.has_read_errors)
        });

        let mut short = self.extents(stream, frames);
        short.retain(|extent| extent.is_short(policy));
        let mut attempts = Vec::new();
        for (index, Extent { holders, .. }) in short.iter().enumerate() {
            for &target in targets.iter().filter(|target| policy.is_apart(target, holders.iter().copied())) {
                attempts.extend(holders.iter().map(|&source| (index, source, target)));
            }
        }
        // A recorder that hangs uses up a whole round, so the routes that failed most recently go last.
        let route = |source: &Role, target: &Role| (stream, source.name.clone(), target.name.clone());
        attempts.sort_by_cached_key(|(_, source, target)| lock(failed).get(&route(source, target)).copied());

        let mut left: Vec<_> = short.iter().map(|extent| extent.frames.clone()).collect();
        for (index, source, target) in attempts {
            if let Err(error) = copy(world, stream, &mut left[index], source, target, deadline).await {
                debug!("{} did not copy {} from {}: {error:#}", target.name, stream.id, source.name);
                lock(failed).insert(route(source, target), Instant::now());
            }
        }
        short.iter().zip(left).any(|(extent, left)| left != extent.frames)
    }

    fn holdings(&self, stream: Stream) -> impl Iterator<Item = (&Role, &Holding)> {
        self.answers.iter().filter_map(move |(recorder, all)| Some((recorder, all.streams.get(&stream)?)))
    }
}

impl Extent<'_> {
    pub fn is_short(&self, policy: Policy) -> bool {
        policy.pick(self.holders.iter().copied()).len() < policy.copies
    }

    pub fn machines(&self) -> usize {
        self.holders.iter().map(|holder| &holder.machine).collect::<BTreeSet<_>>().len()
    }
}

/// Has `target` fetch from `source`, so that no frame passes through the controller. What is still in
/// `left` afterwards is for another pair to try.
async fn copy(
    world: &dyn World,
    stream: Stream,
    left: &mut Range<FrameNo>,
    source: &Role,
    target: &Role,
    deadline: Instant,
) -> Result<()> {
    while !left.is_empty() && Instant::now() < deadline {
        let request = Request::Restore { stream, frames: left.clone(), source: source.clone() };
        match ask(world, target, request, RESTORE_LIMIT).await? {
            Response::Stored(end) if end > left.start => left.start = end,
            other => return Err(other.unexpected()),
        }
    }
    Ok(())
}
