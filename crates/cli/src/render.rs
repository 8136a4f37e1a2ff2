//! `faultline render`: what each node of a plan is given to run.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use history::NodeId;
use plan::{Launch, Overrides, Plan, PlanError, Topology};
use serde::Serialize;

use crate::exit::usage;
use crate::flags;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The plan, in TOML.
    plan: PathBuf,

    /// Set one of the plan's variables. May be repeated.
    #[arg(long = "var", value_name = "NAME=VALUE", value_parser = flags::variable)]
    vars: Vec<(String, String)>,

    /// Show the nodes as they are restarted, and not as they first start.
    // On, the commands are shown with `node.founding` false; no gain was measured. Off because a run begins with the
    // first start. Turn it on to check that a restarted node won't found a second cluster. See
    // journal/operator-actions.md.
    #[arg(long)]
    restarted: bool,
}

#[derive(Serialize)]
struct Rendered {
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    name: String,
    group: String,
    address: String,
    spare: bool,
    #[serde(flatten)]
    launch: Launch,
    /// The commands that run on a client's machine, by their fields in the plan.
    commands: BTreeMap<String, Vec<String>>,
}

pub fn run(Arguments { plan, vars, restarted }: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let mut plan = Plan::load(&plan, &Overrides { vars, ..Overrides::default() }).map_err(usage)?;
    image::pull(&mut plan.store).map_err(usage)?;
    let topology = Topology { founding: !restarted, ..Topology::founding(&plan.store) };
    let nodes = plan.store.provisioned().map(|id| Node::of(&plan, id, &topology));
    let rendered = Rendered { nodes: nodes.collect::<Result<_, _>>().map_err(usage)? };
    output.print(&rendered, || rendered.nodes.iter().map(Node::text).collect::<Vec<_>>().join("\n"))?;
    Ok(ExitCode::SUCCESS)
}

impl Node {
    fn of(plan: &Plan, id: NodeId, topology: &Topology) -> Result<Node, PlanError> {
        let (group, renderer) = (plan.store.group_of(id), plan.renderer(id, topology, sandbox::node_address));
        let mut commands = BTreeMap::from([
            ("readiness".into(), renderer.readiness()?),
            ("repair".into(), renderer.repair()?),
            ("leads".into(), renderer.leads()?),
        ]);
        if id == group.nodes[0] {
            commands.insert("setup".into(), renderer.setup()?);
        }
        for name in plan.store.spec(&group).actions.keys() {
            commands.insert(format!("actions.{name}.run"), renderer.action(name)?);
            commands.insert(format!("actions.{name}.probe"), renderer.action_probe(name, "OUTPUT")?);
        }
        if topology.serving(&plan.store).first() == Some(&id) {
            for name in plan.store.checks.keys() {
                let command = plan.check_command(name, topology, sandbox::node_address)?;
                commands.insert(format!("checks.{name}.run"), command);
            }
        }
        commands.retain(|_, command| !command.is_empty());
        Ok(Node {
            name: id.to_string(),
            address: sandbox::node_address(id).to_string(),
            spare: group.spares.contains(&id),
            group: group.name,
            launch: renderer.launch()?,
            commands,
        })
    }

    fn text(&self) -> String {
        let Node { name, group, address, spare, launch, commands } = self;
        let mut text =
            format!("{name} at {address}, {} of {group}\n", if *spare { "spare" } else { "member" });
        let own = [("init", &launch.init), ("command", &launch.command)];
        for (field, command) in
            own.into_iter().chain(commands.iter().map(|(field, command)| (&**field, command)))
        {
            if !command.is_empty() {
                let words: Vec<String> = command.iter().map(|word| quoted(word)).collect();
                writeln!(text, "  {field}: {}", words.join(" ")).ok();
            }
        }
        for (name, value) in &launch.env {
            writeln!(text, "  env: {name}={}", quoted(value)).ok();
        }
        for (name, contents) in &launch.files {
            writeln!(text, "  file {name}:\n{}", textwrap::indent(contents.trim_end(), "    ")).ok();
        }
        text
    }
}

/// Quotes a word for a shell.
pub fn quoted(word: &str) -> String {
    let is_plain =
        !word.is_empty() && word.chars().all(|each| each.is_alphanumeric() || "-_=/.,:@%+".contains(each));
    if is_plain { word.to_owned() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}
