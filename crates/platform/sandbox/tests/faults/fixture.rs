//! The parts of the sandbox's tests that need a process of their own.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::Result;
use clap::Parser;
use sandbox::{Action, Effect, NodeSpec, Party, Rule, Sandbox};

#[derive(Parser)]
enum Fixture {
    /// Stands in for `faultline node`.
    Node(sandbox::NodeArguments),
    /// Runs a command as an agent without root would run.
    Unprivileged {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        command: Vec<String>,
    },
    /// Isolates itself in a folder as a role does, and prints what it can still do there.
    Isolated { folder: PathBuf },
    /// Makes a sandbox with faults in force, says so, and waits to be killed. Both are JSON.
    Own { sandbox: String, nodes: String },
}

fn main() -> Result<ExitCode> {
    match Fixture::parse() {
        Fixture::Node(arguments) => Ok(sandbox::node_main(arguments)),
        Fixture::Unprivileged { command } => {
            sandbox::gain_privilege()?;
            Err(Command::new(&command[0]).args(&command[1..]).exec().into())
        }
        Fixture::Isolated { folder } => isolated(folder),
        Fixture::Own { sandbox, nodes } => {
            own(&Sandbox::create(serde_json::from_str(&sandbox)?)?, serde_json::from_str(&nodes)?)
        }
    }
}

fn isolated(folder: PathBuf) -> Result<ExitCode> {
    sandbox::give_to_roles(&folder)?;
    sandbox::Isolation { folder: folder.clone(), network: None }.enter(|| Ok(()))?;
    let attempts = [
        ("write", std::fs::write(folder.join("file"), "").is_ok()),
        ("symlink", std::os::unix::fs::symlink("/etc/passwd", folder.join("link")).is_ok()),
        ("fifo", nix::unistd::mkfifo(&folder.join("fifo"), nix::sys::stat::Mode::S_IRWXU).is_ok()),
        ("read-outside", std::fs::read("/etc/passwd").is_ok()),
        ("write-outside", std::fs::write("/file", "").is_ok()),
        ("write-to-memory", std::fs::write("/tmp/file", "").is_ok()),
    ];
    attempts.iter().filter(|(_, worked)| *worked).for_each(|(what, _)| println!("{what}"));
    Ok(ExitCode::SUCCESS)
}

fn own(sandbox: &Sandbox, nodes: Vec<NodeSpec>) -> Result<ExitCode> {
    nodes.into_iter().try_for_each(|node| sandbox.add_node(node))?;
    let nodes = sandbox.nodes();
    sandbox.act(&nodes, &Action::Start)?;
    sandbox.act(&nodes[..1], &Action::Pause)?;
    sandbox.set_network(&[Rule {
        from: vec![Party::Node(nodes[0])],
        to: vec![Party::Clients],
        effect: Effect::Cut,
    }])?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;
    Ok(ExitCode::SUCCESS)
}
