//! A case that breaks each rule, its legal neighbour, and forged witnesses against a simulated store.

use std::time::Duration;

use history::Value;
use history::log::{Batch, Commit, Poll, Send, Transaction};
use rand::Rng;

use super::*;
use crate::case::{Case, Ending, seeds};

type Log = Case<Call, Reply>;

fn send(values: &[i64], transaction: Option<Transaction>) -> Call {
    Call::Send(Send { messages: values.iter().map(|&value| (0, value.into())).collect(), transaction })
}

fn messages(pairs: &[(Offset, i64)]) -> Vec<(Offset, Value)> {
    pairs.iter().map(|&(offset, value)| (offset, value.into())).collect()
}

fn commit(offset: Offset) -> Commit {
    Commit { group: 0, offsets: vec![(0, offset)] }
}

fn poll(partition: Partition, from: Offset) -> Call {
    Call::Poll(Poll { partition, from, replica: None, is_final: false })
}

impl Log {
    fn sent(self, value: i64, offset: Offset) -> Log {
        self.then(send(&[value], None), Reply::Sent { offsets: vec![offset] })
    }

    fn polled(self, from: Offset, pairs: &[(Offset, i64)]) -> Log {
        self.then(poll(0, from), Reply::Polled { messages: messages(pairs) })
    }

    fn resumed(self, pairs: &[(Offset, i64)]) -> Log {
        let batches = vec![Batch { partition: 0, from: None, messages: messages(pairs) }];
        self.then(Call::Consume { group: 0 }, Reply::Consumed { assigned: vec![0], batches })
    }

    fn commits(self, offset: Offset) -> Log {
        self.then(Call::Commit(commit(offset)), Reply::Done)
    }

    fn finally_reads(self, offset: Option<Offset>) -> Log {
        let offsets = offset.map(|offset| (0, offset)).into_iter().collect();
        self.then(Call::Committed { group: 0, is_final: true }, Reply::Committed { offsets })
    }

    fn unknown(self, call: Call) -> Log {
        self.then_ending(call, Ending::Unknown)
    }
}

#[test]
fn each_rule_on_messages_is_applied() {
    let usual = &Settings::default();
    let not_idempotent = &Settings { idempotent: false, ..*usual };
    let two = || Log::new().sent(7, 0).sent(8, 2);
    two().polled(0, &[(0, 7), (2, 8)]).polled(1, &[(2, 8)]).polled(0, &[]).assert_legal(usual);

    two().polled(0, &[(2, 8), (0, 7)]).assert_breaks(usual, 1, &[2]);
    two().polled(1, &[(0, 7)]).assert_breaks(usual, 1, &[2]);
    let reversed = Log::new().then(send(&[7, 8], None), Reply::Sent { offsets: vec![1, 0] });
    reversed.assert_breaks(usual, 1, &[0]);
    reversed.assert_legal(not_idempotent);

    two().polled(3, &[(3, 9)]).assert_breaks(usual, 2, &[2]);
    two().then(poll(1, 0), Reply::Polled { messages: messages(&[(0, 7)]) }).assert_breaks(usual, 2, &[2]);

    let aborted = send(&[7], Some(Transaction { abort: true, commit: None }));
    Log::new().unknown(aborted).polled(0, &[(0, 7)]).assert_breaks(usual, 3, &[0, 1]);
    Log::new().then_ending(send(&[7], None), Ending::Failed).polled(0, &[(0, 7)]).assert_breaks(
        usual,
        3,
        &[0, 1],
    );

    two().sent(9, 2).assert_breaks(usual, 4, &[1, 2]);
    two().polled(3, &[(3, 8)]).assert_breaks(usual, 5, &[1, 2]);
    two().polled(3, &[(3, 8)]).assert_legal(not_idempotent);
    two().sent(9, 1).assert_breaks(usual, 6, &[1, 2]);
    Log::new().polled(0, &[(0, 7)]).unknown(send(&[7], None)).assert_breaks(usual, 6, &[0, 1]);

    two().sent(9, 3).polled(0, &[(0, 7), (3, 9)]).assert_breaks(usual, 7, &[1, 3]);
    let skips_first = two().polled(0, &[(2, 8)]);
    let retaining = |nanos| Settings { retention: Some(Duration::from_nanos(nanos)), ..*usual };
    skips_first.assert_breaks(usual, 7, &[0, 2]);
    skips_first.assert_breaks(&retaining(26), 7, &[0, 2]);
    skips_first.assert_legal(&retaining(25));
    let spanned = &Settings { jumps_span_retention: true, ..retaining(26) };
    assert!(!skips_first.is_certified(spanned, &[]) && !skips_first.is_witness(spanned, |_| true));
}

#[test]
fn each_rule_on_groups_and_transactions_is_applied() {
    let usual = &Settings::default();
    let two = || Log::new().sent(7, 0).sent(8, 2);
    two().commits(1).resumed(&[(2, 8)]).resumed(&[(0, 7)]).assert_legal(usual);
    two().resumed(&[(2, 8)]).commits(1).assert_breaks(usual, 7, &[0, 2]);

    Log::new().finally_reads(Some(1)).commits(1).assert_breaks(usual, 8, &[0]);
    Log::new().commits(1).finally_reads(None).assert_breaks(usual, 9, &[0, 1]);
    Log::new().commits(1).commits(2).finally_reads(Some(1)).assert_breaks(usual, 9, &[1, 2]);
    Log::new().unknown(Call::Commit(commit(1))).commits(2).finally_reads(Some(1)).assert_legal(usual);

    let pending =
        |values, commit| Log::new().unknown(send(values, Some(Transaction { abort: false, commit })));
    pending(&[7], Some(commit(1))).finally_reads(None).assert_legal(usual);
    pending(&[7], Some(commit(1))).polled(0, &[(0, 7)]).finally_reads(None).assert_breaks(
        usual,
        9,
        &[0, 1, 2],
    );

    let half_read = || pending(&[7, 8], None).polled(0, &[(0, 7)]).sent(9, 3);
    half_read().polled(2, &[(3, 9)]).assert_legal(usual);
    half_read().polled(1, &[(1, 8), (3, 9)]).assert_legal(usual);
    half_read().polled(1, &[(3, 9)]).assert_breaks(usual, 10, &[0, 1, 2, 3]);
    let commit_read = pending(&[7], Some(commit(1))).finally_reads(Some(1)).sent(9, 3);
    commit_read.polled(0, &[(3, 9)]).assert_breaks(usual, 10, &[0, 1, 2, 3]);
}

/// A correct store with two partitions, sparse offsets, one consumer group and transactions.
fn simulate(rng: &mut impl Rng) -> Log {
    let (mut case, mut logs, mut committed) = (Log::new(), [Vec::new(), Vec::new()], BTreeMap::new());
    for now in (0..60).step_by(3) {
        let (is_ok, partition) = (rng.random_bool(0.7), rng.random_range(0..2));
        let takes_effect = is_ok || rng.random();
        let commit = Commit { group: 0, offsets: vec![(partition, rng.random_range(0..8))] };
        let from = rng.random_range(0..6);
        let limit = rng.random_range(0..6);
        let read = |from| {
            logs[partition as usize].iter().filter(|(at, _)| *at >= from).take(limit).cloned().collect()
        };
        let (call, reply) = match rng.random_range(0..8) {
            0 | 1 => (poll(partition, from), Reply::Polled { messages: read(from) }),
            2 => {
                let batch =
                    Batch { partition, from: None, messages: read(*committed.get(&partition).unwrap_or(&0)) };
                (
                    Call::Consume { group: 0 },
                    Reply::Consumed { assigned: vec![partition], batches: vec![batch] },
                )
            }
            3 => (
                Call::Committed { group: 0, is_final: true },
                Reply::Committed { offsets: committed.clone().into_iter().collect() },
            ),
            4 => {
                committed.extend(commit.offsets.iter().copied().filter(|_| takes_effect));
                (Call::Commit(commit), Reply::Done)
            }
            kind => {
                let transaction = (kind > 5)
                    .then(|| Transaction { abort: rng.random_bool(0.2), commit: Some(commit.clone()) });
                let takes_effect = takes_effect && !transaction.as_ref().is_some_and(|it| it.abort);
                committed
                    .extend(commit.offsets.into_iter().filter(|_| takes_effect && transaction.is_some()));
                let messages: Vec<(Partition, Value)> =
                    (0..2).map(|nth| (rng.random_range(0..2), (now + nth).into())).collect();
                let append = |(partition, value): &(Partition, Value)| {
                    let log: &mut Vec<(Offset, Value)> = &mut logs[*partition as usize];
                    let offset = log.last().map_or(0, |(last, _)| last + 1) + rng.random_range(0..2);
                    log.push((offset, value.clone()));
                    offset
                };
                let offsets = messages.iter().filter(|_| takes_effect).map(append).collect();
                (Call::Send(Send { messages, transaction }), Reply::Sent { offsets })
            }
        };
        case.push_around(now, call, is_ok.then_some(reply), rng);
    }
    case
}

#[test]
fn no_subset_of_a_correct_stores_history_passes_for_a_witness() {
    seeds(2000).for_each(|mut rng| simulate(&mut rng).assert_legal(&Settings::default()));
}

#[test]
fn a_poll_that_drops_or_moves_an_acknowledged_message_is_never_certified() {
    let mut forgeries = 0;
    for mut rng in seeds(2000) {
        let case = simulate(&mut rng);
        let is_acknowledged = |value: &Value| {
            let sends = |call: &Call| matches!(call, Call::Send(send) if send.messages.iter().any(|(_, sent)| sent == value));
            case.0.iter().any(|(op, call, _)| op.is_ok() && sends(call))
        };
        for index in 0..case.0.len() {
            let mut forged = case.clone();
            let Some(Reply::Polled { messages }) = &mut forged.0[index].2 else { continue };
            let Some(at) = messages.iter().position(|(_, value)| is_acknowledged(value)) else { continue };
            match rng.random() && at + 1 < messages.len() {
                true => drop(messages.remove(at)),
                false => messages[at].0 += 1,
            }
            assert!(!forged.is_certified(&Settings::default(), &[]), "{forged:#?}");
            assert!(forged.is_witness(&Settings::default(), |_| true));
            forgeries += 1;
        }
    }
    assert!(forgeries > 1000, "{forgeries}");
}
