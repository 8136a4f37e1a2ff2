use std::path::Path;

use history::{NodeId, Value};

use super::*;

const DELETE: Obligation = Obligation::Class(Class::Operation(3));
const N2: Obligation = Obligation::Node(NodeId(1));

fn plan(workload: &str) -> Plan {
    let store = "nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore', ready.heal = '16s'";
    let text = format!("store = {{ {store} }}\n[workload]\nmix = {{ write = 9, delete = 1 }}\n{workload}");
    Plan::parse(&text, Path::new("plan.toml"), &Default::default()).unwrap()
}

/// In how many ms each request is sent, over `millis`. `each_ms` changes the successes and the nemesis's list.
fn requests(
    plan: &Plan,
    millis: u64,
    mut each_ms: impl FnMut(u64, Instant, &mut RecentSuccesses<Instant>) -> Vec<Obligation>,
) -> Vec<(u64, Obligation)> {
    let (mut owed, mut successes) = (OwedRequests::new(plan), RecentSuccesses::of(plan));
    successes.nodes.insert(NodeId(1), None);
    let (start, mut sent) = (Instant::now(), Vec::new());
    for ms in 0..millis {
        let now = start + Duration::from_millis(ms);
        let wanted = each_ms(ms, now, &mut successes);
        owed.want(&wanted, &successes, now);
        owed.tick(&successes, now);
        sent.extend(std::iter::from_fn(|| owed.take_due()).map(|due| (ms, due.obligation)));
    }
    sent
}

#[test]
fn what_the_nemesis_waits_for_is_sent_at_once_and_then_ever_more_seldom() {
    let sent = requests(&plan(""), 1200, |_, _, _| vec![DELETE]);
    assert_eq!(sent, [0, 50, 150, 350, 750, 1150].map(|ms| (ms, DELETE)));
}

#[test]
fn a_success_ends_the_requests_until_the_nemesis_must_have_heard_of_it() {
    let sent = requests(&plan(""), 240, |ms, now, successes| {
        if ms == 10 {
            successes.owed.insert(DELETE, Some(now));
        }
        vec![DELETE]
    });
    assert_eq!(sent, [0, 161, 211].map(|ms| (ms, DELETE)));
}

#[test]
fn with_no_nemesis_a_driver_asks_well_within_the_limit_unless_the_store_is_down() {
    let while_writing = |_, now, successes: &mut RecentSuccesses<Instant>| {
        successes.write = Some(now);
        Vec::new()
    };
    let sent = requests(&plan(""), 7000, while_writing);
    assert_eq!(sent, [(4001, N2), (4001, DELETE), (6001, N2), (6001, DELETE)]);
    assert_eq!(requests(&plan("leader_share = 1.0"), 5000, while_writing), [(4001, DELETE)]);
    assert_eq!(requests(&plan(""), 7000, |_, _, _| Vec::new()), []);
}

#[test]
fn what_the_nemesis_waits_for_goes_before_what_is_only_stale() {
    let (plan, start) = (plan(""), Instant::now());
    let (mut owed, mut successes) = (OwedRequests::new(&plan), RecentSuccesses::of(&plan));
    successes.nodes.insert(NodeId(1), None);
    for now in [start, start + Duration::from_secs(5)] {
        successes.write = Some(now);
        owed.tick(&successes, now);
    }
    owed.want(&[DELETE], &successes, start + Duration::from_secs(5));
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(owed.take_due()?.obligation))), [DELETE, N2]);
}

#[test]
fn a_retry_has_the_size_of_the_write_that_failed() {
    let plan = plan("value_size = '16 B..64 KiB'");
    let (mut owed, classifier) = (OwedRequests::new(&plan), Classifier::of(&plan.workload));
    for value in (0..50).map(Value::Int) {
        owed.note_failure(Key(7), &Call::Write(value.clone()));
        owed.note_failure(Key(7), &Call::Read);
        assert_eq!(owed.size_of_retry(Key(7)), Some(classifier.size_of(&value).unwrap()));
    }
    assert_eq!(owed.size_of_retry(Key(8)), None);
}
