//! The circumstances in which a failure was seen, by which a gate tells two bugs that share a signature apart.
//!
//! A signature has only what a bug shows every time, so every stale read has the same one. The circumstances differ from
//! one sighting of a bug to the next, but each bug has its usual ones. They are counted here, and compared in
//! [`comparison`](crate::comparison).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Interval, NodeId, Op, Time};
use results::StoreFailure;
use results::journal::{Journal, LeaderChange};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verdict::RunResult;
use verdict::causes::InjectedFaults;

/// One fault may spoil a thousand keys in the same way, so an episode gives only a few sightings. The earlier build's
/// sample shows what is usual, and gains from more. The later build's is the evidence against it, and must not overstate.
const USUAL_PER_EPISODE: usize = 6;
const EVIDENCE_PER_EPISODE: usize = 2;
/// A store is still reacting to a fault for this long after its heal.
const AFTERMATH: Duration = Duration::from_millis(300);
/// The nemesis sees a change of leader at its next poll, and a deposed leader may not learn of it for longer still.
const ELECTION_BEFORE: Duration = Duration::from_secs(2);
const ELECTION_AFTER: Duration = Duration::from_secs(1);
/// No fault and no election fits in this time, so a wrong answer that follows so soon points to a race.
const AT_ONCE: Duration = Duration::from_millis(1);
const MAX_FATAL_LINES: usize = 20;

/// Something that did or did not hold for one sighting. For a violation, *the node* gave the wrong answer, and the time runs
/// from the witness's previous reply. For a store failure, the node is any that failed, and the time runs from the start of
/// the last episode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Circumstance {
    /// A fault was on the node.
    NodeUnderFault,
    /// The node lost the lead of a shard.
    NodeDeposed,
    /// Some node was stopped, and lost its memory.
    Restart,
    /// Another node gave the previous reply.
    OtherNode,
    /// The previous reply came over 1 ms earlier.
    Delay,
}

impl Circumstance {
    pub(crate) const ALL: [Circumstance; 5] =
        [Self::NodeUnderFault, Self::NodeDeposed, Self::Restart, Self::OtherNode, Self::Delay];

    /// Completes "it showed …".
    pub(crate) fn phrase(self, holds: bool) -> &'static str {
        let [with, without] = match self {
            Self::NodeUnderFault => ["at a node under a fault", "at a node under no fault"],
            Self::NodeDeposed => ["at a deposed leader", "at a node that was no deposed leader"],
            Self::Restart => ["across a restart", "with no restart"],
            Self::OtherNode => {
                ["at another node than gave the previous reply", "at the node that gave the previous reply"]
            }
            Self::Delay => ["over 1 ms after the previous reply", "within 1 ms of the previous reply"],
        };
        if holds { with } else { without }
    }
}

/// Some sightings of a failure, and how many of them had each circumstance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Sample {
    pub size: u64,
    pub with: BTreeMap<Circumstance, u64>,
}

/// How one signature showed, in one run or in all of a hunt's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Sightings {
    /// The episodes in which it showed. The time before a run's first fault counts as one.
    pub episodes: u64,
    /// The episodes that began after a run had first shown it. A store may stay damaged, so no rate counts them.
    pub later_episodes: u64,
    /// Up to six sightings from each of those episodes, and up to two.
    pub usual: Sample,
    pub evidence: Sample,
    /// The first fatal line of each node that did not recover, without its numbers. At most 20 are listed.
    pub fatal_lines: BTreeSet<String>,
}

struct Sighting {
    at: Time,
    circumstances: Vec<Circumstance>,
}

impl Sample {
    /// How many of the sightings had the `circumstance` if it `holds`, or else lacked it.
    pub(crate) fn count(&self, circumstance: Circumstance, holds: bool) -> u64 {
        let with = self.with.get(&circumstance).copied().unwrap_or(0).min(self.size);
        if holds { with } else { self.size - with }
    }

    /// Adds up to `most` of one episode's `sightings`, evenly spaced.
    fn add_episode(&mut self, sightings: &[Sighting], most: usize) {
        let taken = most.min(sightings.len());
        for sighting in (0..taken).map(|index| &sightings[index * sightings.len() / taken]) {
            self.size += 1;
            sighting.circumstances.iter().for_each(|it| *self.with.entry(*it).or_default() += 1);
        }
    }

    fn add(&mut self, more: &Sample) {
        self.size += more.size;
        more.with
            .iter()
            .for_each(|(circumstance, count)| *self.with.entry(*circumstance).or_default() += count);
    }
}

impl Sightings {
    /// By signature, for a run with this `result` and this `journal` of faults.
    pub fn of_run(result: &RunResult, journal: &Journal) -> BTreeMap<String, Sightings> {
        let timeline = Timeline { journal, faults: InjectedFaults::of(journal) };
        let (mut seen, mut all) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Sightings>::new());
        for violation in result.run_verdict.all_violations() {
            let sighting = timeline.of_violation(&result.operations_of(violation));
            seen.entry(result.signature_of_anomaly(violation.kind)).or_default().extend(sighting);
        }
        for failure in &result.store_failures {
            let signature = result.signature_of(failure);
            seen.entry(signature.clone()).or_default().push(timeline.of_store_failure(failure));
            all.entry(signature).or_default().add_fatal_lines(result.first_fatal_lines(failure));
        }
        for (signature, sightings) in seen {
            all.entry(signature).or_default().add_run(sightings, &timeline);
        }
        all
    }

    fn add_run(&mut self, mut sightings: Vec<Sighting>, timeline: &Timeline) {
        sightings.sort_by_key(|sighting| sighting.at.0);
        for episode in sightings.chunk_by(|a, b| timeline.begun_by(a.at) == timeline.begun_by(b.at)) {
            self.episodes += 1;
            self.usual.add_episode(episode, USUAL_PER_EPISODE);
            self.evidence.add_episode(episode, EVIDENCE_PER_EPISODE);
        }
        let later = sightings
            .first()
            .map_or(&[][..], |first| &timeline.journal.episodes[timeline.begun_by(first.at)..]);
        self.later_episodes += later.iter().filter(|episode| episode.stands()).count() as u64;
    }

    pub(crate) fn add(&mut self, more: &Sightings) {
        self.episodes += more.episodes;
        self.later_episodes += more.later_episodes;
        self.usual.add(&more.usual);
        self.evidence.add(&more.evidence);
        self.add_fatal_lines(more.fatal_lines.iter().cloned());
    }

    fn add_fatal_lines(&mut self, lines: impl IntoIterator<Item = String>) {
        for line in lines {
            if self.fatal_lines.len() < MAX_FATAL_LINES {
                self.fatal_lines.insert(line);
            }
        }
    }

    /// Whether these have a fatal line, or a circumstance or its absence, that none of the `others` has.
    pub(crate) fn adds_to(&self, others: &[&Sightings]) -> bool {
        let is_novel = |circumstance, holds| {
            self.evidence.count(circumstance, holds) > 0
                && others.iter().all(|other| other.usual.count(circumstance, holds) == 0)
        };
        Circumstance::ALL.into_iter().any(|it| is_novel(it, true) || is_novel(it, false))
            || self
                .fatal_lines
                .iter()
                .any(|line| others.iter().all(|other| !other.fatal_lines.contains(line)))
    }
}

struct Timeline<'a> {
    journal: &'a Journal,
    faults: InjectedFaults<'a>,
}

impl Timeline<'_> {
    fn begun_by(&self, at: Time) -> usize {
        self.journal.episodes.partition_point(|episode| episode.began.0 <= at.0)
    }

    /// `None` for a witness with no reply.
    fn of_violation(&self, witness: &[Op]) -> Option<Sighting> {
        let mut replies: Vec<_> = witness.iter().filter_map(|op| Some((op, op.end()?))).collect();
        replies.sort_by_key(|(_, end)| end.0);
        let (wrong, at) = replies.pop()?;
        let (previous, previous_end) = replies.pop().unwrap_or((wrong, at));
        let mut circumstances =
            self.of_faults(wrong.node.as_slice(), Interval { from: previous.start, until: at });
        circumstances.extend((previous.node != wrong.node).then_some(Circumstance::OtherNode));
        circumstances.extend((wrong.start.since(previous_end) >= AT_ONCE).then_some(Circumstance::Delay));
        Some(Sighting { at, circumstances })
    }

    fn of_store_failure(&self, failure: &StoreFailure) -> Sighting {
        let Interval { from, until } = failure.during;
        let nodes: Vec<NodeId> = failure.nodes.iter().filter_map(|name| NodeId::named(name)).collect();
        let began = self.journal.episodes[..self.begun_by(from)].last().map_or(from, |episode| episode.began);
        Sighting { at: from, circumstances: self.of_faults(&nodes, Interval { from: began, until }) }
    }

    fn of_faults(&self, nodes: &[NodeId], Interval { from, until }: Interval) -> Vec<Circumstance> {
        let before = |margin: Duration| Time(from.0.saturating_sub(margin.as_nanos() as i64));
        let faults = || self.faults.during(Interval { from: before(AFTERMATH), until });
        let deposes = |change: &LeaderChange| {
            change.from.is_some_and(|node| nodes.contains(&node))
                && (before(ELECTION_BEFORE).0..=(until + ELECTION_AFTER).0).contains(&change.at.0)
        };
        let all = [
            (
                Circumstance::NodeUnderFault,
                faults().any(|it| nodes.iter().any(|node| it.injection.affected().contains(node))),
            ),
            (
                Circumstance::NodeDeposed,
                self.journal.episodes.iter().flat_map(|it| &it.leader_changes).any(deposes),
            ),
            (Circumstance::Restart, faults().any(|fault| fault.stops_nodes())),
        ];
        all.into_iter().filter_map(|(circumstance, holds)| holds.then_some(circumstance)).collect()
    }
}
