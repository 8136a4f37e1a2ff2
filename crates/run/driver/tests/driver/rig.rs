//! One driver, with the real recorders and reference clock, all as tasks of the test.
//!
//! They use no socket or thread, so start each test with a paused clock. Its outcome then depends only on the plan's seed,
//! and not on how busy the machine is.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coordination::{InProcessRun, RoleContext, RoleKind, RuntimeTime};
use driver::{Begin, Close, Poll, Progress, Settings};
use history::{Interval, Op, Time};
use plan::{Overrides, Plan};
use record::{Timed, UnrecordedValue};
use recorder::{Policy, Tail};
use results::event_log::{EventLog, LoggedEvent, ReplyEvent, RunEvent, ServiceEvent};
use tempfile::TempDir;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::store::Store;

/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(60);

pub struct Rig {
    pub store: Store,
    driver: rpc::Client,
    driver_task: AbortHandle,
    settings: Settings,
    run: InProcessRun,
    /// How many readers of the record have been started.
    readers: AtomicU64,
    folder: TempDir,
}

impl Rig {
    pub async fn start(workload: &str) -> Rig {
        Rig::serving("all", workload).await
    }

    pub async fn serving(serves: &str, workload: &str) -> Rig {
        let rig = Rig::new(serves, "", "", workload).await;
        rig.start_recorders().await;
        rig
    }

    /// With this `store.ready.heal`, and nodes that accept a bare connection.
    pub async fn with_limit(limit: &str, workload: &str) -> Rig {
        let rig = Rig::new("all", &format!(", ready.heal = '{limit}'"), "", workload).await;
        rig.store.state().is_listening = true;
        rig.start_recorders().await;
        rig
    }

    /// As if the store had started from disks with this list of keys.
    pub async fn with_saved_keys(list: &str) -> Rig {
        let folder = TempDir::new().unwrap();
        std::fs::write(folder.path().join(plan::SavedKeys::FILE), list).unwrap();
        let rig = Rig::in_folder(folder, "all", ", start_from = 'final'", "", "").await;
        rig.start_recorders().await;
        rig
    }

    pub async fn without_recorders(workload: &str) -> Rig {
        Rig::with_tester("", workload).await
    }

    /// With more settings for the `tester`, and no recorders yet.
    pub async fn with_tester(tester: &str, workload: &str) -> Rig {
        Rig::new("all", "", tester, workload).await
    }

    async fn new(serves: &str, store: &str, tester: &str, workload: &str) -> Rig {
        Rig::in_folder(TempDir::new().unwrap(), serves, store, tester, workload).await
    }

    async fn in_folder(folder: TempDir, serves: &str, store: &str, tester: &str, workload: &str) -> Rig {
        let timeout =
            if tester.contains("final_reads_timeout") { "" } else { ", final_reads_timeout = '3s'" };
        let text = format!(
            r#"
            seed = 1
            store = {{ nodes = 3, port = 1, command = ["none"], serves = "{serves}", adapter = {{ kind = "refstore" }}{store} }}
            tester = {{ drivers = 1{timeout}{tester} }}
            [workload]
            {workload}"#
        );
        let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
        Rig::of_plan(&plan, folder).await
    }

    /// With no recorders yet.
    pub async fn of_plan(plan: &Plan, folder: TempDir) -> Rig {
        let mut settings = Settings::new(plan, 0, Policy::default());
        settings.policy.commit_interval =
            plan.tester.commit_interval.unwrap_or(settings.policy.commit_interval);
        let store = Store::new(settings.target.clone());
        let run = InProcessRun::start(RuntimeTime::default()).unwrap();
        let clock = run.context(RoleKind::Clock, RoleKind::Clock.role(1), folder.path(), &()).await.unwrap();
        tokio::spawn(clock.hold(clock_sync::serve));
        let (driver, driver_task) = start_driver(&run, folder.path(), &settings, &store).await;
        Rig { store, driver, driver_task, settings, run, readers: 0.into(), folder }
    }

    /// Kills the driver, and starts its successor.
    pub async fn replace_driver(&mut self) {
        self.driver_task.abort();
        self.add_driver().await;
    }

    /// Starts another driver, which gets all requests from now on.
    pub async fn add_driver(&mut self) {
        self.settings.number += 1;
        (self.driver, self.driver_task) =
            start_driver(&self.run, self.folder.path(), &self.settings, &self.store).await;
    }

    pub async fn start_recorders(&self) {
        for number in [1, 2] {
            tokio::spawn(self.context(RoleKind::Recorder, number).await.hold(recorder::serve_in_simulation));
        }
    }

    pub async fn ask<R: rpc::Request>(&self, request: R) -> R::Reply {
        self.driver.call_within(&request, HANG).await.unwrap()
    }

    pub fn plan(&self) -> &Plan {
        &self.settings.plan
    }

    /// Begins the load if need be, and returns once `reached` holds. The load goes on.
    pub async fn load_until(&self, reached: impl Fn(&Progress) -> bool) {
        let polling = async {
            while !reached(&self.ask(Poll).await) {
                self.ask(Begin { since: Time(0) }).await;
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(HANG, polling).await.expect("the load makes progress");
    }

    /// Closes the stream, and reads back from the recorders every operation that was issued.
    pub async fn record(&self) -> Vec<Timed> {
        let issued = self.ask(Close).await.counts.issued;
        let (context, mut ops) = (self.context(RoleKind::Checker, 1).await, Vec::new());
        let mut tail = Tail::follow(&context);
        loop {
            let batch = timeout(HANG, tail.next()).await.unwrap().unwrap().expect("the stream ends first");
            ops.extend(batch.ops);
            if let Some(summary) = batch.ended.first() {
                assert_eq!((summary.recorded, summary.in_flight, summary.orphans), (issued, 0, 0));
                assert_eq!((ops.len() as u64, &summary.gap), (issued, &None));
                return ops;
            }
        }
    }

    /// Closes the driver. Returns its operations, and those of its predecessors that have been read by then.
    pub async fn record_of_every_driver(&self) -> Vec<Timed> {
        let issued = self.ask(Close).await.counts.issued as usize;
        let first = i64::from(self.settings.number * Settings::workers_per_driver(&self.settings.plan));
        let (context, mut ops) = (self.context(RoleKind::Checker, 1).await, Vec::new());
        let mut tail = Tail::follow(&context);
        while ops.iter().filter(|timed: &&Timed| timed.op.id.worker >= first).count() < issued {
            let batch = timeout(HANG, tail.next()).await.unwrap().unwrap().expect("the stream ends first");
            ops.extend(batch.ops);
        }
        ops
    }

    /// The durable events so far.
    pub async fn events(&self) -> Vec<LoggedEvent> {
        let number = self.readers.fetch_add(1, Ordering::Relaxed);
        let log =
            recorder::RecordedLog::open(&self.context(RoleKind::Controller, number).await, Policy::default());
        timeout(HANG, log.read(0)).await.unwrap().unwrap()
    }

    pub async fn service_events(&self) -> Vec<(Interval, ServiceEvent)> {
        let service = |logged: LoggedEvent| match logged.event {
            RunEvent::Service(event) => Some((logged.during, event)),
            _ => None,
        };
        self.events().await.into_iter().filter_map(service).collect()
    }

    /// Waits until the driver has committed that it dropped a reply, and returns why it did.
    pub async fn lost_reply(&self) -> String {
        let lost = self.client_failure(|event| matches!(event, ReplyEvent::Unreadable { .. })).await;
        lost.client_failure().unwrap().to_owned()
    }

    /// Call it after [`record`](Self::record), by when the driver has committed every failure.
    pub async fn has_client_failures(&self) -> bool {
        self.replies().await.iter().any(|event| event.client_failure().is_some())
    }

    pub async fn unjudged_values(&self) -> BTreeSet<UnrecordedValue> {
        let mut all = BTreeSet::new();
        for event in self.replies().await {
            if let ReplyEvent::Received { group, values, .. } = event {
                all.extend(values.into_iter().map(|(value, key)| UnrecordedValue { group, value, key }));
            }
        }
        all
    }

    /// Waits until the driver has committed a failure that is `wanted`.
    pub async fn client_failure(&self, wanted: impl Fn(&ReplyEvent) -> bool) -> ReplyEvent {
        let polling = async {
            loop {
                let mut replies = self.replies().await.into_iter();
                match replies.find(|event| event.client_failure().is_some() && wanted(event)) {
                    Some(event) => return event,
                    None => sleep(Duration::from_millis(10)).await,
                }
            }
        };
        timeout(HANG, polling).await.expect("a failure of the client")
    }

    async fn replies(&self) -> Vec<ReplyEvent> {
        let reply = |LoggedEvent { event, .. }| match event {
            RunEvent::Reply(event) => Some(event),
            _ => None,
        };
        self.events().await.into_iter().filter_map(reply).collect()
    }

    async fn context(&self, kind: RoleKind, number: u64) -> RoleContext {
        let name = kind.role(number);
        let folder = self.folder.path().join(name.to_string());
        self.run.context(kind, name, &folder, &recorder::Settings::default()).await.unwrap()
    }
}

async fn start_driver(
    run: &InProcessRun,
    folder: &Path,
    settings: &Settings,
    store: &Store,
) -> (rpc::Client, AbortHandle) {
    let name = RoleKind::Driver.role(u64::from(settings.number) + 1);
    let context = run.context(RoleKind::Driver, name, folder, settings).await.unwrap();
    let (driver, store) =
        (context.dialer.client(context.listener.address().clone()), Arc::new(store.clone()));
    let task = tokio::spawn(async {
        context.hold(|context| driver::serve_with(context, store.clone(), store)).await.unwrap()
    });
    (driver, task.abort_handle())
}

pub fn by_key(record: &[Timed]) -> BTreeMap<u64, Vec<Op>> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for timed in record {
        keys.entry(timed.key).or_default().push(timed.op.clone());
    }
    keys
}
