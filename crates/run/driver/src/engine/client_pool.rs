//! The clients that no worker is using.

use std::collections::VecDeque;

use adapters::Client;
use history::NodeId;
use rustc_hash::FxHashMap;

use crate::engine::lanes::LaneId;

/// Load moves between nodes, and connections that are kept need not be made again.
const IDLE_CLIENTS_PER_WORKER: usize = 4;
/// So many idle readers of a node are never given to writes, nor so many writers to reads. The drivers share them, and
/// each has at least one.
const MIN_IDLE_CLIENTS: usize = 4;

/// A pool of idle clients.
///
/// Workers borrow clients instead of owning them, so the number of connections follows the requests
/// in flight and not workers times nodes. Reads have their own clients: those that carry writes to a
/// cut-off node are lost to timeouts, and some stores let nobody in again until the cut heals.
///
/// A store may limit its connections. So once a node has as many clients as there are workers, reads and writes share all
/// but a few of them.
pub struct Pool {
    buckets: FxHashMap<(NodeId, bool), VecDeque<Box<dyn Client>>>,
    room: usize,
    workers: usize,
    min_idle: usize,
    keeps_idle: bool,
    /// How many jobs have a client of each node, or are connecting to it.
    in_use: FxHashMap<NodeId, usize>,
}

impl Pool {
    /// Idle clients get at most half of the file descriptors, or those of some nodes could leave none for another.
    pub fn for_workers(workers: usize, drivers: u32, descriptors: usize) -> Pool {
        let room = (workers * IDLE_CLIENTS_PER_WORKER).min(descriptors / 2);
        let (min_idle, (buckets, in_use)) = (MIN_IDLE_CLIENTS.div_ceil(drivers as usize), Default::default());
        Pool { buckets, room, workers, min_idle, keeps_idle: true, in_use }
    }

    /// While the load is paused it keeps none, since they may be all the connections that the store allows.
    pub fn keep_idle_clients(&mut self, keeps_idle: bool) {
        self.keeps_idle = keeps_idle;
        if !keeps_idle {
            self.close_idle();
        }
    }

    /// The worker connects if it gets none. Either way it must call [`Self::put`] afterwards.
    pub fn take(&mut self, lane: LaneId) -> Option<Box<dyn Client>> {
        let in_use = self.in_use.entry(lane.node).or_default();
        *in_use += 1;
        let own = self.buckets.get_mut(&(lane.node, lane.observes)).and_then(VecDeque::pop_back);
        let client = own.or_else(|| {
            let others = self.buckets.get_mut(&(lane.node, !lane.observes))?;
            let is_full = others.len() + *in_use > self.workers;
            (is_full && others.len() > self.min_idle).then(|| others.pop_front())?
        })?;
        self.room += 1;
        Some(client)
    }

    pub fn in_use(&self, node: NodeId) -> usize {
        self.in_use.get(&node).copied().unwrap_or(0)
    }

    pub fn put(&mut self, lane: LaneId, client: Option<Box<dyn Client>>) {
        self.in_use.entry(lane.node).and_modify(|in_use| *in_use = in_use.saturating_sub(1));
        let Some(client) = client.filter(|_| self.keeps_idle) else { return };
        self.buckets.entry((lane.node, lane.observes)).or_default().push_back(client);
        if self.room > 0 {
            self.room -= 1;
        } else if let Some(fullest) = self.buckets.values_mut().max_by_key(|bucket| bucket.len()) {
            fullest.pop_front();
        }
    }

    /// After a restart every idle client of the node is broken. A failing lane gets one request at a time, so it would
    /// take a second to use them up.
    pub fn close_idle_of(&mut self, lane: LaneId) {
        self.room += self.buckets.remove(&(lane.node, lane.observes)).map_or(0, |bucket| bucket.len());
    }

    pub fn close_all(&mut self) {
        self.close_idle();
        self.in_use.clear();
        self.keeps_idle = true;
    }

    fn close_idle(&mut self) {
        self.room += self.buckets.drain().map(|(_, bucket)| bucket.len()).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn idle_clients_leave_file_descriptors_for_new_ones() {
        let descriptors = 1024;
        assert!(Pool::for_workers(descriptors, 1, descriptors).room < descriptors);
    }

    struct Connection {
        _count: Arc<()>,
    }

    impl Client for Connection {}

    /// Has so many workers read or write at once, and returns how many of them had to connect.
    fn use_at_once(pool: &mut Pool, open: &Arc<()>, observes: bool, workers: usize) -> usize {
        let lane = LaneId { node: NodeId(0), observes, shard: 0 };
        let taken = Vec::from_iter((0..workers).map(|_| pool.take(lane)));
        let connects = taken.iter().filter(|client| client.is_none()).count();
        for client in taken {
            pool.put(lane, client.or_else(|| Some(Box::new(Connection { _count: open.clone() }))));
        }
        connects
    }

    #[test]
    fn a_node_gets_only_a_few_more_clients_than_there_are_workers_and_none_is_closed() {
        for (workers, clients) in [(20, 24), (6, 10), (2, 4)] {
            let (mut pool, open) = (Pool::for_workers(workers, 1, 1024), Arc::new(()));
            let turns = [true, false].repeat(5).into_iter();
            let connects: usize =
                turns.map(|observes| use_at_once(&mut pool, &open, observes, workers)).sum();
            assert_eq!((connects, Arc::strong_count(&open) - 1), (clients, clients), "{workers}");
        }
    }

    /// A plan with no limit on its rate has 8 drivers.
    #[test]
    fn eighty_workers_of_8_drivers_stay_within_100_connections() {
        let open = Arc::new(());
        let mut pools = [(); 8].map(|()| Pool::for_workers(10, 8, 1024));
        for pool in &mut pools {
            use_at_once(pool, &open, true, 10);
            use_at_once(pool, &open, false, 10);
        }
        assert!(Arc::strong_count(&open) - 1 <= 100);
    }
}
