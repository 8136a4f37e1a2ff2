use std::path::Path;

use plan::Overrides;

use super::*;

/// The store has 10 s to serve. With no rate, a silence of one timeout may be its doing.
fn plan(workload: &str) -> Plan {
    let store = "nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore', ready.heal = '10s'";
    let text = format!("store = {{ {store} }}\n[workload]\nrate = 0\n{workload}");
    Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap()
}

fn at(second: u64) -> Time {
    Time(0) + Duration::from_secs(second)
}

fn span(from: u64, until: u64) -> Interval {
    Interval { from: at(from), until: at(until) }
}

fn hearing(report: impl IntoIterator<Item = DriverReport>) -> Traffic {
    let traffic = Traffic::default();
    report.into_iter().for_each(|report| drop(traffic.note_report(report, Time(0))));
    traffic
}

fn read(second: u64) -> DriverReport {
    DriverReport { reads: vec![at(second)], ..DriverReport::default() }
}

fn write(second: u64) -> DriverReport {
    DriverReport { writes: vec![at(second)], ..DriverReport::default() }
}

fn sent(from: u64, until: u64) -> DriverReport {
    DriverReport { stretches: vec![span(from, until)], ..DriverReport::default() }
}

/// The second at which a wait that began at 100 is given up.
fn overdue_at(timeout: &str, report: impl IntoIterator<Item = DriverReport>) -> u64 {
    let (plan, traffic) = (plan(&format!("timeout = '{timeout}'")), hearing(report));
    (100..1000)
        .find(|now| traffic.has_been_sending_for(plan.store.ready.heal, &plan, span(100, *now)))
        .unwrap()
}

#[test]
fn service_is_a_write_and_a_read_from_any_drivers_in_any_order() {
    let is_served = |report: Vec<DriverReport>| hearing(report).has_served(&plan(""), at(5));
    assert!(is_served(vec![read(6), write(7), read(1), write(1), DriverReport::default()]));
    assert!(!is_served(vec![read(6), write(4)]));
    assert!(!is_served(vec![read(4), write(6)]));
    assert!(!is_served(vec![write(6)]));
    assert!(!is_served(vec![read(5), write(5)]), "in the record these may be just before it");
}

#[test]
fn no_read_is_asked_of_a_plan_that_has_none() {
    assert!(hearing([write(6)]).has_served(&plan("mix = { write = 1 }"), at(5)));
}

#[test]
fn a_store_that_refuses_or_hangs_has_just_its_limit() {
    assert_eq!(overdue_at("1s", [sent(0, 1000)]), 110);
    assert_eq!(overdue_at("2s", (0..500).map(|turn| sent(2 * turn, 2 * turn))), 110);
    assert_eq!(overdue_at("30s", [sent(0, 100)]), 110);
}

#[test]
fn a_stall_of_the_drivers_is_added_to_the_limit_but_not_for_ever() {
    assert_eq!(overdue_at("1s", [sent(0, 103), sent(109, 1000)]), 115);
    assert_eq!(overdue_at("1s", [sent(0, 90), sent(121, 1000)]), 130);
    assert_eq!(overdue_at("1s", []), 140);
}

#[test]
fn time_of_which_no_service_could_be_reported_is_not_held_against_the_store() {
    let (plan, traffic) = (plan(""), hearing([DriverReport { as_of: Some(at(105)), ..sent(0, 1000) }]));
    assert!(!traffic.has_been_sending_for(plan.store.ready.heal, &plan, span(100, 139)));
}

#[test]
fn every_node_and_every_key_must_be_served() {
    let report = |n2: u64, unserved_since: u64| DriverReport {
        nodes: vec![(NodeId(0), Some(at(9))), (NodeId(1), None), (NodeId(1), Some(at(n2)))],
        unserved_keys: vec![(8, at(9)), (7, at(unserved_since))],
        ..DriverReport::default()
    };
    let unserved = |workload, report| {
        hearing([read(9), write(9), report, DriverReport::default()])
            .unserved(&plan(workload), at(5), Some(at(5)))
            .map(|it| it.0)
    };
    assert_eq!(unserved("", report(6, 6)), None);
    assert_eq!(unserved("", report(4, 6)), Some(Unserved::Nodes([NodeId(1)].into())));
    assert_eq!(unserved("leader_share = 1.0", report(4, 6)), None);
    assert_eq!(unserved("", report(6, 4)), Some(Unserved::Key(7)));
}

#[test]
fn a_write_is_asked_for_once_the_store_has_answered_only_reads() {
    let wanted = |reports: Vec<DriverReport>| {
        let traffic = hearing(reports);
        traffic.want(at(5));
        traffic.take_wanted(&plan(""))
    };
    assert_eq!(wanted(vec![read(6), write(4)]), [Obligation::Writes]);
    assert_eq!(wanted(vec![read(4), write(4)]), []);
    assert_eq!(wanted(vec![read(6), write(6)]), []);
}

#[test]
fn a_class_or_a_node_fails_from_its_first_failure_or_from_when_it_must_have_been_asked() {
    let (delete, n2) = (Obligation::Class(history::Class::Operation(3)), Obligation::Node(NodeId(1)));
    let failing = |[deleted, answered]: [u64; 2], failures: &[(Obligation, u64)], last_stall: Option<u64>| {
        let report = DriverReport {
            nodes: vec![(NodeId(1), Some(at(answered)))],
            owed: vec![(delete, Some(at(deleted)))],
            first_failures: failures.iter().map(|&(failed, second)| (failed, at(second))).collect(),
            last_stall: last_stall.map(at),
            as_of: Some(at(20)),
            ..DriverReport::default()
        };
        let since =
            hearing([read(20), write(20), report]).failing_since(&plan(""), at(1), Duration::from_secs(1));
        since.map(|since| since.since(Time(0)).as_millis())
    };
    assert_eq!(failing([17, 20], &[], None), None, "the load draws few deletes");
    assert_eq!(failing([17, 20], &[(delete, 16)], None), None, "another driver's has succeeded since");
    assert_eq!(failing([17, 20], &[(delete, 16), (delete, 18)], None), Some(18_000));
    assert_eq!(failing([20, 17], &[(n2, 18)], None), Some(18_000));
    assert_eq!(failing([10, 20], &[], None), Some(12_500));
    assert_eq!(failing([10, 20], &[], Some(15)), Some(15_000));
}
