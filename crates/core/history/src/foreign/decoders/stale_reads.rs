//! Workloads whose reads may be stale: Jepsen's sets, counters and banks.
//!
//! Faultline's models of these are linearizable, which the workloads don't promise. So each read is first held to the
//! workload's own rule, and the checker gets a key's writes with one or two of its reads, chosen so that they are
//! linearizable exactly if every read keeps that rule. A violation thus has a witness that the verifier confirms, and
//! `faultline-verify` confirms a pass by applying the rule again. The whole file is held in memory for the choice.

use std::collections::BTreeMap;

use super::{Completion, Operation};
use crate::foreign::output::{Origin, Output};
use crate::foreign::syntax::Edn;
use crate::{Call, Operations, Options, Outcome, Reply};

/// Passes each operation on at once if the user asks for linearizability.
pub(super) struct StaleReads<M: Operations> {
    /// Whether a read shows the effect of some write, given the first answered read of its key.
    shows_write: fn(&M::Reply, &M::Reply) -> bool,
    first_reads: BTreeMap<String, M::Reply>,
    are_allowed: bool,
    keys: BTreeMap<String, Vec<Held<M>>>,
    /// For each key that has been passed on, whether an answered read was.
    was_read: BTreeMap<String, bool>,
    writes: BTreeMap<String, Writes>,
}

/// One key's acknowledged writes.
#[derive(Default)]
struct Writes {
    all: usize,
    /// The starts of those that began after every answered read had begun.
    unread: Vec<i64>,
    last_read_start: Option<i64>,
}

pub(super) struct Held<M: Operations> {
    pub origin: Origin,
    pub call: M::Call,
    pub reply: Option<M::Reply>,
    pub has_failed: bool,
    /// Whether the file says that the store had been given time to converge.
    pub is_final: bool,
}

/// The reads of a key that go to the checker, by index.
pub(super) enum Chosen {
    Decisive(Vec<usize>),
    /// These keep the workload's rule if they are linearizable, and may do so even if not. The text is for that case.
    Sufficient(Vec<usize>, &'static str),
}

/// The reads that began after every write had. A test that marks its final reads ends with them.
pub(super) fn reads_after_the_load<M: Operations>(ops: &[Held<M>]) -> impl Iterator<Item = &Held<M>> {
    let last_write = ops.iter().filter(|op| !M::observes(&op.call)).map(|write| write.origin.start.0).max();
    ops.iter().filter(move |op| M::observes(&op.call) && Some(op.origin.start.0) > last_write)
}

impl<M: Operations> StaleReads<M>
where
    M::Call: Into<Call>,
    M::Reply: Into<Reply>,
{
    pub fn new(options: &Options, shows_write: fn(&M::Reply, &M::Reply) -> bool) -> Self {
        StaleReads {
            shows_write,
            first_reads: BTreeMap::new(),
            are_allowed: !options.linearizable,
            keys: BTreeMap::new(),
            was_read: BTreeMap::new(),
            writes: BTreeMap::new(),
        }
    }

    /// `reply` reads the value of an `:ok`.
    pub fn add(
        &mut self,
        Operation { origin, key, call }: Operation<M::Call>,
        completion: Completion,
        reply: impl FnOnce(&Edn) -> Result<M::Reply, String>,
        output: &mut Output,
    ) -> Result<(), String> {
        let has_failed = matches!(completion, Completion::Failed(_));
        let mut op = Held::<M> { origin, call, reply: None, has_failed, is_final: origin.place.is_final };
        if let Completion::Ok(parts) = completion {
            let reply = op.reply.insert(reply(&parts.value)?);
            let writes = self.writes.entry(key.clone()).or_default();
            if M::observes(&op.call) {
                if (self.shows_write)(
                    reply,
                    self.first_reads.entry(key.clone()).or_insert_with(|| reply.clone()),
                ) {
                    output.observe_write();
                }
                writes.unread.retain(|&start| origin.start.0 < start);
                writes.last_read_start = writes.last_read_start.max(Some(origin.start.0));
            } else {
                writes.all += 1;
                writes
                    .unread
                    .extend(Some(origin.start.0).filter(|&start| writes.last_read_start < Some(start)));
            }
        }
        match self.are_allowed {
            true => self.keys.entry(key).or_default().push(op),
            false => {
                *self.was_read.entry(key.clone()).or_default() |= M::observes(&op.call) && op.reply.is_some();
                Self::pass_on(op, &key, output);
            }
        }
        Ok(())
    }

    /// `choose` gets each key's operations in the order of their completions. `rule` is what it requires.
    pub fn finish(mut self, rule: &str, choose: impl Fn(&mut [Held<M>]) -> Chosen, output: &mut Output) {
        const REMEDY: &str = "add `--consistency strict-serializable` if the store promises linearizability";
        if self.are_allowed {
            output.note(&format!(
                "As in Jepsen, {rule}. Every read was held to that, and only the reads that decide it are counted. \
                 That allows stale reads; {REMEDY}."
            ));
        }
        for (key, mut ops) in self.keys {
            let mut reads = match choose(&mut ops) {
                Chosen::Decisive(reads) => reads,
                Chosen::Sufficient(reads, why) => {
                    output.caveats.ambiguous_keys.insert(key.clone(), format!("{why}; {REMEDY}"));
                    reads
                }
            };
            self.was_read.insert(key.clone(), !reads.is_empty());
            reads.sort_unstable();
            for (index, op) in ops.into_iter().enumerate() {
                if !M::observes(&op.call) || op.reply.is_none() || reads.binary_search(&index).is_ok() {
                    Self::pass_on(op, &key, output);
                } else {
                    output.observe(op.origin.end);
                }
            }
        }
        let unread = self.was_read.into_iter().find(|(_, was_read)| !was_read);
        // A test's time limit cuts its last keys short, which matters only if they have much of the file.
        let all: usize = self.writes.values().map(|writes| writes.all).sum();
        self.writes.retain(|_, writes| 2 * writes.unread.len() > writes.all);
        let is_much = 4 * self.writes.values().map(|writes| writes.unread.len()).sum::<usize>() > all;
        let mostly_unread = self.writes.pop_first().filter(|_| is_much);
        let why = match (unread, mostly_unread) {
            (Some((key, _)), _) => format!("no read that decides key {key} was answered"),
            (_, Some((key, Writes { all, unread, .. }))) => {
                format!(
                    "{} of the {all} acknowledged writes of key {key} began after its last answered read",
                    unread.len()
                )
            }
            _ => return,
        };
        output.caveats.untested = Some(format!("{why}, so a lost write would go unseen"));
    }

    fn pass_on(Held { origin, call, reply, has_failed, .. }: Held<M>, key: &str, output: &mut Output) {
        let unanswered = if has_failed { Outcome::Failed } else { Outcome::Unknown };
        output.add(origin, key, call, reply.map_or(unanswered, |reply| origin.ok(reply)));
    }
}
