//! Verifies a folder's evidence and its `result.json` against its history.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use history::evidence::{self, CheckSettings, Key, Minimality, Name, Reader};
use history::{GroupModel, Groups, Model, Op, OpId, jsonl};
use record::{Record, key_name};
use rustc_hash::FxHashSet;
use serde::Serialize;
use verifier::{Rejection, Replay};

use crate::claims::{self, Claims, KeyCounts, ShownViolation};
use crate::clocks::{self, Widening};
use crate::deliveries::Deliveries;
use crate::keys::{Item, Keys};
use crate::load::LoadCheck;
use crate::orders::Orders;
use crate::parts::Part;
use crate::restores::CheckedRestores;
use crate::source::{self, Source};

/// How many bytes of operations are held before they go to disk.
pub const MEMORY: usize = 128 << 20;
/// A run with more keys or operations has its lists replayed as digests, as its checkers do. An append takes up to 32 bytes.
const MAX_WHOLE_LISTS: u64 = 250_000;
const MAX_OPERATIONS_OF_WHOLE_LISTS: u64 = 8_000_000;
const MAX_OBJECTIONS: usize = 100;

#[derive(Default, Serialize)]
pub struct Audit {
    /// The rules by which the keys were verified.
    pub model: Option<Model>,
    pub operations: u64,
    #[serde(skip)]
    has_a_success: bool,
    pub passed: u64,
    pub violated: u64,
    pub rejected: u64,
    /// The folder is confirmed if there are none.
    pub objections: Vec<String>,
}

/// Why a key has neither a legal order nor a witness.
#[derive(Debug, thiserror::Error)]
pub enum Objection {
    #[error("there is no evidence for it")]
    NoEvidence,
    #[error("there is evidence for it, and it is not in the history")]
    NoOperations,
    #[error("the key has no operation {0:?}")]
    NoSuchOperation(Name),
    #[error("the key has no operation {0:?}, or it is used twice")]
    NotAvailable(Name),
    #[error("the witness is not minimal: it does not need {0}")]
    NotMinimal(OpId),
    #[error("the file has several readings of it, and a witness refutes only one")]
    Ambiguous,
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// What confirms a run's legal keys while its record is read.
enum Streamed {
    Orders(Box<Orders>),
    Deliveries(Box<Deliveries>),
    /// Key groups are confirmed whole.
    Nothing,
}

#[derive(Clone, Copy)]
pub struct Limits {
    /// The time for one search.
    pub key_timeout: Duration,
    /// How many [`Part`]s a run's keys are confirmed in, if not as many as its size needs.
    pub parts: Option<u64>,
}

/// Verifies the `claims` about one history.
pub fn audit(dir: &Path, claims: &Claims, limits: Limits) -> anyhow::Result<Audit> {
    let mut audit = Audit::default();
    let (minimality, is_run) = (Minimality::of(dir), dir.join(Record::FOLDER).is_dir());
    let mut widening = None;
    if is_run && minimality == Minimality::ByVerifier && claims.keys.passed < claims.keys.total {
        // A lost message of an at-least-once queue is proved by a drain, and by no comparison of two clocks.
        let model = Some(CheckSettings::load(dir)?.model).filter(|model| !model.properties().redelivers);
        widening = model.map(|model| Widening::of(dir, model)).transpose()?.flatten();
    }
    let is_passed_run = claims.verdict == "pass" && dir.join(Record::FOLDER).is_dir();
    let mut load = if is_passed_run { LoadCheck::of(dir)? } else { None };
    let parts = match limits.parts {
        _ if !is_run || CheckSettings::load(dir)?.model.properties().redelivers => 1,
        Some(parts) => parts,
        None => Part::count(dir, claims)?,
    };
    let (mut restores, mut last_source) = (CheckedRestores::default(), None);
    for part in Part::all(parts) {
        let mut items = Groups::new(MEMORY);
        let source = audit.read(dir, claims, (part, widening.as_ref()), &mut items, &mut load)?;
        // A disk may fail between two readings.
        let new_gaps = source
            .gaps
            .iter()
            .filter(|gap| !last_source.as_ref().is_some_and(|it: &Source| it.gaps.contains(gap)));
        new_gaps.for_each(|gap| audit.object(format!("the history has a gap: {gap}")));
        let mut witnesses = audit.shown_witnesses(claims, part, &source);
        if source.has_doubtful_clocks && widening.is_none() {
            clocks::restore_times(dir, source.header.model, &mut witnesses)?;
        }
        witnesses.into_iter().try_for_each(|(key, witness)| items.add(key, &Item::Shown(witness)))?;
        let has_sums =
            matches!(source.header.model.group(), Some(GroupModel::Bank(_) | GroupModel::Counter(_)));
        let checks_minimality = match minimality {
            Minimality::Unpromised => false,
            Minimality::ByChecker => !source.has_doubtful_clocks && !has_sums,
            Minimality::ByVerifier => true,
        };
        let keys =
            Keys { source: &source, limit: limits.key_timeout, checks_minimality, restores: restores.into() };
        audit.confirm(&keys, items)?;
        restores = keys.restores.into_inner();
        last_source = Some(source);
    }
    let source = last_source.context("a history has at least one part")?;
    audit.compare(claims, &source, dir.join(Record::FOLDER).is_dir());
    if is_passed_run && !restores.suffice_for(source.header.model) {
        audit.object("result.json says pass, but no restore had all of its backup's keys read".into());
    }
    if let Some(obstacle) = load.map_or(Ok(None), |load| load.obstacle())? {
        audit.object(format!("result.json says pass, but {obstacle}"));
    }
    if claims.verdict == "pass"
        && !is_run
        && let Some((key, read)) = source::illegal_stale_read(dir, source.header.model)?
    {
        audit.object(format!(
            "result.json says pass, but the read {read} of key {key:?} breaks its workload's rule"
        ));
    }
    audit.model = Some(source.header.model);
    let used = CheckSettings { model: source.header.model, drained: source.drained };
    claims::disagreement(dir, claims, used)?.into_iter().for_each(|how| audit.object(how));
    if let Some(obstacle) = crate::obstacles::first(dir, false)?.filter(|_| claims.verdict == "pass") {
        audit.object(format!("result.json says pass, but the run's own facts say that {obstacle}"));
    }
    Ok(audit)
}

fn shown(violation: &ShownViolation, source: &Source) -> Result<Vec<Op>, String> {
    let parse = |object| match jsonl::parse_object(&source.header, object)? {
        (key, op) if key == violation.key => Ok(op),
        (_, op) => Err(format!("{} is of another key", op.id)),
    };
    violation.witness.iter().map(parse).collect()
}

impl Audit {
    pub fn object(&mut self, objection: String) {
        if self.objections.len() < MAX_OBJECTIONS {
            self.objections.push(objection);
        }
    }

    fn reject(&mut self, key: &str, why: &Objection) {
        self.rejected += 1;
        self.object(format!("key {key:?}: {why}"));
    }

    fn shown_witnesses<'a>(
        &mut self,
        claims: &'a Claims,
        part: Part,
        source: &Source,
    ) -> Vec<(&'a str, Vec<Op>)> {
        let (violations, mut witnesses) =
            (claims.violations.iter().chain(&claims.further_violations), Vec::new());
        for violation in violations.filter(|violation| part.has(&violation.key.as_str().into())) {
            match shown(violation, source) {
                Ok(witness) => witnesses.push((violation.key.as_str(), witness)),
                Err(why) => {
                    self.object(format!("key {:?}: the witness in result.json: {why}", violation.key))
                }
            }
        }
        witnesses
    }

    fn confirm(&mut self, keys: &Keys, items: Groups<Item>) -> std::io::Result<()> {
        items.into_buckets().into_iter().try_for_each(|bucket| {
            keys.confirm(bucket, |key, is_legal| match is_legal {
                Ok(true) => self.passed += 1,
                Ok(false) if keys.source.caveats.ambiguous_keys.contains_key(key) => {
                    self.reject(key, &Objection::Ambiguous)
                }
                Ok(false) => self.violated += 1,
                Err(why) => self.reject(key, &why),
            })
        })
    }

    fn count(&mut self, op: &Op) {
        self.operations += 1;
        self.has_a_success |= op.is_ok();
    }

    /// Reads the history and the evidence. A run's orders are replayed at once, and the rest goes to `items`.
    fn read(
        &mut self,
        dir: &Path,
        claims: &Claims,
        (part, widening): (Part, Option<&Widening>),
        items: &mut Groups<Item>,
        load: &mut Option<LoadCheck>,
    ) -> anyhow::Result<Source> {
        let paths = evidence::files(dir)?;
        if !dir.join(Record::FOLDER).is_dir() {
            let source = source::read_file(dir, |key, op| {
                self.count(op);
                items.add(key, &Item::Op(op.clone()))
            })?;
            return gather_evidence(dir, &paths, |_| true, items).map(|()| source);
        }

        let settings = CheckSettings::load(dir)?;
        let shown = claims.violations.iter().map(|shown| shown.key.as_str().into()).collect();
        let is_large =
            claims.keys.total > MAX_WHOLE_LISTS || claims.operations > MAX_OPERATIONS_OF_WHOLE_LISTS;
        let new_replay = if is_large { Replay::with_lists_as_digests } else { Replay::new };
        let mut streamed = match new_replay(settings.model) {
            Some(start) => Streamed::Orders(Box::new(Orders::new(start, dir, &paths, part, shown)?)),
            None if settings.model.properties().redelivers => {
                Streamed::Deliveries(Box::new(Deliveries::new(dir, &paths, shown)?))
            }
            None => Streamed::Nothing,
        };
        let source = source::read_record(dir, settings, |timed, watermark| {
            if !part.has(&timed.key.into()) {
                return Ok(());
            }
            load.iter_mut().for_each(|load| load.note(&timed));
            let (key, op) =
                (timed.key, if let Some(widening) = widening { widening.apply(timed) } else { timed.op });
            self.count(&op);
            let unreplayed = match &mut streamed {
                Streamed::Orders(orders) => orders.add(key, op, watermark)?,
                Streamed::Deliveries(deliveries) => deliveries.add(key, op, watermark)?,
                Streamed::Nothing => Some(op),
            };
            Ok(unreplayed.map_or(Ok(()), |op| items.add(&key_name(key), &Item::Op(op)))?)
        })?;
        let mut gather = |excluded: &FxHashSet<Key>| match excluded.is_empty() {
            true => Ok(()),
            false => gather_evidence(dir, &paths, |key| excluded.contains(key) && part.has(key), items),
        };
        let (passed, rejected) = match streamed {
            Streamed::Orders(orders) => gather(orders.excluded()).and_then(|()| orders.finish())?,
            Streamed::Deliveries(deliveries) => {
                gather(deliveries.excluded()).and_then(|()| deliveries.finish(&source))?
            }
            Streamed::Nothing => {
                return gather_evidence(dir, &paths, |key| part.has(key), items).map(|()| source);
            }
        };
        self.passed += passed;
        rejected.iter().for_each(|(key, why)| self.reject(&key_name(*key), why));
        Ok(source)
    }

    /// Checks that the result agrees with the evidence. A run may have further reasons not to pass, and may count a key
    /// with a witness as unknown if it blames that on something other than the store.
    fn compare(&mut self, claims: &Claims, source: &Source, is_run: bool) {
        let Audit { operations, passed, violated, rejected, .. } = *self;
        let may_withdraw = is_run && claims.reasons.iter().any(|reason| reason.verdict == "unknown");
        let withdrawn = if may_withdraw { violated.saturating_sub(claims.keys.violated) } else { 0 };
        let (violated, unknown) = (violated - withdrawn, rejected + withdrawn);
        let keys = KeyCounts { total: passed + violated + unknown, passed, violated, unknown };
        if (claims.operations, &claims.keys) != (operations, &keys) {
            self.object(format!("result.json miscounts: there are {operations} operations and {keys:?}"));
        }
        if let Some(how) = claims.contradiction() {
            self.object(format!("result.json contradicts itself: {how}"));
        }
        let tested = self.has_a_success
            && source.caveats.untested.is_none()
            && (source.drained || !source.header.model.properties().redelivers);
        let fits = match claims.verdict.as_str() {
            "pass" => violated == 0 && tested && source.caveats.unchecked.is_empty(),
            "violation" => violated + claims.violated_earlier > 0,
            "incomplete" => true,
            _ => violated == 0,
        };
        if !fits {
            self.object(format!("the evidence does not bear out the verdict {:?}", claims.verdict));
        }
    }
}

fn gather_evidence(
    dir: &Path,
    paths: &[PathBuf],
    is_wanted: impl Fn(&Key) -> bool,
    items: &mut Groups<Item>,
) -> anyhow::Result<()> {
    for path in paths {
        for entry in Reader::open(dir, path)? {
            let (key, evidence) = entry.with_context(|| path.display().to_string())?;
            if is_wanted(&key) {
                items.add(&key.to_string(), &Item::Evidence(evidence))?;
            }
        }
    }
    Ok(())
}
