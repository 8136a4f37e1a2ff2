//! The Kafka workload of Jepsen and Maelstrom, whose steps are `[:send key value]` and `[:poll]`.
//!
//! Each key is a topic with one partition. A poll does not say where it began. A consumer that was assigned its keys goes
//! on from its last message, or from offset 0 after a seek. Any other poll is taken to begin just after the nearest earlier
//! message that anybody consumed, so an acknowledged message is missing, as it is to Jepsen, if a later one was polled and
//! it never was.
//!
//! A `:fail` or an `:info` may have the results of its steps. The store did give those, so they are checked too. An `:ok`
//! poll may lack its result, which is not an empty one: it may have returned any message.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Completion, Decoder, Operation, member, misfit, written};
use crate::foreign::BEFORE_THE_FILE;
use crate::foreign::event::step_of;
use crate::foreign::layout::Parts;
use crate::foreign::output::{Origin, Output};
use crate::foreign::syntax::Edn;
use crate::initial::IMPLIED_WORKER;
use crate::log::{Call, Offset, Poll, Reply, Send, Settings};
use crate::{Model, Outcome, Place, Value};

#[derive(Default)]
pub(in crate::foreign) struct Kafka {
    topics: BTreeMap<String, Topic>,
    /// For each process that was assigned its keys, what is known of its position in them.
    consumers: FxHashMap<i64, Positions>,
    /// The sends of each operation with an unknown outcome. Only the whole file can show that one committed.
    unacknowledged: Vec<(Origin, Vec<Sent>)>,
    /// The line of the first `:ok` poll that has no result.
    lost_result: Option<u64>,
}

type Positions = FxHashMap<String, Position>;

/// The least and the greatest offset at which a consumer's next poll can begin.
#[derive(Clone, Copy)]
struct Position {
    least: Offset,
    greatest: Offset,
}

#[derive(Default)]
struct Topic {
    is_tested: bool,
    polls: Vec<Polled>,
}

struct Sent {
    key: String,
    value: Value,
    offset: Option<Offset>,
}

struct Polled {
    origin: Origin,
    from: Position,
    /// Never empty.
    messages: Messages,
    /// Whether its operation failed, so that its messages are still to be consumed.
    is_aborted: bool,
}

type Messages = Vec<(Offset, Value)>;

impl Position {
    const UNKNOWN: Position = Position { least: 0, greatest: Offset::MAX };

    fn at(offset: Offset) -> Position {
        Position { least: offset, greatest: offset }
    }
}

#[derive(PartialEq)]
pub(in crate::foreign) enum KafkaCall {
    Steps(Vec<Step>),
    Assign(SeeksToBeginning),
    /// Leaves the consumer's position to the store.
    Subscribe,
    /// Replaces the consumer, whatever its outcome.
    Crash,
    /// Neither sends nor moves the consumer.
    Inspect,
}

pub(in crate::foreign) struct SeeksToBeginning(bool);

/// A completion need not repeat it.
impl PartialEq for SeeksToBeginning {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(PartialEq)]
pub(in crate::foreign) enum Step {
    Send(String, Value),
    Poll,
}

impl Decoder for Kafka {
    type Call = KafkaCall;

    const FIELDS: &[&str] = &["seek-to-beginning?", "poll-ms", "rebalance-log", "unseen"];

    fn call(&self, Parts { f, value, event, .. }: &Parts) -> Result<KafkaCall, String> {
        Ok(match *f {
            "send" | "poll" | "txn" => {
                let steps = value.items().ok_or(NOT_A_STEP)?.iter().map(step).collect::<Result<_, _>>()?;
                KafkaCall::Steps(steps)
            }
            "assign" => {
                KafkaCall::Assign(SeeksToBeginning(*event.fields.field("seek-to-beginning?") == Edn::True))
            }
            "subscribe" => KafkaCall::Subscribe,
            "crash" => KafkaCall::Crash,
            "debug-topic-partitions" => KafkaCall::Inspect,
            _ => return Err(misfit(f, "Kafka", ":send, :poll, :txn, :assign, :subscribe and :crash")),
        })
    }

    fn decode(
        &mut self,
        Operation { origin, call, .. }: Operation<KafkaCall>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        match (call, &completion) {
            (KafkaCall::Steps(steps), _) => self.steps(origin, steps, &completion, output)?,
            (KafkaCall::Inspect, _)
            | (KafkaCall::Assign(_) | KafkaCall::Subscribe, Completion::Failed(_)) => {}
            (KafkaCall::Assign(SeeksToBeginning(seeks)), Completion::Ok(parts)) => {
                let keys = parts.value.items().unwrap_or_default().iter().filter_map(|key| topic(key).ok());
                let positions = self.consumers.entry(origin.process).or_default();
                let position = |key: &String| match positions.get(key) {
                    _ if seeks => Position::at(0),
                    // Jepsen's table does not show whether the consumer was rewound.
                    Some(&kept) if output.has_all_fields() => kept,
                    _ => Position::UNKNOWN,
                };
                *positions = keys.map(|key| (position(&key), key)).map(|(at, key)| (key, at)).collect();
            }
            _ => _ = self.consumers.remove(&origin.process),
        }
        Ok(())
    }

    fn finish(mut self, output: &mut Output) -> Model {
        output.note("Each key is checked as a topic with one partition, which worker -1 opens.");
        self.add_unacknowledged(output);
        if let Some(line) = self.lost_result {
            output.caveats.untested = Some(format!(
                "the poll on line {line} is :ok and has no result, so the file does not show which messages were \
                 polled; Jepsen could lose results from history.edn until September 2024, so check the run's history.txt"
            ));
        }
        for (key, Topic { is_tested, polls }) in self.topics {
            if is_tested || !polls.is_empty() {
                let (start, end) = (BEFORE_THE_FILE, BEFORE_THE_FILE);
                let origin = Origin { process: IMPLIED_WORKER, place: Place::default(), start, end };
                let opened = origin.ok(Reply::Opened { replicas: vec![Vec::new()] });
                output.add(origin, &key, Call::Open { partitions: 1 }, opened);
            }
            let offsets = |with_aborted: bool| -> BTreeSet<Offset> {
                let polls = polls.iter().filter(|poll| with_aborted || !poll.is_aborted);
                polls.flat_map(|poll| &poll.messages).map(|it| it.0).collect()
            };
            let (returned, consumed) = (offsets(true), offsets(false));
            for Polled { origin, from, messages, is_aborted } in polls {
                let (first, last) = (messages[0].0, messages[messages.len() - 1].0);
                let earlier = if is_aborted { &returned } else { &consumed }.range(..first).next_back();
                let unconsumed =
                    if self.lost_result.is_some() { first } else { earlier.map_or(0, |it| it + 1) };
                let from = unconsumed.min(from.greatest).max(from.least);
                // What a final poll lacks is called lost, which a message is not if another poll returned it.
                let is_final = self.lost_result.is_none()
                    && returned.range(from..).nth(messages.len()).is_none_or(|&next| next > last);
                let poll = Poll { partition: 0, from, replica: None, is_final };
                output.add(origin, &key, Call::Poll(poll), origin.ok(Reply::Polled { messages }));
            }
        }
        Settings::default().into()
    }
}

impl Kafka {
    fn steps(
        &mut self,
        origin: Origin,
        steps: Vec<Step>,
        completion: &Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let (is_ok, is_failed) =
            (matches!(completion, Completion::Ok(_)), matches!(completion, Completion::Failed(_)));
        if steps.len() > 1 && !is_failed {
            output.leave_unchecked(match is_ok {
                true => "the isolation of Kafka's transactions from each other is not checked",
                false => "whether an unacknowledged transaction took effect whole is not checked",
            });
        }
        let told = match completion.value() {
            Edn::List(told) => &told[..],
            other if is_ok && *other != Edn::Nil => return Err(NOT_A_STEP.into()),
            _ => &[],
        };
        let (mut sends, mut batches, mut has_untold_poll) = (Vec::new(), Vec::new(), false);
        for (index, asked) in steps.into_iter().enumerate() {
            let told = told.get(index).filter(|told| step(told).as_ref() == Ok(&asked));
            let result = told.and_then(step_of).map_or(&[][..], |(_, result)| result);
            // An operation that did not succeed may have an error in place of a result.
            match asked {
                Step::Send(key, value) => {
                    let offset =
                        sent_offset(result).or_else(|why| if is_ok { Err(why) } else { Ok(None) })?;
                    sends.push(Sent { key, value, offset });
                }
                Step::Poll if is_ok && result == [Edn::Nil] => {}
                Step::Poll => match polled(result).or_else(|why| if is_ok { Err(why) } else { Ok(None) })? {
                    Some(polled) => batches.extend(polled),
                    None => has_untold_poll = true,
                },
            }
        }
        match completion {
            Completion::Ok(_) => sends.into_iter().for_each(|sent| self.add_committed(origin, sent, output)),
            Completion::Failed(_) => {
                sends.into_iter().for_each(|it| output.add(origin, &it.key, send(it.value), Outcome::Failed));
            }
            Completion::Unknown(_) => self.unacknowledged.push((origin, sends)),
        }
        self.add_polls(origin, batches, completion);
        if has_untold_poll && is_ok {
            self.lost_result.get_or_insert(origin.place.completion_line.unwrap_or(origin.place.line));
            output.observe(origin.end);
        }
        if has_untold_poll && !is_failed {
            let positions =
                self.consumers.get_mut(&origin.process).into_iter().flat_map(Positions::values_mut);
            positions.for_each(|position| position.greatest = Offset::MAX);
        }
        Ok(())
    }

    /// Moves the consumer through one operation's batches. It must be rewound if that failed, and may be if it timed out.
    fn add_polls(&mut self, origin: Origin, batches: Vec<(String, Messages)>, completion: &Completion) {
        let is_aborted = matches!(completion, Completion::Failed(_));
        let mut consumer = self.consumers.get_mut(&origin.process);
        let mut within_operation = Positions::default();
        for (key, messages) in batches {
            let (Some(&(first, _)), Some(&(last, _))) = (messages.first(), messages.last()) else { continue };
            let mut from = Position::UNKNOWN;
            if let Some(positions) = &mut consumer {
                let position = positions.entry(key.clone()).or_insert(Position::UNKNOWN);
                from = within_operation.insert(key.clone(), Position::at(last + 1)).unwrap_or(*position);
                match completion {
                    Completion::Ok(_) => *position = Position::at(last + 1),
                    Completion::Failed(_) => position.greatest = position.greatest.min(first),
                    Completion::Unknown(_) => position.greatest = last + 1,
                }
            }
            self.topics.entry(key).or_default().polls.push(Polled { origin, from, messages, is_aborted });
        }
    }

    fn add_committed(&mut self, origin: Origin, Sent { key, value, offset }: Sent, output: &mut Output) {
        if offset.is_none() {
            output.leave_unchecked("the loss of an acknowledged message that has no offset is not checked");
        }
        let outcome =
            offset.map_or(Outcome::Unknown, |offset| origin.ok(Reply::Sent { offsets: vec![offset] }));
        output.add(origin, &key, send(value), outcome);
        self.topics.entry(key).or_default().is_tested |= offset.is_some();
    }

    /// An operation committed if any of its messages was polled. The offsets that it was given then hold.
    fn add_unacknowledged(&mut self, output: &mut Output) {
        let sends = self.unacknowledged.iter().flat_map(|(_, sends)| sends);
        let mut unpolled: FxHashSet<(&str, &Value)> = sends.map(|it| (it.key.as_str(), &it.value)).collect();
        for (key, topic) in &self.topics {
            for (_, value) in topic.polls.iter().flat_map(|poll| &poll.messages) {
                unpolled.remove(&(key.as_str(), value));
            }
        }
        let is_polled = |sent: &Sent| !unpolled.contains(&(sent.key.as_str(), &sent.value));
        let committed =
            Vec::from_iter(self.unacknowledged.iter().map(|(_, sends)| sends.iter().any(is_polled)));
        for ((origin, sends), has_committed) in
            std::mem::take(&mut self.unacknowledged).into_iter().zip(committed)
        {
            for sent in sends {
                match has_committed && sent.offset.is_some() {
                    true => self.add_committed(origin, sent, output),
                    false => output.add(origin, &sent.key, send(sent.value), Outcome::Unknown),
                }
            }
        }
    }
}

fn sent_offset(result: &[Edn]) -> Result<Option<Offset>, String> {
    match result.last().and_then(Edn::items) {
        Some([given, _]) if *given != Edn::Nil => offset(given).map(Some),
        _ => Ok(None),
    }
}

/// Each key's messages, or `None` if the step has no result.
fn polled(result: &[Edn]) -> Result<Option<Vec<(String, Messages)>>, String> {
    let batches = match result {
        [] | [Edn::Nil] => return Ok(None),
        [batches @ Edn::Map(_)] => batches,
        _ => return Err(NOT_A_BATCH.into()),
    };
    let batch = |(key, batch): (&Edn, &Edn)| Ok((topic(key)?, messages(batch)?));
    batches.fields().map(batch).collect::<Result<_, _>>().map(Some)
}

/// Go writes an empty slice as nil. A message that is nil, or has nil for its offset, is none that was sent.
fn messages(batch: &Edn) -> Result<Messages, String> {
    let pairs = if *batch == Edn::Nil { &[] } else { batch.items().ok_or(NOT_A_BATCH)? };
    let mut messages = Messages::new();
    for pair in pairs {
        let next = messages.last().map_or(0, |(at, _)| at + 1);
        messages.push(match (pair, pair.items()) {
            (Edn::Nil, _) | (_, Some([Edn::Nil, _])) => (next, member(&Edn::Nil)?),
            (_, Some([at, value])) => (offset(at)?, member(value)?),
            _ => return Err(NOT_A_BATCH.to_owned()),
        });
    }
    Ok(messages)
}

const NOT_A_STEP: &str = "`:value` is not a vector of steps; write each as [:send key value] or [:poll]";
const NOT_A_BATCH: &str = "this is not what a poll returns; write it as [:poll {key [[offset value] …]}]";

fn step(step: &Edn) -> Result<Step, String> {
    match step_of(step) {
        Some(("send", [key, value])) => {
            let value = if let Some([_, value]) = value.items() { value } else { value };
            Ok(Step::Send(topic(key)?, written(value)?))
        }
        Some(("poll", _)) => Ok(Step::Poll),
        _ => Err(NOT_A_STEP.into()),
    }
}

fn send(value: Value) -> Call {
    Call::Send(Send { messages: vec![(0, value)], transaction: None })
}

/// JSON makes a string of a map's key, so 5 and "5" are one topic.
fn topic(key: &Edn) -> Result<String, String> {
    let name = key.int().map(|number| number.to_string()).or_else(|| key.name().map(str::to_owned));
    name.ok_or_else(|| "this is not a key; use an integer, a string or a keyword".into())
}

fn offset(given: &Edn) -> Result<Offset, String> {
    let offset = given.int().and_then(|number| number.try_into().ok());
    offset.ok_or_else(|| "this is not an offset; make it a whole number from 0".into())
}
