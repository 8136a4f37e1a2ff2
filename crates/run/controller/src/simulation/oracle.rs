//! The invariants. Each is checked against what really happened in the simulation, never against a role's report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use agent::Layout;
use coordination::backend::{Batch, Write};
use coordination::{Coordinator, Role, RoleKind, RoleName};
use history::{NodeId, Time};
use parking_lot::Mutex;
use results::Phase;
use results::journal::{Ending, Episode, Injection};
use verdict::{Facts, RunResult, Verdict};

use super::network::{Network, read};
use super::nodes::Effect;
use super::roles::Record;
use crate::RunSpec;
use crate::placement::Placement;
use crate::run::State;

pub struct Oracle {
    network: Arc<Network>,
    store: Coordinator,
    truth: Mutex<Truth>,
}

#[derive(Default)]
struct Truth {
    violations: Vec<String>,
    /// The controllers and nemeses that have led, in order.
    leaders: Vec<RoleName>,
    /// For each agent, the place in `leaders` of the latest of each kind whose order it has carried out.
    commanders: BTreeMap<(usize, RoleKind), usize>,
    /// The roles that a controller has called.
    called: BTreeSet<RoleName>,
    placement: Placement,
    layout: Layout,
    /// Every placement that was committed, in order.
    placements: Vec<Placement>,
    state: State,
    phases: Vec<Phase>,
    /// The last state of each earlier segment.
    earlier: Vec<State>,
    /// Each time that a node's machine lost power.
    losses: Vec<(Time, usize)>,
    /// The problems that were committed before the checking phase began.
    early_problems: Vec<results::Problem>,
    /// The machine of the controller that committed the last phase.
    result_machine: Option<usize>,
    is_released: bool,
    /// The journal's latest episode.
    episode: Option<Episode>,
    /// By node, each change to its effects.
    effects: BTreeMap<usize, Vec<(Time, BTreeSet<Effect>)>>,
    /// Each probe that found an effect on a node.
    probes: Vec<(Time, usize, Effect)>,
    /// The store's crashes before the load and the final reads were over, unless their machine has forgotten them.
    crashes: Vec<(Time, usize)>,
}

impl Truth {
    fn require(&mut self, holds: bool, violation: impl FnOnce() -> String) {
        self.violations.extend((!holds).then(violation));
    }

    /// Returns the events that are due.
    fn change_layout(&mut self, layout: Layout, run_spec: &RunSpec) -> Vec<String> {
        let before = std::mem::replace(&mut self.layout, layout);
        let [before, now] = [&before, &self.layout]
            .map(|layout| Vec::from_iter(layout.places.iter().map(|one| &one.machine)));
        let is_one_build = now.iter().all(|machine| machine.build.is_empty());
        self.violations
            .extend((!is_one_build).then(|| "builds: a machine of another build was admitted".into()));
        let lost = before.iter().filter(|old| now.iter().all(|new| new.name != old.name));
        let rejoined = now.iter().filter(|new| !before.contains(new));
        let how = |name| if run_spec.has_machine(name) { "rejoined" } else { "took the place of" };
        (lost.map(|old| format!("machine {} was lost", old.name)))
            .chain(rejoined.map(|new| format!("machine {} {}", new.name, how(&new.name))))
            .collect()
    }

    /// The effects that `node` had at any time from `from` to `until`.
    fn effects_within(&self, node: usize, from: Time, until: Time) -> BTreeSet<Effect> {
        let changes = self.effects.get(&node).map_or(&[][..], Vec::as_slice);
        let first = changes.partition_point(|(at, _)| at.0 <= from.0).saturating_sub(1);
        changes[first..]
            .iter()
            .take_while(|(at, _)| at.0 <= until.0)
            .flat_map(|(_, effects)| effects)
            .copied()
            .collect()
    }

    fn effects_at(&self, at: Time) -> Vec<(usize, Effect)> {
        let of_node =
            |&node: &usize| self.effects_within(node, at, at).into_iter().map(move |effect| (node, effect));
        self.effects.keys().flat_map(of_node).collect()
    }
}

impl Oracle {
    pub fn new(network: Arc<Network>, store: Coordinator) -> Oracle {
        Oracle { network, store, truth: Mutex::default() }
    }

    pub fn first_violation(&self) -> Option<String> {
        self.truth.lock().violations.first().cloned()
    }

    pub fn phase(&self) -> Phase {
        self.truth.lock().state.phase
    }

    pub fn is_in_episode(&self) -> bool {
        self.truth.lock().episode.as_ref().is_some_and(|episode| episode.ending.is_none())
    }

    pub fn faulty_node(&self) -> Option<usize> {
        self.truth.lock().effects_at(self.network.now()).first().map(|(node, _)| *node)
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.truth.lock().placements.clone()
    }

    pub fn leaders(&self) -> usize {
        self.truth.lock().leaders.len()
    }

    /// The machine that has the run's result, once the run has released its machines.
    pub fn result_machine(&self) -> Option<usize> {
        let truth = self.truth.lock();
        truth.result_machine.filter(|_| truth.is_released)
    }

    pub fn leader(&self, kind: RoleKind) -> Option<RoleName> {
        read(&self.store, &if kind == RoleKind::Controller { crate::LEADER_KEY } else { nemesis::LEADER_KEY })
    }

    pub fn note_called(&self, role: &RoleName) {
        self.truth.lock().called.insert(role.clone());
    }

    pub fn note_effects(&self, node: usize, effects: BTreeSet<Effect>) {
        let mut truth = self.truth.lock();
        let changes = truth.effects.entry(node).or_default();
        if changes.last().is_none_or(|(_, last)| *last != effects) {
            changes.push((self.network.now(), effects));
        }
    }

    pub fn note_probe(&self, node: usize, found: Option<Effect>) {
        self.truth.lock().probes.extend(found.map(|effect| (self.network.now(), node, effect)));
    }

    pub fn note_crash(&self, node: usize) {
        let mut truth = self.truth.lock();
        if truth.state.phase <= Phase::Reading {
            truth.crashes.push((self.network.now(), node));
        }
    }

    pub fn note_power_off(&self, machine: usize) {
        let mut truth = self.truth.lock();
        truth.crashes.retain(|(_, node)| *node != machine);
        truth.losses.push((self.network.now(), machine));
        truth.commanders.retain(|(agent, _), _| *agent != machine);
    }

    pub fn note_release(&self) {
        let mut truth = self.truth.lock();
        let phase = truth.state.phase;
        truth.require(phase == Phase::Done, || format!("phases: the machines were released in {phase:?}"));
        truth.is_released = true;
    }

    /// One leader acts at a time: an agent that has obeyed a leader never obeys an earlier one.
    pub fn check_order(&self, agent: usize, caller: &RoleName) {
        let (kind, truth) = (self.kind_of(caller), &mut *self.truth.lock());
        let Some(term) = truth.leaders.iter().position(|leader| leader == caller) else {
            return truth
                .violations
                .push(format!("one leader: m{agent} obeyed {caller}, which has never led"));
        };
        let latest = truth.commanders.entry((agent, kind)).or_default();
        *latest = term.max(*latest);
        let is_latest = *latest == term;
        truth.require(is_latest, || format!("one leader: m{agent} obeyed {caller} after its successor"));
    }

    /// No fault is injected that the journal does not name, unless the journal already says that a heal has failed.
    pub fn check_injection(&self, node: usize, effect: Effect) {
        let truth = &mut *self.truth.lock();
        let is_named = |episode: &Episode| matches!(episode.ending, None | Some(Ending::Stuck(_)));
        let is_named = truth.episode.as_ref().is_some_and(is_named);
        truth
            .require(is_named, || format!("journal: {effect:?} was injected on m{node} outside any episode"));
    }

    /// A fetch that can't ask the coordination store takes a folder's result for final.
    pub fn check_collection(&self, machine: usize, has_result: bool) {
        let violation = || format!("result: m{machine} has one, and is still collecting its evidence");
        self.truth.lock().require(!has_result, violation);
    }

    /// Sees each write to the coordination store.
    pub fn check_batch(&self, writer: &RoleName, batch: &Batch) {
        let (kind, mut events) = (self.kind_of(writer), Vec::new());
        let reported = self.truth.lock().state.events.len();
        let is_set_up = self.phase() == Phase::Replacing;
        for write in &batch.writes {
            let Write::Put { key, json, .. } = write else { continue };
            let key = key.split_once("/runs/run/").expect("a role writes only within its run").1;
            if ["receipts/", "roles/", "heartbeats/", "exit-errors/", "violations/", "copies/"]
                .iter()
                .any(|own| key.starts_with(own))
            {
                continue;
            }
            let (leader, truth) = (self.leader(kind), &mut *self.truth.lock());
            truth.require(leader.as_ref() == Some(writer), || {
                format!("one leader: {writer} wrote {key}, but {leader:?} leads")
            });
            if !truth.leaders.contains(writer) {
                self.network.log(format!("{writer} leads"));
                truth.leaders.push(writer.clone());
            }
            match key {
                "state" => self.check_state(truth, writer, serde_json::from_str(json).unwrap()),
                "placement" => {
                    events.extend(self.check_placement(truth, serde_json::from_str(json).unwrap()))
                }
                "layout" => {
                    let run_spec = read(&self.store, &RunSpec::KEY).expect("the run has begun");
                    events.extend(truth.change_layout(serde_json::from_str(json).unwrap(), &run_spec))
                }
                _ if key.starts_with("faults/episodes/") => {
                    self.check_episode(truth, serde_json::from_str(json).unwrap())
                }
                _ => {}
            }
        }
        // The writer may be lost before its next write, and its successor would not know what to report.
        let truth = &mut *self.truth.lock();
        for due in events.into_iter().filter(|_| !is_set_up) {
            let is_reported = truth.state.events.iter().skip(reported).any(|event| event.what.contains(&due));
            truth.require(is_reported, || format!("events: a change was committed without \"{due}\""));
        }
    }

    /// No phase is skipped or repeated, except that a run whose load never began goes straight to its verdict or to a
    /// fresh cluster. And
    /// nothing that stands against a pass is forgotten.
    fn check_state(&self, truth: &mut Truth, writer: &RoleName, state: State) {
        let before = std::mem::replace(&mut truth.state, state.clone());
        if (before.phase, state.phase) == (Phase::Replacing, Phase::Starting) {
            self.network.log("a segment begins");
            truth.require(before.problems.is_empty(), || {
                "facts: a problem was left behind in a segment".into()
            });
            (truth.phases, truth.episode) = (Vec::new(), None);
            return truth.earlier.extend(before.load.is_some().then_some(before));
        }
        let events = state.events.iter().skip(before.events.len()).map(|event| event.what.clone());
        events
            .chain(state.problems.iter().skip(before.problems.len()).map(ToString::to_string))
            .for_each(|what| self.network.log(what));
        truth.require(state.problems.starts_with(&before.problems), || {
            "facts: a problem was forgotten".into()
        });
        if state.phase != before.phase {
            self.network.log(format!("phase {:?}", state.phase));
            let is_next = match state.phase {
                Phase::Done => before.phase == Phase::Saving,
                Phase::Replacing if state.load.is_none() => before.phase == Phase::Starting,
                phase => phase as u8 == before.phase as u8 + 1,
            };
            let never_began =
                state.phase == Phase::Checking && state.load.is_none() && !state.problems.is_empty();
            truth.require(is_next || never_began, || {
                format!("phases: {:?} followed {:?}", state.phase, before.phase)
            });
            truth.phases.push(state.phase);
            if state.phase == Phase::Checking {
                truth.early_problems.clone_from(&state.problems);
            }
            truth.result_machine =
                (state.phase == Phase::Done).then(|| self.network.state().processes[writer].machine);
        }
    }

    /// A role that has been given any work has lost its lease, and so is fenced, before its slot is given to another.
    /// Returns the events that are due.
    fn check_placement(&self, truth: &mut Truth, placement: Placement) -> Vec<String> {
        let before = std::mem::replace(&mut truth.placement, placement.clone());
        truth.placements.push(placement.clone());
        for old in before.instances.iter().filter(|old| !placement.instances.contains(old)) {
            let has_lease = read(&self.store, &Role::key(old.slot.kind, &old.name())).is_some();
            let is_fenced = !has_lease || !truth.called.contains(&old.name());
            truth.require(is_fenced, || {
                format!("fencing: {} was replaced while it held its lease", old.name())
            });
        }
        let added = placement.instances.iter().filter(|new| !before.instances.contains(new));
        added.map(|new| format!("{} on {} took over", new.name(), new.machine)).collect()
    }

    pub fn note_provisioning(&self, placement: Placement, layout: Layout) {
        let truth = &mut *self.truth.lock();
        (truth.placement, truth.layout) = (placement, layout);
    }

    /// An episode ends as healed only if no fault is left, and the one before it has ended.
    fn check_episode(&self, truth: &mut Truth, episode: Episode) {
        let before = truth.episode.replace(episode.clone());
        if before
            .as_ref()
            .is_none_or(|before| (before.began, &before.ending) != (episode.began, &episode.ending))
        {
            let faults: Vec<_> = episode.faults.iter().map(Injection::to_string).collect();
            self.network.log(format!(
                "episode {} ({}): {:?}",
                episode.turn,
                faults.join(", "),
                episode.ending
            ));
        }
        let follows_open_episode =
            before.is_some_and(|before| before.began != episode.began && before.ending.is_none());
        truth.require(!follows_open_episode, || "heal: an episode began before the last had ended".into());
        if let Some(
            ending @ (Ending::Recovered(_)
            | Ending::Abandoned(_)
            | Ending::Spoiled(_)
            | Ending::Retried(_)
            | Ending::Interrupted(_)),
        ) = &episode.ending
        {
            let left = truth.effects_at(self.network.now());
            truth.require(left.is_empty(), || {
                format!("heal: an episode ended as {ending:?}, but left {left:?}")
            });
        }
    }

    /// Checks the run's result, and returns the first violation of any invariant.
    pub fn check_result(
        &self,
        facts: &Facts,
        result: &RunResult,
        record: &Record,
        planned: Duration,
    ) -> Option<String> {
        let truth = &mut *self.truth.lock();
        for injection in facts.journal.injections().filter(|injection| injection.is_confirmed()) {
            check_confirmed(truth, injection);
        }
        let has_problems = facts.problems.starts_with(&truth.early_problems);
        truth.require(has_problems, || "facts: the result lacks a problem that was committed".into());
        if result.run_verdict.verdict() == Verdict::Pass {
            check_pass(truth, facts, record, planned);
        }
        truth.violations.first().cloned()
    }

    fn kind_of(&self, role: &RoleName) -> RoleKind {
        self.network.state().processes[role].role.kind
    }
}

/// A confirmed fault was in force on one of its nodes within its window, and a probe found it there.
fn check_confirmed(truth: &mut Truth, injection: &Injection) {
    let effect = Effect::of_fault(injection.fault.kind());
    let (Some(begun), Some(window), Some(healed)) = (injection.begun, injection.window, injection.healed_at)
    else {
        return truth.violations.push(format!("probes: {injection} is confirmed, and has no window"));
    };
    let nodes: Vec<usize> = injection.nodes().iter().map(|node| node.0.into()).collect();
    let was_in_force =
        nodes.iter().any(|node| truth.effects_within(*node, window.from, window.until).contains(&effect));
    truth.require(was_in_force, || {
        format!("probes: {injection} at {begun:?} is confirmed, but was not in force")
    });
    // A disk fault or a reset may be probed after its heal, to learn whether the store met it in time.
    let last = if matches!(effect, Effect::FaultyDisk | Effect::Resets | Effect::Stopped) {
        i64::MAX
    } else {
        healed.0
    };
    let found = |(at, node, found): &(Time, usize, Effect)| {
        *found == effect && nodes.contains(node) && (begun.0..=last).contains(&at.0)
    };
    let was_probed =
        truth.probes[truth.probes.partition_point(|(at, ..)| at.0 < begun.0)..].iter().any(found);
    truth.require(was_probed, || {
        format!("probes: {injection} at {begun:?} is confirmed, but no probe found it")
    });
}

/// What a pass promises.
fn check_pass(truth: &mut Truth, facts: &Facts, record: &Record, planned: Duration) {
    let mut lacks = Vec::new();
    let mut need = |holds: bool, what: &str| lacks.extend((!holds).then(|| what.to_owned()));
    need(
        truth.phases
            == [Phase::Loading, Phase::Healing, Phase::Reading, Phase::Checking, Phase::Saving, Phase::Done],
        "every phase",
    );
    need(truth.state.problems.is_empty(), "a run without problems");
    need(truth.crashes.is_empty(), &format!("a store that did not crash: {:?}", truth.crashes));
    // A load counts until the loss of a machine whose node never came back.
    let lasted = |state: &State| {
        let (start, end) = state.load.and_then(|load| Some((load.start, load.end?)))?;
        let loss = |node: &NodeId| {
            truth.losses.iter().find(|(at, lost)| {
                *lost == usize::from(node.0) && Some(at.0) >= state.harm.as_ref().map(|harm| harm.since.0)
            })
        };
        let losses = state.harm.iter().flat_map(|harm| &harm.lost).filter_map(loss);
        losses.map(|(at, _)| *at).chain([end]).map(|until| until.since(start)).min()
    };
    let lasted: Option<Duration> = truth.earlier.iter().chain([&truth.state]).map(lasted).sum();
    need(lasted >= Some(planned), "a load of the planned length");
    need(truth.episode.as_ref().is_some_and(|last| last.ending.is_some()), "an end to its last episode");
    for kind in facts.plan.faults.planned_kinds() {
        let mut confirmed = facts.journal.injections().filter(|injection| injection.is_confirmed());
        need(confirmed.any(|injection| injection.fault.kind() == kind), &format!("a confirmed {kind}"));
    }
    let healed = truth.earlier.iter().map(|state| state.healed).chain([facts.healed]);
    for (record, healed) in record.earlier.iter().chain([record]).zip(healed) {
        need(!record.has_gap, "a record without a gap");
        let last_request = record.requests.last().map_or(i64::MAX, |(at, _)| at.0);
        need(
            healed.is_some_and(|healed| last_request <= healed.0),
            "stopping its load before the final reads",
        );
        for (key, read) in &record.final_reads {
            let is_final =
                read.is_some_and(|read| read.0 >= last_request && truth.effects_at(read).is_empty());
            need(is_final, &format!("a read of key {key} after the last request and the last heal"));
        }
    }
    truth.violations.extend(lacks.into_iter().map(|what| format!("pass: the run passed without {what}")));
}
