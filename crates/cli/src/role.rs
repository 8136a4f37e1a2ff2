//! The roles of a run, each a process that an agent starts.

use std::process::ExitCode;

use coordination::{Machine, RoleContext, RoleKind};
use tokio::runtime::Builder;

use crate::version::BUILD;

/// The arguments only label the process in `ps`. A role reads its assignment from standard input.
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    run: String,
    #[arg(long)]
    name: String,
}

pub fn run(kind: RoleKind) -> anyhow::Result<ExitCode> {
    // Runs scale by processes, so none needs a thread for each core.
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(2);
    match kind {
        RoleKind::Controller => run_role(threads, controller::serve),
        RoleKind::Checker => {
            // Batches of operations are large and aligned, and would leave the heap half empty between the keys' small allocations.
            sandbox::map_large_allocations(128 << 10);
            sandbox::share_one_heap();
            run_role(threads, live_check::serve)
        }
        RoleKind::Nemesis => run_role(threads, nemesis::serve),
        RoleKind::Recorder => run_role(Builder::new_current_thread(), recorder::serve),
        RoleKind::Driver => run_role(Builder::new_current_thread(), driver::serve),
        RoleKind::Clock => run_role(Builder::new_current_thread(), clock_sync::serve),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn run_role<F>(runtime: Builder, serve: impl FnOnce(RoleContext) -> F) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>>,
{
    RoleContext::run(runtime, async |context: RoleContext| {
        if let Some(machine) = context.access.store.value(&Machine::ALL.key(&context.machine)).await? {
            require_build(&machine.build)?;
        }
        serve(context).await
    })
}

/// An agent whose program has been replaced on disk starts roles of the new build, while it reports the old one.
pub fn require_build(of_agent: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        of_agent == BUILD,
        "the program on this machine is build {BUILD}, and its agent is build {of_agent}: restart the agent"
    );
    Ok(())
}
