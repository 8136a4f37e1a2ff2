//! Checks an adapter of any group model, by running the model's example and checking its history.
//!
//! The example is run once undisturbed, and then once for each reply to each of its writes, with that reply lost. The
//! store is healthy, so an illegal history is the adapter's mistake: it reported a write as failed that took effect,
//! or sent it twice.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use analysis::KeyVerdict;
use anyhow::{Context, Result, ensure};
use history::{
    Call, GroupCall, GroupModel, GroupReply, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time,
    Value,
};
use tokio::time::{Instant, sleep, timeout};

use crate::conformance::checks::{Check, check_of};
use crate::conformance::relay::{Loss, Relay};
use crate::conformance::watched_key::ANSWER_TIMEOUT;
use crate::{Adapter, Client, Failure, Key};

/// A call may take several exchanges with the store. The first so many replies are each lost in turn.
const MAX_REPLIES: usize = 4;
/// How long to wait after a lost reply for a retry to take effect.
const RETRY_WAIT: Duration = Duration::from_millis(200);

pub struct Example {
    pub model: GroupModel,
    /// Reaches `node` through `relay`.
    pub adapter: Arc<dyn Adapter>,
    pub relay: Relay,
    pub node: NodeId,
    /// How long a call whose reply is lost is awaited. A program may retry for as long as a run lets it live.
    pub answer_wait: Duration,
    pub groups_used: u64,
}

/// Which reply to which call of the example is lost, and how.
#[derive(Clone, Copy)]
struct LostReply {
    call: usize,
    reply: usize,
    loss: Loss,
}

impl Example {
    pub async fn checks(mut self) -> Result<Vec<Check>> {
        let (ops, _) = self.play(None).await?;
        let mut checks = vec![check_of("the model's example has a legal history", self.objection(&ops))];
        for (loss, rule) in [
            (Loss::Silence, "a timeout is unknown, and nothing is sent again"),
            (Loss::HangUp, "a closed connection is unknown, and nothing is sent again"),
        ] {
            checks.push(check_of(rule, self.lose_each_reply(&ops, loss).await));
        }
        Ok(checks)
    }

    async fn lose_each_reply(&mut self, undisturbed: &[Op], loss: Loss) -> Result<Option<String>> {
        self.require_example(undisturbed)?;
        let is_write = |(_, op): &(usize, &Op)| matches!(&op.call, Call::Group(call) if !call.observes());
        let mut replies_lost = 0;
        for (call, op) in undisturbed.iter().enumerate().filter(is_write) {
            for reply in 0..MAX_REPLIES {
                let (ops, true) = self.play(Some(LostReply { call, reply, loss })).await? else { break };
                replies_lost += 1;
                if let Some(why) = self.objection(&ops)? {
                    let (name, outcome) = (op.call.name(), ops[call].outcome.name());
                    return Ok(Some(format!(
                        "A reply to a {name} was lost, and the adapter answered {outcome}. {why}"
                    )));
                }
            }
        }
        ensure!(
            replies_lost > 0,
            "the adapter must go by TCP to the node that it is given, which here is a relay"
        );
        Ok(None)
    }

    fn require_example(&self, ops: &[Op]) -> Result<()> {
        ensure!(!ops.is_empty(), "the {} model has no example", self.model.name());
        Ok(())
    }

    fn objection(&self, ops: &[Op]) -> Result<Option<String>> {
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

    /// Runs the example on a new group. Also returns whether the reply was lost, which it is not if the call had
    /// fewer.
    async fn play(&mut self, lost: Option<LostReply>) -> Result<(Vec<Op>, bool)> {
        let (group, began) = (Key(self.groups_used), Instant::now());
        self.groups_used += 1;
        let now = || Time(began.elapsed().as_nanos() as i64);
        let (mut ops, mut was_lost, mut client) = (Vec::new(), false, self.connect().await?);
        while let Some(call) = self.next_call(&ops)? {
            let (start, mut request) = (now(), call.clone());
            request.visit_values(&mut encode);
            let answer = match lost.filter(|lost| lost.call == ops.len()) {
                Some(lost) => {
                    self.perform_losing(client.as_mut(), group, &request, lost, &mut was_lost).await
                }
                None => within(ANSWER_TIMEOUT, client.perform_call(group, &request)).await,
            };
            let outcome = match answer {
                Ok(mut reply) => {
                    ensure!(call.fits(&reply), "`{call}` was answered with `{reply}`");
                    reply.visit_values(&mut decode);
                    Outcome::Ok { end: now(), reply: Reply::Group(reply.into()) }
                }
                Err(failure) if lost.is_none() => {
                    anyhow::bail!("`{call}` was not ok on a healthy store: {failure}")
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
            if outcome == Outcome::Unknown || !client.is_open() {
                sleep(RETRY_WAIT).await;
                client = self.connect().await?;
            }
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
        }
        Ok((ops, was_lost))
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
    ) -> Result<GroupReply, Failure> {
        let mut replies = self.relay.intercept();
        let (mut answer, mut seen) = (pin!(within(self.answer_wait, client.perform_call(group, request))), 0);
        loop {
            tokio::select! {
                answer = &mut answer => return answer,
                Some(held) = replies.recv() => {
                    if seen == lost.reply {
                        *was_lost = held.lose(lost.loss);
                    }
                    seen += 1;
                }
            }
        }
    }

    async fn connect(&self) -> Result<Box<dyn Client>> {
        timeout(ANSWER_TIMEOUT, self.adapter.connect(self.node)).await.context("connecting")?
    }
}

async fn within<T>(limit: Duration, call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    timeout(limit, call).await.unwrap_or_else(|_| Err(Failure::unknown("timed out")))
}

/// Uses only digits, to detect an adapter that parses them as a number.
fn encode(value: &mut Value) {
    *value = format!("{:0>20}", value.to_string()).as_str().into();
}

fn decode(value: &mut Value) {
    let text = if let Value::Text(text) = value { text.to_string() } else { value.to_string() };
    *value = text.parse().ok().filter(|_| text.len() == 20).map_or_else(|| text.as_str().into(), Value::Int);
}
