//! Benchmarks the memory, the disk and the CPU of one live checker of two, through a night and its final reads.
//!
//! No record is kept, so a night needs no room for one. A second process generates the operations, so that the memory of its
//! store is not counted. In the fifth hour a second reading resumes from a checkpoint and runs beside the first for a while,
//! which is the most that a replacement checker holds.

mod store;

use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use analysis::streaming::{Arrivals, Batch, Frontier, LiveCheck, Scratch, Share};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use history::{Model, Moment, OpSetDigest, transaction};
use verdict::{CheckConfig, Questions};

use self::store::{Round, Store};

const SHARE: Share = Share { index: 0, of: 2 };
/// Sets the allocator up as `faultline checker` does.
const MAPPED_FROM: (&str, &str) = ("MALLOC_MMAP_THRESHOLD_", "131072");

#[derive(Parser)]
struct Arguments {
    #[arg(value_parser = ["register", "append", "transaction"])]
    model: String,
    /// Of the whole run's load. The checker gets half. Temporary files go in `$TMPDIR`.
    #[arg(long, default_value_t = 864_000_000)]
    operations: u64,
    #[arg(long, hide = true)]
    generate: bool,
}

fn main() -> Result<()> {
    let Arguments { model, operations, generate } = Arguments::parse();
    let model = match model.as_str() {
        "register" => Model::Register,
        "append" => Model::Append,
        _ => transaction::Settings::default().into(),
    };
    if env::var_os(MAPPED_FROM.0).is_none() {
        return Err(Command::new(env::current_exe()?)
            .args(env::args().skip(1))
            .envs([MAPPED_FROM])
            .exec()
            .into());
    }
    if generate {
        return Store::new(model).run(operations, |round| {
            let bytes = postcard::to_stdvec(&round)?;
            Ok(io::stdout().write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())?)
        });
    }
    let mut generator = Command::new(env::current_exe()?);
    let mut generator =
        generator.args(env::args().skip(1)).arg("--generate").stdout(Stdio::piped()).spawn()?;
    check(model, operations, BufReader::new(generator.stdout.take().context("it is piped")?))?;
    ensure!(generator.wait()?.success(), "the generator failed");
    Ok(())
}

fn check(model: Model, operations: u64, mut input: impl Read) -> Result<()> {
    let check_config = CheckConfig {
        model,
        all_keys_are_home_keys: false,
        key_timeout: Duration::from_secs(600),
        key_memory: 1 << 30,
        keep_certificates: true,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::from_secs(6 * 3600),
        timeout: Duration::from_secs(1),
    };
    let new = || LiveCheck::new(check_config, SHARE, io::sink(), &Scratch::default());
    let (mut whole, mut resumed, mut arrivals) = (new(), None, Arrivals::default());
    let (mut recorded, mut tenths, healed) = (OpSetDigest::default(), 0, store::time_of(operations));
    println!("| After | MiB | Peak MiB | Temporary files, MiB | CPU, s |");
    let mut watermark = Moment::BEGINNING;
    while watermark < Moment::NEVER {
        let mut length = [0; 4];
        input.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        input.read_exact(&mut bytes)?;
        let mut ops;
        Round { ops, watermark } = postcard::from_bytes(&bytes)?;
        recorded += ops.iter().map(|timed| OpSetDigest::of(timed.op.id)).sum();

        let frontier = Frontier { watermark, gap: Moment::NEVER };
        arrivals.add(Batch::new(1).fill(|batch| batch.append(&mut ops)));
        ensure!(whole.advance(frontier, arrivals.due(0, frontier))?.is_empty(), "a correct key is a suspect");
        resumed
            .as_mut()
            .map(|it: &mut LiveCheck<_>| it.advance(frontier, arrivals.due(0, frontier)))
            .transpose()?;
        arrivals.pass(frontier);

        if tenths < 10 && watermark >= store::time_of(operations / 10 * (tenths + 1)).exact() {
            tenths += 1;
            report(&format!("{tenths}0% of the load"))?;
            resumed = None;
            if tenths == 8 {
                let mut checkpoint = Vec::new();
                whole.save(&mut checkpoint);
                resumed.insert(new()).restore(&mut &checkpoint[..])?;
                report(&format!("a checkpoint of {} MiB", checkpoint.len() >> 20))?;
            }
            let mut from = (tenths == 10).then_some(0);
            while let Some(first) = from {
                from = whole.unread(healed, first, 200_000)?.into_iter().max().map(|last| last + 1);
            }
        }
    }
    report("the final reads")?;
    let (analysis, others) = whole.conclude(&Questions { healed: Some(healed), ..Questions::default() })?;
    report("the conclusion")?;
    ensure!(others.is_empty() && analysis.unread == 0 && analysis.tally.certified() == recorded, "no pass");
    println!("{} keys and {} operations were certified", analysis.tally.keys().passed, recorded.count());
    Ok(())
}

fn report(moment: &str) -> Result<()> {
    let status = fs::read_to_string("/proc/self/status")?;
    let mebibytes = |field: &str| {
        let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB"));
        kibibytes.and_then(|it| it.parse::<u64>().ok()).unwrap_or(0) >> 10
    };
    let files = fs::read_dir("/proc/self/fd")?.flatten().filter_map(|entry| fs::metadata(entry.path()).ok());
    let on_disk: u64 = files.filter(|file| file.nlink() == 0).map(|file| file.blocks() * 512).sum();
    let nanoseconds = fs::read_to_string("/proc/self/schedstat")?;
    let seconds = nanoseconds.split(' ').next().unwrap_or_default().parse::<u64>()? / 1_000_000_000;
    println!(
        "| {moment} | {} | {} | {} | {seconds} |",
        mebibytes("VmRSS:"),
        mebibytes("VmHWM:"),
        on_disk >> 20
    );
    Ok(())
}
