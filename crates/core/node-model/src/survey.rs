//! Compares a survey's measurements with what the network rules call for.

use std::time::Duration;

use fault_protocol::{Endpoint, Evidence, Rule};

use crate::links::LinkEffect;

/// How many datagrams a pair that loses none is sent.
pub const SAMPLES: u32 = 3;
/// A lossy path is sent enough datagrams to lose this many on average, so that it loses none less than once
/// in 10^8.
const EXPECTED_LOSSES: f64 = 20.0;
const MAX_PAIRS_NAMED: usize = 8;
/// By how many standard deviations the number of losses may differ from the expected one.
const TOLERANCE: f64 = 7.0;

/// One direction between two endpoints, and what the survey found there.
pub struct Pair {
    pub from: Endpoint,
    pub to: Endpoint,
    pub effect: LinkEffect,
    /// The delay there and back that the rules call for.
    pub delay: Duration,
    /// How long the pair's train keeps its link busy. 0 if it has none.
    pub train_time: Duration,
    pub sent: u32,
    pub arrived: u32,
    /// The shortest round trip, or `None` if the far end did not answer even exempt datagrams.
    pub round_trip: Option<Duration>,
}

impl Pair {
    pub fn new(from: Endpoint, to: Endpoint, rules: &[Rule]) -> Pair {
        let effect = LinkEffect::of(from, to, rules);
        let delay = effect.total_delay() + LinkEffect::of(to, from, rules).total_delay();
        Pair { from, to, effect, delay, train_time: Duration::ZERO, sent: 0, arrived: 0, round_trip: None }
    }

    pub fn is_lossy(&self) -> bool {
        !self.effect.is_silent() && self.effect.loss > 0.0
    }

    pub fn dropped_for_no_reason(&self) -> bool {
        !self.effect.is_silent() && !self.is_lossy() && self.arrived < self.sent
    }
}

pub fn samples_of_a_lossy_pair<'a>(all: impl Iterator<Item = &'a Pair>) -> u32 {
    let losses_a_round: f64 = all.filter(|pair| pair.is_lossy()).map(|pair| pair.effect.loss).sum();
    SAMPLES.max((EXPECTED_LOSSES / losses_a_round).ceil() as u32)
}

pub fn assess(pairs: &[Pair]) -> Evidence {
    let mismatches: Vec<String> = [
        name(pairs, "no answer at all", |pair| pair.sent > 0 && pair.round_trip.is_none()),
        name(pairs, "packets crossed the cut", |pair| pair.effect.is_silent() && pair.arrived > 0),
        name(pairs, "packets were dropped with no rule for it", |pair| {
            pair.round_trip.is_some() && pair.dropped_for_no_reason()
        }),
        name(pairs, "packets were not delayed", |pair| pair.round_trip.is_some_and(|took| took < pair.delay)),
        name(pairs, "packets exceeded the link's bandwidth", |pair| {
            pair.round_trip.is_some_and(|took| (pair.delay..pair.delay + pair.train_time).contains(&took))
        }),
        Losses::of(pairs).filter(|losses| !losses.are_plausible()).map(|losses| losses.describe()),
    ]
    .into_iter()
    .flatten()
    .collect();
    if mismatches.is_empty() {
        Evidence::confirmed(summarise(pairs))
    } else {
        Evidence::unconfirmed(mismatches.join("; "))
    }
}

fn name(pairs: &[Pair], mismatch: &str, has_it: impl Fn(&Pair) -> bool) -> Option<String> {
    let flawed: Vec<&Pair> = pairs.iter().filter(|pair| has_it(pair)).collect();
    let named: Vec<String> =
        flawed.iter().take(MAX_PAIRS_NAMED).map(|pair| format!("{}→{}", pair.from, pair.to)).collect();
    let rest = match flawed.len() - named.len() {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    (!flawed.is_empty()).then(|| format!("{mismatch}: {}{rest}", named.join(", ")))
}

fn summarise(pairs: &[Pair]) -> String {
    let cut = pairs.iter().filter(|pair| pair.effect.is_silent()).count();
    let mut parts = vec![format!("{} pairs answered and {cut} were silent", pairs.len() - cut)];
    parts.extend(Losses::of(pairs).map(|losses| losses.describe()));
    for (which, delayed) in [("", false), (" where delayed", true)] {
        let chosen = pairs.iter().filter(|pair| pair.delay.is_zero() != delayed);
        let mut trips: Vec<Duration> = chosen.filter_map(|pair| pair.round_trip).collect();
        trips.sort();
        parts.extend(
            trips.get(trips.len() / 2).map(|median| format!("median round trip {median:.1?}{which}")),
        );
    }
    let trains = pairs.iter().filter(|pair| !pair.train_time.is_zero()).count() as u64;
    parts.extend((trains > 0).then(|| format!("bandwidth limited on {}", history::count(trains, "link"))));
    parts.join("; ")
}

#[derive(Default)]
struct Losses {
    sent: u32,
    lost: u32,
    expected: f64,
    variance: f64,
}

impl Losses {
    fn of(pairs: &[Pair]) -> Option<Losses> {
        let mut losses = Losses::default();
        for pair in pairs.iter().filter(|pair| pair.is_lossy()) {
            let expected = f64::from(pair.sent) * pair.effect.loss;
            losses.sent += pair.sent;
            losses.lost += pair.sent.saturating_sub(pair.arrived);
            losses.expected += expected;
            losses.variance += expected * (1.0 - pair.effect.loss);
        }
        (losses.sent > 0).then_some(losses)
    }

    /// The constant allows for the skew of a small sample when nearly everything is lost.
    fn are_plausible(&self) -> bool {
        self.lost > 0
            && (f64::from(self.lost) - self.expected).abs() <= TOLERANCE * self.variance.sqrt() + 3.0
    }

    fn describe(&self) -> String {
        format!("{} of {} datagrams lost, with {:.0} expected", self.lost, self.sent, self.expected)
    }
}
