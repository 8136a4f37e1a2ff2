//! The runs of checks that a predecessor began, and whose endings it did not record.
//!
//! Each rules out a pass. But the predecessor's agent launched the command, and knows whether it ended by itself, and how.

use std::collections::BTreeMap;

use history::Interval;
use parking_lot::Mutex;
use results::event_log::{CheckEnding, CheckEvent, CheckStart, LoggedEvent, RunEvent};

use crate::cluster::Cluster;
use crate::windows::Windows;

/// By id.
pub(crate) struct OpenChecks(Mutex<BTreeMap<u64, OpenCheck>>);

#[derive(Clone)]
struct OpenCheck {
    name: String,
    nemesis: String,
    began: Interval,
}

impl OpenChecks {
    pub fn of(log: Vec<LoggedEvent>) -> OpenChecks {
        let (mut open, mut ended) = (BTreeMap::new(), Vec::new());
        for LoggedEvent { source, during, event } in log {
            match event {
                RunEvent::CheckBegins(CheckStart { name, id }) => {
                    open.insert(id, OpenCheck { name, nemesis: source, began: during });
                }
                RunEvent::Check(event) => ended.push(event.id),
                _ => {}
            }
        }
        ended.iter().for_each(|id| drop(open.remove(id)));
        OpenChecks(Mutex::new(open))
    }

    /// Logs each ending that an agent knows. A machine that does not answer may do so at the next call.
    pub async fn log_endings(&self, cluster: &dyn Cluster, windows: &Windows) {
        let open = self.0.lock().clone();
        for (id, OpenCheck { name, nemesis, began }) in open {
            match cluster.exit_codes_of(&nemesis).await {
                Ok(codes) => {
                    let exit = codes.into_iter().find(|(ended, _)| *ended == id);
                    let ending = exit.map_or(CheckEnding::Cancelled, |(_, code)| CheckEnding::Exited(code));
                    let event = CheckEvent {
                        name,
                        id,
                        is_inherited: true,
                        was_stalled: false,
                        is_final: false,
                        ending,
                        output: String::new(),
                    };
                    windows.log_event(began, RunEvent::Check(event));
                    self.0.lock().remove(&id);
                }
                Err(error) => {
                    tracing::warn!("can't learn how the check {name} ended for {nemesis}: {error:#}")
                }
            }
        }
    }
}
