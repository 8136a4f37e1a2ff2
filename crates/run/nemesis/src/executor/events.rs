//! Collects the store's file operations, log lines and starts from its nodes, for the journal.
//!
//! The search learns only from the journal, which must stay small over a night of episodes. So the kinds that occur all the
//! time are only named, and once the store's habits are known only a sample of the traces is kept.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use history::{Interval, NodeId, Time};
use results::events::{Sighting, Trace};
use results::journal::Episode;
use sandbox::Traced;
use tokio::time::timeout;

use crate::executor::Executor;

/// A kind is rare until it has occurred in this many episodes. The journal lists only the rare ones, which bounds it.
const RARE_EPISODES: u32 = 8;
/// A kind is routine if some node's traces have this many entries of it a second.
const ROUTINE_RATE: f64 = 9.0;
/// Further kinds are ignored. A store may print data, and so have no end of them.
const MAX_KINDS: usize = 1024;
/// The first so many episodes keep their traces, and after that one in [`TRACED_SHARE`] and those with a new kind.
const TRACED_EPISODES: u32 = 128;
const TRACED_SHARE: u32 = 32;
/// Of a longer trace only the end is kept.
const MAX_ENTRIES: usize = 2500;
const MAX_TRACED_KINDS: usize = 192;
const TRACE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct EventTally {
    /// From the first collection to the last.
    watched: Option<Interval>,
    episodes: u32,
    kinds: BTreeMap<String, Tally>,
}

#[derive(Default)]
struct Tally {
    episodes: u32,
    /// By node, the entries of its traces.
    entries: BTreeMap<NodeId, u32>,
}

impl EventTally {
    /// Discards what the nodes did before the load.
    pub async fn begin(&mut self, executor: &Executor) {
        collect(executor).await;
        let now = executor.cluster.now().latest;
        self.watched = Some(Interval { from: now, until: now });
    }

    /// Gives `episode` the events since the last call.
    pub async fn describe(&mut self, executor: &Executor, episode: &mut Episode) {
        let events = collect(executor).await;
        let until = executor.cluster.now().latest;
        let earlier = self.watched.unwrap_or(Interval { from: episode.began, until: episode.began });
        self.watched = Some(Interval { until, ..earlier });
        self.episodes += 1;

        let (known, mut kinds) = (self.kinds.len(), BTreeSet::new());
        for (_, node, Traced { kind, .. }) in &events {
            if self.kinds.len() < MAX_KINDS || self.kinds.contains_key(kind) {
                let tally = self.kinds.entry(kind.clone()).or_default();
                tally.episodes += u32::from(kinds.insert(kind));
                *tally.entries.entry(*node).or_default() += 1;
            }
        }
        let rare = kinds.iter().filter(|kind| self.kinds[**kind].episodes <= RARE_EPISODES);
        episode.rare_events = rare.copied().cloned().collect();
        let routine = self.kinds.iter().filter(|(_, tally)| tally.is_routine(until.since(earlier.from)));
        episode.routine_events = routine.map(|(kind, _)| kind.clone()).collect();

        if self.episodes <= TRACED_EPISODES
            || self.episodes.is_multiple_of(TRACED_SHARE)
            || self.kinds.len() > known
        {
            let sightings = (events.iter())
                .filter(|(.., event)| {
                    kinds.contains(&event.kind) && !episode.routine_events.contains(&event.kind)
                })
                .map(|(at, node, event)| Sighting {
                    at: *at,
                    node: *node,
                    kind: &event.kind,
                    count: event.count,
                });
            episode.trace = Some(bounded(Interval { from: earlier.until, until }, sightings.collect()));
        }
    }
}

impl Tally {
    fn is_routine(&self, watched: Duration) -> bool {
        self.entries.values().any(|&entries| f64::from(entries) >= ROUTINE_RATE * watched.as_secs_f64())
    }
}

/// In order of time. Times on different nodes are comparable only to within a round trip.
async fn collect(executor: &Executor) -> Vec<(Time, NodeId, Traced)> {
    let (cluster, nodes) = (&executor.cluster, executor.all());
    let ask = async |&node: &NodeId| {
        let trace = timeout(TRACE_TIMEOUT, cluster.take_trace(node)).await.ok().and_then(Result::ok);
        let now = cluster.now().latest;
        let dated = move |event: Traced| (Time(now.0 - event.age.as_nanos() as i64), node, event);
        trace.unwrap_or_default().into_iter().map(dated).collect::<Vec<_>>()
    };
    let mut events = join_all(nodes.iter().map(ask)).await.concat();
    for Sighting { at, node, kind, count } in executor.leaders.take_sightings() {
        events.push((at, node, Traced { kind: kind.to_owned(), age: Duration::ZERO, count }));
    }
    events.sort_by_key(|(at, ..)| at.0);
    events
}

fn bounded(during: Interval, sightings: Vec<Sighting>) -> Trace {
    let mut kinds = BTreeSet::new();
    let fits = |sighting: &&Sighting<'_>| {
        kinds.insert(sighting.kind.to_owned());
        kinds.len() <= MAX_TRACED_KINDS
    };
    let kept = sightings.iter().rev().take(MAX_ENTRIES).take_while(fits).count();
    let (dropped, kept) = sightings.split_at(sightings.len() - kept);
    Trace::new(
        Interval { from: dropped.last().map_or(during.from, |last| last.at), ..during },
        kept.iter().copied(),
    )
}
