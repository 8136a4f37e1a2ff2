//! Lines of a store's log as events.

use std::time::Duration;

use sandbox::{Action, Condition, ExitStatus, Reaction, State, Trigger, When};

use crate::rig::*;

#[test]
fn a_trigger_that_is_armed_while_the_store_is_down_fires_at_a_line_of_its_next_start() {
    let rig = Rig::running(
        1,
        script(
            "echo replaying 17 entries; echo leader in term 1 >&2; echo leader in term 2; exec sleep 1000",
        ),
    );
    let mut count = 0;
    assert!(eventually(|| {
        count += rig.take_count("log: leader in term #");
        count == 2
    }));
    rig.act(&[N1], Action::Kill);

    let (any_of, except) = (vec!["log: leader *".into()], Vec::new());
    let trigger = Trigger { any_of, except, nth: 2, when: When::After, reaction: Reaction::Kill };
    rig.act(&[N1], Action::Arm { id: 1, trigger });
    rig.act(&[N1], Action::Start);
    let mut firing = None;
    assert!(eventually(|| {
        firing = rig.sandbox.await_firing(N1, 1, Duration::from_secs(1)).unwrap();
        firing.is_some()
    }));
    let firing = firing.unwrap();
    assert_eq!(firing.event, "leader in term 2");
    assert_eq!(firing.preceding.last().unwrap(), "log: replaying # entries");
    assert!(firing.during_start);
    assert_confirmed(firing.evidence);
    assert_confirmed(rig.probe(Condition::Dead));
    assert_eq!(rig.sandbox.status(N1).unwrap().unplanned_exits, 0);
}

/// A store that is started with a crash point at its `nth` line that matches `pattern`.
fn armed_at_line(pattern: &str, nth: u32, store: &str) -> Rig {
    let rig = Rig::empty(1, None);
    rig.sandbox.add_node(script(store)).unwrap();
    let (any_of, except) = (vec![pattern.into()], Vec::new());
    let trigger = Trigger { any_of, except, nth, when: When::After, reaction: Reaction::Kill };
    rig.act(&[N1], Action::Arm { id: 1, trigger });
    drop(rig.attempt(Action::Start));
    rig
}

#[test]
fn a_crash_point_does_not_hide_the_crash_whose_message_it_matches() {
    for nth in [1, 2] {
        let store = r#"exec perl -e 'syswrite STDOUT, "panic: lease expired\nmain.go:7\n";
            select undef, undef, undef, 0.05; exit 2'"#;
        let rig = armed_at_line("log: *", nth, store);
        assert!(eventually(|| rig.sandbox.status(N1).unwrap().state != State::Running));
        assert_eq!(rig.sandbox.status(N1).unwrap().state, State::Exited(ExitStatus::Code(2).to_string()));
        assert_eq!(rig.sandbox.await_firing(N1, 1, Duration::from_millis(1200)).unwrap(), None);
    }
}

#[test]
fn a_crash_point_fires_after_a_fatal_message_that_the_store_survives() {
    for (pattern, store) in [
        ("log: FATAL*", "echo FATAL: no such user; exec sleep 1000"),
        ("log: *", "echo FATAL: no such user; while :; do echo serving; sleep 0.1; done"),
    ] {
        let rig = armed_at_line(pattern, 1, store);
        let has_fired = || rig.sandbox.await_firing(N1, 1, Duration::from_secs(1)).unwrap().is_some();
        assert!(eventually(has_fired), "{pattern}");
        assert_confirmed(rig.probe(Condition::Dead));
    }
}
