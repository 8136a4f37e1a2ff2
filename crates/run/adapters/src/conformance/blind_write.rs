//! Loses the reply to a group model's blind write, while a second client watches the key.
//!
//! The example's history can't show every mistake there: a repeated write leaves it legal, and so does a `failed` one that
//! has expired. So the second client waits for the write's effect and undoes it, before the reply is lost.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use history::{GroupCall, GroupModel, GroupReply, eventual, scan, ttl};
use tokio::time::{Instant, sleep, timeout};

use crate::conformance::example::{Example, within};
use crate::conformance::relay::Loss;
use crate::conformance::watched_key::{ANSWER_TIMEOUT, POLL};
use crate::{Client, Failure, Key};

/// How long the key is watched after the adapter has answered, in case the write is yet to be sent again.
const RETRY_WINDOW: Duration = Duration::from_millis(500);

/// A blind write, a call that undoes it, and a read that shows either.
fn calls(model: GroupModel) -> Option<[GroupCall; 3]> {
    let write = |value: i64| eventual::Call::Write { value: value.into() };
    let of_a_register = [write(1), write(2), eventual::Call::Read];
    Some(match model {
        GroupModel::Eventual(_) => of_a_register.map(GroupCall::Eventual),
        GroupModel::Ttl(_) => of_a_register.map(ttl::Call).map(GroupCall::Ttl),
        GroupModel::Scan(settings) => [
            scan::Call::Put { name: 0, value: 1.into() },
            scan::Call::Delete { name: 0 },
            settings.read(0, 1),
        ]
        .map(GroupCall::Scan),
        _ => return None,
    })
}

struct Watcher {
    client: Box<dyn Client>,
    group: Key,
    read: GroupCall,
}

impl Watcher {
    async fn ask(&mut self, call: &GroupCall) -> Result<GroupReply> {
        let answer = within(ANSWER_TIMEOUT, self.client.perform_call(self.group, call)).await;
        answer.context("a request to a healthy store was not ok")
    }

    /// The first reply within the `limit` that is `wanted`.
    async fn read_until(
        &mut self,
        limit: Duration,
        wanted: impl Fn(&GroupReply) -> bool,
    ) -> Result<Option<GroupReply>> {
        let (began, read) = (Instant::now(), self.read.clone());
        loop {
            let (is_last, reply) = (began.elapsed() >= limit, self.ask(&read).await?);
            if is_last || wanted(&reply) {
                return Ok(Some(reply).filter(wanted));
            }
            sleep(POLL).await;
        }
    }
}

impl Example {
    /// For a model under which a read may lag, so that no history shows the loss: a write must show again within that `lag`
    /// of the `event`.
    pub(super) async fn blind_write_lost_at(
        &mut self,
        event: impl AsyncFn() -> Result<()>,
        lag: Duration,
    ) -> Result<Option<String>> {
        let Some([mut write, _, read]) = calls(self.model) else { return Ok(None) };
        write.visit_values(&mut |value| self.values.encode(value));
        let mut watcher =
            Watcher { client: self.connect().await?, group: self.new_group(), read: read.clone() };
        let unwritten = watcher.ask(&read).await?;
        watcher.ask(&write).await?;
        let shows = |seen: &GroupReply| *seen != unwritten;
        watcher.read_until(lag, shows).await?.context("a write was not seen within `converges_within`")?;
        event().await?;
        let is_lost = watcher.read_until(lag, shows).await?.is_none();
        Ok(is_lost.then(|| "A value that had been written was gone.".into()))
    }

    /// Finds no mistake if the write does not show within a quarter of the timeout.
    pub(super) async fn lose_reply_to_a_blind_write(&mut self, loss: Loss) -> Result<Option<String>> {
        let Some(mut calls) = calls(self.model) else { return Ok(None) };
        calls.iter_mut().for_each(|call| call.visit_values(&mut |value| self.values.encode(value)));
        let ([write, undo, read], group) = (calls, self.new_group());
        let mut client = self.connect().await?;
        within(ANSWER_TIMEOUT, client.perform_call(group, &read)).await?;
        let direct = timeout(ANSWER_TIMEOUT, self.direct.connect(self.node)).await??;
        let mut watcher = Watcher { client: direct, group, read: read.clone() };
        let unwritten = watcher.ask(&read).await?;

        let mut replies = self.relay.intercept();
        let mut answer = pin!(within(self.answer_wait, client.perform_call(group, &write)));
        let written = loop {
            let reply = tokio::select! {
                Some(reply) = replies.recv() => reply,
                _ = &mut answer => return Ok(None),
            };
            if let Some(written) = watcher.read_until(self.timeout / 4, |seen| *seen != unwritten).await? {
                watcher.ask(&undo).await?;
                reply.lose(loss);
                break written;
            }
        };
        drop(replies);

        if let Err(Failure::Certain(why)) = answer.await {
            return Ok(Some(format!(
                "A write took effect and its reply was lost, yet the adapter called it failed ({why:?}). Once a \
                 request may have left, any error is unknown, or its value will seem to come from nowhere."
            )));
        }
        // A stale read may show the value too, but only until the store has converged.
        let lag = if let GroupModel::Eventual(settings) = self.model {
            settings.converges_within
        } else {
            2 * POLL
        };
        let is_back = watcher.read_until(RETRY_WINDOW, |seen| *seen == written).await?.is_some()
            && watcher.read_until(lag, |seen| *seen != written).await?.is_none();
        Ok(is_back.then(|| {
            "A write whose reply was lost took effect a second time. Turn off the client library's retries, or the \
             store will seem to bring old values back."
                .into()
        }))
    }
}
