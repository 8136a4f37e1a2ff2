//! The listening socket, and a client's connection.
//!
//! Peers and clients share the port, so that a node is one address. The first byte tells them apart.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use futures::{SinkExt, StreamExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio_util::codec::Framed;

use crate::command::{Blob, ChangePage, Command, Membership, Read, Reply, Write};
use crate::layout::{GroupId, NodeId};
use crate::link;
use crate::mail::Mail;
use crate::parse::parse;
use crate::resp::{self, Value};
use crate::router::{self, Failure};
use crate::session::Session;
use crate::watch::Watch;

/// Thousands of workers connect at once, and go on connecting while the node is paused.
const BACKLOG: u32 = 4096;

const PREFIXABLE: [&[u8]; 7] = [b"GET", b"SET", b"DEL", b"CAS", b"CASNIL", b"RPUSH", b"LRANGE"];

static DATA_REQUESTS: AtomicU64 = AtomicU64::new(0);

pub fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("can't listen on {address}; check --node and --peers"))?;
    Ok(socket.listen(BACKLOG)?)
}

pub async fn serve(listener: TcpListener, mail: Mail, router: router::Handle) -> ! {
    loop {
        match listener.accept().await {
            Ok((stream, caller)) => {
                let connection = Connection {
                    mail: mail.clone(),
                    router: router.clone(),
                    member: rand::random(),
                    watch: None,
                    session: Session::default(),
                };
                tokio::spawn(async move {
                    if let Err(error) = connection.serve(stream).await {
                        tracing::debug!("the connection from {caller} ended: {error}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

struct Connection {
    mail: Mail,
    router: router::Handle,
    /// The connection's name in consumer groups.
    member: u64,
    watch: Option<Watch>,
    session: Session,
}

impl Connection {
    async fn serve(mut self, stream: TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let mut first = [0];
        if stream.peek(&mut first).await? == 1 && first[0] == link::FIRST_BYTE {
            return link::receive(stream, self.mail).await;
        }
        let mut client = Framed::with_capacity(stream, resp::Codec, 1024);
        // The router bounds the requests that wait, and nothing is read while a reply can't be sent.
        let (outcomes, mut finished) = mpsc::unbounded_channel();
        loop {
            let request = tokio::select! {
                biased;
                Some(first) = finished.recv() => {
                    let mut next: Option<(u64, router::Outcome)> = Some(first);
                    while let Some((tag, outcome)) = next.take().or_else(|| finished.try_recv().ok()) {
                        client.feed(Value::Integer(tag)).await?;
                        client.feed(outcome.map_or_else(Value::from, Value::from)).await?;
                    }
                    client.flush().await?;
                    continue;
                }
                request = client.next() => request,
            };
            let answer = match request {
                Some(Ok(words)) if let Some(tag) = tag_of(&words) => {
                    if let Some(command) = self.tagged_request(&words[2..]) {
                        self.router.submit(command, tag, outcomes.clone()).await?;
                        continue;
                    }
                    client.feed(Value::Integer(tag)).await?;
                    Value::Error("ERR only a command that reads or writes a key can be tagged".into())
                }
                Some(Ok(words)) => self.answer(&words).await?,
                Some(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                    Value::Error(format!("ERR {error}"))
                }
                Some(Err(error)) => return Err(error.into()),
                None => return Ok(()),
            };
            client.send(answer).await?;
        }
    }

    async fn answer(&mut self, words: &[Blob]) -> anyhow::Result<Value> {
        let name = words.first().map(|name| name.to_ascii_uppercase()).unwrap_or_default();
        let arguments = words.get(1..).unwrap_or_default();
        if let Some(command) = parse(&name, arguments, self.member) {
            DATA_REQUESTS.fetch_add(1, Ordering::Relaxed);
            return self.call(command).await;
        }
        Ok(match (&name[..], arguments) {
            (b"REVISED", _) if let Some(command) = self.inner_request(arguments) => {
                self.call(command.revised()).await?
            }
            (b"STALE", _) if let Some(command) = self.inner_request(arguments) => {
                self.call(command.lagging(0)).await?
            }
            (b"SESSION", _) if let Some(command) = self.inner_request(arguments) => {
                self.call_in_session(command).await?
            }
            (b"WATCH", [key, first, end, from]) if let Some(next) = resp::number(from) => {
                self.open_watch(Watch { key: key.clone(), names: first.clone()..end.clone(), next }).await?
            }
            (b"NEXT", []) => self.next_response(false).await?,
            (b"NEXT", [option]) if option.eq_ignore_ascii_case(b"PROGRESS") => {
                self.next_response(true).await?
            }
            (b"MEMBERSHIP", [key]) => self.call(Command::Read(Read::Membership { key: key.clone() })).await?,
            (b"SETMEMBERSHIP", [key, epoch, removed]) => self.set_membership(key, epoch, removed).await?,
            (b"PING", []) => Value::Status("PONG"),
            (b"READY", []) => self.readiness().await?,
            (b"GROUPS", []) => self.groups().await?,
            (b"GROUPOF", [key]) => Value::Integer(self.mail.layout().shape.group_of(key).0.into()),
            (b"REQUESTS", []) => Value::Integer(DATA_REQUESTS.load(Ordering::Relaxed)),
            _ => Value::Error(format!("ERR unknown command or wrong arguments: {}", name.escape_ascii())),
        })
    }

    async fn call(&self, command: Command) -> anyhow::Result<Value> {
        Ok(self.router.call(command).await?.map_or_else(Value::from, Value::from))
    }

    fn tagged_request(&self, words: &[Blob]) -> Option<Command> {
        let (name, arguments) = words.split_first()?;
        if name.eq_ignore_ascii_case(b"REVISED") {
            return self.inner_request(arguments).map(Command::revised);
        }
        let command = parse(&name.to_ascii_uppercase(), arguments, self.member)?;
        DATA_REQUESTS.fetch_add(1, Ordering::Relaxed);
        Some(command)
    }

    /// The request of a register or a list that follows a prefix.
    fn inner_request(&self, words: &[Blob]) -> Option<Command> {
        let (name, arguments) = words.split_first()?;
        let name = name.to_ascii_uppercase();
        let command = parse(&name, arguments, self.member).filter(|_| PREFIXABLE.contains(&&name[..]))?;
        DATA_REQUESTS.fetch_add(1, Ordering::Relaxed);
        Some(command)
    }

    async fn call_in_session(&mut self, command: Command) -> anyhow::Result<Value> {
        let (group, is_write) = (self.mail.layout().shape.group_of(command.key()), !command.is_pure());
        let outcome = self.router.call(self.session.request(group, command)).await?;
        Ok(outcome.map_or_else(Value::from, |reply| self.session.observe(group, is_write, reply).into()))
    }

    /// A watch from revision 0 begins after the replica's latest.
    async fn open_watch(&mut self, watch: Watch) -> anyhow::Result<Value> {
        DATA_REQUESTS.fetch_add(1, Ordering::Relaxed);
        self.watch = None;
        let beyond_the_end = Command::Read(Read::Changes { key: watch.key.clone(), from: u64::MAX });
        Ok(match self.router.call(beyond_the_end).await? {
            Ok(Reply::Changes(ChangePage::Changes { latest, .. })) => {
                self.watch =
                    Some(Watch { next: if watch.next == 0 { latest + 1 } else { watch.next }, ..watch });
                Value::Integer(latest)
            }
            outcome => outcome.map_or_else(Value::from, Value::from),
        })
    }

    async fn next_response(&mut self, wants_progress: bool) -> anyhow::Result<Value> {
        DATA_REQUESTS.fetch_add(1, Ordering::Relaxed);
        let Some(watch) = &mut self.watch else { return Ok(Value::Error("ERR send WATCH first".into())) };
        Ok(match self.router.call(watch.request()).await? {
            Ok(Reply::Changes(page)) => watch.respond(page, wants_progress),
            outcome => outcome.map_or_else(Value::from, Value::from),
        })
    }

    async fn set_membership(&self, key: &Blob, epoch: &Blob, removed: &Blob) -> anyhow::Result<Value> {
        let replicas = self.mail.layout().shape.replicas;
        let Some((epoch, removed)) = resp::number(epoch).zip(resp::number(removed)) else {
            return Ok(Value::Error("ERR give an epoch, and a node's number or 0".into()));
        };
        if replicas < 3 || replicas.is_multiple_of(2) {
            return Ok(Value::Error(
                "ERR members can change only with an odd --replicas of 3 or more".into(),
            ));
        }
        let next = Membership { epoch, removed: (removed > 0).then_some(NodeId(removed)) };
        self.call(Command::Write(Write::SetMembership { key: key.clone(), next })).await
    }

    async fn readiness(&self) -> anyhow::Result<Value> {
        for (group, view) in self.router.survey().await? {
            if view.catching_up {
                return Ok(Value::Error(format!("LOADING {group} is catching up")));
            }
            if view.leader.is_none() {
                return Ok(Value::Error(format!("LOADING {group} has no leader")));
            }
        }
        Ok(Value::Status("OK"))
    }

    async fn groups(&self) -> anyhow::Result<Value> {
        let describe = |(group, view): (GroupId, router::View)| {
            let members = self.mail.layout().members(group).map(|member| Value::Integer(member.0));
            Value::Array(vec![
                Value::Integer(view.leader.map_or(0, |leader| leader.0)),
                Value::Integer(view.term),
                Value::Array(members.collect()),
            ])
        };
        Ok(Value::Array(self.router.survey().await?.into_iter().map(describe).collect()))
    }
}

fn tag_of(words: &[Blob]) -> Option<u64> {
    let [name, tag, ..] = words else { return None };
    name.eq_ignore_ascii_case(b"TAGGED").then(|| resp::number(tag))?
}

impl From<Failure> for Value {
    fn from(failure: Failure) -> Value {
        Value::Error(match failure {
            Failure::NotLeader(hint) => format!("NOTLEADER {}", hint.map_or(0, |node| node.0)),
            Failure::Busy => "BUSY too many requests are waiting".into(),
            Failure::Unknown => "UNKNOWN no leader answered in time".into(),
        })
    }
}
