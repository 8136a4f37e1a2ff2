//! What a run must not lose with its coordination store: its plan, the violations that it has confirmed, the store's
//! failures, and whatever may excuse the store for those.
//!
//! On a fleet, both controllers keep a copy in their own folders, which a fetch brings with the rest of a run that
//! died. A local run's leader keeps it at the top of the run's folder. The user's command keeps one in memory.

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use agent::archive::SUPERSEDED;
use anyhow::{Context, Result, ensure};
use coordination::{Coordinator, Dir, Key, MachineName, Revision, RoleContext};
use live_check::Confirmed;
use parking_lot::Mutex;
use results::event_log::{EventLog, LoggedEvent, RunEvent};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use verdict::{Addition, ConfirmedFile, ConfirmedSoFar, RunDir};

use crate::run::{ENDED, read_circumstances};
use crate::whole_reads::read_if_answered;
use crate::world::on_other_thread;
use crate::{LEADER_KEY, Mode, RunSpec, WORK};

/// The leader rewrites this key to have every copy refreshed and saved at once.
pub(crate) const COPY_REQUEST: Key<()> = Key::new("copy-request");
/// By machine, the latest request that its copy has answered.
const COPY_RECEIPTS: Dir<Revision> = Dir::new("copies/failures");

/// An excuse may be journalled after the violation that it explains, so the copy is refreshed this often.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// The first refresh reads the whole run, and a busy host may be slow with any. So the pause is at least this many times as long as the read took, up to a limit.
const PAUSE_PER_READ: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
const EVENTS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a violation waits for the leader's request before it is saved without one.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A copy on this machine's disk.
pub(crate) struct SavedCopy<'a> {
    file: Arc<Mutex<ConfirmedFile>>,
    machine: &'a MachineName,
    /// As the file has it.
    clocks_are_suspect: bool,
    answered: Option<Revision>,
}

/// The folder of this controller's copy, once it is to keep one. Two controllers of a local run would overwrite each
/// other's file, so there only the leader does.
pub(crate) async fn await_own_folder(context: &RoleContext, mode: Mode) -> Result<RunDir> {
    if mode == Mode::Fleet {
        return Ok(RunDir::at(&context.folder));
    }
    let mut leaders = context.store.watch(&LEADER_KEY);
    while leaders.next().await?.is_none_or(|leader| leader.value != context.name) {}
    Ok(RunDir::at(&context.run_folder))
}

/// Keeps this controller's copy for the segment of that `run_spec`. Never returns.
pub(crate) async fn keep_copy(
    context: &RoleContext,
    run_spec: &RunSpec,
    log: &dyn EventLog,
    run_dir: RunDir,
) -> Infallible {
    // A local run's folder has the plan already.
    if run_spec.mode == Mode::Fleet {
        let (own, facts) = (run_dir.clone(), run_spec.first_facts(&context.run));
        if let Err(error) = on_other_thread(move || own.save_facts(&facts)).await {
            warn!("{error:#}");
        }
    }
    let segments_ended = Some(run_spec.past.segments.len());
    // A predecessor may have saved events that the recorders have since lost.
    let so_far = Some(run_dir.confirmed()).filter(|earlier| earlier.segments_ended == segments_ended);
    let so_far = watch::Sender::new(ConfirmedSoFar { segments_ended, ..so_far.unwrap_or_default() });
    let file = Arc::new(Mutex::new(ConfirmedFile::in_folder(&run_dir)));
    let copy = SavedCopy { file, machine: &context.machine, clocks_are_suspect: false, answered: None };
    remember_violations(&context.store, log, &so_far, Some(copy)).await
}

/// Asks every controller to save what the coordination store and the recorders now have. `store` is the leader's.
pub(crate) async fn request_copies(store: &Coordinator) -> Result<Revision> {
    store.transaction().put(&COPY_REQUEST, &()).commit().await?.context("the request was not committed")
}

/// Returns once so many `machines` have answered the `request`.
pub(crate) async fn await_copies(store: &Coordinator, request: Revision, machines: usize) -> Result<()> {
    let mut receipts = store.watch_dir(&COPY_RECEIPTS);
    while receipts.next().await?.values().filter(|receipt| receipt.value >= request).count() < machines {}
    Ok(())
}

/// The controllers' copies in a folder that was gathered from a run's machines. A hunt's run is a local one, and a fetch that
/// finds no result puts the files from the top of its folder under `superseded/`.
pub fn fallback_copies(run_dir: &RunDir) -> Vec<RunDir> {
    let within =
        |top| fs::read_dir(run_dir.folder().join(top)).into_iter().flatten().flatten().map(|it| it.path());
    let of_local_run = within(SUPERSEDED).filter(|folder| folder.join(RunDir::CONFIRMED_FILE).exists());
    within(WORK).chain(of_local_run).map(RunDir::at).collect()
}

/// Keeps `so_far` up to date, from its segment's first failure on. The `copy` gets the same, since this process may be
/// killed too. Both have the events that may excuse the store, in case the record is lost. Never returns.
pub(crate) async fn remember_violations(
    store: &Coordinator,
    log: &dyn EventLog,
    so_far: &watch::Sender<ConfirmedSoFar>,
    mut copy: Option<SavedCopy<'_>>,
) -> Infallible {
    let due = Notify::new();
    let requests = async {
        let mut changes = store.watch(&COPY_REQUEST);
        while let Ok(request) = changes.next().await {
            request.iter().for_each(|_| due.notify_one());
        }
    };
    let violations = async {
        tokio::select! {
            biased;
            () = due.notified() => {}
            Ok(()) = overdue_violation(store) => {}
        }
        let mut known_events = 0;
        loop {
            let began = Instant::now();
            let update = async {
                let request = store.get(&COPY_REQUEST).await?.map(|request| request.revision);
                refresh(store, log, so_far, &mut known_events).await.map(|added| (request, added))
            };
            // The run ends by itself if the coordination store stays unreachable.
            let (answered, added) = update.await.unwrap_or_default();
            let pause = (began.elapsed() * PAUSE_PER_READ).clamp(REFRESH_INTERVAL, LONGEST_PAUSE);
            if let Some(copy) = &mut copy {
                copy.save(store, so_far, added, answered).await.unwrap_or_else(|error| warn!("{error:#}"));
            }
            timeout(pause, due.notified()).await.ok();
        }
    };
    let clocks = async {
        if store.wait_for(&Confirmed::CLOCKS_ARE_SUSPECT).await.is_ok() {
            so_far.send_modify(|so_far| so_far.clocks_are_suspect = true);
            due.notify_waiters();
        }
    };
    let ((), (), never) = tokio::join!(clocks, requests, violations);
    never
}

impl SavedCopy<'_> {
    /// `so_far` was read after the `request` was made, and that `added` this JSON to it.
    async fn save(
        &mut self,
        store: &Coordinator,
        so_far: &watch::Sender<ConfirmedSoFar>,
        added: Option<Vec<u8>>,
        request: Option<Revision>,
    ) -> Result<()> {
        let mut is_saved =
            self.file.lock().is_whole() && self.clocks_are_suspect == so_far.borrow().clocks_are_suspect;
        if let Some(json) = added {
            let file = self.file.clone();
            is_saved &= file.lock().takes_additions();
            is_saved = is_saved && on_other_thread(move || file.lock().append(&json)).await.is_ok();
        }
        if !is_saved {
            let (file, json) = (self.file.clone(), so_far.borrow().to_json());
            self.clocks_are_suspect = so_far.borrow().clocks_are_suspect;
            on_other_thread(move || file.lock().replace(&json)).await?;
        }
        if let Some(request) = request.filter(|_| request != self.answered) {
            store.put(&COPY_RECEIPTS.key(self.machine), &request).await?;
            self.answered = Some(request);
        }
        Ok(())
    }
}

/// The leader asks for the copy once a later incident can no longer excuse the violation. It may have been lost.
async fn overdue_violation(store: &Coordinator) -> Result<()> {
    let mut changes = store.watch_dir(&Confirmed::ALL);
    while changes.next().await?.is_empty() {}
    sleep(REQUEST_TIMEOUT).await;
    Ok(())
}

/// Takes violations only together with circumstances that were read after them. Reads only the events after the `known` ones,
/// and the episodes from the last batch on. Returns the JSON of that [`Addition`], if it changed anything.
async fn refresh(
    store: &Coordinator,
    log: &dyn EventLog,
    so_far: &watch::Sender<ConfirmedSoFar>,
    known: &mut usize,
) -> Result<Option<Vec<u8>>> {
    let mut confirmed = Confirmed::merge(store.list(&Confirmed::ALL).await?);
    let first_episode = so_far.borrow().circumstances.journal.settled_episodes();
    let mut circumstances = read_circumstances(store, first_episode).await?;
    // A violation is kept although no recorder answers, since that may be why this copy is needed.
    let (events, read) =
        read_if_answered(log, EVENTS_TIMEOUT, *known, may_excuse).await.unwrap_or((Vec::new(), *known));
    // A store that was restored from a backup has fewer, and that may have happened between the two reads.
    let left = Confirmed::merge(store.list(&Confirmed::ALL).await?).len();
    let (ended, own) = (store.value(&ENDED).await?, so_far.borrow().segments_ended);
    ensure!(ended.unwrap_or(0) == own.unwrap_or(0), "the coordination store has another segment's keys");
    let mut added = None;
    so_far.send_if_modified(|so_far| {
        if !(so_far.confirmed.len() + 1..=left).contains(&confirmed.len()) {
            confirmed.clear();
        }
        // The copy may have begun as a predecessor's.
        circumstances.log = if *known == 0 { so_far.lacking(events) } else { events };
        let addition = Addition { confirmed, first_episode, circumstances };
        added = Some(addition.to_json()).filter(|_| so_far.append(addition));
        added.is_some()
    });
    *known = read;
    Ok(added)
}

/// The other events are judged together with the operations, so they are of no use without the record.
fn may_excuse(logged: &LoggedEvent) -> bool {
    match &logged.event {
        RunEvent::Process(_) => true,
        RunEvent::Reply(event) => event.client_failure().is_some(),
        RunEvent::Service(_)
        | RunEvent::Health(_)
        | RunEvent::Control(_)
        | RunEvent::Latency(_)
        | RunEvent::Load(_)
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
    use results::journal::Episode;
    use verdict::{Circumstances, Violation};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_copy_of_a_violation_gets_an_excuse_that_is_logged_later() {
        let (store, log, so_far) = (Coordinator::embedded(), MemoryLog::default(), watch::Sender::default());
        let run = async {
            let (key, kind) = ("k1".to_owned(), Anomaly::LostWrite);
            let violation = Violation::new(key, kind, String::new(), Vec::new());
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

    #[tokio::test(start_paused = true)]
    async fn a_large_copy_is_brought_up_to_date_without_reading_or_writing_its_past() {
        let (store, log, so_far) = (Coordinator::embedded(), MemoryLog::default(), watch::Sender::default());
        let (folder, machine) = (tempfile::tempdir().unwrap(), "m0".parse().unwrap());
        let (run_dir, path) = (RunDir::at(folder.path()), folder.path().join(RunDir::CONFIRMED_FILE));
        let file = Arc::new(Mutex::new(ConfirmedFile::in_folder(&run_dir)));
        let copy = SavedCopy { file, machine: &machine, clocks_are_suspect: false, answered: None };
        let add_episodes = async |turns: std::ops::Range<usize>| {
            for turn in turns {
                let key = Dir::new("faults/episodes").dir(turn / 64).key(format!("{turn:08}"));
                store
                    .put(&key, &Episode { turn, name: "long".repeat(4000), ..Episode::default() })
                    .await
                    .unwrap();
                let during = Interval { from: Time(0), until: Time(turn as i64) };
                log.append(during, RunEvent::Process(ProcessEvent::Repaired));
            }
            log.flush().await.unwrap();
            let saved = await_copies(&store, request_copies(&store).await.unwrap(), 1);
            timeout(LONGEST_PAUSE, saved).await.unwrap().unwrap();
            let Circumstances { journal, log: events, .. } = run_dir.confirmed().circumstances;
            assert_eq!(events, log.events());
            assert!(journal.episodes.iter().map(|episode| episode.turn).eq(0..events.len()));
            fs::read(&path).unwrap()
        };
        let run = async {
            let first = add_episodes(0..70).await;
            store.put(&Dir::new("faults/packed").key(0), &"unreadable".to_owned()).await.unwrap();
            assert!(add_episodes(70..72).await.starts_with(&first));
            add_episodes(72..150).await;
            assert!(!add_episodes(150..151).await.starts_with(&first), "the file was never compacted");
        };
        tokio::select! {
            () = run => {}
            never = remember_violations(&store, &log, &so_far, Some(copy)) => match never {},
        }
    }
}
