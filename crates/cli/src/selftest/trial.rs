//! One run of one stock plan, with one bug on or none.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::Context;
use history::{GroupModel, Model};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use plan::{Engine, FaultKind};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::exit;

/// How long an interrupted run has to end, before it is signalled again.
const SIGNAL_INTERVAL: Duration = Duration::from_secs(2);

/// The subject's plan. Plans are built in, so that the command works wherever it is installed.
fn stock_plan(subject: &Subject) -> (&'static str, &'static str) {
    macro_rules! example {
        ($name:literal) => {
            ($name, include_str!(concat!("../../../../examples/", $name, ".toml")))
        };
    }
    match subject.model {
        _ if subject.revisions => example!("refstore-revisions"),
        _ if subject.needs_actions => example!("refstore-membership"),
        Model::Group(GroupModel::WeakReads(_)) => example!("refstore-weak-reads"),
        Model::AtLeastOnceQueue => example!("refstore-at-least-once"),
        Model::Group(GroupModel::Watch(_)) => example!("refstore-watch"),
        Model::Group(GroupModel::Log(_)) => example!("refstore-log"),
        Model::Group(GroupModel::Lock(_)) => example!("refstore-lock"),
        Model::Group(GroupModel::Transaction(_)) => example!("refstore-transactions"),
        Model::Group(GroupModel::Set(_)) => example!("refstore-set"),
        Model::Group(GroupModel::Counter(_)) => example!("refstore-counter"),
        Model::Group(GroupModel::UniqueIds(_)) => example!("refstore-unique-ids"),
        Model::Group(GroupModel::Bank(_)) => example!("refstore-bank"),
        Model::Group(GroupModel::Scan(_)) => example!("refstore-scan"),
        Model::Group(GroupModel::Eventual(_)) => example!("refstore-eventual"),
        Model::Group(GroupModel::Ttl(_)) => example!("refstore-ttl"),
        _ => example!("refstore-all"),
    }
}

/// The variables that the subject's plan needs, besides the bug.
fn variables(subject: &Subject) -> Vec<(&'static str, String)> {
    let variables = vec![("model", subject.model.to_string()), ("persistence", subject.persistence.clone())];
    if stock_plan(subject).0 == "refstore-all" { variables } else { Vec::new() }
}

pub fn plan_name(subject: &Subject) -> String {
    variables(subject)
        .iter()
        .fold(stock_plan(subject).0.to_owned(), |name, (_, value)| format!("{name}-{value}"))
}

pub struct Runner {
    faultline: PathBuf,
    engine: Engine,
    folder: PathBuf,
}

#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    #[serde(skip)]
    pub subject: Subject,
    pub seed: u64,
    /// The verdict, or `error` if the run reached none.
    pub verdict: String,
    pub why: Vec<String>,
    pub first_violation_s: Option<f64>,
    pub kind: Option<String>,
    /// The run's folder, which is kept only if the verdict was wrong.
    pub folder: PathBuf,
}

/// The fields that are needed of what `faultline run --json` prints, whether it reaches a verdict or not.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Printed {
    verdict: Option<String>,
    error: Option<String>,
    reasons: Vec<Reason>,
    violations: Vec<Violation>,
    timing: Timing,
}

#[derive(Deserialize)]
struct Reason {
    why: String,
}

#[derive(Deserialize)]
struct Violation {
    kind: String,
}

#[derive(Default, Deserialize)]
struct Timing {
    first_violation_s: Option<f64>,
}

impl Runner {
    pub fn new(faultline: PathBuf, engine: Engine, out: Option<&Path>) -> anyhow::Result<Runner> {
        let parent = out.map_or_else(std::env::temp_dir, Path::to_owned);
        let unusable =
            |error| exit::usage(format!("can't write in {} ({error}); give --out", parent.display()));
        fs::create_dir_all(&parent).map_err(unusable)?;
        let folder =
            tempfile::Builder::new().prefix("faultline-selftest-").tempdir_in(&parent).map_err(unusable)?;
        Ok(Runner { faultline, engine, folder: folder.keep() })
    }

    /// Returns `None` if it is `interrupted`, once the run has ended.
    pub async fn run(
        &self,
        subject: &Subject,
        seed: u64,
        interrupted: &CancellationToken,
    ) -> anyhow::Result<Option<Trial>> {
        let (plan, text) = (plan_name(subject), stock_plan(subject).1);
        let folder = self.folder.join(format!("{plan}-{}-{seed}", subject.bug));
        let plan = folder.join(plan).with_extension("toml");
        fs::create_dir(&folder)?;
        fs::write(&plan, text)?;

        let mut run = Command::new(&self.faultline);
        run.args(["run", "--json", "--fail-fast"]).arg(&plan).arg(format!("--engine={}", self.engine));
        run.arg(format!("--seed={seed}")).arg(format!("--var=bug={}", subject.bug));
        run.args(variables(subject).iter().map(|(name, value)| format!("--var={name}={value}")));
        run.arg("--out").arg(folder.join("run")).kill_on_drop(true);
        run.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(fs::File::create(folder.join("stderr.log"))?);
        let (mut run, mut printed) = (run.spawn().context("can't start a run")?, Vec::new());
        let mut stdout = run.stdout.take().expect("it is piped");
        let ended = async { tokio::try_join!(run.wait(), stdout.read_to_end(&mut printed)) };
        let Some((status, _)) = interrupted.run_until_cancelled(ended).await.transpose()? else {
            end(&mut run, stdout).await?;
            fs::remove_dir_all(&folder).ok();
            return Ok(None);
        };

        let printed: Printed = serde_json::from_slice(&printed).unwrap_or_else(|_| Printed {
            error: Some(format!("the run printed no result, and ended with {}", status)),
            ..Printed::default()
        });
        if status.code() == Some(verdict::EXIT_USAGE.into()) {
            // This machine can't carry out the plan, so every other trial would be refused too.
            let (why, advice) =
                (printed.error.unwrap_or_default(), "`faultline doctor` says what this machine lacks");
            return Err(exit::usage(format!("{why}\nThe plans of selftest are built in; {advice}")));
        }
        let trial = Trial {
            subject: subject.clone(),
            seed,
            verdict: printed.verdict.unwrap_or_else(|| "error".to_owned()),
            why: printed.reasons.into_iter().map(|reason| reason.why).chain(printed.error).collect(),
            first_violation_s: printed.timing.first_violation_s,
            kind: printed.violations.into_iter().next().map(|violation| violation.kind),
            folder,
        };
        if trial.is_right() {
            fs::remove_dir_all(&trial.folder)
                .with_context(|| format!("can't remove {}", trial.folder.display()))?;
        }
        Ok(Some(trial))
    }
}

/// The first signal cancels a run, and the second abandons it. A run can't exit until its result has been read.
async fn end(run: &mut Child, mut stdout: ChildStdout) -> anyhow::Result<()> {
    tokio::spawn(async move { tokio::io::copy(&mut stdout, &mut tokio::io::sink()).await });
    while let Some(pid) = run.id() {
        kill(Pid::from_raw(pid.cast_signed()), Signal::SIGTERM)?;
        timeout(SIGNAL_INTERVAL, run.wait()).await.ok().transpose()?;
    }
    Ok(())
}

impl Drop for Runner {
    fn drop(&mut self) {
        // This fails, as it should, if a run was kept.
        fs::remove_dir(&self.folder).ok();
    }
}

impl Trial {
    pub fn is_right(&self) -> bool {
        self.verdict == if self.subject.is_control() { "pass" } else { "violation" }
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Trial { subject, seed, verdict, .. } = self;
        write!(f, "{} on {}, seed {seed}: {verdict}", subject.bug, plan_name(subject))?;
        if let Some(seconds) = self.first_violation_s {
            write!(f, " after {seconds:.1} s")?;
        }
        if !self.is_right() {
            write!(f, ", which is wrong; see {}", self.folder.display())?;
            self.why.iter().try_for_each(|why| write!(f, "\n    {why}"))?;
        }
        Ok(())
    }
}

/// A seeded bug, or a control with no bug.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Subject {
    #[serde(rename = "name")]
    pub bug: String,
    pub model: Model,
    /// The model of the disk.
    #[serde(deserialize_with = "named_or_journal")]
    pub persistence: String,
    /// Whether the bug needs an operator action, which a plan has only if it declares one.
    #[serde(rename = "faults", deserialize_with = "names_action")]
    pub needs_actions: bool,
    /// Whether only the revisions in replies show the bug.
    #[serde(default)]
    pub revisions: bool,
}

fn named_or_journal<'de, D: Deserializer<'de>>(persistence: D) -> Result<String, D::Error> {
    Ok(Option::deserialize(persistence)?.unwrap_or_else(|| "journal".to_owned()))
}

fn names_action<'de, D: Deserializer<'de>>(faults: D) -> Result<bool, D::Error> {
    Ok(Vec::<String>::deserialize(faults)?.iter().any(|kind| kind == FaultKind::Action.name()))
}

impl Subject {
    pub const CLEAN: &str = "none";

    /// The same plan, with no bug.
    pub fn control(&self) -> Subject {
        Subject { bug: Self::CLEAN.to_owned(), ..self.clone() }
    }

    pub fn is_control(&self) -> bool {
        self.bug == Self::CLEAN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_run_ends_although_its_result_is_larger_than_a_pipe() {
        let script = "trap '' TERM; echo; exec head -c 1000000 /dev/zero";
        let mut run = Command::new("sh")
            .args(["-c", script])
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut stdout = run.stdout.take().unwrap();
        stdout.read_u8().await.unwrap();
        timeout(Duration::from_secs(120), end(&mut run, stdout)).await.unwrap().unwrap();
        assert!(run.wait().await.unwrap().success());
    }
}
