//! Polls each machine throughout the run: it asks for the machine's health, and sends it the run's time so that its
//! nodes' logs can be matched with a witness.
//!
//! Each problem is logged as soon as it is reported. It is committed to the coordination store as well, since a full or
//! failing disk is what destroys a record. That copy has only the latest occurrence of each, so it can't outgrow its value.

use std::convert::Infallible;
use std::time::Duration;

use agent::Place;
use anyhow::Result;
use coordination::{MachineName, Role};
use futures::future::{join_all, select_all};
use history::{Interval, Time};
use results::Phase;
use results::event_log::{ProcessEvent, RunEvent};
use sandbox::health::{Cause, Report};
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};
use verdict::{HostProblem, Hosts};

use crate::Mode;
use crate::run::Run;

const HEALTH_INTERVAL: Duration = Duration::from_secs(1);
/// A failure counts only once its machine has been checked after it. Each is followed by a check, and so is the run,
/// so these matter only if the machine was silent then and the run has died since.
const CHECK_LOGGING_INTERVAL: Duration = Duration::from_secs(30);
/// How long the verdict waits for a machine's last report.
const LAST_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node must be missing to count as lost. An agent that is stopping may outlive its nodes briefly, and the
/// nemesis can then recreate them.
const NODE_LOSS_CERTAINTY: Duration = Duration::from_secs(3);
/// How often a machine is sent the run's time, and so how precisely a log line is dated.
const LOG_DATING_INTERVAL: Duration = Duration::from_millis(200);

impl Run {
    /// Each machine has its own loop, so that a slow one makes only its own logs less precise.
    pub(crate) async fn date_logs(&self) -> Result<Infallible> {
        let keep_sending = async |place: &Place| {
            loop {
                if let Err(error) = self.send_time(place).await {
                    debug!("can't date the logs on {}: {error:#}", place.machine.name);
                }
                sleep(LOG_DATING_INTERVAL).await;
            }
        };
        let layout = self.machines.layout();
        join_all(layout.places.iter().filter(|place| !place.nodes.is_empty()).map(keep_sending)).await;
        std::future::pending().await
    }

    async fn send_time(&self, place: &Place) -> Result<()> {
        let Some(now) = self.world.now() else { return Ok(()) };
        self.machines.agent(&place.machine.name)?.date_logs(now.earliest).await
    }

    /// Each machine has its own loop, so that a silent one delays no other's check.
    pub(crate) async fn watch_health(&self) -> Result<Infallible> {
        let keep_checking = async |machine: &MachineName| loop {
            self.check_health(machine).await?;
            sleep(HEALTH_INTERVAL).await;
        };
        let keep_logging = async {
            loop {
                sleep(CHECK_LOGGING_INTERVAL).await;
                self.log_checks();
            }
        };
        let checks = self.run_spec.machines.iter().map(|machine| Box::pin(keep_checking(&machine.name)));
        tokio::select! {
            (failed, ..) = select_all(checks) => failed,
            never = keep_logging => never,
        }
    }

    /// The health of every machine, checked once more.
    pub(crate) async fn final_health(&self) -> Result<Hosts> {
        self.check_once(self.run_spec.machines.iter().map(|machine| &machine.name)).await?;
        Ok(self.with_checks(self.state().hosts))
    }

    /// Checks the machines whose nodes have not been given up, and returns whether they all answered. The time `after` has
    /// passed already.
    pub(crate) async fn check_hosts_of_nodes(&self, after: Time) -> Result<bool> {
        let (layout, lost) =
            (self.machines.layout(), self.state().harm.map(|it| it.lost).unwrap_or_default());
        let places = layout.places.iter().filter(|place| place.nodes.iter().any(|node| !lost.contains(node)));
        let answered = self.check_once(places.clone().map(|place| &place.machine.name)).await?;
        let checked = &mut self.reports().health_checked;
        for machine in &answered {
            checked.entry((*machine).clone()).and_modify(|at| at.0 = at.0.max(after.0)).or_insert(after);
        }
        Ok(answered.len() == places.count())
    }

    /// Commits when each machine was last checked.
    pub(crate) async fn commit_checks(&self) -> Result<()> {
        self.update_state(|state| state.hosts = self.with_checks(std::mem::take(&mut state.hosts))).await
    }

    /// Returns the `machines` that answered in time.
    async fn check_once<'a>(
        &self,
        machines: impl Iterator<Item = &'a MachineName>,
    ) -> Result<Vec<&'a MachineName>> {
        let check = async |machine| {
            let has_answered =
                timeout(LAST_CHECK_TIMEOUT, self.check_health(machine)).await.unwrap_or(Ok(false));
            has_answered.map(|has_answered| has_answered.then_some(machine))
        };
        join_all(machines.map(check)).await.into_iter().filter_map(Result::transpose).collect()
    }

    /// Commits each driver's crash that an agent knows of. The agent commits it too, but may have failed to, or not yet
    /// have done so. A machine that does not answer counts as lost.
    pub(crate) async fn collect_driver_crashes(&self) -> Result<()> {
        let ask = async |agent: agent::Agent| timeout(LAST_CHECK_TIMEOUT, agent.processes()).await.ok()?.ok();
        for process in
            join_all(self.machines.agents().into_iter().map(ask)).await.into_iter().flatten().flatten()
        {
            if let Some(how) = process.driver_crash() {
                self.store.put(&Role::CRASHES.key(&process.name), &how).await?;
            }
        }
        Ok(())
    }

    /// Has each agent write to etcd, by renewing the run's claim. An agent then notices if etcd has lost one of its
    /// commits, and ends every lease. A machine that does not answer counts as lost.
    pub(crate) async fn have_agents_check_their_commits(&self) {
        if self.run_spec.mode == Mode::Fleet {
            let ask = async |agent: agent::Agent| timeout(LAST_CHECK_TIMEOUT, agent.renew()).await;
            join_all(self.machines.agents().into_iter().map(ask)).await;
        }
    }

    /// Returns whether the machine answered. Fails only if the coordination store does.
    async fn check_health(&self, machine: &MachineName) -> Result<bool> {
        let asked = self.world.now().map(|now| now.earliest);
        let reports = match async { self.machines.agent(machine)?.check_health().await }.await {
            Ok(reports) => reports,
            Err(error) => {
                debug!("can't check the health of {machine}: {error:#}");
                return Ok(false);
            }
        };
        let answered = self.world.now().map(|now| now.latest);
        for Report { problem, absent_ago, seen_ago } in reports {
            let host = problem.node.and_then(|node| self.machines.of_node(node)).unwrap_or(machine.clone());
            let lasted = absent_ago.saturating_sub(seen_ago);
            let is_node_lost = problem.cause == Cause::NodeLost && lasted >= NODE_LOSS_CERTAINTY;
            let lost_node = is_node_lost.then(|| format!("machine {host} {problem}"));
            let has_ended = problem.cause == Cause::SimulationEnded;
            let found =
                HostProblem { problem, after: before(asked, absent_ago), until: before(answered, seen_ago) };
            self.record_problem(host.as_str(), found).await?;
            if let Some(why) = lost_node {
                self.end_load(why).await?;
            }
            let ended = results::Problem::from("the simulation ended before the run did".to_owned());
            if has_ended && !self.state().problems.contains(&ended) {
                self.note_problem(ended).await?;
            }
        }
        self.reports().health_checked.extend(asked.map(|asked| (machine.clone(), asked)));
        Ok(true)
    }

    /// Ends the load for a node that broke down by itself. It is never recreated, so the run can't pass. The nemesis would
    /// learn that only from its timeouts, which restart each time that it is moved off a sick machine.
    async fn end_load(&self, why: String) -> Result<()> {
        if self.phase() == Phase::Loading && self.state().problems.is_empty() {
            self.note_problem(why).await?;
        }
        Ok(())
    }

    async fn record_problem(&self, machine: &str, found: HostProblem) -> Result<()> {
        if !self.reports().hosts.record(machine, found.clone()) {
            return Ok(());
        }
        warn!("machine {machine} {}", found.problem);
        if !self.state().hosts.has_problem(machine) {
            // This tells whether the machine has nodes, and so what its problem may have caused.
            self.log_checks();
        }
        let during = Interval {
            from: found.after.unwrap_or(Time(i64::MIN)),
            until: found.until.unwrap_or(Time(i64::MAX)),
        };
        let event = ProcessEvent::HostProblem { machine: machine.to_owned(), found: found.clone() };
        self.log.append(during, RunEvent::Process(event));
        self.update_state(|state| {
            state.hosts.record(machine, found);
            state.hosts.forget_earlier_occurrences();
            state.hosts = self.with_checks(std::mem::take(&mut state.hosts));
        })
        .await
    }

    pub(crate) fn log_checks(&self) {
        for Place { machine, nodes, .. } in self.machines.layout().places {
            let until = self.reports().health_checked.get(&machine.name).copied().unwrap_or(Time(i64::MIN));
            let event = ProcessEvent::HostChecked { machine: machine.name.to_string(), nodes };
            self.log.append(Interval { from: Time(i64::MIN), until }, RunEvent::Process(event));
        }
    }

    /// Adds where the nodes are, and when each machine was last checked.
    fn with_checks(&self, mut hosts: Hosts) -> Hosts {
        for place in self.machines.layout().places {
            let checked = self.reports().health_checked.get(&place.machine.name).copied();
            hosts.checked(place.machine.name.as_str(), &place.nodes, checked);
        }
        hosts
    }
}

fn before(time: Option<Time>, age: Duration) -> Option<Time> {
    Some(Time(time?.0.saturating_sub(age.as_nanos().try_into().ok()?)))
}
