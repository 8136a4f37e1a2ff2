//! Limits how often a team may call an agent whose machine is not that team's.
//!
//! Any team may call any agent, and the agent's work takes CPU from the run that the machine hosts. A call over the limit is
//! held back and not refused, so a busy client only gets slower. The listener's limit on connections bounds how many wait.

use std::collections::BTreeMap;
use std::time::Duration;

use coordination::Team;
use parking_lot::Mutex;
use tokio::time::Instant;

/// 500 calls a second, after a burst of 2,000.
const INTERVAL: Duration = Duration::from_millis(2);
const BURST: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct CallRates {
    /// The team that has the machine, for a run or a hunt.
    pub tenant: Mutex<Option<Team>>,
    /// When each team's calls so far would have ended, at the steady rate.
    paid_off: Mutex<BTreeMap<Team, Instant>>,
}

impl CallRates {
    /// Counts a call, and returns how long it must wait.
    pub fn delay(&self, team: &Team) -> Duration {
        if self.tenant.lock().as_ref() == Some(team) {
            return Duration::ZERO;
        }
        let (now, mut teams) = (Instant::now(), self.paid_off.lock());
        let paid_off = teams.entry(team.clone()).or_insert(now);
        *paid_off = now.max(*paid_off) + INTERVAL;
        (*paid_off - now).saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_slows_only_its_own_team_and_never_the_machines_tenant() {
        let (rates, [red, blue, green]) =
            (CallRates::default(), ["red", "blue", "green"].map(|it| it.parse().unwrap()));
        *rates.tenant.lock() = Some(Team::clone(&green));
        let last_of = |calls, team| (0..calls).map(|_| rates.delay(team)).max().unwrap().as_millis();
        assert_eq!(
            [last_of(2000, &red), last_of(500, &red), last_of(1, &blue), last_of(9999, &green)],
            [0, 1000, 0, 0]
        );
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!([last_of(2000, &red), last_of(1, &red)], [0, 2]);
    }
}
