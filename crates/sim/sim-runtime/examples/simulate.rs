//! Runs one command on a simulated node, to see whether it can be simulated or which call it lacks:
//!
//! ```sh
//! cargo build -p sim-runtime --bins --examples
//! target/debug/examples/simulate --calls -- python3 -c 'import time; time.sleep(3600)'
//! ```

use std::error::Error;
use std::io::Write;
use std::net::Ipv4Addr;
use std::time::Duration;

use clap::Parser;
use fault_protocol::Party;
use sim_supervisor::*;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Stops after so many virtual seconds.
    #[arg(long, default_value_t = 86_400)]
    seconds: u64,
    /// Prints every call.
    #[arg(long)]
    calls: bool,
    /// A real file or folder to show at `/files`.
    #[arg(long)]
    files: Option<String>,
    #[arg(required = true)]
    command: Vec<String>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    pin_to_current_core()?;
    let launcher = Launcher::new(std::env::current_exe()?.with_file_name("..").join(PROGRAM));
    let mut simulation =
        Simulation::start(launcher, &Config { lists_calls: options.calls, ..Config::new(options.seed) })?;
    let mut node = NodeSpec::new("n1", Ipv4Addr::new(198, 18, 0, 1), Party::Clients);
    node.mounts.extend(options.files.map(|host_path| Mount { guest_path: "/files".to_owned(), host_path }));
    let node = simulation.add_node(node)?;
    let guest = simulation.spawn(GuestSpec::new(node, Role::Client, &options.command))?;
    simulation.close_stdin(guest);

    let (limit, mut has_exited) = (Duration::from_secs(options.seconds), false);
    while !has_exited && simulation.now() < limit {
        let events = simulation.run_until(limit);
        simulation.take_calls().iter().for_each(|call| eprintln!("{call}"));
        for Timed { time, event } in events.map_err(|failure| failure.to_string())? {
            has_exited |= matches!(event, Event::Exited { .. });
            match event {
                Event::Output { bytes, .. } => std::io::stdout().write_all(&bytes)?,
                other => eprintln!("{time:?}: {other:?}"),
            }
        }
    }
    eprintln!("trace {:016x}, {:?}", simulation.trace(), simulation.counters());
    Ok(simulation.finish()?)
}
