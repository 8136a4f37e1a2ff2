//! A plan's store, started on this machine with no faults and no tester around it.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use history::NodeId;
use image::Image;
use plan::{Plan, Topology};
use sandbox::{
    Action, AdapterSpec, ClientId, Disk, Host, Launcher, Mirror, NodeSpec, Program, Sandbox, SandboxSpec,
    State,
};
use tempfile::TempDir;

use crate::conformance::relay::Relay;
use crate::conformance::{Check, setup};
use crate::{Adapter, Operator, Target};

const LOG_LINES: usize = 10;
const EXIT_POLL: Duration = Duration::from_millis(200);
const REAP_TIMEOUT: Duration = Duration::from_secs(3);

/// Dropping it removes the store and its files.
pub struct LocalStore<'a> {
    plan: &'a Plan,
    sandbox: Sandbox,
    folder: TempDir,
}

impl<'a> LocalStore<'a> {
    /// `init` is the program whose `node` subcommand supervises a node. Call
    /// [`sandbox::gain_privilege`] first.
    pub fn create(plan: &'a Plan, init: &Path) -> Result<LocalStore<'a>> {
        let folder = tempfile::tempdir()?;
        let sandbox = Sandbox::create(SandboxSpec {
            run: "conformance".into(),
            nodes: plan.store.nodes,
            folder: folder.path().join("disks"),
            logs: folder.path().join("logs"),
            host: Host { init: init.to_owned(), hidden: Vec::new() },
            overlay: None,
        })?;
        let topology = Topology::founding(&plan.store);
        let mut images = BTreeMap::new();
        for group in plan.store.groups() {
            let spec = plan.store.spec(&group);
            if let Some(pin) = plan.store.pin_of(&spec) {
                let into = folder.path().join(format!("image-{}", group.name));
                let image = Image::open(&pin.folder, pin.digest.parse()?)?;
                images.insert(group.name, image.unpack(&into, &spec.volumes, u64::MAX)?);
            }
        }
        for id in plan.store.node_ids() {
            let image = images.get(&plan.store.group_of(id).name).cloned();
            let plan::Launch { init, command, env, files } =
                plan.renderer(id, &topology, sandbox::node_address).launch()?;
            let program = Program {
                init,
                command,
                env,
                image,
                build_images: Vec::new(),
                shipped: plan.store.shipped(),
            };
            sandbox.add_node(NodeSpec {
                id,
                program,
                rendered: files,
                disk: Disk::Directory,
                persistent: None,
                settable_clock: false,
                variable_clock_rate: false,
                port: None,
                limits: Default::default(),
            })?;
        }
        Ok(LocalStore { plan, sandbox, folder })
    }

    /// Moves the calling thread onto the store's network for good. An error is the plan's or the
    /// adapter's, and ends with the log of a node that has exited, or else of the first that serves clients.
    pub fn check(&self) -> Result<Vec<Check>> {
        self.start_and_check().map_err(|error| {
            match crate::is_own_failure(&error) && self.exited().is_none() {
                true => error,
                false => anyhow::anyhow!("{error:#}{}", self.last_logged()),
            }
        })
    }

    fn start_and_check(&self) -> Result<Vec<Check>> {
        let network = self.sandbox.add_client(ClientId(0))?;
        sandbox::enter_network(&network)?;
        let (launcher, mirror) = (self.launcher(network)?, Mirror::new()?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let start = async |nodes: Vec<NodeId>| {
            for started in self.sandbox.act(&nodes, &Action::Start)? {
                if !started.confirmed {
                    // The probe may see an exit before init has reaped the process, and only init knows its status.
                    let exit = tokio::time::timeout(REAP_TIMEOUT, self.await_exit()).await;
                    return Err(
                        exit.unwrap_or_else(|_| anyhow::anyhow!("a node did not start: {}", started.detail))
                    );
                }
            }
            Ok(())
        };
        let checks = async {
            Operator::new(self.plan, launcher.clone())?.found(start).await?;
            let target = Target::of(self.plan, sandbox::node_address).with_own_keys(self.plan);
            let direct = crate::open(&self.plan.store.adapter, target.clone(), Some(launcher.clone()))?;
            setup::await_ready(direct.as_ref(), self.plan.store.ready.start).await?;
            crate::prepare_extra_registers(self.plan, &target, Some(launcher)).await?;
            setup::check(self.plan, target.clone(), direct, |node| self.relayed(target, node, &mirror)).await
        };
        runtime.block_on(async {
            tokio::select! {
                checks = checks => checks,
                exit = self.await_exit() => Err(exit),
            }
        })
    }

    fn launcher(&self, network: PathBuf) -> Result<Arc<dyn crate::Launcher>> {
        let host = Host { init: std::env::current_exe()?, hidden: vec![self.folder.path().to_owned()] };
        let spec = AdapterSpec {
            cpu: Arc::default(),
            exit_codes: Default::default(),
            host,
            shipped: self.plan.store.shipped(),
            network,
        };
        Ok(Arc::new(Launcher::new(spec)?))
    }

    /// A program runs in the `mirror`, where every port of every node is relayed. A built-in client shares this thread's
    /// network with the direct one, so it is given a relay's address for the `node`.
    fn relayed(
        &self,
        mut target: Target,
        node: NodeId,
        mirror: &Mirror,
    ) -> Result<(Arc<dyn Adapter>, Relay)> {
        let routes = if let plan::Adapter::Program { .. } = self.plan.store.adapter {
            let route = |address| Ok((mirror.listen(address)?, address));
            self.sandbox.listeners()?.into_iter().map(route).collect::<Result<_>>()?
        } else {
            let (listener, address) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, target.address(node));
            target.nodes[usize::from(node.0)] = listener.local_addr()?;
            vec![(listener, address)]
        };
        let launcher = self.launcher(mirror.network()?)?;
        Ok((crate::open(&self.plan.store.adapter, target, Some(launcher))?, Relay::new(routes)?))
    }

    /// Returns once a node has ended by itself. With no faults, that means that its command is wrong.
    async fn await_exit(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(EXIT_POLL).await;
            if let Some((node, how)) = self.exited() {
                return anyhow::anyhow!("{node} ended by itself ({how})");
            }
        }
    }

    fn exited(&self) -> Option<(NodeId, String)> {
        self.sandbox.nodes().into_iter().find_map(|node| match self.sandbox.status(node).ok()?.state {
            State::Exited(how) => Some((node, how.to_string())),
            _ => None,
        })
    }

    fn last_logged(&self) -> String {
        let serving = || Topology::founding(&self.plan.store).serving(&self.plan.store).first().copied();
        let node = self.exited().map(|(node, _)| node).or_else(serving).unwrap_or(NodeId(0));
        let log = fs::read(self.folder.path().join(format!("logs/{node}.log"))).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let last = log.lines().skip(log.lines().count().saturating_sub(LOG_LINES));
        last.map(|line| format!("\n  {node}: {line:.200}")).collect()
    }
}
