//! Whether a run's reads show what each of its restores left. Writes that come first make a history legal, whatever its
//! backup lacked. The verdict has the same rule, from the checker's counters.

use history::eventual::{Call, Reply, Settings};
use history::{GroupModel, Model, Op, Restore};
use rustc_hash::FxHashSet;

/// What became of the keys that a backup had to hold.
#[derive(Default)]
pub struct CheckedRestores {
    has_read_a_value: bool,
    has_unread_key: bool,
}

impl CheckedRestores {
    pub fn add_key(&mut self, model: Model, ops: &[Op]) {
        let Some(GroupModel::Eventual(settings)) = model.group() else { return };
        let (restores, lag) = (settings.restores.as_slice(), settings.backup_lag().as_nanos() as i128);
        let writes = || ops.iter().filter(|op| matches!(op.call_of::<Settings>(), Some(Call::Write { .. })));
        // A write that the next restore may drop is owed by no later one.
        let owed_from = |write: &Op| {
            let next = restores.partition_point(|it| it.until.exact() < write.earliest());
            (write.is_ok() && write.latest().0 + lag < restores.get(next)?.backup.exact().0).then_some(next)
        };
        let Some(first) = writes().filter_map(owed_from).min() else { return };
        let last = writes().map(|op| if op.is_ok() { op.latest() } else { op.earliest() }).max();
        let found = read_after(&restores[first], ops);
        let mut later = restores[first + 1..].iter().take_while(|it| last >= Some(it.from.exact()));
        self.has_read_a_value |= found == Some(true);
        self.has_unread_key |= found.is_none() || later.any(|it| read_after(it, ops).is_none());
    }

    pub fn suffice_for(&self, model: Model) -> bool {
        let Some(GroupModel::Eventual(settings)) = model.group() else { return true };
        !settings.restores_unknown
            && !self.has_unread_key
            && (settings.restores.is_empty() || self.has_read_a_value)
    }
}

/// Whether `restore` left the key a value, if any read shows what it left.
fn read_after(restore: &Restore, ops: &[Op]) -> Option<bool> {
    let (from, until) = (restore.from.exact(), restore.until.exact());
    let late = ops.iter().filter(|op| op.earliest() >= from || op.is_ok() && op.latest() > until);
    let late: FxHashSet<_> = late
        .filter_map(
            |op| if let Call::Write { value } = op.call_of::<Settings>()? { Some(value) } else { None },
        )
        .collect();
    let shown = |op: &Op| match op.reply_of::<Settings>()? {
        Reply::Value(Some(value)) => (!late.contains(value)).then_some(true),
        Reply::Value(None) => Some(false),
        Reply::Done => None,
    };
    ops.iter().filter(|op| op.earliest() > until).filter_map(shown).max()
}

#[cfg(test)]
mod tests {
    use history::{OpId, Outcome, Restores, Skew, Time};

    use super::*;

    #[test]
    fn a_pass_needs_one_restored_value_and_no_key_that_was_overwritten_unread() {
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
        let restore = |at: i64| Restore { backup: Time(at), from: Time(at + 100), until: Time(at + 110) };
        let model_with = |restores| {
            let restores = Restores::new(restores).unwrap();
            Settings { max_staleness: Some(Default::default()), restores, ..Default::default() }.into()
        };

        let model = model_with(vec![restore(100)]);
        let mut checked = CheckedRestores::default();
        checked.add_key(model, &[write(1, 300), read(1, 400)]);
        assert!(!checked.suffice_for(model));
        checked.add_key(model, &[write(1, 50), read(1, 300), write(2, 350), read(2, 400)]);
        assert!(checked.suffice_for(model));
        checked.add_key(model, &[write(1, 50), read(1, 150), write(2, 350), read(2, 400)]);
        assert!(!checked.suffice_for(model));

        let model = model_with(vec![restore(100), restore(500)]);
        let mut checked = CheckedRestores::default();
        checked.add_key(model, &[write(1, 150), op(700, Call::Read, Reply::Value(None))]);
        assert!(!checked.suffice_for(model), "the second restore had nothing to keep");
        checked.add_key(model, &[write(1, 50), read(1, 300)]);
        assert!(checked.suffice_for(model));
        checked.add_key(model, &[write(1, 300), write(2, 650), read(2, 700)]);
        assert!(!checked.suffice_for(model), "the second restore was not read back");
    }
}
