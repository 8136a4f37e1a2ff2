//! Read committed as `docs/models/transaction.md` defines it, by a search of every order of commits.

use std::collections::BTreeMap;

use history::transaction::{Isolation, Settings, Step, StepResult};
use history::{Op, Outcome, Value};

use crate::blind_writes::{agree_and_refuse_forgeries, blind};
use crate::small_case;

type State = BTreeMap<Value, Vec<Value>>;

pub fn is_legal(ops: &[Op]) -> bool {
    can_follow(&[State::new()], &Vec::from_iter(ops.iter().filter(|op| op.outcome != Outcome::Failed)))
}

fn can_follow(past: &[State], ops: &[&Op]) -> bool {
    let can_be_next = |index| {
        let rest = [&ops[..index], &ops[index + 1..]].concat();
        commit(past, ops[index]).is_some_and(|state| can_follow(&[past, &[state]].concat(), &rest))
    };
    !ops.iter().any(|op| op.is_ok()) || (0..ops.len()).any(can_be_next)
}

fn commit(past: &[State], op: &Op) -> Option<State> {
    // Each state so far, with the transaction's own writes on top of it.
    let mut states = past.to_vec();
    for (index, step) in op.call_of::<Settings>()?.steps().iter().enumerate() {
        if let Some((key, value)) = step.written() {
            for state in &mut states {
                let list = state.entry(key.clone()).or_default();
                list.retain(|_| matches!(step, Step::Append { .. }));
                list.push(value.clone());
            }
        }
        let may_see = |key: &Value, list: &[Value]| {
            states.iter().any(|state| state.get(key).map_or(&[][..], Vec::as_slice) == list)
        };
        let is_right = match (step, op.reply_of::<Settings>().map(|reply| &reply.results[index])) {
            (Step::Read { key }, Some(StepResult::List(list))) => may_see(key, list),
            (Step::Range { from, to }, Some(StepResult::Entries(entries))) => {
                let is_right = |key: i64| {
                    let mut lists = entries.iter().filter(|entry| entry.0 == key && !entry.1.is_empty());
                    may_see(&key.into(), lists.next().map_or(&[], |entry| &entry.1)) && lists.next().is_none()
                };
                entries.iter().all(|(key, _)| (from..to).contains(&key)) && (*from..*to).all(is_right)
            }
            _ => true,
        };
        is_right.then_some(())?;
    }
    states.pop()
}

#[test]
fn read_committed_agrees_with_brute_force() {
    agree_and_refuse_forgeries(Isolation::ReadCommitted, |seed| small_case(seed, false));
    agree_and_refuse_forgeries(Isolation::ReadCommitted, |seed| blind(small_case(seed, false)));
}
