//! Following a run until it ends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coordination::timeouts::{LEADERLESS_LIMIT, MAX_OUTAGE};
use coordination::{Coordinator, Role, RoleKind, cancellation};
use live_check::Confirmed;
use plan::Plan;
use results::Phase;
use tokio::time::timeout;

use super::interrupts::Interrupts;
use super::runner::Options;
use super::view::{Notices, View};

const LAST_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub enum Ending {
    /// The controller has saved a result.
    Done,
    /// No result will come, for this reason.
    Broken(String),
    /// Likewise, and only the controllers are known to be lost.
    Leaderless(String),
}

/// Shows the progress of the run that `store` belongs to. The first interrupt asks the run to end cleanly,
/// and the second stops waiting for that.
pub async fn watch(
    store: &Coordinator,
    plan: &Plan,
    interrupts: Option<&mut Interrupts>,
    options: &Options,
) -> Result<Ending, coordination::Error> {
    let store = &store.with_outage_limit(plan.tester.max_extension.min(MAX_OUTAGE));
    let view = View::of(plan);
    let notices = if options.progress.is_none() { view.notices() } else { Notices::NONE };
    let is_unanswered = AtomicBool::new(false);
    let cancel = async || {
        is_unanswered.store(true, Ordering::Relaxed);
        if !cancellation::request(store).await? {
            notices.say("too late to cancel: the run has its verdict, and is being saved");
        }
        is_unanswered.store(false, Ordering::Relaxed);
        Ok(())
    };
    let interrupted = async {
        let Some(interrupts) = interrupts else { return std::future::pending().await };
        interrupts.next().await;
        notices.say("ending the run; interrupt again to abandon it");
        tokio::select! {
            Err(error) = cancel() => return Err(error),
            () = interrupts.next() => {}
        }
        Ok(Ending::Broken("the run was given up".into()))
    };
    let ending = tokio::select! {
        biased;
        done = show_progress(store, plan, view, options) => done.map(|()| Ending::Done),
        ending = interrupted => ending,
        ending = leaderless(store) => ending,
        never = super::silence::explain(store, &notices) => match never {},
    };
    // The run may have ended between the interrupt and the store's answer.
    if matches!(ending, Ok(Ending::Done)) && is_unanswered.load(Ordering::Relaxed) {
        timeout(LAST_ANSWER_TIMEOUT, cancel()).await.ok();
    }
    ending
}

async fn show_progress(
    store: &Coordinator,
    plan: &Plan,
    mut view: View,
    options: &Options,
) -> Result<(), coordination::Error> {
    let (mut changes, mut awaits_violation) = (store.watch(&controller::STATUS), options.progress.is_none());
    loop {
        let status = changes.next().await?.map(|entry| entry.value).unwrap_or_default();
        if let Some(metrics) = &options.metrics {
            metrics.show(&plan.name, &status);
        }
        // A violation is committed at once, but a status counts it only when it is saved, and has no excuse.
        if awaits_violation && status.violated_keys > 0 {
            awaits_violation = !show_first_violation(store, &view.notices()).await?;
        }
        if status.phase == Phase::Done {
            // A run that fails fast may end before any other status has said why.
            if options.progress.is_none() {
                view.say_why_no_pass(&status);
            }
            return Ok(());
        }
        match &options.progress {
            Some(progress) => drop(progress.send_replace(status)),
            None => view.show(status),
        }
    }
}

/// Returns whether the present segment has one.
async fn show_first_violation(store: &Coordinator, notices: &Notices) -> Result<bool, coordination::Error> {
    let Some(violation) = Confirmed::merge(store.list(&Confirmed::ALL).await?).into_iter().next() else {
        return Ok(false);
    };
    notices.say(&format!("violation: {} on {}. {}", violation.kind, violation.key, violation.explanation));
    Ok(true)
}

async fn leaderless(store: &Coordinator) -> Result<Ending, coordination::Error> {
    let mut controllers = store.watch_dir(&Role::of_kind(RoleKind::Controller));
    let mut present = controllers.next().await?;
    loop {
        present = match present.is_empty() {
            false => controllers.next().await?,
            true => match timeout(LEADERLESS_LIMIT, controllers.next()).await {
                Ok(change) => change?,
                Err(_) => return Ok(Ending::Leaderless(why_leaderless(store).await?)),
            },
        };
    }
}

async fn why_leaderless(store: &Coordinator) -> Result<String, coordination::Error> {
    let exit_errors = store.list(&Role::EXIT_ERRORS).await?;
    let of_a_controller = exit_errors.iter().find(|(name, _)| name.starts_with("controller"));
    let cause = of_a_controller.map(|(_, words)| format!(" ({})", words.value)).unwrap_or_default();
    Ok(format!("the controller and its standby were both lost{cause}"))
}
