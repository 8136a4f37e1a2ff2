//! Starts the gdb that `--gdb` attaches to a stopped replay.

use std::ffi::OsString;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use sim_debugger::GdbSetup;
use tempfile::TempDir;
use tokio::process::Command;
use verdict::RunDir;

use crate::exit::usage;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Gdb {
    /// Holds the socket, so that no other user can read the store's memory.
    folder: TempDir,
    simulation: PathBuf,
    arguments: Vec<OsString>,
}

/// With this, gdb finds a library that a guest had under `/files` among the run's copies.
pub fn library_setting(simulation: &std::path::Path) -> String {
    format!("set solib-search-path {}", simulation.display())
}

impl Gdb {
    pub fn new(run_dir: &RunDir, arguments: Vec<OsString>) -> Result<Gdb> {
        let folder = tempfile::Builder::new()
            .prefix("faultline-gdb-")
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir()?;
        Ok(Gdb {
            folder,
            simulation: std::path::absolute(run_dir.folder().join(simulated_run::FOLDER))?,
            arguments,
        })
    }

    pub fn setup(&self) -> GdbSetup {
        GdbSetup { socket: self.folder.path().join("socket"), shipped: self.simulation.join("files") }
    }

    pub async fn await_stop(&self) {
        while !self.setup().socket.exists() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the user has left gdb.
    pub async fn run(&self) -> Result<()> {
        let (mut gdb, socket) = (Command::new("gdb"), self.setup().socket);
        // The code in memory has the simulator's breakpoints, and the files' has none.
        for setting in ["set sysroot /", "set trust-readonly-sections on", &library_setting(&self.simulation)]
        {
            gdb.args(["-iex", setting]);
        }
        let ended = gdb
            .args(["-q", "-ex", &format!("target remote {}", socket.display())])
            .args(&self.arguments)
            .status()
            .await;
        // The replay still waits if gdb has never connected.
        tokio::net::UnixStream::connect(&socket).await.ok();
        ended
            .map(drop)
            .map_err(|error| usage(format!("can't start gdb ({error}); install it, or use --save-cores")))
    }
}
