//! Times the parts of a check on one history file.
//!
//! `cargo run --release -p analysis --example stages -- FILE [JOBS]`
//!
//! If FILE does not exist, it is first filled with 20 million legal operations over 5 million keys.

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::Instant;

use analysis::batch::{Limits, check_file};
use anyhow::Context;
use history::{Call, Groups, Header, Model, Op, OpId, Outcome, Reply, Skew, Time, jsonl};

const OPERATIONS: i64 = 20_000_000;
const KEYS: i64 = 5_000_000;
const WORKERS: i64 = 2_000;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().context("name a history file")?;
    let jobs = arguments.next().map_or(Ok(1), |jobs| jobs.parse())?;
    if !Path::new(&path).exists() {
        generate(&path)?;
    }
    let file = File::open(&path)?;

    rayon::ThreadPoolBuilder::new().num_threads(jobs).build()?.install(|| {
        let (began, mut groups) = (Instant::now(), Groups::new(Limits::default().memory / 4));
        history::read_into(&file, &Default::default(), &mut groups)?;
        println!("parse and pack  {:.2?}", began.elapsed());
        drop(groups);

        let began = Instant::now();
        let run_verdict = check_file(&file, &Default::default(), Limits::default(), None, &())?.0.run_verdict;
        println!(
            "whole check     {:.2?}: {}, {:?}",
            began.elapsed(),
            run_verdict.verdict(),
            run_verdict.keys()
        );
        Ok(())
    })
}

/// Sweeps over the keys, writing them all and then reading them all.
fn generate(path: &str) -> anyhow::Result<()> {
    let header = Header { model: Model::Register, hosts: None };
    let mut writer = jsonl::Writer::new(BufWriter::new(File::create(path)?), header)?;
    for n in 0..OPERATIONS {
        let (call, reply) = match n / KEYS % 2 {
            0 => (Call::Write(n.into()), Reply::Done),
            _ => (Call::Read, Reply::Saw(Some((n - KEYS).into()))),
        };
        let id = OpId { worker: n % WORKERS, seq: (n / WORKERS) as u64 };
        let outcome = Outcome::Ok { end: Time(n * 25_000 + 2_000_000), reply };
        let op = Op {
            id,
            call,
            start: Time(n * 25_000),
            outcome,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        writer.push(&format!("k{}", n % KEYS), &op)?;
    }
    writer.finish(false)?;
    Ok(())
}
