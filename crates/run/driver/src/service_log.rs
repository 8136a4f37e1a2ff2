//! What the store had served at each moment of the last two minutes.
//!
//! Nobody reads a driver's reports while the nemesis or the controller is being replaced. This lets a nemesis ask
//! afterwards whether the store recovered within its limit.

use std::collections::VecDeque;
use std::time::Duration;

use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use history::{Interval, Time};

use crate::served::Served;

pub(crate) const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);
const KEPT: Duration = ROLE_FAILOVER_TIMEOUT.saturating_mul(2);

#[derive(Default)]
pub(crate) struct ServiceLog {
    began: Option<Time>,
    snapshots: VecDeque<(Time, Served)>,
}

impl ServiceLog {
    /// Leaves out a snapshot that omits a waiting key because the driver is stalled, since the key would seem served.
    pub fn add(&mut self, now: Time, served: Served) {
        self.began.get_or_insert(now);
        if served.is_stalled {
            return;
        }
        self.snapshots.push_back((now, served));
        while self.snapshots.get(1).is_some_and(|(at, _)| now.since(*at) > KEPT) {
            self.snapshots.pop_front();
        }
    }

    /// The last snapshot within `wait`. A driver that began during the wait does not know which keys were waiting.
    pub fn at_end_of(&self, wait: Interval) -> Option<Served> {
        self.began.filter(|began| began.0 <= wait.from.0)?;
        self.snapshots.iter().rfind(|(at, _)| at.0 <= wait.until.0).map(|(_, served)| served.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_is_never_later_than_the_wait_and_is_kept_for_two_minutes() {
        let (mut log, at) = (ServiceLog::default(), |second| Time(0) + Duration::from_secs(second));
        for second in (10..200).step_by(2) {
            let mut served = Served::default();
            served.write = Some(at(second));
            log.add(at(second), served);
        }
        let write = |from, until| log.at_end_of(Interval { from: at(from), until: at(until) })?.write;
        assert_eq!([write(20, 101), write(9, 101), write(20, 60)], [Some(at(100)), None, None]);
    }

    #[test]
    fn a_key_that_was_waiting_when_its_driver_stalled_is_still_waiting() {
        let (mut log, mut waiting, mut stalled) =
            (ServiceLog::default(), Served::default(), Served::default());
        (waiting.unserved_key, stalled.is_stalled) = (Some((7, Time(0))), true);
        log.add(Time(0), waiting.clone());
        log.add(Time(1), stalled);
        assert_eq!(log.at_end_of(Interval { from: Time(0), until: Time(2) }), Some(waiting));
    }
}
