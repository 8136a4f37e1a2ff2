//! The [`Journal`]'s keys in the coordination store.
//!
//! An episode has a key of its own while it is being rewritten. A night's would take hundreds of megabytes of an etcd that
//! all runs share, so each full page of episodes that have ended is compressed into one key.

use std::ops::Range;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use coordination::{Coordinator, Dir, Error, Key};
use history::{NodeId, Time};
use results::journal::{Episode, Incident, Journal};
use results::{Evidence, Harm};
use tokio::sync::Mutex;

use crate::cluster::Cluster;

const EPISODES: Dir<Episode> = Dir::new("faults/episodes");
/// By page, its episodes as JSON, compressed with zstd, in base64.
const PACKED: Dir<String> = Dir::new("faults/packed");
const INCIDENTS: Dir<Incident> = Dir::new("faults/incidents");
const GIVEN_UP: Key<String> = Key::new("faults/given-up");
/// Written if the nemesis has given up for an incident, and not for anything that the store did.
pub const HARM: Key<Harm> = Key::new("faults/harm");
/// What the probes found after the last heal of the nodes that survived that incident.
pub const SURVIVORS_HEALED: Key<Evidence> = Key::new("faults/survivors-healed");
/// A time at which every node existed. A successor dates no loss before it.
pub(crate) const NODES_SEEN: Key<Time> = Key::new("faults/nodes-seen");
/// Episodes in one directory. A night has thousands, which are more than one reply may hold.
pub(crate) const PAGE: usize = 64;
/// A page takes a few milliseconds at this level.
const ZSTD_LEVEL: i32 = 6;
/// etcd takes 1.5 MiB in one request.
const MAX_PACKED_BYTES: usize = 1 << 20;

/// Reads the journal from the run's part of the coordination store.
pub async fn read_journal(store: &Coordinator) -> anyhow::Result<Journal> {
    read_journal_from(store, 0).await
}

/// As [`read_journal`], without the episodes before the one at the place `first`.
pub async fn read_journal_from(store: &Coordinator, first: usize) -> anyhow::Result<Journal> {
    let mut episodes = Vec::new();
    loop {
        let page = read_page(store, first / PAGE + episodes.len() / PAGE).await?;
        let last = page.len() < PAGE;
        episodes.extend(page);
        if last {
            episodes.drain(..episodes.len().min(first % PAGE));
            return Ok(Journal { episodes, ..read_journal_without_episodes(store).await? });
        }
    }
}

pub async fn read_journal_without_episodes(store: &Coordinator) -> anyhow::Result<Journal> {
    let (incidents, given_up) = (store.values(&INCIDENTS).await?, store.value(&GIVEN_UP).await?);
    let restores = store.value(&agent::RESTORES).await?.unwrap_or_default();
    Ok(Journal { episodes: Vec::new(), incidents, given_up, restores })
}

async fn read_page(store: &Coordinator, page: usize) -> anyhow::Result<Vec<Episode>> {
    if let Some(episodes) = read_packed(store, page).await? {
        return Ok(episodes);
    }
    let episodes = store.values(&EPISODES.dir(page)).await?;
    // The page may have been packed between the two reads.
    Ok(if episodes.is_empty() { read_packed(store, page).await?.unwrap_or_default() } else { episodes })
}

async fn read_packed(store: &Coordinator, page: usize) -> anyhow::Result<Option<Vec<Episode>>> {
    let Some(text) = store.value(&PACKED.key(page)).await? else { return Ok(None) };
    Ok(Some(serde_json::from_slice(&zstd::decode_all(&BASE64_STANDARD.decode(text)?[..])?)?))
}

/// Packs each page that is full now that the episodes at these places have `ended`, as all before them have.
pub(crate) async fn pack_pages(store: &Coordinator, ended: Range<usize>) -> anyhow::Result<()> {
    for page in ended.start / PAGE..ended.end / PAGE {
        let episodes = store.values(&EPISODES.dir(page)).await?;
        if episodes.len() == PAGE {
            let text =
                BASE64_STANDARD.encode(zstd::bulk::compress(&serde_json::to_vec(&episodes)?, ZSTD_LEVEL)?);
            if text.len() <= MAX_PACKED_BYTES {
                store
                    .transaction()
                    .put(&PACKED.key(page), &text)
                    .delete_all(&EPISODES.dir(page))
                    .commit()
                    .await?;
            }
        }
    }
    Ok(())
}

pub(crate) async fn write_given_up(store: &Coordinator, why: &String) -> Result<(), Error> {
    store.put(&GIVEN_UP, why).await
}

pub(crate) async fn write_harm(store: &Coordinator, harm: &Harm) -> Result<(), Error> {
    store.transaction().put(&HARM, harm).put(&GIVEN_UP, &harm.what).commit().await.map(drop)
}

pub(crate) async fn write_episode(
    store: &Coordinator,
    number: usize,
    episode: &Episode,
) -> Result<(), Error> {
    store.put(&EPISODES.dir(number / PAGE).key(format!("{number:08}")), episode).await
}

async fn write_incident(store: &Coordinator, number: usize, incident: &Incident) -> Result<(), Error> {
    store.put(&INCIDENTS.key(format!("{number:08}")), incident).await
}

/// Maximum incidents in the journal. A store that crashes as soon as it starts would otherwise fill it.
const MAX_INCIDENTS: usize = 1000;

/// Writes the journal's entries for unplanned events.
#[derive(Clone)]
pub(crate) struct Incidents {
    cluster: Arc<dyn Cluster>,
    store: Coordinator,
    count: Arc<Mutex<usize>>,
}

impl Incidents {
    /// `count` is how many the journal has already.
    pub fn new(cluster: Arc<dyn Cluster>, store: Coordinator, count: usize) -> Incidents {
        Incidents { cluster, store, count: Arc::new(Mutex::new(count)) }
    }

    /// Only logs a failed write: no verdict rests on an incident, and a nemesis that can't write exits at its next
    /// episode.
    pub async fn report(&self, node: NodeId, mut what: String) {
        tracing::warn!("{node}: {what}");
        let mut count = self.count.lock().await;
        if *count == MAX_INCIDENTS - 1 {
            what.push_str("; later incidents are only in the nemesis's log");
        }
        if *count < MAX_INCIDENTS {
            let incident = Incident { at: self.cluster.now().latest, nodes: vec![node.to_string()], what };
            match write_incident(&self.store, *count, &incident).await {
                Ok(()) => *count += 1,
                Err(error) => tracing::error!("can't journal that: {error}"),
            }
        }
    }
}
