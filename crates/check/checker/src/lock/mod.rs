//! Leases with fencing tokens. `docs/models/lock.md` has the rules.
//!
//! Tokens give the order of the leases, and every rule bounds one moment by another. So nothing is searched: each
//! moment is placed as early as it can be, and the history is illegal exactly if one then misses its operation's end.

mod diagnosis;

use std::collections::BTreeMap;

use history::lock::{Call, Reply, Settings, Token};
use history::{Counts, GroupModel, InvalidReason, KeyHistory, Model, Moment, Op, Outcome};

use crate::budget::{Budget, Exhausted};
use crate::diagnosis::Diagnosis;
use crate::group::{Coverage, GroupRules};
use crate::rules::{Decision, Effort, Rules, WitnessOp};
use crate::{CheckResult, Limits, check_by};

impl GroupRules for Settings {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        check_by::<Lock>(history, limits)
    }

    fn count(&self, ops: &[Op], counts: &mut Counts) {
        let leases = Leases::of(ops.iter().map(|op| (op, true))).by_token;
        let granted: Vec<&Lease> = leases.values().filter(|lease| !lease.grants.is_empty()).collect();
        let expired = granted.windows(2).filter(|pair| pair[0].first_release > pair[1].grants[0].latest());
        counts.add(history::lock::counted::TAKEOVERS, expired.count() as u64);
    }

    fn lost_writes(&self, ops: &[Op]) -> u64 {
        diagnosis::lost_writes(ops).count() as u64
    }

    fn invalid_reasons(&self, coverage: &Coverage) -> Vec<InvalidReason> {
        let lacks_grants = !coverage.is_run && coverage.counts.get(history::lock::counted::GRANTS) == 0;
        Vec::from_iter(lacks_grants.then(|| InvalidReason::shortfall("no lock was granted")))
    }
}

struct Lock<'a> {
    ops: &'a [Op],
    /// The shortest time that a lease may last, in nanoseconds.
    min_ttl: i128,
    drained: bool,
}

/// A lock's operations, by the token that each names.
#[derive(Default)]
struct Leases<'a> {
    by_token: BTreeMap<Token, Lease<'a>>,
    /// Reads that found the resource unwritten.
    null_reads: Vec<&'a Op>,
}

/// The lists hold `ok` operations.
struct Lease<'a> {
    grants: Vec<&'a Op>,
    renewals: Vec<&'a Op>,
    releases: Vec<&'a Op>,
    writes: Vec<&'a Op>,
    reads: Vec<&'a Op>,
    not_held: Vec<&'a Op>,
    /// The earliest start of any release, and of any write, that may have taken effect.
    first_release: Moment,
    first_write: Moment,
}

impl<'a> Rules<'a> for Lock<'a> {
    const BYTES_PER_OP: usize = 2 * size_of::<Lease>();

    fn new(history: KeyHistory<'a>) -> Lock<'a> {
        let Model::Group(GroupModel::Lock(settings)) = history.model else {
            unreachable!("only its settings choose it")
        };
        Lock { ops: history.ops, min_ttl: settings.min_ttl().as_nanos() as i128, drained: history.drained }
    }

    fn decide(&self, _: Budget) -> Result<Decision, Exhausted> {
        Ok(match Leases::of(self.ops.iter().map(|op| (op, true))).schedule(self.min_ttl) {
            Some(()) => Decision::Legal(Vec::new()),
            None => Decision::Illegal((0..self.ops.len() as u32).collect()),
        })
    }

    fn refutes(&self, witness_ops: &[WitnessOp], _: Effort, _: Budget) -> Result<bool, Exhausted> {
        let mut is_shown = vec![false; self.ops.len()];
        witness_ops.iter().for_each(|witness_op| is_shown[witness_op.index as usize] = true);
        Ok(Leases::of(self.ops.iter().zip(is_shown)).schedule(self.min_ttl).is_none())
    }

    fn diagnose(&self, witness: &[Op]) -> Diagnosis {
        let ops = self.ops.iter().map(|op| (op, witness.contains(op)));
        let is_early_expiry = Leases::of(ops).schedule(0).is_some();
        diagnosis::diagnose(witness, self.ops, self.drained, is_early_expiry.then_some(self.min_ttl))
    }
}

impl<'a> Leases<'a> {
    /// Each operation comes with whether its reply must hold. If not, the operation may take effect or not.
    fn of(ops: impl Iterator<Item = (&'a Op, bool)>) -> Leases<'a> {
        let mut leases = Leases::default();
        for (op, binds) in ops.filter(|(op, _)| op.outcome != Outcome::Failed) {
            let (Some(&call), reply) = (op.call_of::<Settings>(), op.reply_of::<Settings>().copied()) else {
                continue;
            };
            if reply != Some(Reply::NotHeld) {
                leases.add_effect(call, op.earliest());
            }
            if let Some(reply) = reply.filter(|_| binds) {
                leases.add_reply(call, reply, op);
            }
        }
        leases
    }

    fn add_effect(&mut self, call: Call, start: Moment) {
        let first = match call {
            Call::Release { token } => &mut self.lease(token).first_release,
            Call::Write { token } => &mut self.lease(token).first_write,
            Call::Acquire | Call::Renew { .. } | Call::Read => return,
        };
        *first = start.min(*first);
    }

    fn add_reply(&mut self, call: Call, reply: Reply, op: &'a Op) {
        let list = match (call, reply) {
            (_, Reply::Granted { token }) => &mut self.lease(token).grants,
            (_, Reply::Resource(Some(token))) => &mut self.lease(token).reads,
            (_, Reply::Resource(None)) => &mut self.null_reads,
            (Call::Renew { token } | Call::Release { token } | Call::Write { token }, Reply::NotHeld) => {
                &mut self.lease(token).not_held
            }
            (Call::Renew { token }, _) => &mut self.lease(token).renewals,
            (Call::Release { token }, _) => &mut self.lease(token).releases,
            (Call::Write { token }, _) => &mut self.lease(token).writes,
            (Call::Acquire | Call::Read, _) => return,
        };
        list.push(op);
    }

    fn lease(&mut self, token: Token) -> &mut Lease<'a> {
        self.by_token.entry(token).or_insert_with(|| Lease {
            grants: Vec::new(),
            renewals: Vec::new(),
            releases: Vec::new(),
            writes: Vec::new(),
            reads: Vec::new(),
            not_held: Vec::new(),
            first_release: Moment::NEVER,
            first_write: Moment::NEVER,
        })
    }

    /// `None` if some operation can't be placed before its end.
    fn schedule(&self, min_ttl: i128) -> Option<()> {
        // The earliest that the lock can be granted again, and that the resource can take a later token.
        let (mut free, mut last_read) = (Moment::BEGINNING, place(&self.null_reads, Moment::BEGINNING)?);
        for lease in self.by_token.values() {
            (lease.grants.len() <= 1 && lease.releases.len() <= 1).then_some(())?;
            let began = place(&lease.grants, free)?;
            let mut last_use = place(&lease.renewals, began)?;
            if !lease.writes.is_empty() || !lease.reads.is_empty() {
                (lease.first_write < Moment::NEVER).then_some(())?;
                let written = began.max(last_read).max(lease.first_write);
                last_use = last_use.max(place(&lease.writes, written)?);
                last_read = place(&lease.reads, written)?;
            }
            let promises =
                lease.grants.iter().chain(&lease.renewals).map(|op| Moment(op.earliest().0 + min_ttl));
            let expiry = promises.max().unwrap_or(Moment::BEGINNING);
            free = place(&lease.releases, last_use.max(expiry.min(lease.first_release)))?;
            place(&lease.not_held, free)?;
        }
        Some(())
    }
}

/// Places each of `ops` as early as it can be from `moment` on, and returns the last moment used.
fn place(ops: &[&Op], moment: Moment) -> Option<Moment> {
    ops.iter().try_fold(moment, |last, op| (moment <= op.latest()).then(|| last.max(op.earliest())))
}
