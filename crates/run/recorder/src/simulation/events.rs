//! The writers and readers of events in a simulated run, and what they are promised.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coordination::{RoleKind, RoleName};
use history::{Interval, Time};
use record::Manifest;
use results::event_log::{EventLog, LoggedEvent, ReplyEvent, RunEvent};
use tokio::time::sleep;

use super::environment::Simulation;
use crate::RecordedLog;
use crate::world::World;

/// For each process, how many of its events it has been told are durable.
pub type Flushed = BTreeMap<String, usize>;

/// Appends `count` events, each of which has its number as its time, and then stays idle. Never returns.
pub async fn write(simulation: &Simulation, name: &RoleName, world: Arc<dyn World>, count: usize) {
    let log = RecordedLog::open_in(world, simulation.policy, name.clone(), simulation.draw(1 << 32) as u32);
    for number in 0..count {
        let during = Interval { from: Time(number as i64), until: Time(number as i64) };
        log.append(during, RunEvent::Reply(ReplyEvent::Unreadable { detail: name.to_string() }));
        if simulation.draw(3) == 0 && log.flush().await.is_ok() {
            simulation.state().flushed.insert(name.to_string(), number + 1);
        }
        simulation.pause(300).await;
    }
    std::future::pending().await
}

/// Reads the events again and again, from the start as a successor does, or from where it left off. Returns only if a
/// read lacks an event that had been flushed.
pub async fn keep_reading(simulation: Simulation) -> String {
    loop {
        let (log, mut events) = (reader(&simulation), Vec::new());
        for _ in 0..5 {
            let flushed = simulation.state().flushed.clone();
            match log.read(events.len()).await {
                Ok(more) => events.extend(more),
                Err(error) => return error.to_string(),
            }
            if let Err(why) = compare(&events, flushed) {
                return format!("in a live read, {why}");
            }
            sleep(Duration::from_millis(200)).await;
        }
    }
}

/// Every flushed event must be in the sealed record, unless its stream has a gap. Returns how many events it has.
pub async fn check_sealed(simulation: &Simulation, manifest: &Manifest) -> Result<usize, String> {
    let events = reader(simulation).read(0).await.map_err(|error| error.to_string())?;
    let mut flushed = simulation.state().flushed.clone();
    for sealed in &manifest.event_streams {
        if manifest.gaps.iter().any(|gap| gap.what.starts_with(&format!("{}:", sealed.stream.id))) {
            flushed.remove(&sealed.driver);
        }
    }
    compare(&events, flushed).map(|()| events.len()).map_err(|why| format!("in the sealed record, {why}"))
}

fn reader(simulation: &Simulation) -> RecordedLog {
    let (name, world) = simulation.register(RoleKind::Checker);
    RecordedLog::open_in(world, simulation.policy, name, 0)
}

fn compare(events: &[LoggedEvent], flushed: Flushed) -> Result<(), String> {
    let mut read = BTreeMap::<&str, usize>::new();
    for LoggedEvent { source, during, .. } in events {
        let next = read.entry(source).or_default();
        if during.from.0 != *next as i64 {
            return Err(format!("event {} of {source} is in the place of event {next}", during.from.0));
        }
        *next += 1;
    }
    match flushed.iter().find(|(source, count)| read.get(source.as_str()).is_none_or(|read| read < count)) {
        Some((source, count)) => Err(format!("{source} had flushed {count} events, and some are missing")),
        None => Ok(()),
    }
}
