//! What a pass needs beyond legal keys, and how losses are counted. `tests/differential/log` tests the rules.

use std::ops::Range;
use std::time::Duration;

use history::log::{Batch, Call, Offset, Poll, Reply, Send};
use history::{ClockJump, ClockJumps, NodeId, OpId, Outcome, Skew, Time};

use super::*;

const REPLICA: NodeId = NodeId(1);

/// A topic of one partition and one readable replica. Each operation follows the last by 10 ns.
struct Topic(Vec<Op>);

impl Topic {
    fn opened() -> Topic {
        Topic(Vec::new()).then(Call::Open { partitions: 1 }, Reply::Opened { replicas: vec![vec![REPLICA]] })
    }

    fn then(mut self, call: Call, reply: Reply) -> Topic {
        let (id, now) = (OpId { worker: 0, seq: self.0.len() as u64 }, 10 * self.0.len() as i64);
        let outcome = Outcome::Ok { end: Time(now + 1), reply: reply.into() };
        let (call, start, skew) = (call.into(), Time(now), Skew(0));
        self.0.push(Op { id, call, start, outcome, skew, host: None, node: None, revisions: None });
        self
    }

    /// The message at each offset has the value `base + offset`.
    fn send(self, base: i64, offsets: Range<Offset>) -> Topic {
        let messages = offsets.clone().map(|offset| (0, (base + offset as i64).into())).collect();
        self.then(
            Call::Send(Send { messages, transaction: None }),
            Reply::Sent { offsets: offsets.collect() },
        )
    }

    fn poll(self, replica: Option<NodeId>, from: Offset, offsets: Range<Offset>) -> Topic {
        let messages = offsets.map(|offset| (offset, (offset as i64).into())).collect();
        self.then(
            Call::Poll(Poll { partition: 0, from, replica, is_final: true }),
            Reply::Polled { messages },
        )
    }

    fn counts(&self, settings: Settings) -> Counts {
        let mut counts = Counts::default();
        self.0.iter().for_each(|op| op.count(&mut counts));
        settings.count(&self.0, &mut counts);
        counts
    }

    /// The anomaly, or else the reasons that it is invalid.
    fn verdict(&self, settings: Settings) -> String {
        let history = KeyHistory { model: settings.into(), drained: true, ops: &self.0 };
        let coverage = Coverage { counts: &self.counts(settings), is_run: true, was_stopped: false };
        match settings.check(history, &Limits::default()) {
            CheckResult::Illegal { kind, explanation, .. } => format!("{kind}: {explanation}"),
            CheckResult::Undecided { reason } => reason,
            CheckResult::Legal { .. } => {
                let missing = history.model.missing_counts(coverage.counts, None).into_iter();
                let mut reasons = settings.invalid_reasons(&coverage);
                reasons.extend(missing.map(|count| history::InvalidReason::shortfall(count.lack)));
                history::InvalidReason::join(&reasons)
            }
        }
    }
}

fn read_whole() -> Topic {
    Topic::opened().send(0, 0..100).poll(None, 0, 0..60).poll(None, 60, 60..100)
}

#[test]
fn every_reader_must_cover_every_offset_up_to_the_marker() {
    let incomplete = "final polls did not reach the marker at every replica for 1 topic";
    assert_eq!(read_whole().poll(Some(REPLICA), 0, 0..100).verdict(Settings::default()), "");
    assert_eq!(read_whole().verdict(Settings::default()), incomplete);
    for (from, offsets) in [(0, 0..0), (0, 0..99), (1, 1..100)] {
        assert_eq!(read_whole().poll(Some(REPLICA), from, offsets).verdict(Settings::default()), incomplete);
    }
}

#[test]
fn a_replica_that_lacks_messages_has_not_lost_them() {
    let topic = read_whole().poll(Some(REPLICA), 0, 30..100);
    assert!(topic.verdict(Settings::default()).starts_with("skipped-message: "));
    let counts = topic.counts(Settings::default());
    assert_eq!((counts.get(counts::MISSING), counts.get(Counts::LOST_WRITES)), (30, 0));
}

#[test]
fn a_marker_shows_a_lost_tail_and_its_length() {
    let verdict = Topic::opened().send(0, 0..100).send(1000, 40..41).verdict(Settings::default());
    assert!(verdict.starts_with("lost-write: "), "{verdict}");
    assert!(verdict.ends_with("This topic lost 60 of its 101 acknowledged messages."), "{verdict}");
}

#[test]
fn retention_excuses_only_old_messages_and_only_a_few_that_nobody_read() {
    let kept_for = |nanos| Settings { retention: Some(Duration::from_nanos(nanos)), ..Settings::default() };
    let from =
        |first| Topic::opened().send(0, 0..100).poll(None, 0, first..100).poll(Some(REPLICA), 0, first..100);
    assert_eq!(from(10).verdict(kept_for(11)), "");
    assert!(from(10).verdict(kept_for(12)).starts_with("lost-write: "));
    assert!(from(11).verdict(kept_for(0)).starts_with("nobody read 11 of 100 acknowledged messages"));
}

#[test]
fn clock_jumps_excuse_only_a_few_messages_and_none_if_most_lived_through_one() {
    // The sends begin at 10, 20 and 30 ns. Every message is read once, and then those before `first` are gone.
    let verdict = |until, first| {
        let clock_jumps = ClockJumps::new(vec![ClockJump { from: Time(0), until: Time(until), by: 1000 }]);
        let retention = Some(Duration::from_nanos(1000));
        let sent = Topic::opened().send(0, 0..50).send(0, 50..51).send(0, 51..100);
        let topic = sent.poll(None, 0, 0..100).poll(Some(REPLICA), 0, first..100);
        topic.verdict(Settings { retention, clock_jumps, ..Settings::default() })
    };
    assert_eq!(verdict(15, 10), "");
    assert!(verdict(15, 11).starts_with("11 of 100 acknowledged messages were gone before `retention`"));
    assert!(verdict(25, 1).contains("could hide the loss of 51;"));
    assert_eq!(verdict(100, 0), "");
}

#[test]
fn groups_and_transactions_that_the_plan_names_must_have_worked() {
    let settings = Settings { consumer_groups: 1, transactions: true, ..Settings::default() };
    assert_eq!(
        read_whole().poll(Some(REPLICA), 0, 0..100).verdict(settings),
        "consumer groups received 0 of 100 acknowledged messages, and a pass needs 10%; no commit of offsets succeeded; \
         no transaction committed; no transaction was aborted on purpose"
    );
}

#[test]
fn each_group_must_deliver_each_partition_to_its_end() {
    let stalled = |group, offsets: Range<Offset>| {
        let messages = offsets.map(|offset| (offset, (offset as i64).into())).collect();
        let batches = vec![Batch { partition: 0, from: None, messages }];
        let topic = read_whole()
            .then(Call::Committed { group: 0, is_final: true }, Reply::Committed { offsets: Vec::new() })
            .then(Call::Consume { group }, Reply::Consumed { assigned: vec![0], batches });
        topic.verdict(Settings { consumer_groups: 2, ..Settings::default() }).contains("of 1 partition")
    };
    assert!(!stalled(0, 0..100));
    assert!(stalled(0, 0..99) && stalled(0, 0..0) && stalled(1, 0..100));
}

/// To walk the expired messages for each poll, the rules, the counts and the verifier would each take 80 billion steps.
#[test]
fn polls_from_offset_0_pass_over_what_has_expired() {
    let topic =
        (0..400_000).fold(Topic::opened(), |topic, n| topic.send(0, n..n + 1).poll(None, 0, n..n + 1));
    let settings = Settings { retention: Some(Duration::ZERO), ..Settings::default() };
    let log = Log::new(settings, &topic.0);
    let ages = operations::Ages::new(&log, (0..).zip(log.sends.iter().map(|send| send.op)));
    assert!(log.fetches.iter().all(|fetch| ages.first_owed(&log, fetch) == fetch.first()));
    let history = KeyHistory { model: settings.into(), drained: true, ops: &topic.0 };
    assert!(matches!(settings.check(history, &Limits::default()), CheckResult::Legal { .. }));
    assert_eq!(topic.counts(settings).get(counts::MISSING), 0);
    verifier::confirm_order(history, &[]).unwrap();
}

#[test]
fn if_jumps_span_the_retention_an_early_removal_neither_passes_nor_is_blamed() {
    let retention = Some(Duration::from_nanos(100));
    let settings = Settings { retention, jumps_span_retention: true, ..Settings::default() };
    assert_eq!(read_whole().poll(Some(REPLICA), 0, 0..100).verdict(settings), "");
    let early = read_whole().poll(Some(REPLICA), 0, 5..100).verdict(settings);
    assert!(early.starts_with("a message was gone before `retention` had passed"), "{early}");
    let overwritten = Topic::opened().send(0, 0..100).send(1000, 40..41).verdict(settings);
    assert!(overwritten.starts_with("lost-write: "), "{overwritten}");
}

#[test]
fn a_replica_may_move_but_is_missed_if_none_takes_its_place() {
    let shrunken = |last: &[NodeId]| {
        let topic =
            read_whole().then(Call::Open { partitions: 1 }, Reply::Opened { replicas: vec![last.into()] });
        let topic = last.iter().fold(topic, |topic, &node| topic.poll(Some(node), 0, 0..100));
        topic.counts(Settings::default()).get(counts::SHRUNKEN_KEYS)
    };
    assert_eq!([shrunken(&[REPLICA]), shrunken(&[NodeId(2)]), shrunken(&[])], [0, 0, 1]);
}

#[test]
fn retention_by_size_explains_only_the_loss_of_a_prefix() {
    let by_size = Settings { retention: Some(Duration::ZERO), ..Settings::default() };
    let is_in_doubt = |topic: Topic| topic.verdict(by_size).contains("as if retention had removed them");
    let (sent, replica) = (|| Topic::opened().send(0, 0..100), Some(REPLICA));
    let with_a_hole = |topic: Topic, reader| topic.poll(reader, 0, 0..30).poll(reader, 30, 60..100);
    assert!(is_in_doubt(with_a_hole(with_a_hole(sent(), None), replica)));
    assert!(is_in_doubt(sent().poll(None, 0, 99..100).poll(None, 0, 0..100).poll(replica, 0, 0..100)));

    // Retention ran during one reader's polls, or at one replica before the other.
    assert!(!is_in_doubt(with_a_hole(sent(), None).poll(replica, 0, 0..100)));
    assert!(!is_in_doubt(with_a_hole(sent(), None).poll(replica, 0, 60..100)));
    assert!(!is_in_doubt(sent().poll(None, 0, 60..100).poll(replica, 0, 30..100)));
}
