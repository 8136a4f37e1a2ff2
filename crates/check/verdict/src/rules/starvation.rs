//! What a result says of [starved time](results::starvation).

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, Time, count};
use results::event_log::{HealthEvent, RunEvent};
use results::spans::Spans;

use crate::Facts;

/// Names the machine that was starved for longest since the load began.
pub(super) fn note(facts: &Facts) -> Option<String> {
    let loaded = Interval { from: facts.load?.start, until: Time(i64::MAX) };
    let mut machines = BTreeMap::<&str, (Vec<Interval>, u8)>::new();
    for logged in facts.log.iter().filter(|logged| logged.during.until.0 > loaded.from.0) {
        if let RunEvent::Health(HealthEvent::Starved { machine, share_percent, .. }) = &logged.event {
            let (spells, least) = machines.entry(machine).or_insert((Vec::new(), *share_percent));
            spells.push(logged.during);
            *least = (*least).min(*share_percent);
        }
    }
    let others = match machines.len() as u64 {
        0 | 1 => String::new(),
        all => format!(", and from {} for less", count(all - 1, "other machine")),
    };
    let lasted = |spells: Vec<Interval>| -> Duration { Spans::from_iter(spells).length_within(loaded) };
    let (lasted, machine, least) =
        machines.into_iter().map(|(name, (spells, least))| (lasted(spells), name, least)).max()?;
    Some(format!(
        "Something outside the run took CPU time from machine {machine} for {lasted:.1?}, at worst all but {least}%{others}. \
         The store's limits ran more slowly meanwhile."
    ))
}
