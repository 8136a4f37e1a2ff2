//! Serves the built-in adapters on its standard streams, as a guest of a simulated run.
//!
//! It is no subcommand of `faultline`, since a simulation decodes all of a program's code before it runs any.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::prelude::*;

fn main() -> anyhow::Result<()> {
    let log = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_ansi(false).without_time();
    tracing_subscriber::registry()
        .with(log.with_filter(LevelFilter::WARN))
        .with(adapters::broken_frame_layer())
        .init();
    // `Stdout` would split each write at its last newline.
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    adapters::remote::serve(io::stdin().as_fd().try_clone_to_owned()?, output)
}
