//! The faults of a run: when each was in force, and what its probes saw.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use askama::Template;
use history::{Interval, Moment, Time};
use plan::FaultKind;
use results::journal::Injection;
use verdict::causes::InjectedFaults;

use crate::html::markup::{Budget, Html};
use crate::html::source::Run;
use crate::html::words::{self, clip};

const BUDGET: Budget = Budget(1_200_000);

/// A fault that was injected.
pub struct Band<'a> {
    /// The fault's place among all the planned faults, from 1.
    pub number: usize,
    pub injection: &'a Injection,
    pub from: Moment,
    pub until: Moment,
    /// The latest end of this fault and of all that began before it.
    horizon: Moment,
}

/// The intervals in which faults were in force.
#[derive(Default)]
pub struct Bands<'a> {
    /// The faults that were injected, in the order in which they began.
    all: Vec<Band<'a>>,
    /// Crashes, outages and faults that were run again. They have no row to link to.
    uncounted: Vec<Interval>,
    /// The first moment at which anything was done to the store, even a fault that was not yet in force.
    first_fault: Option<Moment>,
    pub injected: InjectedFaults<'a>,
}

impl<'a> Bands<'a> {
    pub fn of(run: &'a Run) -> Bands<'a> {
        let band = |(injection, number): (&'a Injection, usize)| {
            let (from, until) = injection.window.map(|window| (window.from.exact(), window.until.exact()))?;
            Some(Band { number, injection, from, until, horizon: until })
        };
        let journal = &run.facts.journal;
        let mut all: Vec<Band> = journal.injections().zip(1..).filter_map(band).collect();
        all.sort_by_key(|band| band.from);
        for next in 1..all.len() {
            all[next].horizon = all[next].horizon.max(all[next - 1].horizon);
        }
        let timeline = run.facts.timeline();
        let exits = timeline.exits().iter().map(|exit| exit.during);
        let failures = run.result.store_failures.iter().map(|failure| failure.during);
        let uncounted: Vec<Interval> = journal.uncounted().chain(exits).chain(failures).collect();
        let begun = journal.injections().filter_map(|injection| injection.begun);
        let starts = begun.chain(uncounted.iter().map(|impairment| impairment.from)).map(Time::exact);
        let first_fault = starts.chain(all.first().map(|band| band.from)).min();
        Bands { all, uncounted, first_fault, injected: InjectedFaults::of(journal) }
    }

    pub fn all(&self) -> &[Band<'a>] {
        &self.all
    }

    /// The faults that were in force at some time in `stretch`.
    pub fn during(&self, stretch: &RangeInclusive<Moment>) -> impl Iterator<Item = &Band<'a>> {
        let (from, until) = (*stretch.start(), *stretch.end());
        let unfinished = &self.all[self.all.partition_point(|band| band.horizon < from)..];
        unfinished.iter().take_while(move |band| band.from <= until).filter(move |band| band.until >= from)
    }

    pub fn last_begun_by(&self, at: Moment) -> Option<&Band<'a>> {
        self.all[..self.all.partition_point(|band| band.from <= at)].last()
    }

    pub fn any_fault_by(&self, at: Moment) -> bool {
        self.first_fault.is_some_and(|first| first <= at)
    }

    pub fn any_uncounted_during(&self, stretch: &RangeInclusive<Moment>) -> bool {
        let (from, until) = (*stretch.start(), *stretch.end());
        self.uncounted
            .iter()
            .any(|impairment| impairment.from.exact() <= until && from <= impairment.until.exact())
    }
}

impl Band<'_> {
    pub fn kind(&self) -> FaultKind {
        self.injection.fault.kind()
    }

    pub fn label(&self) -> String {
        clip(&self.injection.to_string(), 80)
    }
}

/// The faults of one kind.
#[derive(Default)]
pub struct Family {
    pub planned: u64,
    pub confirmed: u64,
    seconds_in_force: f64,
    /// The rows of the confirmed faults, by number.
    pub rows: BTreeMap<usize, Html>,
    pub unconfirmed_rows: BTreeMap<usize, Html>,
}

impl Family {
    pub fn in_force(&self) -> String {
        words::span(self.seconds_in_force)
    }

    pub fn omitted(&self) -> u64 {
        self.planned - (self.rows.len() + self.unconfirmed_rows.len()) as u64
    }
}

/// If the faults don't all fit, the unconfirmed come first, and then those whose numbers are `cited`.
pub fn families(run: &Run, cited: &BTreeSet<usize>) -> BTreeMap<FaultKind, Family> {
    let (journal, mut families, mut budget) = (&run.facts.journal, BTreeMap::<_, Family>::new(), BUDGET);
    let (reports, mut injections) = (journal.faults(), Vec::from_iter(journal.injections().zip(1..)));
    injections.retain(|&(_, number): &(_, usize)| !reports[number - 1].skipped);
    injections.sort_by_key(|(injection, number)| (injection.is_confirmed(), !cited.contains(number)));

    for (injection, number) in injections {
        let (family, row) =
            (families.entry(injection.fault.kind()).or_default(), Row::of(run, injection, number));
        family.planned += 1;
        family.confirmed += u64::from(injection.is_confirmed());
        family.seconds_in_force += row.window.as_ref().map_or(0.0, |window| window.until - window.from);
        let rows = if injection.is_confirmed() { &mut family.rows } else { &mut family.unconfirmed_rows };
        rows.extend(budget.spend(&row).map(|html| (number, html)));
    }
    families
}

#[derive(Template)]
#[template(path = "fault.html")]
struct Row {
    number: usize,
    description: String,
    window: Option<Window>,
    probes: [Probe; 3],
}

/// In seconds of the load.
struct Window {
    from: f64,
    until: f64,
}

struct Probe {
    confirmed: bool,
    detail: String,
}

impl Row {
    fn of(run: &Run, injection: &Injection, number: usize) -> Row {
        let seconds = |time: Time| run.seconds(time.exact());
        let window = injection.window.map(|it| Window { from: seconds(it.from), until: seconds(it.until) });
        let probes = injection.probes().map(|(_, evidence)| match evidence {
            Some(seen) if seen.confirmed => Probe { confirmed: true, detail: clip(&seen.detail, 140) },
            Some(seen) => Probe { confirmed: false, detail: clip(&seen.detail, 1000) },
            None => Probe { confirmed: false, detail: "never probed".into() },
        });
        Row { number, description: clip(&injection.to_string(), 200), window, probes }
    }
}
