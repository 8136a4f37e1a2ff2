//! `--code-coverage`: probes the programs that a plan ships during its runs, and saves what they reached.
//!
//! The command does all of it, beside the run. The result is saved before its coverage is added, so no verdict depends on it.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use agent::Local;
use anyhow::{Context, Result, ensure};
use clock::Clock;
use clock_sync::Follower;
use code_coverage::{CodeMap, Coverage, Reach, SavedCoverage, Tally, is_elf};
use coordination::RunId;
use history::{Draft, Time};
use parking_lot::Mutex;
use plan::Plan;
use sandbox::CodeProbes;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;
use verdict::{CodeCoverage, RunDir, RunResult};

use crate::exit::usage;

const LCOV: &str = "coverage.lcov";
const OF_CORPUS: &str = "code-coverage.json";

/// Measures all the runs of one command.
#[derive(Default)]
pub struct Meter {
    corpus: Option<PathBuf>,
    /// By the hash of the program, since a large one takes a second to map.
    maps: Mutex<HashMap<blake3::Hash, Arc<CodeMap>>>,
    total: Mutex<Coverage>,
}

/// One run's probes.
pub struct Measurement {
    programs: Vec<Program>,
    probes: Probes,
}

enum Probes {
    /// In Linux, with one for each program.
    Real {
        probes: Vec<CodeProbes>,
        /// A moment of this machine's, and the run's time then.
        time_sample: Arc<OnceLock<(Instant, Time)>>,
        _sampling: AbortOnDropHandle<()>,
    },
    /// In the simulation of the run that has this folder.
    Simulated(RunDir),
}

struct Program {
    name: String,
    hash: blake3::Hash,
    map: Arc<CodeMap>,
}

impl Meter {
    pub fn new(corpus: Option<PathBuf>) -> Arc<Meter> {
        Arc::new(Meter { corpus, ..Meter::default() })
    }

    /// Call it before the run is given to its `agent`.
    pub async fn begin(self: &Arc<Self>, plan: &Plan, id: &RunId, agent: &Local) -> Result<Measurement> {
        let cache = agent.cache()?;
        let attach =
            move |program: &Program, bytes: &[u8]| CodeProbes::attach(&cache.put(bytes)?, program.offsets());
        let (programs, probes) = self.map_programs(plan, attach).await?;

        let (store, dialer) = (agent.access.run(id)?, &agent.access.dialer);
        let follower = Follower::of_run(&store, dialer, Clock::default(), Duration::ZERO)?;
        let time_sample = Arc::<OnceLock<_>>::default();
        let sample = time_sample.clone();
        let _sampling = AbortOnDropHandle::new(tokio::spawn(async move {
            follower.fresh().await;
            sample.get_or_init(|| (Instant::now(), follower.now().middle()));
        }));
        Ok(Measurement { programs, probes: Probes::Real { probes, time_sample, _sampling } })
    }

    /// Call it once the inputs of a simulated run are pinned.
    pub async fn begin_simulated(self: &Arc<Self>, plan: &Plan, run_dir: &RunDir) -> Result<Measurement> {
        let offsets = |program: &Program, _: &[u8]| Ok((program.name.clone(), program.offsets()));
        let (programs, offsets) = self.map_programs(plan, offsets).await?;
        simulated_run::ask_for_probes(run_dir, &offsets.into_iter().collect())?;
        Ok(Measurement { programs, probes: Probes::Simulated(run_dir.clone()) })
    }

    /// The plan's programs, and what `probe` makes of each and its bytes.
    async fn map_programs<T: Send + 'static>(
        self: &Arc<Self>,
        plan: &Plan,
        probe: impl Fn(&Program, &[u8]) -> Result<T> + Send + 'static,
    ) -> Result<(Vec<Program>, Vec<T>)> {
        let (meter, paths) = (self.clone(), programs_of(plan).map_err(usage)?);
        let probe = move |(name, path): (String, PathBuf)| {
            let bytes = fs::read(&path)?;
            let hash = blake3::hash(&bytes);
            let program = Program { name, hash, map: meter.map_of(hash, &bytes)? };
            probe(&program, &bytes).map(|probes| (program, probes))
        };
        let explained = move |program: (String, PathBuf)| {
            let name = program.0.clone();
            probe(program).map_err(|error| usage(format!("--code-coverage can't measure {name}: {error:#}")))
        };
        spawn_blocking(move || paths.into_iter().map(explained).collect()).await?
    }

    fn map_of(&self, hash: blake3::Hash, program: &[u8]) -> Result<Arc<CodeMap>> {
        Ok(match self.maps.lock().entry(hash) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(Arc::new(CodeMap::of(program)?)).clone(),
        })
    }

    /// Adds what the run reached to its saved `result`, its folder and the corpus. A failure here does not change the verdict.
    pub async fn end(self: &Arc<Self>, measurement: Measurement, result: &mut RunResult, run_dir: &RunDir) {
        let faults = result.faults.iter().chain(&result.faults_not_reached).chain(&result.faults_not_counted);
        let first_fault = faults.filter_map(|fault| Some(fault.window?.from)).min_by_key(|time| time.0);
        let (meter, folder) = (self.clone(), run_dir.folder().to_owned());
        let save = move || {
            let coverage = measurement.finish(first_fault)?;
            meter.total.lock().add(&coverage);
            if let Some(Err(error)) =
                meter.corpus.as_deref().map(|corpus| add_to_corpus(coverage.clone(), corpus))
            {
                warn!("the corpus's code coverage was left as it was: {error:#}");
            }
            save(&coverage, &folder)
        };
        let amend = async {
            result.code_coverage = Some(spawn_blocking(save).await??);
            run_dir.replace_result(result)
        };
        if let Err(error) = amend.await {
            warn!("the run's code coverage was not saved: {error:#}");
        }
    }

    /// Saves the sum of the runs so far in `folder`.
    pub fn save_total(&self, folder: &Path) -> Option<CodeCoverage> {
        save(&self.total.lock(), folder)
            .inspect_err(|error| warn!("code coverage was not saved: {error:#}"))
            .ok()
    }
}

impl Program {
    fn offsets(&self) -> Vec<u64> {
        self.map.blocks.iter().map(|block| block.probe).collect()
    }
}

impl Measurement {
    fn finish(self, first_fault: Option<Time>) -> Result<Coverage> {
        let reaches: Vec<Vec<Reach>> = match self.probes {
            Probes::Real { probes, time_sample, .. } => {
                let faults_began =
                    first_fault.zip(time_sample.get()).map(|(fault, &(at, time))| at + fault.since(time));
                probes.into_iter().map(|probes| reaches(probes.finish(), faults_began)).collect()
            }
            Probes::Simulated(run_dir) => {
                let mut hits = simulated_run::take_first_hits(&run_dir)?;
                let of_program = |program: &Program| {
                    let hits = hits.remove(&program.name).context("a program had no probes")?;
                    Ok(reaches(hits.into_iter().map(|hit| Some(hit?.0)), first_fault.map(|time| time.0)))
                };
                self.programs.iter().map(of_program).collect::<Result<_>>()?
            }
        };
        let mut coverage = Coverage::default();
        for (Program { name, hash, map }, blocks) in self.programs.into_iter().zip(reaches) {
            coverage.add(&Coverage::of_program(&name, &hash.to_string(), map, blocks));
        }
        Ok(coverage)
    }
}

fn reaches<T: Ord + Copy>(
    first_hits: impl IntoIterator<Item = Option<T>>,
    faults_began: Option<T>,
) -> Vec<Reach> {
    let reach = |first_hit: Option<T>| match first_hit {
        None => Reach::Never,
        Some(hit) if faults_began.is_some_and(|began| hit >= began) => Reach::AfterFaults,
        Some(_) => Reach::WithoutFaults,
    };
    first_hits.into_iter().map(reach).collect()
}

/// The native programs that the plan ships by name, but for its adapter.
fn programs_of(plan: &Plan) -> Result<Vec<(String, PathBuf)>> {
    let is_adapter = |name: &str| {
        matches!(&plan.store.adapter, plan::Adapter::Program { command, .. }
            if command.first().is_some_and(|program| Path::new(program).ends_with(name)))
    };
    let is_native = |path: &Path| {
        let mut start = [0; 4];
        File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok() && is_elf(&start)
    };
    let is_library = |name: &str| name.split('.').skip(1).any(|extension| extension == "so");
    let shipped = plan.store.shipped().into_iter();
    let programs = Vec::from_iter(
        shipped.filter(|(name, path)| !is_adapter(name) && !is_library(name) && is_native(path)),
    );
    ensure!(
        !programs.is_empty(),
        "--code-coverage measures the native programs in store.ship, and this plan has none; add the store's program there"
    );
    Ok(programs)
}

fn save(coverage: &Coverage, folder: &Path) -> Result<CodeCoverage> {
    verdict::write_derived(folder, LCOV, &coverage.to_lcov())?;
    report::html::write_code_coverage(coverage, folder)?;
    let (functions, blocks) = Tally::of(&Vec::from_iter(coverage.functions()));
    Ok(CodeCoverage {
        functions: functions.total,
        reached: functions.reached,
        reached_only_after_faults: functions.after_faults,
        blocks: blocks.total,
        blocks_reached: blocks.reached,
    })
}

fn add_to_corpus(mut coverage: Coverage, corpus: &Path) -> Result<()> {
    let lock = File::open(corpus)?;
    lock.lock()?;
    let mut saved: SavedCoverage = match history::read_in(corpus, OF_CORPUS) {
        Err(error) if error.kind() == ErrorKind::NotFound => SavedCoverage::default(),
        bytes => serde_json::from_slice(&bytes?).with_context(|| format!("can't read its {OF_CORPUS}"))?,
    };
    coverage.exchange_with(&mut saved);
    Draft::replace(&corpus.join(OF_CORPUS), &serde_json::to_vec(&saved)?)?;
    save(&coverage, corpus).map(drop)
}
