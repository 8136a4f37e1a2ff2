//! All that the nemesis can do to the store under test, and all that it can see of it.

pub(crate) mod agents;
pub(crate) mod network;
pub(crate) mod world;

use std::time::Duration;

use adapters::{Shard, async_trait};
use agent::SurvivingState;
use anyhow::Result;
use clock::Bounds;
use history::NodeId;
use plan::Topology;
use results::journal::{Nodes, names};
use sandbox::{Action, Condition, Evidence, Firing, Rule, Status, Traced};

/// Maximum bytes that one piece of evidence adds to the journal.
const DETAIL_LIMIT: usize = 400;

/// In a run, this is the agents and the adapter. In tests it is a model that can be made to misbehave.
#[async_trait]
pub trait Cluster: Send + Sync + 'static {
    /// Acts on all the nodes at once, and returns each one's evidence in order.
    async fn act(&self, nodes: &Nodes, action: &Action) -> Result<Vec<Evidence>>;
    async fn probe(&self, nodes: &Nodes, condition: Condition) -> Result<Vec<Evidence>>;
    async fn status(&self, node: NodeId) -> Result<Status>;
    /// The node's events since the last call, oldest first.
    async fn take_trace(&self, node: NodeId) -> Result<Vec<Traced>>;
    /// Waits for the trigger that [`Action::Arm`] gave this `id` to fire, for up to `limit` or a second. It answers even
    /// after the trigger has been disarmed.
    async fn await_firing(&self, node: NodeId, id: u64, limit: Duration) -> Result<Option<Firing>>;
    /// Copies up to `limit` bytes of the node's files to the run's folder, unless that has been done.
    async fn save_disk(&self, node: NodeId, limit: u64) -> Result<()>;
    /// The same for a store that runs on, under no fault, and perhaps its stacks too.
    async fn keep_evidence(&self, _node: NodeId, _limit: u64, _with_stacks: bool) -> Result<()> {
        Ok(())
    }

    /// Fails only if the node's machine is out of reach.
    async fn surviving_state(&self, node: NodeId) -> Result<SurvivingState>;
    /// Returns once the agent of every node has answered, or has timed out.
    async fn ping_agents(&self) {}
    /// The last exits of a node that is gone, if its machine answers.
    async fn saved_exits(&self, _node: NodeId) -> Result<Vec<sandbox::Exit>> {
        Ok(Vec::new())
    }
    /// Recreates a node, with its store not yet started, unless that has been done.
    async fn recreate(&self, node: NodeId, keeps_disk: bool) -> Result<()>;
    /// Once this has succeeded, no earlier request can still take effect.
    async fn fence(&self) -> Result<()>;
    /// From now on no call waits for these nodes or their machines, and their links are not probed. A node that is gone has
    /// no fault left, so whatever is done to one is confirmed.
    fn leave_out(&self, _lost: &Nodes) {}

    /// Replaces every rule in force.
    async fn set_network(&self, rules: &[Rule]) -> Result<()>;
    /// Probes whether packets are dropped, delayed or delivered as these rules say.
    async fn probe_network(&self, rules: &[Rule]) -> Result<Vec<Evidence>>;

    /// The groups of replicas, busiest first. The caller bounds the wait.
    async fn shards(&self) -> Result<Vec<Shard>>;
    /// Succeeds if every node is up and the store has settled. The caller bounds the wait.
    async fn ready(&self) -> Result<()>;

    /// Sets the members that the adapter uses, and the configuration of a recreated node.
    fn set_topology(&self, topology: Topology);
    /// One attempt at an operator action. Returns what its probe needs. The caller bounds the wait.
    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String>;
    /// Succeeds only if the action's effect is there, and says what was seen. The caller bounds the wait.
    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> Result<String>;
    /// As [`ready`](Self::ready), with a new adapter, which is not waiting to reconnect.
    async fn ready_afresh(&self) -> Result<()> {
        Ok(())
    }
    /// Whether the plan's own probe passes although the action has not been run. The caller bounds the wait.
    async fn passes_unprompted(&self, _action: &str, _node: NodeId) -> Result<bool> {
        Ok(false)
    }
    /// Fails if the action and its probe both pass with no route to the store. That may take 30 s to learn.
    async fn finish_trial(&self, _action: &str, _node: NodeId) -> Result<()> {
        Ok(())
    }

    /// Gives the other nodes' machines the shared folder that `node` sees.
    async fn spread_shared_folder(&self, _node: NodeId) -> Result<()> {
        Ok(())
    }

    /// Runs one of the plan's checks, and returns its exit code and its output. The caller bounds the wait.
    async fn run_check(&self, name: &str, _id: u64) -> Result<(u8, String)> {
        anyhow::bail!("nothing here can run {name}")
    }
    /// By id, the exit codes of the last check commands of a `predecessor` that ended by themselves. Fails if its agent
    /// can't say.
    async fn exit_codes_of(&self, predecessor: &str) -> Result<Vec<(u64, u8)>> {
        anyhow::bail!("nothing here knows {predecessor}")
    }

    /// The time on the run's timeline.
    fn now(&self) -> Bounds;
}

/// Combines probes: confirmed only if there is at least one, and all are. If any failed, only the failures are
/// described.
pub(crate) fn together(pieces: impl IntoIterator<Item = Evidence>) -> Evidence {
    let (passed, failed): (Vec<_>, Vec<_>) = pieces.into_iter().partition(|piece| piece.confirmed);
    let confirmed = failed.is_empty() && !passed.is_empty();
    let told = if confirmed { passed } else { failed };
    let circumstances = told.iter().flat_map(|piece| &piece.circumstances).copied().collect();
    let mut details: Vec<String> = told.into_iter().map(|piece| piece.detail).collect();
    details.dedup();
    let mut detail = details.join(", ");
    if detail.len() > DETAIL_LIMIT {
        detail.truncate(detail.floor_char_boundary(DETAIL_LIMIT));
        detail.push('…');
    }
    Evidence { confirmed, detail, circumstances }
}

/// Combines the probes of one call. A call that failed confirms nothing.
pub(crate) fn evidence_of(outcome: Result<Vec<Evidence>>) -> Evidence {
    together(outcome.unwrap_or_else(|error| vec![Evidence::unconfirmed(format!("{error:#}"))]))
}

/// As [`evidence_of`], for an answer with one piece for each of `nodes`. Adjacent nodes with equal evidence are listed
/// together.
pub(crate) fn evidence_at(nodes: &Nodes, outcome: Result<Vec<Evidence>>) -> Evidence {
    evidence_of(outcome.and_then(|pieces| {
        anyhow::ensure!(pieces.len() == nodes.len(), "{} of {} nodes were probed", pieces.len(), nodes.len());
        let pieces: Vec<(NodeId, Evidence)> = nodes.iter().copied().zip(pieces).collect();
        let label = |alike: &[(NodeId, Evidence)]| {
            let nodes = names(&alike.iter().map(|(node, _)| *node).collect()).join(" ");
            let evidence = &alike[0].1;
            Evidence { detail: format!("{nodes}: {}", evidence.detail), ..evidence.clone() }
        };
        Ok(pieces.chunk_by(|(_, one), (_, next)| one == next).map(label).collect())
    }))
}
