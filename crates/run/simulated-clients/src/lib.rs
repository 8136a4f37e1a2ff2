//! A role's adapters and commands, as guests of a simulation.
//!
//! In a simulated run the driver and the nemesis are tasks of the supervisor, which has no socket on the simulated network.
//! All that they ask of the store goes through guests, on machines for clients. So a team's client library is
//! tested with its store, and the supervisor never parses a store's bytes.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use adapters::remote::{PROGRAM, RemoteAdapters};
use adapters::{Adapter, Child, Launcher, Purpose, Target, async_trait};
use anyhow::Result;
use driver::Host;
use sandbox::{ExitCodes, FILES};
use sim_cluster::{Cluster, Exit, Guest, MAX_DESCRIPTORS, MachinePool};

/// One role's [`Launcher`] and [`Host`].
pub struct SimulatedClients {
    machines: Arc<MachinePool>,
    offline_machines: MachinePool,
    built_in: RemoteAdapters,
    exit_codes: ExitCodes,
}

impl SimulatedClients {
    /// The cluster must have been shipped [`PROGRAM`], under that name. The codes of the plan's checks go in `exit_codes`.
    pub fn new(cluster: &Cluster, exit_codes: ExitCodes) -> Arc<SimulatedClients> {
        let machines = Arc::new(MachinePool::new(cluster));
        let built_in = RemoteAdapters::new({
            let machines = machines.clone();
            move || Ok(child(machines.spawn(&[format!("{FILES}/{PROGRAM}")], &BTreeMap::new())?, drop))
        });
        Arc::new(SimulatedClients {
            machines,
            offline_machines: MachinePool::offline(cluster),
            built_in,
            exit_codes,
        })
    }
}

/// `on_exit` gets the guest's code before anything else does.
fn child(guest: Guest, on_exit: impl FnOnce(u8) + Send + 'static) -> Child {
    let Guest { stdin, stdout, stderr, process } = guest;
    Child::new(stdin, [stdout, stderr], async move {
        // The real engine's sandbox reports a signal as a shell does.
        let code = match process.wait().await.map_err(io::Error::other)? {
            Exit::Code(code) => code,
            Exit::Signal(signal) => 128 | signal as u8,
        };
        on_exit(code);
        Ok(ExitStatus::from_raw(i32::from(code) << 8))
    })
}

impl Launcher for SimulatedClients {
    fn launch(&self, command: &[String], purpose: Purpose<'_>) -> Result<Child> {
        let no_env = &BTreeMap::new();
        Ok(match purpose {
            Purpose::Adapter(env) => child(self.machines.spawn(command, env)?, drop),
            Purpose::Command => child(self.machines.spawn(command, no_env)?, drop),
            Purpose::OfflineCommand => child(self.offline_machines.spawn(command, no_env)?, drop),
            Purpose::Check(id) => {
                let exit_codes = self.exit_codes.clone();
                child(self.machines.spawn(command, no_env)?, move |code| exit_codes.keep(id, code))
            }
        })
    }

    fn open_built_in(&self, choice: &plan::Adapter, target: Target) -> Result<Arc<dyn Adapter>> {
        self.built_in.open(choice, target)
    }
}

#[async_trait]
impl Host for SimulatedClients {
    async fn connect(&self, node: SocketAddr) -> io::Result<()> {
        self.built_in.dial(node).await
    }

    async fn peers_with_unacked_bytes(&self) -> Result<Vec<IpAddr>> {
        Ok(self.machines.peers_with_unacked_bytes()?.into_iter().map(IpAddr::V4).collect())
    }

    /// The driver's work takes no virtual time.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }

    fn max_open_files(&self) -> usize {
        MAX_DESCRIPTORS as usize
    }

    fn lacks_descriptors(&self) -> Option<io::Error> {
        None
    }

    fn report_panics_to(&self, report: Box<dyn Fn(String) + Send + Sync>) {
        self.built_in.report_panics_to(report);
    }
}
