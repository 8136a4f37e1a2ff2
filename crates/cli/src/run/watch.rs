//! Following a run until it ends.

use std::convert::Infallible;
use std::io::{self, IsTerminal};
use std::time::Duration;

use controller::{Phase, Status};
use fleet::{CANCELLED, Kind, Role, Store};
use history::count;
use indicatif::ProgressBar;
use plan::Plan;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, timeout};

/// Long enough for a controller to start on a busy machine.
const LEADERLESS_LIMIT: Duration = Duration::from_secs(15);
const PLAIN_INTERVAL: Duration = Duration::from_secs(5);

pub enum Ending {
    /// The controller has filed a result.
    Done,
    /// It never will, for this reason.
    Broken(String),
}

/// Ctrl-C, or a polite kill.
pub struct Interrupts([Signal; 2]);

impl Interrupts {
    pub fn catch() -> io::Result<Interrupts> {
        Ok(Interrupts([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Shows the progress of the run that `store` belongs to. The first interrupt asks it to end in good
/// order, and the second stops waiting for that.
pub async fn watch(
    store: &Store,
    plan: &Plan,
    interrupts: Option<&mut Interrupts>,
) -> Result<Ending, fleet::Error> {
    let line = if io::stderr().is_terminal() { ProgressBar::new_spinner() } else { ProgressBar::hidden() };
    let interrupted = async {
        let Some(interrupts) = interrupts else { return std::future::pending().await };
        interrupts.next().await;
        line.suspend(|| eprintln!("ending the run; interrupt again to give it up"));
        store.put(&CANCELLED, &()).await?;
        interrupts.next().await;
        Ok(Ending::Broken("the run was given up".into()))
    };
    let ending = tokio::select! {
        biased;
        done = show_progress(store, plan, &line) => done.map(|()| Ending::Done),
        ending = interrupted => ending,
        ending = leaderless(store) => ending,
        Err(error) = show_first_violation(store, &line) => Err(error),
    };
    line.finish_and_clear();
    ending
}

async fn show_progress(store: &Store, plan: &Plan, line: &ProgressBar) -> Result<(), fleet::Error> {
    let (mut changes, mut before, mut printed) =
        (store.watch(&Status::KEY), Status::default(), Instant::now());
    loop {
        let status = changes.next().await?.map(|entry| entry.value).unwrap_or_default();
        if status.phase == Phase::Done {
            return Ok(());
        }
        let text = describe(&status, &before, plan);
        if line.is_hidden() && (printed.elapsed() >= PLAIN_INTERVAL || status.phase != before.phase) {
            eprintln!("{text}");
            printed = Instant::now();
        }
        line.set_message(text);
        before = status;
    }
}

fn describe(status: &Status, before: &Status, plan: &Plan) -> String {
    let mut parts = vec![status.phase.to_string()];
    if status.phase == Phase::Loading {
        let span = status.elapsed.saturating_sub(before.elapsed).as_secs_f64().max(0.1);
        let rate = status.counts.issued.saturating_sub(before.counts.issued) as f64 / span;
        parts.push(format!("{} of {} s", status.elapsed.as_secs(), plan.workload.duration.as_secs()));
        parts.push(format!("{rate:.0} op/s"));
    }
    parts.push(count(status.counts.issued, "operation"));
    parts.extend(status.faults_in_force.iter().cloned());
    parts.extend(
        (status.violated_keys > 0).then(|| format!("{} violated", count(status.violated_keys, "key"))),
    );
    parts.join(" · ")
}

async fn show_first_violation(store: &Store, line: &ProgressBar) -> Result<Infallible, fleet::Error> {
    let violation = store.wait_for(&Status::FIRST_VIOLATION).await?;
    line.suspend(|| {
        eprintln!("violation: {} on {}. {}", violation.kind, violation.key, violation.explanation)
    });
    std::future::pending().await
}

async fn leaderless(store: &Store) -> Result<Ending, fleet::Error> {
    let mut controllers = store.watch_dir(&Role::of_kind(Kind::Controller));
    let mut present = controllers.next().await?;
    loop {
        present = match present.is_empty() {
            false => controllers.next().await?,
            true => match timeout(LEADERLESS_LIMIT, controllers.next()).await {
                Ok(change) => change?,
                Err(_) => return Ok(Ending::Broken("the controller and its standby were both lost".into())),
            },
        };
    }
}
