//! Arranges teams' runs and hunts by plan and by night.

use std::collections::BTreeMap;

use hunt::Coverage;
use jiff::ToSpan;
use jiff::civil::Date;
use plan::FaultKind;
use report::nights::{Night, Nights, Outcome, Run, Series, Team, Tested};

use super::catalog::{Item, TeamsItems};
use super::{Calendar, Digest, PlaceInBatch, failures};

/// Last night and those before it, so many `nights` in all, and any later one that has a run.
pub fn table(teams: &[TeamsItems], calendar: &Calendar, nights: u16) -> Nights {
    let last_night = calendar.last_night();
    let items = teams.iter().flat_map(|team| team.items.iter().flatten()).filter(is_shown);
    let tonight =
        items.map(|item| calendar.night_of(item.digest.submitted)).max().filter(|it| *it > last_night);
    let dates =
        Vec::from_iter(tonight.into_iter().chain(last_night.series(-1.day()).take(nights.max(1).into())));
    let table = Table { calendar, last_night, dates: &dates };
    Nights {
        time_zone: calendar.zone_name(),
        made_at: calendar.format(calendar.now),
        last_night: last_night.to_string(),
        nights: dates.iter().map(Date::to_string).collect(),
        teams: teams.iter().map(|team| table.team(team)).collect(),
    }
}

/// A confirmation repeats one shrunk plan by day, and is no test of a night.
fn is_shown(item: &&Item) -> bool {
    !item.digest.confirms_a_fix
}

/// One for each batch that has stopped before its last run, or its passes would look like the whole night.
fn unmade_runs(items: &[Item]) -> Vec<Item> {
    let mut members =
        Vec::from_iter(items.iter().filter_map(|item| Some((item.digest.batch.as_ref()?, item))));
    members.sort_by_key(|(place, _)| (&place.id, place.runs_to_follow));
    members.dedup_by_key(|(place, _)| &place.id);
    members.retain(|(place, last)| {
        place.runs_to_follow > 0 && !matches!(last.outcome, Outcome::Waiting | Outcome::Running)
    });
    let rest = |(place, last): (&PlaceInBatch, &Item)| {
        let Digest { plan, kind, engine, build, submitted, .. } = last.digest.clone();
        let runs = history::count(place.runs_to_follow as u64, "run");
        let why = Some(format!("the batch of this run lacks its last {runs}"));
        let digest = Digest { plan, engine, build, why, ..Digest::blank(kind, submitted) };
        Item { outcome: Outcome::Missing, digest, ..last.clone() }
    };
    members.into_iter().map(rest).collect()
}

struct Table<'a> {
    calendar: &'a Calendar,
    last_night: Date,
    /// The latest first.
    dates: &'a [Date],
}

impl Table<'_> {
    fn first_shown(&self) -> Date {
        self.dates[self.dates.len() - 1]
    }

    fn team(&self, TeamsItems { team, items }: &TeamsItems) -> Team {
        let unmade = unmade_runs(items.as_deref().unwrap_or_default());
        let mut oldest_first = Vec::from_iter(items.iter().flatten().filter(is_shown).chain(&unmade));
        oldest_first.sort_by_key(|item| item.digest.submitted);
        let mut series = BTreeMap::<_, Vec<_>>::new();
        for item @ Item { digest, .. } in oldest_first {
            let key = (digest.plan.is_none(), digest.kind, digest.engine, &digest.plan);
            series.entry(key).or_default().push((self.calendar.night_of(digest.submitted), item));
        }
        series.retain(|_, items| items.iter().any(|(night, _)| *night >= self.first_shown()));
        Team {
            name: team.to_string(),
            problem: items.as_ref().err().map(|error| format!("{error:#}")),
            plans: series.values().map(|items| self.series(items)).collect(),
        }
    }

    /// `items` are the oldest first, and there is at least one.
    fn series(&self, items: &[(Date, &Item)]) -> Series {
        let (first_night, Item { digest, .. }) = items[0];
        let outcome = |date: Date, items: &[&Item]| {
            let is_owed = digest.plan.is_some() && (first_night..=self.last_night).contains(&date);
            Outcome::worst(items.iter().map(|item| item.outcome)).or(is_owed.then_some(Outcome::Missing))
        };
        let between = |from: Date, until: Date| {
            let later = &items[items.partition_point(|(night, _)| *night < from)..];
            Vec::from_iter(later.iter().take_while(|(night, _)| *night <= until).map(|(_, item)| *item))
        };
        let night = |&date: &Date| {
            let items = between(date, date);
            let runs = items.iter().rev().map(|item| self.run(item)).collect();
            Night { date: date.to_string(), outcome: outcome(date, &items), runs }
        };
        let latest = between(self.last_night, Date::MAX);
        Series {
            plan: digest.plan.clone(),
            kind: digest.kind,
            engine: digest.engine,
            latest: outcome(self.last_night, &latest),
            nights: self.dates.iter().map(night).collect(),
            failures: failures::of_series(items, self.first_shown(), self.last_night),
            tested: tested(&latest),
        }
    }

    fn run(&self, Item { id, outcome, digest, cannot_pass, .. }: &Item) -> Run {
        let has_figures = digest.verdict.is_some();
        Run {
            id: id.to_string(),
            began: self.calendar.format(digest.submitted),
            build: digest.build.clone(),
            outcome: *outcome,
            why: cannot_pass.clone().or(digest.why.clone()),
            failures: digest.failures.iter().map(|failure| failure.signature.clone()).collect(),
            episodes: has_figures.then_some(digest.coverage.episodes),
            machines: has_figures.then_some(digest.machines),
            machine_hours: has_figures.then_some(digest.machines as f64 * digest.seconds / 3600.0),
        }
    }
}

fn tested(items: &[&Item]) -> Option<Tested> {
    let digests = Vec::from_iter(items.iter().map(|item| &item.digest).filter(|it| it.verdict.is_some()));
    let mut coverage = Coverage::default();
    digests.iter().for_each(|digest| coverage.add(digest.coverage.clone()));
    let why_not = |kind: &FaultKind| digests.iter().find_map(|it| it.kinds_left_out.get(kind)).cloned();
    let not_tested = FaultKind::ALL.iter().filter(|kind| !coverage.faults.contains_key(kind));
    let (tried, not_tried): (Vec<_>, Vec<_>) =
        coverage.crash_points.iter().partition(|(_, crashes)| **crashes > 0);
    (!digests.is_empty()).then(|| Tested {
        operations: digests.iter().fold(0, |sum, digest| digest.operations.saturating_add(sum)),
        seconds: digests.iter().map(|digest| digest.seconds).sum(),
        episodes: coverage.episodes,
        faults: coverage.faults.clone(),
        kinds_not_tested: not_tested.map(|kind| (*kind, why_not(kind))).collect(),
        crash_points_tried: tried.len() as u64,
        crash_points_not_tried: not_tried.into_iter().map(|(point, _)| point.clone()).collect(),
        machines: digests.iter().flat_map(|digest| digest.machine_names.clone()).collect(),
    })
}
