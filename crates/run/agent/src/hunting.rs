//! What a hunt asks of an agent.
//!
//! A machine that is lent to a hunt has one *hunter*, a process with no privileges that makes runs as a user's command
//! would. For each run the agent starts a local agent, with its own authority and its own embedded coordination store.
//! So a hunt's runs put no load on etcd, and none of their processes holds a key of the fleet. For a simulated run the
//! agent starts a supervisor instead, which has no key and no network.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io::BufRead;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use blake3::Hash;
use coordination::{Access, Demand, Location, Machine, MachineName, RunId, Share};
use history::NodeId;
use results::Exit;
use rpc::Credentials;
use sandbox::Isolation;
use serde::{Deserialize, Serialize};
use verdict::RunDir;

use crate::reservation::ClaimClient;
use crate::{Agent, Bundle, RelativePath, Shipment};

/// Recomputes the hunt's loan.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeShare(pub Demand);

#[derive(Serialize, Deserialize)]
pub(crate) struct EndLoan;

/// Takes this machine for the hunt, whose loan must have it. The reply is the files that the machine lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Borrow(pub Bundle);

/// Takes this machine likewise, and starts its hunter.
#[derive(Clone, Serialize, Deserialize)]
pub struct StartHunter {
    /// All the files that the hunt's runs ship, and machines of the loan that have them.
    pub files: Bundle,
    pub sources: Vec<MachineName>,
    pub credentials: Credentials,
    /// The hunt's age. Machines' wall clocks need not agree.
    pub elapsed: Duration,
    /// Whether a hunter that is there already is killed, with its runs.
    pub replaces: bool,
}

/// Starts a local agent for the hunt's run of this number.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenCluster(pub u64);

/// The reply says how that agent ended, if it has.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterEnding(pub u64);

/// Makes the folder of the simulated run of this number, with these `files` in [`SIMULATED_FILES`].
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenSimulation {
    pub number: u64,
    pub files: Bundle,
}

/// Starts a supervisor for the simulated run of this number, or for its replay or its control, once the last has ended.
#[derive(Serialize, Deserialize)]
pub struct Supervise {
    pub number: u64,
    pub run: RunId,
    /// The folder that has the inputs, within that run's.
    pub within: RelativePath,
    /// Whether the nodes start from saved disks.
    pub unpacks_disks: bool,
}

/// If it `cancels`, the supervisor is asked to end its run in good order.
#[derive(Serialize, Deserialize)]
pub(crate) struct WatchSupervisor {
    pub number: u64,
    pub cancels: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SupervisorState {
    /// The latest line of its output.
    pub line: String,
    /// `Some` once it has ended, with an error if it did not exit with 0.
    pub ending: Option<Result<(), String>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CloseCluster {
    pub number: u64,
    pub deletes_run: bool,
}

/// Ends the runs of these numbers, and keeps those that may hold a finding among the machine's other runs. The reply is those.
#[derive(Serialize, Deserialize)]
pub(crate) struct HandIn(pub BTreeSet<u64>);

/// The reply is the numbers of the hunt's runs that this machine has kept or archived.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListRuns {
    pub in_bucket: bool,
}

/// How every hunt's id begins.
pub const ID_PREFIX: &str = "hunt-";

/// Where a simulated run's folder has the files that it ships.
pub const SIMULATED_FILES: &str = "simulation/files";

/// Only a hunter's own agent is asked, but its machine may be saturated.
const SLOW: Duration = Duration::from_secs(90);

rpc::requests! {
    TakeShare => Share, within Duration::from_secs(10);
    EndLoan => (), within Duration::from_secs(10);
    Borrow => HashSet<Hash>, within Duration::from_secs(30);
    StartHunter => (), within Duration::from_secs(600);
    OpenCluster => (Location, Credentials), within SLOW;
    ClusterEnding => Option<String>, within SLOW;
    OpenSimulation => (), within SLOW;
    Supervise => (), within SLOW;
    WatchSupervisor => SupervisorState, within SLOW;
    CloseCluster => (), within SLOW;
    HandIn => BTreeSet<u64>, within Duration::from_secs(15);
    ListRuns => BTreeSet<u64>, within Duration::from_secs(10);
}

/// The id under which a run of the hunt is kept and archived.
pub fn id_of_run(hunt: &RunId, number: u64) -> Result<RunId> {
    Ok(format!("{}{number}", prefix_of_runs(hunt)).parse()?)
}

pub(crate) fn prefix_of_runs(hunt: &RunId) -> String {
    format!("h{:.12}-", hunt.as_str().trim_start_matches(ID_PREFIX))
}

/// Whether the id is one that [`id_of_run`] gives. A run of its own has a random one, with no hyphen.
pub fn is_run_of_a_hunt(run: &RunId) -> bool {
    let parts = run.as_str().strip_prefix('h').and_then(|rest| rest.split_once('-'));
    parts.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

pub fn number_of_run(hunt: &RunId, run: &RunId) -> Option<u64> {
    run.as_str().strip_prefix(&prefix_of_runs(hunt))?.parse().ok()
}

/// How the name of a node's log of exits ends.
pub(crate) const EXITS_SUFFIX: &str = ".exits.jsonl";

/// The exits that a node has logged in its run's `folder`. A run that was cut off may not have recorded the last ones.
pub fn logged_exits(folder: &Path, node: NodeId) -> Vec<Exit> {
    let log =
        history::read_in(&RunDir::at(folder).logs(), format!("{node}{EXITS_SUFFIX}")).unwrap_or_default();
    let lines = log.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice::<(Exit, SystemTime)>);
    lines.map(|(exit, _)| exit).collect()
}

/// What an agent tells its hunter, as one line on its standard input.
#[derive(Serialize, Deserialize)]
pub struct HunterAssignment {
    pub hunt: RunId,
    pub machine: Machine,
    pub credentials: Credentials,
    /// The only folder that the hunter sees.
    pub folder: PathBuf,
    pub elapsed: Duration,
    /// Whether the hunt last left this machine because a run or another hunt took it.
    pub was_preempted: bool,
    pub(crate) agent_pid: u32,
}

impl HunterAssignment {
    /// Reads the assignment, and drops this process's privileges. Call it before any thread starts.
    pub fn take() -> Result<HunterAssignment> {
        let mut line = String::new();
        std::io::stdin().lock().read_line(&mut line)?;
        let assignment: HunterAssignment = serde_json::from_str(&line).context(
            "found no assignment on standard input: hunters are started by `faultline hunt --fleet`",
        )?;
        let isolation = Isolation { folder: assignment.folder.clone(), network: None };
        isolation.enter(|| Ok(())).context("can't isolate the hunter")?;
        coordination::die_with_agent(assignment.agent_pid).map(|()| assignment)
    }

    /// The folder of the run of this number, which the agent makes and deletes.
    pub fn run_folder(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }
}

/// What an agent tells a simulation's supervisor, as one line on its standard input. The supervisor needs privilege only to
/// start the simulator, and all that it uses for that is here. It reads nothing of the team's before its `isolation`.
#[derive(Serialize, Deserialize)]
pub struct SupervisorAssignment {
    pub host: sandbox::Host,
    pub shipped: BTreeMap<String, PathBuf>,
    pub unpacks_disks: bool,
    pub isolation: Isolation,
}

/// Changes a hunt's loan, through any agent of the hunt's build.
pub struct Borrower(ClaimClient);

impl Borrower {
    pub fn new(access: &Access, hunt: &RunId, needs: &coordination::Needs) -> Borrower {
        Borrower(ClaimClient::for_needs(access, hunt, needs))
    }

    pub async fn take_share(&mut self, demand: &Demand) -> Result<Share> {
        self.0.ask(|agent| async move { agent.ask(TakeShare(demand.clone())).await }).await
    }

    pub async fn release(&mut self) -> Result<()> {
        self.0.ask(|agent| async move { agent.ask(EndLoan).await }).await
    }
}

/// For these, the client's run is the hunt.
impl Agent {
    /// Takes the machine, and sends it those of the `files` that it lacks.
    pub async fn borrow(&self, files: &Bundle, shipments: &[Shipment]) -> Result<()> {
        let mut lacking = self.ask(Borrow(files.clone())).await?;
        for shipment in shipments {
            shipment.upload(self, &mut lacking).await?;
        }
        Ok(())
    }

    pub async fn start_hunter(&self, start: StartHunter) -> Result<()> {
        self.ask(start).await
    }

    /// The one-machine fleet for the run of this number.
    pub async fn open_cluster(&self, number: u64) -> Result<Access> {
        let (location, credentials) = self.ask(OpenCluster(number)).await?;
        Access::new(location, credentials)
    }

    pub async fn cluster_ending(&self, number: u64) -> Result<Option<String>> {
        self.ask(ClusterEnding(number)).await
    }

    pub async fn open_simulation(&self, number: u64, files: Bundle) -> Result<()> {
        self.ask(OpenSimulation { number, files }).await
    }

    pub async fn supervise(&self, request: Supervise) -> Result<()> {
        self.ask(request).await
    }

    pub async fn watch_supervisor(&self, number: u64, cancels: bool) -> Result<SupervisorState> {
        self.ask(WatchSupervisor { number, cancels }).await
    }

    /// Returns once every process of the run is gone.
    pub async fn close_cluster(&self, number: u64) -> Result<()> {
        self.ask(CloseCluster { number, deletes_run: false }).await
    }

    /// As [`close_cluster`](Self::close_cluster), and deletes the run's folder.
    pub async fn discard_cluster(&self, number: u64) -> Result<()> {
        self.ask(CloseCluster { number, deletes_run: true }).await
    }

    /// Ends these runs, and returns those that the machine has kept for `faultline fleet fetch`, since they may hold a finding.
    /// Fails if the machine is not lent to the hunt.
    pub async fn hand_in(&self, numbers: BTreeSet<u64>) -> Result<BTreeSet<u64>> {
        self.ask(HandIn(numbers)).await
    }

    /// The numbers of the runs that the machine has kept or has in its directory archive, and those `in_bucket`.
    pub async fn runs_of_hunt(&self, in_bucket: bool) -> Result<BTreeSet<u64>> {
        self.ask(ListRuns { in_bucket }).await
    }
}
