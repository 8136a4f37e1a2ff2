//! Sends datagrams over ordered pairs that have an end in this sandbox, and counts what arrives.
//!
//! Loss is never inferred from a timeout, which would be either slow or wrong on a busy machine. A burst is
//! followed down the same path by an exempt datagram, and is over when that returns. On a link of limited bandwidth one
//! burst is a train of large datagrams, which must hold that last one up.
//!
//! Most pairs of a large cluster have no fault. A *brief* survey first sends each of those one datagram, whose answer is
//! enough. That takes two packets where a burst takes eight.

use std::collections::{HashMap, HashSet};
use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};

use node_model::survey::{Pair as Measured, SAMPLES, samples_of_a_lossy_pair};

use super::echo::{Leg, ProbeGuard, RulesChanged};
use super::sample::Path;
use crate::Rule;
use crate::address::Endpoint;

/// An open pair that dropped something is tried this many times in all, since a buffer may have been full.
const TRIES: u32 = 3;

/// A socket's default buffer holds about 250 datagrams.
const MAX_IN_FLIGHT_AT_AN_ENDPOINT: u32 = 128;
const MAX_IN_FLIGHT: u32 = 768;
const LONGEST_BURST: u32 = 31;
/// A train has datagrams of this size, enough to keep its link busy for this long if one burst can.
const TRAIN: (usize, Duration) = (1200, Duration::from_millis(10));

const RESEND_AFTER: Duration = Duration::from_millis(250);
/// How often a datagram is resent: enough for a tunnel that is set up only when it is first used.
const RESENDS: u32 = 60;

/// A pair, and how far its survey has got.
struct Pair {
    measured: Measured,
    /// `Outward` if `from` is in this sandbox, and otherwise `to` is.
    leg: Leg,
    samples: u32,
    unsent: u32,
    /// Whether its next burst is one datagram, which no exempt one follows unless it goes unanswered.
    is_brief: bool,
}

/// A client that is removed meanwhile, as when its driver dies, is left out.
pub fn survey(
    echo: &mut ProbeGuard,
    paths: Vec<Path>,
    rules: &[Rule],
    is_brief: bool,
) -> Result<Vec<Measured>, RulesChanged> {
    let mut pairs = Vec::from_iter(paths.into_iter().map(|path| Pair::new(path, rules)));
    share_out_lossy_samples(&mut pairs);
    add_trains(&mut pairs);
    for pair in pairs.iter_mut().filter(|pair| is_brief && pair.is_plain()) {
        (pair.unsent, pair.is_brief) = (1, true);
    }

    for _ in 1..TRIES {
        send_all(echo, &mut pairs)?;
        for pair in pairs.iter_mut().filter(|pair| pair.dropped_for_no_reason() && pair.round_trip.is_some())
        {
            (pair.sent, pair.arrived, pair.unsent, pair.round_trip) = (0, 0, pair.samples, None);
            pair.is_brief = false;
        }
    }
    send_all(echo, &mut pairs)?;
    pairs.retain(|pair| echo.has(pair.local_and_remote().0));
    Ok(pairs.into_iter().map(|pair| pair.measured).collect())
}

impl Deref for Pair {
    type Target = Measured;

    fn deref(&self) -> &Measured {
        &self.measured
    }
}

impl DerefMut for Pair {
    fn deref_mut(&mut self) -> &mut Measured {
        &mut self.measured
    }
}

impl Pair {
    fn new((here, there, leg): Path, rules: &[Rule]) -> Pair {
        let (from, to) = if leg == Leg::Homeward { (there, here) } else { (here, there) };
        Pair {
            measured: Measured::new(from, to, rules),
            leg,
            samples: SAMPLES,
            unsent: SAMPLES,
            is_brief: false,
        }
    }

    fn is_plain(&self) -> bool {
        !self.effect.has_fault() && self.delay.is_zero() && self.train_time.is_zero()
    }

    fn local_and_remote(&self) -> (Endpoint, Endpoint) {
        if self.leg == Leg::Homeward { (self.to, self.from) } else { (self.from, self.to) }
    }

    fn ask(&self, echo: &ProbeGuard, leg: Leg, token: u64) {
        let (local, remote) = self.local_and_remote();
        let is_train = leg != Leg::Neither && !self.train_time.is_zero();
        echo.ask(local, remote, leg, token, if is_train { TRAIN.0 } else { 0 });
    }

    fn burst(&self) -> u32 {
        self.unsent.min(LONGEST_BURST)
    }
}

fn share_out_lossy_samples(pairs: &mut [Pair]) {
    let samples = samples_of_a_lossy_pair(pairs.iter().map(|pair| &pair.measured));
    pairs.iter_mut().filter(|pair| pair.is_lossy()).for_each(|pair| pair.unsent = samples);
}

/// Gives a train to one open pair of each link of limited bandwidth.
fn add_trains(pairs: &mut [Pair]) {
    let mut links = HashSet::new();
    for pair in pairs.iter_mut().filter(|pair| !pair.effect.is_silent() && !pair.is_lossy()) {
        let each = pair.effect.standing.transmission_time(TRAIN.0);
        if !each.is_zero() && links.insert(pair.effect.standing_id) {
            pair.samples = (TRAIN.1.div_duration_f64(each) as u32).clamp(SAMPLES, LONGEST_BURST);
            (pair.unsent, pair.train_time) = (pair.samples, each * pair.samples);
        }
    }
}

/// Stops at the first wave in which an end is missing, since the probe has failed by then.
fn send_all(echo: &mut ProbeGuard, pairs: &mut [Pair]) -> Result<(), RulesChanged> {
    loop {
        let mut wave = next_wave(pairs);
        if wave.is_empty() {
            return Ok(());
        }
        if !send_wave(echo, &mut wave)? {
            pairs.iter_mut().for_each(|pair| pair.unsent = 0);
        }
    }
}

/// As many pairs as can be tried at once with no buffer overflowing.
fn next_wave(pairs: &mut [Pair]) -> Vec<&mut Pair> {
    let mut at: HashMap<Endpoint, u32> = HashMap::new();
    let mut in_flight = 0;
    let mut wave = Vec::new();
    for pair in pairs.iter_mut().filter(|pair| pair.unsent > 0) {
        let (ends, datagrams) = ([pair.from, pair.to], pair.burst() + 1);
        if ends.iter().all(|end| at.get(end).unwrap_or(&0) + datagrams <= MAX_IN_FLIGHT_AT_AN_ENDPOINT) {
            in_flight += datagrams;
            if in_flight > MAX_IN_FLIGHT {
                break;
            }
            ends.into_iter().for_each(|end| *at.entry(end).or_default() += datagrams);
            wave.push(pair);
        }
    }
    wave
}

/// Whether every far end answered.
fn send_wave(echo: &mut ProbeGuard, wave: &mut [&mut Pair]) -> Result<bool, RulesChanged> {
    let first_token = echo.reserve_tokens(wave.len());
    // For each pair whose burst is not yet over, when it began.
    let mut open: HashMap<u64, Instant> = HashMap::new();
    for (token, pair) in (first_token..).zip(wave.iter_mut()) {
        let burst = pair.burst();
        open.insert(token, Instant::now());
        (0..burst).for_each(|_| pair.ask(echo, pair.leg, token));
        if !pair.is_brief {
            pair.ask(echo, Leg::Neither, token);
        }
        pair.sent += burst;
        pair.unsent -= burst;
    }

    let wait = RESEND_AFTER + wave.iter().map(|pair| pair.delay).max().unwrap_or_default();
    let mut resends = 0;
    while !open.is_empty() && resends < RESENDS {
        let Some(answer) = echo.next_answer(wait)? else {
            open.retain(|&token, _| echo.has(wave[(token - first_token) as usize].local_and_remote().0));
            open.keys()
                .for_each(|&token| wave[(token - first_token) as usize].ask(echo, Leg::Neither, token));
            resends += 1;
            continue;
        };
        let Some(pair) = answer.token.checked_sub(first_token).and_then(|index| wave.get_mut(index as usize))
        else {
            continue;
        };
        pair.arrived += u32::from(answer.leg != Leg::Neither);
        if (pair.is_brief || answer.leg == Leg::Neither)
            && let Some(began) = open.remove(&answer.token)
        {
            let took = answer.at - began;
            pair.round_trip = Some(pair.round_trip.map_or(took, |best| best.min(took)));
        }
    }
    open.keys().for_each(|&token| wave[(token - first_token) as usize].round_trip = None);
    Ok(open.is_empty())
}
