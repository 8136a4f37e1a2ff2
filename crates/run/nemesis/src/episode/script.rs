//! Runs one script: each step from its start cue to its end cue, and each wait for an event.
//!
//! An anchor is reached when what it names happens or its wait times out, so a script always ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::join_all;
use history::{NodeId, Time};
use parking_lot::Mutex;
use plan::{ActionKind, Anchor, Cue, Event, Fault, FaultKind, Names, Occurrence, Role, Step, Waits};
use results::journal::{Episode, Injection, Nodes, Wait};
use sandbox::{State, Status};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::episode::binding::Binding;
use crate::episode::node_event::{Armed, Found, shard_change};
use crate::episode::step::RunningStep;
use crate::episode::timed_heals::TimedHeals;
use crate::episode::tolerance::Losses;
use crate::executor::{Executor, RunningEpisode, StepContext};
use crate::schedule::Turn;
use crate::{bursts, journal};

/// The pause between two queries for the leader is the wait so far, divided by this.
const LEADER_POLL_SHARE: u32 = 100;
const SHORTEST_POLL: Duration = Duration::from_millis(3);
/// The minimum time between writes of a running episode. The journal names every fault before the first is injected, so
/// these are not urgent.
const JOURNAL_INTERVAL: Duration = Duration::from_millis(200);
/// A shorter gap between two steps aims the second at the moments after the first's heal, so it waits for no probe.
const LONG_GAP: Duration = Duration::from_millis(100);
/// How long a step waits for another's injection. An agent that is silent for this long has had an outage.
const INJECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a node is held at an event for steps that can't be injected yet.
const HOLD_TIMEOUT: Duration = Duration::from_millis(500);

struct ScriptRun<'a> {
    executor: &'a Executor,
    running: &'a RunningEpisode,
    turn: &'a Turn,
    shard: usize,
    nodes: Nodes,
    /// Whether the episode counts only with the script's nodes, order and overlaps. The plan asks for none in a drawn script.
    is_owed: bool,
    is_retry: bool,
    left_out: BTreeSet<usize>,
    began: Time,
    roles: Mutex<BTreeMap<String, NodeId>>,
    /// The leader that each event has found, and when.
    elected: Mutex<BTreeMap<Anchor, (NodeId, Instant)>>,
    /// By name, the events that have occurred at a node.
    found: Mutex<BTreeMap<String, Found>>,
    losses: Mutex<Losses>,
    reached: watch::Sender<BTreeMap<Anchor, Instant>>,
    /// By step, how far its heal has got, once that has begun.
    heals: watch::Sender<BTreeMap<usize, Heal>>,
    /// By step, when its fault was injected. `None` if no step is to wait for that.
    injections: watch::Sender<BTreeMap<usize, Option<Instant>>>,
    timed_heals: TimedHeals,
}

#[derive(Clone, Copy)]
enum Heal {
    /// The step injected nothing.
    Needless,
    Begun(Instant),
    Done {
        began: Instant,
        ended: Instant,
    },
}

impl Executor {
    /// Runs the steps, unless an outage cuts them short, and journals their progress in the background.
    pub(crate) async fn run_script(
        &self,
        turn: &Turn,
        binding: Binding,
        episode: Episode,
        number: usize,
        is_retry: bool,
    ) -> Result<Episode> {
        let reached = watch::Sender::new([(Anchor::Begin, Instant::now())].into());
        let cut_short = self.finishing.child_token();
        let running = self.running.add(episode, cut_short.clone());
        let script = ScriptRun {
            executor: self,
            running: &running,
            turn,
            shard: binding.shard,
            nodes: binding.nodes,
            is_owed: !turn.script.optional && self.plan.faults.scripts.contains(&turn.script),
            is_retry,
            left_out: binding.left_out,
            began: self.cluster.now().latest,
            roles: Mutex::new(binding.roles),
            elected: Mutex::default(),
            found: Mutex::default(),
            losses: Mutex::default(),
            reached,
            heals: watch::Sender::default(),
            injections: watch::Sender::default(),
            timed_heals: TimedHeals::default(),
        };
        let (mut updates, over) = (running.episode.subscribe(), CancellationToken::new());
        let journalling = async {
            while over.run_until_cancelled(updates.changed()).await.is_some() {
                let episode = updates.borrow_and_update().clone();
                journal::write_episode(&self.store, number, &episode).await?;
                timeout(JOURNAL_INTERVAL, over.cancelled()).await.ok();
            }
            anyhow::Ok(())
        };
        let running_steps = async {
            // After a pause of the tester every machine answers, so each step can heal its own fault.
            let heal_after_a_pause = async {
                self.machine_monitor.pause().await;
                cut_short.cancel();
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.machine_monitor.outage() => {}
                () = heal_after_a_pause => {}
                () = script.run() => {}
            }
            over.cancel();
        };
        let ((), journalled) = tokio::join!(running_steps, journalling);
        journalled.map(|()| running.episode.borrow().clone())
    }
}

impl ScriptRun<'_> {
    async fn run(&self) {
        let script = &self.turn.script;
        let steps = join_all(script.steps.iter().enumerate().map(|(index, step)| self.run_step(index, step)));
        let events = join_all(script.events.iter().map(|(name, event)| self.await_event(name, event)));
        tokio::select! {
            biased;
            () = self.offer_bursts() => {}
            _ = async { tokio::join!(steps, events) } => {}
            never = self.timed_heals.keep_timing(self.executor) => never,
        }
    }

    /// Lets the load burst just before each step begins or ends, and while the script waits for a write. Never returns.
    async fn offer_bursts(&self) {
        let (Executor { bursts, cluster, traffic, plan, .. }, script) = (self.executor, &self.turn.script);
        let offer = async |cue: &Cue| {
            self.wait_for(&Cue { delay: cue.delay.saturating_sub(bursts::LEAD), ..cue.clone() }).await;
            let has_missed =
                |name: &String| script.events[name].on.has_parties() && !self.found.lock().contains_key(name);
            if !matches!(&cue.after, Anchor::Event(name) if has_missed(name))
                && bursts.offer(cluster.now().latest)
            {
                traffic.hasten_poll();
            }
        };
        if plan.workload.shaping().burst_rate.is_some() {
            let writes = script.events.values().filter(|it| it.on == Occurrence::Write).map(|it| &it.from);
            join_all(script.steps.iter().flat_map(|step| [&step.at, &step.until]).chain(writes).map(offer))
                .await;
        }
        std::future::pending().await
    }

    async fn wait_for(&self, cue: &Cue) {
        let mut reached = self.reached.subscribe();
        let at =
            reached.wait_for(|reached| reached.contains_key(&cue.after)).await.expect("we are the sender")
                [&cue.after];
        if !cue.delay.is_zero() {
            sleep_until(at + cue.delay).await;
        }
    }

    async fn deadline_of(&self, deadline: &Option<Cue>) {
        match deadline {
            Some(deadline) => self.wait_for(deadline).await,
            None => std::future::pending().await,
        }
    }

    fn reach(&self, anchor: Option<Anchor>) {
        if let Some(anchor) = anchor {
            self.reached.send_modify(|reached| _ = reached.entry(anchor).or_insert_with(Instant::now));
        }
    }

    fn reach_both(&self, step: &Step) {
        self.reach(step.name.clone().map(Anchor::Start));
        self.reach(step.name.clone().map(Anchor::End));
    }

    fn note_heal(&self, index: usize, heal: Heal) {
        self.heals.send_modify(|heals| _ = heals.insert(index, heal));
    }

    /// Only the first call for a step counts.
    fn note_injection(&self, index: usize, at: Option<Instant>) {
        self.injections.send_modify(|injections| _ = injections.entry(index).or_insert(at));
    }

    /// Waits until the step of this index has been in force for half of the `planned` time. That takes any time only if
    /// the tester has stalled, and keeps a script from counting without the overlaps that it was written for.
    async fn await_half_of(&self, planned: Duration, index: usize) {
        if self.turn.script.optional {
            return;
        }
        let mut injections = self.injections.subscribe();
        let injected = injections.wait_for(|injections| injections.contains_key(&index));
        let injected = timeout(INJECTION_TIMEOUT, injected.map(|injections| injections.ok()?[&index])).await;
        if let Some(due) =
            injected.ok().flatten().map(|at| at + planned / 2).filter(|due| *due > Instant::now())
        {
            sleep_until(due).await;
        }
    }

    /// The steps that the script lays over the step of this index, each with its time in force before that one's heal.
    fn overlaps_of(&self, index: usize) -> impl Iterator<Item = (usize, Duration)> {
        let script = &self.turn.script;
        let others = script.steps.iter().enumerate().filter(move |(other, _)| *other != index);
        others.filter_map(move |(other, step)| Some((other, script.overlap(&script.steps[index], step)?)))
    }

    /// Delays the heal of the step of this index until each step that the script lays over it has had its overlap. An
    /// action may need that heal, so only a retry waits for a step that follows one.
    async fn await_overlaps(&self, index: usize) {
        for (other, planned) in self.overlaps_of(index) {
            if self.is_owed && self.is_retry || !self.follows_an_action(&self.turn.script.steps[other]) {
                self.await_half_of(planned, other).await;
            }
        }
    }

    /// Journals the overlaps that the step of this index loses by being healed `now`, whatever made them late.
    fn note_missed_overlaps(&self, index: usize, now: Instant) {
        let is_missed = |(other, planned): &(usize, Duration)| match self.injections.borrow().get(other) {
            Some(injected) => injected.is_some_and(|at| now < at + *planned / 2),
            None => true,
        };
        let missed: Vec<usize> = self.overlaps_of(index).filter(is_missed).map(|(other, _)| other).collect();
        if self.is_owed && !missed.is_empty() {
            self.note(|episode| episode.faults[index].missed_steps = missed);
        }
    }

    /// Whether the step of this index is an upgrade, which a retry can't do again, and the script is to be retried for a fault
    /// that it lays over that step.
    fn would_waste_an_upgrade(&self, index: usize, fault: &Fault<Nodes>) -> bool {
        let faults = &self.running.episode.borrow().faults;
        let has_failed = |(other, _): (usize, Duration)| {
            let Injection { injected, held, not_reached, .. } = &faults[other];
            !not_reached && injected.iter().chain(held).any(|probe| !probe.confirmed)
        };
        self.is_owed
            && matches!(fault, Fault::Action { name, .. } if ActionKind::of(name) == ActionKind::Upgrade)
            && self.overlaps_of(index).any(has_failed)
    }

    /// Whether `step` must wait for an action that is under way, which may in turn be waiting for any heal.
    fn follows_an_action(&self, step: &Step) -> bool {
        let (script, heals) = (&self.turn.script, self.heals.borrow());
        script.steps.iter().enumerate().any(|(index, earlier)| {
            earlier.fault.kind() == FaultKind::Action
                && script.gap_between(earlier, step).is_some()
                && !matches!(heals.get(&index), Some(Heal::Needless | Heal::Done { .. }))
        })
    }

    /// No heal may wait for the blocked step of this index, or for a step that must wait for it.
    fn note_blocked(&self, index: usize) {
        let (script, blocked) = (&self.turn.script, &self.turn.script.steps[index]);
        let is_cued = |step: &Step| {
            let mut anchors =
                blocked.name.iter().flat_map(|name| [Anchor::Start(name.clone()), Anchor::End(name.clone())]);
            anchors.any(|anchor| script.time_since(&anchor, &step.at, Waits::Shortest).is_some())
        };
        self.note_injection(index, None);
        for (other, step) in script.steps.iter().enumerate() {
            let is_noted = self.injections.borrow().contains_key(&other);
            if !is_noted && (is_cued(step) || script.gap_between(blocked, step).is_some()) {
                self.note_blocked(other);
            }
        }
    }

    /// Notes whenever the step's `fault` must wait for a heal that has not begun, which must then not wait for `fault`.
    /// Another step may take the room that it was about to get.
    async fn watch_for_room(&self, index: usize, fault: &Fault<Nodes>) -> ! {
        let (mut changes, first) = (self.executor.in_force.subscribe(), self.running.first_step);
        loop {
            let mut in_force = changes.borrow_and_update().clone();
            let has_entered = in_force.contains_key(&(first + index));
            self.heals.borrow().keys().for_each(|healing| drop(in_force.remove(&(first + healing))));
            if !has_entered && !self.executor.has_room_for(&self.turn.script, fault, &in_force) {
                self.note_blocked(index);
            }
            changes.changed().await.expect("the nemesis is the sender");
        }
    }

    /// Takes as long as the step of this index would have, so that all others keep their times.
    async fn leave_out(&self, index: usize, step: &Step) {
        self.note(|episode| episode.faults[index].forgo("an experiment left the step out"));
        self.note_heal(index, Heal::Needless);
        self.note_injection(index, None);
        self.reach(step.name.clone().map(Anchor::Start));
        let end = async {
            match step.fixed_length() {
                Some(length) => sleep(length).await,
                None => drop(timeout(self.upper_bound(), self.wait_for(&step.until)).await),
            }
        };
        self.running.cut_short.run_until_cancelled(end).await;
        self.reach_both(step);
    }

    fn forgo(&self, index: usize, why: &str) {
        self.note(|episode| episode.faults[index].forgo(why));
        self.note_heal(index, Heal::Needless);
        self.note_injection(index, None);
        self.reach_both(&self.turn.script.steps[index]);
    }

    /// Waits for the step's cue, and then keeps its distance from each step that the script ends before it. Those are
    /// late if this process has stalled, and the store may not survive them together.
    async fn await_turn(&self, step: &Step) {
        self.wait_for(&step.at).await;
        let script = &self.turn.script;
        for (index, earlier) in script.steps.iter().enumerate() {
            let lead = step.at.delay.saturating_sub(earlier.at.delay);
            if earlier.at.after == step.at.after && lead >= LONG_GAP {
                self.await_half_of(lead, index).await;
            }
            // An optional action lasts for as long as the other faults hold it up, and is meant to meet them.
            let may_outlast = script.optional && earlier.fault.kind() == FaultKind::Action;
            let Some(gap) = script.gap_between(earlier, step).filter(|_| !may_outlast) else { continue };
            // A node that stopped at a disk error can't be paused until the heal has started it again.
            // Nor can one that has lost power be paused or killed, and those faults don't clash.
            let needs_its_node = match (step.fault.kind(), earlier.fault.kind()) {
                (FaultKind::Pause | FaultKind::Kill, FaultKind::PowerLoss) => true,
                (kind, earlier) => kind == FaultKind::Pause && earlier.fails_disk_requests(),
            };
            let is_close = gap < LONG_GAP && !needs_its_node;
            let due = |heals: &BTreeMap<usize, Heal>| match *heals.get(&index)? {
                Heal::Needless => Some(Instant::now()),
                Heal::Begun(began) | Heal::Done { began, .. } if is_close => Some(began + gap),
                Heal::Begun(_) => None,
                Heal::Done { began, ended } => Some((began + gap).max(ended + gap / 2)),
            };
            let mut heals = self.heals.subscribe();
            let due = due(&heals.wait_for(|heals| due(heals).is_some()).await.expect("we are the sender"));
            if let Some(due) = due.filter(|due| *due > Instant::now()) {
                sleep_until(due).await;
            }
        }
    }

    /// Waits up to `limit` for the faults in force to leave room for `fault`. They may be waiting for its own end.
    async fn is_clear_for(&self, fault: &Fault<Nodes>, limit: Duration) -> bool {
        let mut in_force = self.executor.in_force.subscribe();
        timeout(
            limit,
            in_force.wait_for(|faults| self.executor.has_room_for(&self.turn.script, fault, faults)),
        )
        .await
        .is_ok()
    }

    async fn run_step(&self, index: usize, step: &Step) {
        let executor = self.executor;
        if self.running.cut_short.run_until_cancelled(self.await_turn(step)).await.is_none() {
            if !executor.finishing.is_cancelled() {
                self.forgo(index, "the episode was cut short");
            }
            return;
        }
        let leader = async {
            tokio::select! {
                biased;
                is_bound = self.await_current_leader(step.fault.groups(), &step.at, step.wait_limit()) => is_bound,
                () = self.deadline_of(&step.deadline) => false,
            }
        };
        match executor.finishing.run_until_cancelled(leader).await {
            Some(true) => {}
            Some(false) => {
                let why =
                    format!("no running node led within {:?}, or by the step's deadline", step.wait_limit());
                return self.forgo(index, &why);
            }
            None => return,
        }
        let Some(mut fault) = self.bind(step) else {
            return self.forgo(index, "the event that was to name the step's nodes did not");
        };
        let limited = executor.limit_crash_point(&self.turn.script, &mut fault).await;
        self.note(|episode| episode.faults[index].fault = fault.clone());

        if let Err(why) = limited {
            return self.forgo(index, &why);
        }
        if fault.lacks_a_link() {
            let why = "the current leader was the node on the other side; name more nodes there, or `rest`";
            self.note_deviation(index, Some(why.to_owned()));
            return self.forgo(index, why);
        }
        if self.deadline_of(&step.deadline).now_or_never().is_some() {
            return self.forgo(index, "the step's deadline had passed");
        }
        if self.would_waste_an_upgrade(index, &fault) {
            return self.forgo(index, "a fault that was to overlap the upgrade had failed");
        }
        if self.turn.script.optional && !self.is_clear_for(&fault, step.wait_limit()).await {
            return self.forgo(index, "other faults left no room for the step's");
        }
        if self.left_out.contains(&index) {
            return self.leave_out(index, step).await;
        }
        let added = executor.add_losses(&self.turn.script, &fault, &mut self.losses.lock());
        if let Err(why) = added.and_then(|()| executor.admit(&fault)) {
            return self.forgo(index, &why);
        }

        let context = StepContext { executor, running: self.running, index: self.running.first_step + index };
        let running = RunningStep::new(context, &fault, self.turn.seed.wrapping_add(index as u64));
        let run = async {
            match step.fixed_length() {
                Some(length) => running.run(length, self.is_owed, std::future::pending()).await,
                None => running.run(self.upper_bound(), false, self.wait_for(&step.until)).await,
            }
            executor.finishing.run_until_cancelled(self.await_overlaps(index)).await;
            let began = Instant::now();
            self.note_missed_overlaps(index, began);
            self.note_heal(index, Heal::Begun(began));
            running.heal().await;
            self.note_heal(index, Heal::Done { began, ended: Instant::now() });
            self.timed_heals.note_heal(executor, &self.running.episode.borrow());
            self.reach_both(step);
        };
        let start = async {
            let has_started = |episode: &Episode| {
                let injection = &episode.faults[index];
                injection.window.is_some() && !injection.not_reached || injection.healed.is_some()
            };
            let mut running = self.running.episode.subscribe();
            let is_in_time = tokio::select! {
                biased;
                started = timeout(step.wait_limit(), running.wait_for(has_started).map(drop)) => started.is_ok(),
                () = self.deadline_of(&step.deadline) => false,
            };
            self.reach(step.name.clone().map(Anchor::Start));
            is_in_time
        };
        let injection = async {
            // An action may be unable to finish until another step has been healed.
            let is_injected = |each: &Injection| match fault.kind() {
                FaultKind::Action => each.begun.is_some(),
                _ => each.injected.is_some(),
            };
            let mut running = self.running.episode.subscribe();
            tokio::select! {
                biased;
                _ = running.wait_for(|episode| is_injected(&episode.faults[index])).map(drop) => {}
                never = self.watch_for_room(index, &fault) => never,
            }
            self.note_injection(index, Some(Instant::now()));
        };
        let ((), is_in_time, ()) = tokio::join!(run, start, injection);
        self.note_deviation(index, self.deviation_of(index, is_in_time));
    }

    /// How the healed step of this index differed from the script. Unless it started `in_time`, whatever waited for its
    /// start went ahead without it.
    fn deviation_of(&self, index: usize, in_time: bool) -> Option<String> {
        let (script, injection) = (&self.turn.script, &self.running.episode.borrow().faults[index]);
        let step = &script.steps[index];
        let late = (!in_time && injection.is_confirmed() && script.awaits_start_of(step)).then(|| {
            format!(
                "the step took effect only after its `within` of {:?} or its deadline, so what counts from its start \
                 came too early; give the step longer",
                step.wait_limit()
            )
        });
        let ended_a_stall = injection
            .ended_stalled_sync
            .then(|| "the step ended a slow disk's stalled sync; inject the read errors first".to_owned());
        late.or(ended_a_stall).or_else(|| injection.shortfall(&self.executor.plan.store))
    }

    fn note_deviation(&self, index: usize, deviation: Option<String>) {
        if deviation.is_some() && self.executor.plan.faults.scripts.contains(&self.turn.script) {
            self.note(|episode| episode.faults[index].deviation = deviation);
        }
    }

    /// An upper bound on the length of any step, with room for slow injections and heals.
    fn upper_bound(&self) -> Duration {
        self.turn.script.length_if(Waits::Longest) + self.executor.plan.store.ready.heal
    }

    /// Binds any current leader among `names` to a node that leads now, and returns whether one did within `limit`. An
    /// optional script does not wait: the last known leader will do for it.
    async fn await_current_leader(&self, names: Vec<&plan::Names>, cue: &Cue, limit: Duration) -> bool {
        let is_unbound = |name: &&String| {
            self.turn.script.roles.get(*name) == Some(&Role::CurrentLeader)
                && !self.roles.lock().contains_key(*name)
        };
        let unbound: Vec<&String> = names.into_iter().flat_map(|names| &names.0).filter(is_unbound).collect();
        if self.turn.script.optional || unbound.is_empty() {
            return true;
        }
        let Ok(leader) = timeout(limit, self.current_leader(cue)).await else { return false };
        let mut roles = self.roles.lock();
        unbound.into_iter().for_each(|name| _ = roles.entry(name.clone()).or_insert(leader));
        true
    }

    /// The leader that the event of this `cue` has just found, or else one that runs and has not been deposed.
    async fn current_leader(&self, cue: &Cue) -> NodeId {
        let is_held = |node| self.executor.watchdog.holds.held_nodes().contains(&node);
        let elected = self.elected.lock().get(&cue.after).copied();
        if let Some((leader, _)) = elected.filter(|(leader, at)| at.elapsed() < LONG_GAP && !is_held(*leader))
        {
            return leader;
        }
        let may_lead = |node| {
            let successor = self.executor.leaders.recent_successor(self.shard, self.began);
            successor
                .is_none_or(|successor| successor == node || is_held(successor) || self.was_restarted(node))
                && !self.executor.watchdog.holds.is_down(node)
        };
        let began = Instant::now();
        loop {
            // Until the next election, the other nodes may still name a leader that a fault has made exit.
            let leader = self.leader(may_lead).await;
            let is_up = |status: Status| matches!(status.state, State::Running | State::Paused);
            if !is_held(leader) || self.executor.cluster.status(leader).await.is_ok_and(is_up) {
                return leader;
            }
            sleep(SHORTEST_POLL.max(began.elapsed() / LEADER_POLL_SHARE)).await;
        }
    }

    /// Whether a step has restarted `node`, and no fault that could depose its new process began on that before it was
    /// last replaced as leader. That process has not been deposed, so it claims no earlier leadership.
    fn was_restarted(&self, node: NodeId) -> bool {
        let replaced = self.executor.leaders.replaced_at(self.shard, node).map_or(i64::MAX, |at| at.0);
        let led_until = self.executor.leaders.led_until(self.shard, node).map_or(i64::MAX, |at| at.0);
        let running = self.running.episode.borrow();
        let faults = running.faults.iter();
        let own = faults.filter(|each| each.begun.is_some() && each.nodes().contains(&node));
        let may_have_deposed = |restarted: Time| {
            let may_have_led =
                |each: &&Injection| restarted.0 < led_until || may_hide_a_leader(each.fault.kind());
            let mut beginnings = own.clone().filter(may_have_led).filter_map(|each| each.begun);
            beginnings.any(|begun| restarted.0 < begun.0 && begun.0 < replaced)
        };
        own.clone().filter_map(restarted_at).any(|restarted| !may_have_deposed(restarted))
    }

    /// The roles, once any current leader among `names` has been bound.
    fn roles_for<'a>(&self, names: impl IntoIterator<Item = &'a plan::Names>) -> BTreeMap<String, NodeId> {
        let mut roles = self.roles.lock();
        for name in names.into_iter().flat_map(|names| &names.0) {
            if self.turn.script.roles.get(name) == Some(&Role::CurrentLeader) && !roles.contains_key(name) {
                let shards = self.executor.leaders.last_known();
                let shard = shards.get(self.shard).unwrap_or(&shards[0]);
                roles.insert(name.clone(), shard.leader.unwrap_or(shard.nodes[0]));
            }
        }
        roles.clone()
    }

    async fn await_event(&self, name: &str, event: &Event) {
        let finishing = &self.running.cut_short;
        if finishing.run_until_cancelled(self.wait_for(&event.from)).await.is_none() {
            return;
        }
        if event.on == Occurrence::Idle {
            self.timed_heals.await_recovery().await;
        }
        let (began, names) = (Instant::now(), event.on.nodes());
        let limit = if self.follows_missed_election(event) { Duration::ZERO } else { event.within };
        let leader = self.await_current_leader(Vec::from_iter(names), &event.from, event.within);
        let Some(has_leader) = finishing.run_until_cancelled(leader).await else { return };
        let nodes = (names.filter(|_| has_leader).and_then(|names| self.resolve(names)))
            .map(|names| names.bind(&self.roles_for([&names]), self.executor.plan.store.nodes))
            .unwrap_or_default();
        let can_occur = (names.is_none() || !nodes.is_empty())
            && self.deadline_of(&event.deadline).now_or_never().is_none();
        let armed = match &event.on {
            Occurrence::Node { matches, nth, hold, .. } if can_occur => {
                Some(Armed::new(self.executor, &nodes, matches, *nth, *hold).await)
            }
            _ => None,
        };
        let what = tokio::select! {
            biased;
            () = finishing.cancelled() => None,
            () = std::future::ready(()), if !can_occur => None,
            what = timeout_at(began + limit, self.occurrence(name, &event.on, &nodes, armed.as_ref())) => match what {
                Err(_) if event.on == Occurrence::Idle => Some("the load was idle".to_owned()),
                what => what.ok().flatten(),
            },
            () = self.deadline_of(&event.deadline) => None,
        };
        let found = self.found.lock().get(name).map(|found| (found.node, found.kind.clone()));
        let held: Nodes = found.iter().map(|(node, _)| *node).collect();
        if !finishing.is_cancelled() {
            let wait = Wait {
                event: name.to_owned(),
                is_for_a_leader: matches!(
                    event.on,
                    Occurrence::LeaderAmong(_) | Occurrence::LeaderOutside(_)
                ),
                ended: self.executor.cluster.now().latest,
                lasted: began.elapsed(),
                occurred: what.is_some(),
                what: what.unwrap_or_else(|| format!("the event did not occur within {:?}", event.within)),
                found,
            };
            self.note(|episode| episode.waits.push(wait));
            self.reach(Some(Anchor::Event(name.to_owned())));
        }
        if let Some(armed) = armed {
            let release = async {
                finishing.run_until_cancelled(self.await_steps_at(name)).await;
                armed.disarm(&held).await;
            };
            let others = &nodes - &held;
            tokio::join!(armed.disarm(&others), release);
        }
    }

    /// Waits for the event of this `name`, and describes it.
    async fn occurrence(
        &self,
        name: &str,
        on: &Occurrence,
        nodes: &Nodes,
        armed: Option<&Armed<'_>>,
    ) -> Option<String> {
        let leads = |leader| {
            self.elected.lock().insert(Anchor::Event(name.to_owned()), (leader, Instant::now()));
            format!("{leader} leads")
        };
        let occurred = |found: Found| {
            let what = format!("{}: {}", found.node, found.text);
            self.found.lock().insert(name.to_owned(), found);
            what
        };
        Some(match on {
            Occurrence::LeaderAmong(_) => leads(self.leader(|node| nodes.contains(&node)).await),
            Occurrence::LeaderOutside(_) => leads(self.leader(|node| !nodes.contains(&node)).await),
            Occurrence::Write => {
                // Another shard's write shows nothing of this one. But a cold shard may get none for long.
                let shard = self.turn.script.optional.then_some(self.shard);
                self.executor.traffic.await_write(shard, self.executor.cluster.now().latest).await;
                "a write succeeded".to_owned()
            }
            Occurrence::Ready => {
                self.executor.await_ready_for_step(&self.nodes, self.turn.script.events[name].within).await?
            }
            Occurrence::Idle => {
                let Executor { idleness, cluster, traffic, .. } = self.executor;
                let end = cluster.now().latest + self.turn.script.events[name].within;
                idleness.stay(end, || traffic.hasten_poll()).await
            }
            Occurrence::Node { .. } => occurred(armed?.first_firing(nodes).await),
            Occurrence::LeaderChange | Occurrence::PlacementChange => {
                occurred(shard_change(self.executor, on).await)
            }
        })
    }

    /// Whether `event` is a write that was to follow an election, in a drawn script, and no election came. By now the
    /// store is either serving already or has no quorum.
    fn follows_missed_election(&self, event: &Event) -> bool {
        let (Occurrence::Write, Anchor::Event(earlier)) = (&event.on, &event.from.after) else {
            return false;
        };
        let running = self.running.episode.borrow();
        self.turn.script.optional && running.waits.iter().any(|wait| wait.event == *earlier && !wait.occurred)
    }

    async fn leader(&self, is_wanted: impl Fn(NodeId) -> bool) -> NodeId {
        let began = Instant::now();
        loop {
            let shards = self.executor.leaders.survey().await.unwrap_or_default();
            match shards.get(self.shard).and_then(|shard| shard.leader) {
                Some(leader) if is_wanted(leader) => return leader,
                _ => sleep(SHORTEST_POLL.max(began.elapsed() / LEADER_POLL_SHARE)).await,
            }
        }
    }

    /// `names`, with each party to an event replaced by its nodes. `None` if such an event has not occurred, or had no such party.
    fn resolve(&self, names: &Names) -> Option<Names> {
        let (script, found) = (&self.turn.script, self.found.lock());
        let nodes = |event: &str, party| found.get(event).map(|found| found.nodes(party)).unwrap_or_default();
        let is_known = script.parties([names]).all(|(event, party)| !nodes(event, party).is_empty());
        is_known.then(|| script.resolve(names, |event, party| results::journal::names(&nodes(event, party))))
    }

    /// The step's fault on its nodes. `None` if it names an event's nodes, and those leave it nothing to fall on.
    fn bind(&self, step: &Step) -> Option<Fault<Nodes>> {
        let groups = step.fault.groups();
        groups.iter().try_for_each(|names| self.resolve(names).map(drop))?;
        let named = step.fault.map(|names| self.resolve(names).unwrap_or_default());
        let mut fault = named.bind(&self.roles_for(groups), self.executor.plan.store.nodes);
        if named == step.fault {
            return Some(fault);
        }
        // Two events may have occurred at one node.
        match &mut fault {
            Fault::Partition(cuts) => cuts.iter_mut().for_each(|cut| cut.to = &cut.to - &cut.from),
            Fault::LinkHold { from, to, .. } => *to = &*to - from,
            _ => {}
        }
        Some(fault).filter(|fault| fault.groups().iter().all(|nodes| !nodes.is_empty()))
    }

    /// Waits until each step that begins at the event of this `name` is in force, or has been given up.
    async fn await_steps_at(&self, name: &str) {
        let cue = Cue::from(Anchor::Event(name.to_owned()));
        let is_in_force = |(step, each): (&Step, &Injection)| {
            step.at != cue || each.window.is_some() || each.injected.is_some()
        };
        let mut running = self.running.episode.subscribe();
        let all_are =
            running.wait_for(|episode| self.turn.script.steps.iter().zip(&episode.faults).all(is_in_force));
        timeout(HOLD_TIMEOUT, all_are.map(drop)).await.ok();
    }

    fn note(&self, change: impl FnOnce(&mut Episode)) {
        self.running.episode.send_modify(change);
    }
}

/// Whether such a fault cuts a node off at once, so that no survey may see a leadership that began just before it.
fn may_hide_a_leader(kind: FaultKind) -> bool {
    matches!(kind, FaultKind::Pause | FaultKind::Partition | FaultKind::ClientCut | FaultKind::CrashPoint)
}

/// When the fault started its nodes again, if it has been healed and did. An action may have at any time since it began.
fn restarted_at(injection: &Injection) -> Option<Time> {
    let (kind, healed) = (injection.fault.kind(), injection.healed_at?);
    match &injection.fault {
        Fault::Action { name, .. } => {
            injection.begun.filter(|_| ActionKind::of(name).is_rolling() && injection.took_effect())
        }
        _ => ((kind.kills() || kind.damages_disk()) && !injection.not_reached).then_some(healed),
    }
}
