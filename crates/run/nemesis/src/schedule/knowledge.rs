//! What the episodes so far have shown of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Fault, FaultKind, Plan, Role, Script};
use results::journal::{Ending, Episode};
use sandbox::STEEPEST_SLEW_PERCENT;

use super::choices::Tally;
use super::disk_failures::Reactions;
use super::families::Family;
use super::learned::Learned;
use super::rare_steps::RareSteps;

/// The name of a wait for a leader that a correct store should elect.
pub(super) const ELECTION: &str = "election";
const EPISODES_TO_A_CHECKPOINT: u32 = 4;
/// Only the latest elections count, so that one slow spell does not lengthen every later wait.
const ELECTIONS_KEPT: usize = 15;
/// For a store that has not been seen to elect a leader.
const ASSUMED_ELECTION: Duration = Duration::from_millis(400);
/// How long the first election is waited for. The slowest stores that we know take 10 s.
const CALIBRATION_LIMIT: Duration = Duration::from_secs(15);
/// At least how long a node takes to do what it does as it starts.
const SHORTEST_START: Duration = Duration::from_millis(300);

#[derive(Clone, Default)]
pub(super) struct Knowledge {
    elections: Vec<Duration>,
    first_election: Option<Duration>,
    longest_election: Option<Duration>,
    has_awaited_election: bool,
    has_hastened: bool,
    /// From a restart that was the last step of its episode until the store was ready.
    restarts: Vec<Duration>,
    /// For each kind that has been confirmed, the most nodes that one fault of it fell on.
    confirmed: BTreeMap<FaultKind, usize>,
    pub choices: Tally,
    pub reactions: Reactions,
    pub rare_steps: RareSteps,
    /// How many of this run's episodes were to have the load idle.
    pub idle_stretches: u32,
    /// By shard, the role of the node that its last episode harmed most.
    last_victims: BTreeMap<usize, Role>,
    /// By shard.
    episodes: BTreeMap<usize, u32>,
    /// The kinds of event that have occurred under load.
    pub events: BTreeSet<String>,
    /// The most frequent kinds of file operation.
    pub routine_events: Vec<String>,
    /// How many steps of each kind the episodes have had.
    steps: BTreeMap<FaultKind, u32>,
}

impl Knowledge {
    pub fn new(election: Option<Duration>, learned: &Learned) -> Knowledge {
        Knowledge {
            elections: election.into_iter().collect(),
            has_awaited_election: election.is_some(),
            choices: learned.choices.clone(),
            events: learned.events.clone(),
            routine_events: learned.routine_events.clone(),
            ..Knowledge::default()
        }
    }

    pub fn observe(&mut self, episode: &Episode) {
        self.has_awaited_election |= episode.waits.iter().any(|wait| wait.is_for_a_leader);
        self.elections.extend(episode.elections());
        self.first_election = self.first_election.or(self.elections.first().copied());
        // Limits follow from the median. If a wait in vain counted for nothing, one that is too low could never rise.
        self.longest_election = self.elections.iter().copied().chain(self.longest_election).max();
        let missed = episode.waits.iter().filter(|wait| wait.event.starts_with(ELECTION) && !wait.occurred);
        self.elections.extend(missed.filter_map(|_| self.longest_election));
        self.elections.drain(..self.elections.len().saturating_sub(ELECTIONS_KEPT));
        self.restarts.extend(restart_time(episode));
        self.restarts.drain(..self.restarts.len().saturating_sub(ELECTIONS_KEPT));
        let confirmed =
            episode.faults.iter().filter(|injection| episode.stands() && injection.is_confirmed());
        for injection in confirmed {
            let most = self.confirmed.entry(injection.fault.kind()).or_default();
            *most = injection.nodes().len().max(*most);
        }
        if episode.stands() {
            self.choices.count_all(&episode.script);
        }
        self.reactions.observe(episode);
        self.rare_steps.observe(episode);
        self.idle_stretches += u32::from(!episode.script.idle_time().is_zero());
        let shard = episode.script.shard.unwrap_or_default();
        *self.episodes.entry(shard).or_default() += u32::from(episode.stands());
        let victim = if episode.faults.iter().any(|injection| injection.fault.kind().damages_disk()) {
            Role::Damaged
        } else if episode.leader_changes.iter().any(|change| change.shard == shard)
            // No survey may have seen the winner of such an election.
            && episode.name != Family::InterruptedElection.name()
        {
            Role::PreviousLeader
        } else {
            Role::Lagging
        };
        self.last_victims.insert(shard, victim);
        self.events.extend(episode.rare_events.iter().cloned());
        if !episode.routine_events.is_empty() {
            self.routine_events.clone_from(&episode.routine_events);
        }
        for step in &episode.script.steps {
            *self.steps.entry(step.fault.kind()).or_default() += 1;
            self.has_hastened |= matches!(step.fault, Fault::ClockRate { percent, .. } if percent > STEEPEST_SLEW_PERCENT.into());
        }
    }

    pub fn steps_of(&self, kind: FaultKind) -> u32 {
        self.steps.get(&kind).copied().unwrap_or_default()
    }

    pub fn episodes_in(&self, shard: usize) -> u32 {
        self.episodes.get(&shard).copied().unwrap_or_default()
    }

    /// The role of the follower that the shard's last episode kept out.
    pub fn last_victim(&self, shard: usize) -> Role {
        self.last_victims.get(&shard).copied().unwrap_or(Role::Lagging)
    }

    /// The kinds of file operation that are not routine, and begin with one of these `verbs`.
    pub fn task_events(&self, verbs: &[&str]) -> Vec<String> {
        let is_such = |kind: &&String| verbs.iter().any(|verb| kind.starts_with(verb));
        self.events
            .iter()
            .filter(is_such)
            .filter(|kind| !self.routine_events.contains(kind))
            .cloned()
            .collect()
    }

    /// The file operations with which the store's checkpoints probably end. Empty if none has been seen.
    pub fn checkpoint_events(&self) -> Vec<String> {
        let removals = self.task_events(&["unlink "]);
        if removals.is_empty() { self.task_events(&["rename "]) } else { removals }
    }

    /// Whether the store's checkpoints are known, or it has no file events or has had time to show one.
    pub fn can_time_a_long_lag(&self) -> bool {
        !self.checkpoint_events().is_empty()
            || self.routine_events.is_empty()
            || self.episodes.values().sum::<u32>() >= EPISODES_TO_A_CHECKPOINT
    }

    /// The masked paths of the files that the store has written under load.
    pub fn written_files(&self) -> impl Iterator<Item = &str> {
        self.events.iter().filter_map(|kind| kind.strip_prefix("write "))
    }

    /// The files that a node has between two tasks, by the names that they end up with. A runtime keeps files in /tmp and the
    /// like, and a store that has a data directory seldom recovers from them.
    pub fn kept_files(&self) -> BTreeSet<&str> {
        let renames = self.events.iter().filter_map(|kind| kind.strip_prefix("rename ")?.split_once(' '));
        let renames: BTreeMap<&str, &str> = renames.filter(|(from, _)| !self.is_routine_file(from)).collect();
        let mut files: BTreeSet<&str> =
            self.written_files().map(|file| renames.get(file).copied().unwrap_or(file)).collect();
        if files.iter().any(|file| !file.starts_with('/')) {
            files.retain(|file| !file.starts_with('/'));
        }
        files
    }

    pub fn is_routine_file(&self, file: &str) -> bool {
        self.routine_events.iter().any(|kind| kind.strip_prefix("write ") == Some(file))
    }

    /// The files to which the store probably appends each request.
    pub fn logs(&self) -> Vec<&str> {
        let mut files =
            Vec::from_iter(self.kept_files().into_iter().filter(|file| self.is_routine_file(file)));
        if files.iter().any(|file| file.contains('#')) {
            files.retain(|file| file.contains('#'));
        }
        files
    }

    pub fn has_confirmed(&self, kind: FaultKind) -> bool {
        self.confirmed.contains_key(&kind)
    }

    pub fn has_confirmed_on(&self, kind: FaultKind, nodes: u16) -> bool {
        self.confirmed.get(&kind).is_some_and(|&most| most >= nodes.into())
    }

    pub fn needs_calibration(&self) -> bool {
        !self.has_awaited_election
    }

    /// The median time from losing a leader to having another.
    pub fn election_time(&self) -> Duration {
        self.measured_election_time().unwrap_or(ASSUMED_ELECTION)
    }

    pub fn measured_election_time(&self) -> Option<Duration> {
        let mut elections = self.elections.clone();
        elections.sort();
        elections.get(elections.len() / 2).copied()
    }

    /// The same where no other fault delays the election, as none did the first.
    pub fn plain_election_time(&self) -> Duration {
        let median = self.election_time();
        self.first_election.unwrap_or(median).clamp(median * 2 / 3, median)
    }

    /// The same on true clocks, which the first election had. [Fast ones](super::fast_clocks) may nearly halve the median.
    pub fn unhastened_election_time(&self) -> Duration {
        let median = self.election_time();
        self.first_election
            .filter(|_| self.has_hastened)
            .map_or(self.plain_election_time(), |first| first.clamp(median, median * 2))
    }

    pub fn likely_length(&self, script: &Script) -> Duration {
        let elections = script
            .events
            .values()
            .filter(|event| event.on.nodes().is_some() && event.deadline.is_none())
            .count();
        script.length() + self.election_time() * elections as u32
    }

    /// The median time that a node takes to start, or 0 if none has been seen to.
    pub fn start_time(&self) -> Duration {
        let mut restarts = self.restarts.clone();
        restarts.sort();
        restarts.get(restarts.len() / 2).copied().unwrap_or_default()
    }

    /// How long to wait for an event of a start. A JVM takes seconds, and a store may create its log only for its first request.
    /// Most restarts include an election, so the quickest one counts.
    pub fn start_limit(&self) -> Duration {
        SHORTEST_START.max(whole_milliseconds(self.restarts.iter().copied().min().unwrap_or_default()))
    }

    /// How long to wait for an election. Some sets of nodes rightly never hold one, so each wait must be cheap.
    pub fn election_limit(&self, plan: &Plan) -> Duration {
        let limit = match self.needs_calibration() {
            true => CALIBRATION_LIMIT.min(plan.workload.duration / 4),
            false => self.election_time() * 2 + Duration::from_millis(300),
        };
        whole_milliseconds(limit.min(plan.store.ready.heal))
    }
}

/// A saved schedule is easier to read without fractions.
pub(super) fn whole_milliseconds(duration: Duration) -> Duration {
    Duration::from_millis(duration.as_millis() as u64)
}

fn restart_time(episode: &Episode) -> Option<Duration> {
    let Some(Ending::Recovered(ready)) = episode.ending else { return None };
    let heals =
        episode.faults.iter().filter_map(|injection| Some((injection.healed_at?, injection.fault.kind())));
    let (healed, kind) = heals.max_by_key(|(healed, _)| healed.0)?;
    (kind.stops_node() && kind != FaultKind::Pause).then(|| ready.since(healed))
}
