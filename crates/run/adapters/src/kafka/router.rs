//! Sends each request to the broker that it is for: a partition's leader, or a coordinator.
//!
//! A router asks its own node which broker that is, and remembers the answer until a request fails. So the clients of a
//! broker that is cut off go on using a leader that has been replaced.
//!
//! No wait has a limit here. The caller's timeout is the only one, so every reply that comes within it is read.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use history::NodeId;
use history::log::Partition;
use kafka_protocol::error::{ParseResponseErrorCode, ResponseError};
use kafka_protocol::messages::FindCoordinatorRequest;
use kafka_protocol::protocol::StrBytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::api::Api;
use super::connection::Connection;
use super::topics::{metadata_request, node_of, topic_name};
use crate::{Failure, Key, Target};

/// How many unanswered attempts begin within the plan's timeout.
const ATTEMPTS_PER_TIMEOUT: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Destination {
    Broker(NodeId),
    Leader(Key, Partition),
    GroupCoordinator(StrBytes),
    TransactionCoordinator(StrBytes),
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0:#}")]
    NotSent(anyhow::Error),
    #[error("{0:#}")]
    Unanswered(anyhow::Error),
    #[error("{0}")]
    Returned(ResponseError),
}

impl Error {
    pub fn into_failure(self) -> Failure {
        if self.had_no_effect() { Failure::certain(self) } else { Failure::unknown(self) }
    }

    /// Most errors can follow the append. `NotLeaderOrFollower` and `NotCoordinator` do when the broker is replaced
    /// while it waits for its followers, and the new leader may have the write.
    fn had_no_effect(&self) -> bool {
        use ResponseError::{FencedMemberEpoch, NotEnoughReplicas, StaleMemberEpoch, UnknownMemberId};
        matches!(
            self,
            Error::NotSent(_)
                | Error::Returned(NotEnoughReplicas | UnknownMemberId | FencedMemberEpoch | StaleMemberEpoch)
        )
    }

    fn is_retriable(&self) -> bool {
        match self {
            Error::NotSent(_) | Error::Unanswered(_) => true,
            Error::Returned(error) => error.is_retriable() || *error == ResponseError::ConcurrentTransactions,
        }
    }
}

pub struct Router {
    pub target: Target,
    pub node: NodeId,
    idle: Mutex<Vec<(NodeId, Connection)>>,
    routes: Mutex<HashMap<Destination, NodeId>>,
}

impl Router {
    pub fn new(target: &Target, node: NodeId) -> Router {
        Router { target: target.clone(), node, idle: Mutex::default(), routes: Mutex::default() }
    }

    /// Sends the request at most once.
    pub async fn call<R: Api>(&self, destination: &Destination, request: &R) -> Result<R::Response, Error> {
        self.attempt(self.node, destination, request).await
    }

    /// If the first attempt may have had an effect, sends the request again until it succeeds or is refused for good,
    /// as Kafka's own clients do. Each retry asks another broker where to send it.
    pub async fn call_with_retries<R: Api>(
        &self,
        destination: &Destination,
        request: &R,
    ) -> Result<R::Response, Failure> {
        let mut brokers = self.target.node_ids().cycle();
        let retry = || self.attempt(brokers.next().unwrap_or(self.node), destination, request);
        let first = self.attempt(self.node, destination, request);
        first_success(first, retry, self.target.timeout / ATTEMPTS_PER_TIMEOUT).await
    }

    async fn attempt<R: Api>(
        &self,
        asked: NodeId,
        destination: &Destination,
        request: &R,
    ) -> Result<R::Response, Error> {
        let known = self.routes.lock().remove(destination);
        let broker = match known {
            Some(broker) => broker,
            None => self.look_up(asked, destination).await.map_err(Error::NotSent)?,
        };
        let response = self.exchange(broker, request).await?;
        self.routes.lock().insert(destination.clone(), broker);
        Ok(response)
    }

    async fn look_up(&self, asked: NodeId, destination: &Destination) -> Result<NodeId> {
        let coordinator = |key_type, key: &StrBytes| {
            let request = FindCoordinatorRequest::default().with_key_type(key_type).with_key(key.clone());
            async move { self.exchange(asked, &request).await.map(|response| response.node_id) }
        };
        let broker = match destination {
            Destination::Broker(node) => return Ok(*node),
            Destination::GroupCoordinator(group) => coordinator(0, group).await?,
            Destination::TransactionCoordinator(id) => coordinator(1, id).await?,
            Destination::Leader(key, partition) => {
                let metadata = self.exchange(asked, &metadata_request(topic_name(*key))).await?;
                let mut partitions = metadata.topics.iter().flat_map(|topic| &topic.partitions);
                let found = partitions.find(|found| found.partition_index == i32::from(*partition));
                found.context("no such partition")?.leader_id
            }
        };
        node_of(&self.target, broker).context("no leader")
    }

    /// The connection is used again only after a response, so a late one can't be taken for the next request's.
    async fn exchange<R: Api>(&self, broker: NodeId, request: &R) -> Result<R::Response, Error> {
        let mut connection = self.connection(broker).await.context("connecting").map_err(Error::NotSent)?;
        let response = connection.call(request).await.map_err(Error::Unanswered)?;
        self.idle.lock().push((broker, connection));
        R::error_code(&response).err().map_or(Ok(response), |error| Err(Error::Returned(error)))
    }

    async fn connection(&self, broker: NodeId) -> Result<Connection> {
        let idle =
            self.idle.lock().extract_if(.., |(node, _)| *node == broker).find(|(_, idle)| idle.is_open());
        match idle {
            Some((_, connection)) => Ok(connection),
            None => Connection::open(self.target.address(broker)).await,
        }
    }
}

/// Begins a `retry` when an attempt has failed, or the latest has been unanswered for `spacing`. Earlier attempts stay
/// open, since a slow broker would otherwise never be heard.
async fn first_success<T, F: Future<Output = Result<T, Error>>>(
    first: F,
    mut retry: impl FnMut() -> F,
    spacing: Duration,
) -> Result<T, Failure> {
    let mut attempts = FuturesUnordered::from_iter([first]);
    let (mut next_retry, mut is_first, mut refusal) = (Instant::now() + spacing, true, None);
    loop {
        tokio::select! {
            biased;
            Some(outcome) = attempts.next() => match outcome {
                Ok(response) => return Ok(response),
                Err(error) if is_first && error.had_no_effect() => return Err(error.into_failure()),
                Err(error) if error.is_retriable() => next_retry = next_retry.min(Instant::now() + RETRY_INTERVAL),
                Err(error) => refusal = Some(error),
            },
            () = sleep_until(next_retry), if refusal.is_none() => {
                attempts.push(retry());
                (next_retry, is_first) = (Instant::now() + spacing, false);
            }
        }
        if let Some(error) = refusal.take_if(|_| attempts.is_empty()) {
            return Err(Failure::unknown(error));
        }
    }
}

#[cfg(test)]
mod tests {
    use history::Model;
    use kafka_protocol::messages::MetadataRequest;
    use tokio::net::TcpListener;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::Members;

    /// Each attempt takes so many milliseconds, and has that error. One that succeeds gives its index.
    async fn outcome_of(attempts: &[(u64, Option<ResponseError>)]) -> Result<usize, Failure> {
        let mut attempts = attempts.iter().enumerate().map(async |(index, &(millis, error))| {
            sleep(Duration::from_millis(millis)).await;
            error.map_or(Ok(index), |error| Err(Error::Returned(error)))
        });
        first_success(attempts.next().unwrap(), || attempts.next().unwrap(), Duration::from_millis(333)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_attempt_is_still_heard_and_only_a_lone_one_fails_for_certain() {
        use ResponseError::{NotEnoughReplicas, NotLeaderOrFollower, ProducerFenced};
        assert_eq!(outcome_of(&[(400, None), (400, None)]).await, Ok(0));
        assert_eq!(outcome_of(&[(9000, None), (1, None)]).await, Ok(1));
        assert_eq!(outcome_of(&[(900, None), (1, Some(ProducerFenced))]).await, Ok(0));
        assert_eq!(outcome_of(&[(1, Some(NotLeaderOrFollower)), (1, None)]).await, Ok(1));
        assert!(matches!(outcome_of(&[(1, Some(NotEnoughReplicas))]).await, Err(Failure::Certain(_))));
        let overtaken = outcome_of(&[(400, Some(NotEnoughReplicas)), (1, Some(ProducerFenced))]).await;
        assert!(matches!(overtaken, Err(Failure::Unknown(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn only_its_caller_ends_the_wait_for_a_response() {
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let second = Duration::from_secs(1);
        let target = Target {
            nodes: vec![silent.local_addr().unwrap()],
            members: Members::new([NodeId(0)]),
            model: Model::Register,
            keys: 1,
            revisions: false,
            timeout: second,
            action_timeout: second,
            connections_per_node: 1,
            redelivery: second,
        };
        let (router, request) = (Router::new(&target, NodeId(0)), MetadataRequest::default());
        assert!(timeout(60 * second, router.call(&Destination::Broker(NodeId(0)), &request)).await.is_err());
    }
}
