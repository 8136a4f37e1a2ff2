//! The entries of etcd's `watch.json`, as reads of past revisions.
//!
//! An event shows what its key held at its revision, and perhaps just before. A watch must also deliver each change to
//! its keys once, in order and with the rest of its revision, up to the last revision that it reports.

use std::collections::{BTreeMap, BTreeSet};

use super::request::{Answer, Found, Request, Step, list, number, revision, text, value};
use crate::Value;
use crate::foreign::syntax::Edn;

/// A watch's file does not name its client.
const CLIENT: i64 = -1;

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
    let (mut changes, mut sightings) = (changes(requests), BTreeMap::new());
    // An acknowledged write's steps are all that changed at its revision.
    let written = BTreeSet::from_iter(requests.iter().filter_map(|request| match request.answer {
        Answer::Ok { revision, .. } if request.changes_a_key() => Some(revision),
        _ => None,
    }));
    for watch in watches {
        for Response { time, events, .. } in &watch.responses {
            for Event { key, revision, after, before } in events {
                changes.extend((!written.contains(revision)).then_some((*revision, key.as_str())));
                let before = before.as_ref().map(|held| (revision.saturating_sub(1), held));
                for (revision, held) in before.into_iter().chain([(*revision, after)]) {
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
        past(
            line,
            time,
            at,
            Step::Range { start: key.clone(), end: String::new(), found, is_cut_short: false },
        )
    });
    reads.chain(watches.iter().filter_map(|watch| watch.first_flaw(&changes))).collect()
}

fn changes(requests: &[Request]) -> Changes<'_> {
    let mut changes = Changes::new();
    for request in requests {
        for step in &request.steps {
            match (step, request.answer) {
                (
                    Step::Put { key, .. } | Step::Delete { key, was_absent: false },
                    Answer::Ok { revision, .. },
                ) => {
                    changes.insert((revision, key));
                }
                (Step::Range { found, .. }, _) => {
                    changes.extend(found.iter().map(|it| (it.revision, it.key.as_str())))
                }
                _ => {}
            }
        }
    }
    changes
}

fn past(line: u64, returned: i64, revision: u64, step: Step) -> Request {
    let (answer, steps) = (Answer::Past { returned, revision }, vec![step]);
    Request {
        line,
        client: CLIENT,
        call: returned,
        answer,
        conditions: Vec::new(),
        steps,
        writes_on_failure: false,
    }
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

    /// Each response must hold just the changes since the one before.
    fn first_flaw(&self, changes: &Changes) -> Option<Request> {
        let first = self.responses.first()?;
        let from =
            self.from.unwrap_or(first.events.first().map_or(first.progress + 1, |event| event.revision));
        let mut reached = 0;
        self.responses.iter().find_map(|response| {
            let due =
                changes.range((from.max(reached + 1), "")..).take_while(|&&(at, _)| at <= response.progress);
            let due = due.copied().filter(|(_, key)| self.covers(key)).collect();
            let (key, what) =
                self.flaw_in(response, due, std::mem::replace(&mut reached, response.progress))?;
            Some(past(self.line, response.time, response.progress, Step::Impossible { key, what }))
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
