//! A consumer of one correct log, whose polls may abort or time out, and the ways in which one can go wrong.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{in_turn, outcome};

const MESSAGES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    AbortIsNotRewound,
    SeekMissesTheHead,
    TimedOutSendMoves,
    UnsuccessfulPollInvents,
}

/// The file, and whether the `bug` showed in it. Message `n` is at offset `2n`.
fn history(rng: &mut SmallRng, bug: Option<Bug>) -> (String, bool) {
    let (mut ops, mut has_shown) = (Vec::new(), false);
    for n in 0..MESSAGES {
        let kind = if n > 0 && rng.random_ratio(1, 4) { "info" } else { "ok" };
        let moves = kind == "info" && bug == Some(Bug::TimedOutSendMoves);
        has_shown |= moves;
        ops.push(format!(
            "{} {kind} send; [[:send 7 {n}]]; [[:send 7 [{} {n}]]]",
            10 + n,
            2 * n - usize::from(moves)
        ));
    }
    ops.push("9 info send; [[:send 7 99]]; [[:send 7 [3 99]]]".to_owned());
    let poll = |process, kind, from, to, added| {
        let messages = String::from_iter((from..to).map(|n| format!("[{} {}]", 2 * n, n + added)));
        format!("{process} {kind} txn; [[:poll]]; [[:poll {{7 [{messages}]}}]]")
    };
    ops.push(poll(2, "ok", 0, MESSAGES, 0));
    let seeks = bug == Some(Bug::SeekMissesTheHead) || rng.random();
    ops.push(format!("1 ok assign; [7] :seek-to-beginning? {seeks}; [7]"));
    let mut position =
        if seeks { usize::from(bug == Some(Bug::SeekMissesTheHead)) } else { rng.random_range(0..3) };
    has_shown |= seeks && position > 0;
    let mut is_ahead = false;
    while position < MESSAGES {
        let end = MESSAGES.min(position + rng.random_range(1..4));
        let kind = *["ok", "ok", "fail", "info", "silent"].choose(rng).unwrap();
        let invents = bug == Some(Bug::UnsuccessfulPollInvents) && matches!(kind, "fail" | "info");
        has_shown |= invents || is_ahead && kind != "silent";
        ops.push(match kind {
            "silent" => "1 fail txn; [[:poll]]".to_owned(),
            _ => poll(1, kind, position, end, if invents { 100 } else { 0 }),
        });
        is_ahead |= kind == "fail" && bug == Some(Bug::AbortIsNotRewound);
        if kind == "ok" || kind == "info" && rng.random() || kind == "fail" && is_ahead {
            position = end;
        }
    }
    (in_turn(&ops), has_shown)
}

#[test]
fn each_bug_is_a_violation_and_a_correct_log_passes() {
    use Bug::*;
    for bug in [
        None,
        Some(AbortIsNotRewound),
        Some(SeekMissesTheHead),
        Some(TimedOutSendMoves),
        Some(UnsuccessfulPollInvents),
    ] {
        let mut violations = 0;
        for seed in 0..300 {
            let (file, has_shown) = history(&mut SmallRng::seed_from_u64(seed), bug);
            assert_eq!(
                outcome(&file),
                if has_shown { "Violation" } else { "Pass" },
                "{bug:?}, {seed}\n{file}"
            );
            violations += u32::from(has_shown);
        }
        assert_eq!(violations > 100, bug.is_some());
    }
}

#[test]
fn a_poll_that_timed_out_may_have_moved_the_consumer_only_forwards() {
    let sends = [0, 1, 2].map(|n| format!("0 ok send; [[:send 7 {n}]]; [[:send 7 [{n} {n}]]]"));
    for (next, expected) in [(0, "Violation"), (1, "Pass"), (2, "Pass")] {
        let polls = [
            "2 ok poll; [[:poll]]; [[:poll {7 [[0 0] [1 1] [2 2]]}]]",
            "1 ok assign; [7]",
            "1 ok poll; [[:poll]]; [[:poll {7 [[0 0]]}]]",
            "1 info poll; [[:poll]]",
            &format!("1 ok poll; [[:poll]]; [[:poll {{7 [[{next} {next}]]}}]]"),
        ];
        assert_eq!(outcome(&(in_turn(&sends) + &in_turn(&polls))), expected, "{next}");
    }
}
