//! Refuses a plan whose disk, or whose `kinds = "all"`, the machines can't provide.
//!
//! A machine never narrows `"all"`. If it did, a runner that lost `/dev/fuse` would stop testing power loss, and stay
//! green. The plan must leave the kinds out by name, and the refusal gives the line that does so.

use std::collections::BTreeMap;

use coordination::Member;
use plan::{FaultKind, Plan, Requirement};
use sandbox::Ability;

/// Why the machines lack an ability, if they do.
type Lacks<'a> = &'a dyn Fn(Ability) -> Option<String>;

pub(crate) fn ability_for(plan: &Plan, kind: FaultKind) -> Ability {
    match kind.requirement() {
        Requirement::Nothing => Ability::Nodes,
        Requirement::Firewall => Ability::Partition,
        Requirement::Relay => Ability::Delay,
        Requirement::SocketAbort => Ability::Reset,
        Requirement::ClockShim => Ability::Clock,
        Requirement::VolatileDisk if plan.persistence() == Some(plan::Persistence::Ext4) => {
            Ability::PowerLoss
        }
        Requirement::VolatileDisk | Requirement::FuseDisk => Ability::Fuse,
    }
}

/// What the plan needs of its nodes' machines whatever its faults, each with the field that asks for it.
pub(crate) fn standing_needs(plan: &Plan) -> impl Iterator<Item = (Ability, &'static str)> {
    (!plan.network.directed_links().is_empty()).then_some((Ability::Delay, "network")).into_iter()
}

/// The error follows the name of the machine.
pub(crate) fn require_abilities(plan: &Plan, lack_of: Lacks) -> Result<(), String> {
    if let Some(disk) = plan.store.persistence
        && let Some(why) = lack_of(ability_for(plan, FaultKind::PowerLoss))
    {
        return Err(format!(
            "can't provide the \"{disk}\" disk: {why}. Or remove store.persistence from the plan"
        ));
    }
    for (ability, field) in standing_needs(plan) {
        if let Some(why) = lack_of(ability) {
            return Err(format!("can't provide the plan's `{field}`: {why}. Or remove that from the plan"));
        }
    }
    require_all_kinds(plan, lack_of)
}

/// Refuses at once a run that would wait in vain for `wanted` machines that can inject all kinds.
pub(crate) fn require_all_kinds_of_fleet(
    plan: &Plan,
    wanted: usize,
    members: &[Member],
) -> Result<(), String> {
    let lack_of = |ability: Ability| {
        let healths = members.iter().filter_map(|member| member.health.as_ref());
        let lacks: Vec<_> =
            healths.filter_map(|health| health.abilities.get(&ability.to_string())?.clone().err()).collect();
        let able = members.len() - lacks.len();
        let why = lacks.first().filter(|_| able < wanted)?;
        Some(format!("the plan needs {wanted} machines, and only {able} have the {ability} ability ({why})"))
    };
    require_all_kinds(plan, &lack_of).map_err(|why| format!("the fleet {why}"))
}

fn require_all_kinds(plan: &Plan, lack_of: Lacks) -> Result<(), String> {
    // Once the kinds that need FUSE are left out, power loss may do with another disk.
    let mut fitted = plan.clone();
    fitted.faults.kinds.leave_out(|kind| lack_of(Ability::Fuse).filter(|_| kind.needs_fuse()));
    let has_other_disk = fitted.either_disk_will_do() && lack_of(Ability::PowerLoss).is_none();
    let is_lacking = |kind| kind != FaultKind::PowerLoss || !has_other_disk;
    fitted.faults.kinds.leave_out(|kind| lack_of(ability_for(plan, kind)).filter(|_| is_lacking(kind)));

    let (mut lacking, mut exceptions) = (BTreeMap::<&str, Vec<&str>>::new(), Vec::new());
    for (kind, why) in fitted.faults.kinds.left_out() {
        if plan.faults.kinds.contains(&kind) {
            lacking.entry(why).or_default().push(kind.name());
            exceptions.push(format!("{kind} = \"the machines can't inject it\""));
        } else if plan.store.objection_to(kind).is_none() {
            exceptions.push(format!("{kind} = {}", serde_json::json!(why)));
        }
    }
    if lacking.is_empty() {
        return Ok(());
    }
    let lacking: String =
        lacking.iter().map(|(why, kinds)| format!("\n  {}: {why}", kinds.join(", "))).collect();
    Err(format!(
        "can't inject every kind of fault in \"all\".{lacking}\n\
         To test without them, put this line under [faults], in place of `kinds`:\n\
         kinds = {{ all_except = {{ {} }} }}",
        exceptions.join(", ")
    ))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use coordination::{Health, Machine};

    use super::*;

    fn plan(faults: &str) -> Plan {
        let store = "store = { nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }";
        Plan::parse(&format!("{store}\n[faults]\n{faults}"), Path::new("p.toml"), &Default::default())
            .unwrap()
    }

    #[test]
    fn the_line_in_a_refusal_is_accepted_and_keeps_the_plans_own_exceptions() {
        let no_fuse =
            |ability| [Ability::Fuse, Ability::PowerLoss].contains(&ability).then(|| "no root".into());
        let refusal =
            require_abilities(&plan("kinds.all_except.pause = 'too \"slow\"'"), &no_fuse).unwrap_err();
        let narrowed = plan(refusal.lines().last().unwrap());
        assert_eq!(require_abilities(&narrowed, &no_fuse), Ok(()));
        let kinds = &narrowed.faults.kinds;
        assert!(kinds.left_out().any(|left_out| left_out == (FaultKind::Pause, "too \"slow\"")));
        assert!(!kinds.contains(&FaultKind::PowerLoss) && kinds.contains(&FaultKind::Delay));
    }

    #[test]
    fn a_fleet_is_refused_all_kinds_if_too_few_machines_can_inject_them() {
        let member = |fuse: Result<(), String>| {
            let (socket, service) = (([127, 0, 0, 1], 1).into(), "agent".into());
            let agent = rpc::Address { socket, owner: rpc::Identity::Agent, service };
            let (name, build) = ("m".parse().unwrap(), String::new());
            let abilities = [(Ability::Fuse.to_string(), fuse)].into();
            Member {
                machine: Machine { name, agent, incarnation: 0, build, cores: 1, memory_bytes: 0 },
                health: Some(Health { abilities, ..Health::default() }),
                drain: None,
            }
        };
        let members = [Ok(()), Err("no /dev/fuse".into()), Ok(())].map(member);
        let all = plan("kinds = 'all'");
        assert_eq!(require_all_kinds_of_fleet(&all, 2, &members), Ok(()));
        let refusal = require_all_kinds_of_fleet(&all, 3, &members).unwrap_err();
        assert!(refusal.contains("only 2") && refusal.contains("no /dev/fuse"), "{refusal}");
        assert_eq!(require_all_kinds_of_fleet(&plan(refusal.lines().last().unwrap()), 3, &members), Ok(()));
    }
}
