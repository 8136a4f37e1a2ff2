//! The `scan` model, as `docs/models/scan.md` defines it: each name is a register, which every scan of its range reads.

use std::collections::BTreeSet;
use std::time::Duration;

use history::scan::{Call, Name, Reply, Settings};
use history::{Found, KeyHistory, Model, Outcome};

use crate::typed::{Rules, Typed};
use crate::{Rejection, confirm_order, confirm_witness};

/// For the search of one name's witness, which has a few operations.
const SEARCH_LIMIT: Duration = Duration::from_secs(30);

type Op<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[Op], certificate: &[u32]) -> Result<(), Rejection> {
        let names: BTreeSet<Name> = ops.iter().filter_map(written).collect();
        let is_wrong = |op: &&Op| is_malformed(op) || !returned(op).iter().all(|name| names.contains(name));
        if let Some(op) = ops.iter().find(is_wrong) {
            return Err(Rejection::Disallowed(op.id));
        }
        let mut certificate = certificate.iter();
        for name in names {
            let (indexes, register): (Vec<u32>, Vec<_>) =
                (0..).zip(ops).filter_map(|(index, op)| Some((index, on_register(op, name)?))).unzip();
            let (mut order, mut unlisted) = (Vec::new(), register.iter().filter(|op| op.is_ok()).count());
            while unlisted > 0
                && let Some(index) = certificate.next()
            {
                let place = indexes.binary_search(index).or(Err(Rejection::OutOfRange(*index)))?;
                unlisted -= usize::from(register[place].is_ok());
                order.push(place as u32);
            }
            confirm_order(history_of(&register), &order)?;
        }
        certificate.next().map_or(Ok(()), |extra| Err(Rejection::OutOfRange(*extra)))
    }

    fn confirm_witness(&self, ops: &[Op], witness: &[Op]) -> Result<(), Rejection> {
        if witness.iter().any(|op| is_malformed(op) || has_unsent_entry(op, ops)) {
            return Ok(());
        }
        let names: BTreeSet<Name> =
            witness.iter().flat_map(|op| returned(op).into_iter().chain(written(op))).collect();
        let mut outcome = Err(Rejection::Legal);
        for name in names {
            let [register, shown] =
                [ops, witness].map(|ops| Vec::from_iter(ops.iter().filter_map(|op| on_register(op, name))));
            match confirm_witness(history_of(&register), &shown, SEARCH_LIMIT) {
                Ok(_) => return Ok(()),
                Err(Rejection::TooHard) => outcome = Err(Rejection::TooHard),
                Err(_) => {}
            }
        }
        outcome
    }
}

fn history_of(ops: &[history::Op]) -> KeyHistory<'_> {
    KeyHistory { model: Model::Register, drained: false, ops }
}

fn written(op: &Op) -> Option<Name> {
    if let Call::Put { name, .. } | Call::Delete { name } = op.call { Some(*name) } else { None }
}

fn returned(op: &Op) -> Vec<Name> {
    op.reply.into_iter().flat_map(Reply::entries).map(|(name, _)| name).collect()
}

fn covers(op: &Op, name: Name) -> bool {
    matches!(*op.call, Call::Scan { from, to } | Call::List { from, to } if (from..to).contains(&name))
}

/// Whether it returned a name twice, or one from outside its range.
fn is_malformed(op: &Op) -> bool {
    let mut names = returned(op);
    names.sort_unstable();
    !names.is_sorted_by(|one, next| one < next) || !names.iter().all(|&name| covers(op, name))
}

/// Whether it returned what no put can have written by then.
fn has_unsent_entry(scan: &Op, ops: &[Op]) -> bool {
    scan.reply.into_iter().flat_map(Reply::entries).any(|(seen_name, seen)| {
        !ops.iter().filter(|put| !put.has_failed() && !scan.precedes(put)).any(|put| {
            matches!(put.call, Call::Put { name, value } if *name == seen_name && seen.is_none_or(|seen| seen == value))
        })
    })
}

/// What `op` does to the register of that `name`, if anything. A listing that has the name saw something other than `null`.
fn on_register(op: &Op, name: Name) -> Option<history::Op> {
    let (call, reply) = match (op.call, op.reply) {
        _ if written(op) != Some(name) && !covers(op, name) => return None,
        (Call::Put { value, .. }, _) => (history::Call::Write(value.clone()), history::Reply::Done),
        (Call::Delete { .. }, _) => (history::Call::Delete, history::Reply::Done),
        (_, Some(Reply::Entries(entries))) => {
            let entry = entries.iter().find(|(found, _)| *found == name);
            (history::Call::Read, history::Reply::Saw(entry.map(|(_, value)| value.clone())))
        }
        (_, Some(Reply::Names(names))) if names.contains(&name) => {
            (history::Call::Cas { expect: None, value: 0.into() }, history::Reply::Refused(Found::Untold))
        }
        (_, Some(_)) => (history::Call::Read, history::Reply::Saw(None)),
        (_, None) => return None,
    };
    let outcome = if let Outcome::Ok { end, .. } = op.outcome {
        Outcome::Ok { end, reply }
    } else {
        op.outcome.clone()
    };
    Some(history::Op { call, outcome, revisions: None, ..*op.op })
}
