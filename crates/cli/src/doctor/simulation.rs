//! Whether a plan's store can be simulated, and where its replays can't be exact.
//!
//! Which calls a program makes can't be read from its code, so the store is run: first with no faults, and then with the
//! plan's, since recoveries and operator actions make other calls. The second run is replayed.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use controller::{Mode, OnFailure};
use plan::{Engine, Plan, Topology};
use serde::Serialize;
use simulated_run::{Inputs, Pinned, first_difference};
use verdict::{RunDir, RunResult, SimulationFacts};

use crate::exit::usage;
use crate::output::say;
use crate::run::Interrupts;
use crate::run::simulated::run_quietly;
use crate::version::BUILD;

/// In operations a second.
const MAX_RATE: u32 = 100;
const LOAD_WITHOUT_FAULTS: Duration = Duration::from_secs(5);
/// The run with faults is cancelled then, since a shorter load might not fit the plan's scripts.
const TIME_WITH_FAULTS: Duration = Duration::from_secs(30);

#[derive(Default, Serialize)]
pub struct Simulability {
    can_simulate: bool,
    /// Why not, with the call that is missing if that is the cause.
    problem: Option<String>,
    /// Whether the replay of a run with faults was identical. Null if none was made.
    replayed_identically: Option<bool>,
    /// What may make a replay differ, here or on another machine.
    replay_limits: Vec<String>,
}

impl Simulability {
    fn refused(why: impl ToString) -> Simulability {
        Simulability { problem: Some(why.to_string()), ..Simulability::default() }
    }

    pub fn render(&self) -> String {
        let upshot = match (&self.problem, self.replayed_identically) {
            (Some(why), _) => format!("The plan can't be simulated: {why}"),
            (None, Some(true)) => {
                "The plan can be simulated, and a run with its faults replayed identically.".into()
            }
            (None, _) => "The plan can be simulated, but its replays are not exact.".into(),
        };
        let limits = self.replay_limits.iter().map(|limit| textwrap::indent(limit.trim_end(), "  "));
        std::iter::once(upshot).chain(limits).map(|text| text + "\n").collect()
    }
}

pub async fn examine(plan: &Plan) -> Result<Simulability> {
    let mut interrupts = Interrupts::catch(Mode::Local, None)?;
    // A signal would otherwise only cancel one trial, which would then differ from its replay.
    tokio::select! {
        biased;
        () = interrupts.next_signal() => Err(usage("interrupted before the plan had been tried")),
        tried = try_out(plan) => tried,
    }
}

async fn try_out(plan: &Plan) -> Result<Simulability> {
    let mut plan = match plan.on_engine(Engine::Simulated) {
        Ok(plan) => plan,
        Err(refusal) => return Ok(Simulability::refused(refusal)),
    };
    if let Err(missing) = simulated_run::installed_programs() {
        return Ok(Simulability::refused(missing));
    }
    plan.workload.rate = if plan.workload.rate == 0 { MAX_RATE } else { plan.workload.rate.min(MAX_RATE) };
    let mut calm = plan.without_faults();
    calm.workload.duration = LOAD_WITHOUT_FAULTS;
    let inputs = |plan, cancelled_at| Inputs { cancelled_at, ..Inputs::new(BUILD, plan, OnFailure::Stop) };
    let (calm, faulty) = (inputs(calm, None), inputs(plan.clone(), Some(TIME_WITH_FAULTS)));
    let scratch = tempfile::Builder::new().prefix("faultline-doctor-").tempdir()?;
    let pinned = calm.clone().pin(&RunDir::at(scratch.path().join("files")))?;
    let trial = async |name: &str, inputs: &Inputs| {
        say!("simulating {name}");
        Trial::make(&pinned, inputs.clone(), &scratch.path().join(name)).await
    };

    let control = trial("the store with no faults", &calm).await?;
    if let Some(why) = control.simulation.failure.clone().or_else(|| control.lack_of_service()) {
        return Ok(Simulability::refused(why));
    }
    let run = trial("the plan's faults", &faulty).await?;
    if let Some(why) = &run.simulation.failure {
        return Ok(Simulability::refused(why));
    }
    let replay = trial("a replay", &faulty).await?;
    let difference = first_difference((&run.folder, &run.result), (&replay.folder, &replay.result))?;

    let mut replay_limits = Vec::from_iter(difference.as_ref().map(ToString::to_string));
    if run.simulation.may_not_replay {
        replay_limits.push(
            "A program generates code, as the JVM does, and this processor can't trap cpuid there. So a replay on another core may \
             differ."
                .into(),
        );
    }
    let unshipped = Vec::from_iter(unshipped_programs(&plan)?);
    replay_limits.push(match unshipped.is_empty() {
        true => "A replay on another machine needs the same system libraries and commands, if the store uses any.".into(),
        false => format!(
            "The plan does not ship {}. So a replay needs the same system files, and may differ after an upgrade.",
            unshipped.join(" or ")
        ),
    });
    Ok(Simulability {
        can_simulate: true,
        problem: None,
        replayed_identically: Some(difference.is_none()),
        replay_limits,
    })
}

struct Trial {
    folder: RunDir,
    result: RunResult,
    simulation: SimulationFacts,
}

impl Trial {
    async fn make(pinned: &Pinned, inputs: Inputs, folder: &Path) -> Result<Trial> {
        let folder = RunDir::at(folder);
        let result = run_quietly(pinned, inputs, &folder).await?;
        let died =
            || SimulationFacts { failure: Some(result.run_verdict.headline().into()), ..Default::default() };
        Ok(Trial { simulation: folder.facts()?.simulation.unwrap_or_else(died), folder, result })
    }

    /// A violation or a shortfall does not count, since a store that shows either has run.
    fn lack_of_service(&self) -> Option<String> {
        (!self.result.leads.is_empty() || self.result.load.ok == 0).then(|| {
            format!(
                "the store fails in a simulation with no faults: {}. If it passes on the real engine, it may need a file that is \
                 not emulated{}; `faultline run --engine simulated` keeps its logs",
                self.result.run_verdict.reasons().first().map_or("no operation succeeded", |reason| &reason.why),
                self.simulation.name_untried_files().map(|files| format!(" (it looked for {files})")).unwrap_or_default()
            )
        })
    }
}

/// Of the programs that start the nodes and the adapter, those of which a run's folder gets no copy.
fn unshipped_programs(plan: &Plan) -> Result<BTreeSet<String>> {
    let (topology, shipped, mut programs) =
        (Topology::founding(&plan.store), plan.store.shipped(), BTreeSet::new());
    for node in plan.store.provisioned() {
        programs.extend(
            plan.renderer(node, &topology, sandbox::node_address).launch()?.command.into_iter().next(),
        );
    }
    if let plan::Adapter::Program { command, .. } = &plan.store.adapter {
        programs.extend(command.first().cloned());
    }
    programs
        .retain(|program| !shipped.contains_key(program) && !Path::new(program).starts_with(sandbox::FILES));
    Ok(programs)
}
