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
use coordination::RoleKind;
use futures::future::join_all;
use history::{Interval, Time};
use plan::Engine;
use results::Phase;
use results::event_log::{HealthEvent, RunEvent};
use results::spans::later;
use results::starvation::Spell;
use sandbox::health::{CpuReport, StarvedSample};
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::known_starvation::{LONGEST_SPELL, SILENCE};
use crate::run::Run;

/// While a limit may be running out, a spell lasts for at most the limit divided by this.
const SPELLS_A_LIMIT: u32 = 16;
/// At other times it lasts for at most the load so far divided by this. So six hours have about 900 for each machine.
const SPELLS_A_LOAD: u32 = 60;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(220);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const NEWS_INTERVAL: Duration = Duration::from_millis(100);
const NEWS_TIMEOUT: Duration = Duration::from_secs(1);

impl Run {
    pub(crate) async fn watch_starvation(&self) -> Infallible {
        // A simulation has its own time, which no host can take.
        if self.run_spec.plan.engine == Engine::Real {
            let (layout, logged) = (self.machines.layout(), self.logged_until().await);
            let since =
                |place: &Place| logged.get(place.machine.name.as_str()).copied().unwrap_or(Time(i64::MIN));
            tokio::join!(
                join_all(layout.places.iter().map(|place| self.keep_measuring(place, since(place)))),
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

    /// By machine, the end of the last spell that a predecessor has logged.
    async fn logged_until(&self) -> BTreeMap<String, Time> {
        let (spells, _) =
            self.log.read_where(0, |logged| Spell::of(logged).is_some()).await.unwrap_or_default();
        let mut ends = BTreeMap::new();
        for logged in spells {
            if let RunEvent::Health(HealthEvent::Starved { machine, .. }) = logged.event {
                let end = ends.entry(machine).or_insert(logged.during.until);
                *end = later(*end, logged.during.until);
            }
        }
        ends
    }

    async fn keep_measuring(&self, place: &Place, logged_until: Time) {
        let name = &place.machine.name;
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
        let (Some(CpuReport { starved, count, measured_ago, node_delays }), Some(asked), Some(answered)) =
            (report, asked, self.world.now())
        else {
            return Ok(());
        };
        if self.phase() >= Phase::Checking {
            return Ok(());
        }
        // The agent read the request at some time between these two.
        let (sent, received) = (asked.middle(), answered.middle());
        let before = |time: Time, age: Duration| Time(time.0.saturating_sub_unsigned(age.as_nanos() as u64));
        let place_sample =
            |StarvedSample { began_ago, ended_ago, share_percent, latest_wakeup, store_delay }| Spell {
                store_delay,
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
        let delays = (self.starvation.lock().machines.entry(name.clone()).or_default()).add_node_delays(
            node_delays,
            measured,
            !ended.is_empty(),
        );
        if let Some((during, delays)) = delays {
            self.log.append(during, RunEvent::Health(HealthEvent::NodesDelayed { delays }));
        }
        if !ended.is_empty() {
            timeout(SILENCE, self.log.flush()).await??;
        }
        self.starvation.lock().machines.entry(name.clone()).or_default().measured =
            Some((measured, known_until));
        Ok(())
    }

    fn log_spells(&self, place: &Place, spells: &[Spell]) {
        for &Spell { during, share_percent, latest_wakeup, store_delay } in spells {
            let (machine, nodes) = (place.machine.name.to_string(), place.nodes.iter().copied().collect());
            self.log_to_account(
                during,
                RunEvent::Health(HealthEvent::Starved {
                    machine,
                    nodes,
                    share_percent,
                    latest_wakeup,
                    store_delay,
                }),
            );
        }
        self.starvation.lock().recent.extend(spells);
    }

    fn longest_spell(&self) -> Duration {
        let of_limit = self.run_spec.plan.store.ready.heal / SPELLS_A_LIMIT;
        let is_urgent = self.phase() > Phase::Loading || self.starvation.lock().is_nemesis_waiting;
        let usual = (self.loaded() / SPELLS_A_LOAD).clamp(MAX_POLL_INTERVAL / 2, LONGEST_SPELL);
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
