//! The entries of etcd's `watch.json`, as reads of past revisions.
//!
//! An event shows what its key held at its revision, and perhaps just before. A watch must also deliver each change to
//! its keys once, in order and with the rest of its revision, up to the last revision that it reports.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use super::presence::{Presence, Transition};
use super::request::{Answer, Found, Request, Step, list, number, revision, text, value};
use crate::Value;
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
}

/// A key's value and the revision that wrote it, or `None` if the key is absent.
type Held = Option<(Value, u64)>;
/// The keys that are known to have changed, by revision.
type Changes<'a> = BTreeSet<(u64, &'a str)>;

/// One read for each distinct thing that the watches show, at the earliest time that any showed it.
pub(super) fn as_reads(watches: &[Watch], requests: &[Request]) -> Vec<Request> {
    if watches.is_empty() {
        return Vec::new();
    }
    // An acknowledged write's steps are all that changed at its revision.
    let mut written: BTreeMap<u64, Vec<&str>> = BTreeMap::new();
    let (store, mut presence, mut changes) = (Store::of(requests), Presence::default(), Changes::new());
    for request in requests {
        presence.add_request(request, &store);
        changes.extend(seen_changes(request));
        if let Answer::Ok { revision, .. } = request.answer {
            request.changed_keys().for_each(|key| written.entry(revision).or_default().push(key));
        }
    }
    changes.extend(written.iter().flat_map(|(&revision, keys)| keys.iter().map(move |&key| (revision, key))));
    // An event leaves out `IsCreate` if that is false, and older reports never have it.
    let mut events = watches.iter().flat_map(|watch| &watch.responses).flat_map(|response| &response.events);
    let marks_creations = events.any(|event| event.before == Some(None));
    let mut sightings = BTreeMap::new();
    for watch in watches {
        for Response { time, events, .. } in &watch.responses {
            for Event { key, revision, after, before } in events {
                let previous = before.iter().flatten().map(|&(_, revision)| revision);
                let unacknowledged = previous.chain([*revision]).filter(|at| !written.contains_key(at));
                changes.extend(unacknowledged.map(|at| (at, key.as_str())));
                if after.is_none() || marks_creations && before.is_none() {
                    presence.add(key, revision.saturating_sub(1), true);
                }
                let before = before.as_ref().map(|held| (revision.saturating_sub(1), held));
                for (revision, held) in before.into_iter().chain([(*revision, after)]) {
                    presence.add(key, revision, held.is_some());
                    let first = sightings.entry((revision, key, held)).or_insert((*time, watch.line));
                    *first = (*time, watch.line).min(*first);
                }
            }
        }
    }
    let reads = sightings.into_iter().map(|((at, key, held), (time, line))| {
        let found =
            held.clone().map(|(value, revision)| Found { key: key.clone(), value: Some(value), revision });
        let found = Vec::from_iter(found);
        let step = Step::Range { start: key.clone(), end: String::new(), found, is_cut_short: false };
        Request::implied(line, time, at, step)
    });
    let transitions = presence.unacknowledged(&written);
    let flaw = |watch: &Watch| watch.first_flaw(&changes).or_else(|| watch.first_omission(&transitions));
    reads.chain(watches.iter().filter_map(flaw)).collect()
}

/// The changes whose revisions a request read, or named in a condition that held.
fn seen_changes(request: &Request) -> impl Iterator<Item = (u64, &str)> {
    let found = request.steps.iter().flat_map(|step| match step {
        Step::Range { found, .. } => &found[..],
        _ => &[],
    });
    let expected = request.held_conditions().iter().filter_map(|it| Some((it.revision?, it.key.as_str())));
    found.map(|it| (it.revision, it.key.as_str())).chain(expected.filter(|&(revision, _)| revision > 0))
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

    /// The watch owes an event for a transition if it covered every revision that the transition can have had.
    fn first_omission(&self, transitions: &[Transition]) -> Option<Request> {
        let (from, reached) = (self.first_owed()?, self.responses.last()?.progress);
        let events = self.responses.iter().flat_map(|response| &response.events);
        let delivered =
            BTreeSet::from_iter(events.map(|it| (it.key.as_str(), it.after.is_some(), it.revision)));
        let &Transition { key, first, last, is_creation } = transitions.iter().find(|it| {
            let possible = (it.key, it.is_creation, it.first)..=(it.key, it.is_creation, it.last);
            from <= it.first
                && it.last <= reached
                && self.covers(it.key)
                && delivered.range(possible).next().is_none()
        })?;
        let Response { time, progress, .. } = self.responses.iter().find(|it| it.progress >= last)?;
        let change = if is_creation { "creation" } else { "deletion" };
        let what = format!(
            "a watch reach revision {progress} without the key's {change}, at a revision from {first} to {last}"
        );
        Some(Request::impossible(self.line, *time, key.to_owned(), what))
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
    let at = revision(event, "Revision")?;
    let after = match text(event, "Type")? {
        "put-operation" => Some((value(event)?, at)),
        "delete-operation" => None,
        other => {
            return Err(format!("the event type {other:?} is unknown; use a report of etcd 3.6 or later"));
        }
    };
    let before = match event.field("PrevValue") {
        Edn::Nil => (*event.field("IsCreate") == Edn::True).then_some(None),
        previous => Some(Some((value(previous)?, revision(previous, "ModRevision")?))),
    };
    Ok(Event { key: text(event, "Key")?.into(), revision: at, after, before })
}
