//! Keeps every slot filled: it launches roles, replaces lost ones, and moves roles off sick machines and
//! away from their standbys.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use agent::{Layout, Place};
use anyhow::{Context, Result, anyhow, bail, ensure};
use coordination::timeouts::{
    AGENT_SILENCE_TIMEOUT, CrashLoop, ERROR_EXITS, LOSSES, MACHINE_REVIEW_INTERVAL, ROLE_START_TIMEOUT,
};
use coordination::{Entries, MachineName, Role, RoleKind, RoleName, Stopwatch};
use futures::future::join_all;
use results::Phase;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::{info, warn};

use crate::Mode;
use crate::placement::{Candidate, Placement, RoleInstance, Slot, Suspicion};
use crate::roles::LiveRole;
use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// No other role is replaced meanwhile. A set-up that takes longer is continued at the next review.
const SPARE_TIMEOUT: Duration = Duration::from_secs(5);
/// A checker that is moved reads the record from its start again, so an older one stays where it is.
const MAX_AGE_TO_MOVE: Duration = Duration::from_secs(120);

/// Its fields are only a cache: a successor that starts without them is slower, and still correct.
pub(crate) struct Supervisor<'a> {
    run: &'a Run,
    placement: Placement,
    once_registered: BTreeSet<RoleName>,
    evacuated: BTreeSet<RoleName>,
    /// The machines, by incarnation, for whose sake a role of each kind has been stopped.
    spread_to: BTreeSet<(RoleKind, MachineName, u32)>,
    launched: BTreeMap<RoleName, Stopwatch>,
    losses: BTreeMap<Slot, Vec<Instant>>,
    failures: BTreeMap<Slot, Vec<Instant>>,
}

impl<'a> Supervisor<'a> {
    /// Returns only if the coordination store fails.
    pub async fn supervise(run: &'a Run) -> Result<Infallible> {
        let placement = run.store.wait_for(&Placement::KEY).await?;
        // Once the load has begun, an instance without a lease has most likely lost it, as the previous leader has.
        // Replacing one that was only slow costs less than waiting for one that is frozen.
        let has_begun = run.phase() > Phase::Starting;
        let once_registered =
            placement.instances.iter().filter(|_| has_begun).map(RoleInstance::name).collect();
        let (evacuated, spread_to, launched, losses, failures) = Default::default();
        let mut supervisor =
            Supervisor { run, placement, once_registered, evacuated, spread_to, launched, losses, failures };
        let (mut changes, mut reviewed) = (run.store.watch_dir(&Role::ALL), Instant::now());
        let (sender, mut live) = watch::channel(changes.next().await?);
        let listen = async {
            loop {
                sender.send_replace(changes.next().await?);
            }
        };
        let act = async {
            loop {
                let entries = live.borrow_and_update().clone();
                let roles: Vec<Role> = entries.values().map(|entry| entry.value.clone()).collect();
                supervisor.update_live_roles(&roles);
                let refilled = supervisor.fill_empty_slots().await?;
                if reviewed.elapsed() > MACHINE_REVIEW_INTERVAL {
                    let (layout, changes) = run.machines.review(&run.run_spec, &roles).await?;
                    if !changes.is_empty() {
                        supervisor.commit(layout, changes).await?;
                    }
                    supervisor.stop_unplaced_roles(&roles);
                    supervisor.evacuate().await?;
                    supervisor.separate_pairs(&entries).await?;
                    supervisor.move_new_checker().await?;
                    reviewed = Instant::now();
                }
                if !refilled {
                    timeout(POLL_INTERVAL, live.changed()).await.ok();
                }
            }
        };
        tokio::select! {
            biased;
            failed = listen => failed,
            failed = act => failed,
        }
    }

    /// Commits the placement, `layout` and the events that report their changes, all in one transaction. Then tells
    /// each machine where the client namespaces now are.
    async fn commit(&self, mut layout: Layout, events: Vec<String>) -> Result<()> {
        self.placement.place_clients(&mut layout);
        let writes =
            self.run.store.transaction().put(&Placement::KEY, &self.placement).put(&Layout::KEY, &layout);
        self.run.commit_with_events(writes, events).await?;
        self.run.machines.reconnect(layout);
        Ok(())
    }

    fn update_live_roles(&mut self, roles: &[Role]) {
        let known = self.run.roles.live.borrow().clone();
        let live_role = |instance: &RoleInstance| {
            let role = roles.iter().find(|role| role.name == instance.name())?;
            let dial = || LiveRole {
                instance: instance.clone(),
                client: self.run.context.dialer.client(role.address.clone()),
            };
            Some((
                instance.slot,
                known
                    .get(&instance.slot)
                    .filter(|known| known.instance == *instance)
                    .cloned()
                    .unwrap_or_else(dial),
            ))
        };
        let live: BTreeMap<_, _> = self.placement.instances.iter().filter_map(live_role).collect();
        self.once_registered.extend(live.values().map(|live_role| live_role.instance.name()));
        self.run.roles.live.send_replace(live);
    }

    /// Returns whether a role that had been running was replaced. One that failed to start is not retried at once, or a
    /// disk that is briefly full would count as a crash loop.
    async fn fill_empty_slots(&mut self) -> Result<bool> {
        let held = self.run.roles.live.borrow().clone();
        let is_vacant =
            |instance: &&RoleInstance| !held.contains_key(&instance.slot) && self.is_needed(instance.slot);
        let vacant: Vec<RoleInstance> = self.placement.instances.iter().filter(is_vacant).cloned().collect();
        for instance in &vacant {
            self.launched
                .entry(instance.name())
                .or_insert_with(|| self.run.context.active_time().stopwatch());
        }
        let launches = join_all(vacant.iter().map(|instance| self.ensure_launched(instance))).await;
        let lost: Vec<_> =
            vacant.iter().zip(launches).filter_map(|(instance, is)| Some((instance, is.err()?))).collect();
        let mut losses = Vec::new();
        for (instance, why) in lost {
            let exit_error = self.run.store.value(&Role::EXIT_ERRORS.key(instance.name())).await?;
            let has_failed = exit_error.is_some() || !self.once_registered.contains(&instance.name());
            let suspicion = if has_failed { Suspicion::FailedRole } else { Suspicion::LostRole };
            self.run.machines.suspect(&instance.machine, suspicion);
            losses.push((instance, why, exit_error));
        }
        let (mut refilled, mut answers) = (false, BTreeMap::new());
        for (instance, why, exit_error) in losses {
            let machine = self.choose_machine(instance.slot, &mut answers).await;
            if machine.is_some() || !self.needs_own_machine(instance.slot) {
                self.replace(instance, &why, exit_error, machine).await?;
                refilled |= self.once_registered.contains(&instance.name());
            }
        }
        Ok(refilled)
    }

    /// The best machine for a new role in `slot`. `answers` has the suspect machines that have been probed already.
    async fn choose_machine(
        &self,
        slot: Slot,
        answers: &mut BTreeMap<MachineName, bool>,
    ) -> Option<MachineName> {
        let mut ranked =
            self.placement.rank(slot, self.run.machines.candidates(&self.run.run_spec, slot.kind));
        let needs_own_machine = self.needs_own_machine(slot);
        if needs_own_machine {
            let taken = self.placement.machines_of_peers(slot);
            ranked.retain(|candidate| !taken.contains(&candidate.machine));
        } else if ranked.len() == 1 {
            return ranked.first().map(|best| best.machine.clone());
        }
        for Candidate { machine, suspicion, .. } in &ranked {
            if suspicion.is_some() && !answers.contains_key(machine) {
                answers.insert(machine.clone(), self.run.machines.answers(machine).await);
            }
            if suspicion.is_none() || answers[machine] {
                return Some(machine.clone());
            }
        }
        if needs_own_machine {
            return None;
        }
        // A dead machine has just lost its roles, so it ranks above those that are only slow.
        let machines = ranked.into_iter().map(|candidate| candidate.machine);
        self.run
            .machines
            .first_to_answer(machines.clone())
            .await
            .or_else(|| machines.max_by_key(|machine| *machine == self.run.context.machine))
    }

    /// Whether `slot` is a recorder's, and the others are on too few machines for the record's copies. It then waits for
    /// another machine. Beside another recorder it would add no copy, and moving it later could lose the only one.
    fn needs_own_machine(&self, slot: Slot) -> bool {
        let policy = self.run.run_spec.policy();
        // The load begins only once every recorder runs.
        let wanted = if self.run.phase() == Phase::Starting { policy.quorum } else { policy.copies };
        slot.kind == RoleKind::Recorder
            && policy.spread
            && self.placement.machines_of_peers(slot).len() < wanted
    }

    /// Drivers and the nemesis are not replaced once the record is being sealed.
    fn is_needed(&self, slot: Slot) -> bool {
        let is_over =
            matches!(slot.kind, RoleKind::Driver | RoleKind::Nemesis) && self.run.phase() >= Phase::Checking;
        !is_over && !self.run.roles.abandoned.borrow().contains(&slot)
    }

    /// Launches an instance that has not registered, unless that has been done. An error says why it never will
    /// register.
    async fn ensure_launched(&self, instance: &RoleInstance) -> Result<()> {
        let name = instance.name();
        ensure!(!self.once_registered.contains(&name), "the role's lease ended");
        ensure!(
            self.launched[&name].elapsed() < ROLE_START_TIMEOUT,
            "the role did not register within {ROLE_START_TIMEOUT:?}"
        );
        let agent = self.run.machines.agent(&instance.machine)?;
        let (launched, processes) = tokio::join!(
            timeout(AGENT_SILENCE_TIMEOUT, agent.launch(instance.launch(&self.run.run_spec)?)),
            timeout(AGENT_SILENCE_TIMEOUT, agent.processes()),
        );
        // During startup a first connection may be slow, and no load is waiting. The next round asks again.
        if processes.is_err() && self.run.phase() == Phase::Starting {
            return Ok(());
        }
        let processes = processes
            .with_context(|| format!("the agent did not answer within {AGENT_SILENCE_TIMEOUT:?}"))??;
        // A slow launch is left to continue, since replacing it would add work to a busy machine.
        launched.unwrap_or(Ok(()))?;
        match processes.into_iter().find(|process| process.name == name).and_then(|process| process.ended) {
            Some(how) => bail!("the process ended: {how}"),
            None => Ok(()),
        }
    }

    async fn has_failed_too_often(&mut self, instance: &RoleInstance) -> Result<bool> {
        if instance.slot.kind != RoleKind::Controller {
            return Ok(count_loss(ERROR_EXITS, self.failures.entry(instance.slot).or_default()));
        }
        // A controller's own count dies with it, so the exits of controllers are counted in the coordination store.
        let failed = self.run.store.list(&Role::EXIT_ERRORS).await?;
        Ok(failed.keys().filter(|name| name.starts_with("controller")).count() >= ERROR_EXITS.count)
    }

    /// Stops the roles that are no longer in the placement. An instance that was replaced for being slow can still
    /// register, and take the leader key that its successor is waiting for.
    fn stop_unplaced_roles(&self, roles: &[Role]) {
        let belongs = |role: &Role| {
            role.name == self.run.context.name
                || self.placement.instances.iter().any(|instance| instance.name() == role.name)
        };
        for unplaced in roles.iter().filter(|role| !belongs(role)) {
            self.stop_role(&unplaced.machine, unplaced.name.clone());
        }
    }

    /// Stops the roles on sick machines, which are then replaced as lost ones are.
    ///
    /// A sick machine's copy of the record may still be readable, and its clock or controller the only one. So
    /// those roles go one machine at a time, and only while every slot is filled and every frame has its copies.
    /// Both clocks or both controllers may be on that machine, so each waits for the other's successor.
    async fn evacuate(&mut self) -> Result<()> {
        let sick = self.run.machines.to_evacuate(&self.run.run_spec).await?;
        let needed = || self.placement.instances.iter().filter(|instance| self.is_needed(instance.slot));
        let is_full = needed().all(|instance| self.run.roles.live.borrow().contains_key(&instance.slot));
        let is_replicated = self.run.world.record_health().short_frames == 0;
        let first = needed().map(|instance| &instance.machine).find(|machine| sick.contains_key(machine));
        let next_of =
            |kind| needed().find(|instance| instance.slot.kind == kind && first == Some(&instance.machine));
        let can_go = |instance: &&RoleInstance| match instance.slot.kind {
            RoleKind::Driver | RoleKind::Nemesis | RoleKind::Checker => sick.contains_key(&instance.machine),
            RoleKind::Clock | RoleKind::Controller => {
                is_full && next_of(instance.slot.kind).is_some_and(|next| next.slot == instance.slot)
            }
            RoleKind::Recorder => first == Some(&instance.machine) && is_full && is_replicated,
        };
        let leaving: Vec<RoleInstance> = needed().filter(can_go).cloned().collect();
        for instance in leaving.iter().filter(|instance| self.evacuated.insert(instance.name())) {
            let (name, machine) = (instance.name(), &instance.machine);
            self.run
                .note_event(format!("{name} was stopped, as machine {machine} is sick ({})", sick[machine]))
                .await?;
        }
        // This comes last, since this controller may be among them.
        leaving.iter().for_each(|instance| self.stop_role(&instance.machine, instance.name()));
        Ok(())
    }

    /// Stops the standby of a controller or a clock that shares its machine, once another machine could take the standby.
    /// Each machine gets one try, so that one which can't run the role causes no crash loop.
    async fn separate_pairs(&mut self, roles: &Entries<Role>) -> Result<()> {
        let (run, layout) = (self.run, self.run.machines.layout());
        for kind in [RoleKind::Controller, RoleKind::Clock] {
            let live =
                |instance: &RoleInstance| roles.values().find(|role| role.value.name == instance.name());
            let instances = self.placement.instances.iter().filter(|instance| instance.slot.kind == kind);
            let mut pair: Vec<_> =
                instances.filter_map(|instance| Some((live(instance)?.revision, instance))).collect();
            pair.sort_by_key(|(registered, _)| *registered);
            let [(_, leader), (_, standby)] = pair[..] else { continue };
            let is_leaving = pair.iter().any(|(_, instance)| self.evacuated.contains(&instance.name()));
            if leader.machine != standby.machine || is_leaving || run.phase() >= Phase::Saving {
                continue;
            }
            let ranked = self.placement.rank(standby.slot, run.machines.candidates(&run.run_spec, kind));
            let is_better = |best: &&Candidate| {
                best.machine != leader.machine && !best.is_sick && best.suspicion.is_none()
            };
            let Some(best) = ranked.first().filter(is_better) else { continue };
            let Some(place) = layout.places.iter().find(|place| place.machine.name == best.machine) else {
                continue;
            };
            if self.spread_to.insert((kind, best.machine.clone(), place.machine.incarnation)) {
                let (name, machine) = (standby.name(), &standby.machine);
                run.note_event(format!(
                    "{name} was stopped, as it shares machine {machine} with {}",
                    leader.name()
                ))
                .await?;
                self.stop_role(machine, name);
            }
        }
        Ok(())
    }

    /// Stops a checker's successor that shares its machine, once another has room for it. If none has, takes a
    /// [spare](crate::spare_machine). Each machine gets one try, as in `separate_pairs`.
    async fn move_new_checker(&mut self) -> Result<()> {
        let (run, kind) = (self.run, RoleKind::Checker);
        let is_new_and_crowded = |it: &&RoleInstance| {
            it.slot.kind == kind
                && it.number != it.slot.index
                && self.launched.get(&it.name()).is_some_and(|since| since.elapsed() < MAX_AGE_TO_MOVE)
                && !self.placement.has_room(&it.machine, it.slot)
        };
        let is_due =
            run.run_spec.mode == Mode::Fleet && (Phase::Loading..Phase::Checking).contains(&run.phase());
        let Some(checker) =
            self.placement.instances.iter().find(is_new_and_crowded).filter(|_| is_due).cloned()
        else {
            return Ok(());
        };
        let best = || {
            let best = self
                .placement
                .rank(checker.slot, run.machines.candidates(&run.run_spec, kind))
                .into_iter()
                .next()?;
            let is_better = !best.is_sick
                && best.suspicion.is_none()
                && self.placement.has_room(&best.machine, checker.slot);
            run.machines
                .layout()
                .places
                .into_iter()
                .find(|place| is_better && place.machine.name == best.machine)
        };
        if best().is_none() {
            match timeout(SPARE_TIMEOUT, run.take_spare()).await.context("that timed out").flatten() {
                Ok(Some(place)) => {
                    let event = format!("machine {} took the place of a lost one", place.machine.name);
                    let mut layout = run.machines.layout();
                    layout.places.push(place);
                    self.commit(layout, vec![event]).await?;
                }
                Ok(None) => {}
                Err(error) => info!("{} stays on {} for now: {error:#}", checker.name(), checker.machine),
            }
        }
        if let Some(Place { machine, .. }) = best()
            && self.spread_to.insert((kind, machine.name.clone(), machine.incarnation))
        {
            let name = checker.name();
            run.note_event(format!("{name} was stopped, as machine {} has more room for it", machine.name))
                .await?;
            self.stop_role(&checker.machine, name);
        }
        Ok(())
    }

    /// Does not wait, since the machine may be lost. If the role survives, `stop_unplaced_roles` finds it again.
    fn stop_role(&self, machine: &MachineName, name: RoleName) {
        if let Ok(agent) = self.run.machines.agent(machine) {
            tokio::spawn(async move { agent.stop(&name).await.inspect_err(|error| warn!("{error:#}")) });
        }
    }

    async fn replace(
        &mut self,
        old: &RoleInstance,
        why: &anyhow::Error,
        exit_error: Option<String>,
        machine: Option<MachineName>,
    ) -> Result<()> {
        let (run, name) = (self.run, old.name());
        self.stop_role(&old.machine, name.clone());
        let crash_loop = if count_loss(LOSSES, self.losses.entry(old.slot).or_default()) {
            Some(format!("{} losses in {:?}", LOSSES.count, LOSSES.window))
        } else if exit_error.is_some() && self.has_failed_too_often(old).await? {
            Some(format!("{} exits with an error", ERROR_EXITS.count))
        } else {
            None
        };
        let why = exit_error.unwrap_or_else(|| format!("{why:#}"));
        let successor = match crash_loop {
            None => machine
                .with_context(|| format!("no machine is left for a {}", old.slot.kind))
                .and_then(|machine| self.placement.refill(old.slot, &run.run_spec.plan, machine).cloned()),
            Some(count) => Err(anyhow!(
                "{} slot {} is crash-looping ({count}) and will not be restarted; see logs/{name}.log",
                old.slot.kind,
                old.slot.index
            )),
        };
        let loss = format!("{name} on {} was lost ({why})", old.machine);
        match successor {
            Ok(new) => {
                let event = format!("{loss}, and {} on {} took over", new.name(), new.machine);
                self.commit(run.machines.layout(), vec![event]).await
            }
            Err(error) => {
                run.roles.abandoned.send_modify(|slots| slots.extend([old.slot]));
                run.note_problem(format!("{loss}, and {error:#}")).await
            }
        }
    }
}

/// Adds a loss to a slot's `earlier` ones, and returns whether they amount to a crash loop.
fn count_loss(rule: CrashLoop, earlier: &mut Vec<Instant>) -> bool {
    earlier.retain(|at| at.elapsed() < rule.window);
    earlier.push(Instant::now());
    earlier.len() >= rule.count
}
