//! The entries of etcd's `watch.json`, as reads of past revisions.
//!
//! An event shows what its key held at its revision, and perhaps just before. A watch must also deliver each change to
//! its keys once, in order and with the rest of its revision, up to the last revision that it reports.

use std::collections::{BTreeMap, BTreeSet};

use super::past::Reached;
use super::request::{Answer, Found, Request, Step, list, number, revision, text, value, version};
use super::state::{Mismatch, State};
use crate::foreign::syntax::Edn;

pub(super) struct Watch {
    line: u64,
    key: String,
    is_prefix: bool,
    /// The first revision that it asked for, unless it began at the current one.
    from: Option<u64>,
    /// Those with events or a progress notice.
    responses: Vec<Response>,
}

struct Response {
    time: i64,
    events: Vec<Event>,
    /// The revision up to which the response says that all has been delivered.
    progress: u64,
}

struct Event {
    key: String,
    revision: u64,
    after: Held,
    before: Option<Held>,
    is_creation: bool,
    /// The key's version before the event.
    previous_version: Option<u64>,
}

/// `None` if the key is absent.
type Held = Option<Found>;
/// The keys that are known to have changed, by revision.
type Changes<'a> = BTreeSet<(u64, &'a str)>;

/// One read for each distinct thing that the watches show, at the earliest time that any showed it.
pub(super) fn as_reads(watches: &[Watch], requests: &[Request]) -> Vec<Request> {
    if watches.is_empty() {
        return Vec::new();
    }
    // An acknowledged write's steps are all that changed at its revision.
    let mut written: BTreeMap<u64, Vec<&str>> = BTreeMap::new();
    let mut changes = Changes::new();
    for request in requests {
        changes.extend(seen_changes(request));
        if let Answer::Ok { revision, .. } = request.answer {
            request.changed_keys().for_each(|key| written.entry(revision).or_default().push(key));
        }
    }
    changes.extend(written.iter().flat_map(|(&revision, keys)| keys.iter().map(move |&key| (revision, key))));
    let mut sightings = BTreeMap::new();
    for watch in watches {
        for Response { time, events, .. } in &watch.responses {
            for Event { key, revision, after, before, .. } in events {
                let previous = before.iter().flatten().map(|held| held.revision);
                let unacknowledged = previous.chain([*revision]).filter(|at| !written.contains_key(at));
                changes.extend(unacknowledged.map(|at| (at, key.as_str())));
                let before = before.as_ref().map(|held| (revision.saturating_sub(1), held));
                for (revision, held) in before.into_iter().chain([(*revision, after)]) {
                    let first = sightings.entry((revision, key, held)).or_insert((*time, watch.line));
                    *first = (*time, watch.line).min(*first);
                }
            }
        }
    }
    let reads = sightings.into_iter().map(|((at, key, held), (time, line))| {
        let (start, found) = (key.clone(), Vec::from_iter(held.clone()));
        let step = Step::Range { start, end: String::new(), found, is_cut_short: false, count: None };
        Request::implied(line, time, at, step)
    });
    reads.chain(watches.iter().filter_map(|watch| watch.first_flaw(&changes))).collect()
}

/// What the watches say of each revision, beyond the values that `as_reads` gives.
pub(super) struct Deliveries<'a> {
    watches: &'a [Watch],
    events: BTreeMap<u64, Vec<(&'a Watch, &'a Event)>>,
    /// An event leaves out `IsCreate` if that is false, and older reports never have it.
    marks_creations: bool,
}

impl<'a> Deliveries<'a> {
    pub fn of(watches: &'a [Watch]) -> Deliveries<'a> {
        let mut events = BTreeMap::<u64, Vec<_>>::new();
        for watch in watches {
            for event in watch.responses.iter().flat_map(|response| &response.events) {
                events.entry(event.revision).or_default().push((watch, event));
            }
        }
        let marks_creations = events.values().flatten().any(|(_, event)| event.is_creation);
        Deliveries { watches, events, marks_creations }
    }

    fn at(&self, revision: u64) -> &[(&'a Watch, &'a Event)] {
        self.events.get(&revision).map_or(&[], Vec::as_slice)
    }

    /// Checks that the events of `revision` can follow `state`. An error has the line of the watch.
    pub fn require_before(&self, revision: u64, state: &State) -> Result<(), (u64, Mismatch)> {
        for &(watch, Event { key, after, is_creation, previous_version, .. }) in self.at(revision) {
            let what = match (state.get(key), after) {
                (Some(_), _) if *is_creation => "creation of a key that was present",
                (Some(held), _) if previous_version.is_some_and(|it| it != held.version) => {
                    "wrong version of a key"
                }
                (None, None) => "deletion of a key that was absent",
                (None, Some(_)) if self.marks_creations && !is_creation => "update of a key that was absent",
                _ => continue,
            };
            return Err((watch.line, format!("a watch's {what}, {key}")));
        }
        Ok(())
    }

    /// The watches that must have delivered the changes of `revision` to their keys.
    pub fn owing(&self, revision: u64) -> Vec<&'a Watch> {
        let owes = |watch: &&Watch| {
            let span = watch.first_owed().zip(watch.responses.last());
            span.is_some_and(|(from, last)| (from..=last.progress).contains(&revision))
        };
        self.watches.iter().filter(owes).collect()
    }

    /// Whether the watches delivered just what they should have if `revision` changed these keys.
    pub fn agree_with(&self, revision: u64, changed: &[&str], owing: &[&Watch]) -> bool {
        let events = self.at(revision);
        let has = |watch: &Watch, key: &str| {
            events.iter().any(|(it, event)| std::ptr::eq(*it, watch) && event.key == key)
        };
        events.iter().all(|(_, event)| changed.contains(&event.key.as_str()))
            && owing.iter().all(|watch| changed.iter().all(|key| !watch.covers(key) || has(watch, key)))
    }
}

/// The changes whose revisions a request read, or named in a condition that held.
fn seen_changes(request: &Request) -> impl Iterator<Item = (u64, &str)> {
    let expected = request.held_conditions().iter().filter_map(|it| Some((it.revision()?, it.key.as_str())));
    request
        .found()
        .map(|it| (it.revision, it.key.as_str()))
        .chain(expected.filter(|&(revision, _)| revision > 0))
}

impl Watch {
    pub fn is_one(entry: &Edn) -> bool {
        entry.get("Request").is_some() && entry.get("Input").is_none()
    }

    pub fn parse(line: u64, entry: &Edn) -> Result<Watch, String> {
        let (request, mut responses) = (entry.field("Request"), Vec::new());
        for response in list(entry, "Responses") {
            let events = list(response, "Events").iter().map(event).collect::<Result<Vec<_>, _>>()?;
            let progress = match events.last() {
                Some(last) => last.revision,
                None if *response.field("IsProgressNotify") == Edn::True => revision(response, "Revision")?,
                None => continue,
            };
            responses.push(Response { time: number(response, "Time")?, events, progress });
        }
        let from = request.field("Revision").int().filter(|&from| from > 0).map(i64::cast_unsigned);
        let is_prefix = *request.field("WithPrefix") == Edn::True;
        Ok(Watch { line, key: text(request, "Key")?.into(), is_prefix, from, responses })
    }

    fn covers(&self, key: &str) -> bool {
        if self.is_prefix { key.starts_with(&self.key) } else { key == self.key }
    }

    /// The first revision whose events the watch certainly owes. `None` if it delivered nothing.
    fn first_owed(&self) -> Option<u64> {
        let first = self.responses.first()?;
        Some(self.from.unwrap_or(first.events.first().map_or(first.progress + 1, |event| event.revision)))
    }

    pub fn has_versions(&self) -> bool {
        self.responses.iter().flat_map(|it| &it.events).any(|event| event.previous_version.is_some())
    }

    pub fn reached(&self) -> impl Iterator<Item = Reached> {
        self.responses.iter().map(|it| Reached { returned: it.time, revision: it.progress, line: self.line })
    }

    /// Each response must hold just the changes since the one before.
    fn first_flaw(&self, changes: &Changes) -> Option<Request> {
        let (from, mut reached) = (self.first_owed()?, 0);
        self.responses.iter().find_map(|response| {
            let due =
                changes.range((from.max(reached + 1), "")..).take_while(|&&(at, _)| at <= response.progress);
            let due = due.copied().filter(|(_, key)| self.covers(key)).collect();
            let (key, what) =
                self.flaw_in(response, due, std::mem::replace(&mut reached, response.progress))?;
            Some(Request::impossible(self.line, response.time, key, what))
        })
    }

    /// The key that the response is wrong about, and how.
    fn flaw_in<'a>(
        &self,
        response: &'a Response,
        mut due: Changes<'a>,
        reached: u64,
    ) -> Option<(String, String)> {
        let mut last = reached;
        for Event { key, revision, .. } in &response.events {
            if *revision < last || !due.remove(&(*revision, key.as_str())) {
                let why = "never happened, was not asked for, came twice or came too late";
                return Some((key.clone(), format!("a watch's event of revision {revision}, which {why}")));
            }
            last = *revision;
        }
        let progress = response.progress;
        match due.first() {
            Some(&(revision, key)) => Some((
                key.to_owned(),
                format!("a watch reach revision {progress} without the event of revision {revision}"),
            )),
            None => (progress < reached).then(|| {
                (self.key.clone(), format!("a watch go back from revision {reached} to {progress}"))
            }),
        }
    }
}

fn event(event: &Edn) -> Result<Event, String> {
    let (key, at) = (text(event, "Key")?, revision(event, "Revision")?);
    let held = |holder, revision| {
        value(holder).map(|value| Found { key: key.into(), value: Some(value), revision, version: None })
    };
    let after = match text(event, "Type")? {
        "put-operation" => Some(held(event, at)?),
        "delete-operation" => None,
        other => {
            return Err(format!("the event type {other:?} is unknown; use a report of etcd 3.6 or later"));
        }
    };
    let is_creation = *event.field("IsCreate") == Edn::True;
    let before = match event.field("PrevValue") {
        Edn::Nil => is_creation.then_some(None),
        previous => Some(Some(held(previous, revision(previous, "ModRevision")?)?)),
    };
    let previous_version = version(event.field("PrevValue"));
    Ok(Event { key: key.into(), revision: at, after, before, is_creation, previous_version })
}
