//! Blocking calls to peers, over pooled connections to the port that clients use too.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::lock::Lock;
use crate::message::{Call, Reply, encode};
use crate::node::NodeId;

/// The first byte of a peer's connection. A client's is `*`.
pub const PEER_GREETING: u8 = b'P';
const CONNECT_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_IDLE_CONNECTIONS: usize = 32;

pub trait Network: Send + Sync {
    fn call(&self, to: NodeId, call: &Call, timeout: Duration) -> Reply;
}

pub struct Tcp {
    peers: Vec<(SocketAddr, Lock<Vec<TcpStream>>)>,
}

impl Tcp {
    pub fn new(addresses: Vec<SocketAddr>) -> Tcp {
        Tcp { peers: addresses.into_iter().map(|address| (address, Lock::default())).collect() }
    }
}

impl Network for Tcp {
    fn call(&self, to: NodeId, call: &Call, timeout: Duration) -> Reply {
        let (address, pool) = &self.peers[to];
        let pooled = pool.lock().pop();
        let Ok(stream) = pooled.map_or_else(|| connect(address), Ok) else { return Reply::Refused };
        let reply = exchange(&stream, call, timeout);
        let mut pool = pool.lock();
        if reply.is_err() {
            // Whatever broke this connection has probably broken the others.
            pool.clear();
        } else if pool.len() < MAX_IDLE_CONNECTIONS {
            pool.push(stream);
        }
        reply.unwrap_or(Reply::Unknown)
    }
}

fn connect(address: &SocketAddr) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect_timeout(address, CONNECT_TIMEOUT)?;
    stream.set_nodelay(true)?;
    stream.write_all(&[PEER_GREETING])?;
    Ok(stream)
}

fn exchange(stream: &TcpStream, call: &Call, timeout: Duration) -> io::Result<Reply> {
    stream.set_write_timeout(Some(timeout))?;
    stream.set_read_timeout(Some(timeout))?;
    write_frame(stream, call)?;
    read_frame(stream)
}

pub fn write_frame(mut to: impl Write, value: &impl BorshSerialize) -> io::Result<()> {
    to.write_all(&encode(&encode(value)))
}

pub fn read_frame<T: BorshDeserialize>(mut from: impl Read) -> io::Result<T> {
    borsh::from_slice(&Vec::<u8>::deserialize_reader(&mut from)?)
}
