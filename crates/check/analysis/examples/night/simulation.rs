//! Drivers and a perfect store, a millisecond at a time.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clock::{Exchange, Local};
use history::{Call, Found, NodeId, Reply, Time, Value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use record::{
    Answer, CHUNK_BYTES, Closure, Encoder, FileName, Finish, Manifest, Position, Proof, Sealed, Start,
    Stream, StreamId,
};

pub const RATE: u64 = 40_000;
const KEYS: usize = 5_000_000;
const DRIVERS: usize = 5;
const WORKERS_EACH: i64 = 600;
const MS: i64 = 1_000_000;
const TIMEOUT_MS: usize = 1000;
const WHEEL: usize = 4096;

struct Driver {
    stream: Stream,
    encoder: Encoder,
    idle: Vec<i64>,
    folder: PathBuf,
    file: Option<(File, usize)>,
    end: Position,
}

enum Event {
    Effect { key: u64, call: Call, asked_by: Option<(usize, i64, Local)> },
    Answer { driver: usize, worker: i64, sent: Local, answer: Answer },
}

struct Simulation {
    now_ms: usize,
    rng: SmallRng,
    store: Vec<Option<i64>>,
    drivers: Vec<Driver>,
    events: Vec<Vec<Event>>,
}

/// Writes a sealed record of about `operations`, with a new seed each time.
pub fn record(folder: &Path, operations: u64, stale: &[u64]) -> Result<()> {
    let drivers = (0..DRIVERS).map(|index| Driver::new(index, folder)).collect::<Result<_>>()?;
    let events = (0..WHEEL).map(|_| Vec::new()).collect();
    let mut world =
        Simulation { now_ms: 0, rng: SmallRng::from_os_rng(), store: vec![None; KEYS], drivers, events };
    let (zipf, load_ms) = (Zipf::new(KEYS as f64, 0.99)?, (operations * 1000 / RATE) as usize);
    let mut overwritten = Vec::new();
    while world.now_ms < load_ms + WHEEL {
        world.tick()?;
        for turn in 0..if world.now_ms < load_ms { RATE as usize / 1000 } else { 0 } {
            let key = world.rng.sample(zipf) as u64 - 1;
            world.issue(turn % DRIVERS, key);
        }
        match load_ms.checked_sub(world.now_ms) {
            Some(300) => overwritten = stale.iter().map(|&key| world.write(key)).collect(),
            Some(200) => stale.iter().for_each(|&key| _ = world.write(key)),
            Some(100) => {
                stale.iter().zip(&overwritten).for_each(|(&key, &value)| world.read_stale(key, value))
            }
            _ => {}
        }
    }
    let at = Time(world.now_ms as i64 * MS);
    let streams: Vec<Sealed> =
        world.drivers.iter_mut().map(|driver| driver.close(at)).collect::<Result<_>>()?;
    let recorded = streams.iter().map(|sealed| sealed.closure.end.issued).sum();
    Ok(Manifest { streams, recorded, machines: 1, ..Manifest::default() }.save(folder)?)
}

impl Simulation {
    fn tick(&mut self) -> Result<()> {
        let now = self.now_ms as i64 * MS;
        for driver in &mut self.drivers {
            if self.now_ms.is_multiple_of(100) {
                let (sent, received) = (Local(now - MS / 4), Local(now + MS / 4));
                driver.encoder.exchange(Exchange { sent, received, stamp: Time(now), leap_ns: 0 });
            }
            if self.now_ms.is_multiple_of(10) {
                driver.commit()?;
            }
        }
        self.now_ms += 1;
        for event in std::mem::take(&mut self.events[self.now_ms % WHEEL]) {
            self.happen(event);
        }
        Ok(())
    }

    /// Within the present millisecond, and before or after its middle, where effects are.
    fn instant(&mut self, late: bool) -> Local {
        Local(self.now_ms as i64 * MS + i64::from(late) * MS / 2 + self.rng.random_range(0..MS / 2))
    }

    fn after(&mut self, delay_ms: usize, event: Event) {
        self.events[(self.now_ms + delay_ms) % WHEEL].push(event);
    }

    fn start(&mut self, driver: usize, key: u64, call: impl FnOnce(Value) -> Call) -> (i64, Call, Local) {
        let Driver { encoder, idle, .. } = &mut self.drivers[driver];
        let worker = idle.pop().expect("there are workers to spare");
        let start = Start {
            key,
            call: call(encoder.next_id(worker).value().into()),
            node: NodeId(key as u16 % 15),
            is_final: false,
            at_home: false,
        };
        encoder.start(worker, &start);
        (worker, start.call, self.instant(false))
    }

    fn issue(&mut self, driver: usize, key: u64) {
        let (lot, expect) = (self.rng.random_range(0..100), self.store[key as usize].map(Value::Int));
        let (worker, call, sent) = self.start(driver, key, |value| match lot {
            0..50 => Call::Read,
            50..80 => Call::Write(value),
            _ => Call::Cas { expect, value },
        });
        let partitioned = self.now_ms % 20_000 < 5_000;
        if !(partitioned && self.rng.random_ratio(5, 100)) {
            let delay_ms = self.rng.random_range(1..4);
            return self.after(delay_ms, Event::Effect { key, call, asked_by: Some((driver, worker, sent)) });
        }
        self.after(TIMEOUT_MS, Event::Answer { driver, worker, sent, answer: Answer::Unknown });
        if self.rng.random_ratio(1, 4) {
            let delay_ms = self.rng.random_range(1..WHEEL - 200);
            self.after(delay_ms, Event::Effect { key, call, asked_by: None });
        }
    }

    fn write(&mut self, key: u64) -> i64 {
        let (worker, call, sent) = self.start(0, key, Call::Write);
        let Call::Write(Value::Int(value)) = call else { unreachable!() };
        self.after(1, Event::Effect { key, call, asked_by: Some((0, worker, sent)) });
        value
    }

    fn read_stale(&mut self, key: u64, value: i64) {
        let (worker, _, sent) = self.start(0, key, |_| Call::Read);
        self.after(
            2,
            Event::Answer { driver: 0, worker, sent, answer: Answer::Ok(Reply::Saw(Some(value.into()))) },
        );
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Effect { key, call, asked_by } => {
                let answer = Answer::Ok(apply(&mut self.store[key as usize], &call));
                if let Some((driver, worker, sent)) = asked_by {
                    let delay_ms = self.rng.random_range(1..3);
                    self.after(delay_ms, Event::Answer { driver, worker, sent, answer });
                }
            }
            Event::Answer { driver, worker, sent, answer } => {
                let received = self.instant(true);
                self.drivers[driver].encoder.finish(
                    worker,
                    &Finish { sent, received, answer, revisions: None },
                    &[],
                );
                self.drivers[driver].idle.push(worker);
            }
        }
    }
}

fn apply(held: &mut Option<i64>, call: &Call) -> Reply {
    let before = held.map(Value::Int);
    match call {
        Call::Cas { expect, .. } if *expect != before => {
            Reply::Refused(before.map_or(Found::Null, Found::Value))
        }
        Call::Cas { value: Value::Int(value), .. } | Call::Write(Value::Int(value)) => {
            *held = Some(*value);
            if matches!(call, Call::Write(_)) { Reply::Done } else { Reply::Swapped }
        }
        _ => Reply::Saw(before),
    }
}

impl Driver {
    fn new(index: usize, record: &Path) -> Result<Driver> {
        let (stream, folder) = (Stream { id: StreamId(index as u32), salt: 0 }, record.join("recorder"));
        fs::create_dir_all(&folder)?;
        let workers = index as i64 * WORKERS_EACH..(index as i64 + 1) * WORKERS_EACH;
        let encoder = Encoder::new(stream, workers.clone(), CHUNK_BYTES);
        Ok(Driver { stream, encoder, idle: workers.collect(), folder, file: None, end: Position::default() })
    }

    fn commit(&mut self) -> Result<()> {
        let Some(frame) = self.encoder.cut()? else { return Ok(()) };
        if self.file.as_ref().is_none_or(|(_, written)| *written >= CHUNK_BYTES) {
            let name = FileName { stream: self.stream, first: frame.number, serial: 0 };
            self.file = Some((File::create(self.folder.join(name.to_string()))?, 0));
        }
        let (file, written) = self.file.as_mut().expect("it was just made");
        (*written, self.end) = (*written + frame.bytes.len(), frame.end);
        Ok(file.write_all(&frame.bytes)?)
    }

    fn close(&mut self, at: Time) -> Result<Sealed> {
        self.encoder.close();
        self.commit()?;
        let first = i64::from(self.stream.id.0) * WORKERS_EACH;
        let closure = Closure { end: self.end, proof: Proof::Counted, at: Some(at) };
        Ok(Sealed {
            stream: self.stream,
            driver: self.stream.id.to_string(),
            workers: first..first + WORKERS_EACH,
            closure,
        })
    }
}
