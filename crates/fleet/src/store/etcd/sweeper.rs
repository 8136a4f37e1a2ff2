//! Ends the leases whose pulse has stopped.
//!
//! One agent does it at a time, only to save work: two at once would be just as right. The sweeper
//! rewrites a baton in each round, and the others take it if it lies still. That write also shows that
//! etcd is taking writes, and only such time counts against a lease, so an election ends none.

use std::collections::HashMap;
use std::time::Duration;

use etcd::kv::Compact;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tracing::debug;

use super::{ENDED, Etcd, PULSES};
use crate::store::backend::{Batch, Condition, Span, Stored, Write};
use crate::store::{Backend, Error, LeaseId, Revision};

/// Holds the number of leases.
const BATON: &str = "/faultline/sweeper";
const ROUND: Duration = Duration::from_millis(400);
const BATON_DROPPED: Duration = Duration::from_millis(1500);
/// The more leases there are, the more agents, and so the more rarely each need look at the baton.
const REST_FOR_EACH_LEASE: Duration = Duration::from_millis(20);
/// Every renewal leaves an old version behind in etcd. This many are kept, for watches that lag.
const REVISIONS_KEPT: i64 = 50_000;

pub async fn serve(etcd: &Etcd) {
    loop {
        if let Err(error) = stand_by(etcd).await {
            debug!("can't sweep leases: {error}");
            sleep(BATON_DROPPED.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }
}

async fn stand_by(etcd: &Etcd) -> Result<(), Error> {
    let look = async || Ok::<_, Error>(etcd.read(&Span::Key(BATON.into())).await?.stored.pop());
    let Some(before) = look().await? else { return Sweeper::new(etcd, Revision::ABSENT).sweep().await };
    sleep(BATON_DROPPED).await;
    if look().await?.as_ref() == Some(&before) {
        return Sweeper::new(etcd, before.revision).sweep().await;
    }
    let leases: u32 = before.parse()?.value;
    sleep((REST_FOR_EACH_LEASE * leases).mul_f64(rand::random_range(0.0..2.0))).await;
    Ok(())
}

struct Sweeper<'a> {
    etcd: &'a Etcd,
    baton: Revision,
    /// How long each pulse has been seen to stay at one revision.
    silences: HashMap<(LeaseId, Revision), Duration>,
    compacted: Revision,
}

impl<'a> Sweeper<'a> {
    fn new(etcd: &'a Etcd, baton: Revision) -> Self {
        Self { etcd, baton, silences: HashMap::new(), compacted: Revision::ABSENT }
    }

    /// Returns when another takes the baton. After any error, every lease starts a whole new term.
    async fn sweep(mut self) -> Result<(), Error> {
        let mut last_read = Instant::now();
        while self.keep_baton().await? {
            // From the end of one read to the start of the next, so never more than has truly passed.
            let elapsed = last_read.elapsed().min(ROUND * 2);
            let pulses = self.etcd.read(&Span::Prefix(PULSES.into())).await?.stored;
            last_read = Instant::now();
            let (etcd, stopped) = (self.etcd, self.age(pulses, elapsed)?);
            let endings = stream::iter(stopped).map(Ok);
            endings.try_for_each_concurrent(32, |(lease, pulse)| end(etcd, lease, pulse)).await?;
            self.compact().await;
            sleep(ROUND).await;
        }
        Ok(())
    }

    async fn keep_baton(&mut self) -> Result<bool, Error> {
        let count = self.silences.len().to_string();
        let kept = self.etcd.apply(&replace(BATON, self.baton, count, None)).await?;
        self.baton = kept.unwrap_or(self.baton);
        Ok(kept.is_some())
    }

    /// Returns the pulses that have been silent for their whole term.
    fn age(&mut self, pulses: Vec<Stored>, elapsed: Duration) -> Result<Vec<(LeaseId, Stored)>, Error> {
        let before = std::mem::take(&mut self.silences);
        let mut stopped = Vec::new();
        for pulse in pulses {
            let Some(lease) = pulse.lease else { continue };
            let beat = (lease, pulse.revision);
            let silence = before.get(&beat).map_or(Duration::ZERO, |silence| *silence + elapsed);
            self.silences.insert(beat, silence);
            if silence >= Duration::from_millis(pulse.parse()?.value) {
                stopped.push((lease, pulse));
            }
        }
        Ok(stopped)
    }

    async fn compact(&mut self) {
        let revision = self.baton.0 - REVISIONS_KEPT;
        if revision > self.compacted.0 + REVISIONS_KEPT {
            self.compacted = Revision(revision);
            if let Err(error) = self.etcd.call(Compact { revision }).await {
                debug!("etcd's history is left for the next compaction: {error}");
            }
        }
    }
}

/// If we die between the two steps, the next sweeper finds a term of zero and finishes.
async fn end(etcd: &Etcd, lease: LeaseId, pulse: Stored) -> Result<(), Error> {
    match etcd.apply(&replace(&pulse.key, pulse.revision, ENDED.into(), Some(lease))).await? {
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
