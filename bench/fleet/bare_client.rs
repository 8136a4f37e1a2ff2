//! Loads a running reference store with nothing of the tester in between, which gives the limit of its machines.
//!
//! It records nothing, checks nothing and never times out. A request's tag is the time at which it was sent, so the only
//! state is a count of idle workers. Half of the requests are reads, and half are writes.
//!
//! `cargo build --release -p faultline-refstore --bins --examples`. Start the nodes with one group each, and then
//! `target/release/examples/bare-client --peers ...` on each client's machine.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use parking_lot::Mutex;
use rand::Rng;
use rand_distr::{Distribution, Zipf};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval_at};

/// The nightly plan's.
const TIMEOUT: Duration = Duration::from_millis(150);
const KEYS: f64 = 5e6;
const LEADER_SHARE: f64 = 0.8;
const REPLICAS: usize = 3;

#[derive(Parser)]
struct Options {
    /// Every node's IP:PORT, in the store's order
    #[arg(long, value_delimiter = ',', required = true)]
    peers: Vec<SocketAddr>,
    /// The most requests that this client has in flight
    #[arg(long, default_value_t = 333)]
    workers: usize,
    /// This client's requests a second [default: as many as the workers can make]
    #[arg(long)]
    rate: Option<f64>,
    /// Requests leave at the multiples of this on the wall clock
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration)]
    tick: Duration,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Options { peers, workers, rate, tick, seconds } = Options::parse();
    let (began, latencies) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let (mut nodes, mut readers) = (Vec::new(), JoinSet::new());
    for peer in &peers {
        let socket = TcpStream::connect(peer).await.with_context(|| format!("can't reach {peer}"))?;
        socket.set_nodelay(true)?;
        let (reader, writer) = socket.into_split();
        readers.spawn(time_replies(BufReader::new(reader), began, latencies.clone()));
        nodes.push((writer, Vec::new()));
    }

    let (zipf, mut rng) = (Zipf::new(KEYS, 0.99)?, rand::rng());
    let phase = Duration::from_nanos((std::time::UNIX_EPOCH.elapsed()?.as_nanos() % tick.as_nanos()) as u64);
    let mut ticks = interval_at(tokio::time::Instant::now() + tick - phase, tick);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (loaded, mut sent) = (Instant::now(), 0);
    while loaded.elapsed().as_secs() < seconds {
        ticks.tick().await;
        readers.try_join_next().transpose()?.transpose()?;
        let offered = rate.map_or(usize::MAX, |rate| (rate * loaded.elapsed().as_secs_f64()) as usize);
        let (end, tag) = (offered.min(latencies.lock().len() + workers), began.elapsed().as_micros());
        for number in std::mem::replace(&mut sent, end)..end {
            let key = format!("k{}", zipf.sample(&mut rng) as u64);
            let member = if rng.random_bool(LEADER_SHARE) { 0 } else { rng.random_range(0..REPLICAS) };
            let (_, unsent) = &mut nodes[(crc32fast::hash(key.as_bytes()) as usize + member) % peers.len()];
            match rng.random() {
                true => write!(unsent, "TAGGED {tag} GET {key}\r\n")?,
                false => write!(unsent, "TAGGED {tag} SET {key} {number:032x}\r\n")?,
            }
        }
        for (writer, unsent) in &mut nodes {
            writer.write_all(unsent).await?;
            unsent.clear();
        }
    }
    report(&mut latencies.lock(), loaded.elapsed())
}

async fn time_replies(
    mut reader: BufReader<OwnedReadHalf>,
    began: Instant,
    latencies: Arc<Mutex<Vec<Duration>>>,
) -> anyhow::Result<()> {
    let mut line = String::new();
    loop {
        line.clear();
        ensure!(reader.read_line(&mut line).await? > 0, "a node hung up");
        ensure!(!line.starts_with('-'), "a node answered {}", line.trim_end());
        // No reply to these requests is an integer, and no value begins with a colon.
        if let Some(tag) = line.strip_prefix(':') {
            latencies.lock().push(began.elapsed() - Duration::from_micros(tag.trim_end().parse()?));
        }
    }
}

fn report(latencies: &mut [Duration], took: Duration) -> anyhow::Result<()> {
    ensure!(!latencies.is_empty(), "no request was answered");
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "{:.0} op/s; mean {:.1?}, median {:.1?}, 99th percentile {:.1?}; {:.2}% over {TIMEOUT:?}",
        count as f64 / took.as_secs_f64(),
        latencies.iter().sum::<Duration>() / count as u32,
        latencies[count / 2],
        latencies[count * 99 / 100],
        100.0 * (count - latencies.partition_point(|&latency| latency <= TIMEOUT)) as f64 / count as f64,
    );
    Ok(())
}
