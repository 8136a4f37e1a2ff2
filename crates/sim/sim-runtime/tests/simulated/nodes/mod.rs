//! Store nodes in a `Cluster`: each fault has its effect and is confirmed, and no probe confirms a fault that was defeated.

mod clocks;
mod disks;
mod exits;
mod network;
mod processes;

use std::time::Duration;

use fault_protocol::{Action, Condition, Configuration, Evidence, NodeCommand, Status};
use history::NodeId;
use sim_cluster::*;
use sim_supervisor::NodeIndex;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::rig::{Programs, SIMULATOR};

const N1: NodeId = NodeId(0);
const N2: NodeId = NodeId(1);
/// The machine of `N1`.
const MACHINE: NodeIndex = NodeIndex(0);
const TICKER: &str = "exec scenes ticker";

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn shell(script: &str) -> Vec<String> {
    ["bash", "-c", script].map(String::from).to_vec()
}

fn running(script: &str) -> Configuration {
    let (init, env, rendered, outdated) = Default::default();
    Configuration { init, command: shell(script), env, rendered, outdated, image: None }
}

struct Nodes {
    cluster: Cluster,
    logs: TempDir,
    _programs: Programs,
}

impl Nodes {
    /// A node for each configuration, with its store not yet started.
    fn new(configurations: impl IntoIterator<Item = Configuration>) -> Nodes {
        let (programs, logs) = (Programs::build(&["scenes"]), tempfile::tempdir().unwrap());
        let fixture = std::path::Path::new(SIMULATOR).with_file_name("sandbox-fixture");
        let shipped =
            [("scenes", programs.path("scenes")), ("saved", logs.path().into()), (UNPACKER, fixture)];
        let shipped =
            shipped.map(|(name, path)| (name.to_owned(), path.canonicalize().unwrap_or(path))).into();
        let spec = ClusterSpec { config: Config::new(1), shipped, logs: logs.path().into() };
        let cluster = Cluster::start(Launcher::new(SIMULATOR), spec).unwrap();
        for (id, configuration) in (0..).map(NodeId).zip(configurations) {
            let disk = programs.node(0).disk;
            cluster
                .add_node(NodeSpec {
                    id,
                    configuration,
                    disk,
                    port: Some(7000),
                    cores: None,
                    log_bytes: None,
                })
                .unwrap();
        }
        Nodes { cluster, logs, _programs: programs }
    }

    /// One node, whose store has run the script for a second.
    async fn start(script: &str) -> Nodes {
        let nodes = Nodes::new([running(script)]);
        nodes.confirm(Action::Start).await;
        sleep(millis(1000)).await;
        nodes
    }

    async fn act(&self, action: Action) -> Evidence {
        self.cluster.act(&[N1], &action).await.unwrap().remove(0)
    }

    async fn confirm(&self, action: Action) -> String {
        let evidence = self.act(action.clone()).await;
        assert!(evidence.confirmed, "{action:?}: {evidence:?}\n{}", self.log());
        evidence.detail
    }

    async fn holds(&self, condition: Condition) -> bool {
        self.cluster.probe(&[N1], condition).await.unwrap()[0].confirmed
    }

    /// What an operator's command prints in a second.
    async fn run(&self, node: NodeId, script: &str) -> Evidence {
        let command =
            |command| async { self.cluster.act(&[node], &Action::Command(command)).await.unwrap().remove(0) };
        assert!(command(NodeCommand::Begin(shell(script))).await.confirmed);
        sleep(millis(1000)).await;
        command(NodeCommand::Poll).await
    }

    fn status(&self) -> Status {
        self.cluster.status(N1).unwrap()
    }

    fn log(&self) -> String {
        std::fs::read_to_string(self.logs.path().join("n1.log")).unwrap()
    }

    fn file(&self, path: &str) -> Option<Vec<u8>> {
        self.cluster.with_simulation(|it| it.read_file(MACHINE, path, 0)).ok()
    }

    /// The two clocks of each tick that the store makes in this time.
    async fn ticks_in(&self, time: Duration) -> Vec<[i64; 2]> {
        let before = self.log().len();
        sleep(time).await;
        let tick = |line: &str| {
            let (wall, monotonic) = line.strip_prefix("tick ")?.split_once(' ')?;
            Some([wall, monotonic].map(|number| number.parse().unwrap()))
        };
        self.log()[before..].lines().filter_map(tick).collect()
    }
}

#[test]
fn every_kind_of_fault_is_supported() {
    assert!(plan::FaultKind::ALL.iter().copied().all(supports));
}
