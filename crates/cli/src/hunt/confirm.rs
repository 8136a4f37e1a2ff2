//! `--confirm`: whether a new build still has the failure of a shrunk plan.
//!
//! A simulated plan fails every time only with the build that it was shrunk with. Any change, even a log line, gives its seed
//! another order of events, so one pass proves nothing. Its variations are the runs nearest to the old failure that differ as a
//! changed build's would, and `shrink` has counted how many of them failed.

use std::process::ExitCode;

use anyhow::Result;
use hunt::{Confirmation, FailureRate, Fix};
use plan::{Engine, Overrides, Plan};

use crate::exit::{self, usage};
use crate::flags::PlanFlags;
use crate::output::Output;
use crate::shrink::plan_file::Heading;

/// Simulated runs are cheap enough to tell a fix from a change of timing, which may leave a failure this many times as rare.
const SIMULATED_FALL: u32 = 4;
/// What `git bisect run` takes for a commit that can't be tested.
const SKIP: u8 = 125;

/// What a fix has to show, with this `confidence`.
pub fn fix(flags: &PlanFlags, confidence: f64, ends_at_recurrence: bool) -> Result<Fix> {
    let refusal = |why: &str| usage(format!("{} {why}", flags.file.display()));
    let Some(Heading { signatures, reproduced, tries, fresh }) =
        Heading::of(&std::fs::read_to_string(&flags.file)?)
    else {
        return Err(refusal(
            "does not say how often it failed; give --confirm a plan from `faultline shrink`",
        ));
    };
    let as_shrunk = Plan::load(&flags.file, &Overrides { seed: None, engine: None, ..flags.overrides() })
        .map_err(usage)?;
    if let Some(engine) = flags.overrides().engine.filter(|engine| *engine != as_shrunk.engine) {
        let why = format!(
            "has its rate from the {} engine; shrink its run with --engine {engine}",
            as_shrunk.engine
        );
        return Err(refusal(&why));
    }
    let for_a_better_rate = match as_shrunk.engine {
        Engine::Real => "shrink its run again, with more time".to_owned(),
        Engine::Simulated => format!(
            "run `faultline shrink RUN --measure --out {}`, where RUN is a failed run of it, such as the one that `shrink` kept",
            flags.file.display()
        ),
    };
    if !fresh {
        return Err(refusal(&format!("has no failure rate from fresh runs; {for_a_better_rate}")));
    }
    let before = FailureRate { failed: reproduced as u64, tries: tries as u64 };
    let fall = if as_shrunk.engine.is_real() { 1 } else { SIMULATED_FALL };
    let too_rare = || {
        refusal(&format!("failed too seldom for that confidence; lower --confirm, or {for_a_better_rate}"))
    };
    let runs = before.passes_for_a_fall(fall, confidence).ok_or_else(too_rare)?;
    let varies = as_shrunk.variation.filter(|_| as_shrunk.engine.is_simulated()).map(|_| as_shrunk.seed);
    Ok(Fix { signatures, before, runs, fall, varies, ends_at_recurrence })
}

/// Good only for a confirmed fix, and bad only for the plan's own failure. Any other failure is no answer.
pub fn code_for_bisect(confirmation: Option<&Confirmation>) -> ExitCode {
    ExitCode::from(match confirmation {
        Some(Confirmation { recurred: 1.., .. }) => 1,
        Some(Confirmation { confirmed: true, .. }) => 0,
        _ => SKIP,
    })
}

/// Prints the `error`. Its own exit code would call the commit bad.
pub fn skip_after(error: &anyhow::Error, output: Output) -> ExitCode {
    let _own_code = exit::after(error, output);
    ExitCode::from(SKIP)
}
