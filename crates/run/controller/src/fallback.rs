//! What a run must not lose with its coordination store: its plan, the violations that it has confirmed, the store's
//! failures, and whatever may excuse the store for those.
//!
//! On a fleet, both controllers keep a copy in their own folders, which a fetch brings with the rest of a run that
//! died. The user's command keeps one too.

use std::convert::Infallible;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use coordination::{Coordinator, RoleContext};
use live_check::Confirmed;
use recorder::RecordedLog;
use results::event_log::{EventLog, LoggedEvent, RunEvent};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use verdict::{ConfirmedSoFar, RunDir};

use crate::run::read_circumstances;
use crate::{Mode, RunSpec, STATUS, WORK};

/// An excuse may be journalled after the violation that it explains, so the copy is refreshed this often.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A night's journal is large, so the pause is at least this many times as long as the read took, up to a limit.
const PAUSE_PER_READ: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
const EVENTS_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps this controller's copy, whether or not it leads. Never returns.
pub(crate) async fn keep_copy(context: &RoleContext) -> Infallible {
    let run_spec = match RunSpec::load(&context.store).await {
        Ok(Some(run_spec)) if run_spec.mode == Mode::Fleet => run_spec,
        // A local run's command keeps the copy, and a controller that can't read the spec can't lead.
        _ => return std::future::pending().await,
    };
    let (own, facts) = (RunDir::at(&context.folder), run_spec.first_facts(&context.run));
    let run_dir = own.clone();
    if let Ok(Err(error)) = spawn_blocking(move || run_dir.save_facts(&facts)).await {
        warn!("{error:#}");
    }
    let log = RecordedLog::reader(&context.store, &context.dialer);
    remember_violations(&context.store, &log, &watch::Sender::default(), Some(&own)).await
}

/// The controllers' copies in a folder that was gathered from a run's machines.
pub fn fallback_copies(run_dir: &RunDir) -> Vec<RunDir> {
    let folders = fs::read_dir(run_dir.folder().join(WORK)).into_iter().flatten().flatten();
    folders.map(|role| RunDir::at(role.path())).collect()
}

/// Keeps `so_far` up to date. The `copy` gets the same, since this process may be killed too. Both have
/// the events that may excuse the store, in case the record is lost. Never returns.
pub async fn remember_violations(
    store: &Coordinator,
    log: &dyn EventLog,
    so_far: &watch::Sender<ConfirmedSoFar>,
    copy: Option<&RunDir>,
) -> Infallible {
    let mut unsaved = so_far.subscribe();
    let violations = async {
        tokio::select! {
            () = first_violation(store) => {}
            () = first_failure(store) => {}
        }
        loop {
            let began = Instant::now();
            // The run ends by itself if the coordination store stays unreachable.
            refresh(store, log, so_far).await.ok();
            sleep((began.elapsed() * PAUSE_PER_READ).clamp(REFRESH_INTERVAL, LONGEST_PAUSE)).await;
        }
    };
    let clocks = async {
        if store.wait_for(&Confirmed::CLOCKS_ARE_SUSPECT).await.is_ok() {
            so_far.send_modify(|so_far| so_far.clocks_are_suspect = true);
        }
    };
    let saving = async {
        let Some(run_dir) = copy else { return };
        while unsaved.changed().await.is_ok() {
            let (so_far, run_dir) = (unsaved.borrow_and_update().clone(), run_dir.clone());
            if let Ok(Err(error)) = spawn_blocking(move || run_dir.save_confirmed(&so_far)).await {
                warn!("{error:#}");
            }
        }
    };
    tokio::join!(clocks, violations, saving);
    std::future::pending().await
}

async fn first_violation(store: &Coordinator) {
    let mut changes = store.watch_dir(&Confirmed::ALL);
    while changes.next().await.is_ok_and(|shares| shares.is_empty()) {}
}

async fn first_failure(store: &Coordinator) {
    let mut changes = store.watch(&STATUS);
    while changes.next().await.is_ok_and(|status| status.is_none_or(|it| it.value.store_failures == 0)) {}
}

/// Takes violations only together with circumstances that were read after them.
async fn refresh(
    store: &Coordinator,
    log: &dyn EventLog,
    so_far: &watch::Sender<ConfirmedSoFar>,
) -> Result<()> {
    let confirmed = Confirmed::merge(store.list(&Confirmed::ALL).await?);
    let mut circumstances = read_circumstances(store).await?;
    // A violation is kept although no recorder answers, since that may be why this copy is needed.
    if let Ok(Ok(events)) = timeout(EVENTS_TIMEOUT, log.read(0)).await {
        circumstances.log = events.into_iter().filter(may_excuse).collect();
    }
    // A store that was restored from a backup has fewer, and that may have happened between the two reads.
    let left = Confirmed::merge(store.list(&Confirmed::ALL).await?).len();
    so_far.send_if_modified(|so_far| {
        let has_more = (so_far.confirmed.len() + 1..=left).contains(&confirmed.len());
        circumstances.add(so_far.circumstances.clone());
        let is_changed = has_more || circumstances != so_far.circumstances;
        so_far.circumstances = circumstances;
        if has_more {
            so_far.confirmed = confirmed;
        }
        is_changed
    });
    Ok(())
}

/// The other events are judged together with the operations, so they are of no use without the record.
fn may_excuse(logged: &LoggedEvent) -> bool {
    match &logged.event {
        RunEvent::Process(_) => true,
        RunEvent::Reply(event) => event.client_failure().is_some(),
        RunEvent::Service(_)
        | RunEvent::Health(_)
        | RunEvent::CheckBegins(_)
        | RunEvent::Check(_)
        | RunEvent::Incident(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use analysis::streaming::Share;
    use history::{Anomaly, Interval, NodeId, Time};
    use results::event_log::{MemoryLog, ProcessEvent};
    use verdict::Violation;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_copy_of_a_violation_gets_an_excuse_that_is_logged_later() {
        let (store, log, so_far) = (Coordinator::embedded(), MemoryLog::default(), watch::Sender::default());
        let run = async {
            let (key, kind) = ("k1".to_owned(), Anomaly::LostWrite);
            let violation = Violation { key, kind, explanation: String::new(), witness: Vec::new() };
            Confirmed::commit(&store, Share { index: 0, of: 1 }, |_| [violation.clone()]).await.unwrap();
            sleep(LONGEST_PAUSE).await;
            let event = RunEvent::Process(ProcessEvent::ExitsForgotten { node: NodeId(0) });
            log.append(Interval { from: Time(0), until: Time(0) }, event);
            log.flush().await.unwrap();
            sleep(LONGEST_PAUSE).await;
        };
        tokio::select! {
            () = run => {}
            never = remember_violations(&store, &log, &so_far, None) => match never {},
        }
        let copy = so_far.borrow();
        assert_eq!((copy.confirmed.len(), &copy.circumstances.log), (1, &log.events()));
    }
}
