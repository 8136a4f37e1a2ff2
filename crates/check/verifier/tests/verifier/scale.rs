//! Witnesses that a search with no shortcuts would never finish, and one that ours can't.

use std::time::Duration;

use history::Model::{self, Append, FifoQueue, Register};
use verifier::Rejection::{self, Open, TooHard};
use verifier::confirm_witness;

use crate::notation::{key, ops, witness};

fn repeat(times: usize, op: impl Fn(usize) -> String) -> String {
    (0..times).map(|n| op(n) + ";").collect()
}

/// Puts forward `shown` as a witness of a history that also holds `left_out`.
fn confirm(model: Model, shown: &str, left_out: &str) -> Result<(), Rejection> {
    witness(model, &ops(&format!("{shown};{left_out}")), &(0..ops(shown).len()).collect::<Vec<_>>())
}

#[test]
fn three_hundred_pending_writes_can_not_explain_one_more_return() {
    let returns = repeat(301, |n| format!("{0}-{0} write 2; {1}-{1} read 1", 1000 + 2 * n, 1001 + 2 * n));
    let shown = returns + &repeat(300, |n| format!("{n}-? write 1"));
    let others = repeat(3000, |n| format!("{n}-? write {0}; {n}-? cas {0} 3", 10 + n));
    assert_eq!(confirm(Register, &shown, &others), Ok(()));
    assert_eq!(confirm(Register, &shown, "0-? write 1"), Err(Open));
}

#[test]
fn three_hundred_distinct_pending_writes_can_not_explain_one_more_refusal() {
    let shown =
        repeat(301, |n| format!("{0}-{0} write {n}; {1}-{1} cas {n} 0 refused", 1000 + 2 * n, 1001 + 2 * n));
    let pending = |times| repeat(times, |n| format!("{n}-? write {}", 1000 + n));
    assert_eq!(confirm(Register, &shown, &pending(300)), Ok(()));
    assert_eq!(confirm(Register, &shown, &pending(301)), Err(Open));
}

#[test]
fn pending_writes_that_are_read_later_can_not_explain_a_refusal() {
    let pending = repeat(200, |n| format!("{n}-? write {}", 1000 + n));
    let refusals =
        repeat(50, |n| format!("{0}-{0} write {n}; {1}-{1} cas {n} 0 refused", 1000 + 2 * n, 1001 + 2 * n));
    // The write keeps the last refusal from sharing its excuse with the first read.
    let reads =
        |times| repeat(times, |n| format!("{0}-{0} read {1}", 2000 + n, 1000 + n)) + "1500-1500 write 99";
    assert_eq!(confirm(Register, &format!("{pending}{refusals}{}", reads(151)), ""), Ok(()));
    assert_eq!(confirm(Register, &format!("{pending}{refusals}{}", reads(150)), ""), Err(Rejection::Legal));
}

#[test]
fn a_thousand_pending_dequeues_can_not_explain_one_more_vanished_value() {
    let shown =
        repeat(1001, |n| format!("{}-{} enqueue {n}", 3 * n, 3 * n + 40 + n % 7)) + "9000-9001 dequeue null";
    let pending = |times| repeat(times, |n| format!("{n}-? dequeue"));
    assert_eq!(confirm(FifoQueue, &shown, &pending(1000)), Ok(()));
    assert_eq!(confirm(FifoQueue, &shown, &pending(1001)), Err(Open));
}

#[test]
fn a_refusal_is_confirmed_amid_a_long_chain_of_swaps() {
    let chain =
        repeat(50_000, |n| format!("{0}-{0} write {n}; {1}-{1} cas {n} {2}", 2 * n, 2 * n + 1, n + 100_000));
    let pending = repeat(3000, |n| format!("{n}-? cas {n} {}", n + 200_000));
    assert_eq!(
        confirm(Register, "200000-200001 write a; 200002-200003 cas a b refused", &(chain + &pending)),
        Ok(())
    );
}

#[test]
fn a_long_list_of_concurrent_appends_is_confirmed() {
    let list: String = (0..20_000).rev().map(|n| format!(" {n}")).collect();
    let shown = repeat(20_001, |n| format!("0-1 append {n}")) + &format!("2-3 read list{list}");
    assert_eq!(confirm(Append, &shown, ""), Ok(()));
}

#[test]
fn a_hopeless_search_stops_at_its_time_limit_or_its_memory_limit() {
    // The queue is legal, so no bound refutes it.
    let history = ops(&(repeat(30, |n| format!("0-1 enqueue {n}; 2-3 dequeue {n}")) + "4-5 dequeue null"));
    assert_eq!(confirm_witness(key(FifoQueue, &history), &history, Duration::MAX), Err(TooHard));
    let easy = ops("0-1 read 1");
    assert_eq!(confirm_witness(key(Register, &easy), &easy, Duration::ZERO), Err(TooHard));
}
