//! Validation of a plan's regions, zones and links, and their names in scripts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::NodeId;

use crate::rules::{Checked, require};
use crate::{FaultKind, Names, Occurrence, Plan, PlanError, Target};

/// Each direction of a link is one of the 256 rules that a machine takes, and faults need the rest.
const MAX_LINKS: usize = 64;
const MAX_LOCATIONS: usize = 64;
const LONGEST_DELAY: Duration = Duration::from_millis(500);

pub(crate) fn check(plan: &Plan) -> Checked {
    if !plan.network.is_empty() {
        locations(plan)?;
        links(plan)?;
    }
    targets(plan)
}

fn locations(plan: &Plan) -> Checked {
    let (mut names, mut placed) = (BTreeSet::new(), BTreeMap::new());
    let mut claim = |name: &String, field: &str| {
        let is_a_word =
            name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it)) && !name.is_empty();
        let is_taken = [Names::ALL, Names::REST].contains(&name.as_str()) || NodeId::named(name).is_some();
        let is_new = names.insert(name.clone());
        require!(
            is_a_word && !is_taken && is_new,
            field,
            "give each region and zone a name of its own, like \"eu-west\""
        );
        require!(names.len() <= MAX_LOCATIONS, field, "give at most {MAX_LOCATIONS} regions and zones");
        Ok(())
    };
    for (name, region) in &plan.network.regions {
        let field = format!("network.regions.{name}");
        claim(name, &field)?;
        require!(
            region.nodes.is_some() == region.zones.is_empty(),
            field,
            "give a region either `nodes` or `zones`"
        );
        let whole = region.nodes.iter().map(|nodes| (None, format!("{field}.nodes"), nodes));
        let zones =
            region.zones.iter().map(|(zone, nodes)| (Some(zone), format!("{field}.zones.{zone}"), nodes));
        for (zone, field, nodes) in whole.chain(zones) {
            zone.map_or(Ok(()), |zone| claim(zone, &field))?;
            for &node in &nodes.0 {
                let count = plan.store.provisioned().len();
                require!(usize::from(node.0) < count, &field, "there is no {node}; name n1 to n{count}");
                if let Some(other) = placed.insert(node, zone.unwrap_or(name)) {
                    return Err(PlanError::at(
                        field,
                        format!("{node} is in {other} too; put it in one place"),
                    ));
                }
            }
            let has_member = nodes.0.first().is_some_and(|node| node.0 < plan.store.nodes);
            require!(has_member, field, "name at least one node that is not a spare");
        }
    }
    match plan.store.provisioned().find(|node| !placed.contains_key(node)) {
        Some(node) => {
            Err(PlanError::at("network.regions", format!("{node} is in no region; put every node in one")))
        }
        None => Ok(()),
    }
}

fn links(plan: &Plan) -> Checked {
    let (network, regions) = (&plan.network, &plan.network.regions);
    for (name, quality) in
        [("between_regions", network.between_regions), ("between_zones", network.between_zones)]
    {
        let delay = quality.unwrap_or_default().delay;
        require!(
            delay <= LONGEST_DELAY,
            format!("network.{name}.delay"),
            "give at most {LONGEST_DELAY:?}, one way"
        );
    }
    for (index, link) in network.links.iter().enumerate() {
        let (field, [one, other]) = (format!("network.links.{index}"), &link.between);
        let are_peers = regions.contains_key(one) && regions.contains_key(other)
            || regions.values().any(|it| it.zones.contains_key(one) && it.zones.contains_key(other));
        require!(
            are_peers && one != other,
            field + ".between",
            "name two regions, or two zones of one region"
        );
        let is_repeated = network.links[..index].iter().any(|earlier| earlier.joins(one, other));
        require!(
            !is_repeated,
            field,
            "an earlier link joins {one} and {other} in both directions; remove this one"
        );
        require!(link.delay <= LONGEST_DELAY, field + ".delay", "give at most {LONGEST_DELAY:?}, one way");
    }
    for (one, other) in regions.keys().flat_map(|one| regions.keys().map(move |other| (one, other))) {
        require!(
            one == other || network.between_regions.or(network.listed_link(one, other)).is_some(),
            "network.links",
            "nothing joins {one} and {other}; add a link, or give `between_regions`"
        );
    }
    let count = network.directed_links().len() / 2;
    require!(
        count <= MAX_LINKS,
        "network.regions",
        "these have {count} links, and the limit is {MAX_LINKS}; give fewer"
    );
    Ok(())
}

fn targets(plan: &Plan) -> Checked {
    for &kind in plan.faults.tune.keys() {
        let field = format!("faults.tune.{kind}.targets");
        for &target in plan.faults.named_targets(kind).iter().filter(|target| target.is_location()) {
            require!(
                !plan.network.locations(target).is_empty(),
                field,
                "no {target} is declared; add one under [network]"
            );
            require!(
                kind != FaultKind::Action,
                field,
                "an action can't fall on a {target}; remove that target"
            );
            require!(
                !plan.faults.kinds.contains(&kind) || !plan.locations_for(kind, target).is_empty(),
                field,
                "the store tolerates a {kind} on {} nodes at once, and every {target} has more; remove that target",
                plan.store.max_victims(kind)
            );
        }
    }
    Ok(())
}

impl Plan {
    /// The members of each region or zone, as `target` says, that one fault of this `kind` may take whole.
    pub fn locations_for(&self, kind: FaultKind, target: Target) -> Vec<(&String, BTreeSet<NodeId>)> {
        let mut locations = self.network.locations(target);
        locations.iter_mut().for_each(|(_, nodes)| nodes.retain(|node| node.0 < self.store.nodes));
        locations.retain(|(_, nodes)| nodes.len() <= self.store.max_victims(kind).into());
        locations
    }

    /// Replaces the name of a region or a zone with those of its members, in every script.
    pub(crate) fn expand_locations(&mut self) -> Checked {
        let locations =
            [Target::Region, Target::Zone].map(|target| self.locations_for(FaultKind::Kill, target));
        let members =
            BTreeMap::from_iter(locations.concat().into_iter().map(|(name, nodes)| (name.clone(), nodes)));
        for (index, script) in self.faults.scripts.iter_mut().enumerate() {
            let location = |name: &String| members.get(name).filter(|_| !script.roles.contains_key(name));
            let of_events = script.events.values().filter_map(|event| event.on.nodes());
            let names = script.steps.iter().flat_map(|step| step.fault.groups()).chain(of_events);
            let mut located = names.flat_map(|names| &names.0).filter_map(location).flatten();
            let candidates = script.candidates(&self.store);
            require!(
                !located.any(|node| candidates.contains(node)),
                format!("faults.scripts.{index}.roles"),
                "a role might be bound within the region or zone that this script names; use only one or the other"
            );
            let names_of = |name: &String| match location(name) {
                Some(nodes) => nodes.iter().map(NodeId::to_string).collect(),
                None => vec![name.clone()],
            };
            let expand = |names: &Names| Names(names.0.iter().flat_map(names_of).collect());
            script.steps.iter_mut().for_each(|step| step.fault = step.fault.map(expand));
            for event in script.events.values_mut() {
                if let Occurrence::LeaderAmong(names)
                | Occurrence::LeaderOutside(names)
                | Occurrence::Node { nodes: names, .. } = &mut event.on
                {
                    *names = expand(names);
                }
            }
        }
        Ok(())
    }
}
