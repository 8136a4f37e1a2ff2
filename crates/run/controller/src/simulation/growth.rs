//! What a night costs the controller and the nemesis as it goes on. See `journal/cost-of-a-night.md`.

use std::sync::Arc;
use std::time::Duration;

use results::Phase;
use results::event_log::RunEvent;
use tokio::time::sleep;

use super::failures::{Injector, Scenario};
use super::simulate;

/// The benchmark prints a line for each of so many parts of the load.
const PARTS: u32 = 12;

impl Injector {
    pub async fn starve_all_night(self: Arc<Self>) {
        self.await_phase(Phase::Loading).await;
        self.fleet.network.state().is_instant = true;
        self.fleet.hosts().iter_mut().for_each(|host| host.cpu_percent = Some(45));
        self.record.lock().unsent_with_each = 1;
        let (part, mut counted) = (self.fleet.plan.workload.duration / PARTS, 0);
        let mut last = std::time::Instant::now();
        for number in 1..=PARTS {
            sleep(part).await;
            let (took, mut events) = (last.elapsed(), self.fleet.log.lock().events());
            let new = events.split_off(counted);
            let is_episode = |event: &RunEvent| {
                matches!(event, RunEvent::Process(results::event_log::ProcessEvent::EpisodeBegins { .. }))
            };
            let episodes = new.iter().filter(|logged| is_episode(&logged.event)).count();
            println!("part {number}: {took:.1?} for {episodes} episodes and {} events", new.len());
            counted += new.len();
            drop((events, new));
            last = std::time::Instant::now();
        }
        self.await_phase(Phase::Checking).await;
        last = std::time::Instant::now();
        while self.fleet.oracle.phase() < Phase::Saving {
            sleep(Duration::from_millis(1)).await;
        }
        println!("verdict: {:.1?}", last.elapsed());
    }
}

#[test]
#[ignore = "a benchmark: journal/cost-of-a-night.md"]
fn the_cost_of_each_part_of_a_night() {
    let seconds = std::env::var("NIGHT_SECONDS").map_or(6 * 3600, |seconds| seconds.parse().unwrap());
    if let Err((why, _)) = simulate(1, Scenario::Dense(seconds), |_| true) {
        panic!("{why:.2000}");
    }
}
