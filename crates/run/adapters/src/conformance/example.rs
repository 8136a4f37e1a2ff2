//! Checks an adapter of any group model, by running the model's example and checking its history.
//!
//! The example is run once undisturbed, and then once for each reply to each of its writes, with that reply lost. The
//! store is healthy, so an illegal history is the adapter's mistake: it reported a write as failed that took effect,
//! or sent it twice. It is also run once for each call, with that call's request lost.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use analysis::KeyVerdict;
use anyhow::{Context, Result, ensure};
use history::transaction::{self, Writes};
use history::{
    Call, GroupCall, GroupModel, GroupReply, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time,
    Value, eventual, log, scan, ttl, watch,
};
use tokio::time::{Instant, sleep, timeout};

use crate::conformance::checks::{Check, check_of, made_up};
use crate::conformance::damage::Search;
use crate::conformance::leaders;
use crate::conformance::missing_answers::MissingAnswers;
use crate::conformance::relay::{Loss, Relay};
use crate::conformance::values::{AWKWARD, DIGITS, Values};
use crate::conformance::watched_key::ANSWER_TIMEOUT;
use crate::{Adapter, Client, Failure, Key, visit_reply_values};

/// A call may take several exchanges with the store, and each reply is lost in turn. The rule can't be checked for a call
/// that has this many.
const MAX_REPLIES: usize = 64;
/// A consumer gets replies for as long as it cares to wait, so only its first are lost.
const REPLIES_OF_A_CONSUMER: usize = 4;
/// How long to wait after a lost reply for a retry to take effect.
const RETRY_WAIT: Duration = Duration::from_millis(200);

pub struct Example {
    pub model: GroupModel,
    /// Reaches `node` through `relay`.
    pub adapter: Arc<dyn Adapter>,
    pub direct: Arc<dyn Adapter>,
    pub values: Values,
    pub relay: Relay,
    pub node: NodeId,
    pub timeout: Duration,
    /// How long a call whose reply is lost is awaited. A program may retry for as long as a run lets it live.
    pub answer_wait: Duration,
    pub missing_answers: MissingAnswers,
    pub groups_used: u64,
    /// How long `prepare` may take to be `ok`.
    pub ready_limit: Duration,
}

/// Which reply to which call of the example is lost, and how.
#[derive(Clone, Copy)]
pub(super) struct LostReply {
    call: usize,
    /// `None` if the request is lost.
    reply: Option<usize>,
    loss: Loss,
}

/// One run of the example.
pub(super) struct Play {
    pub ops: Vec<Op>,
    /// False if the call had fewer replies, or was answered only once its requests could pass.
    was_lost: bool,
    /// For each call, how often the store was sent the value of its [blind write](blind_write).
    copies_sent: Vec<usize>,
}

impl Example {
    pub async fn checks(mut self, names_leaders: bool) -> Result<Vec<Check>> {
        let undisturbed = self.play_once_served().await?;
        let legality = self.play_each_variant().await;
        let is_legal = matches!(legality, Ok(None));
        let mut checks = vec![check_of("the model's example has a legal history", legality)];
        if is_legal {
            checks.extend(self.check_lifetimes(undisturbed.ops.len()).await);
        }
        if is_legal && names_leaders {
            checks.push(check_of(leaders::LATE_REPLY_RULE, self.shift_after_leader().await));
        }
        for (loss, rule) in [
            (Loss::Silence, "a timeout is unknown, and nothing is sent again"),
            (Loss::HangUp, "a closed connection is unknown, and nothing is sent again"),
        ] {
            checks.push(check_of(rule, self.lose_each_reply(&undisturbed, loss).await));
        }
        checks.extend(self.damage_a_reply(&undisturbed.ops).await?);
        Ok(checks)
    }

    /// A new store may be ready and still refuse its first request of some kind, as Kafka does while it loads a coordinator.
    /// A program's first request may time out, as while a JVM loads classes.
    async fn play_once_served(&mut self) -> Result<Play> {
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        loop {
            match self.play(None).await {
                Err(error)
                    if matches!(error.downcast_ref(), Some(Failure::Certain(_) | Failure::Unknown(_)))
                        && Instant::now() < deadline =>
                {
                    sleep(RETRY_WAIT).await
                }
                play => return play,
            }
        }
    }

    async fn shift_after_leader(&mut self) -> Result<Option<String>> {
        leaders::delay_replies(self.adapter.as_ref(), &self.relay, self.timeout).await;
        let evidence = match self.play_once_served().await {
            Ok(play) => self.objection(&play.ops)?,
            Err(error) if matches!(error.downcast_ref(), Some(Failure::Unreadable(_))) => {
                Some(format!("{error:#}."))
            }
            Err(error) => return Err(error),
        };
        Ok(evidence.as_deref().map(leaders::late_reply))
    }

    /// A plan with both kinds of write gives each group only one, and its example has appends.
    async fn play_each_variant(&mut self) -> Result<Option<String>> {
        let (planned, objection) = (self.model, self.play_with_each_filler().await?);
        let (GroupModel::Transaction(settings @ transaction::Settings { writes: Writes::Both, .. }), None) =
            (planned, &objection)
        else {
            return Ok(objection);
        };
        self.model =
            GroupModel::Transaction(transaction::Settings { writes: Writes::Conditional, ..settings });
        let objection = self.play_with_each_filler().await;
        self.model = planned;
        objection
    }

    async fn play_with_each_filler(&mut self) -> Result<Option<String>> {
        for filler in AWKWARD {
            self.values.filler = filler;
            let ops = self.play(None).await?.ops;
            if let Some(objection) = self.objection(&ops)? {
                return Ok(Some(objection));
            }
        }
        Ok(None)
    }

    /// Repeats the `example` up to the first call that returned a value.
    async fn damage_a_reply(&mut self, example: &[Op]) -> Result<Option<Check>> {
        for search in Search::IN_TURN {
            let (group, mut client) = (self.new_group(), self.connect().await?);
            self.missing_answers.take();
            for op in example {
                let (Call::Group(call), Some(Reply::Group(reply))) = (&op.call, op.reply()) else { break };
                let mut request = GroupCall::clone(call);
                request.visit_values(&mut |value| self.values.encode(value));
                let answer = within(self.answer_wait, client.perform_call(group, &request));
                let Some(mut value) = values_in(call, reply).into_iter().next() else {
                    answer.await.ok();
                    continue;
                };
                self.values.encode(&mut value);
                if let Some(answer) = self.relay.damage(search, value.as_bytes(), answer).await {
                    self.adapter.await_abandoned().await;
                    let is_intact = answer.map(|reply| {
                        let returned = values_in(call, &reply);
                        returned.contains(&value) && returned.into_iter().all(|it| self.values.is_intact(it))
                    });
                    return Ok(search.check(is_intact, &self.missing_answers));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn new_group(&mut self) -> Key {
        self.groups_used += 1;
        Key(self.groups_used - 1)
    }

    async fn lose_each_reply(&mut self, undisturbed: &Play, loss: Loss) -> Result<Option<String>> {
        self.require_example(&undisturbed.ops)?;
        self.missing_answers.take();
        let calls = |is_wanted: fn(&GroupCall) -> bool| {
            let ops = undisturbed.ops.iter().enumerate();
            ops.filter(move |(_, op)| matches!(&op.call, Call::Group(call) if is_wanted(call)))
        };
        let mut replies_lost = 0;
        for (call, op) in calls(|call| !call.observes()) {
            let is_buffered = matches!(&op.call, Call::Group(call) if call.is_buffered());
            for reply in (0..).take_while(|reply| !is_buffered || *reply < REPLIES_OF_A_CONSUMER) {
                ensure!(
                    reply < MAX_REPLIES,
                    "a {} has {MAX_REPLIES} replies or more, too many to lose each",
                    op.call.name()
                );
                let play = self.play(Some(LostReply { call, reply: Some(reply), loss })).await?;
                let Play { ops, was_lost: true, copies_sent } = play else { break };
                replies_lost += 1;
                let repetition = (copies_sent.get(call) > undisturbed.copies_sent.get(call))
                    .then(|| "The value was sent again. Turn off the client library's retries.".to_owned());
                if let Some(why) = self.objection(&ops)?.or(repetition) {
                    let (name, outcome) = (op.call.name(), ops[call].outcome.name());
                    return Ok(Some(format!(
                        "A reply to a {name} was lost, and the adapter answered {outcome}. {why}"
                    )));
                }
                if let Some(mistake) = self.missing_answers.take() {
                    return Ok(Some(mistake));
                }
            }
        }
        ensure!(
            replies_lost > 0,
            "the adapter must go by TCP to the node that it is given, which here is a relay"
        );
        for (call, op) in calls(needs_the_store) {
            let Play { ops, was_lost, .. } = self.play(Some(LostReply { call, reply: None, loss })).await?;
            let invention = (was_lost && ops[call].is_ok()).then(|| made_up(op.call.name()));
            if let Some(mistake) = invention.or(self.missing_answers.take()) {
                return Ok(Some(mistake));
            }
        }
        self.lose_reply_to_a_blind_write(loss).await
    }

    fn require_example(&self, ops: &[Op]) -> Result<()> {
        ensure!(!ops.is_empty(), "the {} model has no example", self.model.name());
        Ok(())
    }

    pub(super) fn objection(&self, ops: &[Op]) -> Result<Option<String>> {
        self.require_example(ops)?;
        let history = KeyHistory { model: Model::Group(self.model), drained: false, ops };
        Ok(match KeyVerdict::on(history, &Default::default()) {
            KeyVerdict::Violated { kind, explanation, .. } => {
                Some(format!("The history shows {kind}: {explanation}"))
            }
            KeyVerdict::Passed { .. } => None,
            KeyVerdict::Unknown { reason } => anyhow::bail!(reason),
        })
    }

    async fn play(&mut self, lost: Option<LostReply>) -> Result<Play> {
        self.play_with(lost, async |_| Ok(false)).await
    }

    /// Runs the example on a new group. `before_call` is told how many calls have been made, and says whether the next
    /// needs a new client.
    pub(super) async fn play_with(
        &mut self,
        lost: Option<LostReply>,
        before_call: impl AsyncFn(usize) -> Result<bool>,
    ) -> Result<Play> {
        let (group, began) = (self.new_group(), Instant::now());
        let now = || Time(began.elapsed().as_nanos() as i64);
        let (mut ops, mut was_lost, mut client) = (Vec::new(), false, self.connect().await?);
        let mut copies_sent = Vec::new();
        while let Some(call) = self.next_call(&ops)? {
            if before_call(ops.len()).await? {
                client = self.connect().await?;
            }
            let (start, mut request) = (now(), call.clone());
            request.visit_values(&mut |value| self.values.encode(value));
            self.relay.take_requests();
            let mut before_loss = Vec::new();
            let answer = match lost.filter(|lost| lost.call == ops.len()) {
                Some(lost) => {
                    self.perform_losing(
                        client.as_mut(),
                        group,
                        &request,
                        lost,
                        &mut was_lost,
                        &mut before_loss,
                    )
                    .await
                }
                None => within(ANSWER_TIMEOUT, client.perform_call(group, &request)).await,
            };
            let outcome = match answer {
                Ok(mut reply) => {
                    ensure!(call.fits(&reply), "`{call}` was answered with `{reply}`");
                    reply.visit_values(&mut |value| self.values.decode(value));
                    Outcome::Ok { end: now(), reply: Reply::Group(reply.into()) }
                }
                Err(failure) if lost.is_none() => {
                    return Err(failure).with_context(|| format!("`{call}` was not ok on a healthy store"));
                }
                Err(Failure::Unreadable(why))
                    if lost.is_some_and(|lost| matches!(lost.loss, Loss::Silence)) =>
                {
                    anyhow::bail!(
                        "`{call}` was unreadable when a reply timed out, which makes a run invalid: {why}"
                    )
                }
                Err(Failure::Certain(_)) => Outcome::Failed,
                Err(Failure::Unknown(_) | Failure::Unreadable(_)) => Outcome::Unknown,
            };
            // The session of a lost reply may be dead, and its later calls would then not show a false `failed`.
            let is_disturbed = outcome == Outcome::Failed && lost.is_some_and(|lost| lost.call == ops.len());
            if outcome == Outcome::Unknown || is_disturbed || !client.is_open() {
                sleep(RETRY_WAIT).await;
                client = self.connect().await?;
            }
            // A client may follow a redirection, so a copy counts only if there is one on each side of the lost reply.
            let sides = [before_loss, self.relay.take_requests()];
            let copies = |value: &[u8]| {
                let on_side =
                    |side: &Vec<u8>| side.windows(value.len()).filter(|bytes| *bytes == value).count();
                sides.iter().map(on_side).min().unwrap_or(0)
            };
            copies_sent.push(blind_write(&request).map_or(0, |value| copies(&value.as_bytes()[..DIGITS])));
            let (id, call) = (OpId { worker: 0, seq: ops.len() as u64 }, Call::Group(call.into()));
            ops.push(Op {
                id,
                call,
                start,
                outcome,
                skew: Skew(0),
                host: None,
                node: Some(self.node),
                revisions: None,
            });
            if lost.is_some_and(|lost| lost.reply.is_none() && lost.call < ops.len()) {
                break;
            }
        }
        Ok(Play { ops, was_lost, copies_sent })
    }

    fn next_call(&self, earlier: &[Op]) -> Result<Option<GroupCall>> {
        Ok(match self.model {
            GroupModel::Own(settings) => {
                model_file::ModelFile::open(settings)?.example(earlier)?.map(GroupCall::Own)
            }
            built_in => built_in.example(earlier),
        })
    }

    async fn perform_losing(
        &self,
        client: &mut dyn Client,
        group: Key,
        request: &GroupCall,
        lost: LostReply,
        was_lost: &mut bool,
        before_loss: &mut Vec<u8>,
    ) -> Result<GroupReply, Failure> {
        let Some(reply) = lost.reply else {
            let answer = within(self.answer_wait, client.perform_call(group, request));
            let answer = self.relay.swallow(lost.loss, 3 * self.timeout, answer).await;
            *was_lost = answer.is_some();
            return answer.unwrap_or_else(|| Err(Failure::unknown("timed out")));
        };
        let mut replies = self.relay.intercept();
        let (mut answer, mut seen) = (pin!(within(self.answer_wait, client.perform_call(group, request))), 0);
        loop {
            tokio::select! {
                answer = &mut answer => return answer,
                Some(held) = replies.recv() => {
                    if seen == reply {
                        *before_loss = self.relay.take_requests();
                        *was_lost = held.lose(lost.loss);
                    }
                    seen += 1;
                }
            }
        }
    }

    pub(super) async fn connect(&self) -> Result<Box<dyn Client>> {
        timeout(ANSWER_TIMEOUT, self.adapter.connect(self.node)).await.context("connecting")?
    }
}

fn values_in(call: &GroupCall, reply: &GroupReply) -> Vec<Value> {
    let mut values = Vec::new();
    visit_reply_values(call, reply, |_, value| values.push(value.clone()));
    values
}

/// The value of a write whose repetition leaves the example legal, but in a run could undo a later write.
fn blind_write(call: &GroupCall) -> Option<&Value> {
    match call {
        GroupCall::Scan(scan::Call::Put { value, .. })
        | GroupCall::Eventual(eventual::Call::Write { value })
        | GroupCall::Ttl(ttl::Call(eventual::Call::Write { value })) => Some(value),
        _ => None,
    }
}

/// Whether no client can rightly answer `ok` unaided. A poll may return what has arrived, an id may come from a block that
/// was reserved earlier, and an abort needs no consent.
fn needs_the_store(call: &GroupCall) -> bool {
    match call {
        GroupCall::Log(log::Call::Send(send)) => !send.aborts(),
        GroupCall::Log(log::Call::Open { .. } | log::Call::Poll(_) | log::Call::Consume { .. })
        | GroupCall::Watch(watch::Call::Poll(_))
        | GroupCall::UniqueIds(_) => false,
        _ => true,
    }
}

pub async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout(limit, call).await.unwrap_or_else(|_| Err(Failure::unknown("timed out")))
}
