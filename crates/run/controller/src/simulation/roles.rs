//! Runs each role's process: the real controller and nemesis, and models of the others.
//!
//! Every role takes, renews and loses its lease by the real code. The record is reduced to when requests were sent,
//! whether they succeeded, and when each key had its final read.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use adapters::Shard;
use agent::{Agent, Launch, RelativePath, RoleId};
use anyhow::{Result, ensure};
use async_trait::async_trait;
use clock::Bounds;
use coordination::timeouts::CLOCK_FRESHNESS;
use coordination::{Access, Assignment, Coordinator, RoleContext, RoleKind};
use futures::FutureExt;
use history::{Anomaly, Interval, NodeId, Time};
use live_check::Assembly;
use parking_lot::Mutex;
use plan::Topology;
use rand::Rng;
use record::{Gap, Manifest};
use results::event_log::{EventLog, HealthEvent, LoggedEvent, MemoryLog, RunEvent, ServiceEvent, Subject};
use results::{DriverProgress, SuspectGroup};
use rpc::{Dialer, Identity, Listener, Router};
use serde_json::json;
use tokio::time::{sleep, timeout};
use verdict::{Analysis, Attempts, CheckConfig, Questions, RunDir, Violation};

use super::failures::Flaw;
use super::fleet::{CREDENTIALS, Fleet, NODES, address};
use super::network::{Endpoint, Link, broken, read};
use crate::{RunSpec, fallback, segment_files};

const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
const COMMIT_INTERVAL: Duration = Duration::from_millis(50);
const SETTLED_READS_TIME: Duration = Duration::from_secs(30);
const KEYS: u64 = 16;
const CLOCK_ERROR_NS: i64 = 100_000;

/// What the drivers have recorded.
#[derive(Default)]
pub struct Record {
    /// When each request of the load was sent, and whether it succeeded.
    pub requests: Vec<(Time, bool)>,
    /// The intervals in which some driver had a request outstanding.
    outstanding: Vec<Interval>,
    /// For each key that was written, when it last had a final read.
    pub final_reads: BTreeMap<u64, Option<Time>>,
    /// For how long the next batch of final reads issues operations before it finishes a key.
    pub final_read_seconds: u64,
    pub refuses_final_reads: bool,
    /// Whether the drivers suspect a group, and how often one has begun its settled reads.
    pub has_suspect: bool,
    pub settled_reads: u32,
    /// How many suspects of a lost driver another has been given.
    pub inherited_suspects: usize,
    /// What a driver was last told.
    pub is_suspended: bool,
    /// Whether the store is so slow that only one of so many requests is sent.
    pub sends_one_in: Option<u64>,
    /// So many more operations are offered with each, and never sent.
    pub unsent_with_each: u64,
    /// How often a driver has replaced its clients.
    pub reconnects: u32,
    pub has_gap: bool,
    /// Whether the standby's machine is too slow to save any copy.
    pub is_standby_slow: bool,
    /// What each checker reports.
    pub violated_keys: u64,
    pub is_sealed: bool,
    pub flaw: Option<Flaw>,
    /// The records of the run's earlier segments.
    pub earlier: Vec<Record>,
}

/// What one role's process can reach.
#[derive(Clone)]
pub struct Process {
    pub fleet: Arc<Fleet>,
    pub record: Arc<Mutex<Record>>,
    pub role: RoleId,
    pub machine: usize,
    pub log: Arc<MemoryLog>,
    /// When a clock last answered this process.
    synced: Arc<Mutex<Option<Time>>>,
}

impl Process {
    pub async fn run(fleet: Arc<Fleet>, record: Arc<Mutex<Record>>, machine: usize, launch: Launch) {
        let name = launch.role.name();
        let log = Arc::new(fleet.log.lock().open(name.as_str()));
        let process =
            Process { fleet: fleet.clone(), record, role: launch.role, machine, log, synced: Arc::default() };
        if let Some(Err(error)) = fleet.network.run_as(&name, process.main(launch)).await {
            fleet.end_process(&name, &format!("{error:#}"));
        }
    }

    async fn main(&self, launch: Launch) -> Result<()> {
        let (fleet, name) = (&self.fleet, self.role.name());
        let startup = Duration::from_millis(fleet.network.state().rng.random_range(5..200));
        sleep(startup).await;
        let oracle = fleet.oracle.clone();
        let observer = Arc::new(move |writer: &_, batch: &_| oracle.check_batch(writer, batch));
        let endpoint = Endpoint { network: fleet.network.clone(), name: name.clone(), observer };
        let access = Access {
            store: Coordinator::on(endpoint.clone()),
            dialer: Dialer::new(&CREDENTIALS)?.with_transport(Arc::new(endpoint)),
            credentials: CREDENTIALS.clone(),
        };
        let run_folder = fleet.run_folder(self.machine);
        let assignment = Assignment {
            run: fleet.run.clone(),
            kind: self.role.kind,
            name: name.clone(),
            machine: fleet.machine(self.machine).name,
            host: address("").socket.ip(),
            store: address("").socket.into(),
            credentials: CREDENTIALS.clone(),
            folder: self.role.folder().under(&run_folder),
            run_folder,
            isolation: None,
            agent_pid: None,
            settings: launch.settings,
        };
        fs::create_dir_all(&assignment.folder)?;
        let listener = Listener::unbound(address(name.as_str()));
        let (context, renewal) = RoleContext::register(assignment, access, listener).await?;
        let serve = context.hold(|context| self.serve(context));
        tokio::select! {
            biased;
            ended = fleet.network.run_unless_hung(&name, serve) => ended,
            never = renewal.then(|()| pending()) => never,
            never = self.keep_committing_events() => match never {},
        }
    }

    async fn keep_committing_events(&self) -> Infallible {
        loop {
            let is_hurried = self.fleet.network.state().is_instant;
            sleep(COMMIT_INTERVAL * if is_hurried { 40 } else { 1 }).await;
            self.reach(RoleKind::Recorder).await;
            self.log.flush().await.expect("a log in memory can't fail");
        }
    }

    async fn serve(&self, context: RoleContext) -> Result<()> {
        match self.role.kind {
            RoleKind::Controller => tokio::select! {
                biased;
                ended = crate::serve_in(context.clone(), |_, _| Ok(self.in_present_segment())) => ended,
                never = Box::pin(self.keep_copies(&context)) => match never {},
            },
            RoleKind::Nemesis => {
                Box::pin(nemesis::serve_in(
                    &context,
                    Default::default(),
                    |_, _| Ok(self.clone()),
                    async |router| self.listen(router).await,
                ))
                .await
            }
            RoleKind::Driver => Driver::serve(self).await,
            RoleKind::Checker => self.serve_as_checker(context).await,
            RoleKind::Recorder | RoleKind::Clock => pending().await,
        }
    }

    /// This process as a controller's world. The first controller to lead a segment begins its record.
    fn in_present_segment(&self) -> Process {
        let (record, mut log) = (&mut *self.record.lock(), self.fleet.log.lock());
        if read(&self.fleet.store, &crate::run::ENDED).is_some_and(|ended| ended > record.earlier.len()) {
            let (flaw, mut earlier) = (record.flaw, std::mem::take(&mut record.earlier));
            earlier.push(std::mem::take(record));
            (*record, *log) = (Record { flaw, earlier, ..Record::default() }, MemoryLog::default());
        }
        match record.earlier.is_empty() {
            true => self.clone(),
            false => Process { log: Arc::new(log.open(self.role.name().as_str())), ..self.clone() },
        }
    }

    /// Each copy is kept only once the leader has asked for one, so that it adds no message to the other runs.
    async fn keep_copies(&self, context: &RoleContext) -> Infallible {
        let download =
            |agent, path, to: PathBuf| async move { crate::World::download(self, &agent, &path, &to).await };
        let (copier, store) = (segment_files::Copier { context, download }, &self.fleet.store);
        let earlier = async {
            let mut copied = None;
            loop {
                let ended = read(store, &crate::run::ENDED);
                if std::mem::replace(&mut copied, ended) != ended {
                    copier.copy_earlier_segments().await;
                }
                sleep(Duration::from_secs(1)).await;
            }
        };
        let ending = async {
            while read(store, &segment_files::ENDING).is_none() {
                sleep(Duration::from_secs(1)).await;
            }
            self.unless_slow().await;
            copier.copy_ending_segments().await
        };
        let failures = async {
            while read(store, &fallback::COPY_REQUEST).is_none() {
                sleep(Duration::from_secs(1)).await;
            }
            self.unless_slow().await;
            let (run_spec, own) = (read(store, &RunSpec::KEY).unwrap(), RunDir::at(&context.folder));
            let log = self.fleet.log.lock().open("reader");
            fallback::keep_copy(context, &run_spec, &log, own).await
        };
        tokio::select! {
            biased;
            never = earlier => never,
            never = ending => never,
            never = failures => never,
        }
    }

    async fn unless_slow(&self) {
        while self.record.lock().is_standby_slow
            && self.fleet.oracle.leader(RoleKind::Controller) != Some(self.role.name())
        {
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn listen<S: Send + Sync + 'static>(&self, router: Router<S>) {
        let (router, fleet, callee) = (Arc::new(router), self.fleet.clone(), self.role.name());
        let service = move |_, name: String, json: String| {
            let (router, fleet, callee) = (router.clone(), fleet.clone(), callee.clone());
            async move {
                fleet.oracle.note_called(&callee);
                let answer =
                    fleet.network.run_as(&callee, router.answer(Identity::Agent, &name, &json)).await;
                answer.ok_or_else(broken)?.map_err(|error| rpc::Error::Refused(format!("{error:#}")))
            }
            .boxed()
        };
        let entry = (self.machine, Arc::new(service) as _);
        self.fleet.network.change(|state| state.services.insert(self.role.name().to_string(), entry));
        pending().await
    }

    fn now(&self) -> Time {
        self.fleet.network.now()
    }

    fn is_connected(&self) -> bool {
        self.fleet.network.state().links[self.machine] == Link::Up
    }

    /// Whether a role of this kind could answer this process now.
    fn can_reach(&self, kind: RoleKind) -> bool {
        let state = self.fleet.network.state();
        let mut running =
            state.processes.values().filter(|process| process.role.kind == kind && process.is_running());
        state.links[self.machine] == Link::Up
            && running.any(|process| state.links[process.machine] == Link::Up)
    }

    async fn reach(&self, kind: RoleKind) {
        while !self.can_reach(kind) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    fn bounds(&self) -> Bounds {
        Bounds { earliest: Time(self.now().0 - CLOCK_ERROR_NS), latest: Time(self.now().0 + CLOCK_ERROR_NS) }
    }

    fn interval(&self) -> Interval {
        Interval { from: self.bounds().earliest, until: self.bounds().latest }
    }

    fn unread_keys(&self, healed: Option<Time>) -> Vec<u64> {
        let is_read = |read: Option<Time>| read.zip(healed).is_some_and(|(read, healed)| read.0 > healed.0);
        self.record
            .lock()
            .final_reads
            .iter()
            .filter(|(_, read)| !is_read(**read))
            .map(|(key, _)| *key)
            .collect()
    }

    async fn serve_as_checker(&self, context: RoleContext) -> Result<()> {
        let (folder, pieces) = (context.folder.clone(), Mutex::new(live_check::Pieces::default()));
        // Only the first checker finds it, since the record is lost before any other reads it.
        if self.record.lock().flaw == Some(Flaw::Violation) && self.role.number == 0 {
            let (key, explanation) = ("k0".to_owned(), "a write is missing".to_owned());
            let violation = Violation::new(key, Anomaly::LostWrite, explanation, Vec::new());
            let live_check::Settings { share, .. } = context.settings()?;
            live_check::Confirmed::commit(&context.store, share, |_| [violation.clone()]).await?;
        }
        let router = Router::new(Arc::new(self.clone()))
            .on(|checker, _: live_check::Poll| async move {
                let (watermark, has_gap) = (checker.now().exact(), checker.record.lock().has_gap);
                let violated_keys = checker.record.lock().violated_keys;
                Ok(live_check::Progress { operations: 0, watermark, has_gap, violated_keys, first: None })
            })
            .on(|checker, live_check::Unread { healed, from, .. }| async move {
                checker.reach(RoleKind::Recorder).await;
                Ok(checker.unread_keys(Some(healed)).into_iter().filter(|key| *key >= from).collect())
            })
            .on(|checker, live_check::Served { waits, .. }| async move {
                Ok(checker.service(&checker.record.lock().requests, &waits))
            })
            .on(|checker, live_check::LostDriversWrites { live, as_of, .. }| async move {
                checker.reach(RoleKind::Recorder).await;
                // The first driver is always lost with a write of k7 in flight.
                let write =
                    live_check::FailedWrite { key: 7, part: 0, began: as_of.exact(), was_awaited: false };
                Ok(Vec::from_iter((!live.contains(&0)).then_some(write)))
            })
            .on(move |checker, piece: live_check::Conclude| {
                let (folder, assembly) = (folder.clone(), pieces.lock().add(piece));
                async move {
                    let questions = match assembly? {
                        Assembly::Wants(number) => return Ok(Some(number)),
                        Assembly::Whole(questions) => *questions,
                    };
                    sleep(Duration::from_millis(300)).await;
                    ensure!(checker.record.lock().is_sealed, "the record is not sealed");
                    fs::write(folder.join(live_check::EVIDENCE_FILE), [])?;
                    fs::write(folder.join(live_check::ANALYSIS_FILE), checker.analysis(&questions)?)?;
                    Ok(None)
                }
            });
        self.listen(router).await;
        Ok(())
    }

    /// Each of the `requests` stands for one of each kind, to each node.
    fn service(&self, requests: &[(Time, bool)], waits: &[Interval]) -> verdict::ServiceAnswers {
        use verdict::{Obligation, Wait};
        let plan = &self.fleet.plan;
        let answer = |wait: &Interval| {
            let place = |time: Time| requests.partition_point(|(at, _)| at.0 < time.0);
            let sent = &requests[place(wait.from)..place(wait.until).max(place(wait.from))];
            let attempts = Vec::from_iter(sent.iter().take_while(|(_, ok)| !ok).map(|(at, _)| *at));
            let wait =
                Wait { first_success: sent.get(attempts.len()).map(|it| it.0), edge_success: None, attempts };
            let services = plan
                .store
                .provisioned()
                .map(Obligation::Node)
                .chain(results::obligations::after_each_heal(&plan.workload));
            services.map(|service| (service, wait.clone())).collect()
        };
        let stretches = requests.chunk_by(|(one, _), (next, _)| next.since(*one) <= plan.workload.timeout);
        let sending = stretches
            .map(|sent| Interval { from: sent[0].0, until: sent[sent.len() - 1].0 + plan.workload.timeout });
        verdict::ServiceAnswers { waits: waits.iter().map(answer).collect(), sending: sending.collect() }
    }

    /// The analysis of a legal history, with true answers to `questions`. So only the run's facts can prevent a pass.
    fn analysis(&self, questions: &Questions) -> Result<String> {
        let run_spec = read(&self.fleet.store, &crate::RunSpec::KEY).expect("the run has begun");
        let mut analysis = Analysis::none(&CheckConfig::of(&run_spec.plan), questions);
        analysis.unread = self.unread_keys(questions.healed).len() as u64;
        let record = self.record.lock();
        // The result then takes the key's violation from those that were confirmed during the run.
        if record.violated_keys > 0 {
            analysis.tally.give_up(verdict::UnknownKey { key: "k0".into(), reason: String::new() });
        }
        let had_request = |asked: &Interval| {
            let first = record.outstanding.partition_point(|span| span.until.0 <= asked.from.0);
            record.outstanding.get(first).is_some_and(|span| span.from.0 < asked.until.0)
        };
        analysis.had_request = questions.intervals.iter().map(had_request).collect();
        analysis.service = self.service(&record.requests, &questions.waits);
        for name in self.fleet.plan.workload.required_operations() {
            analysis.coverage.fault_free.insert(name.to_owned(), Attempts { total: 1, ok: 1 });
        }
        analysis.counts.add(history::Counts::READS_OF_DATA, 1);
        // Only the verifier can add a passed key to a tally, but a checker's file can say anything.
        let step = analysis.series.step().as_nanos() as i64;
        let mut file = serde_json::to_value(analysis)?;
        file["tally"]["passed"] = json!(1);
        file["tally"]["ok_operations"] = json!(record.requests.iter().filter(|(_, ok)| *ok).count());
        for (at, _) in &record.requests {
            let point = &mut file["series"]["points"][(at.0 / step).to_string()];
            let unknown = 1 + point["unknown"].as_u64().unwrap_or(0);
            *point = json!({ "ok": 0, "failed": 0, "unknown": unknown, "latencies": [] });
        }
        Ok(file.to_string())
    }
}

struct Driver {
    process: Process,
    state: Mutex<DriverState>,
}

#[derive(Default)]
struct DriverState {
    has_begun: bool,
    has_stopped: bool,
    is_suspended: bool,
    progress: DriverProgress,
    stretches: Vec<Interval>,
    served: driver::RecentSuccesses,
    /// How long the load has been paused for, up to the last request.
    probed: Option<Interval>,
    /// When the controller last passed on word of the nemesis.
    paced: Option<Time>,
}

impl Driver {
    async fn serve(process: &Process) -> Result<()> {
        let driver = Arc::new(Driver { process: process.clone(), state: Mutex::default() });
        let stop = |driver: Arc<Driver>| async move {
            driver.state.lock().has_stopped = true;
            Ok(driver.state.lock().progress.clone())
        };
        let router = Router::new(driver.clone())
            .on(|_, _: driver::Prepare| async { Ok(driver::Prepared::Yes) })
            .on(|driver, _: driver::Poll| async move {
                let suspects_a_loss = driver.process.record.lock().has_suspect;
                let progress = &mut driver.state.lock().progress;
                if suspects_a_loss && driver.process.role.number == 0 {
                    progress.suspects =
                        vec![SuspectGroup { group: 7, is_retired: true, evidence: json!(null) }];
                }
                Ok(DriverProgress { suspects_a_loss, ..progress.clone() })
            })
            .on(|driver, driver::Suspend { is_suspended }| async move {
                driver.state.lock().is_suspended = is_suspended;
                driver.process.record.lock().is_suspended = is_suspended;
                Ok(0)
            })
            .on(|_, _: driver::HangUp| async { Ok(0) })
            .on(|_, _: driver::Disturbances| async { Ok(()) })
            .on(|driver, driver::ReadSettled { inherited }| async move {
                driver.process.record.lock().settled_reads += 1;
                sleep(SETTLED_READS_TIME).await;
                driver.process.record.lock().inherited_suspects += inherited.len();
                driver.state.lock().progress.suspects.clear();
                Ok(())
            })
            .on(|driver, _: driver::Begin| async move { Ok(driver.begin()) })
            .on(|driver, driver::Pacing { is_paused }| async move {
                driver.pace(is_paused);
                Ok(())
            })
            .on(|_, _: driver::Owed| async { Ok(()) })
            .on(|_, _: driver::Publish| async { Ok(()) })
            .on(move |driver, _: driver::Stop| stop(driver))
            .on(move |driver, _: driver::Close| stop(driver))
            .on(|driver, _: driver::RetryUnserved| async move {
                let flaw = driver.process.record.lock().flaw;
                let is_its_key = flaw == Some(Flaw::KeyOfOneDriver) && driver.process.role.number == 0;
                Ok(driver.retry(flaw == Some(Flaw::UnservedKey) || is_its_key).await)
            })
            .on(|driver, driver::RetryWrites { parts }| async move {
                let flaw = driver.process.record.lock().flaw;
                let is_down = matches!(flaw, Some(Flaw::KeyOfOneDriver | Flaw::KeyOfCutOffDriver));
                Ok(driver.retry(is_down && !driver.is_cut_off() && parts.contains(&(7, 0))).await)
            })
            .on(|driver, _: driver::UntriedWrites| async move {
                Ok(Vec::from_iter(driver.is_cut_off().then_some((7, 0))))
            })
            .on(|driver, _: driver::HasUnanswered| async move {
                Ok(driver.process.record.lock().refuses_final_reads)
            })
            .on(|driver, _: driver::Reconnect| async move {
                driver.process.record.lock().reconnects += 1;
                Ok(())
            })
            .on(Driver::read_finally);
        let load = async {
            loop {
                sleep(REQUEST_INTERVAL).await;
                driver.send_request();
                driver.log_events();
            }
        };
        futures::future::join(process.listen(router), load).await.1
    }

    /// A request must be recorded before it is sent, and a driver's stream is closed once its lease has ended.
    fn can_record(&self) -> bool {
        let process = &self.process;
        process.can_reach(RoleKind::Recorder)
            && process.fleet.holds_lease(process.role)
            && !process.record.lock().is_sealed
    }

    fn begin(&self) -> driver::RecentActivity {
        let state = &mut *self.state.lock();
        state.has_begun = true;
        state.served.as_of = Some(self.process.now());
        let stretches = state.stretches.clone();
        let (served, probed) = (state.served.clone(), state.probed);
        driver::RecentActivity {
            outstanding: stretches.clone(),
            stretches,
            served,
            probed,
            is_paused: probed.is_some(),
        }
    }

    fn pace(&self, is_paused: bool) {
        let (state, now) = (&mut *self.state.lock(), self.process.now());
        state.probed = state.probed.or(Some(Interval { from: now, until: now })).filter(|_| is_paused);
        state.paced = Some(now);
    }

    /// Logs what a real driver does beside its load: its probing, and the store's readiness while there is no nemesis.
    fn log_events(&self) {
        let (Process { fleet, log, role, .. }, state) = (&self.process, &mut *self.state.lock());
        let (now, limit) = (self.process.now(), fleet.plan.store.ready.heal);
        if let Some(probed) = state.probed.as_mut().filter(|probed| now.since(probed.until) > limit / 16) {
            let (slot, from) =
                (role.number % fleet.plan.role_counts().drivers, std::mem::replace(&mut probed.until, now));
            log.append(
                Interval { from, until: now },
                RunEvent::Health(HealthEvent::Probing { slot, unreachable: [].into() }),
            );
        }
        let is_alone =
            state.has_begun && !state.has_stopped && now.since(*state.paced.get_or_insert(now)) > limit / 4;
        if is_alone && self.process.is_connected() && fleet.serving_nodes().len() == NODES {
            let ready = ServiceEvent::Readiness { is_ready: true, detail: String::new() };
            log.append(self.process.interval(), RunEvent::Service(ready));
            state.paced = Some(now);
        }
    }

    fn is_cut_off(&self) -> bool {
        self.process.record.lock().flaw == Some(Flaw::KeyOfCutOffDriver) && self.process.role.number == 0
    }

    /// Returns whether k7 was served, which it is unless it `is_down`.
    async fn retry(&self, is_down: bool) -> bool {
        if is_down {
            let Process { fleet, log, .. } = &self.process;
            let from = self.process.now();
            sleep(fleet.plan.store.ready.heal * 17 / 16).await;
            let subject = Subject { kind: "write".into(), key: Some(7), part: 0, node: None, is_final: true };
            let unserved = ServiceEvent::Unserved {
                subject,
                attempts: 100,
                probes: 0,
                probes_by_node: Vec::new(),
                failures_by_class: Vec::new(),
                sporadic_for: Duration::ZERO,
            };
            log.append(Interval { from, until: self.process.now() }, RunEvent::Service(unserved));
            self.process.reach(RoleKind::Recorder).await;
            log.flush().await.expect("a log in memory can't fail");
        }
        !is_down
    }

    fn send_request(&self) {
        let (Process { fleet, record, .. }, state) = (&self.process, &mut *self.state.lock());
        if !state.has_begun || state.has_stopped || state.is_suspended || !self.can_record() {
            return;
        }
        // At the plan's rate, each of the two drivers is offered one operation in each interval.
        let is_starved = record.lock().flaw == Some(Flaw::UnsentLoad) && self.process.role.number < 2;
        let counts = &mut state.progress.counts;
        counts.offered += 1 + record.lock().unsent_with_each;
        if record.lock().sends_one_in.is_some_and(|one_in| !counts.offered.is_multiple_of(one_in)) {
            return;
        }
        *if is_starved { &mut counts.missed } else { &mut counts.issued } += 1;
        let (now, serving) = (self.process.now(), fleet.serving_nodes());
        for index in 0..NODES {
            let served = state.served.nodes.entry(NodeId(index as u16)).or_default();
            *served = serving.contains(&NodeId(index as u16)).then_some(now).or(*served);
            fleet.change_host(index, |host| host.node.iter_mut().for_each(|node| node.serve_request()));
        }
        if !serving.is_empty() {
            (state.served.read, state.served.write) = (Some(now), Some(now));
        }
        let (span, record) = (Interval { from: now, until: now + REQUEST_INTERVAL }, &mut *record.lock());
        match state.stretches.last_mut().filter(|last| now.since(last.until) < REQUEST_INTERVAL) {
            Some(last) => last.until = span.until,
            None => state.stretches.push(span),
        }
        record.outstanding.push(span);
        record.final_reads.entry(record.requests.len() as u64 % KEYS).or_default();
        record.requests.push((now, !serving.is_empty()));
    }

    async fn read_finally(self: Arc<Self>, request: driver::ReadFinally) -> Result<BTreeSet<NodeId>> {
        let Process { fleet, record, .. } = &self.process;
        self.state.lock().has_stopped = true;
        if record.lock().refuses_final_reads {
            sleep(fleet.plan.tester.final_reads_timeout).await;
            return Ok([NodeId(0)].into());
        }
        let seconds = std::mem::take(&mut record.lock().final_read_seconds);
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
            self.state.lock().progress.counts.issued += 1;
        }
        let lost = read(&fleet.store, &agent::LOST_NODES).unwrap_or_default();
        let silent = || {
            &BTreeSet::from_iter(
                fleet.plan.store.node_ids().filter(|node| !fleet.serving_nodes().contains(node)),
            ) - &lost
        };
        let read = async {
            for key in request.keys {
                sleep(Duration::from_millis(50)).await;
                while fleet.serving_nodes().is_empty() || !silent().is_empty() || !self.can_record() {
                    sleep(Duration::from_millis(200)).await;
                }
                record.lock().final_reads.insert(key, Some(self.process.now()));
            }
        };
        match timeout(fleet.plan.tester.final_reads_timeout, read).await {
            Ok(()) => Ok(BTreeSet::new()),
            Err(_) => Ok(silent()),
        }
    }
}

#[async_trait]
impl crate::world::World for Process {
    fn now(&self) -> Option<Bounds> {
        let mut synced = self.synced.lock();
        *synced = self.can_reach(RoleKind::Clock).then(|| self.now()).or(*synced);
        synced.filter(|synced| self.now().since(*synced) < CLOCK_FRESHNESS).map(|_| self.bounds())
    }

    async fn stamp(&self) -> Time {
        sleep(Duration::from_millis(1)).await;
        self.reach(RoleKind::Clock).await;
        self.now()
    }

    fn log(&self) -> Arc<dyn EventLog> {
        self.log.clone()
    }

    fn known_events(&self, _: &std::collections::BTreeMap<String, usize>) -> Vec<LoggedEvent> {
        self.log.events()
    }

    fn record_health(&self) -> recorder::Health {
        recorder::Health { has_gap: self.record.lock().has_gap, ..Default::default() }
    }

    async fn maintain_record(&self) -> Result<Infallible> {
        // In the first segment the process commits the same log.
        let is_first = self.record.lock().earlier.is_empty();
        if is_first { pending().await } else { Ok(self.keep_committing_events().await) }
    }

    async fn can_spare_recorders(&self, _: &[coordination::Role]) -> Result<bool> {
        Ok(self.can_reach(RoleKind::Recorder))
    }

    async fn list_streams(&self) -> Result<Option<Vec<record::Listed>>> {
        Ok(Some(Vec::new()))
    }

    async fn seal_record(&self) -> Result<Manifest> {
        sleep(Duration::from_millis(200)).await;
        self.reach(RoleKind::Recorder).await;
        let record = &mut *self.record.lock();
        record.is_sealed = true;
        let gap = record.has_gap.then(|| Gap::anywhere("frames were lost"));
        Ok(Manifest { gaps: gap.into_iter().collect(), machines: 2, ..Manifest::default() })
    }

    async fn collect_events(&self, _: &Manifest, _: &Path) -> Result<()> {
        Ok(())
    }

    async fn collect_record(&self, _: &Manifest, _: &Path) -> Result<()> {
        sleep(Duration::from_millis(200)).await;
        Ok(())
    }

    async fn collect_evidence(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()> {
        if self.fleet.index_of(&agent.machine().name) != self.machine {
            return self.download(agent, path, to).await;
        }
        Ok(fs::copy(path.under(&self.fleet.run_folder(self.machine)), to).map(drop)?)
    }

    async fn drop_damaged_copies(&self) -> bool {
        false
    }

    async fn download(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()> {
        let source = self.fleet.index_of(&agent.machine().name);
        sleep(Duration::from_millis(50)).await;
        self.fleet
            .network
            .until(|state| ![source, self.machine].iter().any(|end| state.links[*end] == Link::Cut))
            .await;
        ensure!(self.fleet.network.state().links[source] == Link::Up, "machine m{source} does not answer");
        let run_dir = RunDir::at(self.fleet.run_folder(self.machine));
        if to.starts_with(run_dir.evidence()) {
            self.fleet.oracle.check_collection(self.machine, run_dir.result().is_ok());
        }
        to.parent().map(fs::create_dir_all).transpose()?;
        Ok(fs::copy(path.under(&self.fleet.run_folder(source)), to).map(drop)?)
    }

    async fn archive(&self, _absent: &[coordination::MachineName], _room: u64) -> Result<()> {
        sleep(Duration::from_millis(200)).await;
        Ok(())
    }

    async fn release_machines(&self) -> Result<()> {
        self.fleet.oracle.note_release();
        Ok(())
    }
}

#[async_trait]
impl nemesis::World for Process {
    async fn await_clock(&self) {
        self.reach(RoleKind::Clock).await
    }

    fn now(&self) -> Bounds {
        self.bounds()
    }

    fn log(&self) -> Arc<dyn EventLog> {
        self.log.clone()
    }

    async fn found(&self, start: nemesis::StartNodes<'_>) -> Result<()> {
        start(self.fleet.plan.store.node_ids().collect()).await
    }

    async fn track_leaders(&self) {
        pending().await
    }

    async fn shards(&self) -> Result<Vec<Shard>> {
        sleep(Duration::from_millis(2)).await;
        let leader = self.fleet.serving_nodes().first().copied().filter(|_| self.is_connected());
        Ok(vec![Shard { nodes: self.fleet.plan.store.node_ids().collect(), leader }])
    }

    async fn ready(&self) -> Result<()> {
        sleep(Duration::from_millis(20)).await;
        ensure!(self.is_connected() && self.fleet.serving_nodes().len() == NODES, "a node does not answer");
        Ok(())
    }

    fn topology(&self) -> Topology {
        Topology::founded(&self.fleet.plan.store)
    }

    fn set_topology(&self, _: Topology) {}

    async fn perform_action(&self, _: &str, _: NodeId) -> Result<String> {
        unreachable!("the simulated plans declare no actions")
    }

    async fn probe_action(&self, _: &str, _: NodeId, _: &str) -> Result<String> {
        unreachable!("the simulated plans declare no actions")
    }
}
