//! Compares the lock checker and the verifier with brute force.
//!
//! For a longer run: `CASES=1000000 cargo test --release -p checker --test lock`.

use std::time::Duration;

use checker::{CheckResult, Limits};
use history::lock::{Call, Reply, Settings, Token};
use history::{Anomaly, KeyHistory, Moment, Op, OpId, Outcome, Skew, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const TTL: i64 = 25;
const LAST_TOKEN: Token = 4;
const LIMIT: Duration = Duration::from_secs(600);

/// A lock that serves one operation at a time.
#[derive(Clone, Copy)]
struct Lock {
    now: Moment,
    token: Token,
    /// While the lock is held.
    deadline: Option<Moment>,
    resource: Option<Token>,
}

impl Lock {
    const NEW: Lock = Lock { now: Moment::BEGINNING, token: 0, deadline: None, resource: None };

    /// Lets `op` take effect with `reply`, if it can.
    fn after(self, op: &Op, reply: Reply) -> Option<Lock> {
        let lock = Lock { now: self.now.max(op.earliest()), ..self };
        let renewed =
            Lock { deadline: self.deadline.max(Some(Moment(op.earliest().0 + i128::from(TTL)))), ..lock };
        let is_held_by = |token| self.deadline.is_some() && self.token == token;
        match (*op.call_of::<Settings>()?, reply) {
            (_, Reply::Busy) => Some(lock),
            (_, Reply::Granted { token }) if self.deadline.is_none() && token > self.token => {
                Some(Lock { token, ..renewed })
            }
            (_, Reply::Resource(seen)) if seen == self.resource => Some(lock),
            (Call::Renew { token }, Reply::Done) if is_held_by(token) => Some(renewed),
            (Call::Release { token }, Reply::Done) if is_held_by(token) => {
                Some(Lock { deadline: None, ..lock })
            }
            (Call::Write { token }, Reply::Done) if is_held_by(token) => {
                Some(Lock { resource: Some(token), ..lock })
            }
            (Call::Renew { token } | Call::Release { token } | Call::Write { token }, Reply::NotHeld)
                if token <= self.token && !is_held_by(token) =>
            {
                Some(lock)
            }
            _ => None,
        }
    }

    /// What can happen unseen: the lease expires, or a later token is granted.
    fn unseen_steps(self) -> Vec<Lock> {
        match self.deadline {
            Some(deadline) => vec![Lock { now: self.now.max(deadline), deadline: None, ..self }],
            None => (self.token + 1..=LAST_TOKEN)
                .map(|token| Lock { token, deadline: Some(Moment::BEGINNING), ..self })
                .collect(),
        }
    }

    /// Tries every order of all of `required` and any of `optional`.
    fn can_serve(self, required: &[&Op], optional: &[&Op]) -> bool {
        fn without<'a>(ops: &[&'a Op], index: usize) -> Vec<&'a Op> {
            [&ops[..index], &ops[index + 1..]].concat()
        }
        let take_required = |(index, op): (usize, &&Op)| {
            let next = self.after(op, *op.reply_of::<Settings>().unwrap());
            next.is_some_and(|next| next.can_serve(&without(required, index), optional))
        };
        let take_optional = |(index, op): (usize, &&Op)| {
            self.after(op, Reply::Done)
                .is_some_and(|next| next.can_serve(required, &without(optional, index)))
        };
        required.is_empty()
            || required.iter().all(|op| self.now <= op.latest())
                && (required.iter().enumerate().any(take_required)
                    || optional.iter().enumerate().any(take_optional)
                    || self.unseen_steps().into_iter().any(|next| next.can_serve(required, optional)))
    }
}

/// Whether `shown` is legal, with any help that the rest of `ops` can give.
fn is_legal(ops: &[Op], shown: &[Op]) -> bool {
    let (required, others): (Vec<&Op>, Vec<&Op>) =
        ops.iter().partition(|op| op.is_ok() && shown.contains(op));
    let may_act =
        |op: &&Op| op.outcome != Outcome::Failed && op.reply_of::<Settings>() != Some(&Reply::NotHeld);
    Lock::NEW.can_serve(&required, &others.into_iter().filter(may_act).collect::<Vec<_>>())
}

fn op(seq: u64, call: Call, (start, end): (i64, i64), reply: Reply) -> Op {
    let outcome = Outcome::Ok { end: Time(end), reply: reply.into() };
    let (id, call, start) = (OpId { worker: 0, seq }, call.into(), Time(start));
    Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None }
}

/// What a lock answered that is mostly right, with random intervals, skews and outcomes.
fn case(seed: u64) -> Vec<Op> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut token, mut held_until, mut resource, mut now) = (0, None, None, 0);
    let step = |seq| {
        now += random.random_range(0..15);
        held_until = held_until.filter(|&until| now < until || random.random_ratio(1, 3));
        let errs = random.random_ratio(1, 6);
        let used = if random.random_ratio(3, 4) { token.max(1) } else { random.random_range(1..=LAST_TOKEN) };
        let is_accepted = (held_until.is_some() && used == token) != errs;
        let answer = if is_accepted { Reply::Done } else { Reply::NotHeld };
        let (call, reply) = match random.random_range(if seq == 0 { 0..3 } else { 0..11 }) {
            0..3 if held_until.is_some() && !errs || token == LAST_TOKEN => (Call::Acquire, Reply::Busy),
            0..3 => {
                (token, held_until) =
                    (if errs { used } else { 0 }.max(token + u64::from(!errs)), Some(now + TTL));
                (Call::Acquire, Reply::Granted { token })
            }
            3 => {
                held_until = if is_accepted { Some(now + TTL) } else { held_until };
                (Call::Renew { token: used }, answer)
            }
            4..6 => {
                held_until = held_until.filter(|_| !is_accepted);
                (Call::Release { token: used }, answer)
            }
            6..9 => {
                resource = if is_accepted { Some(used) } else { resource };
                (Call::Write { token: used }, answer)
            }
            _ => (
                Call::Read,
                Reply::Resource(if errs { used.checked_sub(1).filter(|&seen| seen > 0) } else { resource }),
            ),
        };
        let interval = (now - random.random_range(0..8), now + random.random_range(0..8));
        let op = Op { skew: Skew(random.random_range(0..3)), ..op(seq, call, interval, reply) };
        match random.random_range(0..24) {
            0 => Op { outcome: Outcome::Failed, ..op },
            1..5 => Op { outcome: Outcome::Unknown, ..op },
            _ => op,
        }
    };
    (0..2 + seed % 7).map(step).collect()
}

fn history(ops: &[Op]) -> KeyHistory<'_> {
    let settings =
        Settings { ttl: Duration::from_nanos(TTL as u64), min_ttl_percent: 100, ..Settings::default() };
    KeyHistory { model: settings.into(), drained: true, ops }
}

/// Whether the history is legal, provided that the checker and the verifier are right about it.
fn check_and_verify(ops: &[Op]) -> Result<bool, String> {
    let (history, legal) = (history(ops), is_legal(ops, ops));
    if verifier::confirm_order(history, &[]).is_ok() != legal {
        return Err(format!("brute force says legal = {legal}, and the verifier does not"));
    }
    match checker::check(history, &Limits { time: LIMIT, ..Limits::default() }) {
        CheckResult::Legal { .. } if legal && verifier::confirm_witness(history, ops, LIMIT).is_ok() => {
            Err("the verifier confirms a witness of a legal history".into())
        }
        CheckResult::Legal { .. } if legal => Ok(true),
        CheckResult::Illegal { witness, .. } if !legal => {
            verifier::confirm_witness(history, &witness, LIMIT)
                .map_err(|why| format!("{why}: {witness:?}"))?;
            let parts = (0..witness.len()).map(|index| [&witness[..index], &witness[index + 1..]].concat());
            let is_needed = |part: Vec<Op>| {
                is_legal(ops, &part) && verifier::confirm_witness(history, &part, LIMIT).is_err()
            };
            let holds = !is_legal(ops, &witness) && parts.into_iter().all(is_needed);
            holds.then_some(false).ok_or(format!("the witness is not both illegal and minimal: {witness:?}"))
        }
        check_result => Err(format!("brute force says legal = {legal}, and the checker {check_result:?}")),
    }
}

#[test]
fn the_checker_and_the_verifier_agree_with_brute_force() {
    let total = std::env::var("CASES").map_or(20_000, |cases| cases.parse().expect("CASES is a number"));
    let illegal = (0..total).into_par_iter().filter(|&seed| {
        let ops = case(seed);
        !check_and_verify(&ops)
            .unwrap_or_else(|complaint| panic!("seed {seed}: {complaint}\nin the history\n{ops:#?}"))
    });
    let illegal = illegal.count() as u64;
    println!("{total} cases, {illegal} illegal");
    assert!(
        (total / 5..total * 4 / 5).contains(&illegal),
        "{illegal} of {total} is too lopsided to test much"
    );
}

#[test]
fn each_anomaly_is_named() {
    let grant = |token| (Call::Acquire, Reply::Granted { token });
    let write = |token, reply| (Call::Write { token }, reply);
    let read = |seen| (Call::Read, Reply::Resource(seen));
    let release = (Call::Release { token: 1 }, Reply::Done);
    let cases = [
        (Anomaly::TokenOrder, vec![grant(2), grant(1)]),
        (Anomaly::TokenOrder, vec![grant(1), release, grant(1)]),
        (Anomaly::EarlyExpiry, vec![grant(1), grant(2)]),
        (Anomaly::EarlyExpiry, vec![grant(1), write(1, Reply::NotHeld)]),
        (Anomaly::StaleToken, vec![grant(1), release, write(1, Reply::Done)]),
        (Anomaly::StaleToken, vec![write(2, Reply::Done), write(1, Reply::Done)]),
        (Anomaly::StaleRead, vec![grant(1), write(1, Reply::Done), read(None), read(Some(1))]),
        (Anomaly::LostWrite, vec![grant(1), write(1, Reply::Done), read(None)]),
        (Anomaly::CorruptValue, vec![grant(1), read(Some(1))]),
        (Anomaly::AbortedRead, vec![write(1, Reply::NotHeld), read(Some(1))]),
        (Anomaly::FutureRead, vec![read(Some(1)), write(1, Reply::Done)]),
    ];
    for (expected, steps) in cases {
        let in_turn = |(seq, &(call, reply))| op(seq, call, (2 * seq as i64, 2 * seq as i64 + 1), reply);
        let ops: Vec<Op> = (0..).zip(&steps).map(in_turn).collect();
        let check_result = checker::check(history(&ops), &Limits::default());
        assert!(
            matches!(check_result, CheckResult::Illegal { kind, .. } if kind == expected),
            "{steps:?}: {check_result:?}"
        );
        let unfinished = checker::check(KeyHistory { drained: false, ..history(&ops) }, &Limits::default());
        assert!(matches!(unfinished, CheckResult::Illegal { kind, .. } if kind != Anomaly::LostWrite));
    }
}
