//! Retries each client request at its group's leader, until it is answered or times out.
//!
//! Every copy of a request bears the same ticket, so the group applies it once. The router counts the
//! copies that nobody has refused, because a client may be told "no effect" only when there are none.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;

use crate::bug::{self, Bug};
use crate::command::{Command, Reply, SessionId, Ticket, Write};
use crate::layout::{GroupId, NodeId};
use crate::mail::{Mail, ToReplica, ToRouter};

const MAX_WAITING: usize = 8192;
const SWEEP_EVERY: Duration = Duration::from_millis(20);
const RESEND_AFTER: Duration = Duration::from_millis(250);
/// How long a leader's announcement is trusted: three announcement intervals.
const CLAIM_LASTS: Duration = Duration::from_millis(600);

pub enum Failure {
    NotLeader(Option<NodeId>),
    Busy,
    Unknown,
}

/// What this node knows of a group.
pub struct View {
    pub leader: Option<NodeId>,
    pub term: u64,
    pub catching_up: bool,
}

pub type Outcome = Result<Reply, Failure>;

#[derive(Clone)]
pub struct Handle(mpsc::Sender<Call>);

enum Call {
    Request(Command, Client),
    Survey(oneshot::Sender<Vec<(GroupId, View)>>),
}

/// Takes the outcomes of one connection's tagged requests.
pub type Outcomes = mpsc::UnboundedSender<(u64, Outcome)>;

enum Client {
    Waiting(oneshot::Sender<Outcome>),
    Tagged(u64, Outcomes),
}

impl Handle {
    pub async fn call(&self, command: Command) -> anyhow::Result<Outcome> {
        let (client, outcome) = oneshot::channel();
        self.0.send(Call::Request(command, Client::Waiting(client))).await?;
        Ok(outcome.await?)
    }

    /// As [`call`](Self::call), without waiting for the outcome.
    pub async fn submit(&self, command: Command, tag: u64, outcomes: Outcomes) -> anyhow::Result<()> {
        Ok(self.0.send(Call::Request(command, Client::Tagged(tag, outcomes))).await?)
    }

    pub async fn survey(&self) -> anyhow::Result<Vec<(GroupId, View)>> {
        let (client, views) = oneshot::channel();
        self.0.send(Call::Survey(client)).await?;
        Ok(views.await?)
    }
}

pub fn spawn(mail: Mail, inbox: mpsc::Receiver<(GroupId, ToRouter)>, timeout: Duration) -> Handle {
    let session = SessionId { node: mail.layout().me, incarnation: rand::random() };
    let lanes = mail.layout().groups().map(|id| Lane::new(id, session, mail.clone())).collect();
    let (handle, calls) = mpsc::channel(MAX_WAITING);
    tokio::spawn(Router { mail, lanes, timeout }.run(calls, inbox));
    Handle(handle)
}

struct Router {
    mail: Mail,
    lanes: Vec<Lane>,
    timeout: Duration,
}

impl Router {
    async fn run(mut self, mut calls: mpsc::Receiver<Call>, mut inbox: mpsc::Receiver<(GroupId, ToRouter)>) {
        let mut sweeps = tokio::time::interval(SWEEP_EVERY);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let busy = self.lanes.iter().any(|lane| !lane.waiting.is_empty());
            tokio::select! {
                Some(call) = calls.recv() => self.take(call),
                Some((group, message)) = inbox.recv() => self.lanes[usize::from(group.0)].hear(message),
                _ = sweeps.tick(), if busy => self.lanes.iter_mut().for_each(Lane::sweep),
                else => return,
            }
        }
    }

    fn take(&mut self, call: Call) {
        match call {
            Call::Request(command, client) => {
                let group = self.mail.layout().shape.group_of(command.key());
                let deadline = Instant::now() + self.timeout;
                let command = stamped(command);
                let request = Request { command, client, deadline, unrefused: 0, last_sent: None };
                self.lanes[usize::from(group.0)].admit(request);
            }
            Call::Survey(client) => {
                client.send(self.lanes.iter().map(|lane| (lane.group, lane.view())).collect()).ok();
            }
        }
    }
}

/// With `Bug::MonotonicClockOrdering`, timestamps a write by a clock that ignores jumps: the wall clock when
/// it was first read, plus the monotonic time since.
fn stamped(command: Command) -> Command {
    static ORIGIN: LazyLock<(SystemTime, Instant)> = LazyLock::new(|| (SystemTime::now(), Instant::now()));
    match command {
        Command::Write(Write::Set { key, value }) if Bug::MonotonicClockOrdering.is_on() => {
            Command::Write(Write::StampedSet { key, value, stamp: ORIGIN.0 + ORIGIN.1.elapsed() })
        }
        command => command,
    }
}

/// The requests that wait for one group.
struct Lane {
    group: GroupId,
    session: SessionId,
    mail: Mail,
    claim: Option<Claim>,
    catching_up: bool,
    waiting: BTreeMap<u64, Request>,
    next_seq: u64,
}

#[derive(Clone, Copy)]
struct Claim {
    leader: NodeId,
    term: u64,
    heard: Instant,
}

struct Request {
    command: Command,
    client: Client,
    deadline: Instant,
    /// Copies that may have taken effect, or may yet.
    unrefused: u32,
    /// When, and to whom, unless that copy was refused.
    last_sent: Option<(Instant, NodeId)>,
}

impl Lane {
    fn new(group: GroupId, session: SessionId, mail: Mail) -> Lane {
        let catching_up = mail.layout().is_member(group);
        Lane { group, session, mail, claim: None, catching_up, waiting: BTreeMap::new(), next_seq: 0 }
    }

    fn live_claim(&self) -> Option<Claim> {
        self.claim.filter(|claim| claim.heard.elapsed() < CLAIM_LASTS)
    }

    fn leader(&self) -> Option<NodeId> {
        self.live_claim().map(|claim| claim.leader)
    }

    fn view(&self) -> View {
        let term = self.claim.map_or(0, |claim| claim.term);
        View { leader: self.leader(), term, catching_up: self.catching_up }
    }

    fn admit(&mut self, request: Request) {
        let mut target = self.leader();
        let may_lag = matches!(&request.command, Command::Read(read) if read.least_revision().is_some());
        if (may_lag || bug::reads_locally() && request.command.is_pure())
            && self.mail.layout().is_member(self.group)
        {
            target = Some(self.session.node);
        }
        if self.waiting.len() >= MAX_WAITING {
            return request.finish(Err(Failure::Busy));
        }
        let seq = self.next_seq;
        self.next_seq += 1;
        self.waiting.insert(seq, request);
        if let Some(target) = target {
            self.send(seq, target);
        }
    }

    fn send(&mut self, seq: u64, to: NodeId) {
        let oldest_awaited = self.waiting.keys().next().copied().unwrap_or(seq);
        let Some(request) = self.waiting.get_mut(&seq) else { return };
        request.unrefused += 1;
        request.last_sent = Some((Instant::now(), to));
        let ticket = Ticket { session: self.session, seq, oldest_awaited };
        self.mail.to_replica(to, self.group, ToReplica::Request(ticket, request.command.clone()));
    }

    fn hear(&mut self, message: ToRouter) {
        match message {
            ToRouter::Answer(ticket, _) | ToRouter::Refusal(ticket) | ToRouter::Denial(ticket)
                if ticket.session != self.session => {}
            ToRouter::Answer(ticket, reply) => {
                if let Some(request) = self.waiting.remove(&ticket.seq) {
                    request.finish(Ok(reply));
                }
            }
            ToRouter::Refusal(ticket) => self.refused(ticket.seq),
            ToRouter::Claim { leader, term } => {
                if self.live_claim().is_none_or(|claim| claim.term <= term) {
                    self.claim = Some(Claim { leader, term, heard: Instant::now() });
                    self.sweep();
                }
            }
            ToRouter::CatchUpStatus { whole } => self.catching_up = !whole,
            ToRouter::Denial(ticket) => {
                if let Some(request) = self.waiting.remove(&ticket.seq) {
                    request.finish(Err(Failure::Busy));
                }
            }
            ToRouter::Reconnected(peer) => self.resend_as_new(peer),
        }
    }

    /// Takes whatever was in flight on a connection that broke to have been lost.
    fn resend_as_new(&mut self, peer: NodeId) {
        let in_flight = |_: &u64, request: &mut Request| {
            request.last_sent.is_some_and(|(_, to)| to == peer)
                && Bug::ResentAsNew.fires(request.command.key())
        };
        for (_, request) in self.waiting.extract_if(.., in_flight).collect::<Vec<_>>() {
            self.admit(Request { unrefused: 0, last_sent: None, ..request });
        }
    }

    fn refused(&mut self, seq: u64) {
        let leader = self.leader();
        let Some(request) = self.waiting.get_mut(&seq) else { return };
        request.unrefused -= 1;
        let refuser = request.last_sent.take().map(|(_, to)| to);
        if request.unrefused == 0
            && let Some(other_leader) = leader.filter(|leader| Some(*leader) != refuser)
        {
            self.send(seq, other_leader);
        }
    }

    fn sweep(&mut self) {
        let now = Instant::now();
        let leader = self.leader();
        for (_, request) in self.waiting.extract_if(.., |_, request| request.deadline <= now) {
            let harmless = request.unrefused == 0 || request.command.is_pure();
            request.finish(Err(if harmless { Failure::NotLeader(leader) } else { Failure::Unknown }));
        }
        let Some(leader) = leader else { return };
        let due = self.waiting.iter().filter(|(_, request)| request.is_due(leader, now));
        for seq in due.map(|(seq, _)| *seq).collect::<Vec<_>>() {
            self.send(seq, leader);
        }
    }
}

impl Request {
    fn is_due(&self, leader: NodeId, now: Instant) -> bool {
        let may_send = self.unrefused == 0 || self.command.is_repeatable();
        may_send && self.last_sent.is_none_or(|(at, to)| to != leader || now >= at + RESEND_AFTER)
    }

    fn finish(self, outcome: Outcome) {
        // The client may have disconnected.
        match self.client {
            Client::Waiting(client) => drop(client.send(outcome)),
            Client::Tagged(tag, outcomes) => drop(outcomes.send((tag, outcome))),
        }
    }
}
