//! What a run must not lose with its coordination store: its plan, and the violations that it has confirmed.
//!
//! On a fleet, both controllers keep a copy in their own folders, which a fetch brings with the rest of a run that
//! died. The user's command keeps one too.

use std::convert::Infallible;
use std::fs;

use coordination::{Coordinator, RoleContext};
use live_check::Confirmed;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing::warn;
use verdict::{ConfirmedSoFar, RunDir};

use crate::{Mode, RunSpec, WORK};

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
    remember_violations(&context.store, &watch::Sender::default(), Some(&own)).await
}

/// The controllers' copies in a folder that was gathered from a run's machines.
pub fn fallback_copies(run_dir: &RunDir) -> Vec<RunDir> {
    let folders = fs::read_dir(run_dir.folder().join(WORK)).into_iter().flatten().flatten();
    folders.map(|role| RunDir::at(role.path())).collect()
}

/// Keeps `so_far` up to date. The `copy` gets the same, since this process may be killed too. Never returns.
pub async fn remember_violations(
    store: &Coordinator,
    so_far: &watch::Sender<ConfirmedSoFar>,
    copy: Option<&RunDir>,
) -> Infallible {
    let mut unsaved = so_far.subscribe();
    let violations = async {
        let mut changes = store.watch_dir(&Confirmed::ALL);
        while let Ok(confirmed) = changes.next().await.map(Confirmed::merge) {
            // A store that was restored from a backup has fewer.
            if confirmed.len() > so_far.borrow().confirmed.len() {
                so_far.send_modify(|so_far| so_far.confirmed = confirmed);
            }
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
