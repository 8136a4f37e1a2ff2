//! How fast transactions are checked and verified on one core, and in how much memory.
//!
//! It first times the checker and the verifier alone, on groups in memory. Then it writes a record with the real
//! encoder, and reads it through the live checker. The groups have the default workload's shape.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use analysis::KeyVerdict;
use analysis::streaming::check_record;
use anyhow::{Result, ensure};
use clap::Parser;
use clock::{Exchange, Local};
use history::transaction::{Isolation, Settings};
use history::{KeyHistory, Model, NodeId, Op, Outcome, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use record::{
    Answer, CHUNK_BYTES, Closure, Encoder, FileName, Finish, Manifest, Position, Proof, Record, Sealed,
    Start, Stream, StreamId,
};
use synthetic::transaction::Recipe;
use verdict::{CheckConfig, Questions};

/// Each has 1,000 transactions a second, so this is the nightly plan's rate.
const GROUPS_AT_ONCE: u64 = 40;
const WORKERS: i64 = 2000;
const MS: i64 = 1_000_000;
/// Longer than a group lasts, with its final read.
const ROUND: i64 = 200 * MS;

#[derive(Parser)]
struct Arguments {
    /// Where the record is, or is to be made.
    folder: PathBuf,
    #[arg(long, default_value_t = 100_000_000)]
    transactions: u64,
    #[arg(long, default_value_t)]
    isolation: Isolation,
}

fn main() -> Result<()> {
    let Arguments { folder, transactions, isolation } = Arguments::parse();
    let model = Settings { isolation, ..Settings::default() }.into();
    for is_conditional in [false, true] {
        time_in_memory(model, Recipe { isolation, is_conditional, ..Recipe::default() })?;
    }
    if !folder.exists() {
        write_record(&folder, transactions, isolation)?;
    }

    let check_config = CheckConfig {
        model,
        all_keys_are_home_keys: false,
        timeout: Duration::from_secs(1),
        key_timeout: Duration::from_secs(30),
        key_memory: 1 << 30,
        keep_certificates: false,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::from_millis(transactions / GROUPS_AT_ONCE),
    };
    let (record, pool) = (Record::open(&folder)?, rayon::ThreadPoolBuilder::new().num_threads(1).build()?);
    let began = Instant::now();
    let tally = pool.install(|| check_record(&record, &check_config, &Questions::default(), None))?.tally;
    let (seconds, groups) = (began.elapsed().as_secs_f64(), tally.keys());
    ensure!(groups.passed == groups.total, "the verdict is wrong: {groups:?}");
    let status = fs::read_to_string("/proc/self/status")?;
    println!(
        "from the record: {} transactions in {} groups, {seconds:.1} s, {:.0} a second, peak memory {}",
        tally.operations(),
        groups.total,
        tally.operations() as f64 / seconds,
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim(),
    );
    Ok(())
}

fn time_in_memory(model: Model, recipe: Recipe) -> Result<()> {
    let (mut rng, mut taken, mut transactions) = (SmallRng::seed_from_u64(0), Duration::ZERO, 0);
    while transactions < 1_000_000 {
        let (ops, began) = (recipe.generate(&mut rng), Instant::now());
        let key_verdict =
            KeyVerdict::on(KeyHistory { model, drained: true, ops: &ops }, &checker::Limits::default());
        taken += began.elapsed();
        transactions += ops.len();
        ensure!(matches!(key_verdict, KeyVerdict::Passed { .. }), "the verdict is wrong: {key_verdict:?}");
    }
    let writes = if recipe.is_conditional { "conditional writes" } else { "appends" };
    println!("in memory, {writes}: {:.0} transactions a second", transactions as f64 / taken.as_secs_f64());
    Ok(())
}

/// One driver's stream, in rounds of groups that run side by side.
fn write_record(record: &Path, transactions: u64, isolation: Isolation) -> Result<()> {
    let (stream, folder) = (Stream { id: StreamId(0), salt: 0 }, record.join("recorder"));
    fs::create_dir_all(&folder)?;
    let mut encoder = Encoder::new(stream, 0..WORKERS, CHUNK_BYTES);
    let (mut rng, mut file, mut end) =
        (SmallRng::seed_from_u64(0), None::<(File, usize)>, Position::default());
    let mut round = 0;
    loop {
        let now = round as i64 * ROUND;
        let (sent, received) = (Local(now - MS / 4), Local(now + MS / 4));
        encoder.exchange(Exchange { sent, received, stamp: Time(now), leap_ns: 0 });
        let is_last = end.issued >= transactions;
        if is_last {
            encoder.close();
        } else {
            let keys = round * GROUPS_AT_ONCE..(round + 1) * GROUPS_AT_ONCE;
            let recipe = |key: u64| Recipe {
                isolation,
                is_conditional: key % 2 == 1,
                max_skew: 0,
                ..Recipe::default()
            };
            let groups: Vec<_> = keys.map(|key| (key, recipe(key).generate(&mut rng))).collect();
            encode(&mut encoder, &groups, now + 10 * MS);
        }
        if let Some(frame) = encoder.cut()? {
            let (mut open, written) = match file.take().filter(|(_, written)| *written < CHUNK_BYTES) {
                Some(open) => open,
                None => (
                    File::create(
                        folder.join(FileName { stream, first: frame.number, serial: 0 }.to_string()),
                    )?,
                    0,
                ),
            };
            open.write_all(&frame.bytes)?;
            (file, end) = (Some((open, written + frame.bytes.len())), frame.end);
        }
        if is_last {
            let closure = Closure { end, proof: Proof::Counted, at: Some(Time(now + ROUND)) };
            let streams = vec![Sealed { stream, driver: "driver".into(), workers: 0..WORKERS, closure }];
            return Ok(Manifest { streams, recorded: end.issued, machines: 1, ..Manifest::default() }
                .save(record)?);
        }
        round += 1;
    }
}

/// Gives the operations to the workers in turn, in order of start. One that has no end lasts a millisecond.
fn encode(encoder: &mut Encoder, groups: &[(u64, Vec<Op>)], offset: i64) {
    let mut ops: Vec<(u64, &Op, bool)> = Vec::new();
    for (key, group) in groups {
        ops.extend(group.iter().enumerate().map(|(index, op)| (*key, op, index + 1 == group.len())));
    }
    ops.sort_by_key(|(_, op, _)| op.start.0);
    for batch in ops.chunks(WORKERS as usize) {
        for (worker, &(key, op, is_final)) in (0..).zip(batch) {
            encoder.start(
                worker,
                &Start { key, call: op.call.clone(), node: NodeId(0), is_final, at_home: false },
            );
        }
        for (worker, (_, op, _)) in (0..).zip(batch) {
            let (end, answer) = match &op.outcome {
                Outcome::Ok { end, reply } => (end.0, Answer::Ok(reply.clone())),
                Outcome::Failed => (op.start.0 + MS, Answer::Failed),
                Outcome::Unknown => (op.start.0 + MS, Answer::Unknown),
            };
            let (sent, received) = (Local(op.start.0 + offset), Local(end + offset));
            encoder.finish(worker, &Finish { sent, received, answer, revisions: None }, &[]);
        }
    }
}
