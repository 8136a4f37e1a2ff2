//! Validation of a store's groups, lifecycle and actions, beyond what types can check.

use std::net::Ipv4Addr;
use std::path::{Component, Path};

use history::GroupModel;

use crate::action::{ADD_MEMBER, BACKUP, REMOVE_MEMBER, RESTORE};
use crate::rules::{Checked, MAX_NODES, require};
use crate::{
    ActionKind, Adapter, Group, MAX_BUILD_IMAGES, NodeGroup, Plan, PlanError, Renderer, Store, Tolerance,
    Topology,
};

/// With fewer nodes, no quorum would be left to confirm that a member was added.
const MIN_NODES_FOR_MEMBERSHIP: u16 = 3;

pub(crate) fn check(plan: &Plan) -> Checked {
    let store = &plan.store;
    let is_in_range = store.nodes > 0 && store.provisioned().len() <= MAX_NODES.into();
    require!(is_in_range, "store.nodes", "give from 1 to {MAX_NODES} nodes");
    if !store.groups.is_empty() {
        only_in_groups(store)?;
        require!(!plan.vars.contains_key("groups"), "vars.groups", "`groups` is built in; rename this");
    }
    file_names("store", store.files.keys())?;
    let groups = store.groups();
    require!(groups.iter().any(|group| group.serves), "store.groups", "let at least one group serve clients");
    for (index, group) in groups.iter().enumerate() {
        let (spec, path) = (store.spec(group), store.path_of(group));
        shape(store, group, &spec, &path)?;
        image(&spec, &path)?;
        start_order(store, &groups[..index], &spec, &path)?;
        actions(store, &spec, &path)?;
        file_names(&path, spec.files.keys())?;
        templates(plan, group, &spec, &path)?;
        restore(plan, &spec, &path)?;
        repair(group, &spec, &path)?;
    }
    crate::saved_disks::validate(plan)
}

fn only_in_groups(store: &Store) -> Checked {
    let given = [
        ("nodes", store.nodes != store.members_in_groups()),
        ("command", !store.command.is_empty()),
        ("args", !store.args.is_empty()),
        ("image", store.image.is_some()),
        ("volumes", !store.volumes.is_empty()),
        ("init", !store.init.is_empty()),
        ("repair", !store.repair.is_empty()),
        ("build_images", !store.build_images.is_empty()),
        ("readiness", !store.readiness.is_empty()),
        ("setup", !store.setup.is_empty()),
        ("spares", store.spares > 0),
        ("builds", !store.builds.is_empty()),
        ("actions", !store.actions.is_empty()),
    ];
    for (field, is_given) in given {
        require!(!is_given, format!("store.{field}"), "this store has groups; move this into one of them");
    }
    Ok(())
}

fn shape(store: &Store, group: &NodeGroup, spec: &Group, path: &str) -> Checked {
    require!(spec.nodes > 0, format!("{path}.nodes"), "give at least 1 node");
    let is_a_word = spec.name.starts_with(|first: char| first.is_ascii_alphabetic())
        && spec.name.chars().all(|each| each.is_ascii_alphanumeric() || each == '_');
    let is_unique = store.groups.iter().filter(|other| other.name == spec.name).count() <= 1;
    require!(
        is_a_word && is_unique,
        format!("{path}.name"),
        "give each group a name of its own, like \"brokers\""
    );
    let Tolerance { damaged_disks, repairs, .. } = group.tolerates;
    require!(
        spec.tolerates.is_none_or(|own| own == Tolerance { damaged_disks, repairs, ..Tolerance::default() }),
        format!("{path}.tolerates"),
        "a group has only its own `damaged_disks` and `repairs`; give the rest under [store.tolerates]"
    );
    let owner = if spec.tolerates.is_some() { path } else { "store" };
    require!(
        group.tolerates.damaged_disks < spec.nodes,
        format!("{owner}.tolerates.damaged_disks"),
        "no store survives the loss of every disk; give fewer than its {} nodes",
        spec.nodes
    );
    Ok(())
}

fn image(spec: &Group, path: &str) -> Checked {
    let (has_image, volumes) = (spec.image.is_some(), format!("{path}.volumes"));
    require!(
        has_image || spec.args.is_empty(),
        format!("{path}.args"),
        "give an `image`, or move these to `command`"
    );
    require!(has_image || spec.volumes.is_empty(), volumes, "only an `image` has volumes; write under /data");
    require!(spec.volumes.iter().all(|volume| volume.starts_with('/')), volumes, "give absolute paths");
    for build in spec.build_images.keys() {
        let field = format!("{path}.build_images.{build}");
        require!(spec.builds.contains(build), field, "no build has this name; add it to `builds`");
        require!(has_image, field, "give the other builds an `image` too");
        require!(spec.builds.len() <= MAX_BUILD_IMAGES, field, "give at most {MAX_BUILD_IMAGES} `builds`");
    }
    Ok(())
}

fn start_order(store: &Store, earlier: &[NodeGroup], spec: &Group, path: &str) -> Checked {
    for name in &spec.after {
        let field = format!("{path}.after");
        let Some(awaited) = earlier.iter().find(|group| group.name == *name) else {
            return Err(PlanError::at(
                field,
                format!("no group above this one is named \"{name}\"; move it up"),
            ));
        };
        require!(
            !store.spec(awaited).readiness.is_empty(),
            field,
            "give \"{name}\" a `readiness` to wait for"
        );
    }
    require!(
        spec.setup.is_empty() || !spec.readiness.is_empty(),
        format!("{path}.setup"),
        "this runs once the nodes are ready; give a `readiness` that says when they are"
    );
    Ok(())
}

fn actions(store: &Store, spec: &Group, path: &str) -> Checked {
    for (name, commands) in &spec.actions {
        let (field, kind) = (format!("{path}.actions.{name}"), ActionKind::of(name));
        let has_commands = !commands.run.is_empty();
        if kind == ActionKind::Restore {
            continue;
        }
        let is_tested_by_restore = name == BACKUP && store.has_restore();
        require!(
            has_commands != commands.probe.is_empty() || has_commands && is_tested_by_restore,
            field,
            "give both `run` and `probe`, or neither"
        );
        require!(
            commands.inside || !is_tested_by_restore,
            field,
            "a restore finds only what a command inside a node left in /shared; add `inside = true`"
        );
        require!(
            !commands.inside || has_commands && kind == ActionKind::Command,
            format!("{field}.inside"),
            "only an action with commands of its own, and which changes no member, can run inside a node; remove this"
        );
        if kind.is_rolling() {
            require!(!has_commands, field, "Faultline carries this out itself; write `{name} = {{}}`");
            let has_builds = kind == ActionKind::Restart || spec.builds.len() > 1;
            require!(has_builds, field, "give two `builds`, and use {{{{ node.build }}}} in the command");
            continue;
        }
        require!(
            kind != ActionKind::ReplaceMember,
            field,
            "this follows from {ADD_MEMBER} and {REMOVE_MEMBER}; remove it"
        );
        let is_built_in = store.adapter.actions().contains(&name.as_str())
            || store.adapter.actions_on_request().contains(&name.as_str())
            || kind.changes_membership() && store.adapter.can_change_membership();
        let adapter_can = spec.serves && (is_built_in || matches!(store.adapter, Adapter::Program { .. }));
        require!(has_commands || adapter_can, field, "the adapter can't do this; give `run` and `probe`");
        if kind.changes_membership() {
            let has_both = [ADD_MEMBER, REMOVE_MEMBER].iter().all(|name| spec.actions.contains_key(*name));
            require!(
                has_both,
                field,
                "one heals the other, so declare both {ADD_MEMBER} and {REMOVE_MEMBER}"
            );
            require!(
                spec.nodes >= MIN_NODES_FOR_MEMBERSHIP,
                field,
                "give at least {MIN_NODES_FOR_MEMBERSHIP} nodes"
            );
        }
    }
    let can_add = spec.spares == 0 || spec.actions.contains_key(ADD_MEMBER);
    require!(
        can_add,
        format!("{path}.spares"),
        "declare the action {ADD_MEMBER}, or no spare would ever run"
    );
    Ok(())
}

fn restore(plan: &Plan, spec: &Group, path: &str) -> Checked {
    if !plan.store.has_restore() {
        return Ok(());
    }
    let field = format!("{path}.actions.{RESTORE}");
    require!(
        spec.actions
            .get(RESTORE)
            .is_some_and(|commands| !commands.run.is_empty() && commands.probe.is_empty()),
        field,
        "a restore wipes every node; give each group the `run` that fills an empty disk, and no `probe`"
    );
    require!(
        plan.store.action_names().contains(BACKUP),
        field,
        "there is nothing to restore; declare the action {BACKUP}"
    );
    require!(
        matches!(plan.workload.model.group(), Some(GroupModel::Eventual(it)) if it.max_staleness.is_some()),
        field,
        "only one model knows what a restore may lose; set workload.model = {{ name = \"eventual\", max_staleness = \"0s\" }}"
    );
    Ok(())
}

fn repair(group: &NodeGroup, spec: &Group, path: &str) -> Checked {
    require!(
        spec.repair.is_empty() || group.tolerates.damaged_disks > 0,
        format!("{path}.repair"),
        "no disk is ever damaged, so this would never run; set `damaged_disks` under [store.tolerates]"
    );
    Ok(())
}

fn file_names<'a>(path: &str, names: impl Iterator<Item = &'a String>) -> Checked {
    for name in names {
        let inside = ["/data/", "/config/"].iter().find_map(|root| name.strip_prefix(root)).unwrap_or(name);
        let plain = Path::new(inside).components().all(|part| matches!(part, Component::Normal(_)));
        let field = format!("{path}.files.{name}");
        require!(plain && !inside.is_empty(), field, "give a name like \"a.conf\", or a path under /data");
    }
    Ok(())
}

/// Renders every template, so that none fails in the middle of a run.
fn templates(plan: &Plan, group: &NodeGroup, spec: &Group, path: &str) -> Checked {
    let (founding, founded) = (Topology::founding(&plan.store), Topology::founded(&plan.store));
    for node in group.provisioned() {
        let render = |topology: &Topology| plan.renderer(node, topology, |_| Ipv4Addr::LOCALHOST);
        let (first, later) = (render(&founding), render(&founded));
        let has_command = !first.launch()?.command.is_empty() && !later.launch()?.command.is_empty();
        require!(
            has_command || spec.image.is_some(),
            format!("{path}.command"),
            "give the program that runs a node"
        );
        first.readiness().and(first.setup())?;
        later_commands(&later, spec)?;
        for build in 1..spec.builds.len() {
            let upgraded = render(&Topology { builds: [(node, build)].into(), ..founded.clone() });
            later_commands(&upgraded, spec)?;
            let (upgraded, original) = (upgraded.launch()?, later.launch()?);
            require!(
                (upgraded.command, upgraded.env, upgraded.files)
                    != (original.command, original.env, original.files)
                    || !spec.build_images.is_empty(),
                format!("{path}.builds"),
                "an upgrade would change nothing; use {{{{ node.build }}}} in `command`, `env` or `files`"
            );
        }
    }
    Ok(())
}

/// Renders the commands that may run once the cluster has been founded.
fn later_commands(renderer: &Renderer, spec: &Group) -> Checked {
    renderer.readiness().and(renderer.leads()).and(renderer.repair())?;
    spec.actions
        .keys()
        .try_for_each(|name| renderer.action(name).and(renderer.action_probe(name, "1")).map(drop))
}
