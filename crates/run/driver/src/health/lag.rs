//! Logs when this driver runs late, as on a starved or throttled host, and when its adapter program is stopped or starting.
//!
//! A reply is timed when the driver reads it. That is safe for ordering operations, but would charge the driver's own delay
//! to the store's latency or recovery.

use std::time::Duration;

use history::{Interval, Time};
use results::event_log::{EventLog, HealthEvent, RunEvent};
use sandbox::Confined;
use tokio::time::{Instant, sleep};

/// A timer on an idle host is up to half of this late.
const MIN_LAG: Duration = Duration::from_millis(4);
/// Lags that are closer together than this are one event, which lasts for [`MAX_EVENT`] at most.
const MAX_GAP: Duration = Duration::from_millis(100);
const MAX_EVENT: Duration = Duration::from_millis(250);

/// Logs each lag of over a tenth of the `limit`, if the plan has one on latency or on recovery.
pub(crate) async fn keep_logging(
    limit: Option<Duration>,
    log: &dyn EventLog,
    now: impl Fn() -> Time,
    was_adapter_stopped: impl Fn() -> bool,
) -> ! {
    let Some(step) = limit.map(|limit| (limit / 10).max(MIN_LAG)) else { std::future::pending().await };
    let mut lagged: Option<Interval> = None;
    loop {
        let began = Instant::now();
        sleep(step).await;
        let (slept, until) = (began.elapsed(), now());
        let stop = was_adapter_stopped().then(|| slept + Confined::STOP_SAMPLE);
        if let Some(lag) = stop.or((slept > 2 * step).then_some(slept)) {
            let from = lagged.map_or(Time(until.0 - lag.as_nanos() as i64), |earlier| earlier.from);
            lagged = Some(Interval { from, until });
        }
        if let Some(during) =
            lagged.take_if(|it| until.since(it.until) > MAX_GAP || until.since(it.from) > MAX_EVENT)
        {
            log.append(during, RunEvent::Health(HealthEvent::DriverLagged));
        }
    }
}

#[cfg(test)]
mod tests {
    use results::event_log::MemoryLog;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lag_of_over_a_tenth_of_the_limit_is_logged() {
        let (all, start, millis) = (MemoryLog::default(), Instant::now(), Duration::from_millis);
        let log = all.open("driver-0");
        let stalls = async {
            for stall in [9, 80] {
                sleep(millis(1000)).await;
                tokio::time::advance(millis(stall)).await;
            }
            sleep(millis(1000)).await;
            log.flush().await.unwrap();
        };
        tokio::select! {
            biased;
            never = keep_logging(Some(millis(100)), &log, || Time(0) + start.elapsed(), || false) => never,
            () = stalls => {}
        }
        let [logged] = &all.events()[..] else { panic!("{:?}", all.events()) };
        let [from, until] = [logged.during.from, logged.during.until].map(|at| at.since(Time(0)).as_millis());
        assert!((1999..=2009).contains(&from) && until == 2089, "{from}..{until}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stop_of_the_adapter_is_logged_as_a_lag() {
        let (all, start, millis) = (MemoryLog::default(), Instant::now(), Duration::from_millis);
        let (log, now) = (all.open("driver-0"), || Time(0) + start.elapsed());
        let is_stopped = || (millis(1020)..=millis(1200)).contains(&start.elapsed());
        tokio::time::timeout(millis(2000), keep_logging(Some(millis(100)), &log, now, is_stopped)).await.ok();
        log.flush().await.unwrap();
        let lags = Vec::from_iter(all.events().into_iter().map(|logged| logged.during));
        assert_eq!(lags, [Interval { from: Time(0) + millis(985), until: Time(0) + millis(1200) }]);
    }
}
