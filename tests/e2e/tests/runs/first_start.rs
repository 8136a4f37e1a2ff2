
/// In simulation, a node that finds its directory half made runs `if_half_made`. The plan has `more` lines.
fn simulate(if_half_made: &str, more: &str) -> Setup {
    let plan = format!(
        r#"store.command = ["sh", "-c", """
            if [ ! -e /config/made ]; then
                mkdir /config/begun || {{ {if_half_made}; }}
                for step in $(seq 100); do : > /data/part-$step; done; : > /config/made
            fi
            exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data"""]
        store.ready.start = "15s"
        workload.duration = "2s"
        faults.first_start = "kill"
        {more}"#
    );
    Setup::new(&plan).flags(&["--engine=simulated", "--rate=50", "--seed=1"])
}

#[test]
fn an_exit_that_the_plan_expects_is_no_failure_of_the_first_start() {
    let outcome = simulate("rmdir /config/begun; exit 75", "store.expected_exits = [{ code = 75 }]").finish();
    outcome.assert_pass();
    assert!(outcome.has_event("the store survived a kill of"), "{:#?}", outcome.result.events);
}

#[test]
fn known_bug_x_205_an_exit_that_the_plan_expects_after_a_kill_is_no_failure_of_the_first_start() {
    let expected = "store.expected_exits = [{ code = 75, after = ['kill'] }]";
    simulate("rmdir /config/begun; exit 75", expected).finish().assert_pass();
}

#[test]
fn an_adapter_that_fails_after_the_crash_is_no_failure_of_the_first_start() {
    let outcome = simulate("true", "store.adapter = { kind = 'program', command = ['false'] }").finish();
    outcome.assert_because(Verdict::Invalid, &["the adapter failed after a crash"]);
}
