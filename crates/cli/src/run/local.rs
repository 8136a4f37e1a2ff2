//! A run on this machine: a fleet of one, which lives as long as the command.

use std::time::{Duration, SystemTime};

use agent::{Local, Reservation};
use anyhow::Result;
use controller::{Charter, Venue};
use dossier::{Dossier, Facts, RunResult};
use fleet::{RunId, Store};
use monitor::Brief;
use plan::Plan;
use tokio::time::timeout;
use tracing::warn;

use super::Runner;
use super::watch::{Ending, Interrupts, watch};

const RECOLLECTION_LIMIT: Duration = Duration::from_secs(5);

pub async fn run(plan: Plan, id: &RunId, runner: &Runner, dossier: &Dossier) -> Result<RunResult> {
    let mut interrupts = Interrupts::catch()?;
    let mut facts = Facts::new(id.to_string(), plan.clone(), SystemTime::now(), 1);
    let mut local = Local::start(&std::env::current_exe()?, dossier.folder()).await?;
    let access = local.access.clone();
    let run_to_end = async {
        let (store, reservation) = (access.run(id)?, Reservation::wait(&access, id, 1, |_| ()).await?);
        let charter =
            controller::commission(plan.clone(), Venue::Local, runner.fail_fast, &store, &reservation.agents)
                .await?;
        // So that even a run that is killed outright leaves a folder that can be checked.
        dossier.save_facts(&facts)?;
        let ending = watch(&store, &plan, Some(&mut interrupts), runner.metrics.as_ref()).await;
        if let Ok(Ending::Broken(_)) = ending {
            recollect(id, &charter, &store, dossier).await;
        }
        anyhow::Ok(ending.unwrap_or_else(|error| Ending::Broken(error.to_string())))
    };
    let ending = tokio::select! {
        ending = run_to_end => ending,
        death = local.died() => Ok(Ending::Broken(format!("{death:#}"))),
    };
    local.stop().await?;
    std::fs::remove_dir_all(dossier.folder().join(controller::WORK)).ok();

    match ending? {
        Ending::Done => dossier.result(),
        Ending::Broken(why) => {
            facts = dossier.facts().unwrap_or(facts);
            facts.problems.push(why);
            salvage(&facts, dossier)
        }
    }
}

/// Saves what the controllers had agreed. Without it the verdict is the same, but reads as if nothing had begun.
pub async fn recollect(id: &RunId, charter: &Charter, store: &Store, dossier: &Dossier) {
    let save = async {
        dossier.save_facts(&timeout(RECOLLECTION_LIMIT, controller::last_known(id, charter, store)).await??)
    };
    if let Err(error) = save.await {
        warn!("can't tell how far the run had come: {error:#}");
    }
}

/// With no controller left to do it, says what the folder holds, which is never a pass.
pub fn salvage(facts: &Facts, dossier: &Dossier) -> Result<RunResult> {
    std::fs::remove_dir_all(dossier.evidence()).ok();
    let brief = Brief::of(&facts.plan);
    let filed = || {
        dossier.save_facts(facts)?;
        let (result, findings) = dossier.review(facts, &brief, Some(&dossier.evidence()))?;
        dossier.save_result(&result, &findings).map(|()| result)
    };
    // A full disk may be what broke the run, and the verdict can still be told.
    filed().or_else(|error| {
        let mut facts = facts.clone();
        facts.problems.push(format!("the result could not be saved: {error:#}"));
        Ok(dossier.review(&facts, &brief, None)?.0)
    })
}
