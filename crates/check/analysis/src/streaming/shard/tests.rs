//! Compares the incremental check of a key with a check of its whole history.

use std::cell::Cell;
use std::time::Duration;

use history::evidence::Evidence;
use history::{
    Anomaly, Call, Header, KeyHistory, Model, NodeId, Op, OpId, OpSetDigest, Outcome, Reply, Skew, Value,
};
use rustc_hash::FxHashMap;
use synthetic::{Flaw, MILLISECOND, Mix, Recipe};
use verdict::{KeyCounts, Violation};

use super::*;
use crate::KeyVerdict;
use crate::streaming::arrivals::{Arrivals, Batch};
use crate::streaming::recheck::{Ending, Lookup, Recheck, violation_before};

const KEY: u64 = 7;
const ROUND: i64 = 25 * MILLISECOND;

/// A record in memory, which counts how often it is read through.
struct Bucket<'a> {
    ops: &'a [Op],
    scans: Cell<u32>,
}

impl Lookup for Bucket<'_> {
    fn fetch(&self, id: OpId, _: Moment) -> anyhow::Result<Option<Timed>> {
        Ok(self.ops.iter().find(|op| op.id == id).map(timed))
    }

    fn scan(&self, _: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> anyhow::Result<()> {
        self.scans.set(self.scans.get() + 1);
        Ok(self.ops.iter().try_for_each(|op| sink(&timed(op)))?)
    }
}

fn timed(op: &Op) -> Timed {
    Timed {
        key: KEY,
        op: op.clone(),
        is_final: false,
        orphan: false,
        is_late: false,
        margin: Default::default(),
    }
}

struct Followed {
    keys: KeyCounts,
    violation: Option<Violation>,
    excused: u64,
    scans: u32,
    /// The most operations that were held at once, pending ones apart.
    max_held: usize,
    /// The sum of the lengths of the windows.
    searched: u64,
}

fn config(model: Model) -> CheckConfig {
    CheckConfig {
        all_keys_are_home_keys: false,
        timeout: Duration::from_secs(1),
        model,
        key_timeout: Duration::from_secs(600),
        key_memory: 1 << 30,
        keep_certificates: true,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::ZERO,
    }
}

/// Takes `ops` through a shard and a recheck as a long run would, and verifies the evidence against all of them.
/// Those that began after `gap` are said to be incomplete.
fn follow(model: Model, ops: &[Op], gap: Moment) -> Followed {
    follow_within(&Scratch::default(), model, ops, gap)
}

fn follow_within(scratch: &Scratch, model: Model, ops: &[Op], gap: Moment) -> Followed {
    let check_config = config(model);
    let (bucket, mut evidence) = (Bucket { ops, scans: Cell::new(0) }, Vec::new());
    let (mut shard, mut recheck, mut max_held) = (
        Shard::new(check_config, Share { index: 1, of: 3 }, &mut evidence, scratch),
        Recheck::new(check_config),
        0,
    );
    let (mut arrivals, mut taken) = (Arrivals::default(), 0);
    let mut advance = |ops: &[&Op], watermark| {
        arrivals.add(Batch::new(1).fill(|batch| batch.extend(ops.iter().rev().map(|op| timed(op)))));
        let frontier = Frontier { watermark, gap };
        let due = arrivals.due(0, frontier).inspect(|_| taken += 1);
        recheck.open(shard.advance(frontier, due).unwrap(), &bucket).unwrap();
        arrivals.pass(frontier);
        let early = arrivals.due(0, Frontier { watermark: Moment::NEVER, gap }).count();
        max_held = max_held.max(early + shard.shared.open.get(KEY).map_or(0, |open| open.len()));
    };

    let mut by_start: Vec<&Op> = ops.iter().collect();
    by_start.sort_by_key(|op| op.earliest());
    let round = |op: &Op| op.earliest().0.div_euclid(ROUND.into());
    for ops in by_start.chunk_by(|one, next| round(one) == round(next)) {
        // A little behind, so that some operations arrive ahead of their round.
        advance(ops, Moment((round(ops[0]) + 1) * i128::from(ROUND) - i128::from(ROUND / 5)));
    }
    advance(&[], Moment::NEVER);
    assert_eq!(taken, ops.len());

    let searched = shard.shared.searched;
    let (mut analysis, others) = shard.conclude(&Questions::default()).unwrap();
    let ending = Ending {
        watermark: gap,
        drained: true,
        drained_at: Default::default(),
        operations: u64::MAX,
        header: Header::of_run(model, 0),
    };
    recheck.close(others, &ending, &bucket, &mut analysis, &mut evidence).unwrap();
    let keys = analysis.tally.keys();
    if keys.passed == 1 {
        assert_eq!(analysis.tally.certified(), ops.iter().map(|op| OpSetDigest::of(op.id)).sum());
    }
    if keys.unknown == 0 {
        assert_eq!(
            evidence_shows_legal(KeyHistory { model, drained: true, ops }, &evidence),
            keys.passed == 1
        );
    }
    Followed {
        keys,
        violation: analysis.tally.violations().first().cloned(),
        excused: analysis.writes.excused,
        scans: bucket.scans.get(),
        max_held,
        searched,
    }
}

fn evidence_shows_legal(history: KeyHistory, evidence: &[u8]) -> bool {
    let indexes: FxHashMap<evidence::Name, u32> =
        history.ops.iter().map(|op| op.id.into()).zip(0..).collect();
    let mut order = Vec::new();
    for entry in evidence::Reader::binary(evidence) {
        match entry.unwrap().1 {
            Evidence::Order(piece) => order.extend(piece.iter().map(|name| indexes[name])),
            Evidence::Afresh => order.clear(),
            Evidence::Witness { ops, writes } => {
                let show = |name| {
                    let op = &history.ops[indexes[name] as usize];
                    verifier::as_write(op).filter(|_| writes.contains(name)).unwrap_or(op.clone())
                };
                let witness: Vec<Op> = ops.iter().map(show).collect();
                verifier::confirm_witness(history, &witness, Duration::MAX).unwrap();
                return false;
            }
        }
    }
    verifier::confirm_order(history, &order).unwrap();
    true
}

/// A history with every complication that a run can have, in a mixture that `seed` decides.
fn troubled(model: Model, operations: usize, seed: u64) -> Recipe {
    let pick = |prime: u64, of: u64| (seed.wrapping_mul(prime) >> 3) % of;
    let plain = Recipe::new(model, operations);
    Recipe {
        seed,
        gap: [MILLISECOND / 2, 2 * MILLISECOND, 30 * MILLISECOND][pick(31, 3) as usize],
        latency: [MILLISECOND, 8 * MILLISECOND][pick(37, 2) as usize],
        skew: [0, MILLISECOND / 4, 2 * MILLISECOND][pick(41, 3) as usize],
        skew_varies: true,
        failed: 0.02,
        unknown: [0.0, 0.05][pick(43, 2) as usize],
        late: [20 * MILLISECOND, 2000 * MILLISECOND][pick(47, 2) as usize],
        found: [1.0, 1.0, 0.0][pick(53, 3) as usize],
        mix: Mix { delete: [0, 5][pick(59, 2) as usize], ..plain.mix },
        ..plain
    }
}

/// Gives one read the answer of another nearby, which may or may not be legal.
fn swap_an_answer(ops: &mut [Op], seed: u64) {
    let reads: Vec<usize> = (0..ops.len())
        .filter(|&at| matches!(ops[at].reply(), Some(Reply::Saw(_) | Reply::List(_))))
        .collect();
    let to = (seed as usize * 7919) % (reads.len() - 8) + 8;
    let answer = ops[reads[to - 1 - seed as usize % 8]].reply().unwrap().clone();
    let Outcome::Ok { reply, .. } = &mut ops[reads[to]].outcome else { unreachable!() };
    *reply = answer;
}

#[test]
fn following_and_checking_whole_give_the_same_verdicts() {
    let mut verdicts = [0, 0];
    for model in [Model::Register, Model::Append, Model::FifoQueue] {
        for seed in 0..if model == Model::Register { 1500 } else { 200 } {
            let mut ops = troubled(model, 200, seed).generate();
            if seed % 3 > 0 {
                swap_an_answer(&mut ops, seed);
            }
            let whole =
                KeyVerdict::on(KeyHistory { model, drained: true, ops: &ops }, &checker::Limits::default());
            let KeyCounts { passed, violated, .. } = follow(model, &ops, Moment::NEVER).keys;
            let expected =
                (matches!(whole, KeyVerdict::Passed { .. }), matches!(whole, KeyVerdict::Violated { .. }));
            assert_eq!((passed == 1, violated == 1), expected, "{model}, seed {seed}");
            verdicts[violated as usize] += 1;
        }
    }
    assert!(verdicts.iter().all(|&count| count > 400), "both verdicts must be common: {verdicts:?}");
}

/// With no memory, the key and its pending operations go to disk after every round.
#[test]
fn a_key_that_is_kept_on_disk_gets_the_same_verdict_with_no_more_readings_of_the_record() {
    let mut verdicts = [0, 0];
    for model in [Model::Register, Model::Append, Model::FifoQueue] {
        for seed in 0..150 {
            let mut ops = Recipe { unknown: 0.1, ..troubled(model, 300, seed) }.generate();
            if seed % 3 == 0 {
                swap_an_answer(&mut ops, seed);
            }
            let gap = if seed % 5 == 0 { ops[250].earliest() } else { Moment::NEVER };
            let [in_memory, on_disk] = [Scratch::DEFAULT_MEMORY, 0]
                .map(|memory| follow_within(&Scratch::new(&std::env::temp_dir(), memory), model, &ops, gap));
            assert_eq!(
                (on_disk.keys, on_disk.scans),
                (in_memory.keys, in_memory.scans),
                "{model}, seed {seed}"
            );
            verdicts[on_disk.keys.violated as usize] += 1;
        }
    }
    assert!(verdicts.iter().all(|&count| count > 40), "both verdicts must be common: {verdicts:?}");
}

/// A long backlog is packed, and is checked only now and then. Every other history has a gap in its second half.
#[test]
fn following_and_checking_whole_agree_behind_a_long_backlog() {
    let mut verdicts = [0, 0];
    for (model, read) in [(Model::Append, 3), (Model::FifoQueue, 15), (Model::FifoQueue, 60)] {
        for seed in 0..200 {
            let recipe = troubled(model, 1200, seed);
            let mut ops = Recipe { mix: Mix { read, write: 100, ..recipe.mix }, ..recipe }.generate();
            if seed % 3 > 0 {
                swap_an_answer(&mut ops, seed);
            }
            let gap =
                if seed % 2 == 0 { Moment::NEVER } else { ops[600 + seed as usize * 37 % 600].earliest() };
            let known: Vec<Op> =
                ops.iter().filter_map(|op| crate::streaming::follow::known_before(gap, op)).collect();
            let history = KeyHistory { model, drained: gap == Moment::NEVER, ops: &known };
            let is_legal =
                matches!(checker::check(history, &Default::default()), checker::CheckResult::Legal { .. });
            let KeyCounts { passed, violated, .. } = follow(model, &ops, gap).keys;
            let expected = (is_legal && gap == Moment::NEVER, !is_legal);
            assert_eq!((passed == 1, violated == 1), expected, "{model}, {read} reads, seed {seed}");
            verdicts[violated as usize] += 1;
        }
    }
    assert!(verdicts.iter().all(|&count| count > 20), "both verdicts must be common: {verdicts:?}");
}

/// Has one answer in `one_in` arrive later by `delay`, which keeps a legal history legal.
fn delay_answers(ops: &mut [Op], one_in: usize, delay: i64) {
    for op in ops.iter_mut().step_by(one_in) {
        if let Outcome::Ok { end, .. } = &mut op.outcome {
            end.0 += delay;
        }
    }
}

/// Every other history has a gap in its second half.
#[test]
fn following_and_checking_whole_agree_behind_slow_requests() {
    let mut verdicts = [0, 0];
    for model in [Model::Register, Model::Append, Model::FifoQueue] {
        for seed in 0..120 {
            let recipe = Recipe { found: 1.0, ..troubled(model, 1000, seed) };
            let write = if model == Model::Append { 5 } else { 40 };
            let mut ops = Recipe { mix: Mix { write, ..recipe.mix }, ..recipe }.generate();
            delay_answers(&mut ops, [37, 170, 450][seed as usize / 6 % 3], 200 * recipe.gap);
            if seed % 3 > 0 {
                swap_an_answer(&mut ops, seed);
            }
            let gap =
                if seed % 2 == 0 { Moment::NEVER } else { ops[500 + seed as usize * 37 % 500].earliest() };
            let known: Vec<Op> =
                ops.iter().filter_map(|op| crate::streaming::follow::known_before(gap, op)).collect();
            let history = KeyHistory { model, drained: gap == Moment::NEVER, ops: &known };
            let is_legal = checker::find_order(history, &Default::default()).is_ok();
            let KeyCounts { passed, violated, .. } = follow(model, &ops, gap).keys;
            assert_eq!(passed == 1, is_legal && gap == Moment::NEVER, "{model}, seed {seed}");
            // A witness with a request that ended after the gap proves nothing, and either check may find another.
            let is_proved = violation_before(&config(model), gap, &ops).is_some();
            assert!(if violated == 1 { !is_legal } else { !is_proved }, "{model}, seed {seed}");
            assert!(gap < Moment::NEVER || is_proved != is_legal, "{model}, seed {seed}");
            verdicts[violated as usize] += 1;
        }
    }
    assert!(verdicts.iter().all(|&count| count > 40), "both verdicts must be common: {verdicts:?}");
}

/// Each slow request overlaps 4,000 operations and 80 rounds.
#[test]
fn slow_requests_on_a_hot_key_have_each_operation_searched_only_a_few_times() {
    for (model, read, write) in
        [(Model::Register, 50, 30), (Model::FifoQueue, 55, 45), (Model::Append, 998, 2)]
    {
        let plain = Recipe::new(model, 30_000);
        let mix = Mix { read, write, ..plain.mix };
        let mut ops = Recipe { mix, gap: MILLISECOND / 2, found: 1.0, ..plain }.generate();
        delay_answers(&mut ops, 100, 2000 * MILLISECOND);
        let Followed { keys, scans, searched, max_held, .. } = follow(model, &ops, Moment::NEVER);
        assert_eq!((keys.passed, scans), (1, 0), "{model}");
        assert!(searched < 4 * 30_000 && max_held < 5 * 4000, "{model}: {searched}, {max_held}");
    }
}

#[test]
fn a_violation_behind_a_slow_request_is_found_without_another_arrival() {
    let mut ops = Recipe { found: 1.0, ..Recipe::new(Model::Register, 1000) }.generate();
    Flaw::Corrupt.plant(Model::Register, &mut ops);
    delay_answers(&mut ops, 1000, 5000 * MILLISECOND);
    let mut shard =
        Shard::new(config(Model::Register), Share { index: 1, of: 3 }, io::sink(), &Scratch::default());
    let mut arrivals = Arrivals::default();
    arrivals.add(Batch::new(1).fill(|batch| batch.extend(ops.iter().map(timed))));
    let finds = |round: &i64| {
        let frontier = Frontier { watermark: Moment((round * ROUND).into()), gap: Moment::NEVER };
        let suspects = shard.advance(frontier, arrivals.due(0, frontier)).unwrap();
        arrivals.pass(frontier);
        !suspects.is_empty()
    };
    assert!((0..5100 * MILLISECOND / ROUND).find(finds).is_some());
}

#[test]
fn following_and_checking_whole_agree_on_revisions() {
    let mut verdicts = [0, 0];
    for seed in 0..1500 {
        let mut ops = Recipe { found: 1.0, ..troubled(Model::Register, 200, seed) }.generate();
        let rule = |ops: &[Op]| {
            KeyVerdict::on(
                KeyHistory { model: Model::Register, drained: true, ops },
                &checker::Limits::default(),
            )
        };
        let KeyVerdict::Passed { order, .. } = rule(&ops) else { panic!("seed {seed}") };
        synthetic::number_changes(&mut ops, &order, seed);
        if let Some(revisions) = &mut ops[seed as usize * 7919 % 200].revisions {
            let revision = if seed % 2 == 0 { &mut revisions.key } else { &mut revisions.store };
            *revision = revision.map(|revision| revision.saturating_add_signed(seed as i64 % 5 - 2));
        }
        let is_legal = matches!(rule(&ops), KeyVerdict::Passed { .. });
        let KeyCounts { passed, violated, .. } = follow(Model::Register, &ops, Moment::NEVER).keys;
        assert_eq!((passed == 1, violated == 1), (is_legal, !is_legal), "seed {seed}");
        verdicts[violated as usize] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 400), "both verdicts must be common: {verdicts:?}");
}

#[test]
fn a_busy_register_is_followed_in_little_memory_and_never_read_again() {
    for seed in 0..60 {
        let recipe = Recipe { found: 1.0, landing: 0.1, ..troubled(Model::Register, 30_000, seed) };
        let followed = follow(Model::Register, &recipe.generate(), Moment::NEVER);
        assert_eq!((followed.keys.passed, followed.scans), (1, 0), "seed {seed}");
        assert!(followed.max_held < 300, "seed {seed} held {}", followed.max_held);
    }
}

#[test]
fn lists_and_queues_are_followed_without_being_read_again() {
    for (model, seed) in
        [Model::Append, Model::FifoQueue].into_iter().flat_map(|model| (0..24).map(move |seed| (model, seed)))
    {
        let recipe = Recipe { landing: 0.1, ..troubled(model, 1200, seed) };
        let followed = follow(model, &recipe.generate(), Moment::NEVER);
        assert_eq!((followed.keys.passed, followed.scans), (1, 0), "{model}, seed {seed}");
        assert!(followed.max_held < 400, "{model}, seed {seed} held {}", followed.max_held);
    }
}

#[test]
fn a_write_that_lands_hours_late_is_understood() {
    let hour = 3_600_000 * MILLISECOND;
    let recipe = Recipe {
        gap: hour / 1000,
        pending: 300,
        landing: 1.0,
        late: 3 * hour,
        found: 1.0,
        ..Recipe::new(Model::Register, 6000)
    };
    let followed = follow(Model::Register, &recipe.generate(), Moment::NEVER);
    assert_eq!((followed.keys.passed, followed.scans), (1, 0));
}

#[test]
fn an_excerpt_proves_a_violation_of_a_register() {
    for flaw in [Flaw::Stale, Flaw::Lost, Flaw::Corrupt, Flaw::Future, Flaw::Fork] {
        let mut ops = Recipe { pending: 300, found: 1.0, ..Recipe::new(Model::Register, 20_000) }.generate();
        flaw.plant(Model::Register, &mut ops);
        let followed = follow(Model::Register, &ops, Moment::NEVER);
        assert_eq!((followed.keys.violated, followed.scans), (1, 0), "{flaw:?}");
    }
}

fn op(seq: u64, call: Call, at_ms: i64, reply: Option<Reply>) -> Op {
    let start = Time(at_ms * MILLISECOND);
    let outcome =
        reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start.0 + MILLISECOND), reply });
    Op {
        id: OpId { worker: 0, seq },
        call,
        start,
        outcome,
        skew: Skew(0),
        host: None,
        node: None,
        revisions: None,
    }
}

/// The excerpt alone is illegal here: only a delete that it has forgotten can explain the `null`.
#[test]
fn an_excerpt_proves_nothing_where_a_dropped_delete_could_explain_it() {
    let ops = [
        op(0, Call::Write(Value::Int(0)), 100, Some(Reply::Done)),
        op(1, Call::Read, 200, Some(Reply::Saw(None))),
    ];
    let violated_keys = |deletes_until| {
        let wanted = vec![ops[0].id];
        let stuck_window = crate::streaming::follow::StuckWindow {
            may_lack_pending: false,
            watermark: Moment::NEVER,
            window: ops[1..].to_vec(),
            witness_began: ops[1].earliest(),
            wanted,
            deletes_until,
        };
        let check_config = CheckConfig {
            all_keys_are_home_keys: false,
            timeout: Duration::from_secs(1),
            model: Model::Register,
            key_timeout: Duration::MAX,
            key_memory: 1 << 30,
            keep_certificates: false,
            searches_violated_keys: false,
            payloads: Default::default(),
            duration: Duration::ZERO,
        };
        let mut recheck = Recheck::new(check_config);
        let suspect = Suspect {
            violation: None,
            key: KEY,
            operations: 3,
            since: Moment::NEVER,
            stuck_window: Some(StuckAt::Window(stuck_window)),
        };
        recheck.open(vec![suspect], &Bucket { ops: &ops, scans: Cell::new(0) }).unwrap();
        recheck.violated_keys()
    };
    assert_eq!(violated_keys(Moment((99 * MILLISECOND).into())), 1);
    assert_eq!(violated_keys(Moment((100 * MILLISECOND).into())), 0);
    assert_eq!(violated_keys(Moment(i64::MAX.into())), 0);
}

#[test]
fn a_gap_hides_what_follows_it_and_not_what_precedes_it() {
    let write = |seq, at_ms| op(seq, Call::Write(Value::Int(seq as i64)), at_ms, Some(Reply::Done));
    let stale = op(2, Call::Read, 300, Some(Reply::Saw(Some(Value::Int(0)))));
    let ops = [write(0, 100), write(1, 200), stale, write(3, 900)];
    let keys = |gap_ms: i64| follow(Model::Register, &ops, Moment((gap_ms * MILLISECOND).into())).keys;
    assert_eq!(keys(400), KeyCounts { total: 1, passed: 0, violated: 1, unknown: 0 });
    assert_eq!(keys(301), KeyCounts { total: 1, passed: 0, violated: 0, unknown: 1 });
    assert_eq!(keys(50), KeyCounts { total: 1, passed: 0, violated: 0, unknown: 1 });
}

/// All of these are violated at the read of `null`, long before anything else has happened.
#[test]
fn what_comes_later_tells_a_stale_read_from_a_lost_write() {
    let (written, gone) = (Some(Value::Int(0)), None);
    let named = |later: &[(u16, Option<Value>)]| {
        let mut ops = vec![op(0, Call::Write(Value::Int(0)), 100, Some(Reply::Done))];
        for (seq, (node, saw)) in (1..).zip([&[(1, None)], later].concat()) {
            let read = op(seq, Call::Read, 60_000 * seq as i64, Some(Reply::Saw(saw)));
            ops.push(Op { node: Some(NodeId(node)), ..read });
        }
        let Followed { violation, scans, .. } = follow(Model::Register, &ops, Moment::NEVER);
        assert_eq!(scans, 0);
        let Violation { kind, explanation, .. } = violation.unwrap();
        (kind, explanation.contains("has not been seen"))
    };
    assert_eq!(named(&[(1, gone.clone()), (2, written.clone())]), (Anomaly::StaleRead, false));
    assert_eq!(named(&[(2, gone.clone())]), (Anomaly::LostWrite, false));
    assert_eq!(named(&[]), (Anomaly::LostWrite, false));
    // One node repeats itself for longer than is kept, which proves nothing.
    assert_eq!(named(&[vec![(1, gone); 100], vec![(2, written)]].concat()), (Anomaly::StaleRead, true));
}

#[test]
fn a_value_that_vanishes_is_counted_when_an_old_unknown_delete_excuses_it() {
    let op = |seq: u64, call, reply: Option<Reply>| {
        let start = seq as i64 * ROUND;
        let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start + 1), reply });
        Op {
            id: OpId { worker: 0, seq },
            call,
            start: Time(start),
            outcome,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        }
    };
    let excused = |last_read: Option<Value>| {
        let ops = [
            op(0, Call::Delete, None),
            op(1, Call::Write(1.into()), Some(Reply::Done)),
            op(2, Call::Read, Some(Reply::Saw(Some(1.into())))),
            op(3, Call::Read, Some(Reply::Saw(last_read))),
        ];
        follow(Model::Register, &ops, Moment::NEVER).excused
    };
    assert_eq!((excused(Some(1.into())), excused(None)), (0, 1));
}

/// Short rounds stand for a live checker, and a single round for `faultline check`.
#[test]
fn the_counts_of_a_violated_registers_writes_do_not_depend_on_its_rounds() {
    let (model, mut counted) = (Model::Register, 0);
    for seed in 0..100 {
        let mut ops = troubled(model, 2000, seed).generate();
        let rest = ops.split_off(1000);
        Flaw::Stale.plant(model, &mut ops);
        ops.extend(rest);
        ops.sort_by_key(Op::earliest);
        let writes = |round: usize| {
            let (check_config, bucket) = (config(model), Bucket { ops: &ops, scans: Cell::new(0) });
            let mut shard =
                Shard::new(check_config, Share { index: 1, of: 3 }, io::sink(), &Scratch::default());
            let (mut arrivals, mut recheck) = (Arrivals::default(), Recheck::new(check_config));
            arrivals.add(Batch::new(1).fill(|batch| batch.extend(ops.iter().map(timed))));
            for watermark in ops.iter().step_by(round).map(Op::earliest).chain([Moment::NEVER]) {
                let frontier = Frontier { watermark, gap: Moment::NEVER };
                recheck.open(shard.advance(frontier, arrivals.due(0, frontier)).unwrap(), &bucket).unwrap();
                arrivals.pass(frontier);
            }
            let (mut analysis, others) = shard.conclude(&Questions::default()).unwrap();
            let (header, drained_at) = (Header::of_run(model, 0), Default::default());
            let ending =
                Ending { watermark: Moment::NEVER, drained: true, drained_at, operations: 2000, header };
            recheck.close(others, &ending, &bucket, &mut analysis, &mut std::io::sink()).unwrap();
            (analysis.tally.keys().violated == 1).then_some(analysis.writes)
        };
        assert_eq!(writes(7), writes(2000), "seed {seed}");
        counted += writes(7).map_or(0, |writes| writes.unobserved);
    }
    assert!(counted > 1000, "{counted}");
}
