//! The coordinator's view of the hunt's machines: which are in its share, and which have a hunter that answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use agent::{Agent, Borrower, StartHunter};
use anyhow::Result;
use coordination::{Demand, Machine, MachineName, Share};
use hunt::{Hunt, Loss, Slots};
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::warn;

use super::departures::Departures;
use super::hunter::Hunter;
use super::{Report, agent_id, machine_of};

/// Asking for a share reads every machine's health. A machine that a run or another hunt takes does not wait for this.
const SHARE_INTERVAL: Duration = Duration::from_secs(5);
/// How long a hunter may be silent before its runs are given up and it is replaced. A preempted machine has left the
/// share by then, and a dead one the fleet.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);
const CUT_OFF_AFTER: Duration = Duration::from_secs(12);
/// After a longer pause of the coordinator's own, it can't tell who was silent.
const STALL: Duration = Duration::from_secs(4);
/// Each machine that has the hunt's files sends them to this many at once.
const STARTS_PER_SOURCE: usize = 4;
const MAX_STARTS_AT_ONCE: usize = 64;
const SOURCES_NAMED: usize = 3;

pub struct Machines<'a> {
    hunter: &'a Hunter,
    share: BTreeMap<MachineName, Borrowed>,
    /// `None` while a request for the share is under way.
    borrower: Option<Borrower>,
    /// When the share was last asked for, and for how many clusters.
    asked: (Instant, usize),
    reviewed: Instant,
    tasks: JoinSet<Done>,
    done: Vec<Done>,
    departures: Departures,
}

struct Borrowed {
    machine: Machine,
    /// When its hunter last reported or was started. `None` until either.
    heard: Option<Instant>,
    /// The sequence of its latest report to this coordinator.
    last_report: Option<(u32, u64)>,
    is_starting: bool,
    has_files: bool,
}

enum Done {
    Share(Box<Borrower>, Result<Share>),
    Start(MachineName, Result<()>),
}

impl<'a> Machines<'a> {
    pub async fn take_over(hunter: &'a Hunter, hunt: &mut Hunt) -> Result<Machines<'a>> {
        let (share, tasks, done, departures) = Default::default();
        let (asked, reviewed) = ((Instant::now(), 0), Instant::now());
        let mut machines =
            Machines { hunter, share, borrower: None, asked, reviewed, tasks, done, departures };
        let (mut borrower, demand) = (hunter.borrower(), machines.demand(hunt));
        machines.take_in(borrower.take_share(&demand).await?, hunt);
        Ok(Machines { borrower: Some(borrower), ..machines })
    }

    pub fn has(&self, name: &MachineName, agent: &str) -> bool {
        self.share.get(name).is_some_and(|it| agent_id(&it.machine) == agent)
    }

    /// Notes that the report's hunter is alive. Returns false if a later report of its has overtaken this one.
    pub(super) fn accept(
        &mut self,
        &Report { ref machine, sequence: (hunter, number), .. }: &Report,
    ) -> bool {
        let Some(it) = self.share.get_mut(machine) else { return true };
        let is_latest = it.last_report.is_none_or(|(earlier, latest)| hunter != earlier || number > latest);
        if is_latest {
            (it.heard, it.last_report, it.has_files) = (Some(Instant::now()), Some((hunter, number)), true);
        }
        is_latest
    }

    /// Returns when there is something to [`review`](Self::review). Safe to cancel.
    pub async fn changed(&mut self) {
        match self.tasks.join_next().await {
            Some(done) => self.done.extend(done),
            None => std::future::pending().await,
        }
    }

    /// Fails if this coordinator should give way to another.
    pub fn review(&mut self, hunt: &mut Hunt) -> Result<()> {
        self.done.extend(std::iter::from_fn(|| self.tasks.try_join_next()).flatten());
        for done in std::mem::take(&mut self.done) {
            match done {
                Done::Share(borrower, share) => {
                    self.borrower = Some(*borrower);
                    match share {
                        Ok(share) => self.take_in(share, hunt),
                        Err(error) => warn!("can't renew the hunt's loan: {error:#}"),
                    }
                }
                Done::Start(name, started) => {
                    let is_started =
                        started.inspect_err(|error| warn!("can't start a hunter: {error:#}")).is_ok();
                    if let Some(it) = self.share.get_mut(&name) {
                        (it.heard, it.is_starting, it.has_files) = (Some(Instant::now()), false, is_started);
                    }
                }
            }
        }
        if std::mem::replace(&mut self.reviewed, Instant::now()).elapsed() > STALL {
            self.share
                .values_mut()
                .filter_map(|it| it.heard.as_mut())
                .for_each(|heard| *heard = self.reviewed);
        }
        anyhow::ensure!(!self.is_cut_off(), "no other hunter has reported for {CUT_OFF_AFTER:?}");
        self.start_hunters(hunt);
        let has_left = |agent: &str| self.share.values().all(|it| agent_id(&it.machine) != agent);
        self.departures.review(self.hunter, hunt, has_left);
        let is_due = self.asked.0.elapsed() > SHARE_INTERVAL || hunt.demand() > self.asked.1;
        if let Some(mut borrower) = self.borrower.take_if(|_| is_due) {
            let demand = self.demand(hunt);
            self.tasks.spawn(async move {
                let share = borrower.take_share(&demand).await;
                Done::Share(Box::new(borrower), share)
            });
        }
        Ok(())
    }

    /// If every other hunter has fallen silent, the cause is likelier here, and replacing them would only lose their runs.
    fn is_cut_off(&self) -> bool {
        let own = &self.hunter.assignment.machine.name;
        let others = self.share.iter().filter(|(name, it)| *name != own && it.last_report.is_some());
        others.filter_map(|(_, it)| it.heard).max().is_some_and(|heard| heard.elapsed() > CUT_OFF_AFTER)
    }

    pub async fn release(mut self) -> Result<()> {
        // A request for the share that landed later would make the loan again.
        while self.borrower.is_none() && !self.done.iter().any(|done| matches!(done, Done::Share(..))) {
            self.changed().await;
        }
        self.hunter.borrower().release().await
    }

    /// What to ask for. It returns the idle machines that the hunt has no use for, but for one standby.
    fn demand(&mut self, hunt: &Hunt) -> Demand {
        let (own, clusters, busy) = (&self.hunter.assignment.machine.name, hunt.demand(), hunt.machines());
        let mut surplus =
            self.share.values().map(|it| it.machine.clusters()).sum::<usize>().saturating_sub(clusters);
        let mut returned = BTreeSet::new();
        for (name, it) in self
            .share
            .iter()
            .filter(|(name, it)| *name != own && !busy.contains(agent_id(&it.machine).as_str()))
        {
            if it.machine.clusters() <= surplus && self.share.len() - returned.len() > 2 {
                surplus -= it.machine.clusters();
                returned.insert(name.clone());
            }
        }
        self.share.retain(|name, _| !returned.contains(name));
        self.asked = (Instant::now(), clusters);
        Demand { needs: self.hunter.spec.needs.clone(), clusters, coordinator: Some(own.clone()), returned }
    }

    fn take_in(&mut self, Share { machines, others, last_restore }: Share, hunt: &mut Hunt) {
        if last_restore > Some(self.hunter.submitted) && !hunt.ledger().is_over {
            hunt.end_for_lost_ledger();
        }
        let mut before = std::mem::take(&mut self.share);
        for machine in machines {
            let (name, same) =
                (machine.name.clone(), before.remove(&machine.name).filter(|it| it.machine == machine));
            self.share.insert(
                name,
                same.unwrap_or(Borrowed {
                    machine,
                    heard: None,
                    last_report: None,
                    is_starting: false,
                    has_files: false,
                }),
            );
        }
        let sum = |of: fn(&Machine) -> usize| self.share.values().map(|it| of(&it.machine)).sum();
        hunt.capacity = Slots { real: sum(Machine::clusters), simulated: sum(|machine| machine.cores) };
        for agent in Vec::from_iter(hunt.machines().into_iter().map(str::to_owned)) {
            let Ok(name) = machine_of(&agent).parse::<MachineName>() else { continue };
            if !self.has(&name, &agent) {
                let lost =
                    || Loss::Lost(format!("machine {name} left the fleet, restarted or failed its checks"));
                hunt.lose(&agent, &if others.contains(&name) { Loss::Preempted } else { lost() });
            }
        }
    }

    fn start_hunters(&mut self, hunt: &mut Hunt) {
        let Hunter { access, assignment, spec, clock, .. } = self.hunter;
        let is_silent = |it: &Borrowed| it.heard.is_none_or(|heard| heard.elapsed() > SILENCE_LIMIT);
        let sources = self.share.iter().filter(|(_, it)| it.has_files && !is_silent(it));
        let sources: Vec<_> = sources.map(|(name, _)| name.clone()).collect();
        let at_once = (STARTS_PER_SOURCE * sources.len().max(1)).min(MAX_STARTS_AT_ONCE);
        let own = &assignment.machine.name;
        for (name, it) in
            self.share.iter_mut().filter(|(name, it)| *name != own && !it.is_starting && is_silent(it))
        {
            let replaces = it.heard.is_some();
            if replaces {
                hunt.lose(
                    &agent_id(&it.machine),
                    &Loss::Lost(format!("machine {name} was silent for {SILENCE_LIMIT:?}")),
                );
            }
            if self.tasks.len() >= at_once {
                continue;
            }
            it.is_starting = true;
            let sources =
                sources.choose_multiple(&mut rand::rng(), SOURCES_NAMED).chain([own]).cloned().collect();
            let (credentials, elapsed) = (access.credentials.clone(), clock.now());
            let start = StartHunter { files: spec.files(), sources, credentials, elapsed, replaces };
            let (agent, name) = (Agent::new(access, &assignment.hunt, &it.machine), name.clone());
            self.tasks.spawn(async move { Done::Start(name, agent.start_hunter(start).await) });
        }
    }
}
