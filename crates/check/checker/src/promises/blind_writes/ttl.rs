//! Expiry, neither early nor late. `docs/models/ttl.md` has the rules.

use history::ttl::Settings;
use history::{Anomaly, Counts, Moment};

use super::{Effect, Read, Register, Successors, after, between};
use crate::budget::Budget;
use crate::diagnosis::Held;
use crate::promises::{Flaw, Promise, Stop, Suspects, Typed, flaw};
use crate::rules::Effort;

const READS_AFTER_EXPIRY: &str = "reads_after_expiry";

impl Promise for Settings {
    fn judge(&self, ops: &[Typed<Self>], _: Effort, _: Budget) -> Result<Vec<u32>, Stop> {
        let register = register(ops)?;
        let absences = register.reads.iter().filter(|read| read.value.is_none());
        let absences = absences.map(|read| Effect { at: read.at, shown_by: read.at, end: read.at.latest() });
        let endings = Successors::of(register.writes.iter().copied().chain(absences));
        for read in &register.reads {
            register.write_of(read).map_or(Ok(()), |write| judge_presence(self, &endings, read, write))?;
        }
        judge_absences(self, &register).map(|()| Vec::new())
    }

    fn measure(&self, ops: &[Typed<Self>], counts: &mut Counts) {
        let Ok(Register { writes, reads }) = register(ops) else { return };
        let written = writes.iter().map(|write| write.end).min().unwrap_or(Moment::NEVER);
        let is_expiry =
            |read: &&Read| !read.is_settled && read.value.is_none() && written < read.at.earliest();
        counts.add(READS_AFTER_EXPIRY, reads.iter().filter(is_expiry).count() as u64);
    }

    fn shortfall(&self, counts: &Counts) -> Option<&'static str> {
        (counts.get(READS_AFTER_EXPIRY) == 0)
            .then_some("no value was seen to expire during the load; run for several times the `ttl`")
    }
}

/// A write has taken effect by the end of the first read of its value, if that is before its own end.
fn register<'a>(ops: &[Typed<'a, Settings>]) -> Result<Register<'a>, Stop> {
    let mut register =
        Register::of(ops.iter().map(|op| (op.at, &op.call.0, op.reply.map(|reply| &reply.0))))?;
    for read in &register.reads {
        let write = read.write.map(|index| &mut register.writes[index]);
        if let Some(write) = write.filter(|write| read.at.latest() < write.end) {
            (write.shown_by, write.end) = (read.at, read.at.latest());
        }
    }
    Ok(register)
}

fn judge_presence(settings: &Settings, endings: &Successors, read: &Read, write: Effect) -> Result<(), Stop> {
    let (at, value, began) = (read.at, Held(read.value), read.at.earliest());
    if read.is_settled {
        let explanation =
            format!("{at} saw {value}, {:?} after the last write and the last heal.", settings.max_ttl());
        return flaw(Anomaly::LateExpiry, &[at], explanation);
    }
    if !settings.faults_extend && after(write.end, settings.max_ttl()) < began {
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

/// A read of nothing needs a write that may have been the last before it, and may have expired.
fn judge_absences(settings: &Settings, Register { writes, reads }: &Register) -> Result<(), Stop> {
    let mut absences: Vec<&Read> = reads.iter().filter(|read| read.value.is_none()).collect();
    absences.sort_by_key(|read| read.at.latest());
    let mut by_start: Vec<&Effect> = writes.iter().collect();
    by_start.sort_by_key(|write| write.at.earliest());
    let (mut unexpired, successors) =
        (by_start.into_iter().peekable(), Successors::of(writes.iter().copied()));
    // By when every write that may have expired had taken effect, if it ever did.
    let mut expirable_by = Moment::BEGINNING;
    for Read { at, .. } in absences {
        let may_expire = |write: &&Effect| after(write.at.earliest(), settings.min_ttl()) <= at.latest();
        while let Some(write) = unexpired.next_if(may_expire) {
            expirable_by = expirable_by.max(write.end.min(write.at.latest()));
        }
        if let Some(write) = successors.first_after(expirable_by).filter(|write| write.end < at.earliest()) {
            let (age, least) = (between(write.at.earliest(), at.latest()), settings.min_ttl());
            let explanation = format!(
                "{at} found nothing, at most {age:.1?} after {} began. A value must last for {least:?}.",
                write.at
            );
            let suspects = Suspects::BegunBy(at.latest());
            return Err(Stop::Flaw(Flaw { kind: Anomaly::EarlyExpiry, explanation, suspects }));
        }
    }
    Ok(())
}
