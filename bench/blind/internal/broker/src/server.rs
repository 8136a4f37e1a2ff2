//! A thread for each connection. Clients speak the queue commands of the reference store's protocol.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use crate::broker::Message;
use crate::gateway::Failure;
use crate::network::{PEER_GREETING, read_frame, write_frame};
use crate::node::Node;

const STACK_BYTES: usize = 256 << 10;
const MAX_WORDS: usize = 8;
const MAX_WORD_BYTES: usize = 1 << 20;
const MAX_LENGTH_LINE_BYTES: u64 = 32;
const NIL: &[u8] = b"$-1\r\n";

pub fn serve(node: &Arc<Node>, listener: &TcpListener) -> io::Result<()> {
    eprintln!("INFO listening");
    for stream in listener.incoming().flatten() {
        let node = node.clone();
        thread::Builder::new().stack_size(STACK_BYTES).spawn(move || converse(&node, &stream))?;
    }
    Ok(())
}

/// Returns only when the connection ends.
fn converse(node: &Node, mut stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::new(stream);
    if reader.fill_buf()?.first() == Some(&PEER_GREETING) {
        reader.consume(1);
        loop {
            write_frame(stream, &node.answer(read_frame(&mut reader)?))?;
        }
    }
    loop {
        let words = read_command(&mut reader)?;
        let reply = perform(node, &Vec::from_iter(words.iter().map(Vec::as_slice)));
        stream.write_all(&reply.unwrap_or_else(|failure| match failure {
            Failure::NoEffect => b"-NOTLEADER 0\r\n".into(),
            Failure::Unknown => b"-UNKNOWN no answer from the leader\r\n".into(),
        }))?;
    }
}

fn perform(node: &Node, words: &[&[u8]]) -> Result<Vec<u8>, Failure> {
    Ok(match *words {
        [b"PING"] => b"+PONG\r\n".into(),
        [b"READY"] if node.raft.lock().is_ready() => b"+OK\r\n".into(),
        [b"READY"] => b"-LOADING no leader\r\n".into(),
        [b"GROUPS"] => {
            let raft = node.raft.lock();
            let leader = raft.leader.map_or(0, |id| id + 1);
            format!("*1\r\n*3\r\n:{leader}\r\n:{}\r\n*3\r\n:1\r\n:2\r\n:3\r\n", raft.term).into()
        }
        [b"ENQUEUE", key, body] => node.enqueue(key, body).map(|()| b"+OK\r\n".into())?,
        [b"DEQUEUE", key] => node.dequeue(key)?.map_or(NIL.into(), |message| bulk(&message.body)),
        [b"RESERVE", key] => match node.reserve(key)? {
            Some(Message { id, body }) => [format!("*2\r\n:{id}\r\n").into(), bulk(&body)].concat(),
            None => NIL.into(),
        },
        [b"ACK", key, id] if let Ok(id) = String::from_utf8_lossy(id).parse() => {
            format!(":{}\r\n", u8::from(node.acknowledge(key, id)?)).into()
        }
        _ => b"-ERR unknown command or wrong arguments\r\n".into(),
    })
}

fn bulk(bytes: &[u8]) -> Vec<u8> {
    [format!("${}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()
}

fn read_command(reader: &mut impl BufRead) -> io::Result<Vec<Vec<u8>>> {
    let count = read_length(reader, '*', MAX_WORDS)?;
    let read_word = |_| {
        let length = read_length(reader, '$', MAX_WORD_BYTES)?;
        let mut word = vec![0; length + "\r\n".len()];
        reader.read_exact(&mut word)?;
        word.truncate(length);
        Ok(word)
    };
    (0..count).map(read_word).collect()
}

fn read_length(reader: &mut impl BufRead, prefix: char, limit: usize) -> io::Result<usize> {
    let mut line = String::new();
    reader.take(MAX_LENGTH_LINE_BYTES).read_line(&mut line)?;
    let length = line.trim_end().strip_prefix(prefix).and_then(|digits| digits.parse().ok());
    length.filter(|length| *length <= limit).ok_or(io::ErrorKind::InvalidData.into())
}

#[test]
fn a_mutated_command_is_read_within_the_limits_or_refused() {
    let command = b"*3\r\n$7\r\nENQUEUE\r\n$2\r\nk0\r\n$0\r\n\r\n";
    assert_eq!(read_command(&mut &command[..]).unwrap(), [&b"ENQUEUE"[..], b"k0", b""]);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..100_000 {
        let mut bytes = command.to_vec();
        for _ in 0..random.usize(1..8) {
            bytes.insert(random.usize(..bytes.len()), random.choice(*b"*$-99\r\n\xff").unwrap());
        }
        bytes.truncate(random.usize(..2 * bytes.len()));
        if let Ok(words) = read_command(&mut &bytes[..]) {
            assert!(words.len() <= MAX_WORDS && words.concat().len() < bytes.len());
        }
    }
}
