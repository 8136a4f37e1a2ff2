//! The connections whose peers have yet to prove who they are.
//!
//! Anyone can open such a connection and then stall. A listener that stopped accepting when it had too many would
//! let them shut everyone out. So it always accepts, and drops the oldest connection of the host that has the most.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use tokio::task::{AbortHandle, Id, JoinSet};

#[derive(Default)]
pub struct Handshakes {
    tasks: JoinSet<()>,
    /// Each host's handshakes, by order of arrival. No host's map is empty.
    by_host: HashMap<IpAddr, BTreeMap<u64, AbortHandle>>,
    places: HashMap<Id, (IpAddr, u64)>,
    arrivals: u64,
}

impl Handshakes {
    pub fn start(
        &mut self,
        host: IpAddr,
        limit: usize,
        handshake: impl Future<Output = ()> + Send + 'static,
    ) {
        if self.places.len() >= limit {
            self.drop_one(limit as u64 / 2);
        }
        let task = self.tasks.spawn(handshake);
        self.arrivals += 1;
        self.places.insert(task.id(), (host, self.arrivals));
        self.by_host.entry(host).or_default().insert(self.arrivals, task);
    }

    /// Waits for a handshake to end. `None` if there is none. Safe to cancel.
    pub async fn reap(&mut self) -> Option<()> {
        let ended = self.tasks.join_next_with_id().await?;
        self.forget(ended.map_or_else(|aborted| aborted.id(), |(id, ())| id));
        Some(())
    }

    /// The last `spared` arrivals stay. In a flood from many hosts, the one that has the most is an honest one.
    fn drop_one(&mut self, spared: u64) {
        let oldest_of_each =
            self.by_host.values().filter_map(|own| Some((own.len(), own.first_key_value()?)));
        let candidates = oldest_of_each.filter(|&(_, (&arrival, _))| arrival + spared <= self.arrivals);
        let victim = candidates.max_by_key(|&(count, (&arrival, _))| (count, std::cmp::Reverse(arrival)));
        if let Some((_, (_, task))) = victim {
            task.abort();
            self.forget(task.id());
        }
    }

    fn forget(&mut self, task: Id) {
        let Some((host, arrival)) = self.places.remove(&task) else { return };
        let own = self.by_host.entry(host).or_default();
        own.remove(&arrival);
        if own.is_empty() {
            self.by_host.remove(&host);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{self, error::TryRecvError};

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_host_displaces_only_its_own_oldest_handshakes() {
        let mut handshakes = Handshakes::default();
        let mut start = |host: u8| {
            let (held, is_held) = oneshot::channel::<()>();
            handshakes.start([127, 0, 0, host].into(), 4, async move {
                let _held = held;
                std::future::pending().await
            });
            is_held
        };
        let mut started: Vec<_> = [1, 2, 2, 2, 2, 2].map(&mut start).into();
        handshakes.reap().await;
        handshakes.reap().await;
        let alive: Vec<_> =
            started.iter_mut().map(|one| one.try_recv() == Err(TryRecvError::Empty)).collect();
        assert_eq!(alive, [true, false, false, true, true, true]);
    }

    #[tokio::test]
    async fn a_flood_from_many_hosts_spares_the_new_handshakes_of_a_host_that_has_more() {
        let mut handshakes = Handshakes::default();
        for host in (10..18).chain([1, 1, 1, 18]) {
            handshakes.start([127, 0, 0, host].into(), 8, std::future::pending());
        }
        assert_eq!(handshakes.by_host[&IpAddr::from([127, 0, 0, 1])].len(), 3);
    }
}
