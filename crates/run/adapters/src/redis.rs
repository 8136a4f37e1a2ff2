//! Redis with Sentinel.
//!
//! A client asks the Sentinel on its own node who the primary is, as an application on that machine
//! would. Clients on the small side of a partition therefore keep writing to a deposed primary,
//! which is where Redis loses writes. Only a settled read goes to the node itself, since it is about every replica.
//!
//! Only the refusals in [`REFUSALS`] are certain: Redis makes those checks before it runs a command.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use bytes::Bytes;
use history::eventual::Call::SettledRead;
use history::{GroupCall, GroupReply, Model, NodeId, ttl};
use redis::aio::MultiplexedConnection;
use redis::{Arg, AsyncConnectionConfig, Cmd, InfoDict, Value, cmd};
use redis_protocol::resp2::types::BytesFrame as Frame;

use crate::redis_commands::{self, Resp};
use crate::refstore::transport::Transport;
use crate::{
    Adapter, Client, Failure, Key, Request, Response, Shard, Target, async_trait, eventual, received,
};

const REFUSALS: [&str; 5] = ["READONLY", "NOREPLICAS", "LOADING", "MASTERDOWN", "MISCONF"];

/// Returns 1 if it swapped, and otherwise what it found. An absent key is expected as "".
const CAS: &str = "local found = redis.call('GET', KEYS[1]) \
    if found ~= (ARGV[1] ~= '' and ARGV[1]) then return found end \
    redis.call('SET', KEYS[1], ARGV[2]) return 1";
const TRANSFER: &str = "redis.call('HINCRBY', KEYS[1], ARGV[1], -ARGV[3]) \
    redis.call('HINCRBY', KEYS[1], ARGV[2], ARGV[3]) return redis.status_reply('OK')";
const HRANGE: &str = "local found = {} for field = tonumber(ARGV[1]), ARGV[2] - 1 do \
    local value = redis.call('HGET', KEYS[1], field) \
    if value then table.insert(found, tostring(field)) table.insert(found, value) end end return found";

pub struct RedisSentinel {
    pub target: Target,
    pub primary: String,
    pub sentinel_port: u16,
}

impl RedisSentinel {
    async fn sentinel_on(&self, node: NodeId) -> anyhow::Result<MultiplexedConnection> {
        dial(SocketAddr::new(self.target.address(node).ip(), self.sentinel_port)).await
    }

    async fn primary_according_to(&self, node: NodeId) -> anyhow::Result<SocketAddr> {
        let mut sentinel = self.sentinel_on(node).await?;
        let (host, port): (String, u16) = cmd("SENTINEL")
            .arg("GET-MASTER-ADDR-BY-NAME")
            .arg(&self.primary)
            .query_async(&mut sentinel)
            .await
            .with_context(|| format!("the Sentinel on {node} names no primary for {:?}", self.primary))?;
        Ok(SocketAddr::new(self.target.resolve(&host)?, port))
    }

    /// A Sentinel that has not met the others and the replicas can't take part in a failover.
    async fn ensure_knows_peers(&self, node: NodeId) -> anyhow::Result<()> {
        let mut sentinel = self.sentinel_on(node).await?;
        for peers in ["SENTINELS", "REPLICAS"] {
            let known: Vec<Value> =
                cmd("SENTINEL").arg(peers).arg(&self.primary).query_async(&mut sentinel).await?;
            ensure!(known.len() + 1 >= self.target.node_ids().len(), "{node} does not know all {peers} yet");
        }
        Ok(())
    }
}

#[async_trait]
impl Adapter for RedisSentinel {
    async fn prepare(&self) -> anyhow::Result<()> {
        let primary = self.primary_according_to(NodeId(0)).await?;
        for node in self.target.node_ids() {
            self.ensure_knows_peers(node).await?;
            ensure!(self.primary_according_to(node).await? == primary, "the Sentinels disagree");
            let address = self.target.address(node);
            let info: InfoDict =
                cmd("INFO").arg("replication").query_async(&mut dial(address).await?).await?;
            let is = |field, wanted: &str| info.get::<String>(field).is_some_and(|found| found == wanted);
            if address == primary {
                ensure!(is("role", "master"), "{node} is not yet the primary");
            } else {
                let followed =
                    info.get::<String>("master_host").and_then(|host| self.target.resolve(&host).ok());
                let follows = followed == Some(primary.ip()) && is("master_link_status", "up");
                ensure!(follows, "{node} does not follow the primary yet");
            }
        }
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        let connection = Transport::dedicated(self.primary_according_to(node).await?).await?;
        let (model, node) = (self.target.model, self.target.address(node));
        let mut primary = Primary { connection, deposed: false, model, node, to_node: None };
        primary.require_primary().await?;
        Ok(Box::new(primary))
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        let named = self.target.survey(|node| self.primary_according_to(node)).await?;
        let votes = |node| named.iter().filter(|(_, primary)| *primary == self.target.address(node)).count();
        Ok(vec![self.target.whole(self.target.node_ids().max_by_key(|&node| votes(node)))])
    }
}

/// The client library's own connections discard whatever comes while no request is waiting, so operations don't use them.
struct Primary {
    connection: Transport,
    deposed: bool,
    model: Model,
    /// The node whose Sentinel was asked, and a connection to it from the first settled read on.
    node: SocketAddr,
    to_node: Option<Transport>,
}

impl Primary {
    /// Reading from a replica is not what Redis promises. A Sentinel can lag, and `FAILOVER` demotes a primary without
    /// closing its connections, which only a write would notice. So this comes before each request that may only read.
    async fn require_primary(&mut self) -> Result<(), Failure> {
        let role = self.send(&cmd("ROLE")).await?;
        self.deposed |=
            role.as_sequence().and_then(<[_]>::first) != Some(&Value::BulkString(b"master".into()));
        if self.deposed { Err(Failure::certain("the Sentinel named a replica")) } else { Ok(()) }
    }

    async fn read_own_copy(&mut self, key: Key) -> Result<history::eventual::Reply, Failure> {
        let mut connection = match self.to_node.take_if(Transport::is_open) {
            Some(connection) => connection,
            None => Transport::dedicated(self.node).await.context("connecting").map_err(Failure::certain)?,
        };
        let value = optional(query(&mut connection, &command(Request::Read { key })).await?)?;
        self.to_node = Some(connection);
        Ok(history::eventual::Reply::Value(value.as_deref().map(received::value)))
    }

    async fn send(&mut self, command: &Cmd) -> Result<Value, Failure> {
        let reply = query(&mut self.connection, command).await;
        self.deposed |= matches!(&reply, Err(Failure::Certain(why)) if why.starts_with("READONLY"));
        reply
    }
}

#[async_trait]
impl Client for Primary {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        if matches!(request, Request::Read { .. } | Request::ReadList { .. } | Request::Cas { .. }) {
            self.require_primary().await?;
        }
        response(request, self.send(&command(request)).await?)
    }

    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        match call {
            GroupCall::Eventual(SettledRead) => return Ok(self.read_own_copy(group).await?.into()),
            GroupCall::Ttl(ttl::Call(SettledRead)) => {
                return Ok(ttl::Reply(self.read_own_copy(group).await?).into());
            }
            GroupCall::Eventual(call) => return eventual::perform(self, group, call).await,
            _ => {}
        }
        if call.observes() {
            self.require_primary().await?;
        }
        let ((name, words), mut command) = (redis_commands::command(self.model, group, call)?, Cmd::new());
        match name {
            "COUNT" => command.arg("GET"),
            "TRANSFER" => command.arg("EVAL").arg(TRANSFER).arg(1),
            "HRANGE" => command.arg("EVAL").arg(HRANGE).arg(1),
            name => command.arg(name),
        };
        let resp = match self.send(command.arg(words)).await? {
            Value::Okay => Resp::Ok,
            Value::Nil => Resp::Nil,
            Value::Int(number) => Resp::Integer(number),
            Value::Array(items) => Resp::Array(items.into_iter().map(bulk).collect::<Result<_, _>>()?),
            other => Resp::Bulk(bulk(other)?),
        };
        redis_commands::reply(call, resp)
    }

    fn is_open(&mut self) -> bool {
        !self.deposed && self.connection.is_open()
    }
}

async fn dial(address: SocketAddr) -> anyhow::Result<MultiplexedConnection> {
    let client = redis::Client::open((address.ip().to_string(), address.port()))?;
    Ok(client.get_multiplexed_async_connection_with_config(&without_timeouts()).await?)
}

/// The driver bounds every wait.
fn without_timeouts() -> AsyncConnectionConfig {
    AsyncConnectionConfig::new().set_connection_timeout(None).set_response_timeout(None)
}

fn command(request: Request<'_>) -> Cmd {
    let key = request.key().to_string();
    let mut command = Cmd::new();
    match request {
        Request::Read { .. } => command.arg("GET").arg(key),
        Request::Write { value, .. } => command.arg("SET").arg(key).arg(value),
        Request::Delete { .. } => command.arg("DEL").arg(key),
        Request::Cas { expect, value, .. } => {
            command.arg("EVAL").arg(CAS).arg(1).arg(key).arg(expect.unwrap_or_default()).arg(value)
        }
        Request::ReadList { .. } => command.arg("LRANGE").arg(key).arg(0).arg(-1),
        Request::Append { value, .. } | Request::Enqueue { value, .. } => {
            command.arg("RPUSH").arg(key).arg(value)
        }
        Request::Dequeue { .. } => command.arg("LPOP").arg(key),
    };
    command
}

fn response(request: Request<'_>, reply: Value) -> Result<Response, Failure> {
    Ok(match (request, reply) {
        (Request::Read { .. } | Request::Dequeue { .. }, reply) => Response::Value(optional(reply)?),
        (Request::Cas { .. }, Value::Int(1)) => Response::Swapped,
        (Request::Cas { .. }, found) => Response::Found(optional(found)?),
        (Request::ReadList { .. }, Value::Array(items)) => {
            Response::List(items.into_iter().map(bulk).collect::<Result<_, _>>()?)
        }
        (Request::Write { .. }, Value::Okay)
        | (Request::Delete { .. } | Request::Append { .. } | Request::Enqueue { .. }, Value::Int(_)) => {
            Response::Done
        }
        (_, reply) => return Err(Failure::unexpected(reply)),
    })
}

fn optional(reply: Value) -> Result<Option<Bytes>, Failure> {
    if reply == Value::Nil { Ok(None) } else { bulk(reply).map(Some) }
}

fn bulk(reply: Value) -> Result<Bytes, Failure> {
    match reply {
        Value::BulkString(bytes) => Ok(bytes.into()),
        reply => Err(Failure::unexpected(reply)),
    }
}

async fn query(connection: &mut Transport, command: &Cmd) -> Result<Value, Failure> {
    let word = |argument| if let Arg::Simple(word) = argument { Some(word) } else { None };
    let words = Vec::from_iter(command.args_iter().filter_map(word));
    value_of(connection.exchange(&words).await.map_err(|error| Failure::of(error, Failure::unknown))?)
}

fn value_of(frame: Frame) -> Result<Value, Failure> {
    Ok(match frame {
        Frame::SimpleString(text) if text == "OK" => Value::Okay,
        Frame::SimpleString(_) => return Err(Failure::unexpected(frame)),
        Frame::Integer(number) => Value::Int(number),
        Frame::BulkString(bytes) => Value::BulkString(bytes.into()),
        Frame::Array(items) => Value::Array(items.into_iter().map(value_of).collect::<Result<_, _>>()?),
        Frame::Null => Value::Nil,
        Frame::Error(text) => {
            let is_refusal = text.split(' ').next().is_some_and(|code| REFUSALS.contains(&code));
            return Err(if is_refusal { Failure::certain(&*text) } else { Failure::unknown(&*text) });
        }
    })
}
