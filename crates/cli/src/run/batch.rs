//! `--seeds` and `--each`: several runs of one plan, one after another.

use std::num::NonZeroU16;
use std::path::Path;
use std::pin::pin;

use anyhow::Result;
use controller::{Mode, OnFailure};
use coordination::RunId;
use futures::FutureExt;
use plan::{Overrides, Plan, Variant};
use report::summary::{Batch, Member};
use tracing::warn;
use verdict::{RunDir, Verdict};

use super::interrupts::Interrupts;
use super::runner::Runner;
use crate::exit::usage;
use crate::flags::variable;
use crate::folder::{self, publish};
use crate::nights::PlaceInBatch;
use crate::output::{Output, say};
use crate::summary;

#[derive(clap::Args)]
#[command(next_help_heading = "Several runs, of which the worst verdict decides the exit code")]
pub struct Sweep {
    /// Run this many seeds, counting up from the first.
    // This and `each` make a batch, which tries more faults or settings under one exit code; no gain was measured. Off
    // because each run takes the plan's whole time. Turn them on for a CI job over several seeds or builds. See
    // journal/ci-outputs.md.
    #[arg(long, value_name = "N")]
    seeds: Option<NonZeroU16>,

    /// Run once for each value that is given for a variable. Repeat it for each value.
    #[arg(long, value_name = "NAME=VALUE", value_parser = variable)]
    each: Vec<(String, String)>,
}

impl Sweep {
    /// The batch's plans, or `None` if one plain run was asked for. All are validated before the first run
    /// begins.
    pub fn variants(&self, file: &Path, overrides: &Overrides) -> Result<Option<Vec<Variant>>> {
        let asked = self.seeds.is_some() || !self.each.is_empty();
        let seeds = self.seeds.map_or(1, NonZeroU16::get);
        asked.then(|| Plan::load_variants(file, overrides, seeds, &self.each)).transpose().map_err(usage)
    }
}

pub async fn run(variants: Vec<Variant>, runner: &Runner, folder: &Path, output: Output) -> Result<Batch> {
    let mut runs = Vec::new();
    let ended = run_all(&variants, runner, folder, &mut runs).await;
    let left_out = variants[runs.len()..].iter().map(|variant| variant.name.clone()).collect();
    let batch = Batch::new(runs, left_out);
    if let Err(error) =
        batch.save(&variants[0].plan.name, folder).and_then(|()| report::html::write_index(folder))
    {
        warn!("{error:#}");
    }
    match ended {
        // An error must not hide the verdicts before it. The runs that it prevented count as invalid.
        Err(error) if !batch.runs().is_empty() => say!("error: {error:#}"),
        ended => ended?,
    }
    output.print(&batch, || render(&batch, folder))?;
    Ok(batch)
}

/// Ends early on an interrupt, on an error, or with `--fail-fast` on the first run that does not pass.
async fn run_all(variants: &[Variant], runner: &Runner, folder: &Path, runs: &mut Vec<Member>) -> Result<()> {
    let mode = if runner.fleet.is_some() { Mode::Fleet } else { Mode::Local };
    let mut interrupts = Interrupts::catch(mode, None)?;
    note_not_run(folder, variants);
    let batch_id = RunId::random();
    for variant in variants {
        let runs_to_follow = variants.len() - runs.len() - 1;
        runner.options.batch.set(Some(PlaceInBatch { id: batch_id.clone(), runs_to_follow }));
        say!("[{} of {}] {}", runs.len() + 1, variants.len(), variant.name);
        let run_dir = RunDir::at(folder.join(&variant.folder));
        let id = RunId::random();
        let mut run = pin!(runner.run(variant.plan.clone(), &id, &run_dir));
        let result = tokio::select! {
            result = &mut run => result,
            // The run misses a signal that came before it began to listen.
            () = interrupts.next() => {
                runner.options.cancel.cancel();
                run.await
            }
        }?;
        publish(&result, run_dir.folder());
        note_not_run(folder, &variants[runs.len() + 1..]);
        runner.options.metrics.iter().for_each(|metrics| metrics.add_finished(&result));
        say!("{}\n", result.run_verdict.headline());

        let enough =
            runner.options.on_failure == OnFailure::Stop && result.verdict_of_new_failures() != Verdict::Pass;
        runs.push(Member { variant: variant.name.clone(), folder: run_dir.folder().to_owned(), result });
        if enough || runner.options.cancel.is_cancelled() || interrupts.next().now_or_never().is_some() {
            break;
        }
    }
    Ok(())
}

fn note_not_run(folder: &Path, variants: &[Variant]) {
    folder::note_not_run(folder, &Vec::from_iter(variants.iter().map(|variant| variant.folder.as_str())));
}

fn render(batch: &Batch, folder: &Path) -> String {
    let color = summary::color(batch.verdict());
    let mut text = format!("{color}{}{color:#}\n", batch.verdict().to_string().to_uppercase());
    for Member { variant, result, .. } in batch.runs() {
        let (verdict, reason) = (result.run_verdict.verdict(), result.run_verdict.reasons().first());
        let why = reason.map(|reason| format!(": {}", reason.why)).unwrap_or_default();
        text += &(summary::row(&verdict.to_string(), &format!("{variant}, seed {}{why}", result.run.seed))
            + "\n");
        let hidden = result.hidden_reason();
        text.extend(
            hidden.map(|(verdict, why)| summary::row("", &format!("otherwise {verdict}: {why}")) + "\n"),
        );
    }
    for variant in batch.left_out() {
        text += &(summary::row("not run", variant) + "\n");
    }
    text.extend(summary::left_out_row(batch.kinds_left_out()).map(|row| row + "\n"));
    text + &summary::row("folder", &folder.display().to_string()) + "\n"
}
