//! Drivers' crashes that have yet to reach the coordination store.
//!
//! A crash rules out a pass, and only the driver's agent knows of it. So the agent saves it in the run's folder before it
//! commits it, and commits what is saved each time before it joins the fleet.

use std::fs;
use std::path::Path;

use anyhow::Result;
use coordination::{Claim, Coordinator, Role, RoleName};
use tracing::warn;

use super::{Config, blocking, folder};
use crate::archive::{read_limited, replace};

/// Has a file for each crash, named after its driver. The folder is hidden, so it is not archived.
const FOLDER: &str = ".crashes";
/// A role can write in its run's folder too, and one crash decides the verdict.
const MAX_CRASHES: usize = 16;
const MAX_CRASH_BYTES: u64 = 1024;

/// `store` is the run's part, and `how` the way in which the driver ended.
pub async fn save_and_commit(store: &Coordinator, run: &Path, driver: &RoleName, how: &str) -> Result<()> {
    let (crashes, name, text) = (run.join(FOLDER), driver.to_string(), how.to_owned());
    if let Err(error) = blocking(move || replace(&crashes, &name, text.as_bytes())).await {
        warn!("can't save {driver}'s crash: {error:#}");
    }
    commit(store, run, driver, how).await
}

/// Commits the saved crashes of every run that has not ended. Fails only if the coordination store is unavailable.
pub async fn commit_saved(config: &Config) -> Result<()> {
    let folders = config.folders.clone();
    let saved = blocking(move || {
        let runs = folder::runs_in(&folders.root().join(folder::RUNS)).unwrap_or_default().into_iter();
        Ok(Vec::from_iter(runs.map(|(team, run)| (saved_in(&folders.run(&team, &run)), team, run))))
    });
    for (crashes, team, run) in saved.await?.into_iter().filter(|(crashes, ..)| !crashes.is_empty()) {
        let commit_all = async {
            let store = &config.access.store;
            if store.value(&Claim::key(&run)).await?.is_some_and(|claim| claim.team == team) {
                for (driver, how) in crashes {
                    commit(&store.of_run(&team, &run), &config.folders.run(&team, &run), &driver, &how)
                        .await?;
                }
            }
            anyhow::Ok(())
        };
        match commit_all.await {
            Err(error) if super::is_outage(&error) => return Err(error),
            Err(error) => warn!("can't commit the crash of a driver of run {run}: {error:#}"),
            Ok(()) => {}
        }
    }
    Ok(())
}

async fn commit(store: &Coordinator, run: &Path, driver: &RoleName, how: &str) -> Result<()> {
    store.put(&Role::CRASHES.key(driver), &how.to_owned()).await?;
    let file = run.join(FOLDER).join(driver.as_str());
    // A crash that stays is only committed again.
    blocking(move || Ok(fs::remove_file(file)?)).await.ok();
    Ok(())
}

fn saved_in(run: &Path) -> Vec<(RoleName, String)> {
    let crashes = run.join(FOLDER);
    let describe = |driver: RoleName| {
        let how = read_limited(&crashes.join(driver.as_str()), MAX_CRASH_BYTES).unwrap_or_default();
        (driver, String::from_utf8_lossy(&how).into_owned())
    };
    folder::names_in(&crashes).unwrap_or_default().into_iter().take(MAX_CRASHES).map(describe).collect()
}
