//! Tells the user why a run's status stands still. Its controller can't, since it is frozen or can't publish.

use std::convert::Infallible;
use std::time::Duration;

use coordination::timeouts::MAX_SILENCE;
use coordination::{Coordinator, Role, RoleKind};
use humantime::format_duration;
use tokio::time::{sleep, timeout};

use super::view::Notices;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Gives one notice for each silence that it sees twice in a row. Once may be a failover, or a freeze of this process.
pub async fn explain(store: &Coordinator, notices: &Notices) -> Infallible {
    let (mut seen, mut told) = (None, None);
    loop {
        sleep(POLL_INTERVAL).await;
        let cause = match timeout(POLL_INTERVAL, Role::silent(store)).await {
            Ok(Ok(silent)) => silent.iter().any(|role| role.kind == RoleKind::Controller).then(|| {
                format!(
                    "the controller has stopped answering, and has {} to come back",
                    format_duration(MAX_SILENCE)
                )
            }),
            _ => Some("the coordination store does not answer, and the run is waiting for it".to_owned()),
        };
        if std::mem::replace(&mut seen, cause) == seen && told != seen {
            told.clone_from(&seen);
            told.iter().for_each(|cause| notices.say(cause));
        }
    }
}
