//! `faultline check`: a verdict on a history that is already recorded.

mod input;
mod model;
mod result_dir;

use std::ffi::{OsStr, OsString};
use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use analysis::batch::{Checked, FileError, Limits};
use bytesize::ByteSize;
use history::transaction::{Isolation, Settings};
use history::{Initial, Options};
use verdict::{Analysis, CheckConfig, Facts, RunDir, RunResult, Tally};

use self::model::ModelArgument;
use self::result_dir::ResultDir;
use crate::claim::{Claim, Purpose};
use crate::exit::usage;
use crate::output::Output;
use crate::status_line::Bar;
use crate::{flags, folder, summary};

#[derive(clap::Args)]
pub struct Arguments {
    /// A history, in our JSON Lines or as Jepsen, Porcupine or etcd's robustness tests write it, or the folder of a
    /// run by one of them.
    path: PathBuf,

    /// Write the result, the evidence and a copy of the history here, for `faultline-verify`. The folder must be
    /// new, empty, or made by an earlier check of a file.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,

    /// The isolation level to check transactions against: strict-serializable, serializable,
    /// strong-session-serializable, strong-snapshot-isolation, strong-session-snapshot-isolation,
    /// snapshot-isolation or read-committed [default: the history's own, or else strict-serializable]. Giving
    /// strict-serializable also requires Jepsen's sets, counters and banks to be linearizable.
    #[arg(long, value_name = "LEVEL")]
    consistency: Option<Isolation>,

    /// The model of a file that does not say: register, append, transaction, fifo-queue, unordered-queue,
    /// at-least-once-queue, mutex, kv, log, set, counter, unique-ids, bank or bank-with-overdrafts; or the Lua file of
    /// your own model [default: the one that the file's operations fit].
    #[arg(long, value_name = "NAME|FILE")]
    model: Option<ModelArgument>,

    /// What each register holds at first: an integer, a string or nil [default: nil].
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    initial: Option<Initial>,

    /// A field of a Jepsen history's operations that does not change their meaning. May be repeated.
    #[arg(long, value_name = "NAME")]
    ignore_field: Vec<String>,

    #[command(flatten)]
    effort: Effort,
}

/// Limits on the time and memory of a check.
#[derive(clap::Args)]
pub struct Effort {
    /// How long to spend on one key before calling it unknown [default: a run's own, or else 30s].
    #[arg(long, value_name = "TIME", value_parser = flags::duration)]
    key_timeout: Option<Duration>,

    /// How much memory to spend on one key before calling it unknown [default: a run's own, or else 1.5GiB].
    #[arg(long, value_name = "SIZE")]
    key_memory: Option<ByteSize>,

    /// How much memory to use in all. Operations beyond a quarter of it are spilled to $TMPDIR, or else to /tmp
    /// or /var/tmp, whichever is on a disk. Only for a history file [default: 3GiB].
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,

    /// How many cores to use [default: all].
    #[arg(long, short, value_name = "N")]
    jobs: Option<NonZeroUsize>,

    /// How many violations to list. The counts are exact regardless.
    #[arg(long, value_name = "N", default_value_t = Tally::DEFAULT_LIMIT)]
    max_violations: usize,
}

impl Effort {
    pub fn limits(&self) -> Limits {
        let bytes = |size: ByteSize| usize::try_from(size.as_u64()).unwrap_or(usize::MAX);
        Limits {
            key_time: self.key_timeout.unwrap_or(Duration::from_secs(30)),
            key_memory: bytes(self.key_memory.unwrap_or(ByteSize::mib(1536))),
            memory: bytes(self.memory.unwrap_or(ByteSize::gib(3))),
            violations: self.max_violations,
        }
    }

    /// The thread pool for checking.
    pub fn pool(&self) -> anyhow::Result<rayon::ThreadPool> {
        self.pool_of_at_most(NonZeroUsize::MAX)
    }

    /// A pool sized for the input, because starting a thread for each core takes longer than checking a small
    /// file.
    fn pool_for(&self, bytes: u64) -> anyhow::Result<rayon::ThreadPool> {
        const BYTES_PER_THREAD: u64 = 32 << 10;
        let more = usize::try_from(bytes / BYTES_PER_THREAD).unwrap_or(usize::MAX);
        self.pool_of_at_most(NonZeroUsize::MIN.saturating_add(more))
    }

    fn pool_of_at_most(&self, threads: NonZeroUsize) -> anyhow::Result<rayon::ThreadPool> {
        let cores = std::thread::available_parallelism()?;
        let jobs = self.jobs.map_or(cores, |jobs| jobs.min(cores)).min(threads);
        Ok(rayon::ThreadPoolBuilder::new().num_threads(jobs.get()).build()?)
    }
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let Arguments { path, out, consistency, model, initial, ignore_field, effort } = arguments;
    let withdraw = |_: &anyhow::Error| out.iter().for_each(|dir| ResultDir::withdraw_verdict(dir));
    let own_model = model.as_ref().map_or(Ok(None), ModelArgument::load).inspect_err(withdraw)?;
    let options = Options {
        settings: own_model
            .or(consistency.map(|isolation| Settings { isolation, ..Settings::default() }.into())),
        model: model.and_then(|model| model.name()),
        initial,
        linearizable: consistency == Some(Isolation::StrictSerializable),
        ignored_fields: ignore_field.iter().map(|name| name.trim_start_matches(':').to_owned()).collect(),
    };
    if RunDir::at(&path).exists() {
        let checked = match options == Options::default() {
            false => Err(usage(
                "a run is checked at its plan's level and by its model; export its history, and check that",
            )),
            true => check_run(&RunDir::at(path), out.as_deref(), &effort, output),
        };
        return checked.inspect_err(withdraw);
    }
    let (path, mut file, checksum) = input::open(&path).inspect_err(withdraw)?;
    let prepared = out.as_deref().map(|dir| ResultDir::prepare(dir, &file)).transpose()?;
    let (mut result_dir, evidence) = prepared.unzip();

    let bytes = file.metadata()?.len();
    let bar = Bar::reading(bytes);
    let checked = effort
        .pool_for(bytes)?
        .install(|| analysis::batch::check_file(bar.watch(&file), &options, effort.limits(), evidence, &bar));
    drop(bar);
    checksum.require_match(&file)?;
    let (checked, about) = checked.map_err(|error| match error {
        FileError::Malformed { line, message } => {
            usage(format!("{}, line {line}: {message}", path.display()))
        }
        FileError::Ambiguous { .. } => usage(format!("{}: {error}", path.display())),
        FileError::Failed(error) => error.context(format!("could not check {}", path.display())),
    })?;
    if consistency.is_some_and(|level| level != Isolation::default() || !is_linearizable(checked.model))
        && (own_model.is_some() || options.settings != Some(checked.model))
    {
        let (path, model) = (path.display(), checked.model.name());
        return Err(usage(format!(
            "{path} holds no transactions, and the model `{model}` can't be checked at that level; leave out --consistency"
        )));
    }

    if let Some(result_dir) = &mut result_dir {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        result_dir.save(&name, &mut file, &options, &about, &checked)?;
    }
    let mut rows = details(&checked, out.as_deref());
    let page = out.as_deref().and_then(folder::add_report);
    rows.extend(page.map(|page| ("report", page.display().to_string())));
    output.print(&checked, || summary::render(&checked.run_verdict, &about.header, &rows, &[]))?;
    Ok(ExitCode::from(checked.run_verdict.verdict().exit_code()))
}

/// That is strict serializability on one key.
fn is_linearizable(model: history::Model) -> bool {
    use history::GroupModel::{Bank, Counter, Lock, Own, Set, UniqueIds};
    use history::Model::{Append, FifoQueue, Group, Register};
    matches!(
        model,
        Register
            | Append
            | FifoQueue
            | Group(Lock(_) | Own(_) | Set(_) | Counter(_) | Bank(_) | UniqueIds(_))
    )
}

/// For a command line that was refused: if it is a check's, its `--out` must not go on showing an earlier verdict.
pub fn withdraw_verdict_of(command_line: impl Iterator<Item = OsString>) {
    let words: Vec<_> = command_line.skip(1).filter(|word| word != "--json").collect();
    if words.first().is_none_or(|command| command != "check") {
        return;
    }
    let apart = words.windows(2).filter(|pair| pair[0] == "--out").map(|pair| pair[1].as_bytes());
    let joined = words.iter().filter_map(|word| word.as_bytes().strip_prefix(b"--out="));
    for dir in apart.chain(joined).filter(|dir| !dir.is_empty()) {
        ResultDir::withdraw_verdict(Path::new(OsStr::from_bytes(dir)));
    }
}

/// Leaves the run's folder as it is. A new result goes into `out`, beside links to the record and logs.
fn check_run(run: &RunDir, out: Option<&Path>, effort: &Effort, output: Output) -> anyhow::Result<ExitCode> {
    if effort.memory.is_some() {
        return Err(usage(
            "--memory is only for a history file; limit the check of a run with --key-memory and --jobs",
        ));
    }
    if effort.max_violations > Tally::DEFAULT_LIMIT {
        let limit = Tally::DEFAULT_LIMIT;
        return Err(usage(format!(
            "a run lists at most {limit} violations; export its history, and check that"
        )));
    }
    history::require_plain_files(run.folder()).map_err(usage)?;
    // A link that leads nowhere now may lead through `out`, once that is made, to another run's files.
    if let Some(link) = [run.record(), run.logs()].iter().find(|path| path.is_symlink() && !path.exists()) {
        return Err(usage(format!(
            "{} is a link that leads nowhere; check the run's own folder",
            link.display()
        )));
    }
    let facts = run.facts().map_err(usage)?;
    let _claim = out.map(|folder| Claim::of(folder, Purpose::CheckOfRun)).transpose()?;
    let copy = out.map(RunDir::at);
    let (last, analysis) = check_segment(run, &facts, copy.as_ref(), effort)?;
    let mut earlier = Vec::new();
    for number in 1..=facts.earlier.len() {
        let (segment, copy) = (run.segment(number), copy.as_ref().map(|copy| copy.segment(number)));
        let Ok(facts) = segment.facts() else {
            earlier.push(None);
            continue;
        };
        let (result, analysis) = check_segment(&segment, &facts, copy.as_ref(), effort)?;
        copy.iter().try_for_each(|copy| copy.save_result(&result, &analysis))?;
        earlier.push(Some(result));
    }
    let mut result = verdict::segments::join(last, &facts, earlier);
    // The report reads them again, and a night's are large.
    drop(facts);
    result.run_verdict.list_at_most(effort.max_violations);
    copy.iter().try_for_each(|copy| copy.save_result(&result, &analysis))?;
    summary::announce(&result, out, output)
}

/// Checks one segment of a run. The `copy` gets all its files but the result.
fn check_segment(
    run: &RunDir,
    facts: &Facts,
    copy: Option<&RunDir>,
    effort: &Effort,
) -> anyhow::Result<(RunResult, Analysis)> {
    let key_timeout = effort.key_timeout.unwrap_or(facts.plan.tester.key_timeout);
    let key_memory = effort.key_memory.unwrap_or(facts.plan.tester.key_memory).as_u64();
    let check_config = CheckConfig {
        key_timeout,
        key_memory,
        keep_certificates: copy.is_some(),
        ..CheckConfig::after(facts)
    };
    if let Some(copy) = copy {
        if copy.record().is_symlink() {
            return Err(usage(format!(
                "{} is not empty; give --out a new or empty folder",
                copy.folder().display()
            )));
        }
        std::fs::create_dir_all(copy.folder())?;
        std::os::unix::fs::symlink(std::path::absolute(run.record())?, copy.record())?;
        std::os::unix::fs::symlink(std::path::absolute(run.logs())?, copy.logs())?;
    }
    let evidence = copy.map(RunDir::evidence);
    let checked =
        effort.pool()?.install(|| analysis::check_segment(run, facts, &check_config, evidence.as_deref()))?;
    copy.iter().try_for_each(|copy| copy.save_facts(facts))?;
    Ok(checked)
}

fn details(checked: &Checked, out: Option<&Path>) -> Vec<(&'static str, String)> {
    let mut rows = vec![("model", checked.model.to_string())];
    rows.extend(checked.tolerated_anomalies.map(|taken| ("allowed", taken.to_string())));
    rows.extend(out.map(|dir| ("evidence", format!("faultline-verify {}", dir.display()))));
    rows
}
