//! A plan's times at another speed.

use std::path::Path;
use std::time::Duration;

use history::GroupModel;
use plan::{Between, Overrides, Plan};

const PLAN: &str = "seed = 1
    store = { nodes = 3, port = 1, command = ['db'], adapter.kind = 'etcd' }
    workload = { model = 'lock', duration = '20s' }
    [faults]
    kinds = ['kill', 'clock-jump']
    tune.clock-jump.by = '8s'
    scripts = [{ name = 'it', start = '8s', steps = [
        { at = '0s', until = '2s', fault.delay = { nodes = 'n1', by = '80ms' } },
    ] }]";

fn parse(text: &str, speed: Option<u8>) -> Result<Plan, String> {
    Plan::parse(text, Path::new("p.toml"), &Overrides { speed, ..Overrides::default() })
        .map_err(|it| it.to_string())
}

#[test]
fn faults_and_leases_are_shortened_but_limits_and_jumps_are_not() {
    let (written, fast) = (parse(PLAN, None).unwrap(), parse(PLAN, Some(8)).unwrap());
    assert_eq!(fast.faults.hold, Between::millis(125, 500));
    let script = &fast.faults.scripts[0];
    assert_eq!((script.start, script.length()), (Some(Duration::from_secs(1)), Duration::from_millis(250)));
    let Some(GroupModel::Lock(lock)) = fast.checked_model().group() else { panic!() };
    assert_eq!(lock.ttl, Duration::from_millis(250));
    assert_eq!(fast.model_for_adapters(), written.workload.model);
    assert_eq!((fast.store.ready, &fast.faults.tune), (written.store.ready, &written.faults.tune));
}

#[test]
fn a_plan_that_is_saved_at_any_speed_is_the_original_again_at_true_speed() {
    let written = parse(PLAN, None).unwrap();
    for speed in 1..=16 {
        let fast = written.at_speed(speed).unwrap();
        let saved = fast.to_toml().unwrap();
        assert_eq!(parse(&saved, None), Ok(fast.clone()));
        assert_eq!(parse(&saved, Some(1)), Ok(written.clone()));
        assert_eq!(fast.at_speed(1).unwrap(), written);
    }
}

#[test]
fn what_cannot_be_scaled_is_refused() {
    let refusal = |text: &str, speed| parse(text, Some(speed)).unwrap_err();
    assert!(refusal(PLAN, 0).contains("from 1 to 16") && refusal(PLAN, 17).contains("from 1 to 16"));
    assert!(
        refusal(&PLAN.replace("etcd", "zookeeper").replace("'lock'", "'register'"), 5).contains("at most 4")
    );
    let log = PLAN.replace("etcd", "refstore").replace("'lock'", "{ name = 'log', retention = '5s' }");
    assert!(refusal(&log, 2).contains("`retention`"));
}
