//! Jepsen's sets, counters and banks, against their workloads' own rules applied to every read.

use std::io::Cursor;

use analysis::batch::check_file;
use history::{Options, Shape};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use verdict::Verdict;

struct Write {
    value: i64,
    kind: &'static str,
    start: usize,
    end: usize,
}

struct Read {
    /// The writes that it reflects. A bank's read has only the withdrawal of a 9.
    seen: Vec<i64>,
    start: usize,
    end: usize,
}

fn history(shape: Shape, rng: &mut SmallRng) -> (Vec<Write>, Vec<Read>) {
    let (mut writes, mut reads) = (Vec::<Write>::new(), Vec::new());
    for number in 0..8 {
        let start = 100 * (2 * number + rng.random_range(0..4)) + number;
        let end = start + 100 * rng.random_range(0..8) + 50;
        if number < 7 && rng.random() {
            let sign = if shape != Shape::Set && rng.random_ratio(1, 4) { -1 } else { 1 };
            let kind = *["ok", "ok", "info", "fail"].choose(rng).unwrap();
            writes.push(Write { value: sign * (1 + number as i64), kind, start, end });
            continue;
        }
        let seen = writes.iter().filter(|it| rng.random_bool(if it.kind == "fail" { 0.03 } else { 0.75 }));
        let mut seen: Vec<i64> = seen.map(|write| write.value).collect();
        if rng.random_ratio(1, 25) {
            seen.push(seen.first().copied().filter(|_| rng.random()).unwrap_or(9));
        }
        reads.push(Read { seen, start, end });
    }
    (writes, reads)
}

fn balances(read: &Read) -> [i64; 2] {
    [10 - read.seen.iter().sum::<i64>(), 10 + read.seen.iter().filter(|&&value| value != 9).sum::<i64>()]
}

fn file(shape: Shape, writes: &[Write], reads: &[Read]) -> String {
    let writes = writes.iter().map(|&Write { value, kind, start, end }| {
        let (f, value) = match shape {
            Shape::Bank => ("transfer", format!("{{:from 0 :to 1 :amount {value}}}")),
            _ => ("add", value.to_string()),
        };
        [(start, "invoke", f, value.clone()), (end, kind, f, value)]
    });
    let reads = reads.iter().map(|read| {
        let value = match (shape, balances(read)) {
            (Shape::Bank, [first, second]) => format!("{{0 {first} 1 {second}}}"),
            (Shape::Set, _) => format!("{:?}", read.seen),
            _ => read.seen.iter().sum::<i64>().to_string(),
        };
        [(read.start, "invoke", "read", "nil".to_owned()), (read.end, "ok", "read", value)]
    });
    let mut entries = Vec::new();
    for (process, pair) in writes.chain(reads).enumerate() {
        entries.extend(pair.map(|(time, kind, f, value)| {
            (time, format!("{{:process {process} :type :{kind} :f :{f} :value {value}}}\n"))
        }));
    }
    entries.sort();
    entries.into_iter().map(|(_, entry)| entry).collect()
}

/// The verifier's own rule must hold in each pass, and fail in each violation.
fn verdict(file: &str, shape: Shape, linearizable: bool) -> Verdict {
    let options = Options { model: Some(shape), linearizable, ..Options::default() };
    let (checked, _) = check_file(Cursor::new(file), &options, Default::default(), None, &()).unwrap();
    let (verdict, mut ops) = (checked.run_verdict.verdict(), Vec::new());
    if !linearizable && matches!(verdict, Verdict::Pass | Verdict::Violation) {
        let keep = |entry: history::Entry| {
            ops.push((entry.op.clone(), entry.place.is_final));
            Ok(())
        };
        history::read_as(Cursor::new(file), &Options { linearizable: true, ..options }, keep).unwrap();
        let illegal = verifier::illegal_stale_read(checked.model.group().unwrap(), &ops);
        assert_eq!(illegal.is_some(), verdict == Verdict::Violation, "{illegal:?}\n{file}");
    }
    verdict
}

/// Whether the transfers can have moved as much between a bank's first read and any one time as its last read shows.
fn has_snapshot_last(writes: &[Write], reads: &[Read]) -> bool {
    let first = reads.iter().min_by_key(|read| read.end).unwrap();
    let last = reads.iter().max_by_key(|read| read.start).unwrap();
    (0..last.end).any(|time| {
        let bound = |uncertain: fn(i64, i64) -> i64| -> i64 {
            let by = |write: &Write, time| match write.kind {
                _ if time <= write.start => [0, 0],
                "fail" => [0, 0],
                "ok" if write.end < time => [write.value; 2],
                _ => [0, write.value],
            };
            let change = |write| {
                let ([one, other], [_, seen_first]) = (by(write, time), by(write, first.end));
                uncertain(one, other) + uncertain(0, -seen_first)
            };
            writes.iter().map(change).sum()
        };
        (bound(i64::min)..=bound(i64::max)).contains(&(balances(last)[1] - balances(first)[1]))
    })
}

fn is_hardly_read(shape: Shape, writes: &[Write], reads: &[Read]) -> bool {
    let mut acknowledged = writes.iter().filter(|write| write.kind == "ok");
    let unread = acknowledged.clone().filter(|write| reads.iter().all(|read| read.start < write.start));
    let shows_a_write = |read: &Read| match shape {
        Shape::Bank => balances(read) != balances(&reads[0]),
        _ => read.seen.iter().sum::<i64>() != 0,
    };
    2 * unread.count() > acknowledged.clone().count()
        || !writes.is_empty() && acknowledged.clone().next().is_none() && !reads.iter().any(shows_a_write)
        || shape == Shape::Bank
            && acknowledged.clone().next().is_some()
            && acknowledged.all(|write| reads.iter().all(|read| write.end < read.start))
}

fn compare(shape: Shape, keeps_rule: fn(&Read, &[Write], &[Read]) -> bool) {
    let (mut only_stale, mut violated, mut undecided) = (0, 0, 0);
    let cases: u64 = std::env::var("CASES").map_or(1000, |cases| cases.parse().unwrap());
    for seed in 0..cases {
        let (writes, reads) = history(shape, &mut SmallRng::seed_from_u64(seed));
        let file = file(shape, &writes, &reads);
        let verdict = |linearizable| verdict(&file, shape, linearizable);
        let may_have_lost = shape == Shape::Bank && !has_snapshot_last(&writes, &reads);
        match (verdict(false), reads.iter().all(|read| keeps_rule(read, &writes, &reads)), verdict(true)) {
            (Verdict::Invalid, true, _) if is_hardly_read(shape, &writes, &reads) => {}
            (Verdict::Pass, true, _) if is_hardly_read(shape, &writes, &reads) => {
                panic!("seed {seed}: a pass, although the writes were hardly read\n{file}")
            }
            (Verdict::Pass, true, Verdict::Pass) => {}
            (Verdict::Pass, true, Verdict::Violation) if !may_have_lost => only_stale += 1,
            (Verdict::Unknown, true, Verdict::Violation) if may_have_lost => {}
            (Verdict::Violation, false, Verdict::Violation) => violated += 1,
            (Verdict::Unknown, true, Verdict::Violation) if shape == Shape::Counter => undecided += 1,
            other => panic!("seed {seed}: {other:?}\n{file}"),
        }
    }
    assert!(
        only_stale > cases / 50 && violated > cases / 50 && undecided < cases / 50,
        "{only_stale} only stale, {violated} violated, {undecided} undecided"
    );
}

#[test]
fn a_set_may_neither_lose_nor_invent_a_value() {
    compare(Shape::Set, |read, writes, reads| {
        let last = reads.iter().max_by_key(|read| read.start).unwrap();
        let is_right = |value: &i64| {
            writes.iter().any(|add| add.value == *value && add.kind != "fail" && add.start < read.end)
                && read.seen.iter().filter(|other| *other == value).count() == 1
                && (last.start < read.end || last.seen.contains(value))
        };
        read.seen.iter().all(is_right)
            && writes
                .iter()
                .all(|add| add.kind != "ok" || last.start < add.end || last.seen.contains(&add.value))
    });
}

#[test]
fn a_count_must_be_within_its_bounds() {
    compare(Shape::Counter, |read, writes, _| {
        let bound = |uncertain: fn(i64, i64) -> i64| -> i64 {
            let possible = writes.iter().filter(|add| add.kind != "fail" && add.start < read.end);
            possible
                .map(|add| {
                    if add.kind == "ok" && add.end < read.start { add.value } else { uncertain(add.value, 0) }
                })
                .sum()
        };
        (bound(i64::min)..=bound(i64::max)).contains(&read.seen.iter().sum::<i64>())
    });
}

#[test]
fn a_banks_balances_must_add_up_and_not_be_negative() {
    compare(Shape::Bank, |read, writes, reads| {
        let ([first, second], earliest) = (balances(read), reads.iter().min_by_key(|read| read.end).unwrap());
        let bound = |by: &Read, uncertain: fn(i64, i64) -> i64| -> i64 {
            let possible = writes.iter().filter(|write| write.kind != "fail" && write.start < by.end);
            possible.map(|write| uncertain(write.value, 0)).sum()
        };
        let reach = bound(read, i64::min) - bound(earliest, i64::max)
            ..=bound(read, i64::max) - bound(earliest, i64::min);
        reach.contains(&(second - balances(earliest)[1]))
            && first >= 0
            && second >= 0
            && first + second == balances(&reads[0]).iter().sum::<i64>()
    });
}

/// Five clients make 400 transfers among 8 accounts. Reads lag by up to `lag` transfers, and the last entry is `last_f`.
fn simulated_bank(seed: u64, lag: usize, loses: bool, last_f: &str) -> String {
    let (mut rng, mut file, mut states) = (SmallRng::seed_from_u64(seed), String::new(), vec![[10_000; 8]]);
    let mut open = [const { None::<(&str, &str, String)> }; 5];
    for turn in 0..=405 {
        let process = if turn < 400 { rng.random_range(0..5) } else { turn % 5 };
        let mut entry = |process: usize, kind: &str, f: &str, value: &str| {
            file += &format!("{{:process {process} :type :{kind} :f :{f} :value {value}}}\n");
        };
        if let Some((kind, f, value)) = open[process].take() {
            entry(process, kind, f, &value);
        }
        if turn % 15 == 0 {
            let state = states[(states.len() - 1).saturating_sub(rng.random_range(0..=lag))];
            let balances: String = (0..8).map(|account| format!("{account} {} ", state[account])).collect();
            let f = if turn == 405 { last_f } else { "read" };
            entry(5, "invoke", f, "nil");
            entry(5, "ok", f, &format!("{{{balances}}}"));
        } else if turn < 400 {
            let (from, is_lost) = (rng.random_range(0..8), loses && turn == 200);
            let (to, amount) =
                ((from + rng.random_range(1..8)) % 8, if is_lost { 500 } else { rng.random_range(1..6) });
            let kind = if !is_lost && rng.random_ratio(1, 20) { "info" } else { "ok" };
            let mut state = states[states.len() - 1];
            (state[from], state[to]) = (state[from] - amount, state[to] + amount);
            states.extend((!is_lost && (kind == "ok" || rng.random())).then_some(state));
            let value = format!("{{:from {from} :to {to} :amount {amount}}}");
            entry(process, "invoke", "transfer", &value);
            open[process] = Some((kind, "transfer", value));
        }
    }
    file
}

#[test]
fn a_bank_may_lag_and_may_not_lose_a_transfer() {
    for seed in 0..100 {
        for (lag, loses, last_f, expected) in [
            (0, false, "final-read", Verdict::Pass),
            (100, false, "read", Verdict::Pass),
            (0, true, "final-read", Verdict::Violation),
            (0, true, "read", Verdict::Unknown),
        ] {
            let file = simulated_bank(seed, lag, loses, last_f);
            assert_eq!(verdict(&file, Shape::Bank, false), expected, "seed {seed}, {lag}, {loses}, {last_f}");
        }
    }
}
