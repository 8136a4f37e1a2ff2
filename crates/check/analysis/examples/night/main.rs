//! Benchmarks the time and memory that it takes to check a night's record.
//!
//! The record is generated, so that a night takes minutes, but it is written by the real encoder and has the nightly
//! plan's shape: 40,000 op/s over 5 million keys, Zipf 0.99, and 5% unknown outcomes during partitions.

mod simulation;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use analysis::streaming::check_record;
use anyhow::{Result, ensure};
use clap::Parser;
use history::Model;
use history::evidence::{self, CheckSettings};
use record::Record;
use verdict::{CheckConfig, Questions};

#[derive(Parser)]
struct Arguments {
    /// Where the record is, or is to be made: about 20 bytes an operation.
    folder: PathBuf,
    #[arg(long, default_value_t = 864_000_000)]
    operations: u64,
    /// Check it once on each of these numbers of threads.
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    threads: Vec<usize>,
    /// Plant one stale read near the end on each of these keys. Key 0 is the hottest.
    #[arg(long, value_delimiter = ',')]
    stale: Vec<u64>,
    /// Keep the evidence and the counts here, beside a link to the record, for `faultline-verify`.
    #[arg(long)]
    out: Option<PathBuf>,
}

fn main() -> Result<()> {
    let Arguments { folder, operations, threads, stale, out } = Arguments::parse();
    if !folder.exists() {
        simulation::record(&folder, operations, &stale)?;
    }
    let record = Record::open(&folder)?;
    let check_config = CheckConfig {
        all_keys_are_home_keys: false,
        timeout: Duration::from_secs(1),
        model: Model::Register,
        key_timeout: Duration::from_secs(30),
        key_memory: 1 << 30,
        keep_certificates: out.is_some(),
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::from_secs(operations / simulation::RATE),
    };
    for threads in threads {
        let (pool, began) = (rayon::ThreadPoolBuilder::new().num_threads(threads).build()?, Instant::now());
        let evidence = out.as_deref().map(|out| prepare(out, &folder)).transpose()?;
        let tally = pool
            .install(|| check_record(&record, &check_config, &Questions::default(), evidence.as_deref()))?
            .tally;
        let (seconds, keys) = (began.elapsed().as_secs_f64(), tally.keys());
        ensure!((keys.violated, keys.unknown) == (stale.len() as u64, 0), "the verdict is wrong: {keys:?}");
        if let Some(out) = &out {
            let verdict = if stale.is_empty() { "pass" } else { "violation" };
            let result = serde_json::json!({
                "verdict": verdict, "reasons": [{"verdict": verdict}], "operations": tally.operations(),
                "keys": keys, "model": "register", "violations": tally.violations(),
            });
            fs::write(out.join("result.json"), result.to_string())?;
            let facts = serde_json::json!({
                "plan": {"workload": {"model": "register"}}, "drained": false, "problems": [], "journal": {},
            });
            fs::write(out.join("facts.json"), facts.to_string())?;
        }
        let witnesses: Vec<usize> =
            tally.violations().iter().map(|violation| violation.witness.len()).collect();
        println!(
            "{} operations on {} keys, {threads} threads: {seconds:.1} s, {:.2} million op/s, peak {}, witnesses of {witnesses:?}",
            tally.operations(),
            keys.total,
            tally.operations() as f64 / seconds / 1e6,
            peak_memory()?,
        );
    }
    Ok(())
}

/// Makes `out` a run's folder, and returns its empty folder for evidence.
fn prepare(out: &Path, record: &Path) -> Result<PathBuf> {
    CheckSettings { model: Model::Register, drained: false }.save(out)?;
    evidence::files(out)?.iter().try_for_each(fs::remove_file)?;
    if !out.join(Record::FOLDER).exists() {
        link_files(record, &out.join(Record::FOLDER))?;
    }
    Ok(out.join(evidence::FOLDER))
}

/// `faultline-verify` follows no symbolic link.
fn link_files(from: &Path, to: &Path) -> Result<()> {
    if from.is_file() {
        return Ok(fs::hard_link(from, to).or_else(|_| fs::copy(from, to).map(drop))?);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.flatten().try_for_each(|entry| link_files(&entry.path(), &to.join(entry.file_name())))
}

fn peak_memory() -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    Ok(format!("{} MiB", kibibytes.unwrap_or("0").parse::<u64>()? >> 10))
}
