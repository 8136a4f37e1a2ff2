//! The calls of the common promises as Redis's commands, for Redis and for the reference store.
//!
//! The reference store also has `COUNT`, `TRANSFER` and `HRANGE`, which Redis's adapter replaces.

use std::str::FromStr;

use bytes::Bytes;
use history::{
    GroupCall, GroupModel, GroupReply, Model, Value, bank, counter, eventual, scan, set, ttl, unique_ids,
};

use crate::{Failure, Key, received};

/// A reply, whichever library decoded it.
#[derive(Debug)]
pub(crate) enum Resp {
    Ok,
    Nil,
    Integer(i64),
    Bulk(Bytes),
    Array(Vec<Bytes>),
}

/// The name of the command for `call`, and all its words after that.
pub(crate) fn command(
    model: Model,
    key: Key,
    call: &GroupCall,
) -> Result<(&'static str, Vec<Vec<u8>>), Failure> {
    let (name, numbers, value): (_, &[i64], Option<&Value>) = match (call, model.group()) {
        (GroupCall::Set(set::Call::Add { value }), _) => ("SADD", &[], Some(value)),
        (GroupCall::Set(set::Call::Read), _) => ("SMEMBERS", &[], None),
        (GroupCall::Counter(counter::Call::Add { amount }), _) => ("INCRBY", &[*amount], None),
        (GroupCall::Counter(counter::Call::Read), _) => ("COUNT", &[], None),
        (GroupCall::UniqueIds(_), _) => ("INCR", &[], None),
        (&GroupCall::Bank(bank::Call::Transfer { from, to, amount }), _) => {
            ("TRANSFER", &[from, to, amount], None)
        }
        (GroupCall::Bank(bank::Call::Read), _) => ("HGETALL", &[], None),
        (GroupCall::Scan(scan::Call::Put { name, value }), _) => ("HSET", &[*name], Some(value)),
        (GroupCall::Scan(scan::Call::Delete { name }), _) => ("HDEL", &[*name], None),
        (GroupCall::Scan(scan::Call::Scan { from, to } | scan::Call::List { from, to }), _) => {
            ("HRANGE", &[*from, *to], None)
        }
        (GroupCall::Ttl(ttl::Call(eventual::Call::Write { value })), Some(GroupModel::Ttl(settings))) => {
            ("PSETEX", &[settings.ttl_ms()], Some(value))
        }
        (GroupCall::Ttl(_), Some(GroupModel::Ttl(_))) => ("GETEX", &[], None),
        _ => return Err(Failure::unsupported()),
    };
    let words =
        [key.to_string()].into_iter().chain(numbers.iter().map(i64::to_string)).map(String::into_bytes);
    Ok((name, words.chain(value.map(|value| value.as_bytes().to_vec())).collect()))
}

pub(crate) fn reply(call: &GroupCall, resp: Resp) -> Result<GroupReply, Failure> {
    Ok(match (call, &resp) {
        (GroupCall::Set(_), Resp::Integer(_)) => set::Reply::Done.into(),
        (GroupCall::Set(_), Resp::Array(values)) => {
            set::Reply::Values(values.iter().map(|value| received::value(value)).collect()).into()
        }
        (GroupCall::Counter(_), Resp::Integer(count)) => counter::Reply::Count(*count).into(),
        (GroupCall::Counter(_), Resp::Bulk(count)) => counter::Reply::Count(number(count)?).into(),
        (GroupCall::Counter(counter::Call::Read), Resp::Nil) => counter::Reply::Count(0).into(),
        (GroupCall::UniqueIds(_), Resp::Integer(id)) => unique_ids::Reply::Id((*id).into()).into(),
        (GroupCall::Bank(_), Resp::Ok) => bank::Reply::Done.into(),
        (GroupCall::Bank(_), Resp::Array(words)) => bank::Reply::Balances(fields(words, number)?).into(),
        (GroupCall::Scan(_), Resp::Integer(_)) => scan::Reply::Done.into(),
        (GroupCall::Scan(scan::Call::List { .. }), Resp::Array(words)) => {
            scan::Reply::Names(fields(words, |_| Ok(()))?.into_iter().map(|(name, ())| name).collect()).into()
        }
        (GroupCall::Scan(_), Resp::Array(words)) => {
            scan::Reply::Entries(fields(words, |value| Ok(received::value(value)))?).into()
        }
        (GroupCall::Ttl(_), Resp::Ok) => ttl::Reply(eventual::Reply::Done).into(),
        (GroupCall::Ttl(_), Resp::Nil) => ttl::Reply(eventual::Reply::Value(None)).into(),
        (GroupCall::Ttl(_), Resp::Bulk(value)) => {
            ttl::Reply(eventual::Reply::Value(Some(received::value(value)))).into()
        }
        _ => return Err(Failure::unexpected(resp)),
    })
}

/// A hash's fields, whose names are numbers.
fn fields<T>(words: &[Bytes], value: impl Fn(&[u8]) -> Result<T, Failure>) -> Result<Vec<(i64, T)>, Failure> {
    let (pairs, []) = words.as_chunks() else { return Err(Failure::unexpected(words)) };
    pairs.iter().map(|[name, bytes]| Ok((number(name)?, value(bytes)?))).collect()
}

pub(crate) fn number(digits: &[u8]) -> Result<i64, Failure> {
    let number = str::from_utf8(digits).ok().and_then(|text| i64::from_str(text).ok());
    number.ok_or_else(|| Failure::unexpected(digits.escape_ascii().to_string()))
}
