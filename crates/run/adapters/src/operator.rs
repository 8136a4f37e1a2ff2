//! What an operator does to the cluster and asks of it, by the plan's own commands or else by the adapter.
//!
//! Commands run on a client's machine and not in a node, so that no fault kills or freezes them, and no probe of a
//! node mistakes them for the store.

use std::collections::BTreeMap;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, try_join_all};
use history::NodeId;
use parking_lot::Mutex;
use plan::{ActionKind, NodeGroup, Plan, Renderer, Topology};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Adapter, Child, Launcher, Purpose, Retries, Shard, Target};

const READINESS_RETRIES: Retries =
    Retries { pause: Duration::from_millis(100), first_wait: Duration::from_secs(5) };
/// As long as the built-in adapters wait for a node to say whether it leads.
const LEADS_TIMEOUT: Duration = Duration::from_millis(500);
const LEADS_INTERVAL: Duration = Duration::from_millis(500);
/// How long an action's commands are left to run with no network. A client of the store may retry for that long.
const OFFLINE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the action's first probe to pass then waits for them. Later probes still learn of their outcome.
const OFFLINE_WAIT: Duration = Duration::from_secs(1);

/// When the first wait for the trial began, and whether both of an action's commands succeeded with no network.
type OfflineTrial = (Option<Instant>, Shared<BoxFuture<'static, bool>>);

/// An action's name, and the index of the first group that has the same commands for it.
type Definition = (String, Option<usize>);

/// The caller bounds every wait but that of [`Operator::found`], by dropping the future.
pub struct Operator {
    plan: Plan,
    adapter: Arc<dyn Adapter>,
    launcher: Arc<dyn Launcher>,
    /// Shares its list of members with the adapter.
    target: Target,
    topology: Mutex<Topology>,
    /// The nodes for which `leads` last passed.
    group_leaders: Mutex<Vec<NodeId>>,
    offline_trials: Mutex<BTreeMap<Definition, OfflineTrial>>,
}

impl Operator {
    /// For a cluster on a run's private network that is yet to be founded.
    pub fn new(plan: &Plan, launcher: Arc<dyn Launcher>) -> Result<Operator> {
        let target = Target::of(plan, sandbox::node_address).with_own_keys(plan);
        Ok(Operator {
            adapter: crate::open(&plan.store.adapter, target.clone(), Some(launcher.clone()))?,
            target,
            topology: Mutex::new(Topology::founding(&plan.store)),
            group_leaders: Mutex::default(),
            offline_trials: Mutex::default(),
            plan: plan.clone(),
            launcher,
        })
    }

    pub fn topology(&self) -> Topology {
        self.topology.lock().clone()
    }

    pub fn set_topology(&self, topology: Topology) {
        self.target.members.set(topology.serving(&self.plan.store));
        *self.topology.lock() = topology;
    }

    /// Takes each group through its first start, its `readiness` and its `setup`, once the groups that it comes
    /// `after` are through theirs. `start` starts nodes, unless they are running. All of it has `store.ready.start`.
    pub async fn found<F>(&self, start: impl Fn(Vec<NodeId>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let deadline = Instant::now() + self.plan.store.ready.start;
        let mut started: Vec<NodeGroup> = Vec::new();
        for group in self.plan.store.groups() {
            let after = self.plan.store.spec(&group).after;
            let awaited: Vec<_> = started.extract_if(.., |earlier| after.contains(&earlier.name)).collect();
            for earlier in awaited {
                self.set_up(earlier, deadline).await?;
            }
            start(group.nodes.clone()).await?;
            started.push(group);
        }
        for group in started {
            self.set_up(group, deadline).await?;
        }
        Ok(())
    }

    async fn set_up(&self, group: NodeGroup, deadline: Instant) -> Result<()> {
        let limit = self.plan.store.ready.start;
        try_join_all(group.nodes.iter().map(|&node| async move {
            let left = deadline.saturating_duration_since(Instant::now());
            let ready = READINESS_RETRIES.run(left, || self.check_readiness(node)).await;
            ready.map_err(|error| {
                anyhow!("{node} was not ready within {limit:?} (store.ready.start): {error:#}")
            })
        }))
        .await?;
        let setup = self.renderer(group.nodes[0]).setup()?;
        if !setup.is_empty() {
            let outcome = timeout_at(deadline, run_command(&*self.launcher, &setup)).await;
            let outcome = outcome.with_context(|| format!("not done within {limit:?} (store.ready.start)"));
            outcome.flatten().with_context(|| format!("the setup of {} failed", group.name))?;
        }
        Ok(())
    }

    /// Succeeds if the adapter finds the store settled, and every member passes its group's `readiness`.
    pub async fn ready(&self) -> Result<()> {
        self.adapter.prepare().await?;
        self.pass_readiness().await
    }

    /// As [`ready`](Self::ready), with a new adapter, which has no broken connection and no backoff to wait out.
    pub async fn ready_afresh(&self) -> Result<()> {
        let launcher = Some(self.launcher.clone());
        crate::open(&self.plan.store.adapter, self.target.clone(), launcher)?.prepare().await?;
        self.pass_readiness().await
    }

    /// Succeeds if every member passes its group's `readiness`.
    async fn pass_readiness(&self) -> Result<()> {
        try_join_all(self.topology().members.into_iter().map(|node| self.check_readiness(node)))
            .await
            .map(drop)
    }

    async fn check_readiness(&self, node: NodeId) -> Result<()> {
        let readiness = self.renderer(node).readiness()?;
        if !readiness.is_empty() {
            run_command(&*self.launcher, &readiness)
                .await
                .with_context(|| format!("the readiness of {node}"))?;
        }
        Ok(())
    }

    /// The adapter's shards, the busiest first, and then each group of voters that the adapter knows nothing of. Spares
    /// are left out, since no fault is aimed at one.
    pub async fn shards(&self) -> Result<Vec<Shard>> {
        let mut shards = self.adapter.shards_by_load().await?;
        let is_founder = |node: &NodeId| node.0 < self.plan.store.nodes;
        for shard in &mut shards {
            shard.nodes.retain(is_founder);
            shard.leader = shard.leader.filter(is_founder);
        }
        let leaders = self.group_leaders.lock();
        let groups = self.plan.store.groups().into_iter().filter(|group| group.votes && !group.serves);
        shards.extend(groups.map(|NodeGroup { nodes, .. }| Shard {
            leader: leaders.iter().copied().find(|node| nodes.contains(node)),
            nodes,
        }));
        Ok(shards)
    }

    /// Runs the groups' `leads` commands, which are too slow to run whenever [`Self::shards`] is asked.
    pub async fn keep_finding_leaders(&self) -> ! {
        let has_leads = |group: &NodeGroup| !self.plan.store.spec(group).leads.is_empty();
        let asked: Vec<NodeId> =
            self.plan.store.groups().into_iter().filter(has_leads).flat_map(|group| group.nodes).collect();
        let leads = |node| async move {
            let leads = self.renderer(node).leads().ok()?;
            timeout(LEADS_TIMEOUT, run_command(&*self.launcher, &leads)).await.ok()?.ok().map(|_| node)
        };
        loop {
            let leaders = join_all(asked.iter().copied().map(leads)).await;
            *self.group_leaders.lock() = leaders.into_iter().flatten().collect();
            sleep(LEADS_INTERVAL).await;
        }
    }

    /// As [`Adapter::perform_action`].
    pub async fn perform(&self, action: &str, node: NodeId) -> Result<String> {
        let run = self.renderer(node).action(action)?;
        match run.is_empty() {
            true => self.adapter.perform_action(action, node).await,
            false => {
                self.try_offline(action, node, run.clone());
                run_command(&*self.launcher, &run).await
            }
        }
    }

    /// Runs the action and its probe once with no route to the store, in the background. If both succeed, neither needs
    /// the store.
    fn try_offline(&self, action: &str, node: NodeId, run: Vec<String>) {
        let mut trials = self.offline_trials.lock();
        // The probes of membership are tested against each other.
        if trials.contains_key(&self.definition(action, node)) || ActionKind::of(action).changes_membership()
        {
            return;
        }
        let (plan, topology, launcher) = (self.plan.clone(), self.topology(), self.launcher.clone());
        let name = action.to_owned();
        let trial = async move {
            let output = outcome_of(launcher.launch(&run, Purpose::OfflineCommand)?, &run).await?;
            let probe = plan.renderer(node, &topology, sandbox::node_address).action_probe(&name, &output)?;
            ensure!(!probe.is_empty(), "the adapter probes it");
            outcome_of(launcher.launch(&probe, Purpose::OfflineCommand)?, &probe).await
        };
        let passed =
            tokio::spawn(timeout(OFFLINE_TIMEOUT, trial)).map(|trial| matches!(trial, Ok(Ok(Ok(_)))));
        trials.insert(self.definition(action, node), (None, passed.boxed().shared()));
    }

    /// Waits for the end of the action's trial with no network, which no probe does, and fails if that trial passed.
    pub async fn finish_trial(&self, action: &str, node: NodeId) -> Result<()> {
        let run = self.renderer(node).action(action)?;
        if !run.is_empty() {
            self.try_offline(action, node, run);
        }
        self.ensure_store_is_asked(action, node, OFFLINE_TIMEOUT + OFFLINE_WAIT).await
    }

    async fn ensure_store_is_asked(&self, action: &str, node: NodeId, wait: Duration) -> Result<()> {
        let (deadline, passed) = match self.offline_trials.lock().get_mut(&self.definition(action, node)) {
            Some((since, passed)) => (*since.get_or_insert(Instant::now()) + wait, passed.clone()),
            None => return Ok(()),
        };
        ensure!(
            !timeout_at(deadline, passed).await.unwrap_or(false),
            "{action} and its probe both pass with no route to the store, so they show nothing; make one of them ask the store"
        );
        Ok(())
    }

    /// Whether the plan's own probe of the action passes with no output of the action's.
    pub async fn passes_unprompted(&self, action: &str, node: NodeId) -> Result<bool> {
        let probe = self.renderer(node).action_probe(action, "")?;
        Ok(run_command(&*self.launcher, &probe).await.is_ok())
    }

    /// As [`Adapter::probe_action`].
    pub async fn probe(&self, action: &str, node: NodeId, output: &str) -> Result<String> {
        let probe = self.renderer(node).action_probe(action, output)?;
        if probe.is_empty() {
            return self.adapter.probe_action(action, node, output).await;
        }
        let printed = run_command(&*self.launcher, &probe).await?;
        self.ensure_store_is_asked(action, node, OFFLINE_WAIT).await?;
        Ok(format!("the plan's probe passed {printed}").trim_end().to_owned())
    }

    /// Runs one of the plan's checks, and returns its exit code and the end of what it printed. The agent keeps a
    /// command's code under this `id`.
    pub async fn run_check(&self, name: &str, id: u64) -> Result<(u8, String)> {
        let command = self.plan.check_command(name, &self.topology(), sandbox::node_address)?;
        let (status, output, errors) = ending_of(self.launcher.launch(&command, Purpose::Check(id))?).await?;
        let code = status.code().with_context(|| format!("the command's sandbox ended with {status}"))?;
        Ok((code as u8, [output, errors].join("\n").trim().to_owned()))
    }

    fn definition(&self, action: &str, node: NodeId) -> Definition {
        let store = &self.plan.store;
        let commands = |group: &NodeGroup| store.spec(group).actions.remove(action);
        let ours = commands(&store.group_of(node));
        (action.to_owned(), store.groups().iter().position(|group| commands(group) == ours))
    }

    fn renderer(&self, node: NodeId) -> Renderer<'_> {
        self.plan.renderer(node, &self.topology(), sandbox::node_address)
    }
}

/// How many bytes are kept of the end of the command's stdout, and of its stderr.
const KEPT_BYTES: usize = 2048;

/// Runs one of the plan's own commands, confined as an adapter's program is.
///
/// Returns what `command` printed, trimmed, if it exits with 0. Dropping the future kills the command.
async fn run_command(launcher: &dyn Launcher, command: &[String]) -> Result<String> {
    outcome_of(launcher.launch(command, Purpose::Command)?, command).await
}

/// The command's status, its stdout and its stderr.
async fn ending_of(launched: Child) -> Result<(ExitStatus, String, String)> {
    let Child { stdin, stdout, stderr, exit, .. } = launched;
    drop(stdin);
    Ok(tokio::try_join!(exit, tail(stdout), tail(stderr))?)
}

async fn outcome_of(launched: Child, command: &[String]) -> Result<String> {
    let (status, output, errors) = ending_of(launched).await?;
    let program = command.first().map_or("", String::as_str);
    ensure!(status.success(), "{program} ended with {status}: {}", [output, errors].join(" ").trim());
    Ok(output)
}

async fn tail(mut stream: impl AsyncRead + Unpin) -> std::io::Result<String> {
    let (mut kept, mut chunk) = (Vec::new(), vec![0; KEPT_BYTES]);
    while let read @ 1.. = stream.read(&mut chunk).await? {
        kept.extend(&chunk[..read]);
        kept.drain(..kept.len().saturating_sub(KEPT_BYTES));
    }
    Ok(String::from_utf8_lossy(&kept).trim().to_owned())
}
