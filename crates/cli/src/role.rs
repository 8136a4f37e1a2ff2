//! The roles of a run, each a process that an agent starts.

use std::process::ExitCode;

use fleet::{Kind, Seat};
use tokio::runtime::Builder;

/// Only for whoever lists the processes. A role reads its assignment from standard input.
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    run: String,
    #[arg(long)]
    name: String,
}

pub fn run(kind: Kind) -> anyhow::Result<ExitCode> {
    // Runs scale by processes, so none needs a thread for each core.
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(2);
    match kind {
        Kind::Controller => Seat::run(threads, controller::serve),
        Kind::Checker => Seat::run(threads, monitor::serve),
        Kind::Nemesis => Seat::run(threads, nemesis::serve),
        Kind::Recorder => Seat::run(Builder::new_current_thread(), recorder::serve),
        Kind::Driver => Seat::run(Builder::new_current_thread(), driver::serve),
        Kind::Clock => Seat::run(Builder::new_current_thread(), timekeeper::serve),
    }?;
    Ok(ExitCode::SUCCESS)
}
