//! The [`Journal`]'s keys in the coordination store.

use std::sync::Arc;

use coordination::{Coordinator, Dir, Error, Key};
use history::NodeId;
use results::Harm;
use results::journal::{Episode, Incident, Journal};
use tokio::sync::Mutex;

use crate::cluster::Cluster;

const EPISODES: Dir<Episode> = Dir::new("faults/episodes");
const INCIDENTS: Dir<Incident> = Dir::new("faults/incidents");
const GIVEN_UP: Key<String> = Key::new("faults/given-up");
/// Written if the nemesis has given up for an incident, and not for anything that the store did.
pub const HARM: Key<Harm> = Key::new("faults/harm");
/// Episodes in one directory. A night has thousands, which are more than one reply may hold.
const PAGE: usize = 64;

/// Reads the journal from the run's part of the coordination store.
pub async fn read_journal(store: &Coordinator) -> Result<Journal, Error> {
    let mut episodes = Vec::new();
    loop {
        let page = store.values(&EPISODES.dir(episodes.len() / PAGE)).await?;
        let last = page.len() < PAGE;
        episodes.extend(page);
        if last {
            let (incidents, given_up) = (store.values(&INCIDENTS).await?, store.value(&GIVEN_UP).await?);
            let restores = store.value(&crate::executor::node_commands::RESTORES).await?.unwrap_or_default();
            return Ok(Journal { episodes, incidents, given_up, restores });
        }
    }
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
