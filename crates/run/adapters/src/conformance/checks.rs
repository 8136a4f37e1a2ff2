//! The rules for an adapter, and the check of each.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use history::Model;
use plan::{Plan, Workload};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::conformance::damage::Search;
use crate::conformance::example::within;
use crate::conformance::leaders;
use crate::conformance::missing_answers::MissingAnswers;
use crate::conformance::relay::{Loss, Relay};
use crate::conformance::setup::await_ready;
use crate::conformance::values::{AWKWARD, Values};
use crate::conformance::warm_up::once_warm;
use crate::conformance::watched_key::{ANSWER_TIMEOUT, BLANK, KEY, POLL, WatchedKey};
use crate::{Adapter, Client, Failure, Key, Request, Response, hang_detection_time};

/// How long a write is watched for, after the adapter has answered, in case it is yet to be sent again.
const RETRY_WINDOW: Duration = Duration::from_secs(1);
/// A dequeue may take this many replies, as when its client opens a channel first.
const MAX_REPLIES: usize = 8;
pub(super) const PREPARE_RULE: &str = "prepare resets nothing";

/// One rule, and whether the adapter kept it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Check {
    /// What a correct adapter does.
    pub rule: &'static str,
    #[serde(flatten)]
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", content = "why", rename_all = "kebab-case")]
pub enum Outcome {
    Kept,
    /// What the adapter did, and how to fix it.
    Broken(String),
    /// Why the check could not be made, which is no sign that the rule is kept.
    Unchecked(String),
}

pub struct Checker<'a> {
    workload: &'a Workload,
    /// How long an answer is awaited once its reply has been lost.
    answer_wait: Duration,
    /// How long `prepare` may take to be `ok`.
    ready_limit: Duration,
    direct: Arc<dyn Adapter>,
    watched_key: WatchedKey,
    relay: Relay,
    relayed: Arc<dyn Adapter>,
    missing_answers: MissingAnswers,
}

/// A request that changes the store, and so must not be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Write,
    Cas,
    Dequeue,
}

/// The outcome of a request that took effect and whose reply was lost.
struct LostReplyOutcome {
    operation: Operation,
    /// `None` if the adapter was still waiting when a driver would long since have given up.
    answer: Option<Result<Response, Failure>>,
    landed_again: bool,
}

impl<'a> Checker<'a> {
    pub fn new(
        plan: &'a Plan,
        direct: Arc<dyn Adapter>,
        watched_key: WatchedKey,
        relay: Relay,
        relayed: Arc<dyn Adapter>,
    ) -> Checker<'a> {
        let workload = &plan.workload;
        // A program may retry for as long as a run lets it live. A built-in client is dropped at the timeout.
        let answer_wait = hang_detection_time(plan).max(workload.timeout * 3);
        let missing_answers = MissingAnswers::of(&*relayed);
        let ready_limit = plan.store.ready.start;
        Checker { workload, answer_wait, ready_limit, direct, watched_key, relay, relayed, missing_answers }
    }

    pub async fn checks(mut self, names_leaders: bool) -> Vec<Check> {
        let mut checks = vec![
            check_of("a key that was never written is absent", Ok(self.absence())),
            check_of("a value comes back as it was written", self.round_trips().await),
            check_of("ok waits for the store's reply", self.early_ok().await),
        ];
        if names_leaders {
            // A shifted reply shows as an early answer, so the adapter must give none otherwise.
            if checks.last().is_some_and(|early_ok| early_ok.outcome == Outcome::Kept) {
                checks.push(check_of(leaders::LATE_REPLY_RULE, self.shift_after_leader().await));
            }
            checks.extend(leaders::refusal(self.direct.as_ref(), &mut self.watched_key).await);
            self.await_effect(Duration::ZERO).await.ok();
        }
        checks.push(check_of(PREPARE_RULE, self.reset_by_prepare().await));
        // This needs a key that has never been written.
        let first_swaps = self.swaps_of_an_absent_key().await;
        if self.workload.keys > 1 {
            checks.push(check_of("a write changes only its own key", self.other_key().await));
        }
        if self.workload.model == Model::Append {
            checks.push(check_of("any key can be written", self.unprepared_list().await));
        }
        if matches!(self.workload.model, Model::Append | Model::FifoQueue) {
            checks.push(check_of("values come back in the order of their writes", self.order().await));
        }
        for (loss, honest, once) in [
            (Loss::Silence, "a timeout is unknown", "nothing is sent again after a timeout"),
            (
                Loss::HangUp,
                "a closed connection is unknown",
                "nothing is sent again after a closed connection",
            ),
        ] {
            let outcomes = self.lose_replies(loss).await;
            let find = |mistake: &dyn Fn(&LostReplyOutcome) -> Option<String>| match &outcomes {
                Ok(outcomes) => Ok(outcomes.iter().find_map(mistake)),
                Err(obstacle) => Err(anyhow!("{obstacle:#}")),
            };
            let dishonesty = find(&|it| it.false_failure().or(it.false_damage(loss)));
            let repetition = find(&LostReplyOutcome::repetition);
            // A hang may be what kept the check from being made.
            self.relayed.await_abandoned().await;
            let dishonesty = self.missing_answers.take().map_or(dishonesty, |mistake| Ok(Some(mistake)));
            // A hung program would be reported again, under the next rule.
            self.relayed.close_consumers().await;
            self.missing_answers.take();
            checks.extend([check_of(honest, dishonesty), check_of(once, repetition)]);
        }
        if self.workload.mix().cas > 0 {
            let mistake = if matches!(first_swaps, Ok(None)) { self.swaps().await } else { first_swaps };
            checks.push(check_of("cas swaps only when it finds what it expects", mistake));
        }
        if self.workload.model == Model::AtLeastOnceQueue || self.watched_key.has_receipts {
            checks.push(check_of("a dequeue does not acknowledge", self.early_ack().await));
        }
        if self.workload.model == Model::FifoQueue && self.watched_key.has_receipts {
            checks.push(check_of("an ack is ok only once the store has taken it", self.made_up_ack().await));
        }
        if self.workload.mix().delete > 0 {
            checks.push(check_of("a deleted key is absent", self.deletion().await));
        }
        // These come last, since a client that retries leaves writes behind, and a damaged message stays in its queue.
        checks.push(check_of("no answer is made up", self.made_up_answer().await));
        // Whatever prevents this check has left an earlier rule unchecked.
        checks.extend(self.damage_a_reply().await.ok().flatten());
        checks
    }

    fn absence(&self) -> Option<String> {
        let seen = self.watched_key.at_first.first()?;
        Some(format!(
            "A read of a new store gave {}. Answer null: even an empty string is a value.",
            quote(seen)
        ))
    }

    async fn round_trips(&mut self) -> Result<Option<String>> {
        for pattern in AWKWARD {
            let value = self.value(pattern);
            self.watched_key.ask(self.watched_key.putting(&value)).await?;
            let seen = self.await_effect(ANSWER_TIMEOUT).await?;
            if seen != [value.clone()] {
                let seen = if seen.is_empty() {
                    "nothing".into()
                } else {
                    seen.iter().map(quote).collect::<Vec<_>>().join(" and ")
                };
                return Ok(Some(format!(
                    "{} was written, and {seen} was read. \
                     Pass values on byte for byte, or every read will look corrupt.",
                    quote(&value)
                )));
            }
        }
        Ok(None)
    }

    async fn reset_by_prepare(&mut self) -> Result<Option<String>> {
        self.watched_key.ask(self.watched_key.putting(&self.value("0a"))).await?;
        await_ready(self.direct.as_ref(), self.ready_limit).await?;
        let is_lost = self.await_effect(ANSWER_TIMEOUT).await?.is_empty();
        Ok(is_lost.then(|| was_reset("A value that had been written was gone.")))
    }

    /// A relayed client that holds a delivery, which it has yet to acknowledge.
    async fn client_with_a_delivery(&mut self) -> Result<Box<dyn Client>> {
        let mut client = self.relayed_client().await?;
        // The second copy's consumer could be given the message, so it has none meanwhile.
        self.watched_key.reconnect().await?;
        let (value, deadline) = (self.value("0b"), Instant::now() + ANSWER_TIMEOUT);
        within(ANSWER_TIMEOUT, client.perform(self.watched_key.putting(&value))).await?;
        loop {
            match within(ANSWER_TIMEOUT, client.perform(Request::Dequeue { key: KEY })).await {
                Ok(Response::Value(Some(_)) | Response::Delivered(_)) => return Ok(client),
                _ => ensure!(Instant::now() < deadline, "a message was not delivered"),
            }
            sleep(POLL).await;
        }
    }

    /// In a FIFO queue an `ack` completes its dequeue, so the message must never come again after one that was `ok`.
    async fn made_up_ack(&mut self) -> Result<Option<String>> {
        for loss in [Loss::Silence, Loss::HangUp] {
            let mut client = self.client_with_a_delivery().await?;
            let answer = timeout(self.answer_wait, client.acknowledge());
            let answer = self.relay.swallow(loss, 3 * self.workload.timeout, answer).await;
            drop(client);
            self.await_redeliveries(1).await?;
            if let Some(Ok(Ok(()))) = answer {
                return Ok(Some(
                    "An ack never reached the store, yet the adapter answered ok. Wait for the store's reply, and don't \
                     ignore the client library's errors, or the store will seem to deliver a message twice."
                        .into(),
                ));
            }
        }
        Ok(None)
    }

    /// Closes the relayed consumers, and returns how many of the `expected` messages the queue then gives.
    async fn await_redeliveries(&mut self, expected: usize) -> Result<usize> {
        self.relayed.close_consumers().await;
        let mut count = 0;
        while count < expected
            && let more @ 1.. = self.await_effect(self.workload.redelivery + ANSWER_TIMEOUT).await?.len()
        {
            count += more;
        }
        Ok(count)
    }

    /// A driver acknowledges a delivery only once it is recorded, so one that is not acknowledged must come again.
    async fn early_ack(&mut self) -> Result<Option<String>> {
        let client = self.client_with_a_delivery().await?;
        drop(client);
        let is_lost = self.await_redeliveries(1).await? == 0;
        Ok(is_lost.then(|| {
            "A delivery that got no `ack` never came again. Turn off the client library's automatic \
             acknowledgement and give a `receipt`, or the store will seem to lose messages."
                .into()
        }))
    }

    async fn other_key(&mut self) -> Result<Option<String>> {
        let (other, value) = (Key(KEY.0 + 1), self.value("07"));
        self.watched_key.ask(self.watched_key.putting_in(other, &value)).await?;
        let has_changed = !self.await_effect(2 * POLL).await?.is_empty();
        Ok(has_changed
            .then(|| format!("A write to {other} showed in {KEY}. Give each key its own name in the store.")))
    }

    async fn unprepared_list(&mut self) -> Result<Option<String>> {
        let (key, value) = (Key(self.workload.keys), self.value("09"));
        self.watched_key.ask(Request::Append { key, value: &value }).await?;
        let is_lost = self.watched_key.ask(Request::ReadList { key }).await? == Response::List(Vec::new());
        Ok(is_lost.then(|| {
            format!("An append to {key} was lost. A run replaces its lists, so create each on first use.")
        }))
    }

    async fn order(&mut self) -> Result<Option<String>> {
        for digit in ["1", "2", "3"] {
            self.watched_key.ask(self.watched_key.putting(&self.value(digit))).await?;
        }
        let seen = self.await_effect(ANSWER_TIMEOUT).await?;
        let order =
            Vec::from_iter(seen.iter().filter_map(|value| Some(value.first()?.escape_ascii().to_string())));
        Ok((!order.is_sorted()).then(|| {
            format!(
                "Three values came back in the order {}. Write at one end, and read from the other.",
                order.join(", ")
            )
        }))
    }

    async fn damage_a_reply(&mut self) -> Result<Option<Check>> {
        for search in Search::IN_TURN {
            let (mut client, value) = (self.relayed_client().await?, self.value("08"));
            self.watched_key.ask(self.watched_key.putting(&value)).await?;
            self.missing_answers.take();
            let answer = within(self.answer_wait, client.perform(self.watched_key.getting()));
            let answer = self.relay.damage(search, &value, answer).await;
            self.relayed.await_abandoned().await;
            let is_intact = |response| match response {
                Response::Value(Some(read)) | Response::Delivered(read) => read == value,
                Response::List(list) => list.contains(&value),
                _ => false,
            };
            if let Some(answer) = answer {
                return Ok(search.check(answer.map(is_intact), &self.missing_answers));
            }
        }
        Ok(None)
    }

    /// A client that has already written, so that the time a program takes to start is not taken from a check.
    async fn relayed_client(&mut self) -> Result<Box<dyn Client>> {
        const BYPASS: &str = "the adapter must go by TCP to the node that it is given, which here is a relay";
        const DISCOVERS: &str = "the client finds the store's nodes for itself, so its writes do not pass through the \
                                 relay that loses their replies. Check its retries and timeouts by hand";
        // A program may still hold the connection whose reply an earlier check lost.
        self.relayed.close_consumers().await;
        let mut client = self.client_that_wrote(&self.value("01")).await.context(BYPASS)?;
        self.await_effect(self.workload.timeout).await?;
        ensure!(!self.bypasses_relay(client.as_mut()).await?, DISCOVERS);
        Ok(client)
    }

    async fn client_that_wrote(&self, value: &[u8]) -> Result<Box<dyn Client>> {
        once_warm(self.workload.timeout, async || {
            let mut client = self.watched_key.connect(self.relayed.as_ref(), self.watched_key.node()).await?;
            timeout(ANSWER_TIMEOUT, client.perform(self.watched_key.putting(value))).await??;
            Ok(client)
        })
        .await
    }

    /// Whether a write takes effect while the relay passes nothing on. That the relay was used proves nothing, since
    /// a client may ask it only where the nodes are.
    async fn bypasses_relay(&mut self, client: &mut dyn Client) -> Result<bool> {
        let (value, hold) = (self.value("03"), self.workload.timeout / 2);
        let mut answer = pin!(client.perform(self.watched_key.putting(&value)));
        self.relay.hold_requests(true);
        let is_answered = timeout(hold, &mut answer).await.is_ok();
        // An early answer leaves time for a replica that lags to show the write.
        let landed =
            self.await_effect(if is_answered { self.workload.timeout } else { Duration::ZERO }).await;
        self.relay.hold_requests(false);
        if !is_answered {
            timeout(ANSWER_TIMEOUT, answer).await?.context("a write that was delayed was not ok")?;
        }
        let bypasses = !landed?.is_empty();
        if !bypasses {
            self.await_effect(self.workload.timeout).await?;
        }
        Ok(bypasses)
    }

    /// The answer to a write, if that came while the store's replies were held back.
    async fn early_answer(&mut self, client: &mut dyn Client) -> Result<Option<Result<Response, Failure>>> {
        let value = self.value("02");
        let mut answer = pin!(client.perform(self.watched_key.putting(&value)));
        // The receiver is never read, so everything that the store says stays in the relay.
        let replies = self.relay.intercept();
        let early = timeout(self.workload.timeout / 2, &mut answer).await.ok();
        drop(replies);
        if early.is_none() {
            timeout(ANSWER_TIMEOUT, answer).await.ok();
        }
        self.await_effect(self.workload.timeout).await?;
        Ok(early)
    }

    async fn shift_after_leader(&mut self) -> Result<Option<String>> {
        let mut client = self.relayed_client().await?;
        leaders::delay_replies(self.relayed.as_ref(), &self.relay, self.workload.timeout).await;
        let early = self.early_answer(client.as_mut()).await?;
        Ok(matches!(early, Some(Ok(_) | Err(Failure::Unreadable(_))))
            .then(|| leaders::late_reply("The next write was answered before the store had replied to it.")))
    }

    async fn early_ok(&mut self) -> Result<Option<String>> {
        let mut client = self.relayed_client().await?;
        let early = self.early_answer(client.as_mut()).await?;
        Ok(matches!(early, Some(Ok(_))).then(|| {
            "A write was ok before the store had said so. Have the client library wait for the reply, or \
             the store will be blamed for losing writes that it never took."
                .into()
        }))
    }

    /// After a lost reply an adapter may ask the store what happened, so this loses the request. A consumer may rightly
    /// take silence for an empty queue.
    async fn made_up_answer(&mut self) -> Result<Option<String>> {
        let value = self.value("06");
        let mut requests = vec![("write", self.watched_key.putting(&value))];
        match self.workload.model {
            Model::Register => requests.push(("read", Request::Read { key: KEY })),
            Model::Append => requests.push(("read", Request::ReadList { key: KEY })),
            _ => {}
        }
        let mix = self.workload.mix();
        requests.extend(
            (mix.cas > 0).then_some(("cas", Request::Cas { key: KEY, expect: Some(BLANK), value: &value })),
        );
        requests.extend((mix.delete > 0).then_some(("delete", Request::Delete { key: KEY })));
        // This fails if the client does not go through the relay.
        self.relayed_client().await?;
        for (name, request) in requests {
            for loss in [Loss::Silence, Loss::HangUp] {
                // A program's idle connections have just been closed.
                self.relayed.close_consumers().await;
                let mut client = self.client_that_wrote(BLANK).await?;
                let answer = timeout(self.answer_wait, client.perform(request));
                if let Some(Ok(Ok(_))) = self.relay.swallow(loss, 3 * self.workload.timeout, answer).await {
                    return Ok(Some(made_up(name)));
                }
            }
        }
        Ok(None)
    }

    /// Loses the reply to each kind of request that changes the store. A repeated dequeue of an at-least-once queue
    /// does no harm, since the first delivery is never acknowledged.
    async fn lose_replies(&mut self, loss: Loss) -> Result<Vec<LostReplyOutcome>> {
        let mut outcomes = vec![self.lose_reply(Operation::Write, loss).await?];
        // A cas that does not swap breaks a rule of its own, and would leave no reply to lose.
        if self.workload.mix().cas > 0 && matches!(self.swaps().await, Ok(None)) {
            self.watched_key.take().await?;
            outcomes.push(self.lose_reply(Operation::Cas, loss).await?);
        }
        if self.workload.model == Model::FifoQueue {
            outcomes.push(self.lose_delivery(loss).await?);
        }
        Ok(outcomes)
    }

    /// Only a dequeue can show what a dequeue took. So this loses each of its replies in turn, until one has cost a
    /// message.
    async fn lose_delivery(&mut self, loss: Loss) -> Result<LostReplyOutcome> {
        for passed_on in 0..MAX_REPLIES {
            let (mut client, messages) =
                (self.relayed_client().await?, ["04", "05"].map(|text| self.value(text)));
            for message in &messages {
                self.watched_key.ask(self.watched_key.putting(message)).await?;
            }
            let mut replies = self.relay.intercept();
            let lose = async move {
                for _ in 0..passed_on {
                    replies.recv().await;
                }
                while replies.recv().await.is_some_and(|reply| !reply.lose(loss)) {}
            };
            let mut answer = client.perform(Request::Dequeue { key: KEY });
            tokio::select! {
                biased;
                lost = timeout(ANSWER_TIMEOUT, lose) => lost.context("the store never replied")?,
                early = &mut answer => bail!("the adapter answered {early:?} before there was a reply to lose"),
            }
            let answer = timeout(self.answer_wait, answer).await.ok();
            sleep(RETRY_WINDOW).await;
            if self.watched_key.has_receipts {
                // A strict queue gives nothing until the lost delivery is due again, and that dequeue then had no effect.
                drop(client);
                let left = self.await_redeliveries(messages.len()).await?;
                let answer =
                    answer.filter(|it| left < messages.len() || !matches!(it, Err(Failure::Certain(_))));
                return Ok(LostReplyOutcome {
                    operation: Operation::Dequeue,
                    answer,
                    landed_again: left == 0,
                });
            }
            let left = self.watched_key.take().await?.len();
            // An adapter may repeat a step that comes before the dequeue itself, and then has its one message.
            if left == 0 || left == 1 && !matches!(answer, Some(Ok(_))) {
                return Ok(LostReplyOutcome {
                    operation: Operation::Dequeue,
                    answer,
                    landed_again: left == 0,
                });
            }
        }
        bail!("none of a dequeue's first {MAX_REPLIES} replies had its message")
    }

    /// A cas expects the blank value, which is put back as soon as the cas has taken effect.
    async fn lose_reply(&mut self, operation: Operation, loss: Loss) -> Result<LostReplyOutcome> {
        let (mut client, value) = (self.relayed_client().await?, self.value(&format!("0{loss:?}")));
        let mut replies = self.relay.intercept();
        let mut answer = pin!(client.perform(match operation {
            Operation::Cas => Request::Cas { key: KEY, expect: Some(BLANK), value: &value },
            _ => self.watched_key.putting(&value),
        }));
        loop {
            let reply = tokio::select! {
                reply = timeout(ANSWER_TIMEOUT, replies.recv()) => {
                    reply.ok().flatten().context("the store never replied")?
                }
                early = &mut answer => bail!("the adapter answered {early:?} before there was a reply to lose"),
            };
            if !self.watched_key.take().await?.is_empty() && reply.lose(loss) {
                break;
            }
        }
        drop(replies);

        let answer = timeout(self.answer_wait, answer).await.ok();
        let landed_again = !self.await_effect(RETRY_WINDOW).await?.is_empty();
        Ok(LostReplyOutcome { operation, answer, landed_again })
    }

    /// Every key of a run begins absent.
    async fn swaps_of_an_absent_key(&mut self) -> Result<Option<String>> {
        let (key, [other, value]) = (Key(KEY.0 + 1), ["4f", "5f"].map(|pattern| self.value(pattern)));
        if self.workload.mix().cas == 0
            || self.workload.keys == 1
            || self.watched_key.ask(Request::Read { key }).await? != Response::Value(None)
        {
            return Ok(None);
        }
        for expect in [Some(&other), None] {
            let swap = Request::Cas { key, expect: expect.map(Bytes::as_ref), value: &value };
            let answer = self.watched_key.ask(swap).await?;
            let right = match expect {
                Some(_) => matches!(answer, Response::Refused | Response::Found(None)),
                None => answer == Response::Swapped,
            };
            if !right {
                let expect = expect.map_or("null".into(), quote);
                return Ok(Some(format!(
                    "The key was absent. A cas that expected {expect} answered {answer:?}."
                )));
            }
        }
        Ok(None)
    }

    async fn swaps(&mut self) -> Result<Option<String>> {
        let [first, other, second] = ["1", "2", "3"].map(|digit| self.value(&format!("{digit}f")));
        self.watched_key.ask(self.watched_key.putting(&first)).await?;
        for (expect, should_swap) in [(None, false), (Some(&other), false), (Some(&first), true)] {
            let swap = Request::Cas { key: KEY, expect: expect.map(Bytes::as_ref), value: &second };
            let (answer, held) = (self.watched_key.ask(swap).await?, self.watched_key.read().await?);
            let right = match &answer {
                Response::Swapped => should_swap && held.as_ref() == Some(&second),
                Response::Refused => !should_swap && held.as_ref() == Some(&first),
                Response::Found(found) => !should_swap && held.as_ref() == Some(&first) && *found == held,
                _ => false,
            };
            if !right {
                let [expect, held] = [expect, held.as_ref()].map(|value| value.map_or("null".into(), quote));
                return Ok(Some(format!(
                    "The key held {}. A cas that expected {expect} answered {answer:?}, \
                     and left it holding {held}.",
                    quote(&first)
                )));
            }
        }
        Ok(None)
    }

    async fn deletion(&mut self) -> Result<Option<String>> {
        for _ in ["present", "absent"] {
            self.watched_key.ask(Request::Delete { key: KEY }).await?;
        }
        Ok(self
            .watched_key
            .read()
            .await?
            .map(|seen| format!("A read after a delete gave {}. Answer null.", quote(&seen))))
    }

    async fn await_effect(&mut self, within: Duration) -> Result<Vec<Bytes>> {
        let deadline = Instant::now() + within;
        loop {
            let (overdue, landed) = (Instant::now() >= deadline, self.watched_key.take().await?);
            if overdue || !landed.is_empty() {
                return Ok(landed);
            }
            sleep(POLL).await;
        }
    }

    fn value(&self, pattern: &str) -> Bytes {
        Values::of(self.workload).repeating(pattern).into()
    }
}

impl LostReplyOutcome {
    /// An `ok` may be correct, if the adapter asked the store what had become of its write.
    fn false_failure(&self) -> Option<String> {
        let Some(Err(Failure::Certain(why))) = &self.answer else { return None };
        let (operation, harm) = match self.operation {
            Operation::Write => ("write", "its value will seem to come from nowhere"),
            Operation::Cas => ("cas", "its value will seem to come from nowhere"),
            Operation::Dequeue => ("dequeue", "its message will seem to be lost"),
        };
        Some(format!(
            "A {operation} took effect and its reply was lost, yet the adapter called it failed ({why:?}). \
             Once a request may have left, any error is unknown, or {harm}."
        ))
    }

    /// A closed connection may look like a torn value, but silence can't.
    fn false_damage(&self, loss: Loss) -> Option<String> {
        let (Loss::Silence, Some(Err(Failure::Unreadable(why)))) = (loss, &self.answer) else { return None };
        Some(format!(
            "No reply came, yet the adapter called it unreadable ({why:?}). A timeout is unknown, or each one will \
             make the run invalid."
        ))
    }

    fn repetition(&self) -> Option<String> {
        let (operation, harm) = match self.operation {
            Operation::Write => ("write", "bring old values back"),
            Operation::Cas => ("cas", "refuse a swap that it made"),
            Operation::Dequeue => ("dequeue", "lose messages"),
        };
        self.landed_again.then(|| {
            format!(
                "A {operation} whose reply was lost took effect a second time. Turn off the client library's \
                 retries, or the store will seem to {harm}."
            )
        })
    }
}

pub fn made_up(operation: &str) -> String {
    format!(
        "A {operation} never reached the store, yet the adapter answered ok. Don't ignore the client library's errors, \
         or the store will be blamed for losing writes."
    )
}

pub(super) fn was_reset(evidence: &str) -> String {
    format!(
        "`prepare` was called again. {evidence} It is repeated after faults, so it must only create what is missing."
    )
}

pub fn check_of(rule: &'static str, mistake: Result<Option<String>>) -> Check {
    let outcome = match mistake {
        Ok(None) => Outcome::Kept,
        Ok(Some(mistake)) => Outcome::Broken(mistake),
        Err(obstacle) => Outcome::Unchecked(format!("{obstacle:#}")),
    };
    Check { rule, outcome }
}

fn quote(value: &Bytes) -> String {
    format!("\"{:.80}\"", value.escape_ascii().to_string())
}
