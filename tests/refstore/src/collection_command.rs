//! The commands of sets, hashes, counters, sequences and values that expire. Most are Redis's.

use serde::{Deserialize, Serialize};

use crate::command::{Blob, Command, Read, Write};
use crate::resp::number;

/// A hash's fields are numbered.
pub type Field = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Members,
    /// Those from `from` up to but not including `to`.
    Fields {
        from: Field,
        to: Field,
    },
    Count,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mutation {
    AddMember(Blob),
    SetField(Field, Blob),
    DeleteField(Field),
    Transfer {
        from: Field,
        to: Field,
        amount: u32,
    },
    Add(u32),
    NextId,
    SetExpiring {
        ttl_ms: u32,
        value: Blob,
    },
    /// It goes through the log, so that a value which one leader has found expired stays so under the next.
    GetExpiring,
}

pub fn parse(name: &[u8], key: Blob, rest: &[Blob]) -> Option<Command> {
    let read = |query| Some(Command::Read(Read::Collection { key: key.clone(), query }));
    let mutation = match (name, rest) {
        (b"SMEMBERS", []) => return read(Query::Members),
        (b"HGETALL", []) => return read(Query::Fields { from: 0, to: Field::MAX }),
        (b"HRANGE", [from, to]) => return read(Query::Fields { from: number(from)?, to: number(to)? }),
        (b"COUNT", []) => return read(Query::Count),
        (b"SADD", [member]) => Mutation::AddMember(member.clone()),
        (b"HSET", [field, value]) => Mutation::SetField(number(field)?, value.clone()),
        (b"HDEL", [field]) => Mutation::DeleteField(number(field)?),
        (b"TRANSFER", [from, to, amount]) => {
            Mutation::Transfer { from: number(from)?, to: number(to)?, amount: number(amount)? }
        }
        (b"INCRBY", [amount]) => Mutation::Add(number(amount)?),
        (b"INCR", []) => Mutation::NextId,
        (b"PSETEX", [ttl_ms, value]) => {
            Mutation::SetExpiring { ttl_ms: number(ttl_ms)?, value: value.clone() }
        }
        (b"GETEX", []) => Mutation::GetExpiring,
        _ => return None,
    };
    Some(Command::Write(Write::Collection { key, mutation, now_ms: 0 }))
}
