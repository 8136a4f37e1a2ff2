//! The `operations.json` and `watch.json` files of etcd's robustness tests, as registers with revisions.
//!
//! A range reads every key of the file that lies in it, and a condition on a key's revision is a read of the value that
//! had that revision. Both need the whole file, so it is held in memory. `replay` checks what concerns the whole store.
//! A write or a condition that no register expresses rules out a pass, since the verifier could not confirm it.

mod order;
mod past;
mod replay;
mod request;
mod state;
mod unanswered;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::ops::Bound;

use self::order::Order;
use self::past::Access;
use self::replay::{Finding, replay};
use self::request::{Answer, Condition, Found, Request, Step};
use self::watch::Watch;
use super::output::{Origin, Output};
use super::source::Source;
use crate::{Call, Error, Model, Outcome, Place, Reply, Revisions, Summary, Time, Value};

/// Each position has a time for the conditions, and then one for each step. etcd allows 128 steps by default.
const TIMES_PER_POSITION: i64 = 1 << 16;

pub(super) fn read(mut source: Source<impl Read>, mut output: Output) -> Result<Summary, Error> {
    let (mut requests, mut watches, mut accesses, mut gaps) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    while let Some((line, entry)) = source.next()? {
        if let Some(file) = entry.field(crate::EMPTY_FILE_FIELD).name() {
            gaps.push(format!("{} is empty, so that client's operations are missing", file.escape_debug()));
            continue;
        }
        if Watch::is_one(&entry) {
            watches.push(Watch::parse(line, &entry).map_err(|why| Error::at(line, why))?);
            continue;
        }
        let request = Request::parse(line, &entry).map_err(|why| Error::at(line, why))?;
        if request.steps.len() as i64 >= TIMES_PER_POSITION {
            return Err(Error::at(line, "this transaction has over 65,535 operations; split it"));
        }
        accesses.extend(Access::parse(&entry, &request).map_err(|why| Error::at(line, why))?);
        requests.push(request);
    }
    let implied = [past::flaws(&accesses, &requests), watch::as_reads(&watches, &requests)];
    requests.extend(implied.into_iter().flatten());
    let Order { mut spans, contradiction } = Order::of(&requests);
    match replay(&requests, &watches, accesses.iter().filter_map(Access::reached), &Store::of(&requests)) {
        Finding::Legal => {}
        Finding::Flaw(stand_in) => {
            requests.push(stand_in);
            spans.push((0, 0));
        }
        Finding::Undecided(why) => output.leave_unchecked(&why),
    }
    if let Some((one, other)) = contradiction {
        let (one, other) = (requests[one].line, requests[other].line);
        output.leave_unchecked(&format!(
            "no order of changes gives the operations on lines {one} and {other} their revisions at their times, \
             and Faultline can show that only if they share a key"
        ));
    }
    output.note(
        "Each of etcd's keys is checked as a register with revisions, and a request as an operation for each key that it \
         uses. Where the revisions agree with real time, they give the order. Each event of a watch is a read at its \
         revision. The report is also replayed revision by revision, for its versions, counts and deletions.",
    );
    let mut decoder =
        Decoder { store: Store::of(&requests), is_by_revision: contradiction.is_none(), output };
    for (index, (request, span)) in requests.iter().zip(spans).enumerate() {
        // By its time, a read of the past overlaps all that came before it, and many such make the search too slow.
        if matches!(request.answer, Answer::Past { .. })
            && !request.is_impossible()
            && contradiction.is_some_and(|(_, later)| later != index)
        {
            continue;
        }
        decoder.request(request, span);
        decoder.output.require_no_failure()?;
    }
    gaps.extend(source.early_end());
    Ok(decoder.output.finish(Model::Register, gaps)?)
}

/// What the whole file shows of the store.
#[derive(Default)]
struct Store<'a> {
    keys: BTreeSet<&'a str>,
    /// The value that each key was given at each revision.
    values: BTreeMap<(&'a str, u64), &'a Value>,
    /// How many puts may have given each key each value.
    puts: BTreeMap<(&'a str, &'a Value), u64>,
    leased: BTreeMap<i64, BTreeSet<&'a str>>,
}

impl<'a> Store<'a> {
    fn of(requests: &'a [Request]) -> Store<'a> {
        let mut store = Store::default();
        for (request, step) in requests.iter().flat_map(|it| it.steps.iter().map(move |step| (it, step))) {
            match step {
                Step::Put { key, value, lease } => {
                    store.keys.insert(key);
                    *store.puts.entry((key, value)).or_default() += 1;
                    store.leased.entry(*lease).or_default().insert(key);
                    if let Answer::Ok { revision, .. } = request.answer {
                        store.values.insert((key, revision), value);
                    }
                }
                Step::Range { found, .. } => {
                    for Found { key, value, revision, .. } in found {
                        if let Some(value) = value {
                            store.values.entry((key, *revision)).or_insert(value);
                        }
                    }
                }
                Step::Delete { .. } | Step::Revoke { .. } | Step::Impossible { .. } => {}
            }
        }
        store
    }

    /// What a key holds if the condition does: `Some(None)` for nothing, and `None` if the file does not show it.
    fn expected(&self, condition: &Condition) -> Option<Option<Value>> {
        match condition.revision()? {
            0 => Some(None),
            revision => self.values.get(&(&condition.key, revision)).map(|&value| Some(value.clone())),
        }
    }

    fn is_written_once(&self, key: &str, value: &Value) -> bool {
        self.puts.get(&(key, value)) == Some(&1)
    }

    /// The keys that a range shows to be absent.
    fn absent(&self, start: &'a str, end: &'a str, found: &'a [Found], is_cut_short: bool) -> Vec<&'a str> {
        let until = match (end, found.last()) {
            ("", _) => return found.is_empty().then_some(start).into_iter().collect(),
            (_, Some(last)) if is_cut_short => Bound::Excluded(last.key.as_str().max(start)),
            ("\0", _) => Bound::Unbounded,
            _ => Bound::Excluded(end.max(start)),
        };
        let found: BTreeSet<&str> = found.iter().map(|found| found.key.as_str()).collect();
        let covered = self.keys.range::<&str, _>((Bound::Included(start), until));
        covered.copied().filter(|key| !found.contains(key)).collect()
    }
}

struct Decoder<'a, 'o> {
    store: Store<'a>,
    is_by_revision: bool,
    output: Output<'o>,
}

impl<'a> Decoder<'a, '_> {
    fn request(&mut self, request: &'a Request, (first, last): (i64, i64)) {
        let is_by_revision = self.is_by_revision;
        let origin = |step: i64| {
            let [start, end] = match is_by_revision {
                true => [first * TIMES_PER_POSITION + step; 2],
                false => [first, last],
            };
            let place = Place { line: request.line, ..Place::default() };
            Origin { process: request.client, place, start: Time(start), end: Time(end) }
        };
        match request.answer {
            _ if request.is_revocation() => self.unanswered(request, origin(0)),
            Answer::Refused | Answer::Missing => self.unanswered(request, origin(0)),
            Answer::Ok { revision, .. } | Answer::Past { revision, .. } => {
                self.conditions(request, origin(0));
                // The revision is the store's after the whole request, which its earlier steps did not see.
                let store = (request.steps.len() == 1 || !request.changes_a_key()).then_some(revision);
                for (number, step) in (1..).zip(&request.steps) {
                    self.step(step, origin(number), revision, store);
                }
            }
        }
    }

    fn conditions(&mut self, request: &Request, origin: Origin) {
        let have_held = !matches!(request.answer, Answer::Ok { conditions_held: false, .. });
        for condition in &request.conditions {
            let key = &condition.key;
            match self.store.expected(condition) {
                Some(expected) if have_held => {
                    let revisions = Revisions { key: condition.revision().filter(|&it| it > 0), store: None };
                    let outcome = origin.ok(Reply::Saw(expected));
                    self.output.add_with_revisions(origin, key, Call::Read, outcome, revisions);
                }
                // A value that is written twice has two revisions, so the key may have held it after all.
                Some(expect)
                    if request.conditions.len() == 1
                        && expect.as_ref().is_none_or(|value| self.store.is_written_once(key, value)) =>
                {
                    let refused = origin.ok(Reply::Refused(crate::Found::Untold));
                    self.output.add(origin, key, Call::Cas { expect, value: "".into() }, refused);
                }
                _ => self.output.leave_unchecked(
                    "a condition on a version, on a revision whose value the file lacks or repeats, or among several \
                     of which one failed, is not checked",
                ),
            }
        }
    }

    fn step(&mut self, step: &'a Step, origin: Origin, revision: u64, store: Option<u64>) {
        let mut add = |key: &str, call, reply: Reply, key_revision| {
            let revisions = Revisions { key: key_revision, store };
            self.output.add_with_revisions(origin, key, call, origin.ok(reply), revisions);
        };
        match step {
            Step::Put { key, value, .. } => add(key, Call::Write(value.clone()), Reply::Done, Some(revision)),
            Step::Delete { key, was_absent: true } => add(key, Call::Read, Reply::Saw(None), None),
            Step::Delete { key, .. } => add(key, Call::Delete, Reply::Done, Some(revision)),
            Step::Range { start, end, found, is_cut_short, .. } => {
                for key in self.store.absent(start, end, found, *is_cut_short) {
                    add(key, Call::Read, Reply::Saw(None), None);
                }
                // A key whose value no reply shows is left to the replay.
                for Found { key, value, revision, .. } in found {
                    if let Some(value) = value.as_ref().or(self.store.values.get(&(key, *revision)).copied())
                    {
                        add(key, Call::Read, Reply::Saw(Some(value.clone())), Some(*revision));
                    }
                }
            }
            Step::Impossible { key, what } => {
                add(key, Call::Read, Reply::Saw(Some(what.as_str().into())), None)
            }
            Step::Revoke { .. } => {}
        }
    }

    fn unanswered(&mut self, request: &Request, origin: Origin) {
        let outcome = if request.answer == Answer::Refused { Outcome::Failed } else { Outcome::Unknown };
        let mut calls: Vec<(&str, Call)> = Vec::new();
        for step in &request.steps {
            match step {
                Step::Put { key, value, .. } => calls.push((key, Call::Write(value.clone()))),
                Step::Delete { key, .. } => calls.push((key, Call::Delete)),
                Step::Revoke { lease } => {
                    calls.extend(
                        self.store.leased.get(lease).into_iter().flatten().map(|key| (*key, Call::Delete)),
                    );
                }
                Step::Range { .. } | Step::Impossible { .. } => {}
            }
        }
        let is_exact = match (&request.conditions[..], &mut calls[..]) {
            (_, []) => true,
            ([], [_]) => !request.is_revocation(),
            ([condition], [(key, call)]) if condition.key == *key && !request.writes_on_failure() => {
                match (self.store.expected(condition), call.clone()) {
                    (Some(expect), Call::Write(value)) => {
                        *call = Call::Cas { expect, value };
                        true
                    }
                    _ => false,
                }
            }
            _ => false,
        };
        if !is_exact && outcome == Outcome::Unknown {
            self.output.leave_unchecked(match request.is_revocation() {
                true => "whether a revoked lease's keys are deleted, and only those, is not checked",
                false => "whether an unanswered transaction took effect whole, and only on its conditions, is not checked",
            });
        }
        calls.into_iter().for_each(|(key, call)| self.output.add(origin, key, call, outcome.clone()));
    }
}
