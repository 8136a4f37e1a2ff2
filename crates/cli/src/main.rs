//! The `faultline` command: arguments, progress and exit codes. One module for each subcommand.

use clap::Parser;

/// Runs a replicated store under faults, and proves whether it kept its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {}

fn main() {
    Arguments::parse();
}
