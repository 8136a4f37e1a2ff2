//! What operators do to a stream, and how each action shows. None removes a message that a client may still ask for.

use anyhow::{Context, Result, bail, ensure};
use async_nats::HeaderMap;
use async_nats::jetstream::response::Response as Answer;
use futures::TryStreamExt;
use history::NodeId;
use serde_json::{Value, json};

use super::Server;
use crate::Target;

/// How many messages a bucket is given to purge.
const SCRATCH_MESSAGES: usize = 3;

/// Which messages a `purge` may remove.
#[derive(Clone, Copy)]
pub(super) enum Purgeable {
    Nothing,
    /// Those on this subject, which no client uses. The action publishes them, so the purge leaves holes among the clients'.
    Scratch(&'static str),
    /// Those that a durable consumer has had acknowledged.
    Acknowledged,
}

impl Server {
    async fn api(&self, subject: &str, request: Value) -> Result<Value> {
        let payload = if request.is_null() { String::new() } else { request.to_string() };
        match self.ask(format!("$JS.API.{subject}"), async_nats::Request::new().payload(payload.into())).await
        {
            Ok(Answer::Ok(answer)) => Ok(answer),
            Ok(Answer::Err { error }) => bail!("{subject} was refused: {error}"),
            Err(failure) => bail!("{subject} failed: {failure}"),
        }
    }

    /// The stream with the latest message, or else with the latest creation.
    async fn busiest_stream(&self) -> Result<String> {
        let streams: Vec<_> = self.jetstream().streams().try_collect().await?;
        let latest = streams.into_iter().max_by_key(|it| (it.state.last_timestamp, it.created));
        Ok(latest.context("no stream exists")?.config.name)
    }

    async fn leader_of(&self, stream: &str) -> Result<String> {
        let info = self.api(&format!("STREAM.INFO.{stream}"), Value::Null).await?;
        Ok(info["cluster"]["leader"].as_str().context("the stream has no leader")?.to_owned())
    }

    /// The subject to purge, and the sequence number below which that is safe.
    async fn prepare_purge(&self, stream: &str, purgeable: Purgeable) -> Result<(String, u64)> {
        match purgeable {
            Purgeable::Nothing => bail!("a purge would remove messages that the model still reads"),
            Purgeable::Scratch(prefix) => {
                let mut last = 0;
                for number in 0..SCRATCH_MESSAGES {
                    let published =
                        self.publish(format!("{prefix}.{number}"), HeaderMap::new(), b"scratch").await;
                    last = published.map_err(|failure| anyhow::anyhow!("{failure}"))?;
                }
                Ok((format!("{prefix}.*"), last + 1))
            }
            Purgeable::Acknowledged => {
                let listed = self.api(&format!("CONSUMER.LIST.{stream}"), Value::Null).await?;
                let floor = |consumer: &Value| {
                    let subject = consumer["config"]["filter_subject"].as_str()?;
                    let floor = consumer["ack_floor"]["stream_seq"].as_u64().filter(|floor| *floor > 0)?;
                    Some((subject.to_owned(), floor + 1))
                };
                let floors = listed["consumers"].as_array().into_iter().flatten().filter_map(floor);
                floors.max_by_key(|(_, floor)| *floor).context("no consumer has had an acknowledgement")
            }
        }
    }
}

/// Sends the request through `node`, and returns what [`probe`] needs to know.
pub(super) async fn perform(
    target: &Target,
    purgeable: Purgeable,
    action: &str,
    node: NodeId,
) -> Result<String> {
    let server = Server::dial(target, node).await?;
    let stream = server.busiest_stream().await?;
    let detail = match action {
        "transfer-leader" => {
            let leader = server.leader_of(&stream).await?;
            server.api(&format!("STREAM.LEADER.STEPDOWN.{stream}"), Value::Null).await?;
            json!(leader)
        }
        "edit" => {
            let mut config =
                server.api(&format!("STREAM.INFO.{stream}"), Value::Null).await?["config"].take();
            let edits = edits(&config) + 1;
            config["description"] = json!(edits.to_string());
            server.api(&format!("STREAM.UPDATE.{stream}"), config).await?;
            json!(edits)
        }
        "purge" => {
            let (filter, below) = server.prepare_purge(&stream, purgeable).await?;
            server.api(&format!("STREAM.PURGE.{stream}"), json!({ "filter": filter, "seq": below })).await?;
            json!([filter, below])
        }
        _ => bail!("NATS has no action {action}"),
    };
    Ok(json!([stream, detail]).to_string())
}

pub(super) async fn probe(target: &Target, action: &str, node: NodeId, output: &str) -> Result<String> {
    let (server, (stream, detail)): (_, (String, Value)) =
        (Server::dial(target, node).await?, serde_json::from_str(output)?);
    match action {
        "transfer-leader" => {
            let leader = server.leader_of(&stream).await?;
            ensure!(detail != leader, "{leader} still leads the stream {stream}");
            Ok(format!("{leader} now leads the stream {stream}"))
        }
        "edit" => {
            let edits = edits(&server.api(&format!("STREAM.INFO.{stream}"), Value::Null).await?["config"]);
            ensure!(Some(edits) >= detail.as_u64(), "the stream {stream} still has edit {edits}");
            Ok(format!("the stream {stream} has edit {edits}"))
        }
        "purge" => {
            let (filter, below): (String, u64) = serde_json::from_value(detail)?;
            let request = json!({ "seq": 1, "next_by_subj": filter }).to_string();
            let first = server.ask(
                format!("$JS.API.STREAM.MSG.GET.{stream}"),
                async_nats::Request::new().payload(request.into()),
            );
            match first.await.map_err(|failure| anyhow::anyhow!("{failure}"))? {
                Answer::<Value>::Ok(first) => {
                    let first = first["message"]["seq"].as_u64().context("the reply has no message")?;
                    ensure!(first >= below, "{filter} still has message {first}");
                }
                Answer::Err { error } => {
                    ensure!(error.error_code() == super::ErrorCode::NO_MESSAGE_FOUND, "{error}")
                }
            }
            Ok(format!("{filter} has no message below {below}"))
        }
        _ => bail!("NATS has no action {action}"),
    }
}

/// A stream's description counts its edits.
fn edits(config: &Value) -> u64 {
    config["description"].as_str().and_then(|count| count.parse().ok()).unwrap_or(0)
}
