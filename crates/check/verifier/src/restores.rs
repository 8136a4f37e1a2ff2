//! Whether a run's reads show what any of its restores left. Writes that come first make a history legal, whatever its
//! backup lacked. The verdict has the same rule, from the checker's counters.

use std::collections::BTreeMap;

use history::eventual::{Call, Reply, Settings};
use history::{GroupModel, Model, Op, Restore};
use rustc_hash::FxHashSet;

/// By the index of each restore whose backup had to hold a key, whether every such key was read.
#[derive(Default)]
pub struct CheckedRestores(BTreeMap<usize, bool>);

impl CheckedRestores {
    pub fn add_key(&mut self, model: Model, ops: &[Op]) {
        let Some(GroupModel::Eventual(settings)) = model.group() else { return };
        let lag = settings.max_staleness.unwrap_or(settings.converges_within).as_nanos() as i128;
        let writes = || ops.iter().filter(|op| matches!(op.call_of::<Settings>(), Some(Call::Write { .. })));
        let Some(first) = writes().filter(|op| op.is_ok()).map(Op::latest).min() else { return };
        let last = writes().map(|op| if op.is_ok() { op.latest() } else { op.earliest() }).max();
        let owed = settings.restores.as_slice().iter().enumerate();
        for (nth, (index, restore)) in owed.filter(|(_, it)| first.0 + lag < it.backup.exact().0).enumerate()
        {
            if nth == 0 || last >= Some(restore.from.exact()) {
                *self.0.entry(index).or_insert(true) &= is_read_after(restore, ops);
            }
        }
    }

    pub fn suffice_for(&self, model: Model) -> bool {
        let Some(GroupModel::Eventual(settings)) = model.group() else { return true };
        !settings.restores_unknown
            && (settings.restores.is_empty() || self.0.values().any(|&is_read| is_read))
    }
}

fn is_read_after(restore: &Restore, ops: &[Op]) -> bool {
    let (from, until) = (restore.from.exact(), restore.until.exact());
    let late = ops.iter().filter(|op| op.earliest() >= from || op.is_ok() && op.latest() > until);
    let late: FxHashSet<_> = late
        .filter_map(
            |op| if let Call::Write { value } = op.call_of::<Settings>()? { Some(value) } else { None },
        )
        .collect();
    ops.iter().filter(|op| op.earliest() > until).any(|op| match op.reply_of::<Settings>() {
        Some(Reply::Value(value)) => value.as_ref().is_none_or(|value| !late.contains(value)),
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use history::{OpId, Outcome, Restores, Skew, Time};

    use super::*;

    #[test]
    fn a_restore_is_not_checked_if_one_of_its_keys_was_overwritten_unread() {
        let op = |at: i64, call: Call, reply: Reply| Op {
            id: OpId { worker: at, seq: 0 },
            call: call.into(),
            start: Time(at),
            outcome: Outcome::Ok { end: Time(at + 1), reply: reply.into() },
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        let write = |value: i64, at| op(at, Call::Write { value: value.into() }, Reply::Done);
        let read = |value: i64, at| op(at, Call::Read, Reply::Value(Some(value.into())));
        let restores =
            Restores::new(vec![Restore { backup: Time(100), from: Time(200), until: Time(210) }]).unwrap();
        let model =
            Settings { max_staleness: Some(Default::default()), restores, ..Default::default() }.into();

        let mut checked = CheckedRestores::default();
        checked.add_key(model, &[write(1, 300), read(1, 400)]);
        assert!(!checked.suffice_for(model));
        checked.add_key(model, &[write(1, 50), read(1, 300), write(2, 350), read(2, 400)]);
        assert!(checked.suffice_for(model));
        checked.add_key(model, &[write(1, 50), read(1, 150), write(2, 350), read(2, 400)]);
        assert!(!checked.suffice_for(model));
    }
}
