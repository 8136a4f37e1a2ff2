//! Logs when a machine is [starved](results::starvation), and tells the nemesis and the drivers, whose limits then run slowly.
//!
//! A machine may be starved all night, so its samples are joined into spells, each as bad as its worst sample. That only ever
//! favours the store. Spells are short while a limit may be running out, and otherwise grow with the run. Nothing here is
//! committed: a successor asks the agents again for what the record lacks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use agent::Place;
use anyhow::Result;
use coordination::{MachineName, RoleKind};
use futures::future::join_all;
use history::{Interval, Time};
use plan::Engine;
use results::Phase;
use results::event_log::{HealthEvent, RunEvent};
use results::spans::later;
use results::starvation::{LimitClock, News, Spell};
use sandbox::health::{CpuReport, StarvedSample};
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::run::Run;

/// While a limit may be running out, a spell lasts for at most the limit divided by this.
const SPELLS_A_LIMIT: u32 = 16;
/// At other times it lasts for at most the load so far divided by this. So six hours have about 900 for each machine.
const SPELLS_A_LOAD: u32 = 60;
const LONGEST_SPELL: Duration = Duration::from_secs(30);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(220);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const NEWS_INTERVAL: Duration = Duration::from_millis(100);
/// A role or a machine that has been silent for so long is not waited for.
const SILENCE: Duration = Duration::from_secs(10);
const NEWS_TIMEOUT: Duration = Duration::from_secs(1);

/// What this controller knows of the machines' starvation.
#[derive(Default)]
pub(crate) struct KnownStarvation {
    /// It includes the spells that have not ended.
    pub clock: LimitClock,
    machines: BTreeMap<MachineName, Spells>,
    /// The logged spells that a role may not have heard of.
    recent: Vec<Spell>,
    is_nemesis_waiting: bool,
}

/// Joins the samples of one machine.
#[derive(Default)]
struct Spells {
    samples: u64,
    open: Option<Spell>,
    /// When the machine was last measured, and up to when its spells were in the record then.
    measured: Option<(Time, Time)>,
}

impl Spells {
    /// Returns the spells that have ended by the time up to which the machine has been `measured`.
    fn add(&mut self, samples: impl Iterator<Item = Spell>, measured: Time, longest: Duration) -> Vec<Spell> {
        let mut ended = Vec::new();
        for sample in samples {
            ended.extend(self.open.take_if(|open| sample.during.until.since(open.during.from) > longest));
            let open = self.open.get_or_insert(sample);
            open.during.until = later(open.during.until, sample.during.until);
            open.share_percent = open.share_percent.min(sample.share_percent);
            open.latest_wakeup = open.latest_wakeup.max(sample.latest_wakeup);
        }
        ended.extend(self.open.take_if(|open| measured.since(open.during.from) >= longest));
        ended
    }
}

impl KnownStarvation {
    /// `None` if no machine has been measured lately.
    fn news(&mut self, now: Time) -> Option<News> {
        self.recent.retain(|spell| now.since(spell.during.until) < SILENCE + LONGEST_SPELL);
        let measured = self.machines.values().filter_map(|machine| machine.measured);
        let known = measured.filter(|(at, _)| now.since(*at) < SILENCE).map(|(_, known)| known);
        let open = self.machines.values().filter_map(|machine| machine.open);
        let spells = self.recent.iter().copied().chain(open).collect();
        Some(News { spells, known_until: known.min_by_key(|time| time.0)? })
    }
}

impl Run {
    pub(crate) async fn watch_starvation(&self) -> Infallible {
        // A simulation has its own time, which no host can take.
        if self.run_spec.plan.engine == Engine::Real {
            let layout = self.machines.layout();
            tokio::join!(
                join_all(layout.places.iter().map(|place| self.keep_measuring(place))),
                self.keep_telling()
            );
        }
        std::future::pending().await
    }

    /// Whether starvation has kept a `limit` that began at `since` from running out.
    pub(crate) fn is_prolonged(&self, limit: Duration, since: Time) -> bool {
        self.now().is_some_and(|until| {
            self.starvation.lock().clock.prolongs(limit, Interval { from: since, until })
        })
    }

    /// Logs the spells that have not ended, while the record is still open.
    pub(crate) fn log_open_spells(&self) {
        for place in self.machines.layout().places {
            let open =
                self.starvation.lock().machines.get_mut(&place.machine.name).and_then(|it| it.open.take());
            self.log_spells(&place, open.as_slice());
        }
    }

    async fn keep_measuring(&self, place: &Place) {
        let log = self.log.read(0).await.unwrap_or_default();
        let name = place.machine.name.as_str();
        let logged = log.into_iter().filter(
            |it| matches!(&it.event, RunEvent::Health(HealthEvent::Starved { machine, .. }) if machine == name),
        );
        let logged_until = logged.map(|it| it.during.until).fold(Time(i64::MIN), later);
        while self.phase() < Phase::Checking {
            if let Err(error) = self.measure(place, logged_until).await {
                debug!("can't measure the CPU time of {name}: {error:#}");
            }
            sleep(self.longest_spell().clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    /// Leaves out the samples that a predecessor has logged.
    async fn measure(&self, place: &Place, logged_until: Time) -> Result<()> {
        let (name, asked) = (&place.machine.name, self.world.now());
        let known = self.starvation.lock().machines.get(name).map_or(0, |machine| machine.samples);
        let report = timeout(SILENCE, self.machines.agent(name)?.measure_cpu(known)).await??;
        let (Some(CpuReport { starved, count, measured_ago }), Some(asked), Some(answered)) =
            (report, asked, self.world.now())
        else {
            return Ok(());
        };
        if self.phase() >= Phase::Checking {
            return Ok(());
        }
        // A sample's end is when the agent read the request, so the time that it was sent dates it best.
        let (sent, received) = (asked.middle(), answered.middle());
        let before = |time: Time, age: Duration| Time(time.0.saturating_sub_unsigned(age.as_nanos() as u64));
        let place_sample = |StarvedSample { began_ago, ended_ago, share_percent, latest_wakeup }| Spell {
            during: Interval { from: before(sent, began_ago), until: before(received, ended_ago) },
            share_percent,
            latest_wakeup,
        };
        let samples = starved.into_iter().map(place_sample).filter(|it| it.during.until.0 > logged_until.0);
        let (measured, longest) = (before(sent, measured_ago), self.longest_spell());
        let (ended, known_until) = {
            let known = &mut *self.starvation.lock();
            let machine = known.machines.entry(name.clone()).or_default();
            machine.samples = count;
            (machine.add(samples, measured, longest), machine.open.map_or(measured, |open| open.during.from))
        };
        self.log_spells(place, &ended);
        if !ended.is_empty() {
            timeout(SILENCE, self.log.flush()).await??;
        }
        self.starvation.lock().machines.entry(name.clone()).or_default().measured =
            Some((measured, known_until));
        Ok(())
    }

    fn log_spells(&self, place: &Place, spells: &[Spell]) {
        for &Spell { during, share_percent, latest_wakeup } in spells {
            let (machine, nodes) = (place.machine.name.to_string(), place.nodes.iter().copied().collect());
            self.log.append(
                during,
                RunEvent::Health(HealthEvent::Starved { machine, nodes, share_percent, latest_wakeup }),
            );
        }
        self.starvation.lock().recent.extend(spells);
    }

    fn longest_spell(&self) -> Duration {
        let of_limit = self.run_spec.plan.store.ready.heal / SPELLS_A_LIMIT;
        let is_urgent = self.phase() > Phase::Loading || self.starvation.lock().is_nemesis_waiting;
        let loaded = self.now().zip(self.load_so_far()).map(|(now, load)| now.since(load.start));
        let usual = (loaded.unwrap_or_default() / SPELLS_A_LOAD).clamp(MAX_POLL_INTERVAL / 2, LONGEST_SPELL);
        if is_urgent { usual.min(of_limit) } else { usual }
    }

    async fn keep_telling(&self) {
        let mut told = None;
        while self.phase() < Phase::Checking {
            sleep(NEWS_INTERVAL).await;
            let Some(news) = self.now().and_then(|now| self.starvation.lock().news(now)) else { continue };
            let latest = news.spells.iter().map(|spell| spell.during.until).fold(news.known_until, later);
            if told.replace((news.known_until, latest)) == Some((news.known_until, latest)) {
                continue;
            }
            self.starvation.lock().clock.hear(news.clone());
            let (to_nemesis, to_drivers) = (nemesis::Starved(news.clone()), driver::Starved(news));
            let (replies, _) = tokio::join!(
                self.roles.poll(RoleKind::Nemesis, &to_nemesis, NEWS_TIMEOUT),
                self.roles.poll(RoleKind::Driver, &to_drivers, NEWS_TIMEOUT),
            );
            self.starvation.lock().is_nemesis_waiting = replies.iter().any(|(_, is_waiting)| *is_waiting);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn sample(second: u32, share_percent: u8) -> Spell {
        let during = Interval { from: Time(0) + SECOND * second, until: Time(0) + SECOND * (second + 1) };
        Spell { during, share_percent, latest_wakeup: Duration::ZERO }
    }

    /// The spells of a machine that is polled once a second, and is starved in the seconds for which `share` gives one.
    fn spells(seconds: u32, share: impl Fn(u32) -> Option<u8>) -> Vec<Spell> {
        let mut machine = Spells::default();
        let poll = |second| {
            let starved = share(second).map(|share| sample(second, share));
            machine.add(starved.into_iter(), sample(second, 0).during.until, LONGEST_SPELL)
        };
        (0..seconds).flat_map(poll).collect()
    }

    #[test]
    fn a_night_has_few_spells_and_each_is_as_bad_as_its_worst_sample() {
        let night = spells(6 * 3600, |second| Some(if second == 40 { 10 } else { 60 + (second % 2) as u8 }));
        assert_eq!(night.len(), 720);
        assert_eq!(Vec::from_iter(night[..3].iter().map(|spell| spell.share_percent)), [60, 10, 60]);
    }

    #[test]
    fn the_hundredth_brief_shortage_is_as_brief_as_the_first() {
        let brief = spells(6000, |second| (second % 60 == 0).then_some(50));
        assert_eq!(brief, Vec::from_iter((0..100).map(|minute| sample(60 * minute, 50))));
    }
}
