//! Whether the load or an early drain may use the workers.
//!
//! Each of the two gets a token that is cancelled when its turn is over. So a drain that a lost controller asked for ends
//! when the next controller resumes the load, and neither outlasts the load's end.

use anyhow::{Result, ensure};
use coordination::watch;
use tokio_util::sync::CancellationToken;

pub struct Suspension {
    stopping: CancellationToken,
    turn: watch::Sender<Turn>,
}

struct Turn {
    is_suspended: bool,
    suspensions: u64,
    over: CancellationToken,
}

impl Suspension {
    pub fn new(stopping: &CancellationToken) -> Suspension {
        let turn = Turn { is_suspended: false, suspensions: 0, over: stopping.child_token() };
        Suspension { stopping: stopping.clone(), turn: watch::Sender::new(turn) }
    }

    /// Returns how often the load has been suspended.
    pub fn set(&self, is_suspended: bool) -> u64 {
        self.turn.send_modify(|turn| {
            if turn.is_suspended != is_suspended {
                turn.over.cancel();
                let suspensions = turn.suspensions + u64::from(is_suspended);
                *turn = Turn { is_suspended, suspensions, over: self.stopping.child_token() };
            }
        });
        self.turn.borrow().suspensions
    }

    /// Waits for the load's next turn. `None` once the load has been stopped.
    pub async fn turn_of_the_load(&self) -> Option<CancellationToken> {
        let mut turns = self.turn.subscribe();
        let turn = self.stopping.run_until_cancelled(turns.wait_for(|turn| !turn.is_suspended)).await?;
        Some(turn.ok()?.over.clone())
    }

    pub fn turn_of_a_drain(&self) -> Result<CancellationToken> {
        let turn = self.turn.borrow();
        ensure!(turn.is_suspended, "the load is not suspended");
        Ok(turn.over.clone())
    }
}
