//! Measures the record alone under load: its CPU, how long a start waits, and what a failure costs.
//! Recorders are processes of their own. Drivers are threads, with a store that answers at once.
//!
//! `cargo run --release -p recorder --example load -- --help`

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use clock::{Clock, Exchange};
use coordination::{Assignment, RoleContext, RoleKind, TestCluster};
use futures::future::try_join_all;
use history::{Call, NodeId, Reply, Time};
use record::{Answer, Finish, Start};
use recorder::{Policy, Settings, Stopped, StreamManager, Tail, Waits, WorkerHandle, Writer};
use rustix::process::{Pid, Signal, kill_process};
use tokio::runtime::Builder;
use tokio::sync::Barrier;
use tokio::time::{Instant, sleep, sleep_until, timeout};

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 40_000)]
    rate: u32,
    #[arg(long, default_value_t = 2_000)]
    workers: u32,
    #[arg(long, default_value_t = 5)]
    drivers: u32,
    #[arg(long, default_value_t = 4)]
    recorders: u64,
    #[arg(long, default_value_t = 2)]
    copies: usize,
    #[arg(long, default_value_t = 2)]
    quorum: usize,
    #[arg(long, default_value_t = 2)]
    commit_ms: u64,
    /// Bytes kept with each operation.
    #[arg(long, default_value_t = 0)]
    payload: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// What happens to a recorder, a third of the way in or after `every`.
    #[arg(long)]
    fault: Option<Fault>,
    /// Repeats the fault on another recorder at this interval, in seconds. Recorders are not replaced.
    #[arg(long, requires = "fault")]
    every: Option<u64>,
    /// Where the recorders' disks are.
    #[arg(long, default_value = "target")]
    folder: PathBuf,
    #[arg(long, hide = true)]
    as_recorder: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    Kill,
    /// Silent, as a machine that loses power is.
    Freeze,
}

struct Recorder(Child);

fn main() -> Result<()> {
    let options = Options::parse();
    if options.as_recorder {
        return RoleContext::run(Builder::new_current_thread(), recorder::serve);
    }
    Builder::new_multi_thread().worker_threads(4).enable_all().build()?.block_on(measure(options))
}

async fn measure(options: Options) -> Result<()> {
    let (run, folder) = (TestCluster::start().await?, tempfile::tempdir_in(&options.folder)?);
    let context = run.context(RoleKind::Controller, "controller", "m", folder.path(), &()).await?;
    let launch = |number| Recorder::launch(&run, RoleKind::Recorder.role(number).as_str(), folder.path());
    let recorders = (0..options.recorders).map(launch).collect::<Result<Vec<_>>>()?;
    while context.roles(RoleKind::Recorder).await?.len() < recorders.len() {
        sleep(Duration::from_millis(10)).await;
    }

    let stream_manager =
        StreamManager::of_run(&context.store, &context.dialer, options.policy(), || async { stamp() });
    let tending = stream_manager.clone();
    tokio::spawn(async move { tending.tend().await });
    let tail = tokio::spawn(follow(Tail::follow(&context)));
    let (mut drivers, ready) = (Vec::new(), Arc::new(Barrier::new(options.drivers as usize + 1)));
    for number in 0..options.drivers {
        let assignment =
            run.assignment(RoleKind::Driver, &format!("driver-{number}"), "m", folder.path(), &())?;
        let driving = drive(options.clone(), number, assignment, ready.clone());
        let runtime = Builder::new_current_thread().enable_all().build()?;
        drivers.push(thread::spawn(move || runtime.block_on(driving)));
    }

    timeout(Duration::from_secs(60), ready.wait()).await.context("a driver did not start")?;
    let victims = inject(&options, &recorders).await?;
    while !drivers.iter().all(|driver| driver.is_finished()) {
        sleep(Duration::from_millis(10)).await;
    }
    let closed = Instant::now();
    let manifest = stream_manager.seal().await?;
    let (followed, lag) = tail.await??;
    let sealing = closed.elapsed();
    ensure!(manifest.gaps.is_empty() && followed == manifest.issued(), "incomplete: {manifest:?}");

    let waits = drivers.into_iter().map(|one| one.join().expect("no panic")).collect::<Result<Vec<_>>>()?;
    let worst = |of: fn(&Waits) -> Duration| waits.iter().map(of).max().unwrap_or_default();
    let per_op = |total: f64| total / followed as f64;
    let recorders_cpu = recorders.iter().map(|one| cpu_seconds(one.0.id())).sum::<Result<f64>>()?;
    println!(
        "{} op/s, {:.1} B/op, {victims} struck, no gap | wait: median {:.1?}, p99 {:.1?}, longest {:.1?}, {} failovers | CPU µs/op: \
         recorders {:.1}, all else {:.1} | watermark lag {lag:.0?} | seal {sealing:.0?}, on {} machines",
        followed / options.seconds,
        per_op(waits.iter().map(|waits| waits.bytes as f64).sum()),
        worst(|waits| waits.median),
        worst(|waits| waits.p99),
        worst(|waits| waits.longest),
        waits.iter().map(|waits| waits.failovers).sum::<u64>(),
        per_op(recorders_cpu * 1e6),
        per_op(cpu_seconds(std::process::id())? * 1e6),
        manifest.machines,
    );
    Ok(())
}

/// Returns how many recorders it struck.
async fn inject(options: &Options, recorders: &[Recorder]) -> Result<usize> {
    let Some(fault) = options.fault else { return Ok(0) };
    let signal = if matches!(fault, Fault::Kill) { Signal::KILL } else { Signal::STOP };
    let (gap, count) = match options.every {
        Some(every) => (Duration::from_secs(every), (options.seconds - 1) / every),
        None => (Duration::from_secs(options.seconds) / 3, 1),
    };
    let victims = rand::seq::index::sample(&mut rand::rng(), recorders.len(), count.try_into()?);
    for victim in victims.iter() {
        sleep(gap).await;
        kill_process(Pid::from_child(&recorders[victim].0), signal)?;
    }
    Ok(victims.len())
}

/// Returns how many operations there were, and the median age of the watermark.
async fn follow(mut tail: Tail) -> Result<(u64, Duration)> {
    let (mut count, mut lags) = (0, Vec::new());
    while let Some(batch) = tail.next().await? {
        count += batch.ops.len() as u64;
        lags.extend(u64::try_from(i128::from(stamp().0) - batch.watermark.0));
    }
    lags.sort_unstable();
    Ok((count, Duration::from_nanos(lags.get(lags.len() / 2).copied().unwrap_or(0))))
}

async fn drive(options: Options, number: u32, assignment: Assignment, ready: Arc<Barrier>) -> Result<Waits> {
    let (context, each) = (RoleContext::take(assignment).await?, options.workers / options.drivers);
    let workers = i64::from(number * each)..i64::from((number + 1) * each);
    let writer = Writer::open(&context, options.policy(), workers.clone(), Clock::default()).await?;
    let timing = writer.clone();
    tokio::spawn(async move {
        loop {
            exchange(&timing);
            sleep(Duration::from_millis(100)).await;
        }
    });

    ready.wait().await;
    let period = Duration::from_secs(options.workers.into()) / options.rate;
    let (began, length) = (Instant::now(), Duration::from_secs(options.seconds));
    let launch = |(worker, index)| {
        let turns =
            (0..).map(move |turn| period * index / each + period * turn).take_while(move |at| *at < length);
        tokio::spawn(work(writer.handle(worker), turns.map(move |at| began + at), vec![7; options.payload]))
    };
    try_join_all(workers.zip(0..).map(launch)).await?.into_iter().collect::<Result<(), _>>()?;
    writer.close(exchange(&writer)).await?;
    Ok(writer.waits())
}

async fn work(
    mut handle: WorkerHandle,
    turns: impl Iterator<Item = Instant>,
    payload: Vec<u8>,
) -> Result<(), Stopped> {
    for turn in turns {
        // A turn that was missed is not made up for, as it would not be against a store.
        if turn.elapsed() > Duration::from_millis(100) {
            continue;
        }
        sleep_until(turn).await;
        let (key, call) = (rand::random_range(0..5_000_000), Call::Write(handle.next_id().value().into()));
        handle.start(&Start { key, call, node: NodeId(0), is_final: false, at_home: false }).await?;
        let now = Clock::default().now();
        handle.finish(
            &Finish { sent: now, received: now, answer: Answer::Ok(Reply::Done), revisions: None },
            &payload,
        );
    }
    Ok(())
}

fn stamp() -> Time {
    Time(Clock::default().now().0)
}

fn exchange(writer: &Writer) -> Time {
    let (sent, stamp, received) = (Clock::default().now(), stamp(), Clock::default().now());
    writer.exchange(Exchange { sent, received, stamp, leap_ns: 0 });
    stamp
}

fn cpu_seconds(process: u32) -> Result<f64> {
    let stat = procfs::process::Process::new(process.try_into()?)?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

impl Options {
    fn policy(&self) -> Policy {
        let commit_interval = Duration::from_millis(self.commit_ms);
        Policy { copies: self.copies, quorum: self.quorum, commit_interval, ..Policy::default() }
    }
}

impl Recorder {
    fn launch(run: &TestCluster, name: &str, folder: &Path) -> Result<Recorder> {
        let assignment =
            run.assignment(RoleKind::Recorder, name, name, &folder.join(name), &Settings::default())?;
        let mut command = Command::new(std::env::current_exe()?);
        let mut recorder = Recorder(command.arg("--as-recorder").stdin(Stdio::piped()).spawn()?);
        writeln!(recorder.0.stdin.take().context("no pipe")?, "{}", serde_json::to_string(&assignment)?)?;
        Ok(recorder)
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Err(error) = self.0.kill().and_then(|()| self.0.wait()) {
            eprintln!("recorder {} may still be running: {error}", self.0.id());
        }
    }
}
