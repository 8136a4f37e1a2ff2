//! Expiry, neither early nor late. `docs/models/ttl.md` has the rules.

use history::ttl::{READS_AFTER_EXPIRY, Settings};
use history::{Anomaly, Counts, GroupModel, KeyHistory, Moment};

use super::expiries::Expiries;
use super::{Effect, Read, Register, Successors, after, between};
use crate::budget::Budget;
use crate::diagnosis::Held;
use crate::promises::{Promise, Stop, Typed, flaw, typed};
use crate::rules::Effort;

impl Promise for Settings {
    fn judge(&self, ops: &[Typed<Self>], _: Effort, budget: Budget) -> Result<Vec<u32>, Stop> {
        let register = register(ops)?;
        let absences = register.reads.iter().filter(|read| read.value.is_none());
        let absences = absences.map(|read| Effect { at: read.at, shown_by: read.at, end: read.at.latest() });
        let endings = Successors::of(register.applied.iter().copied().chain(absences));
        for read in &register.reads {
            register
                .applied_write_of(read)
                .map_or(Ok(()), |write| judge_presence(self, &endings, read, write))?;
        }
        Expiries::of(self, &register).judge(budget).map(|()| Vec::new())
    }

    fn measure(&self, ops: &[Typed<Self>], counts: &mut Counts) {
        let Ok(register) = register(ops) else { return };
        counts.add_excused_writes(Expiries::of(self, &register).excused());
        counts.add(READS_AFTER_EXPIRY, reads_after_expiry(&register).count() as u64);
    }
}

/// When the first read that found the key's value expired began. `None` for any other model.
pub fn first_expiry(KeyHistory { model, ops, .. }: KeyHistory) -> Option<Moment> {
    matches!(model.group()?, GroupModel::Ttl(_)).then_some(())?;
    reads_after_expiry(&register(&typed(ops, |_| true)).ok()?).min()
}

/// When each began.
fn reads_after_expiry(register: &Register) -> impl Iterator<Item = Moment> {
    let written = register.applied.iter().map(|write| write.end).min().unwrap_or(Moment::NEVER);
    let absences = register.reads.iter().filter(|read| !read.is_settled && read.value.is_none());
    absences.map(|read| read.at.earliest()).filter(move |&began| written < began)
}

fn register<'a>(ops: &[Typed<'a, Settings>]) -> Result<Register<'a>, Stop> {
    Register::of(ops.iter().map(|op| (op.at, &op.call.0, op.reply.map(|reply| &reply.0))))
}

fn judge_presence(settings: &Settings, endings: &Successors, read: &Read, write: Effect) -> Result<(), Stop> {
    let (at, value, began) = (read.at, Held(read.value), read.at.earliest());
    if read.is_settled && write.at.is_ok() {
        let explanation =
            format!("{at} saw {value}, {:?} after the last write and the last heal.", settings.max_ttl());
        return flaw(Anomaly::LateExpiry, &[at], explanation);
    }
    if (read.is_settled || !settings.faults_extend) && after(write.end, settings.max_ttl()) < began {
        let (age, ttl) = (between(write.end, began), settings.ttl);
        let explanation = format!(
            "{at} saw {value}, {age:.1?} after {} had ended with it. The ttl is {ttl:?}.",
            write.shown_by
        );
        return flaw(Anomaly::LateExpiry, &[write.shown_by, at], explanation);
    }
    let Some(ending) = endings.first_after(write.end).filter(|ending| ending.end < began) else {
        return Ok(());
    };
    let explanation = format!("{at} saw {value}, which {} had shown to be gone.", ending.shown_by);
    flaw(Anomaly::StaleRead, &[write.shown_by, ending.shown_by, at], explanation)
}
