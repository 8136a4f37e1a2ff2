use rpc::{Address, Identity};

use super::*;
use crate::Drain;

const GIB: u64 = 1 << 30;

/// Healthy machines of the build `old`, named `m0` and so on.
pub fn fleet(size: usize) -> Vec<Member> {
    let agent =
        Address { socket: ([127, 0, 0, 1], 1).into(), owner: Identity::Agent, service: "agent".into() };
    let health = Health {
        abilities: ["nodes", "power-loss"].map(|name| (name.to_owned(), Ok(()))).into(),
        disk_bytes: 10 * GIB,
        free_disk_bytes: 5 * GIB,
        ..Health::default()
    };
    let member = |number| {
        let (name, agent) = (format!("m{number}").parse().unwrap(), agent.clone());
        let machine =
            Machine { name, agent, incarnation: 0, build: "old".into(), cores: 1, memory_bytes: GIB };
        Member { machine, health: Some(health.clone()), drain: None }
    };
    (0..size).map(member).collect()
}

fn claim(run: &str, wanted: usize) -> Claim {
    let needs = Needs { build: Some("old".into()), abilities: ["nodes".into()].into(), ..Needs::default() };
    Claim::waiting("red".parse().unwrap(), run.parse().unwrap(), wanted, needs)
}

fn health(member: &mut Member) -> &mut Health {
    member.health.as_mut().unwrap()
}

fn fail(member: &mut Member, check: &str) {
    health(member).problems.insert(check.into(), "seen".into());
}

/// The names that the last of the claims gets, or why it waits.
fn last_gets(members: &[Member], claims: &[Claim]) -> String {
    match Schedule::new(members, claims).choose(claims.last().unwrap()) {
        Ok(machines) => machines.iter().map(|one| one.name.as_str()).collect::<Vec<_>>().join(" "),
        Err(queue) => queue.to_string(),
    }
}

#[test]
fn a_run_gets_no_machine_that_is_out_of_service() {
    let mut members = fleet(8);
    fail(&mut members[0], "disk");
    fail(&mut members[1], "network");
    health(&mut members[1]).recovering = true;
    members[2].drain = Some(Drain::default());
    members[3].health = None;
    members[4].machine.build = "new".into();
    health(&mut members[5]).free_disk_bytes = GIB;
    let mut run = claim("a", 2);
    run.needs.disk_bytes = 2 * GIB;
    assert_eq!(last_gets(&members, &[run]), "m6 m7");
}

#[test]
fn a_machine_that_lacks_an_ability_serves_only_the_runs_that_do_not_need_it() {
    let mut members = fleet(2);
    health(&mut members[0]).abilities.insert("power-loss".into(), Err("no mkfs.ext4".into()));
    let mut run = claim("a", 1);
    assert_eq!(last_gets(&members, &[run.clone()]), "m0");
    run.needs.abilities.insert("power-loss".into());
    assert_eq!(last_gets(&members, &[run]), "m1");
}

#[test]
fn runs_of_different_builds_do_not_wait_for_each_other() {
    let mut members = fleet(4);
    members[2..].iter_mut().for_each(|member| member.machine.build = "new".into());
    let running = Claim { machines: vec!["m0".parse().unwrap()], ..claim("running", 1) };
    let (old, mut new) = (claim("old", 2), claim("new", 2));
    new.needs.build = Some("new".into());
    assert_eq!(last_gets(&members, &[running.clone(), old.clone(), new]), "m2 m3");
    assert_eq!(
        last_gets(&members, &[running, old, claim("small", 1)]),
        "waiting for 1 machines: number 2 in the queue, 1 of 2 are free"
    );
}

#[test]
fn when_many_machines_fail_together_a_run_is_told_and_holds_nobody_up() {
    let mut members = fleet(6);
    members[..3].iter_mut().for_each(|member| fail(member, "network"));
    fail(&mut members[3], "disk");
    assert_eq!(
        last_gets(&members, &[claim("large", 3)]),
        "waiting for 3 machines: only 2 can serve this run, because 3 of 6 fail the network check (m0: seen), \
         and 1 of 6 fail the disk check (m3: seen)"
    );
    assert_eq!(last_gets(&members, &[claim("large", 3), claim("small", 2)]), "m4 m5");
}

#[test]
fn a_run_avoids_a_machine_unless_it_has_no_other_and_keeps_no_other_run_from_it() {
    let (members, mut run) = (fleet(3), claim("a", 2));
    run.needs.avoid.insert("m0".parse().unwrap());
    assert_eq!(last_gets(&members, &[run.clone()]), "m1 m2");
    assert_eq!(last_gets(&members, &[run.clone(), claim("b", 1)]), "m0");
    assert_eq!(last_gets(&members[..2], &[run]), "m0 m1");
}

#[test]
fn a_run_is_refused_only_if_no_repair_could_help() {
    let (mut members, mut needs) = (fleet(3), claim("a", 3).needs);
    members.iter_mut().for_each(|member| fail(member, "disk"));
    assert_eq!(needs.check_possible(3, &members), Ok(()));
    assert!(needs.check_possible(4, &members).unwrap_err().contains("the fleet has only 3"));
    members[1].machine.build = "new".into();
    assert!(needs.check_possible(3, &members).unwrap_err().contains("m1 has new"));
    needs.disk_bytes = 11 * GIB;
    assert!(needs.check_possible(1, &members).unwrap_err().contains("only 0 have a disk of that size"));
}
