//! ZooKeeper, with a znode for each key and a session for each client.
//!
//! A swap reads the znode and then writes on condition of its version. Versions start again when a
//! znode is recreated, so none is ever removed: a delete writes [`TOMBSTONE`].
//!
//! `NodeExists` and `BadVersion` are certain, because the leader decided them in place of the write.
//! Losing the connection or the session says nothing about what was already sent.

use std::ops::Range;
use std::time::Duration;

use anyhow::{bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use history::{NodeId, Revisions};
use plan::ZookeeperReads;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zookeeper_client::{Acls, CreateMode, Error, SessionState, Stat};

use crate::unfinished_frames::{Relay, ZOOKEEPER};
use crate::{Adapter, Client, Failure, Request, Response, Shard, Target, async_trait};

const TOMBSTONE: &[u8] = b"deleted";
/// How the library's error begins for a reply whose number is that of no request.
const UNASKED: &str = "recv response with xid";
/// ZooKeeper's error codes, with room for those of later releases.
const ERROR_CODES: Range<i32> = -200..0;

/// Long enough that a session outlives the time for which a cut-off server goes on answering.
const SESSION_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether the library logs this `message` because it drops a connection at bytes that it can't parse.
pub(crate) fn is_parse_error(message: &str) -> bool {
    message.starts_with("enter state ")
        && (message.contains("unable to unmarshal") || message.contains(UNASKED))
}

pub struct Zookeeper {
    pub target: Target,
    pub reads: ZookeeperReads,
}

impl Zookeeper {
    async fn leads(&self, node: NodeId) -> anyhow::Result<bool> {
        let mut socket = TcpStream::connect(self.target.address(node)).await?;
        socket.write_all(b"srvr").await?;
        let mut status = String::new();
        socket.take(4096).read_to_string(&mut status).await?;
        match status.lines().find_map(|line| line.strip_prefix("Mode: ")) {
            Some("leader" | "standalone") => Ok(true),
            Some("follower" | "observer") => Ok(false),
            _ => bail!("{node} is not serving"),
        }
    }
}

#[async_trait]
impl Adapter for Zookeeper {
    async fn prepare(&self) -> anyhow::Result<()> {
        let leads = try_join_all(self.target.node_ids().map(|node| self.leads(node))).await?;
        let leaders = leads.into_iter().filter(|&leads| leads).count();
        ensure!(leaders == 1, "{leaders} servers lead");
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        let connector =
            zookeeper_client::Client::connector().with_session_timeout(SESSION_TIMEOUT).with_fail_eagerly();
        let relay = Relay::to(self.target.address(node), ZOOKEEPER).await?;
        let session = connector.connect(&relay.address.to_string()).await?;
        Ok(Box::new(Session { session, _relay: relay, reads: self.reads, mzxid: None }))
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        Ok(vec![self.target.whole(self.target.claimant(|node| self.leads(node)).await?)])
    }
}

struct Session {
    session: zookeeper_client::Client,
    _relay: Relay,
    reads: ZookeeperReads,
    /// The zxid of the last change to the znode that was last read or written, if it exists.
    mzxid: Option<u64>,
}

/// What a znode holds, and its version unless it does not exist.
struct Reading {
    value: Option<Bytes>,
    version: Option<i32>,
}

impl Session {
    async fn read(&mut self, path: &str) -> Result<Reading, Error> {
        match self.reads {
            ZookeeperReads::Plain => {}
            ZookeeperReads::Synced => self.session.sync(path).await?,
            ZookeeperReads::AfterWrite => drop(self.session.set_data("/", &[], None).await?),
        }
        match self.session.get_data(path).await {
            Ok((data, stat)) => {
                self.note(stat);
                Ok(Reading { value: (data != TOMBSTONE).then(|| data.into()), version: Some(stat.version) })
            }
            Err(Error::NoNode) => Ok(Reading { value: None, version: None }),
            Err(error) => Err(error),
        }
    }

    async fn write(&mut self, path: &str, value: &[u8]) -> Result<Response, Error> {
        match self.session.set_data(path, value, None).await {
            Err(Error::NoNode) => self.create(path, value).await?,
            written => self.note(written?),
        }
        Ok(Response::Done)
    }

    async fn swap(&mut self, path: &str, expect: Option<&[u8]>, value: &[u8]) -> Result<Response, Error> {
        let found = self.read(path).await?;
        if found.value.as_deref() != expect {
            return Ok(Response::Found(found.value));
        }
        match found.version {
            Some(version) => self.note(self.session.set_data(path, value, Some(version)).await?),
            None => self.create(path, value).await?,
        }
        Ok(Response::Swapped)
    }

    async fn create(&mut self, path: &str, value: &[u8]) -> Result<(), Error> {
        let options = CreateMode::Persistent.with_acls(Acls::anyone_all());
        self.note(self.session.create(path, value, &options).await?.0);
        Ok(())
    }

    fn note(&mut self, stat: Stat) {
        self.mzxid = stat.mzxid.try_into().ok();
    }
}

#[async_trait]
impl Client for Session {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let path = format!("/{}", request.key());
        self.mzxid = None;
        let result = match request {
            Request::Read { .. } => self.read(&path).await.map(|reading| Response::Value(reading.value)),
            Request::Write { value, .. } => self.write(&path, value).await,
            Request::Delete { .. } => self.write(&path, TOMBSTONE).await,
            Request::Cas { expect, value, .. } => self.swap(&path, expect, value).await,
            _ => return Err(Failure::unsupported()),
        };
        result.map_err(|error| match error {
            Error::NodeExists | Error::BadVersion => Failure::certain(error),
            Error::UnmarshalError { .. } => Failure::unreadable(error),
            Error::UnexpectedError(why) if why.starts_with(UNASKED) => Failure::unreadable(why),
            Error::UnexpectedErrorCode(code) if !ERROR_CODES.contains(&code) => Failure::unreadable(error),
            _ => Failure::unknown(error),
        })
    }

    fn revisions(&self) -> Revisions {
        Revisions { key: self.mzxid, store: None }
    }

    /// A disconnected session would hold requests back until it has reconnected.
    fn is_open(&mut self) -> bool {
        self.session.state() == SessionState::SyncConnected
    }
}
