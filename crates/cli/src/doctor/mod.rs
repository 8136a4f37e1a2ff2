//! `faultline doctor`: which faults this machine supports, and how to enable the rest. Given a plan, it also says whether
//! that can be simulated.

mod simulation;

use std::path::PathBuf;
use std::process::ExitCode;

use anstyle::AnsiColor;
use nix::sys::resource::{Resource, getrlimit};
use plan::{Engine, Overrides, Plan};
use serde::Serialize;

use self::simulation::Simulability;
use crate::exit::usage;
use crate::output::Output;

/// A driver may hold a connection from each of its workers to each node.
const OPEN_FILES_WANTED: u64 = 8192;

#[derive(clap::Args)]
pub struct Arguments {
    /// Also try this plan on the simulated engine, and name any call that its store lacks there.
    #[arg(value_name = "PLAN")]
    plan: Option<PathBuf>,

    /// The seed for the plan's faults and drawn variables [default: the plan's, or a new one].
    #[arg(long, value_name = "N", requires = "plan")]
    seed: Option<u64>,

    /// Set one of the plan's variables. May be repeated.
    #[arg(long = "var", value_name = "NAME=VALUE", value_parser = crate::flags::variable, requires = "plan")]
    vars: Vec<(String, String)>,
}

#[derive(Serialize)]
struct Examination {
    /// Whether a plan can be run at all.
    can_run: bool,
    abilities: Vec<Ability>,
    #[serde(skip_serializing_if = "Option::is_none")]
    simulation: Option<Simulability>,
}

#[derive(Serialize)]
struct Ability {
    name: &'static str,
    needed_for: &'static str,
    /// Why the machine lacks the ability, and how to fix that.
    problem: Option<String>,
}

/// Exits with 2 if no plan could run here, as `faultline run` would.
pub fn run(Arguments { plan, seed, vars }: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    // What the simulated engine refuses is an answer, and no error.
    let overrides = Overrides { seed, vars, engine: Some(Engine::Real), ..Overrides::default() };
    let plan = plan.map(|file| Plan::load(&file, &overrides)).transpose().map_err(usage)?;
    let mut abilities = match sandbox::gain_privilege() {
        Ok(()) => tried(&sandbox::Host { init: std::env::current_exe()?, hidden: Vec::new() }),
        Err(error) => vec![Ability::new("namespaces", "every run", Err(format!("{error:#}")))],
    };
    let can_run = abilities[0].problem.is_none();
    abilities.push(Ability::new("open files", "thousands of workers", open_files()?));

    let examine = |plan| {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(simulation::examine(&plan))
    };
    let simulation = plan.filter(|_| can_run).map(examine).transpose()?;
    let examination = Examination { can_run, abilities, simulation };
    output.print(&examination, || examination.render())?;
    Ok(if can_run { ExitCode::SUCCESS } else { ExitCode::from(verdict::EXIT_USAGE) })
}

/// Tries each ability. Every run needs the first.
fn tried(host: &sandbox::Host) -> Vec<Ability> {
    let can = sandbox::capabilities(host);
    vec![
        Ability::new("nodes", "every run; kill, pause, cpu-starvation, wipe, bit-flip, truncate", can.nodes),
        Ability::new("firewall", "partition, client-cut, packet-loss", can.partition),
        Ability::new("relay", "delay, link-hold, half-open", can.delay),
        Ability::new("clocks", "clock-jump, clock-strobe, clock-rate", can.clock),
        Ability::new("resets", "connection-reset, half-open", can.reset),
        Ability::new("disks", "power-loss on ext4", can.power_loss),
        Ability::new(
            "FUSE",
            "power-loss, crash-point, slow-disk, disk-error, disk-full, lost-write",
            can.fuse,
        ),
        Ability::new("traps", "keeping one node's sync from another's ext4 disk", sandbox::check_traps()),
        Ability::new(
            "BPF",
            "telling a store's exit from its answer to the host's signal",
            sandbox::check_signal_watch(),
        ),
        Ability::new("sockets", "leaving no socket after a power-loss", sandbox::check_socket_removal()),
        Ability::new("tunnels", "serving in a fleet", can.overlay),
    ]
}

fn open_files() -> anyhow::Result<Result<(), String>> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(match hard >= OPEN_FILES_WANTED {
        true => Ok(()),
        false => Err(format!(
            "a process may open only {hard} files: raise `ulimit -Hn`, or systemd's LimitNOFILE, to \
             {OPEN_FILES_WANTED} or more"
        )),
    })
}

impl Ability {
    fn new(name: &'static str, needed_for: &'static str, trial: Result<(), String>) -> Ability {
        Ability { name, needed_for, problem: trial.err() }
    }

    fn render(&self) -> String {
        let (answer, color) =
            if self.problem.is_none() { ("yes", AnsiColor::Green) } else { ("no", AnsiColor::Red) };
        let color = color.on_default().bold();
        let remedy =
            self.problem.as_ref().map(|why| textwrap::indent(&(textwrap::fill(why, 72) + "\n"), "       "));
        format!(
            "  {color}{answer:<5}{color:#}{:<12}{}\n{}",
            self.name,
            self.needed_for,
            remedy.unwrap_or_default()
        )
    }
}

impl Examination {
    fn render(&self) -> String {
        let upshot = match (self.can_run, self.abilities.iter().all(|ability| ability.problem.is_none())) {
            (true, true) => "This machine can inject every kind of fault.",
            (true, false) => "This machine can run any plan that needs only the abilities marked yes.",
            (false, _) => "This machine can't run plans. `faultline check` needs none of this.",
        };
        format!(
            "  {:<5}{:<12}needed for\n{}\n{upshot}\n{}",
            "has",
            "ability",
            self.abilities.iter().map(Ability::render).collect::<String>(),
            self.simulation
                .as_ref()
                .map(|simulation| format!("\n{}", simulation.render()))
                .unwrap_or_default()
        )
    }
}
