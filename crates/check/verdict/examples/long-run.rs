//! Makes a night's journal and events from a short run's, to measure what reading and judging them costs.
//!
//!     cargo run --release -p verdict --example long-run SHORT NIGHT MINUTES
//!
//! `NIGHT` is a copy of the folder `SHORT`. Its load gets the episodes and the events of the short load again and again, and
//! the starved spells are spread over 25 machines. The operations are not repeated, so the night is like one whose drivers
//! went silent, and every later fault and recovery window gives a reason against a pass. That is the verdict's worst case.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use record::{Closure, Encoder, FileName, Manifest, Proof, Record, Sealed, Stream, StreamId};
use serde_json::Value;

const MACHINES: usize = 25;
/// The fields whose numbers are times on the run's timeline.
const TIMES: [&str; 9] =
    ["from", "until", "at", "began", "begun", "ended", "healed_at", "Recovered", "Retried"];

fn main() -> Result<()> {
    let [_, short, night, minutes] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give SHORT NIGHT MINUTES")
    };
    let (short, night) = (Path::new(short), Path::new(night));
    let mut facts: Value = serde_json::from_slice(&fs::read(short.join("facts.json"))?)?;
    let period = facts["healed"].as_i64().context("the short run did not end")?;
    let repeats = minutes.parse::<i64>()? * 60_000_000_000 / period;
    let record = Record::in_run_folder(short)?;
    let mut events = Vec::<Value>::new();
    record.each_event(|json| serde_json::from_slice(json).map(|event| events.push(event)))?;

    let episodes = facts["journal"]["episodes"].as_array().cloned().context("the run has no journal")?;
    let moved = |value: &Value, repeat: i64| {
        let mut value = value.clone();
        shift(&mut value, repeat * period, repeat * episodes.len() as i64);
        value
    };
    let all = (0..repeats).flat_map(|repeat| episodes.iter().map(move |episode| (episode, repeat)));
    let thinned = |(number, (episode, repeat)): (usize, _)| {
        let mut episode = moved(episode, repeat);
        // The nemesis keeps only a sample of the later traces.
        if repeat > 0 && number % 32 != 0 {
            episode["trace"] = Value::Null;
        }
        episode
    };
    facts["journal"]["episodes"] = all.enumerate().map(thinned).collect();
    facts["load"]["end"] = (facts["load"]["end"].as_i64().unwrap_or(period) + (repeats - 1) * period).into();
    fs::write(night.join("facts.json"), serde_json::to_vec_pretty(&facts)?)?;

    let stream = Stream { id: StreamId::of_events(1000), salt: 1 };
    let (mut encoder, mut count, mut end) = (Encoder::new(stream, 0..0, usize::MAX), 0, None);
    for repeat in 0..repeats {
        for (number, event) in events.iter().enumerate() {
            let mut event = moved(event, repeat);
            // A night's spells are about 25 times as long as a short run's, so each machine gets every 25th.
            if let Some(machine) = event.pointer_mut("/event/health/starved/machine") {
                *machine = format!("m{}", number % MACHINES).into();
            }
            encoder.event(event.to_string().as_bytes());
            count += 1;
            if count % 256 == 0 || (repeat, number) == (repeats - 1, events.len() - 1) {
                let frame = encoder.cut()?.context("the frame is empty")?;
                let name = FileName { stream, first: frame.number, serial: 1 };
                fs::write(night.join("record/recorder-0").join(name.to_string()), &frame.bytes)?;
                end = Some(frame.end);
            }
        }
    }
    let closure = Closure { end: end.context("the night is too short")?, proof: Proof::Counted, at: None };
    let event_streams = vec![Sealed { stream, driver: "night".into(), workers: 0..0, closure }];
    let manifest = record.manifest().cloned().context("the run has no manifest")?;
    Manifest { event_streams, ..manifest }.save(&night.join(Record::FOLDER))?;
    println!("{} episodes and {count} events", repeats * episodes.len() as i64);
    Ok(())
}

fn shift(value: &mut Value, nanos: i64, turns: i64) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| shift(item, nanos, turns)),
        Value::Object(fields) => {
            for (name, field) in fields {
                match field.as_i64() {
                    // A small number is a node's.
                    Some(time @ 1000..) if TIMES.contains(&name.as_str()) => {
                        *field = time.saturating_add(nanos).into()
                    }
                    Some(turn) if name == "turn" || name == "number" => *field = (turn + turns).into(),
                    _ => shift(field, nanos, turns),
                }
            }
        }
        _ => {}
    }
}
