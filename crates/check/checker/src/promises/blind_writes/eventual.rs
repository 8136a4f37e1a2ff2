//! Convergence, and bounds on staleness and loss. `docs/models/eventual.md` has the rules.

use std::collections::BTreeMap;
use std::time::Duration;

use history::eventual::{Reply, Settings};
use history::{Anomaly, Counts, Model, Moment};

use super::restores::{self, BindingWrites, restores_before};
use super::{Effect, Read, Register, Successors, after, between};
use crate::budget::Budget;
use crate::diagnosis::Held;
use crate::promises::{Promise, Stop, Typed, flaw, lost_or_stale};
use crate::rules::Effort;
use crate::staleness;

/// Keys whose settled read lacked an acknowledged write, as `max_loss` allows.
const KEYS_WITH_A_LOSS: &str = "keys_with_an_allowed_loss";
/// Keys whose acknowledged writes span more than `max_loss`. Only such a key can show a loss that is too long.
const LONG_KEYS: &str = "keys_written_for_longer_than_max_loss";

impl Promise for Settings {
    fn judge(&self, ops: &[Typed<Self>], _: Effort, _: Budget) -> Result<Vec<u32>, Stop> {
        let register = register(ops)?;
        require_agreement(self, &register)?;
        let mut binding = BindingWrites::new(self, &register);
        for read in binding.reads() {
            let writes = binding.for_read(read);
            let Some(staleness) = read.is_settled.then_some(Duration::ZERO).or(self.max_staleness) else {
                continue;
            };
            let Some(first) = first_missed(&register, writes, read) else { continue };
            let due = self.max_loss.map_or(Some(first), |loss| writes.first_after(after(first.end, loss)));
            let Some(due) = due.filter(|due| after(due.end, staleness) < read.at.earliest()) else {
                continue;
            };

            let mut explanation = format!(
                "{} saw {}, although {} had replaced that {:.1?} before the read began.",
                read.at,
                Held(read.value),
                first.at,
                between(first.end, read.at.earliest())
            );
            if let Some(loss) = self.max_loss {
                let span = between(first.end, due.at.earliest());
                explanation +=
                    &format!(" It missed {} too, {span:.1?} later, and max_loss is {loss:?}.", due.at);
            }
            if let Some(restore) = restores_before(self, read).last() {
                explanation += &match first.at.earliest() > restore.until.exact() {
                    true => " That write came after the last restore.".to_owned(),
                    false if first.shown_by.id != first.at.id => {
                        format!(" No restore dropped that write, since {} saw it afterwards.", first.shown_by)
                    }
                    false => " The store had been restored, and its backup must hold that write.".to_owned(),
                };
            }
            let suspects = register
                .applied_write_of(read)
                .into_iter()
                .chain([first, due])
                .flat_map(|write| [write.at, write.shown_by]);
            let kind = lost_or_stale(
                ops,
                |_, last| matches!(last, Reply::Value(last) if last.as_ref() == read.value),
            );
            return flaw(kind, &Vec::from_iter(suspects.chain([read.at])), explanation);
        }
        Ok(Vec::new())
    }

    fn weakened(&self) -> Option<(Model, &'static str)> {
        let why =
            "a read missed a write, which only a restore allows, and the times of the restores are not known";
        self.restores_unknown.then(|| (self.for_witnesses().into(), why))
    }

    fn measure(&self, ops: &[Typed<Self>], counts: &mut Counts) {
        let Ok(register) = register(ops) else { return };
        restores::count(self, &register, counts);
        counts.add_excused_writes(overtaking_unknown_writes(&register));
        let (mut binding, mut has_a_loss) = (BindingWrites::new(self, &register), false);
        for read in binding.reads() {
            if let Some(missed) = first_missed(&register, binding.for_read(read), read) {
                staleness::count_read(missed.end, read.at.earliest(), counts);
                has_a_loss |= read.is_settled;
            }
        }
        if let Some(max_loss) = self.max_loss {
            let acknowledged = || register.writes.iter().filter(|write| write.at.is_ok());
            let first_end = acknowledged().map(|write| after(write.end, max_loss)).min();
            let last_start = acknowledged().map(|write| write.at.earliest()).max();
            counts.add(LONG_KEYS, (first_end < last_start).into());
            counts.add(KEYS_WITH_A_LOSS, has_a_loss.into());
        }
    }

    /// A loss is measured between one key's own writes, so any loss of a short-lived key is legal.
    fn doubt(&self, counts: &Counts) -> Option<String> {
        let keys = counts.get(KEYS_WITH_A_LOSS);
        (keys > 0 && counts.get(LONG_KEYS) == 0).then(|| {
            format!(
                "the store lost the last writes of {}, and no key was written for longer than `max_loss`, so the loss may \
                 have been longer than that; give `writes_per_key` 2 or more, and run for several times `max_loss`",
                history::count(keys, "key")
            )
        })
    }

    fn allowed_staleness(&self, counts: &Counts) -> Option<String> {
        let allowed = match self.max_staleness.filter(|_| self.max_loss.is_none()) {
            Some(Duration::ZERO) => return None,
            Some(bound) => format!("{bound:?}"),
            None => "any amount".to_owned(),
        };
        Some(staleness::describe(&allowed, counts))
    }
}

fn register<'a>(ops: &[Typed<'a, Settings>]) -> Result<Register<'a>, Stop> {
    Register::of(ops.iter().map(|op| (op.at, op.call, op.reply)))
}

/// The write by whose end the value that `read` saw had certainly been replaced.
fn first_missed<'a>(register: &Register, writes: &Successors<'a>, read: &Read) -> Option<Effect<'a>> {
    writes.first_after(register.applied_write_of(read).map_or(Moment::BEGINNING, |write| write.end))
}

/// How many unknown writes were first read after a later write had been acknowledged, as if that one were lost.
fn overtaking_unknown_writes(register: &Register) -> usize {
    let acknowledged = Successors::of(register.writes.iter().copied());
    let seen = register.applied.iter().filter(|write| !write.at.is_ok() && write.end < Moment::NEVER);
    seen.filter(|write| {
        acknowledged
            .first_after(write.at.earliest())
            .is_some_and(|later| later.end < write.shown_by.earliest())
    })
    .count()
}

/// Settled reads that the same writes had begun before must see the same value. An unknown write may land at any time, so
/// its value has `converges_within` from its first read.
fn require_agreement(settings: &Settings, register: &Register) -> Result<(), Stop> {
    let mut starts: Vec<Moment> = register.writes.iter().map(|write| write.at.earliest()).collect();
    starts.sort_unstable();
    // The last read of each value, by the number of writes that had begun.
    let mut lasts = BTreeMap::<usize, BTreeMap<Option<usize>, &Read>>::new();
    for read in register.reads.iter().filter(|read| read.is_settled) {
        let begun = starts.partition_point(|&start| start <= read.at.latest());
        let last = lasts.entry(begun).or_default().entry(read.write).or_insert(read);
        *last = std::cmp::max_by_key(*last, read, |it| it.at.earliest());
    }
    // What shows that the value which one read saw had had its time before another began.
    let spread = |seen: &Read, by: &Read| match register.applied_write_of(seen).filter(|it| !it.at.is_ok()) {
        Some(write) => {
            (after(write.end, settings.converges_within) < by.at.earliest()).then_some(Some(write.shown_by))
        }
        None => Some(None),
    };
    for reads in lasts.values() {
        for (place, first) in reads.values().enumerate() {
            for read in reads.values().skip(place + 1) {
                let (Some(ours), Some(theirs)) = (spread(first, read), spread(read, first)) else { continue };
                let [one, other] = [first, read].map(|read| {
                    let node = read.at.node.map(|node| format!(" at {node}")).unwrap_or_default();
                    format!("{} saw {}{node}", read.at, Held(read.value))
                });
                let explanation =
                    format!("{one}, and {other}, once the replicas had had their time to converge.");
                let suspects = Vec::from_iter([first.at, read.at].into_iter().chain(ours).chain(theirs));
                return flaw(Anomaly::Divergence, &suspects, explanation);
            }
        }
    }
    Ok(())
}
