//! Whether each read of nothing has a write that may have expired. This is rule 3 of `docs/models/ttl.md`.
//!
//! A write takes effect once, so it can't explain two such reads that have another write wholly between them. A series of
//! reads that are separated like that therefore needs as many candidates as it has reads. The reads that one write may
//! explain are consecutive in any series, so the series with the fewest candidates to spare is built a read at a time.

use std::time::Duration;

use history::ttl::Settings;
use history::{Anomaly, Moment};

use super::{Register, after, between};
use crate::budget::Budget;
use crate::promises::{Flaw, Indexed, Stop, Suspects};

pub(super) struct Expiries<'a> {
    min_ttl: Duration,
    /// Sorted by `may_be_gone`.
    candidates: Vec<Candidate>,
    /// Sorted by their ends. One that follows no later write than an earlier one does adds nothing, and is left out.
    absences: Vec<Absence<'a>>,
}

/// A write that did not fail.
struct Candidate {
    /// Its value lasted until then at least: for its time to live, and until its last read began.
    may_be_gone: Moment,
    began: Moment,
    /// By when it took effect, if it ever did.
    applied_by: Moment,
}

/// A read of nothing, and the last write to begin among those that had taken effect before it.
struct Absence<'a> {
    read: Indexed<'a>,
    write: Indexed<'a>,
}

impl<'a> Expiries<'a> {
    pub fn of(settings: &Settings, register: &Register<'a>) -> Expiries<'a> {
        let min_ttl = settings.min_ttl();
        let mut candidates = Vec::from_iter(register.applied.iter().map(|write| Candidate {
            may_be_gone: after(write.at.earliest(), min_ttl),
            began: write.at.earliest(),
            applied_by: write.end.min(write.at.latest()),
        }));
        for (read, write) in register.reads.iter().filter_map(|read| Some((read.at, read.write?))) {
            candidates[write].may_be_gone = candidates[write].may_be_gone.max(read.earliest());
        }
        candidates.sort_by_key(|write| write.may_be_gone);

        let mut by_end = Vec::from_iter(register.applied.iter().map(|write| (write.end, write.at)));
        by_end.sort_by_key(|&(end, _)| end);
        for next in 1..by_end.len() {
            by_end[next].1 = std::cmp::max_by_key(by_end[next - 1].1, by_end[next].1, |it| it.earliest());
        }
        let reads = register.reads.iter().filter(|read| read.value.is_none()).map(|read| read.at);
        let mut absences = Vec::from_iter(reads.filter_map(|read| {
            let &(_, write) = by_end[..by_end.partition_point(|&(end, _)| end < read.earliest())].last()?;
            Some(Absence { read, write })
        }));
        absences.sort_by_key(|absence| absence.read.latest());
        absences.dedup_by(|later, kept| later.write.earliest() <= kept.write.earliest());
        Expiries { min_ttl, candidates, absences }
    }

    pub fn judge(&self, budget: Budget) -> Result<(), Stop> {
        // For each read, its end and the fewest spare candidates of any series that it ends.
        let mut series: Vec<(Moment, usize)> = Vec::new();
        // A write that had taken effect before its value could be gone is the candidate of only one read in a series.
        for absence in self.unexplained_by(|write| write.applied_by < write.may_be_gone) {
            budget.check_time()?;
            let Absence { read, write } = absence;
            let candidates = self.candidates.iter().take_while(|it| it.may_be_gone <= read.latest());
            let candidates = Vec::from_iter(candidates.filter(|it| it.applied_by >= write.earliest()));
            let extended =
                series.iter().take_while(|&&(end, _)| end < write.earliest()).map(|&(end, spare)| {
                    spare + candidates.len() - candidates.partition_point(|it| it.may_be_gone <= end)
                });
            match extended.fold(candidates.len(), usize::min).checked_sub(1) {
                Some(spare) => series.push((read.latest(), spare)),
                None => return Err(Stop::Flaw(self.flaw(absence, !candidates.is_empty()))),
            }
        }
        Ok(())
    }

    /// At least how many values vanished with only an unknown write, which no read saw, to explain that.
    pub fn excused(&self) -> usize {
        let mut series = Vec::from_iter(self.unexplained_by(|write| write.applied_by < Moment::NEVER));
        series.dedup_by(|later, kept| later.write.earliest() <= kept.read.latest());
        series.len()
    }

    fn unexplained_by(&self, is_counted: fn(&Candidate) -> bool) -> impl Iterator<Item = &Absence<'a>> {
        let mut candidates = self.candidates.iter().filter(move |write| is_counted(write)).peekable();
        let mut last_applied = Moment::BEGINNING;
        self.absences.iter().filter(move |Absence { read, write }| {
            while let Some(gone) = candidates.next_if(|it| it.may_be_gone <= read.latest()) {
                last_applied = last_applied.max(gone.applied_by);
            }
            last_applied < write.earliest()
        })
    }

    fn flaw(&self, Absence { read, write }: &Absence, has_candidates: bool) -> Flaw {
        let (age, least) = (between(write.earliest(), read.latest()), self.min_ttl);
        let mut explanation = match age < least {
            true => format!(
                "{read} found nothing, at most {age:.1?} after {write} began. A value must last for {least:?}."
            ),
            false => format!("{read} found nothing, although a later read saw the value of {write}."),
        };
        if has_candidates {
            explanation +=
                " Each write that may have replaced it is needed to explain an earlier read of nothing.";
        }
        // A later read may be what rules a candidate out.
        let possible = self
            .candidates
            .iter()
            .filter(|it| it.applied_by >= write.earliest() && after(it.began, least) <= read.latest());
        let last = possible.map(|it| it.may_be_gone).fold(read.latest(), Moment::max);
        Flaw { kind: Anomaly::EarlyExpiry, explanation, suspects: Suspects::BegunBy(last) }
    }
}
