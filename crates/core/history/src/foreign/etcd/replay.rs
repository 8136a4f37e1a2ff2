//! Replays a report revision by revision, for all that its replies say beyond each key's values.
//!
//! Each revision is the work of exactly one write. If no acknowledged write has it, an unanswered one made it, which was
//! sent before any reply showed that revision and made no other. Several may fit, so the replay keeps every state that
//! the replies so far allow. With a watch of all keys there is only one.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use super::past::Reached;
use super::request::{Answer, Request};
use super::state::{Mismatch, State};
use super::unanswered::Unanswered;
use super::watch::{Deliveries, Watch};

/// A new store is empty, and at this revision.
const FIRST_REVISION: u64 = 1;
/// The most ways of explaining the revisions so far that are kept.
const MAX_EXPLANATIONS: usize = 2048;
/// The key under which a witness shows the flaw. A key of the store may have a witness of its own, which says more.
const STORE_KEY: &str = "whole store";

pub(super) enum Finding {
    Legal,
    /// A stand-in for the first reply that no sequence of writes gives.
    Flaw(Request),
    Undecided(String),
}

/// Each possible state, with each way to reach it: how many unanswered requests of each kind that took.
type Explanations<'a> = Vec<(State<'a>, BTreeSet<Vec<u32>>)>;

struct Replay<'a> {
    /// The answered requests by revision, each revision's writes first.
    answered: BTreeMap<u64, Vec<&'a Request>>,
    /// For each revision that was shown, the earliest reply with that one or a later one.
    reached: BTreeMap<u64, Reached>,
    unanswered: Unanswered<'a>,
    deliveries: Deliveries<'a>,
    has_versions: bool,
}

/// Where the last explanation failed.
struct Stop {
    line: u64,
    returned: i64,
    revision: u64,
    /// `None` if no write can have made the revision.
    mismatch: Option<Mismatch>,
}

#[derive(Default)]
struct Search {
    /// Whether the ways to reach one state are merged into one, which has used only what they all have. That allows more
    /// than the store can do, so only a failure then proves anything.
    is_relaxed: bool,
    has_dropped_any: bool,
}

/// `reached` has the revisions that replies show apart from those of `requests`.
pub(super) fn replay<'a>(
    requests: &'a [Request],
    watches: &'a [Watch],
    reached: impl Iterator<Item = Reached>,
    store: &Store<'a>,
) -> Finding {
    let replay = Replay::of(requests, watches, reached, store);
    for is_relaxed in [false, true] {
        let mut search = Search { is_relaxed, ..Search::default() };
        match replay.run(&mut search) {
            Ok(()) if !is_relaxed => return Finding::Legal,
            Err(stop) if !search.has_dropped_any => return replay.finding(stop),
            _ => {}
        }
    }
    Finding::Undecided(format!(
        "the unanswered writes can have taken effect in over {MAX_EXPLANATIONS} ways, and none that was tried gives \
         every reply; add a watch of all keys to the test"
    ))
}

impl<'a> Replay<'a> {
    fn of(
        requests: &'a [Request],
        watches: &'a [Watch],
        others: impl Iterator<Item = Reached>,
        store: &Store<'a>,
    ) -> Replay<'a> {
        let mut answered = BTreeMap::<u64, Vec<&Request>>::new();
        let mut shown = Vec::from_iter(others.chain(watches.iter().flat_map(Watch::reached)));
        for request in requests.iter().filter(|it| it.has_a_place() || it.is_revocation()) {
            if let Answer::Ok { returned, revision, .. } | Answer::Past { returned, revision } =
                request.answer
                && !request.is_impossible()
            {
                answered.entry(revision).or_default().push(request);
                shown.push(Reached { returned, revision, line: request.line });
            }
        }
        answered.values_mut().for_each(|requests| requests.sort_by_key(|it| !it.changes_a_key()));
        shown.sort_unstable();
        let mut reached = BTreeMap::new();
        for reply in shown {
            if reached.last_key_value().is_none_or(|(&greatest, _)| greatest < reply.revision) {
                reached.insert(reply.revision, reply);
            }
        }
        let has_versions = requests.iter().any(|request| {
            request.found().any(|found| found.version.is_some())
                || request.conditions.iter().any(|it| it.revision().is_none())
        }) || watches.iter().any(Watch::has_versions);
        let (unanswered, deliveries) = (Unanswered::of(requests, store), Deliveries::of(watches));
        Replay { answered, reached, unanswered, deliveries, has_versions }
    }

    fn run(&self, search: &mut Search) -> Result<(), Stop> {
        let unused = BTreeSet::from([vec![0; self.unanswered.kinds.len()]]);
        let mut explanations: Explanations = vec![(State::default(), unused)];
        let mut writes_left: usize = self.unanswered.kinds.iter().map(|(_, calls)| calls.len()).sum();
        for revision in 0.. {
            let Some((_, first_reply)) = self.reached.range(revision..).next() else { break };
            let stop = |line, mismatch| Stop { line, returned: first_reply.returned, revision, mismatch };
            let requests = self.answered.get(&revision).map_or(&[][..], Vec::as_slice);
            let writes = requests.partition_point(|it| it.changes_a_key());
            let too_early = if revision < FIRST_REVISION { requests.len() } else { writes };
            if revision <= FIRST_REVISION && too_early > 0 {
                return Err(stop(
                    requests[0].line,
                    Some("a reply from before the store's first write".into()),
                ));
            }
            if writes > 1 {
                return Err(stop(
                    requests[1].line,
                    Some(format!("a write, as on line {}", requests[0].line)),
                ));
            }
            if writes == 0 && revision > FIRST_REVISION {
                explanations = self.fill(&explanations, revision, first_reply.returned, search);
                if explanations.is_empty() || writes_left == 0 {
                    return Err(stop(first_reply.line, None));
                }
                writes_left -= 1;
            } else if writes == 1 {
                retain(&mut explanations, |state| self.deliveries.require_before(revision, state))
                    .map_err(|(line, mismatch)| stop(line, Some(mismatch)))?;
            }
            for &request in requests {
                retain(&mut explanations, |state| state.run(request, revision))
                    .map_err(|mismatch| stop(request.line, Some(mismatch)))?;
            }
        }
        Ok(())
    }

    /// Each way in which an unanswered write that was called by `deadline` can have made `revision`.
    fn fill(
        &self,
        before: &Explanations<'a>,
        revision: u64,
        deadline: i64,
        search: &mut Search,
    ) -> Explanations<'a> {
        let (mut after, mut kept) = (BTreeMap::<State, BTreeSet<Vec<u32>>>::new(), 0);
        let owing = self.deliveries.owing(revision);
        for (state, ways) in
            before.iter().filter(|(it, _)| self.deliveries.require_before(revision, it).is_ok())
        {
            for (index, (kind, calls)) in self.unanswered.kinds.iter().enumerate() {
                let called = calls.partition_point(|&call| call <= deadline);
                let mut ways = ways.iter().filter(|used| (used[index] as usize) < called).peekable();
                let applied = ways.peek().and_then(|_| self.unanswered.apply(kind, state, revision));
                let Some((mut state, changed)) = applied else { continue };
                if !self.deliveries.agree_with(revision, &changed, &owing) {
                    continue;
                }
                if kept >= MAX_EXPLANATIONS {
                    search.has_dropped_any = true;
                    return Vec::from_iter(after);
                }
                if !self.has_versions {
                    state.forget_versions();
                }
                let known = after.entry(state).or_default();
                kept -= known.len();
                for mut used in ways.cloned() {
                    used[index] += 1;
                    if search.is_relaxed
                        && let Some(other) = known.pop_first()
                    {
                        used.iter_mut().zip(other).for_each(|(count, other)| *count = other.min(*count));
                    }
                    known.insert(used);
                }
                kept += known.len();
            }
        }
        Vec::from_iter(after)
    }

    fn finding(&self, Stop { line, returned, revision, mismatch }: Stop) -> Finding {
        let began_from =
            self.answered.first_key_value().map(|(&at, it)| at.saturating_sub(it[0].changes_a_key().into()));
        let what = match mismatch {
            Some(mismatch) => format!("at revision {revision}, {mismatch}"),
            None if Some(revision) <= began_from
                && self.unanswered.first_shown().is_none_or(|it| revision < it) =>
            {
                return Finding::Undecided(format!(
                    "the store had revision {revision} before any write of the report, so what it held is not known; \
                     run the test on a new store"
                ));
            }
            None => format!("revision {revision}, which no write can have made as the report shows it"),
        };
        Finding::Flaw(Request::impossible(line, returned, STORE_KEY.to_owned(), what))
    }
}

/// Keeps the explanations whose states pass `check`. If none does, returns why the last one failed.
fn retain<'a, E>(
    explanations: &mut Explanations<'a>,
    mut check: impl FnMut(&mut State<'a>) -> Result<(), E>,
) -> Result<(), E> {
    let mut failure = None;
    explanations.retain_mut(|(state, _)| check(state).map_err(|why| failure = Some(why)).is_ok());
    failure.filter(|_| explanations.is_empty()).map_or(Ok(()), Err)
}
