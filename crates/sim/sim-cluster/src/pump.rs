//! The task that keeps the simulation and tokio's paused clock at the same time.
//!
//! Tokio does not say when its next timer is due, but every timer is due at a whole millisecond. So the simulation may run up
//! to the next one. Wherever it stops, the clock is advanced to that nanosecond, and the tasks that this wakes have their turn.
//! While the simulation is idle the pump sleeps, and the clock jumps to whichever timer is next.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, advance, sleep_until};

use crate::world::World;

const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

enum Step {
    AdvanceTo(Duration),
    SleepUntil(Duration),
}

pub async fn pump(world: Weak<Mutex<World>>, wake: Arc<Notify>, origin: Instant) {
    loop {
        // The runtime resumes this task once no other can run, or after 61 polls. In that case the rest merely run later.
        tokio::task::yield_now().await;
        let now = origin.elapsed();
        match world.upgrade().and_then(|world| step(&mut world.lock(), now)) {
            Some(Step::AdvanceTo(time)) => advance(time - now).await,
            Some(Step::SleepUntil(time)) => tokio::select! {
                biased;
                () = wake.notified() => {}
                () = sleep_until(origin + time) => {}
            },
            None => return,
        }
    }
}

/// `None` once the simulation is over.
fn step(world: &mut World, now: Duration) -> Option<Step> {
    world.pump_sleeps_until = None;
    world.catch_up(now);
    if world.simulation.failure().is_some() {
        return None;
    }
    let (next_tick, idle_until) = (whole_millis(now) + TIMER_RESOLUTION, world.idle_until());
    // The clock jumps by whole milliseconds, so from any other time it would pass the timer that it jumps to.
    if now == whole_millis(now) && idle_until >= next_tick + TIMER_RESOLUTION {
        world.pump_sleeps_until = Some(whole_millis(idle_until));
        return Some(Step::SleepUntil(whole_millis(idle_until)));
    }
    world.run_until(next_tick);
    Some(Step::AdvanceTo(world.simulation.now().max(now)))
}

fn whole_millis(time: Duration) -> Duration {
    Duration::new(time.as_secs(), time.subsec_millis() * 1_000_000)
}
