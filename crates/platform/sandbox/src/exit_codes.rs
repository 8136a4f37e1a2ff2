//! The exit codes that a launcher keeps of its requester's commands, so that they outlive the requester.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use crate::lock;

/// A requester records each code before it runs that command again, so it needs one for each of its commands.
const MAX_KEPT: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct ExitCodes(Arc<Mutex<VecDeque<(u64, u8)>>>);

impl ExitCodes {
    pub fn keep(&self, id: u64, code: u8) {
        let mut kept = lock(&self.0);
        kept.push_front((id, code));
        kept.truncate(MAX_KEPT);
    }

    /// Each with the id that its command was [launched with](crate::Launcher::launch_and_keep_code).
    pub fn latest(&self) -> Vec<(u64, u8)> {
        lock(&self.0).iter().copied().collect()
    }
}
