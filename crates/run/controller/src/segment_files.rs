//! Copies the folders of a run's earlier segments between its controllers' machines.
//!
//! The leader that ends a segment has the only whole folder. Every controller fetches it in the background, and the one that
//! ends the run must have it. `result.json` is copied last, so a folder that has the right one has the rest.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use agent::{Agent, Layout, RelativePath};
use anyhow::{Context, Result, anyhow, ensure};
use coordination::RoleContext;
use tokio::time::sleep;
use tracing::warn;
use verdict::segments::EarlierSegment;
use verdict::{RESULT_FILE, RunDir, RunResult};

use crate::RunSpec;
use crate::run::Run;
use crate::world::blocking;

const RETRY_PAUSE: Duration = Duration::from_secs(30);

impl Run {
    /// The result of each earlier segment, or `None` if no machine that answers has its folder.
    pub(crate) async fn earlier_results(&self) -> Vec<Option<RunResult>> {
        let download =
            |agent, path, to: PathBuf| async move { self.world.download(&agent, &path, &to).await };
        let mut results = Vec::new();
        for (number, segment) in (1..).zip(&self.run_spec.past.segments) {
            let fetched = fetch(&self.context, number, segment, download).await;
            let result = fetched.and_then(|()| blocking(|| self.run_dir.segment(number).result()));
            results.push(result.inspect_err(|error| warn!("{error:#}")).ok());
        }
        results
    }
}

/// Returns once this controller's machine has every earlier segment.
pub(crate) async fn keep_copy(context: &RoleContext) {
    keep_copy_by(context, |agent, path, to| async move { agent.download(&path, &to).await }).await
}

pub(crate) async fn keep_copy_by<F>(
    context: &RoleContext,
    download: impl Fn(Agent, RelativePath, PathBuf) -> F + Copy,
) where
    F: Future<Output = Result<()>>,
{
    let Ok(Some(run_spec)) = RunSpec::load(&context.store).await else { return };
    for (number, segment) in (1..).zip(&run_spec.past.segments) {
        while let Err(error) = fetch(context, number, segment, download).await {
            warn!("{error:#}");
            sleep(RETRY_PAUSE).await;
        }
    }
}

pub(crate) fn digest(file: &Path) -> Result<String> {
    let bytes = fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
    Ok(blake3::hash(&bytes).to_string())
}

async fn fetch<F>(
    context: &RoleContext,
    number: usize,
    segment: &EarlierSegment,
    download: impl Fn(Agent, RelativePath, PathBuf) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    let (top, own) = (&context.run_folder, RunDir::at(&context.run_folder).segment(number));
    let folder: RelativePath = format!("{}/{number}", history::segments::FOLDER).parse()?;
    let result = folder.join(&RESULT_FILE.parse()?);
    let is_right = |file: &Path| blocking(|| digest(file)).is_ok_and(|digest| digest == segment.digest);
    // Two fetches on one machine would remove each other's files.
    let lock = fs::File::open(own.folder()).with_context(|| format!("can't read {folder}"))?;
    while lock.try_lock().is_err() && !is_right(&result.under(top)) {
        sleep(RETRY_PAUSE / 100).await;
    }
    let mut outcome = Err(anyhow!("no other machine answers"));
    for place in context
        .store
        .wait_for(&Layout::KEY)
        .await?
        .places
        .iter()
        .filter(|place| place.machine.name != context.machine)
    {
        if is_right(&result.under(top)) {
            break;
        }
        let (agent, draft) =
            (Agent::new(&context.access, &context.run, &place.machine), own.folder().join(".result"));
        outcome = async {
            let files = agent.files(&folder).await?;
            ensure!(files.iter().any(|file| file.path == result), "no machine that answers has it");
            download(agent.clone(), result.clone(), draft.clone()).await?;
            ensure!(is_right(&draft), "no machine that answers has it");
            blocking(|| own.withdraw_result())?;
            for file in files.into_iter().filter(|file| file.path != result) {
                let to = file.path.under(top);
                download(agent.clone(), file.path, to).await?;
            }
            Ok(fs::rename(&draft, result.under(top))?)
        }
        .await;
    }
    if is_right(&result.under(top)) {
        Ok(())
    } else {
        outcome.with_context(|| format!("can't fetch {folder}"))
    }
}
