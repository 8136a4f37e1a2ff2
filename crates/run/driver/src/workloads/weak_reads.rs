//! The load of the `weak-reads` model: sessions that read a key, write it, and read it again at once.
//!
//! A swap expects what its own session last read, so a store that has lost a write is soon asked to replace the value before it, and
//! that shows as two swaps from one value. No read is known to be current, so a key's final read first writes a marker, and then reads
//! until that shows. A marker would also repair a copy of a register that had been lost, so it expects the value that every node has
//! shown, and its success proves that they were all current.
//!
//! Each value of a register has a higher serial number than the one that it replaces. So any driver can tell which of two copies is
//! out of date.

use std::collections::HashMap;
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::weak_reads::{Call, Data, Reply, Settings};
use history::{NodeId, Value};
use parking_lot::Mutex;
use rand::Rng;

use crate::engine::session::{
    ActiveGroups, Answer, Connection, Part, Session, SessionWorkload, To, serial_number,
};

/// Workers outnumber keys, so that sessions often read what others have just written.
const WORKERS_PER_KEY: u32 = 4;
const WRITE_SHARE: f64 = 0.7;
/// The share of steps that begin a new session, at any node.
const NEW_SESSION_SHARE: f64 = 0.02;
/// How often a final read looks for its marker at one node, and how long it waits in between.
const MARKER_READS: u32 = 20;
const MARKER_INTERVAL: Duration = Duration::from_millis(50);

pub struct WeakReads {
    data: Data,
    keys: ActiveGroups<()>,
    /// The key on which a new session is tried before it replaces a failing one. A new session may see anything, so on a key
    /// of the load it would use up a wrong answer.
    probe_key: ActiveGroups<()>,
    /// The markers of each final read that has not finished, by its key and whether the faults are over. Any of them will
    /// do, or a replica that lags by more than one try would never be seen to catch up.
    markers: Mutex<HashMap<(Key, bool), Vec<Value>>>,
}

/// One session at the store.
pub struct Client {
    connection: Connection,
    /// The `seq` of its first call, which no other session of the worker has.
    number: u32,
    /// Whether its last read did not succeed.
    is_failing: bool,
}

impl WeakReads {
    pub fn new(settings: Settings, driver: &crate::Settings) -> WeakReads {
        let workers = driver.plan.workload.workers / driver.plan.role_counts().drivers;
        let keys = ActiveGroups::new((workers / WORKERS_PER_KEY) as usize, settings.writes_per_key.into());
        let probe_key = ActiveGroups::new(1, settings.writes_per_key.into());
        WeakReads { data: settings.data, keys, probe_key, markers: Mutex::default() }
    }

    /// Replaces `client` if it fails where a new session at its node has just succeeded.
    async fn replace_if_dead(&self, session: &mut Session<Settings>, client: &mut Client) -> Result<()> {
        let probe = self.probe_key.enter(session);
        let mut successor = Client::at(client.connection.node());
        if self.read(session, &mut successor, probe.key()).await?.is_some() {
            // Nothing else bounds this key's history.
            probe.count_write();
            if self.read(session, client, probe.key()).await?.is_none() {
                *client = successor;
            }
        }
        Ok(())
    }

    async fn serves_a_new_session(&self, session: &mut Session<Settings>) -> Result<bool> {
        let probe = self.probe_key.enter(session);
        let client = &mut Client::at(session.any_node(probe.key()));
        Ok(self.read(session, client, probe.key()).await?.inspect(|_| probe.count_write()).is_some())
    }

    async fn read(
        &self,
        session: &mut Session<Settings>,
        client: &mut Client,
        key: Key,
    ) -> Result<Option<Reply>> {
        let (mut answer, mut tries) = (Answer::Failed, 0..session.tries());
        while answer == Answer::Failed && tries.next().is_some() {
            let call = self.data.read(client.session_number(session));
            answer = session.call(To::Connection(&mut client.connection), key, call).await?;
        }
        let reply = answer.ok();
        client.is_failing = reply.is_none();
        Ok(reply)
    }

    /// Writes a new value over what was `seen`. Returns it if it was acknowledged.
    async fn write(
        &self,
        session: &mut Session<Settings>,
        client: &mut Client,
        key: Key,
        seen: Reply,
    ) -> Result<Option<Value>> {
        let value = session.fresh_value_after(seen.values().last());
        let call = seen.next_write(client.session_number(session), value.clone());
        let answer = session.call(To::Connection(&mut client.connection), key, call).await?;
        Ok((answer == Answer::Ok(Reply::Written)).then_some(value))
    }

    /// The register's value, if all of the `nodes` show the same.
    async fn agreed_value(
        &self,
        session: &mut Session<Settings>,
        key: Key,
        nodes: Vec<NodeId>,
    ) -> Result<Option<Reply>> {
        let mut copies = Vec::new();
        for node in nodes {
            let Some(copy) = self.read(session, &mut Client::at(node), key).await? else { return Ok(None) };
            copies.push(copy);
        }
        copies.dedup();
        if copies.len() == 1 {
            return Ok(copies.pop());
        }
        // A swap from a value that has been replaced repairs nothing: it is refused, or proves that writes were lost.
        let newest = copies.iter().max_by_key(|copy| copy.values().last().and_then(serial_number)).cloned();
        for replaced in copies.into_iter().filter(|copy| Some(copy) != newest.as_ref()) {
            let client = &mut Client::at(session.any_node(key));
            self.write(session, client, key, replaced).await?;
        }
        Ok(None)
    }

    /// Whether a read by `client` soon shows one of the `markers`.
    async fn read_until(
        &self,
        session: &mut Session<Settings>,
        client: &mut Client,
        key: Key,
        markers: &[Value],
    ) -> Result<bool> {
        for _ in 0..MARKER_READS {
            match self.read(session, client, key).await? {
                Some(reply) if reply.values().iter().any(|value| markers.contains(value)) => return Ok(true),
                Some(_) => session.sleep(MARKER_INTERVAL).await?,
                None => return Ok(false),
            }
        }
        // The key's second try comes only once every other key has had its first, which may outlast the timeout.
        if markers.len() == 1 {
            session.note_progress();
        }
        Ok(false)
    }
}

#[async_trait]
impl SessionWorkload for WeakReads {
    type Model = Settings;
    type Worker = Option<Client>;

    async fn step(&self, session: &mut Session<Settings>, client: &mut Option<Client>) -> Result<()> {
        let group = self.keys.enter(session);
        let (key, mut moves) = (group.key(), session.rng().random_bool(NEW_SESSION_SHARE));
        // The end of an outage is where session guarantees break, so a session lasts until then.
        if moves && client.as_ref().is_some_and(|client| client.is_failing) {
            moves = self.serves_a_new_session(session).await?;
        }
        let may_be_dead = client.as_mut().is_some_and(|client| client.connection.keep_open());
        client.take_if(|client| {
            moves
                || !client.connection.is_open()
                || !session.nodes_of(key).contains(&client.connection.node())
        });
        let may_be_dead = may_be_dead && client.is_some();
        let client = client.get_or_insert_with(|| Client::at(session.any_node(key)));

        if may_be_dead {
            self.replace_if_dead(session, client).await?;
        }
        let Some(seen) = self.read(session, client, key).await? else { return Ok(()) };
        // Lag is brief, so the next calls must not wait for their turns.
        session.make_urgent();
        if session.rng().random_bool(WRITE_SHARE) {
            self.write(session, client, key, seen).await?;
            group.count_write();
        }
        if client.connection.is_open() && self.read(session, client, key).await?.is_some() {
            self.read(session, client, key).await?;
        }
        Ok(())
    }

    /// The worker's own session stays at its node, since it shows most if it lasts through faults.
    async fn step_owed(&self, session: &mut Session<Settings>, _: &mut Option<Client>) -> Result<()> {
        let group = self.keys.enter(session);
        group.count_write();
        self.retry_write(session, group.key(), 0).await.map(drop)
    }

    /// A node may have restarted since an earlier batch wrote its markers.
    fn begin_final_reads(&self) {
        self.markers.lock().clear();
    }

    async fn final_read(&self, session: &mut Session<Settings>, key: Key) -> Result<bool> {
        let (nodes, mut agreed) = (session.nodes_to_read(key), None);
        if self.data == Data::Register && !nodes.is_empty() {
            agreed = self.agreed_value(session, key, nodes).await?;
            if agreed.is_none() {
                return Ok(false);
            }
        }
        let client = &mut Client::at(session.any_node(key));
        let Some(seen) = self.read(session, client, key).await? else { return Ok(false) };
        let Some(marker) = self.write(session, client, key, agreed.unwrap_or(seen)).await? else {
            return Ok(false);
        };
        let attempt = (key, session.is_healed());
        self.markers.lock().entry(attempt).or_default().push(marker);
        let markers = self.markers.lock()[&attempt].clone();
        if !self.read_until(session, client, key, &markers).await? {
            return Ok(false);
        }
        for node in session.nodes_to_read(key) {
            if !self.read_until(session, &mut Client::at(node), key, &markers).await? {
                return Ok(false);
            }
        }
        let call = self.data.read(client.session_number(session));
        let is_read =
            session.call_final(To::Connection(&mut client.connection), key, call).await?.ok().is_some();
        if is_read {
            self.markers.lock().remove(&attempt);
        }
        Ok(is_read)
    }

    /// Each read is a session of its own, and so may go to any node.
    fn whole_reads(&self, session: &mut Session<Settings>, _: Key) -> Vec<Call> {
        vec![self.data.read(session.next_id().seq as u32)]
    }

    fn written_parts(call: &Call) -> Vec<Part> {
        if matches!(call, Call::Cas { .. } | Call::Append { .. }) { vec![0] } else { Vec::new() }
    }

    /// Each call is a session of its own, and so may go to any node.
    async fn retry_write(&self, session: &mut Session<Settings>, key: Key, _: Part) -> Result<bool> {
        let read = self.data.read(session.next_id().seq as u32);
        let Some(seen) = session.call(To::Any, key, read).await?.ok() else { return Ok(false) };
        let value = session.fresh_value_after(seen.values().last());
        let write = seen.next_write(session.next_id().seq as u32, value);
        Ok(session.call(To::Any, key, write).await?.ok().is_some())
    }
}

impl Client {
    fn at(node: NodeId) -> Client {
        Client { connection: Connection::to(node), number: 0, is_failing: false }
    }

    /// The session number of the next call. A call that has to connect begins a new session.
    fn session_number(&mut self, session: &Session<Settings>) -> u32 {
        if !self.connection.is_open() {
            *self = Client { number: session.next_id().seq as u32, ..Client::at(self.connection.node()) };
        }
        self.number
    }
}
