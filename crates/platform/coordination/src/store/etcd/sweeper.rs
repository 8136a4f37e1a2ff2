//! Expires the leases whose heartbeats have stopped.
//!
//! One agent sweeps at a time. That only saves work: two at once would still be correct. The sweeper rewrites
//! a progress key in each round, and another agent takes over if that key stops changing. The write also
//! shows that etcd is accepting writes. Only such time counts against a lease, so an election expires none.
//!
//! A sweeper keeps its timers through a failed call. On busy machines a call fails every few seconds, and a
//! sweeper that restarted its timers each time would never expire a lease.

use std::collections::HashMap;
use std::time::Duration;

use etcd::kv::Compact;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use super::marker::MARKERS;
use super::{ENDED, Etcd, HEARTBEATS, RESTORED};
use crate::store::backend::{Batch, Condition, Span, Stored, Write};
use crate::store::{Backend, Error, LeaseId, Revision};
use crate::timeouts::AGENT_LEASE_TTL;

/// The key that the sweeper rewrites in each round. It holds the number of leases.
pub const PROGRESS: &str = "/faultline/sweeper";
/// Written once by each sweeper. Unlike the progress key's revision, its revision stays known when a round's
/// reply is lost.
const OWNER: &str = "/faultline/sweeper-owner";
/// Time that counts against no lease after a failed call, since holders may be looking for another member too.
const GRACE_PER_ERROR: Duration = Duration::from_millis(1500);
/// The limit on accumulated grace. It exceeds the time that a lease holder waits for one etcd member.
const MAX_GRACE: Duration = Duration::from_secs(5);
const ROUND: Duration = Duration::from_millis(400);
const TAKEOVER_DELAY: Duration = Duration::from_millis(1500);
/// Each renewal of a lease reads the progress key too. A standby reads it by itself only if it has had none for this long.
const RENEWAL_TIMEOUT: Duration = AGENT_LEASE_TTL.checked_div(4).unwrap();
/// After a stall of etcd every agent may find the progress key unchanged. At most about this many then try to take over.
const CONTENDERS: u32 = 64;
/// Every renewal leaves an old version behind in etcd. This many are kept, for watches that lag.
const REVISIONS_KEPT: i64 = 50_000;
/// A marker that is this many revisions old is taken for that of a dead agent. That is an hour on 1,000 busy machines.
const MAX_MARKER_AGE: i64 = 10_000_000;
/// etcd allows a transaction 128 writes.
const MARKERS_DELETED_AT_ONCE: usize = 100;

pub async fn serve(etcd: &Etcd) {
    loop {
        if let Err(error) = stand_by(etcd).await {
            debug!("can't sweep leases: {error}");
            sleep(TAKEOVER_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }
}

/// Takes over once the progress key has stopped changing.
async fn stand_by(etcd: &Etcd) -> Result<(), Error> {
    let read = async || Ok::<_, Error>(etcd.read(&Span::Key(PROGRESS.into())).await?.stored.pop());
    let (mut last, mut since, mut renewals) = (read().await?, Instant::now(), etcd.progress.subscribe());
    while let Some(before) = &last {
        let now = match timeout(RENEWAL_TIMEOUT, renewals.changed()).await {
            Ok(Ok(())) => renewals.borrow_and_update().clone(),
            _ => read().await?,
        };
        let leases: u32 = before.parse()?.value;
        if now != last {
            (last, since) = (now, Instant::now());
        } else if since.elapsed() >= TAKEOVER_DELAY && rand::random_ratio(CONTENDERS, leases.max(CONTENDERS))
        {
            break;
        }
    }
    Sweeper::take_over(etcd, last.map_or(Revision::ABSENT, |progress| progress.revision)).await
}

struct Sweeper<'a> {
    etcd: &'a Etcd,
    owner: Revision,
    /// How long each heartbeat key has stayed at one revision.
    silences: HashMap<(LeaseId, Revision), Duration>,
    /// What is left of the time that counts against no lease.
    grace: Duration,
    last_read: Instant,
    compacted: Revision,
}

impl<'a> Sweeper<'a> {
    /// Becomes the sweeper if the progress key is still at the given revision, and sweeps until another agent
    /// takes over.
    async fn take_over(etcd: &'a Etcd, progress: Revision) -> Result<(), Error> {
        let mut takeover = replace(PROGRESS, progress, "0".into(), None);
        takeover.writes.push(Write::Put { key: OWNER.into(), json: "null".into(), lease: None });
        let Some(owner) = etcd.apply(&takeover).await? else { return Ok(()) };
        let (silences, grace, last_read) = (HashMap::new(), Duration::ZERO, Instant::now());
        let mut sweeper = Sweeper { etcd, owner, silences, grace, last_read, compacted: Revision::ABSENT };
        loop {
            match sweeper.sweep().await {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    debug!("can't sweep leases in this round: {error}");
                    sweeper.grace = MAX_GRACE.min(sweeper.grace + GRACE_PER_ERROR);
                }
            }
            sleep(ROUND).await;
        }
    }

    /// Sweeps once. Returns false if another agent has taken over.
    async fn sweep(&mut self) -> Result<bool, Error> {
        let count = Write::Put { key: PROGRESS.into(), json: self.silences.len().to_string(), lease: None };
        let conditions = vec![Condition { key: OWNER.into(), revision: self.owner }];
        let Some(now) = self.etcd.apply(&Batch { conditions, writes: vec![count] }).await? else {
            return Ok(false);
        };
        // Measured from the end of one read to the start of the next, so that it never overestimates.
        let elapsed = self.last_read.elapsed().min(ROUND * 2);
        let heartbeats = self.etcd.read(&Span::Prefix(HEARTBEATS.into())).await?.stored;
        self.last_read = Instant::now();
        let (etcd, stopped) = (self.etcd, self.age(heartbeats, elapsed)?);
        let endings = stream::iter(stopped).map(Ok);
        endings.try_for_each_concurrent(32, |(lease, heartbeat)| end(etcd, lease, heartbeat)).await?;
        self.compact(now).await;
        Ok(true)
    }

    async fn compact(&mut self, now: Revision) {
        let revision = now.0 - REVISIONS_KEPT;
        if revision > self.compacted.0 + REVISIONS_KEPT {
            self.compacted = Revision(revision);
            if let Err(error) = self.etcd.call(Compact { revision }).await {
                debug!("etcd's history is left for the next compaction: {error}");
            }
            if let Err(error) = self.delete_old_markers(now).await {
                debug!("old markers are left for the next compaction: {error}");
            }
        }
    }

    async fn delete_old_markers(&self, now: Revision) -> Result<(), Error> {
        let markers = self.etcd.read(&Span::Prefix(MARKERS.into())).await?.stored;
        let old = markers.into_iter().filter(|marker| now.0 - marker.revision.0 > MAX_MARKER_AGE);
        let mut batch = Batch::default();
        for Stored { key, revision, .. } in old.take(MARKERS_DELETED_AT_ONCE) {
            batch.writes.push(Write::Delete(Span::Key(key.clone())));
            batch.conditions.push(Condition { key, revision });
        }
        self.etcd.apply(&batch).await.map(drop)
    }

    /// Ages the heartbeats, and returns those that have not changed for their whole TTL, or that come from a backup.
    fn age(&mut self, heartbeats: Vec<Stored>, elapsed: Duration) -> Result<Vec<(LeaseId, Stored)>, Error> {
        let excused = elapsed.min(self.grace);
        self.grace -= excused;
        let (before, elapsed) = (std::mem::take(&mut self.silences), elapsed - excused);
        let restored = heartbeats.iter().find(|stored| stored.key == RESTORED).map(|stored| stored.revision);
        let mut stopped = Vec::new();
        for heartbeat in heartbeats {
            let Some(lease) = heartbeat.lease else { continue };
            let beat = (lease, heartbeat.revision);
            let silence = before.get(&beat).map_or(Duration::ZERO, |silence| *silence + elapsed);
            self.silences.insert(beat, silence);
            let is_from_backup = restored.is_some_and(|restored| heartbeat.created < restored);
            if is_from_backup || silence >= Duration::from_millis(heartbeat.parse()?.value) {
                stopped.push((lease, heartbeat));
            }
        }
        Ok(stopped)
    }
}

/// Expires a lease in two steps. If this process dies between them, the next sweeper finds a TTL of zero and
/// finishes.
async fn end(etcd: &Etcd, lease: LeaseId, heartbeat: Stored) -> Result<(), Error> {
    match etcd.apply(&replace(&heartbeat.key, heartbeat.revision, ENDED.into(), Some(lease))).await? {
        Some(_) => etcd.revoke(lease).await,
        None => Ok(()),
    }
}

fn replace(key: &str, revision: Revision, json: String, lease: Option<LeaseId>) -> Batch {
    Batch {
        conditions: vec![Condition { key: key.into(), revision }],
        writes: vec![Write::Put { key: key.into(), json, lease }],
    }
}
