//! The data requests that need no state of their connection, from words to commands.

use crate::collection_command;
use crate::command::{
    Blob, Command, Commit, Edit, Ending, LockRequest, MessageId, Partition, Read, Step, Write,
};
use crate::resp::number;

/// `member` names the connection to consumer groups.
pub fn parse(name: &[u8], arguments: &[Blob], member: u64) -> Option<Command> {
    let (key, rest) = arguments.split_first()?;
    let key = key.clone();
    Some(match (name, rest) {
        (b"GET", []) => Command::Read(Read::Get { key }),
        (b"LRANGE", [from, to]) if **from == *b"0" && **to == *b"-1" => Command::Read(Read::List { key }),
        (b"RESERVE", []) => Command::Read(Read::Reserve { key }),
        (b"SET", [value]) => Command::Write(Write::Set { key, value: value.clone() }),
        (b"DEL", []) => Command::Write(Write::Delete { key }),
        (b"CAS", [expected, value]) => {
            Command::Write(Write::Cas { key, expected: Some(expected.clone()), value: value.clone() })
        }
        (b"CASNIL", [value]) => Command::Write(Write::Cas { key, expected: None, value: value.clone() }),
        (b"RPUSH", [value]) => Command::Write(Write::Append { key, value: value.clone() }),
        (b"ENQUEUE", [value]) => Command::Write(Write::Enqueue { key, value: value.clone() }),
        (b"DEQUEUE", []) => Command::Write(Write::Dequeue { key }),
        (b"ACK", [id]) => Command::Write(Write::Ack { key, id: MessageId(number(id)?) }),
        (b"SEND", _) => Command::Write(Write::Send { key, messages: by_partition(rest)?, ending: None }),
        (b"TRANSACT", [ending, count, rest @ ..]) => {
            let (messages, offsets) = rest.split_at_checked(2 * usize::from(number::<u16>(count)?))?;
            let ending = match (&ending.to_ascii_uppercase()[..], offsets) {
                (b"ABORT", _) => Ending::Abort,
                (b"COMMIT", []) => Ending::Commit(None),
                (b"COMMIT", _) => Ending::Commit(Some(commit(offsets)?)),
                _ => return None,
            };
            Command::Write(Write::Send { key, messages: by_partition(messages)?, ending: Some(ending) })
        }
        (b"POLL", [partition, from]) => {
            Command::Read(Read::Poll { key, partition: number(partition)?, from: number(from)? })
        }
        (b"CONSUME", [group]) => Command::Write(Write::Consume { key, group: group.clone(), member }),
        (b"COMMIT", _) => Command::Write(Write::Commit { key, commit: commit(rest)? }),
        (b"COMMITTED", [group]) => Command::Read(Read::Committed { key, group: group.clone() }),
        (b"UPDATE", [_, ..]) => Command::Write(Write::Update { key, edits: edits(rest)? }),
        (b"NAMES", [first, end]) => {
            Command::Read(Read::Names { key, first: first.clone(), end: end.clone() })
        }
        (b"TXN", [_, ..]) => match steps(rest)? {
            steps if steps.iter().all(|step| step.written_row().is_none()) => {
                Command::Read(Read::Rows { key, steps })
            }
            steps => Command::Write(Write::Transaction { key, steps, received_at: None }),
        },
        (b"LOCK", _) => Command::Write(Write::Lock { key, request: lock_request(rest)?, expired: None }),
        (b"COMPACT", [revision]) => Command::Write(Write::Compact { key, revision: number(revision)? }),
        _ => return collection_command::parse(name, key, rest),
    })
}

/// Any number of `GET row`, `RANGE from to`, `APPEND row value`, `SET row value`, `CAS row expected value` and
/// `CASNIL row value`.
fn steps(words: &[Blob]) -> Option<Vec<Step>> {
    let (mut words, mut steps) = (words.iter(), Vec::new());
    while let Some(verb) = words.next() {
        let row = number(words.next()?)?;
        let mut word = || words.next().cloned();
        steps.push(match &verb.to_ascii_uppercase()[..] {
            b"GET" => Step::Get { row },
            b"RANGE" => Step::Range { from: row, to: number(&word()?)? },
            b"APPEND" => Step::Append { row, value: word()? },
            b"SET" => Step::Set { row, value: word()? },
            b"CAS" => Step::Cas { row, expected: Some(word()?), value: word()? },
            b"CASNIL" => Step::Cas { row, expected: None, value: word()? },
            _ => return None,
        });
    }
    Some(steps)
}

fn lock_request(words: &[Blob]) -> Option<LockRequest> {
    let (verb, rest) = words.split_first()?;
    Some(match (&verb.to_ascii_uppercase()[..], rest) {
        (b"ACQUIRE", [ttl_ms]) => LockRequest::Acquire { ttl_ms: number(ttl_ms)? },
        (b"RENEW", [token]) => LockRequest::Renew { token: number(token)? },
        (b"RELEASE", [token]) => LockRequest::Release { token: number(token)? },
        (b"WRITE", [token]) => LockRequest::Write { token: number(token)? },
        (b"READ", []) => LockRequest::Read,
        _ => return None,
    })
}

/// Any number of `PUT name value` and `DEL name`.
fn edits(mut words: &[Blob]) -> Option<Vec<Edit>> {
    let mut edits = Vec::new();
    loop {
        let (edit, rest) = match words {
            [] => return Some(edits),
            [verb, name, value, rest @ ..] if verb.eq_ignore_ascii_case(b"PUT") => {
                ((name.clone(), Some(value.clone())), rest)
            }
            [verb, name, rest @ ..] if verb.eq_ignore_ascii_case(b"DEL") => ((name.clone(), None), rest),
            _ => return None,
        };
        edits.push(edit);
        words = rest;
    }
}

/// Pairs of a partition's number and a word.
fn by_partition(words: &[Blob]) -> Option<Vec<(Partition, Blob)>> {
    let (pairs, []) = words.as_chunks() else { return None };
    pairs.iter().map(|[partition, word]| Some((number(partition)?, word.clone()))).collect()
}

/// A consumer group, then pairs of a partition and an offset.
fn commit(words: &[Blob]) -> Option<Commit> {
    let (group, offsets) = words.split_first()?;
    let offsets =
        by_partition(offsets)?.into_iter().map(|(partition, offset)| Some((partition, number(&offset)?)));
    Some(Commit { group: group.clone(), offsets: offsets.collect::<Option<_>>()? })
}
