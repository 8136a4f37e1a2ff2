//! A model of the controller and the drivers. A test says what the drivers see, and this logs what real ones then would,
//! obeys the nemesis's pauses, and answers for the record.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use history::{Interval, Time};
use nemesis::{Begin, Cluster, DriverReport, Nemesis};
use plan::Plan;
use results::event_log::{EventLog, HealthEvent, MemoryLog, RunEvent, ServiceEvent, Subject};
use results::obligations::after_each_heal;
use tokio::time::sleep;
use verdict::{Obligation, ServiceAnswers, Wait};

use crate::BEGINNING;
use crate::model::Model;

const TICK: Duration = Duration::from_millis(20);

pub struct Drivers {
    model: Arc<Model>,
    log: MemoryLog,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    nemesis: Option<(Weak<Nemesis>, Begin, u32)>,
    /// Each report, with the time from which it held.
    reports: Vec<(Time, DriverReport)>,
    /// The keys that are waiting, each with its stretch so far and its probes.
    waits: BTreeMap<Subject, (Interval, u32)>,
    probed: Option<Interval>,
    is_paused: bool,
    /// After the load, the controller has the drivers probe without the nemesis.
    load_end: Option<Time>,
    unanswered_read: Option<u64>,
    last_tick: Option<Time>,
    stalls_with_nemesis: bool,
}

impl Drivers {
    pub fn start(model: Arc<Model>, log: &MemoryLog) -> Arc<Drivers> {
        let drivers = Arc::new(Drivers { model, log: log.open("driver"), state: Mutex::default() });
        let alive = Arc::downgrade(&drivers);
        tokio::spawn(async move {
            while let Some(drivers) = alive.upgrade() {
                drivers.tick();
                drivers.log.flush().await.unwrap();
                drop(drivers);
                sleep(TICK).await;
            }
        });
        drivers
    }

    pub fn follow(&self, nemesis: &Arc<Nemesis>, load: Begin, plan: &Plan) {
        self.state.lock().unwrap().nemesis =
            Some((Arc::downgrade(nemesis), load, plan.role_counts().drivers));
    }

    /// What the drivers see from now on.
    pub fn report(&self, report: DriverReport) {
        self.state.lock().unwrap().reports.push((self.model.now().latest, report));
        self.tick();
        self.state.lock().unwrap().forward();
    }

    /// Otherwise the drivers run on while a test advances the clock.
    pub fn stall_with_nemesis(&self) {
        self.state.lock().unwrap().stalls_with_nemesis = true;
    }

    pub fn end_load(&self) {
        self.state.lock().unwrap().load_end.get_or_insert(self.model.now().latest);
    }

    pub fn load_end(&self) -> Option<Time> {
        self.state.lock().unwrap().load_end
    }

    /// From now on, the final reads of this key fail.
    pub fn fail_final_reads(&self, key: Option<u64>) {
        self.state.lock().unwrap().unanswered_read = key;
    }

    /// As a driver does that hears nothing of a nemesis.
    pub fn find_ready(&self) {
        let now = self.model.now().latest;
        let ready = ServiceEvent::Readiness { is_ready: true, detail: String::new() };
        self.log.append(Interval { from: now, until: now }, RunEvent::Service(ready));
    }

    pub async fn flush(&self) {
        self.tick();
        self.log.flush().await.unwrap();
    }

    fn tick(&self) {
        let (state, now) = (&mut *self.state.lock().unwrap(), self.model.now().latest);
        let Some((nemesis, load, slots)) = state.nemesis.clone() else { return };
        let last_tick = state.last_tick.replace(now).unwrap_or(now);
        let was_frozen = state.stalls_with_nemesis && now.since(last_tick) >= Duration::from_secs(1);
        let report = state.reports.last().map(|(_, report)| report.clone()).unwrap_or_default();
        let was_paused = state.is_paused;
        state.is_paused = nemesis.upgrade().map_or(was_paused, |it| it.begin(load).is_load_paused);

        let is_sending = state.sending().any(|it| it.from.0 <= now.0);
        let is_probing = was_paused && is_sending || state.load_end.is_some();
        let from = state.probed.map_or(last_tick, |probed| probed.from);
        state.probed =
            (is_probing && !was_frozen && !report.is_partial).then_some(Interval { from, until: now });
        for slot in (0..slots).filter(|_| state.probed.is_some()) {
            let probing = HealthEvent::Probing { slot, unreachable: [].into() };
            self.log.append(Interval { from: last_tick, until: now }, RunEvent::Health(probing));
        }
        if was_paused || state.is_paused {
            state.forward();
        }

        let subject =
            |kind: &str, key, is_final| Subject { kind: kind.into(), key, part: 0, node: None, is_final };
        let writes = report.unserved_keys.iter().map(|&(key, _)| subject("write", Some(key), false));
        let waiting =
            Vec::from_iter(writes.chain(state.unanswered_read.map(|key| subject("read", Some(key), true))));
        for (subject, (wait, _)) in
            state.waits.extract_if(.., |subject, _| was_frozen || !waiting.contains(subject))
        {
            // A driver that is absent leaves its wait open.
            if !waiting.contains(&subject) && !report.is_partial {
                self.log.append(
                    Interval { until: now, ..wait },
                    RunEvent::Service(ServiceEvent::Served { subject }),
                );
            }
        }
        for subject in waiting {
            let tried =
                report.unserved_keys.iter().find(|it| Some(it.0) == subject.key && it.1.0 > 0 && !was_frozen);
            let from = tried.map_or(now, |it| it.1);
            let (wait, probes) =
                state.waits.entry(subject.clone()).or_insert((Interval { from, until: now }, 0));
            (wait.until, *probes) = (now, *probes + u32::from(is_probing));
            let unserved = ServiceEvent::Unserved {
                probes_by_node: Vec::new(),
                failures_by_class: Vec::new(),
                subject,
                attempts: *probes,
                probes: *probes,
                sporadic_for: Duration::ZERO,
            };
            self.log.append(*wait, RunEvent::Service(unserved));
        }
    }

    /// The record's answers, for a load that asks for everything once a tick.
    pub fn answers(&self, plan: &Plan, waits: &[Interval]) -> ServiceAnswers {
        let (state, now) = (self.state.lock().unwrap(), self.model.now().latest);
        let serves = |service: Obligation, at: Time| {
            let latest = |report: &DriverReport| match service {
                Obligation::Writes | Obligation::Class(_) | Obligation::Shard(_) => {
                    report.writes.first().copied()
                }
                Obligation::Reads => report.reads.first().copied(),
                Obligation::Node(node) => {
                    report.nodes.iter().find(|it| it.0 == node).map(|it| it.1.unwrap_or(BEGINNING))
                }
            };
            let known = state.reports.iter().filter(|(from, _)| from.0 <= at.0);
            known
                .filter_map(|(_, report)| latest(report))
                .map(|it| it.0)
                .max()
                .is_none_or(|latest| latest >= at.0)
        };
        let answer = |service, wait: &Interval| {
            let reported = state.reports.iter().map(|(at, _)| *at).filter(|at| at.0 >= wait.from.0);
            let first_success = [wait.from].into_iter().chain(reported).find(|&at| serves(service, at));
            let until = first_success.unwrap_or(now).0.min(wait.until.0);
            let attempts = (wait.from.0..until).step_by(TICK.as_nanos() as usize).map(Time).collect();
            (
                service,
                Wait {
                    first_success: first_success.filter(|at| at.0 <= wait.until.0),
                    edge_success: None,
                    attempts,
                },
            )
        };
        let services = || {
            after_each_heal(&plan.workload).into_iter().chain(plan.store.provisioned().map(Obligation::Node))
        };
        let waits =
            waits.iter().map(|wait| services().map(|service| answer(service, wait)).collect()).collect();
        ServiceAnswers { waits, sending: state.sending().collect() }
    }
}

impl State {
    fn sending(&self) -> impl Iterator<Item = Interval> {
        self.reports.iter().flat_map(|(_, report)| report.stretches.iter().copied())
    }

    fn forward(&self) {
        if let Some((nemesis, (_, report))) =
            self.nemesis.as_ref().and_then(|it| it.0.upgrade()).zip(self.reports.last())
        {
            nemesis.note_report(DriverReport {
                probed: self.probed,
                is_paused: self.is_paused,
                ..report.clone()
            });
        }
    }
}
