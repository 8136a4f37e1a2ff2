//! A plan's templates, rendered for one node of the cluster as it is at one time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use history::NodeId;
use minijinja::value::{Enumerator, Object, ObjectRepr};
use minijinja::{Value, context};
use serde::{Deserialize, Serialize};

use crate::metering::{ALL_LAUNCHES_LIMIT, Meter};
use crate::template::Scope;
use crate::{CommandTemplate, Group, Network, NodeGroup, Plan, PlanError, Store, Template};

/// The state of a cluster that changes during a run, and that its nodes' commands depend on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// True until the cluster has first been ready.
    pub founding: bool,
    pub members: BTreeSet<NodeId>,
    /// Each node's index in its group's `builds`, if that is not 0.
    pub builds: BTreeMap<NodeId, usize>,
}

/// How to start one node, with every placeholder filled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Launch {
    /// Empty if a new disk needs no preparing.
    pub init: Vec<String>,
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub files: BTreeMap<String, String>,
}

/// Renders the templates of one node. A command that the plan leaves out renders as an empty one.
pub struct Renderer<'a> {
    store: &'a Store,
    spec: Group,
    path: String,
    scope: Scope,
}

/// Nodes of one group, as a template sees them. Each is described only if it is used, since every node has such lists.
#[derive(Debug)]
struct NodeList {
    /// Each with its index in the group.
    nodes: Vec<(usize, NodeId)>,
    builds: Vec<String>,
    cluster: Arc<(Topology, Network)>,
    address_of: fn(NodeId) -> Ipv4Addr,
}

impl Object for NodeList {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Seq
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        Enumerator::Seq(self.nodes.len())
    }

    fn get_value(self: &Arc<Self>, place: &Value) -> Option<Value> {
        let (&(index, id), (topology, network)) = (self.nodes.get(place.as_usize()?)?, &*self.cluster);
        let if_any = |text: Option<&String>| text.map_or(Value::UNDEFINED, Value::from);
        Some(context! {
            name => id.to_string(),
            number => u32::from(id.0) + 1,
            index,
            address => (self.address_of)(id).to_string(),
            founding => topology.founding && topology.members.contains(&id),
            build => if_any(self.builds.get(topology.build_of(id))),
            region => if_any(network.region_of(id)),
            zone => if_any(network.zone_of(id)),
        })
    }
}

impl Topology {
    pub fn founding(store: &Store) -> Topology {
        Topology { founding: true, members: store.node_ids().collect(), builds: BTreeMap::new() }
    }

    pub fn founded(store: &Store) -> Topology {
        Topology { founding: false, ..Topology::founding(store) }
    }

    pub fn build_of(&self, node: NodeId) -> usize {
        self.builds.get(&node).copied().unwrap_or_default()
    }

    /// The members that clients are sent to.
    pub fn serving(&self, store: &Store) -> Vec<NodeId> {
        let groups = store.groups();
        let serves = |node: &NodeId| groups.iter().any(|group| group.serves && group.contains(*node));
        self.members.iter().copied().filter(serves).collect()
    }
}

impl Plan {
    pub fn renderer(
        &self,
        node: NodeId,
        topology: &Topology,
        address_of: fn(NodeId) -> Ipv4Addr,
    ) -> Renderer<'_> {
        let store = &self.store;
        // A node that is not a member is rendered as it will be once it has joined.
        let cluster = Arc::new((topology.clone(), self.network.clone()));
        let members = |group: &NodeGroup, wanted: &dyn Fn(NodeId) -> bool| {
            let is_listed =
                |&(_, id): &(usize, NodeId)| wanted(id) && (id == node || topology.members.contains(&id));
            let nodes = group.provisioned().enumerate().filter(is_listed).collect();
            Value::from_object(NodeList {
                nodes,
                builds: store.spec(group).builds,
                cluster: cluster.clone(),
                address_of,
            })
        };
        let own = store.group_of(node);
        let mut scope = Scope::of_node(
            &self.vars,
            context! {
                node => members(&own, &|id| id == node).get_item_by_index(0).ok(),
                nodes => members(&own, &|_| true),
                peers => members(&own, &|id| id != node),
                port => store.port,
                seed => self.seed,
            },
        );
        if !store.groups.is_empty() {
            let by_name = |group: NodeGroup| (group.name.clone(), members(&group, &|_| true));
            let groups: BTreeMap<_, _> = store.groups().into_iter().map(by_name).collect();
            scope = scope.with(context! { groups });
        }
        Renderer {
            store,
            spec: store.spec(&own).at_build(topology.build_of(node)),
            path: store.path_of(&own),
            scope,
        }
    }
}

impl Renderer<'_> {
    pub fn launch(&self) -> Result<Launch, PlanError> {
        let _meter = Meter::start();
        let launch = Launch {
            init: self.command("init", &self.spec.init, &self.scope)?,
            command: self.node_command()?,
            env: self.table("env", &self.store.env, &self.spec.env)?,
            files: self.table("files", &self.store.files, &self.spec.files)?,
        };
        // A controller holds every node's launch at once.
        let tables = launch.env.values().chain(launch.files.values());
        let bytes: usize = launch.init.iter().chain(&launch.command).chain(tables).map(String::len).sum();
        let share = ALL_LAUNCHES_LIMIT / self.store.provisioned().len().max(1);
        if bytes > share {
            let problem = format!(
                "a node's commands and files have {bytes} bytes, and its share of {} MiB is {share}; ship large files",
                ALL_LAUNCHES_LIMIT >> 20
            );
            return Err(PlanError::at(&self.path, problem));
        }
        Ok(launch)
    }

    pub fn readiness(&self) -> Result<Vec<String>, PlanError> {
        self.command_for_all("readiness", &self.spec.readiness, &self.scope)
    }

    pub fn setup(&self) -> Result<Vec<String>, PlanError> {
        match self.store.start_from {
            Some(_) => Ok(Vec::new()),
            None => self.command("setup", &self.spec.setup, &self.scope),
        }
    }

    pub fn repair(&self) -> Result<Vec<String>, PlanError> {
        self.command_for_all("repair", &self.spec.repair, &self.scope)
    }

    pub fn leads(&self) -> Result<Vec<String>, PlanError> {
        self.command_for_all("leads", &self.spec.leads, &self.scope)
    }

    pub fn action(&self, name: &str) -> Result<Vec<String>, PlanError> {
        let Some(action) = self.spec.actions.get(name) else { return Ok(Vec::new()) };
        self.command_for_all(&format!("actions.{name}.run"), &action.run, &self.scope)
    }

    /// `output` is what the action printed.
    pub fn action_probe(&self, name: &str, output: &str) -> Result<Vec<String>, PlanError> {
        let Some(action) = self.spec.actions.get(name) else { return Ok(Vec::new()) };
        self.command_for_all(
            &format!("actions.{name}.probe"),
            &action.probe,
            &self.scope.with(context! { output }),
        )
    }

    /// A check belongs to the store, and to no group.
    pub(crate) fn check(mut self, name: &str) -> Result<Vec<String>, PlanError> {
        self.path = "store".into();
        let Some(check) = self.store.checks.get(name) else { return Ok(Vec::new()) };
        self.command(&format!("checks.{name}.run"), &check.run, &self.scope)
    }

    /// As in Kubernetes: `command` replaces both the image's entry point and its arguments, and `args` only the latter.
    fn node_command(&self) -> Result<Vec<String>, PlanError> {
        let command = self.command("command", &self.spec.command, &self.scope)?;
        let args = self.command("args", &self.spec.args, &self.scope)?;
        Ok(match self.store.pin_of(&self.spec).filter(|_| command.is_empty()).cloned() {
            Some(image) if self.spec.args.is_empty() => [image.entrypoint, image.cmd].concat(),
            Some(image) => [image.entrypoint, args].concat(),
            None => [command, args].concat(),
        })
    }

    /// Whether `command` is empty for this node, both with and without an action's `output`.
    pub(crate) fn gives_nothing(&self, command: &CommandTemplate) -> bool {
        ["1", ""].iter().all(|output| {
            self.command("", command, &self.scope.with(context! { output })).is_ok_and(|it| it.is_empty())
        })
    }

    /// A command that the rules take every node of the group to have, if the plan has it.
    fn command_for_all(
        &self,
        field: &str,
        command: &CommandTemplate,
        scope: &Scope,
    ) -> Result<Vec<String>, PlanError> {
        let rendered = self.command(field, command, scope)?;
        if rendered.is_empty() && !command.is_empty() {
            let problem =
                "this gives a command only in some cases; give one for every node at all times, or for none";
            return Err(PlanError::at(format!("{}.{field}", self.path), problem));
        }
        Ok(rendered)
    }

    fn command(
        &self,
        field: &str,
        command: &CommandTemplate,
        scope: &Scope,
    ) -> Result<Vec<String>, PlanError> {
        let _meter = Meter::start();
        command.render(scope, &format!("{}.{field}", self.path))
    }

    /// The group's `own` entries replace those of the same name that all groups have in `common`.
    fn table(
        &self,
        field: &str,
        common: &BTreeMap<String, Template>,
        own: &BTreeMap<String, Template>,
    ) -> Result<BTreeMap<String, String>, PlanError> {
        let mut table = BTreeMap::new();
        for (path, templates) in [("store", common), (self.path.as_str(), own)] {
            for (name, template) in templates {
                let plan_error = |problem| PlanError::at(format!("{path}.{field}.{name}"), problem);
                table.insert(name.clone(), self.scope.render(template.source()).map_err(plan_error)?);
            }
        }
        Ok(table)
    }
}
