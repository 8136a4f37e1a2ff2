//! The reference store, as `tests/refstore/README.md` describes it.
//!
//! Every benchmark of the tester runs through this client, so it is a bare socket: one write and
//! one read for each request, with no task or channel in between. Under a heavy load, clients [share one](multiplex).
//!
//! The store documents the errors in [`REFUSALS`] as having had no effect.

mod frames;
mod lock;
mod log;
mod multiplex;
mod own;
mod promises;
mod transaction;
pub(crate) mod transport;
mod watch;

use std::collections::HashMap;
use std::sync::OnceLock;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use history::weak_reads::Level;
use history::{GroupCall, GroupModel, GroupReply, Model, NodeId, Revisions};
use parking_lot::Mutex;
use plan::{ADD_MEMBER, REMOVE_MEMBER};
use redis_protocol::resp2::types::BytesFrame as Frame;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use self::multiplex::Links;
use self::transport::Transport;
use crate::{
    Adapter, Client, Failure, Key, Request, Response, Shard, Target, async_trait, eventual, weak_reads,
};

const REFUSALS: [&str; 4] = ["NOTLEADER", "ABORTED", "BUSY", "ERR"];
const REVISED: &[u8] = b"REVISED";
/// Unless the plan says otherwise, a driver with so many workers shares its connections.
const MIN_WORKERS_TO_SHARE: u32 = 128;

pub struct Refstore {
    target: Target,
    /// Every driver surveys every node six times a second, and connecting costs far more than asking.
    surveyed: Mutex<HashMap<NodeId, Connection>>,
    /// Whether clients use the `links`. If that depends on the store, the first node to answer decides it.
    shares: OnceLock<bool>,
    links: Links,
}

impl Refstore {
    pub fn new(target: Target, multiplex: Option<bool>) -> Refstore {
        // The store keeps a consumer or a watch with its connection, and can't tag a weak read.
        let has_state = matches!(target.model.group(), Some(GroupModel::Log(_) | GroupModel::Watch(_)));
        let store =
            Refstore { target, surveyed: Mutex::default(), shares: OnceLock::new(), links: Links::default() };
        let can_share = !has_state && store.prefix().is_none_or(|prefix| prefix == REVISED);
        let is_light = store.target.connections_per_node < MIN_WORKERS_TO_SHARE;
        let shares = if can_share { multiplex.or(is_light.then_some(false)) } else { Some(false) };
        Refstore { shares: shares.map_or_else(OnceLock::new, OnceLock::from), ..store }
    }

    /// A store that has `TAGGED` begins its answer with the tag, even if it refuses the request. Any other may refuse the
    /// command, close the connection, or answer only the plain `PING` that follows.
    async fn shares_connections(&self, node: NodeId) -> anyhow::Result<bool> {
        if let Some(&shares) = self.shares.get() {
            return Ok(shares);
        }
        let mut socket = transport::connect(self.target.address(node)).await?;
        let mut request = Vec::new();
        transport::encode(&[b"TAGGED", b"0"], &[b"PING"], &mut request);
        transport::encode(&[], &[b"PING"], &mut request);
        socket.write_all(&request).await?;
        let has_tag = socket.read_u8().await.is_ok_and(|first| first == b':');
        Ok(*self.shares.get_or_init(|| has_tag))
    }

    fn prefix(&self) -> Option<&'static [u8]> {
        match self.target.model.group() {
            Some(GroupModel::WeakReads(settings)) => {
                Some(if settings.level == Level::Session { b"SESSION" } else { b"STALE" })
            }
            Some(GroupModel::Eventual(settings)) => settings.max_staleness.is_none().then_some(b"STALE"),
            _ => self.target.revisions.then_some(REVISED),
        }
    }

    async fn dial(&self, node: NodeId) -> anyhow::Result<Connection> {
        Ok(self.over(Transport::dedicated(self.target.address(node)).await?))
    }

    fn over(&self, transport: Transport) -> Connection {
        Connection {
            transport,
            model: self.target.model,
            reserved: None,
            prefix: self.prefix(),
            revisions: Revisions::NONE,
        }
    }

    async fn ensure_ready(&self, node: NodeId) -> anyhow::Result<()> {
        let ready = async { anyhow::Ok(self.dial(node).await?.call(&[b"READY"]).await?) };
        ready.await.map(drop).with_context(|| format!("{node} is not ready"))
    }

    /// A node that is in no group gets no request, so nothing else would show that it is a store by itself.
    async fn ensure_one_store(&self) -> anyhow::Result<()> {
        let shards = self.shards().await.unwrap_or_default();
        let (members, others): (Vec<_>, Vec<_>) =
            self.target.node_ids().partition(|node| shards.iter().any(|shard| shard.nodes.contains(node)));
        let ask = async |node, words: &[&[u8]]| self.dial(node).await.ok()?.call(words).await.ok();
        if let Some(&member) = members.first().filter(|_| !others.is_empty())
            && ask(member, &[b"SET", b"ready", b"yes"]).await.is_some()
        {
            for node in others {
                ensure!(
                    ask(node, &[b"GET", b"ready"]).await != Some(Frame::Null),
                    "{node} is in no group, and lacks a key that {member} has written; check the nodes' --peers"
                );
            }
        }
        Ok(())
    }

    /// Each group as this node sees it, with its term.
    async fn groups(&self, node: NodeId) -> anyhow::Result<Vec<(i64, Shard)>> {
        // The connection that was kept may be to a process that has since died.
        let kept = self.surveyed.lock().remove(&node);
        if let Some(kept) = kept
            && let Ok(groups) = self.ask_for_groups(node, kept).await
        {
            return Ok(groups);
        }
        self.ask_for_groups(node, self.dial(node).await?).await
    }

    /// The connection is kept only once it has answered, so a late reply is never taken for another.
    async fn ask_for_groups(&self, node: NodeId, mut over: Connection) -> anyhow::Result<Vec<(i64, Shard)>> {
        let Frame::Array(groups) = over.call(&[b"GROUPS"]).await? else {
            bail!("GROUPS did not return a list");
        };
        self.surveyed.lock().insert(node, over);
        ensure!(!groups.is_empty(), "the store has no groups");
        groups.iter().map(|group| self.group(group).context("GROUPS returned a malformed group")).collect()
    }

    fn group(&self, group: &Frame) -> Option<(i64, Shard)> {
        let Frame::Array(fields) = group else { return None };
        let [leader, Frame::Integer(term), Frame::Array(members)] = fields.as_slice() else { return None };
        let numbered =
            |number: &Frame| self.target.node_ids().find(|node| *number == Frame::Integer(number_of(*node)));
        Some((
            *term,
            Shard { nodes: members.iter().filter_map(numbered).collect(), leader: numbered(leader) },
        ))
    }

    /// Checks that every group counts `node` as a member, or that none does. If `change` is set, it first adds or
    /// removes the node.
    async fn ensure_membership(&self, action: &str, node: NodeId, change: bool) -> anyhow::Result<String> {
        ensure!([ADD_MEMBER, REMOVE_MEMBER].contains(&action), "the reference store has no action {action}");
        let wanted = if action == REMOVE_MEMBER { number_of(node) } else { 0 };
        let shards = self.shards().await?;
        let in_group = async |(group, shard): (usize, &Shard)| {
            let key = (0..)
                .map(Key)
                .find(|key| self.shard_of(*key, shards.len()) == group)
                .context("no key")?
                .name();
            let mut leader =
                self.dial(shard.leader.with_context(|| format!("group {group} has no leader"))?).await?;
            let mut now = membership(leader.call(&[b"MEMBERSHIP", key.as_bytes()]).await?)?;
            if change && now.1 != wanted {
                let [epoch, removed] = [now.0 + 1, wanted].map(|number| number.to_string());
                now = membership(
                    leader
                        .call(&[b"SETMEMBERSHIP", key.as_bytes(), epoch.as_bytes(), removed.as_bytes()])
                        .await?,
                )?;
            }
            ensure!(now.1 == wanted, "group {group} has not made the change");
            Ok(())
        };
        try_join_all(shards.iter().enumerate().map(in_group)).await?;
        Ok(format!("all {} groups count {node} {}", shards.len(), if wanted == 0 { "in" } else { "out" }))
    }
}

#[async_trait]
impl Adapter for Refstore {
    async fn prepare(&self) -> anyhow::Result<()> {
        try_join_all(self.target.node_ids().map(|node| self.ensure_ready(node))).await?;
        self.ensure_one_store().await
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(match self.shares_connections(node).await? {
            true => self.over(Transport::Shared(self.links.to(self.target.address(node)).await?)),
            false => self.dial(node).await?,
        }))
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        let views = self.target.survey(|node| self.groups(node)).await?;
        let newest = |group: usize| {
            let opinions = views.iter().filter_map(|(_, view)| view.get(group));
            opinions.max_by_key(|(term, shard)| (shard.leader.is_some(), *term))
        };
        Ok((0..).map_while(newest).map(|(_, shard)| shard.clone()).collect())
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> anyhow::Result<String> {
        self.ensure_membership(action, node, true).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, _: &str) -> anyhow::Result<String> {
        self.ensure_membership(action, node, false).await
    }

    fn shard_of(&self, key: Key, shards: usize) -> usize {
        crc32fast::hash(key.name().as_bytes()) as usize % shards
    }
}

/// The store counts nodes from 1.
fn number_of(node: NodeId) -> i64 {
    i64::from(node.0) + 1
}

/// Its epoch, and the number of the node that is removed, or 0.
fn membership(reply: Frame) -> anyhow::Result<(i64, i64)> {
    match reply {
        Frame::Array(fields) if let [Frame::Integer(epoch), Frame::Integer(removed)] = fields[..] => {
            Ok((epoch, removed))
        }
        _ => bail!("the store returned a malformed membership"),
    }
}

struct Connection {
    transport: Transport,
    model: Model,
    reserved: Option<(Key, i64)>,
    /// The word that goes before each request of a register or a list.
    prefix: Option<&'static [u8]>,
    revisions: Revisions,
}

impl Connection {
    async fn call(&mut self, words: &[&[u8]]) -> Result<Frame, Failure> {
        match self.transport.exchange(words).await.map_err(|error| Failure::of(error, Failure::unknown))? {
            Frame::Error(text) if text.split(' ').next().is_some_and(|code| REFUSALS.contains(&code)) => {
                Err(Failure::certain(&*text))
            }
            Frame::Error(text) => Err(Failure::unknown(&*text)),
            reply => Ok(reply),
        }
    }

    /// Returns the reply that they came with.
    fn note_revisions<'f>(&mut self, revised: &'f Frame) -> Result<&'f Frame, Failure> {
        let number =
            |frame: &Frame| if let Frame::Integer(number) = *frame { number.try_into().ok() } else { None };
        match revised {
            Frame::Array(fields) if let [reply, key, store] = fields.as_slice() => {
                self.revisions = Revisions { key: number(key), store: number(store) };
                Ok(reply)
            }
            _ => Err(Failure::unexpected(revised)),
        }
    }

    async fn reserve(&mut self, key: Key) -> Result<Response, Failure> {
        match self.call(&[b"RESERVE", key.name().as_bytes()]).await? {
            Frame::Null => Ok(Response::Value(None)),
            Frame::Array(ref fields) if let [Frame::Integer(id), value] = fields.as_slice() => {
                self.reserved = Some((key, *id));
                bulk(value).map(Response::Delivered)
            }
            reply => Err(Failure::unexpected(reply)),
        }
    }
}

#[async_trait]
impl Client for Connection {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let name = request.key().name();
        let key = name.as_bytes();
        let words: &[&[u8]] = match request {
            Request::Read { .. } => &[b"GET", key],
            Request::Write { value, .. } => &[b"SET", key, value],
            Request::Delete { .. } => &[b"DEL", key],
            Request::Cas { expect: Some(expect), value, .. } => &[b"CAS", key, expect, value],
            Request::Cas { expect: None, value, .. } => &[b"CASNIL", key, value],
            Request::ReadList { .. } => &[b"LRANGE", key, b"0", b"-1"],
            Request::Append { value, .. } => &[b"RPUSH", key, value],
            Request::Enqueue { value, .. } => &[b"ENQUEUE", key, value],
            Request::Dequeue { key } if self.model.properties().redelivers => {
                return self.reserve(key).await;
            }
            Request::Dequeue { .. } => &[b"DEQUEUE", key],
        };
        let reply = match self.prefix {
            None => self.call(words).await?,
            Some(prefix) => self.call(&[&[prefix], words].concat()).await?,
        };
        response(request, if self.prefix == Some(REVISED) { self.note_revisions(&reply)? } else { &reply })
    }

    fn revisions(&self) -> Revisions {
        self.revisions
    }

    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        match call {
            GroupCall::Lock(call) if let Model::Group(GroupModel::Lock(settings)) = self.model => {
                self.lock(group, *call, settings.ttl).await.map(Into::into)
            }
            GroupCall::WeakReads(call) => weak_reads::perform(self, group, call).await,
            GroupCall::Log(call) => self.call_log(group, call).await.map(Into::into),
            GroupCall::Own(call) => self.call_own(group, call).await.map(Into::into),
            GroupCall::Watch(call) => self.call_watch(group, call).await.map(Into::into),
            GroupCall::Transaction(call) => self.transact(group, call.steps()).await.map(Into::into),
            GroupCall::Eventual(call) => eventual::perform(self, group, call).await,
            _ => self.call_promise(group, call).await,
        }
    }

    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        let (key, id) = self.reserved.take().context("nothing was delivered")?;
        self.call(&[b"ACK", key.name().as_bytes(), id.to_string().as_bytes()]).await?;
        Ok(())
    }

    fn is_open(&mut self) -> bool {
        self.transport.is_open()
    }
}

fn response(request: Request<'_>, reply: &Frame) -> Result<Response, Failure> {
    match (request, reply) {
        (Request::Read { .. } | Request::Dequeue { .. }, reply) => optional(reply).map(Response::Value),
        (Request::Write { .. } | Request::Enqueue { .. }, Frame::SimpleString(_))
        | (Request::Delete { .. } | Request::Append { .. }, Frame::Integer(_)) => Ok(Response::Done),
        (Request::Cas { .. }, Frame::Array(fields)) => match fields.as_slice() {
            [Frame::Integer(1), _] => Ok(Response::Swapped),
            [Frame::Integer(0), found] => optional(found).map(Response::Found),
            _ => Err(Failure::unexpected(reply)),
        },
        (Request::ReadList { .. }, Frame::Array(items)) => {
            items.iter().map(bulk).collect::<Result<_, _>>().map(Response::List)
        }
        _ => Err(Failure::unexpected(reply)),
    }
}

fn optional(reply: &Frame) -> Result<Option<Bytes>, Failure> {
    if *reply == Frame::Null { Ok(None) } else { bulk(reply).map(Some) }
}

fn bulk(reply: &Frame) -> Result<Bytes, Failure> {
    match reply {
        Frame::BulkString(bytes) => Ok(bytes.clone()),
        reply => Err(Failure::unexpected(reply)),
    }
}
