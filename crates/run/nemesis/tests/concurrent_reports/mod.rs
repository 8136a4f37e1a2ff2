//! Reports that arrive on another thread while the nemesis judges an earlier one, as they do in a real run.

use std::time::Duration;

use history::{NodeId, Time};
use nemesis::{Cluster, DriverReport};
use sandbox::Action;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Run, failures, script, served, step};

/// One driver is absent for 5 limits, so the wait for service goes on. The other is served throughout, and every second
/// report of it names a write that is in flight. The paused clock stands still while those reports arrive.
#[tokio::test(start_paused = true)]
async fn a_write_that_is_in_flight_in_one_report_and_done_in_the_next_is_no_missed_limit() {
    let second = script("", &step(0, 20, "pause = 'n1'")) + "start = '20s'";
    let mut run = Run::new(&(script("", &step(0, 20, "pause = 'n2'")) + &second)).await;
    (run.plan.store.ready.heal, run.load.end) = (Duration::from_secs(2), Time(0) + Duration::from_secs(21));
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Pause).len() == 2).await;
    for tick in 0..120 {
        let (now, receiver) = (run.model.now().latest, nemesis.nemesis.clone());
        let nodes = vec![(NodeId(0), Some(now))];
        let done = DriverReport { nodes, ..served(now, now) };
        let keys = vec![(7, now)];
        let in_flight = DriverReport { unserved_keys: keys, ..done.clone() };
        let last = DriverReport { as_of: Some(now), is_partial: tick < 100, ..done.clone() };
        nemesis.nemesis.note_report(last);
        let reports = move || {
            for report in [in_flight, done].iter().cycle().take(10_000) {
                receiver.note_report(report.clone());
            }
        };
        spawn_blocking(reports).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    let journal = run.run_to_end(nemesis).await;
    assert_eq!(failures(&journal), [""; 0]);
    run.assert_valid(&journal);
}
