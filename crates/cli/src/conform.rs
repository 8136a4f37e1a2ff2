//! `faultline conform`: finds common bugs in an adapter, before they are blamed on the store.

use std::path::PathBuf;
use std::process::ExitCode;

use adapters::conformance::{Check, LocalStore, Outcome};
use anstyle::AnsiColor;
use plan::{Overrides, Plan};
use verdict::Verdict;

use crate::exit::usage;
use crate::flags;
use crate::output::{Output, say};

#[derive(clap::Args)]
pub struct Arguments {
    /// The plan whose adapter to check. Its store is started, with no faults.
    plan: PathBuf,

    /// Set one of the plan's variables. May be repeated.
    #[arg(long = "var", value_name = "NAME=VALUE", value_parser = flags::variable)]
    vars: Vec<(String, String)>,
}

/// Exits as a verdict would: 1 if a rule is broken, or else 3 if one could not be checked.
pub fn run(Arguments { plan, vars }: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let mut plan = Plan::load(&plan, &Overrides { vars, ..Overrides::default() }).map_err(usage)?;
    sandbox::gain_privilege().and_then(|()| sandbox::deny_unconfined_vsock(true)).map_err(usage)?;
    image::pull(&mut plan.store).map_err(usage)?;
    let store = LocalStore::create(&plan, &std::env::current_exe()?)
        .map_err(|error| usage(format!("can't make the store's nodes: {error:#}; see `faultline doctor`")))?;
    say!(
        "starting the store, and waiting up to {:?} for the adapter to find it ready",
        plan.store.ready.start
    );
    let analysis = store.check().map_err(usage)?;

    let verdicts = analysis.iter().map(|finding| match finding.outcome {
        Outcome::Kept => Verdict::Pass,
        Outcome::Broken(_) => Verdict::Violation,
        Outcome::Unchecked(_) => Verdict::Unknown,
    });
    let verdict = verdicts.min().unwrap_or(Verdict::Unknown);
    let result = serde_json::json!({"conforms": verdict == Verdict::Pass, "findings": analysis});
    let conclusion = match verdict {
        Verdict::Pass => "The adapter kept every rule. Next, test the store with `faultline run`.",
        Verdict::Violation => "Fix the adapter before you test the store.",
        _ => "No rule was broken. Check by hand the rules that are marked unchecked.",
    };
    output
        .print(&result, || format!("{}\n{conclusion}\n", analysis.iter().map(render).collect::<String>()))?;
    Ok(ExitCode::from(verdict.exit_code()))
}

fn render(finding: &Check) -> String {
    let (word, color, why) = match &finding.outcome {
        Outcome::Kept => ("ok", AnsiColor::Green, None),
        Outcome::Broken(why) => ("BROKEN", AnsiColor::Red, Some(why)),
        Outcome::Unchecked(why) => ("unchecked", AnsiColor::Yellow, Some(why)),
    };
    let color = color.on_default().bold();
    let why = why.map(|why| textwrap::indent(&(textwrap::fill(why, 66) + "\n"), &" ".repeat(13)));
    format!("  {color}{word:<11}{color:#}{}\n{}", finding.rule, why.unwrap_or_default())
}
