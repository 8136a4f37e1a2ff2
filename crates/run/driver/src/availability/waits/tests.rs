use std::path::Path;

use history::Call;
use plan::Serves;

use super::*;

const MS: Duration = Duration::from_millis(1);

/// A driver's waits on a clock of its own, with a limit of 8 s and a timeout of 1 s.
struct Script {
    waits: Waits,
    start: Instant,
    now: u32,
    is_sending: bool,
}

impl Script {
    fn new() -> Script {
        let text =
            "store = { nodes = 2, port = 1, command = ['db'], adapter.kind = 'refstore', ready.heal = '8s' }
            workload = { rate = 0, timeout = '1s' }";
        let (plan, start) =
            (Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap(), Instant::now());
        Script { waits: Waits::new(&plan, start), start, now: 0, is_sending: true }
    }

    fn at(&self, millis: u32) -> Instant {
        self.start + MS * millis
    }

    /// Ticks once a millisecond, and calls `each` first.
    fn run(&mut self, millis: u32, mut each: impl FnMut(&mut Waits, u32, Instant)) {
        for _ in 0..millis {
            let now = self.at(self.now);
            each(&mut self.waits, self.now, now);
            self.waits.tick(self.is_sending.then_some(now), now);
            self.now += 1;
        }
    }

    fn idle(&mut self, millis: u32) {
        self.run(millis, |_, _, _| {});
    }

    fn oldest(&self, kind: Kind) -> Option<(u64, u128)> {
        let oldest = self.waits.oldest(kind, self.at(self.now));
        oldest.map(|(key, since)| (key.0, (since - self.start).as_millis()))
    }

    /// The last report of each stretch and each state, in ms.
    fn reports(&mut self) -> Vec<(State, u128, u128)> {
        let millis = |at: Instant| (at - self.start).as_millis();
        let brief = |it: Report| (it.state, millis(it.since), millis(it.until));
        let mut reports = Vec::from_iter(self.waits.take_reports().into_iter().rev().map(brief));
        reports.dedup_by_key(|&mut (state, since, _)| (state, since));
        reports.into_iter().rev().collect()
    }

    /// Writes a new key each millisecond for a second, and answers everything at once. Returns the retries.
    fn load(&mut self, serves: impl Fn(u64, bool) -> bool) -> Vec<(u64, bool)> {
        let mut retries = Vec::new();
        self.run(1000, |waits, tick, now| {
            send(waits, tick.into(), false, serves(tick.into(), false), now);
            while let Some(Due { key, observes, .. }) = waits.retry(now, Some) {
                send(waits, key.0, observes, serves(key.0, observes), now);
                retries.push((key.0, observes));
            }
        });
        retries
    }
}

fn write(key: u64, part: Part) -> Subject {
    Subject::of(Kind::Write, Key(key), part)
}

fn read(key: u64) -> Subject {
    Subject::of(Kind::Read, Key(key), 0)
}

fn outcome(is_ok: bool) -> Outcome {
    if is_ok { Outcome::Served } else { Outcome::Failed }
}

fn send(waits: &mut Waits, key: u64, observes: bool, is_ok: bool, now: Instant) {
    let (subject, retry) =
        if observes { (read(key), Retry::Directly) } else { (write(key, 0), Retry::AfterARead) };
    waits.issued(subject, retry, Some(history::NodeId(1)), now);
    waits.settled(subject, now, outcome(is_ok), now);
}

#[test]
fn a_healthy_store_gets_no_retries_and_no_reports() {
    let mut script = Script::new();
    assert_eq!(script.load(|_, _| true), []);
    assert_eq!((script.oldest(Kind::Write), script.reports()), (None, vec![]));
}

#[test]
fn one_read_only_key_in_a_thousand_stays_and_is_read_before_it_is_written_again() {
    let mut script = Script::new();
    let retries = script.load(|key, observes| key != 500 || observes);
    assert_eq!(retries[..3], [(500, true), (500, false), (500, false)]);
    assert_eq!(script.oldest(Kind::Write), Some((500, 500)));
}

#[test]
fn retries_are_few_during_an_outage_reach_every_key_and_clear_all_after_it() {
    let mut script = Script::new();
    let retries = script.load(|_, _| false);
    assert_eq!(retries.len(), 40);
    script.run(200, |waits, _, now| {
        while let Some(Due { key, observes, .. }) = waits.retry(now, Some) {
            send(waits, key.0, observes, true, now);
        }
    });
    assert_eq!([Kind::Write, Kind::Read].map(|kind| script.oldest(kind)), [None, None]);

    let (mut script, mut retried) = (Script::new(), Vec::new());
    (0..100).for_each(|group| script.waits.refused(write(group, 0), Retry::Directly, script.start));
    script.run(900, |waits, _, now| retried.extend(waits.retry(now, |due| Some(due.key.0))));
    assert_eq!(retried, Vec::from_iter(0..CAPACITY as u64));
}

#[test]
fn a_write_that_hangs_is_retried_and_only_a_later_success_of_its_own_part_clears_it() {
    let mut script = Script::new();
    let [start, issued] = [0, 1].map(|millis| script.at(millis));
    script.waits.issued(write(7, 1), Retry::Directly, Some(history::NodeId(1)), issued);
    script.waits.settled(write(7, 1), start, Outcome::Served, issued);
    script.waits.settled(write(7, 0), issued, Outcome::Served, issued);
    let mut retries = Vec::new();
    script.run(2200, |waits, tick, now| retries.extend(waits.retry(now, |due| Some((tick, due.is_overdue)))));
    assert_eq!((retries[0], retries.last().unwrap().1), ((275, false), true));
    assert_eq!(script.oldest(Kind::Write), Some((7, 1)));
    script.waits.settled(write(7, 1), script.at(2100), Outcome::Served, script.at(2200));
    assert_eq!(script.reports(), [(State::Unserved, 1, 2200), (State::Served, 1, 2200)]);
}

#[test]
fn an_answer_that_is_no_service_ends_a_wait_only_if_nothing_has_failed() {
    for has_failed in [false, true] {
        let (mut script, subject) = (Script::new(), write(7, 0));
        for outcome in has_failed.then_some(Outcome::Failed).into_iter().chain([Outcome::Answered]) {
            script.waits.issued(subject, Retry::Directly, Some(history::NodeId(1)), script.start);
            script.waits.settled(subject, script.start, outcome, script.start);
        }
        assert_eq!(script.oldest(Kind::Write).is_some(), has_failed);
    }
}

#[test]
fn a_wait_reports_the_classes_of_its_failed_calls_and_which_were_probes() {
    let (mut script, subject) = (Script::new(), write(7, 0));
    script.run(5000, |waits, tick, now| {
        waits.set_probing(tick >= 3000, now);
        if tick % 500 == 0 {
            waits.issued(subject, Retry::Directly, None, now);
            let call = if tick == 0 { Call::Write(1.into()) } else { Call::Delete };
            waits.note_sent_call(subject, now, || call.clone());
            // The last probe still hangs.
            if tick < 4500 {
                waits.settled(subject, now, Outcome::Failed, now);
                waits.note_failed_call(subject, now, &call);
            }
        }
    });
    script.waits.served(subject, script.at(5000), script.at(5000));
    let classes = script.waits.take_reports().pop().unwrap().failures_by_class.into_iter();
    let named =
        classes.map(|(class, it)| (script.waits.classifier.kind_of(class).unwrap(), it.attempts, it.probes));
    assert_eq!(Vec::from_iter(named), [("write", 1, 0), ("delete", 9, 4)]);
}

#[test]
fn the_wait_of_a_node_reports_the_classes_of_the_writes_that_still_hang() {
    let (mut script, node) = (Script::new(), history::NodeId(1));
    script.waits.retry_at_hung_nodes = Some(Retry::Directly);
    script.waits.set_probing(true, script.start);
    script.run(5000, |waits, tick, now| {
        if tick % 1000 == 0 {
            waits.write_begins(node, Key(7), now, || Call::Delete);
        }
    });
    script.waits.write_ended(node, script.at(5000), false, script.at(5000));
    let report = script.waits.take_reports().pop().unwrap();
    let named = (report.failures_by_class.iter())
        .map(|(class, it)| (script.waits.classifier.kind_of(*class).unwrap(), it.attempts));
    assert_eq!((report.attempts, Vec::from_iter(named)), (5, vec![("delete", 5)]));
}

#[test]
fn a_probe_that_has_had_no_time_to_be_answered_is_no_try() {
    for (refused, winner, tries) in [(0, 4000, 4), (0, 4900, 5), (0, 4990, 5), (4900, 4990, 6)] {
        let (mut script, subject) = (Script::new(), write(7, 0));
        script.waits.set_probing(true, script.start);
        script.run(5000, |waits, tick, now| {
            if [0, 1000, 2000, 4000, 4900, 4990].contains(&tick) {
                waits.issued(subject, Retry::Directly, None, now);
            }
            if tick == refused {
                waits.settled(subject, now, Outcome::Failed, now);
            }
        });
        script.waits.served(subject, script.at(winner), script.at(5000));
        assert_eq!(script.waits.take_reports().pop().unwrap().probes, tries, "{refused} {winner}");
    }
}

#[test]
fn a_part_that_is_not_retried_waits_only_while_it_keeps_being_refused() {
    let mut script = Script::new();
    let waiting = [1, 1900, 1900, 1900, 2100, 10, 10].map(|gap| {
        script.run(gap, |waits, _, now| assert_eq!(waits.retry(now, Some).or(waits.probe(now, Some)), None));
        script.waits.answered_with_refusal(write(7, 1), Retry::Never, script.at(script.now));
        script.oldest(Kind::Write).map(|(_, since)| since)
    });
    assert_eq!(waiting, [1, 1, 1, 1, 7801, 7801, 7801].map(Some));
    assert_eq!(script.reports(), [(State::Unserved, 1, 5701), (State::Released, 1, 5701)]);
    script.waits.served(write(7, 1), script.at(7830), script.at(7830));
    assert_eq!((script.oldest(Kind::Write), script.reports()), (None, vec![(State::Served, 7830, 7830)]));
}

#[test]
fn a_refused_part_lags_until_it_takes_a_write_in_any_group() {
    let mut script = Script::new();
    let now = script.at(script.now);
    let refuse = |script: &mut Script, group| {
        script.waits.answered_with_refusal(write(group, 1), Retry::Never, now);
        script.waits.oldest(Kind::Write, now).map(|(key, _)| key)
    };
    assert_eq!([1, 2].map(|group| refuse(&mut script, group)), [Some(Key(1)); 2]);
    script.waits.served(write(9, 2), now, now);
    assert!(script.oldest(Kind::Write).is_some(), "that was another part");
    script.waits.served(write(9, 1), now, now);
    assert!(script.oldest(Kind::Write).is_none());
    assert_eq!(refuse(&mut script, 3), Some(Key(3)));
}

#[test]
fn a_node_waits_from_when_it_is_sent_a_write_until_it_answers_that_or_a_later_one() {
    let (mut script, node) = (Script::new(), history::NodeId(1));
    script.waits.retry_at_hung_nodes = Some(Retry::Directly);
    let [earlier, first, second, now] = [1, 2, 3, 4].map(|millis| script.at(millis));
    script.waits.write_begins(node, Key(7), first, || Call::Delete);
    script.waits.write_begins(node, Key(8), second, || Call::Delete);
    script.waits.write_ended(node, earlier, false, now);
    assert_eq!(script.waits.oldest(Kind::Write, now), Some((Key(7), first)));
    script.waits.write_ended(node, second, false, now);
    assert_eq!(script.waits.oldest(Kind::Write, now), None);
}

/// A lane that hangs gets only probes, which may be further apart than a quarter of the limit.
#[test]
fn a_hang_is_remembered_while_its_call_is_in_flight_or_the_next_waits_for_a_permit() {
    for (next, last_waiting) in [(read(7), 29_999), (read(8), 12_000), (write(7, 0), 12_000)] {
        let (mut script, mut last) = (Script::new(), 0);
        let start = script.start;
        script.waits.issued(read(7), Retry::Never, Some(history::NodeId(1)), start);
        script.run(30_000, |waits, tick, now| {
            match tick {
                10_000 => waits.settled(read(7), start, Outcome::Failed, now),
                10_001..14_000 => waits.held_back(next, now),
                14_000 => waits.issued(next, Retry::Never, Some(history::NodeId(1)), now),
                _ => {}
            }
            last = if waits.position(read(7)).is_some() { tick } else { last };
        });
        assert!(last.abs_diff(last_waiting) <= 1, "{next:?} {last}");
    }
}

/// Each call hangs for nearly a limit, and the next follows a second later. Another part of the group serves throughout.
#[test]
fn a_part_whose_calls_keep_hanging_has_one_long_wait_although_its_sibling_serves() {
    let (mut script, sibling) = (Script::new(), Subject { part: 1, ..read(7) });
    script.run(23_001, |waits, tick, now| {
        match tick % 8000 {
            0 => waits.issued(read(7), Retry::Never, Some(history::NodeId(1)), now),
            7000 => waits.settled(read(7), now - MS * 7000, Outcome::Failed, now),
            _ => {}
        }
        waits.issued(sibling, Retry::Never, Some(history::NodeId(1)), now);
        waits.settled(sibling, now, Outcome::Served, now);
    });
    assert_eq!(
        (script.oldest(Kind::Read), script.reports()),
        (Some((7, 0)), vec![(State::Unserved, 0, 23_000)])
    );
}

#[test]
fn no_key_waits_for_a_driver_that_is_cut_off_from_every_node() {
    let mut script = Script::new();
    script.load(|_, _| false);
    for is_cut_off in [true, false] {
        script.waits.set_cut_off(is_cut_off, script.at(script.now));
        script.load(|_, _| false);
        assert_eq!(script.oldest(Kind::Write).is_none(), is_cut_off);
    }
}

#[test]
fn the_oldest_key_gets_half_of_the_probes_and_one_that_hangs_gets_enough() {
    let (mut script, mut probed) = (Script::new(), Vec::new());
    (0..32).for_each(|key| script.waits.refused(write(key, 0), Retry::Directly, script.start));
    script.idle(10);
    script.run(1000, |waits, tick, now| {
        probed.extend((tick % 10 == 0).then(|| waits.probe(now, Some)).flatten())
    });
    assert_eq!(probed.iter().filter(|due| due.key == Key(0)).count(), 50);
    assert!((1..32).all(|key| probed.iter().any(|due| due.key == Key(key))));

    let mut script = Script::new();
    script.waits.issued(write(7, 0), Retry::Directly, Some(history::NodeId(1)), script.start);
    script.idle(4500);
    script.waits.set_probing(true, script.at(script.now));
    script.run(3600, |waits, _, now| {
        waits
            .probe(now, Some)
            .inspect(|_| waits.issued(write(7, 0), Retry::Directly, Some(history::NodeId(1)), now));
    });
    let last = script.waits.take_reports().pop().unwrap();
    assert_eq!((last.attempts, last.probes), (9, 8));
    assert_eq!(last.probes_by_node, [(history::NodeId(1), 8)]);
}

/// The fixed rate is one probe in 40 ms, and an answer takes 5 ms.
#[test]
fn a_store_that_returns_while_the_load_is_paused_is_asked_for_every_key_at_once() {
    let (mut script, mut in_flight) = (Script::new(), Vec::<(Subject, Instant)>::new());
    script.load(|_, _| false);
    script.waits.set_probing(true, script.at(script.now));
    script.run(200, |waits, tick, now| {
        for (subject, issued) in in_flight.extract_if(.., |it| now - it.1 >= MS * 5) {
            waits.settled(subject, issued, Outcome::Served, now);
        }
        let mut is_due = tick % 40 == 0;
        while std::mem::take(&mut is_due) || waits.take_extra_probe() {
            let Some(Due { key, observes, .. }) = waits.probe(now, Some) else { continue };
            let subject = if observes { read(key.0) } else { write(key.0, 0) };
            waits.issued(subject, Retry::Directly, Some(history::NodeId(1)), now);
            in_flight.push((subject, now));
        }
    });
    assert_eq!([Kind::Write, Kind::Read].map(|kind| script.oldest(kind)), [None, None]);
}

#[test]
fn a_stall_of_the_driver_is_in_no_report_and_extends_the_last_retries() {
    for is_frozen in [true, false] {
        let mut script = Script::new();
        script.waits.refused(Subject::of(Kind::LastWrite, Key(7), 0), Retry::Directly, script.start);
        script.idle(3001);
        if is_frozen {
            script.now += 19_999;
        } else {
            script.is_sending = false;
            script.idle(20_000);
            script.is_sending = true;
        }
        script.idle(5002);
        assert!(script.waits.has_time_left(Kind::LastWrite, script.at(script.now)));
        assert_eq!(script.reports(), [(State::Unserved, 0, 3000), (State::Unserved, 23_000, 28_000)]);
        assert_eq!(script.waits.last_stall(), Some(script.at(23_000)));
        script.idle(600);
        assert!(!script.waits.has_time_left(Kind::LastWrite, script.at(script.now)));
    }
}

/// The subjects that are reported, as key, node and probes, after `requests` have been sent once a second for 5 s.
fn unanswered(requests: &[(&'static str, u64, u16, bool)]) -> Vec<(Option<u64>, Option<u16>, u32)> {
    let mut script = Script::new();
    script.waits.set_probing(true, script.at(script.now));
    script.run(5001, |waits, tick, now| {
        for &(kind, key, node, is_ok) in requests.iter().filter(|_| tick % 1000 == 0) {
            let request = FinalRequest::new(Key(key), 0, kind, kind == "read", NodeId(node), Serves::All);
            waits.issued_finally(request, now);
            is_ok.then(|| waits.note_served_kind(kind));
            waits.settled_finally(request, now, outcome(is_ok), now);
        }
    });
    let reports = script.waits.take_reports().into_iter().filter(|it| it.until - it.since == MS * 5000);
    let brief = |it: Report| (it.subject.key.map(|key| key.0), it.subject.node.map(|node| node.0), it.probes);
    reports.map(brief).collect()
}

#[test]
fn after_the_load_each_node_owes_a_read_and_any_node_a_write() {
    let reads = [("read", 7, 0, false), ("read", 7, 1, true), ("read", 8, 0, true)];
    let deletes = [("delete", 7, 0, false), ("delete", 7, 1, true)];
    assert_eq!(unanswered(&[&reads[..], &deletes].concat()), [(Some(7), Some(0), 6)]);
    assert_eq!(unanswered(&reads[..2]), [(Some(7), Some(0), 6), (None, Some(0), 6)]);
}

#[test]
fn a_kind_of_request_that_has_never_succeeded_counts_no_probes() {
    assert_eq!(unanswered(&[("read", 7, 0, false)]), [(Some(7), Some(0), 0), (None, Some(0), 0)]);
}

#[test]
fn a_wait_is_reported_as_sporadic_for_as_long_as_no_fault_waits_for_it() {
    let mut script = Script::new();
    let mut lagged_from = None;
    script.run(5000, |waits, tick, now| {
        if tick % 1500 == 0 {
            waits.answered_with_refusal(read(1), Retry::Never, now);
            waits.answered_with_refusal(write(2, 0), Retry::Directly, now);
        }
        lagged_from = lagged_from.or(waits.oldest(Kind::Read, now).map(|_| tick));
    });
    let reports = script.waits.take_reports();
    let sporadic = |subject| {
        let own = reports.iter().filter(|it| it.subject == subject);
        own.map(|it| it.sporadic_for.as_millis()).collect::<Vec<_>>()
    };
    assert_eq!((lagged_from, sporadic(read(1))), (Some(3000), vec![1500, 3000, 3000]));
    assert_eq!(sporadic(write(2, 0)).iter().max(), Some(&0));
}

#[test]
fn a_write_is_retried_once_however_many_lanes_recover_together() {
    let (mut script, write) = (Script::new(), Subject::of(Kind::Write, Key(1), 0));
    script.waits.refused(write, Retry::Directly, script.start);
    script.idle(500);
    let mut retries = 0;
    script.run(90, |waits, _, now| {
        waits.recovered(now);
        if waits.retry(now, Some).is_some() {
            waits.issued(write, Retry::Directly, None, now);
            retries += 1;
        }
    });
    assert_eq!(retries, 1);
}

#[test]
fn an_overdue_key_lacks_probes_until_it_has_had_six() {
    let (mut script, subject) = (Script::new(), Subject::of(Kind::Write, Key(7), 0));
    let ask = |script: &mut Script, pause| {
        script.waits.answered_with_refusal(subject, Retry::Never, script.at(script.now));
        script.idle(pause);
        script.waits.lacks_probes(script.at(script.now))
    };
    assert_eq!([1500; 3].map(|pause| ask(&mut script, pause)), [false, false, true]);
    script.waits.set_probing(true, script.at(script.now));
    assert_eq!([900; 6].map(|pause| ask(&mut script, pause)), [true, true, true, true, true, false]);
}

#[test]
fn a_write_that_waits_for_its_read_does_not_prolong_the_pause() {
    let (mut script, of) = (Script::new(), |kind| Subject::of(kind, Key(7), 0));
    script.waits.refused(of(Kind::Write), Retry::AfterARead, script.at(0));
    script.idle(5000);
    script.waits.set_probing(true, script.at(script.now));
    for _ in 0..6 {
        assert!(script.waits.lacks_probes(script.at(5000)));
        script.waits.answered_with_refusal(of(Kind::Read), Retry::Directly, script.at(5000));
    }
    assert!(!script.waits.lacks_probes(script.at(5000)));
}

#[test]
fn a_write_that_was_failing_is_retried_once_its_driver_is_no_longer_cut_off_or_after_the_load() {
    for reconnects in [true, false] {
        let mut script = Script::new();
        script.waits.refused(write(7, 0), Retry::Directly, script.start);
        for is_cut_off in [true, true, !reconnects] {
            script.waits.set_cut_off(is_cut_off, script.start);
        }
        assert_eq!(script.oldest(Kind::Write).is_some(), reconnects);
        assert_eq!(script.waits.release_all(script.start), [(Key(7), 0)]);
    }
}
