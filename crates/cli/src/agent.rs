//! `faultline agent`: lends this machine to a fleet.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// Serve only the run of the process that started us.
    #[arg(long, hide = true)]
    local: bool,
}

pub fn run(_: Arguments) -> anyhow::Result<ExitCode> {
    sandbox::gain_privilege()?;
    // One thread, since a thousand idle agents may share a machine and all that is slow blocks elsewhere.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(agent::Local::serve())?;
    Ok(ExitCode::SUCCESS)
}
