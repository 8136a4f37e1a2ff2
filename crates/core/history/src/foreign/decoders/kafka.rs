//! The Kafka workload of Jepsen and Maelstrom, whose steps are `[:send key value]` and `[:poll]`.
//!
//! Each key is a topic with one partition. A poll does not say where it began. A consumer that was assigned its keys goes
//! on from its last message. Any other poll is taken to begin just after the nearest earlier message that anybody polled,
//! so an acknowledged message is missing, as it is to Jepsen, if a later one was polled and it never was.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::{Completion, Decoder, Operation, misfit, written};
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
    /// For each process that was assigned its keys, the next offset of each that it has polled since it got that key.
    positions: FxHashMap<i64, FxHashMap<String, Offset>>,
}

#[derive(Default)]
struct Topic {
    is_tested: bool,
    polls: Vec<Polled>,
}

struct Polled {
    origin: Origin,
    from: Option<Offset>,
    messages: Vec<(Offset, Value)>,
}

#[derive(PartialEq)]
pub(in crate::foreign) enum KafkaCall {
    Steps(Vec<Step>),
    Assign(SeeksToBeginning),
    /// Leaves the consumer's position to the store.
    Reposition,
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

    const FIELDS: &[&str] = &["seek-to-beginning?", "poll-ms", "rebalance-log"];

    fn call(&self, Parts { f, value, event, .. }: &Parts) -> Result<KafkaCall, String> {
        Ok(match *f {
            "send" | "poll" | "txn" => {
                let steps = value.items().ok_or(NOT_A_STEP)?.iter().map(step).collect::<Result<_, _>>()?;
                KafkaCall::Steps(steps)
            }
            "assign" => {
                KafkaCall::Assign(SeeksToBeginning(*event.fields.field("seek-to-beginning?") == Edn::True))
            }
            "subscribe" | "crash" => KafkaCall::Reposition,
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
            (KafkaCall::Inspect, _) => {}
            (KafkaCall::Assign(SeeksToBeginning(seeks)), Completion::Ok(parts)) => {
                let may_seek = seeks || !output.has_all_fields();
                let keys = parts.value.items().filter(|_| !may_seek).unwrap_or_default();
                let kept: BTreeSet<String> = keys.iter().filter_map(|key| topic(key).ok()).collect();
                self.positions.entry(origin.process).or_default().retain(|key, _| kept.contains(key));
            }
            (KafkaCall::Assign(_) | KafkaCall::Reposition, _) => _ = self.positions.remove(&origin.process),
            (KafkaCall::Steps(steps), Completion::Ok(parts)) => {
                if steps.len() > 1 {
                    output.leave_unchecked(
                        "the isolation of Kafka's transactions from each other is not checked",
                    );
                }
                let results = parts.value.items().ok_or(NOT_A_STEP)?.iter().filter_map(step_of);
                for (step, (_, result)) in steps.into_iter().zip(results) {
                    match step {
                        Step::Send(key, value) => self.sent(origin, key, value, result, output)?,
                        Step::Poll => self.polled(origin, result)?,
                    }
                }
            }
            (KafkaCall::Steps(steps), _) => {
                let is_failed = matches!(completion, Completion::Failed(_));
                if !is_failed && steps.len() > 1 {
                    output.leave_unchecked(
                        "whether an unacknowledged transaction took effect whole is not checked",
                    );
                }
                for step in steps {
                    match step {
                        Step::Send(key, value) => {
                            let outcome = if is_failed { Outcome::Failed } else { Outcome::Unknown };
                            output.add(origin, &key, send(value), outcome);
                        }
                        // The consumer may have moved on, or been rewound.
                        Step::Poll => _ = self.positions.entry(origin.process).and_modify(|it| it.clear()),
                    }
                }
            }
        }
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note("Each key is checked as a topic with one partition, which worker -1 opens.");
        for (key, Topic { is_tested, polls }) in self.topics {
            if is_tested || !polls.is_empty() {
                let (start, end) = (BEFORE_THE_FILE, BEFORE_THE_FILE);
                let origin = Origin { process: IMPLIED_WORKER, place: Place::default(), start, end };
                let opened = origin.ok(Reply::Opened { replicas: vec![Vec::new()] });
                output.add(origin, &key, Call::Open { partitions: 1 }, opened);
            }
            let seen: BTreeSet<Offset> =
                polls.iter().flat_map(|poll| &poll.messages).map(|it| it.0).collect();
            for Polled { origin, from, messages } in polls {
                let from = from.or_else(|| Some(seen.range(..messages[0].0).next_back()? + 1)).unwrap_or(0);
                // What a final poll lacks is called lost, which a message is not if another poll returned it.
                let last = messages[messages.len() - 1].0;
                let is_final = seen.range(from..).nth(messages.len()).is_none_or(|&next| next > last);
                let poll = Poll { partition: 0, from, replica: None, is_final };
                output.add(origin, &key, Call::Poll(poll), origin.ok(Reply::Polled { messages }));
            }
        }
        Settings::default().into()
    }
}

impl Kafka {
    fn sent(
        &mut self,
        origin: Origin,
        key: String,
        value: Value,
        result: &[Edn],
        output: &mut Output,
    ) -> Result<(), String> {
        let outcome = match result.last().and_then(Edn::items) {
            Some([given, _]) if *given != Edn::Nil => {
                origin.ok(Reply::Sent { offsets: vec![offset(given)?] })
            }
            _ => {
                output
                    .leave_unchecked("the loss of an acknowledged message that has no offset is not checked");
                Outcome::Unknown
            }
        };
        let is_acknowledged = outcome != Outcome::Unknown;
        output.add(origin, &key, send(value), outcome);
        self.topics.entry(key).or_default().is_tested |= is_acknowledged;
        Ok(())
    }

    fn polled(&mut self, origin: Origin, result: &[Edn]) -> Result<(), String> {
        let batches = match result {
            [] | [Edn::Nil] => return Ok(()),
            [batches @ Edn::Map(_)] => batches,
            _ => return Err(NOT_A_BATCH.into()),
        };
        for (key, batch) in batches.fields() {
            let message = |pair: &Edn| match pair.items() {
                Some([at, value]) => Ok((offset(at)?, written(value)?)),
                _ => Err(NOT_A_BATCH.to_owned()),
            };
            let messages = batch.items().ok_or(NOT_A_BATCH)?.iter().map(message);
            let (key, messages) = (topic(key)?, messages.collect::<Result<Vec<_>, _>>()?);
            let Some((last, _)) = messages.last() else { continue };
            let from =
                self.positions.get_mut(&origin.process).and_then(|it| it.insert(key.clone(), last + 1));
            self.topics.entry(key).or_default().polls.push(Polled { origin, from, messages });
        }
        Ok(())
    }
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
