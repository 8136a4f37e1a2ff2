//! What follows from failures of the tester's own clients.

use std::collections::{BTreeMap, BTreeSet};

use history::Interval;
use record::UnrecordedValue;
use results::event_log::{Arrival, LoggedEvent, ReplyEvent, RunEvent};

use crate::{Analysis, Facts};

/// Each with its driver's name.
pub(super) fn replies(facts: &Facts) -> impl Iterator<Item = (&str, Interval, &ReplyEvent)> {
    facts.log.iter().filter_map(|LoggedEvent { source, during, event }| match event {
        RunEvent::Reply(event) => Some((source.as_str(), *during, event)),
        _ => None,
    })
}

/// An operation whose reply was dropped is recorded as unknown, which is legal whatever the reply held.
pub(crate) fn lost_replies(facts: &Facts) -> Vec<String> {
    let mut reasons = BTreeMap::new();
    for logged in &facts.log {
        if let Some(why) = lost_reply(logged) {
            reasons.entry(&logged.source).or_insert(why);
        }
    }
    reasons.into_values().collect()
}

/// The load lacked whatever calls the model's file failed to draw.
pub(crate) fn broken_model(facts: &Facts) -> Option<String> {
    facts.log.iter().find_map(failed_draw)
}

fn failed_draw(logged: &LoggedEvent) -> Option<String> {
    let RunEvent::Reply(ReplyEvent::BrokenModel { detail }) = &logged.event else { return None };
    Some(format!("the model could not draw an operation: {detail}"))
}

/// The record has that message as delivered, so the checker can't miss it. A consumer that had crashed would have lost it.
pub(crate) fn dropped_canary(facts: &Facts) -> Option<String> {
    facts.log.iter().find_map(not_redelivered)
}

fn not_redelivered(logged: &LoggedEvent) -> Option<String> {
    let RunEvent::Reply(ReplyEvent::NotRedelivered { detail }) = &logged.event else { return None };
    Some(detail.clone())
}

/// Why the run can't pass, if this event alone shows that.
pub fn rules_out_pass(logged: &LoggedEvent) -> Option<String> {
    lost_reply(logged).or_else(|| failed_draw(logged)).or_else(|| not_redelivered(logged))
}

/// Why the run can't pass, if this event is of a reply that was dropped.
fn lost_reply(LoggedEvent { source: driver, event, .. }: &LoggedEvent) -> Option<String> {
    let RunEvent::Reply(ReplyEvent::Unreadable { detail }) = event else { return None };
    Some(format!(
        "{driver} could not record a reply of the store, which may have been damaged: {detail}; see logs/{driver}.log"
    ))
}

/// The values that the store returned and no operation's outcome holds. See [`Analysis::never_sent`].
pub fn unrecorded_values(facts: &Facts) -> BTreeSet<UnrecordedValue> {
    received(facts).map(|(_, value)| value).collect()
}

fn received(facts: &Facts) -> impl Iterator<Item = (Arrival, UnrecordedValue)> {
    let lists = replies(facts).filter_map(|(_, _, event)| match event {
        ReplyEvent::Received { when, group, values } => Some((*when, *group, values)),
        _ => None,
    });
    lists.flat_map(|(when, group, values)| {
        values.iter().map(move |&(value, key)| (when, UnrecordedValue { group, value, key }))
    })
}

/// No correct store returns a value that was never sent to that key. That is no violation, since the record has no
/// witness. A record with a gap may lack the value's write, and can't pass anyway.
pub(crate) fn misplaced_value(facts: &Facts, analysis: &Analysis) -> Option<String> {
    let Some(never_sent) = &analysis.never_sent else {
        let (_, value) = received(facts).next()?;
        return Some(format!(
            "the store returned {value}, and its write can't be looked for in a damaged record"
        ));
    };
    Some(match received(facts).find(|(_, value)| never_sent.contains(value))? {
        (Arrival::BeforeFailure, value) => value.never_sent(),
        (Arrival::AfterTimeout, value) => {
            format!("a reply that came after the timeout held {value}, to which no client sent it")
        }
    })
}

/// The failure of a client that may explain why the store was not seen to serve. A client that worked throughout the
/// second half of the wait would have seen that.
pub(crate) fn doubt(facts: &Facts, wait: Interval) -> Option<String> {
    let middle = wait.from + wait.until.since(wait.from) / 2;
    let is_within = |own: Interval| own.until.0 >= middle.0 && own.from.0 <= wait.until.0;
    replies(facts)
        .filter(|(_, own, _)| is_within(*own))
        .find_map(|(driver, _, event)| Some(format!("in {driver}, {}", event.client_failure()?)))
}
