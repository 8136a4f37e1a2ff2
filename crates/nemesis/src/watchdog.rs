//! Keeps every node running that no fault has claimed, and journals whatever it finds amiss.
//!
//! A store that crashes by itself is worth knowing of, but is no violation, and leaving it down would
//! waste the rest of the night. So it is reported and started again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use history::NodeId;
use sandbox::{Action, State};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, evidence_at};
use crate::journal::{Incident, Nodes};

const ROUND: Duration = Duration::from_millis(250);
/// A machine that is silent for this long is reported as lost.
const SILENCE: Duration = Duration::from_secs(3);
/// A store that crashes as soon as it starts would otherwise fill the journal.
const MOST_INCIDENTS: usize = 1000;

pub(crate) struct Watchdog {
    cluster: Arc<dyn Cluster>,
    store: fleet::Store,
    /// Whoever acts on a node holds its lock.
    nodes: Vec<Mutex<Contact>>,
    incidents: Mutex<usize>,
}

pub(crate) enum Contact {
    Answering,
    SilentSince(Instant),
    Lost,
}

impl Watchdog {
    /// `incidents` is how many the journal has already.
    pub fn new(cluster: Arc<dyn Cluster>, store: fleet::Store, nodes: u16, incidents: usize) -> Watchdog {
        let nodes = (0..nodes).map(|_| Mutex::new(Contact::Answering)).collect();
        Watchdog { cluster, store, nodes, incidents: Mutex::new(incidents) }
    }

    /// Waits until no one else is acting on these nodes, and leaves them alone until the claim is
    /// dropped. Claims are taken in the order of the nodes, so two can't wait for each other.
    pub async fn claim(&self, nodes: &Nodes) -> Vec<MutexGuard<'_, Contact>> {
        let mut claims = Vec::new();
        for node in nodes {
            claims.push(self.nodes[usize::from(node.0)].lock().await);
        }
        // A fault can't be confirmed on a node that has just crashed by itself.
        join_all(nodes.iter().zip(&mut claims).map(|(node, contact)| self.tend(*node, contact))).await;
        claims
    }

    pub async fn patrol(&self) -> ! {
        loop {
            sleep(ROUND).await;
            let unclaimed =
                self.nodes.iter().zip(0..).filter_map(|(node, id)| Some((NodeId(id), node.try_lock().ok()?)));
            join_all(unclaimed.map(|(node, mut contact)| async move { self.tend(node, &mut contact).await }))
                .await;
        }
    }

    async fn tend(&self, node: NodeId, contact: &mut Contact) {
        let asked = Instant::now();
        let state = match (self.cluster.state(node).await, &*contact) {
            (Ok(state), _) => state,
            (Err(_), Contact::Answering) => return *contact = Contact::SilentSince(asked),
            (Err(error), Contact::SilentSince(since)) if since.elapsed() >= SILENCE => {
                *contact = Contact::Lost;
                return self.report(node, format!("its machine was lost ({error:#})")).await;
            }
            (Err(_), _) => return,
        };
        if let Contact::Lost = std::mem::replace(contact, Contact::Answering) {
            self.report(node, "its machine answers again".to_owned()).await;
        }
        let found = match &state {
            State::Running => return,
            State::Exited(how) => format!("the store ended by itself ({how})"),
            State::Stopped => "the store was found stopped".to_owned(),
            State::Paused => "the store was found paused".to_owned(),
        };
        let nodes = Nodes::from([node]);
        let action = if state == State::Paused { Action::Resume } else { Action::Start };
        let revival = evidence_at(&nodes, self.cluster.act(&nodes, &action).await);
        let outcome = if revival.confirmed { "runs again" } else { "could not be revived" };
        self.report(node, format!("{found}, and {outcome} ({})", revival.detail)).await;
    }

    /// No verdict rests on an incident, and a nemesis that can't write stops at its next episode.
    async fn report(&self, node: NodeId, mut what: String) {
        tracing::warn!("{node}: {what}");
        let mut count = self.incidents.lock().await;
        if *count == MOST_INCIDENTS - 1 {
            what.push_str("; later incidents are only in the nemesis's log");
        }
        if *count < MOST_INCIDENTS {
            let incident = Incident { at: self.cluster.now().latest, nodes: vec![node.to_string()], what };
            match incident.write(&self.store, *count).await {
                Ok(()) => *count += 1,
                Err(error) => tracing::error!("can't journal that: {error}"),
            }
        }
    }
}
