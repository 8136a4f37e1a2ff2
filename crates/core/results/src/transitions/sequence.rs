//! Groups kinds of event into transitions, by how reliably one follows another.
//!
//! A node does several things at once, so a trace can't be cut into transitions at its gaps. But the steps of one transition
//! follow each other nearly every time, and those of two only by chance.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::events::{Sighting, is_file_operation};

/// An event may follow any other that is this recent, on whichever node.
const ANY_NODE_WINDOW: Duration = Duration::from_millis(40);
/// Or one of the last few of its own node and source, if that is this recent.
const SAME_NODE_WINDOW: Duration = Duration::from_millis(600);
const SAME_NODE_EVENTS: usize = 3;
const MAX_LOOK_BACK: usize = 128;
/// The candidates that are kept for each kind.
const MAX_LINKS: usize = 24;
/// Two kinds are of one transition if they occur together this often, out of the times that either occurs.
const RELIABLE: f64 = 0.55;
/// Faults at a step hold up the next. So less will do for two kinds of one node that are about as frequent as each other.
const RELIABLE_ON_ONE_NODE: f64 = 0.36;
const AS_FREQUENT: f64 = 0.7;

/// By kind, the kinds that it has followed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Links(BTreeMap<String, BTreeMap<String, Link>>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Link {
    count: u32,
    total_gap_ms: u64,
    /// How many of those times one node had both.
    #[serde(default)]
    on_one_node: u32,
}

impl Link {
    /// Its two kinds have occurred so many times in all.
    fn is_reliable(&self, [one, other]: [u64; 2]) -> bool {
        let (fewer, more) = (one.min(other) as f64, one.max(other).max(1) as f64);
        f64::from(self.count) >= RELIABLE * more
            || fewer >= AS_FREQUENT * more
                && f64::from(self.on_one_node) >= (RELIABLE_ON_ONE_NODE * more).max(3.0)
    }

    fn add(&mut self, other: Link) {
        self.count = self.count.saturating_add(other.count);
        self.on_one_node = self.on_one_node.saturating_add(other.on_one_node);
        self.total_gap_ms = self.total_gap_ms.saturating_add(other.total_gap_ms);
    }
}

fn keep_likeliest(links: &mut BTreeMap<String, Link>) {
    if links.len() > MAX_LINKS {
        let mut ranked = Vec::from_iter(std::mem::take(links));
        ranked.sort_by_key(|(_, link)| (std::cmp::Reverse(link.count), link.total_gap_ms));
        links.extend(ranked.into_iter().take(MAX_LINKS));
    }
}

impl Links {
    pub fn observe(&mut self, sightings: &[Sighting]) {
        for (index, later) in sightings.iter().enumerate() {
            let (mut own, mut followed) = (0, BTreeSet::from([later.kind]));
            let links = self.0.entry(later.kind.to_owned()).or_default();
            for earlier in sightings[..index].iter().rev().take(MAX_LOOK_BACK) {
                let gap = later.at.since(earlier.at);
                let is_own = earlier.node == later.node
                    && is_file_operation(earlier.kind) == is_file_operation(later.kind);
                own += usize::from(is_own);
                let window =
                    if is_own && own <= SAME_NODE_EVENTS { SAME_NODE_WINDOW } else { ANY_NODE_WINDOW };
                if gap <= window && followed.insert(earlier.kind) {
                    let link =
                        Link { count: 1, total_gap_ms: gap.as_millis() as u64, on_one_node: is_own.into() };
                    links.entry(earlier.kind.to_owned()).or_default().add(link);
                }
            }
            keep_likeliest(links);
        }
    }

    pub fn on_one_node(&self, earlier: &str, later: &str) -> u64 {
        self.0.get(later).and_then(|links| links.get(earlier)).map_or(0, |link| link.on_one_node.into())
    }

    pub fn merge(&mut self, other: Links) {
        for (later, theirs) in other.0 {
            let ours = self.0.entry(later).or_default();
            theirs.into_iter().for_each(|(earlier, link)| ours.entry(earlier).or_default().add(link));
            keep_likeliest(ours);
        }
    }

    /// Drops the links that are far from reliable, and those of the kinds that have no `total`.
    pub fn condense(&mut self, total: impl Fn(&str) -> Option<u64>) {
        self.0.retain(|later, links| {
            links.retain(|earlier, link| {
                let either = total(later).zip(total(earlier)).map(|(one, other)| one.max(other));
                either.is_some_and(|either| f64::from(link.count) >= RELIABLE / 2.0 * either as f64)
            });
            !links.is_empty()
        });
    }

    /// Groups the kinds of `totals`, which says how often each has occurred. Each has its time since the first of its group.
    pub fn sequences<'a>(&self, totals: &BTreeMap<&'a str, u64>) -> Vec<Vec<(&'a str, Duration)>> {
        // The closest links come first, so a transition that repeats is cut at its longest gap.
        let mut parents = BTreeMap::<&str, (&str, Duration)>::new();
        let path = |parents: &BTreeMap<&'a str, (&'a str, Duration)>, mut kind: &'a str| {
            let (mut time, mut depth) = (Duration::ZERO, 0);
            while let Some(&(parent, gap)) = parents.get(kind) {
                (kind, time, depth) = (parent, time + gap, depth + 1);
            }
            (kind, time, depth)
        };
        for (gap, later, earlier) in self.reliable(totals) {
            if !parents.contains_key(later) && path(&parents, earlier).0 != later {
                parents.insert(later, (earlier, gap));
            }
        }
        let placed: BTreeSet<_> = totals.keys().map(|&kind| (path(&parents, kind), kind)).collect();
        let placed = Vec::from_iter(placed);
        let groups = placed.chunk_by(|((one, ..), _), ((next, ..), _)| one == next);
        groups.map(|group| group.iter().map(|&((_, time, _), kind)| (kind, time)).collect()).collect()
    }

    /// The mean gap, the later kind and the earlier one.
    fn reliable<'a>(&self, totals: &BTreeMap<&'a str, u64>) -> BTreeSet<(Duration, &'a str, &'a str)> {
        let mut reliable = BTreeSet::new();
        for (&later, &total) in totals {
            for (earlier, link) in self.0.get(later).into_iter().flatten() {
                if let Some((&earlier, &others)) = totals.get_key_value(earlier.as_str())
                    && link.is_reliable([total, others])
                {
                    let gap = Duration::from_millis(link.total_gap_ms) / link.count;
                    reliable.insert((gap.min(SAME_NODE_WINDOW), later, earlier));
                }
            }
        }
        reliable
    }
}
