//! Encodes a driver's entries into frames.

use std::ops::Range;
use std::sync::Arc;

use clock::Exchange;
use history::{Call, Found, OpId, Reply, Value};

use crate::codec::{LIST_SLOTS, MAX_SHARED, Output, TICK_NS, tag};
use crate::frame::HEADER_BYTES;
use crate::packing::{Integers, Packing, Part};
use crate::{Answer, Finish, Frame, FrameNo, MAX_FRAME_BYTES, Position, Start, Stream};

/// A new chunk begins once the last has this much: about 200,000 operations, which is what finding
/// one of them costs, and a file of a size that can be read whole.
pub const CHUNK_BYTES: usize = 4 << 20;

/// Writes one stream. Entries gather in an open frame until that is [`cut`](Self::cut).
#[derive(Debug)]
pub struct Encoder {
    stream: Stream,
    first_worker: i64,
    started: Vec<u64>,
    /// The key of each worker's operation in flight.
    keys: Vec<Option<u64>>,
    last_exchange: Option<Exchange>,
    last_tick: i64,
    lists: Vec<Arc<[Value]>>,
    packing: Packing,
    open: Output,
    next: Position,
    chunk_bytes: usize,
    left_in_chunk: usize,
}

/// An operation whose worker has gone on without its outcome.
#[derive(Debug)]
pub struct Overdue {
    index: usize,
    seq: u64,
    key: u64,
}

/// A finished frame.
#[derive(Clone, Debug)]
pub struct Encoded {
    pub number: FrameNo,
    pub bytes: Vec<u8>,
    /// The point just after it.
    pub end: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reply filled a frame of {0} bytes, and the record takes {MAX_FRAME_BYTES}; use smaller values")]
pub struct Oversized(usize);

impl Encoder {
    pub fn new(stream: Stream, workers: Range<i64>, chunk_bytes: usize) -> Encoder {
        let count = workers.clone().count();
        Encoder {
            stream,
            first_worker: workers.start,
            started: vec![0; count],
            keys: vec![None; count],
            last_exchange: None,
            last_tick: 0,
            lists: Vec::new(),
            packing: Packing::default(),
            open: Output::default(),
            next: Position::default(),
            chunk_bytes,
            left_in_chunk: 0,
        }
    }

    /// What the worker's next operation will be called.
    pub fn next_id(&self, worker: i64) -> OpId {
        OpId { worker, seq: self.started[self.index(worker)] }
    }

    /// The number of the open frame.
    pub fn open_frame(&self) -> FrameNo {
        self.next.frame
    }

    pub fn has_exchange(&self) -> bool {
        self.last_exchange.is_some()
    }

    pub fn open_bytes(&self) -> usize {
        self.open.0.len()
    }

    /// If the worker's last start has no finish, that operation stays unknown permanently.
    pub fn start(&mut self, worker: i64, start: &Start) -> OpId {
        assert!(self.last_exchange.is_some(), "nothing can be timed before the first exchange");
        let (id, index) = (self.next_id(worker), self.index(worker));
        let integers = if let Call::Group(call) = &start.call { Integers::of(call) } else { None };
        let (kind, written) = match &start.call {
            Call::Read => (tag::READ, None),
            Call::Write(value) => (tag::WRITE, Some(value)),
            Call::Delete => (tag::DELETE, None),
            Call::Cas { value, .. } => (tag::CAS, Some(value)),
            Call::Append(value) => (tag::APPEND, Some(value)),
            Call::Enqueue(value) => (tag::ENQUEUE, Some(value)),
            Call::Dequeue => (tag::DEQUEUE, None),
            Call::Group(_) if integers.is_some() => (tag::PACKED_CALL, None),
            Call::Group(_) => (tag::GROUP_CALL, None),
        };
        let explicit = written.filter(|&value| *value != Value::Int(id.value()));

        let standing = flag(tag::FINAL, start.is_final) | flag(tag::HOME, start.at_home);
        self.entry(kind | standing | flag(tag::EXPLICIT, explicit.is_some()));
        self.open.unsigned(index as u64);
        self.open.unsigned(start.key);
        self.open.unsigned(start.node.0.into());
        match (&start.call, integers) {
            (_, Some(call)) => {
                self.packing.pack(index, Part::Call { group: start.key }, &call, &mut self.open)
            }
            (Call::Cas { expect, .. }, None) => self.open.value(expect.as_ref()),
            (Call::Group(call), None) => self.open.serialized(call),
            _ => {}
        }
        if explicit.is_some() {
            self.open.value(explicit);
        }
        self.started[index] += 1;
        self.keys[index] = Some(start.key);
        self.next.issued += 1;
        id
    }

    pub fn finish(&mut self, worker: i64, finish: &Finish, payload: &[u8]) {
        let index = self.index(worker);
        let key = self.keys[index].take().expect("a finish follows a start");
        self.outcome(index, key, finish, payload);
    }

    /// In place of a finish, for a request that has not been sent and never will be.
    pub fn unsent(&mut self, worker: i64) {
        let index = self.index(worker);
        self.keys[index].take().expect("only an operation that has started can be withdrawn");
        self.entry(tag::UNSENT);
        self.open.unsigned(index as u64);
    }

    /// Leaves the worker's latest operation open, so that the worker can start another. Readers can't pass its start
    /// until it is [finished](Self::finish_late), so that must be soon.
    pub fn overdue(&mut self, worker: i64) -> Overdue {
        let index = self.index(worker);
        let key = self.keys[index].take().expect("only an operation in flight can be overdue");
        self.entry(tag::OVERDUE);
        self.open.unsigned(index as u64);
        Overdue { index, seq: self.started[index] - 1, key }
    }

    pub fn finish_late(&mut self, Overdue { index, seq, key }: Overdue, finish: &Finish, payload: &[u8]) {
        self.entry(tag::LATE);
        self.open.unsigned(index as u64);
        self.open.unsigned(seq);
        self.outcome(index, key, finish, payload);
    }

    fn outcome(&mut self, index: usize, key: u64, finish: &Finish, payload: &[u8]) {
        let sent = finish.sent.0.div_euclid(TICK_NS);
        let received = (finish.received.0 + TICK_NS - 1).div_euclid(TICK_NS).max(sent);

        let revisions = finish.revisions.as_deref().filter(|_| matches!(finish.answer, Answer::Ok(_)));
        let integers =
            if let Answer::Ok(Reply::Group(reply)) = &finish.answer { Integers::of(reply) } else { None };
        self.entry(
            (if integers.is_some() { tag::PACKED_REPLY } else { kind_of(&finish.answer) })
                | flag(tag::REVISIONS, revisions.is_some())
                | flag(tag::PAYLOAD, !payload.is_empty()),
        );
        self.open.unsigned(index as u64);
        self.open.signed(received - self.last_tick);
        self.open.unsigned(received.abs_diff(sent));
        self.last_tick = received;
        match (&finish.answer, integers) {
            (_, Some(reply)) => self.packing.pack(index, Part::Reply, &reply, &mut self.open),
            (Answer::Ok(reply), None) => self.reply(key, reply),
            (Answer::Failed | Answer::Unknown, None) => {}
        }
        if let Some(revisions) = revisions {
            self.open.serialized(revisions);
        }
        if !payload.is_empty() {
            self.open.bytes(payload);
        }
    }

    pub fn exchange(&mut self, exchange: Exchange) {
        self.entry(tag::EXCHANGE);
        self.open.exchange(&exchange);
        self.last_exchange = Some(exchange);
    }

    /// For an event stream, which has no workers. Readers skip an empty event.
    pub fn event(&mut self, json: &[u8]) {
        self.entry(tag::EVENT);
        self.open.bytes(json);
    }

    pub fn close(&mut self) {
        self.entry(tag::CLOSE);
        self.open.unsigned(self.next.issued);
    }

    /// Finishes the open frame, if anything is in it. After an error the stream can't go on.
    pub fn cut(&mut self) -> Result<Option<Encoded>, Oversized> {
        match self.open_bytes() {
            0 => return Ok(None),
            size if size > MAX_FRAME_BYTES => return Err(Oversized(size)),
            size => self.left_in_chunk = self.left_in_chunk.saturating_sub(size),
        }
        let (number, mut bytes) = (self.next.frame, self.open.0.clone());
        self.open.0.clear();
        Frame::seal(self.stream, number, &mut bytes);
        self.next.frame = number.next();
        Ok(Some(Encoded { number, bytes, end: self.next }))
    }

    fn index(&self, worker: i64) -> usize {
        usize::try_from(worker - self.first_worker).expect("the worker belongs to this stream")
    }

    fn entry(&mut self, tag: u8) {
        if self.open.0.is_empty() {
            self.open.0.resize(HEADER_BYTES, 0);
            if self.left_in_chunk == 0 {
                self.checkpoint();
            }
        }
        self.open.byte(tag);
    }

    fn checkpoint(&mut self) {
        self.left_in_chunk = self.chunk_bytes;
        self.last_tick = 0;
        self.lists.clear();
        self.packing = Packing::default();

        self.open.byte(tag::CHECKPOINT);
        self.open.unsigned(self.first_worker as u64);
        self.open.unsigned(self.started.len() as u64);
        for &count in &self.started {
            self.open.unsigned(count);
        }
        self.open.byte(self.last_exchange.is_some().into());
        if let Some(exchange) = &self.last_exchange {
            self.open.exchange(exchange);
        }
    }

    fn reply(&mut self, key: u64, reply: &Reply) {
        match reply {
            Reply::Done | Reply::Unowed | Reply::Swapped | Reply::Refused(Found::Untold) => {}
            Reply::Saw(value) => self.open.value(value.as_ref()),
            Reply::Refused(Found::Null) => self.open.value(None),
            Reply::Refused(Found::Value(value)) => self.open.value(Some(value)),
            Reply::List(list) => self.list(key as usize % LIST_SLOTS, list),
            Reply::Group(reply) => self.open.serialized(reply),
        }
    }

    fn list(&mut self, slot: usize, list: &Arc<[Value]>) {
        self.lists.resize_with(LIST_SLOTS, Arc::default);
        let last = std::mem::replace(&mut self.lists[slot], list.clone());
        let shared =
            last.iter().zip(list.iter()).take(MAX_SHARED).take_while(|(old, new)| old == new).count();
        self.open.unsigned(slot as u64);
        self.open.unsigned(shared as u64);
        self.open.unsigned((list.len() - shared) as u64);
        for value in &list[shared..] {
            self.open.value(Some(value));
        }
    }
}

fn kind_of(answer: &Answer) -> u8 {
    match answer {
        Answer::Failed => tag::FAILED,
        Answer::Unknown => tag::UNKNOWN,
        Answer::Ok(Reply::Done) => tag::DONE,
        Answer::Ok(Reply::Unowed) => tag::UNOWED,
        Answer::Ok(Reply::Saw(_)) => tag::SAW,
        Answer::Ok(Reply::List(_)) => tag::LIST,
        Answer::Ok(Reply::Swapped) => tag::SWAPPED,
        Answer::Ok(Reply::Group(_)) => tag::GROUP_REPLY,
        Answer::Ok(Reply::Refused(Found::Untold)) => tag::REFUSED,
        Answer::Ok(Reply::Refused(_)) => tag::REFUSED_FINDING,
    }
}

fn flag(bit: u8, set: bool) -> u8 {
    if set { bit } else { 0 }
}
