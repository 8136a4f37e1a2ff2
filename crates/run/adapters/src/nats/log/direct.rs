//! An ordinary poll: a direct get, which NATS gives to any one replica.

use anyhow::{Context, Result, bail};
use async_nats::{Message, StatusCode};
use futures::StreamExt;
use history::Value;
use history::log::Offset;
use serde_json::json;

use super::Server;
use crate::{Failure, received};

const MAX_SINGLE_GETS: usize = 25;

pub async fn read_singly(server: &Server, stream: &str, mut from: Offset) -> Result<Vec<(Offset, Value)>> {
    let mut messages = Vec::new();
    while messages.len() < MAX_SINGLE_GETS
        && let Some((offset, value)) = read(server, stream, from, None).await?.pop()
    {
        messages.push((offset, value));
        from = offset + 1;
    }
    Ok(messages)
}

/// Without `batch`, returns one message at most.
pub async fn read(
    server: &Server,
    stream: &str,
    from: Offset,
    batch: Option<usize>,
) -> Result<Vec<(Offset, Value)>> {
    let request = json!({ "seq": from, "next_by_subj": stream, "batch": batch.unwrap_or(0) });
    let mut replies = server.request_many(format!("$JS.API.DIRECT.GET.{stream}"), &request).await?;
    let mut messages: Vec<(Offset, Value)> = Vec::new();
    while messages.len() < batch.unwrap_or(1) {
        let reply = replies.next().await.context("the connection was closed")?;
        match reply.status {
            None => {}
            Some(status) if status == StatusCode::NOT_FOUND || status.is_success() => break,
            Some(status) => bail!("{status} {}", reply.description.unwrap_or_default()),
        }
        let value = received::value(&reply.payload);
        // Replies may be dropped between servers, so each names the one before it.
        let previous = messages.last().map_or(0, |(offset, _)| *offset);
        if number(&reply, "Nats-Last-Sequence").unwrap_or(0) != previous {
            break;
        }
        let offset = number(&reply, "Nats-Sequence")
            .ok_or_else(|| Failure::unreadable("a message has no sequence number"))?;
        messages.push((offset, value));
        // A server before 2.11 sends one message, without this header.
        if number(&reply, "Nats-Num-Pending").unwrap_or(0) == 0 {
            break;
        }
    }
    Ok(messages)
}

fn number(message: &Message, header: &str) -> Option<u64> {
    message.headers.as_ref()?.get(header)?.as_str().parse().ok()
}
