//! Compactions, leases and reads of past revisions, whose rules concern the whole store and so fit no register.
//!
//! All are linearizable in etcd. Once a reply has shown that a revision is compacted, no later request may use it, and
//! only a compaction can make a past revision unavailable. Each reply also shows a revision that the store had reached.

use super::request::{Answer, Request, number, text};
use crate::foreign::syntax::Edn;

/// Part of etcd's error for a revision that it no longer has.
const COMPACTED: &str = "has been compacted";
/// Part of etcd's error for a revision that it has not reached.
const FUTURE: &str = "is a future revision";

/// A reply shows that the store had reached `revision` by then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reached {
    pub returned: i64,
    pub revision: u64,
    pub line: u64,
}

#[derive(PartialEq)]
enum Kind {
    Compaction,
    /// A range that names its revision, with its first key.
    Read(String),
    /// A grant or a revocation.
    Lease,
}

pub(super) struct Access {
    line: u64,
    call: i64,
    kind: Kind,
    /// The one that was asked for, or for a lease the one of the reply.
    revision: u64,
    reply: Reply,
}

enum Reply {
    /// The store was at `reached`. A compaction's reply has no revision, so there it is only the one that was compacted.
    Served {
        returned: i64,
        reached: u64,
    },
    Compacted {
        returned: i64,
    },
    Future {
        returned: i64,
    },
    OtherRefusal,
    Missing,
}

impl Access {
    pub fn parse(entry: &Edn, request: &Request) -> Result<Option<Access>, String> {
        let (input, output) = (entry.field("Input"), entry.field("Output"));
        let (kind, asked) = match (input.field("Type").name(), input.field("Range")) {
            (Some("compact"), _) => (Kind::Compaction, input.field("Compact")),
            (Some("range"), range) => (Kind::Read(text(range, "Start")?.to_owned()), range),
            (Some("leaseGrant" | "leaseRevoke"), _) => (Kind::Lease, output),
            _ => return Ok(None),
        };
        let Some(revision @ 1..) = asked.field("Revision").int() else { return Ok(None) };
        let is_refused_as = |words| output.field("ClientError").name().is_some_and(|it| it.contains(words));
        let reply = match request.answer {
            Answer::Ok { returned, .. } | Answer::Past { returned, .. } => {
                let reached =
                    if kind == Kind::Compaction { revision } else { number(output, "Revision")?.max(0) };
                Reply::Served { returned, reached: reached.cast_unsigned() }
            }
            _ if kind == Kind::Lease => return Ok(None),
            Answer::Refused if is_refused_as(COMPACTED) => {
                Reply::Compacted { returned: number(entry, "Return")? }
            }
            Answer::Refused if is_refused_as(FUTURE) => Reply::Future { returned: number(entry, "Return")? },
            Answer::Refused => Reply::OtherRefusal,
            Answer::Missing => Reply::Missing,
        };
        Ok(Some(Access {
            line: request.line,
            call: request.call,
            kind,
            revision: revision.cast_unsigned(),
            reply,
        }))
    }

    /// The store compacts only revisions that it has reached.
    pub fn reached(&self) -> Option<Reached> {
        let (returned, revision) = match self.reply {
            Reply::Served { returned, reached } => (returned, reached),
            Reply::Compacted { returned } => (returned, self.refused_from()),
            _ => return None,
        };
        Some(Reached { returned, revision, line: self.line })
    }

    /// The least compaction that makes the store refuse this request.
    fn refused_from(&self) -> u64 {
        match self.kind {
            Kind::Compaction => self.revision,
            Kind::Read(_) => self.revision + 1,
            Kind::Lease => u64::MAX,
        }
    }

    /// The key under which a witness shows the request, and the request in words.
    fn describe(&self) -> (&str, String) {
        match &self.kind {
            Kind::Compaction => ("compaction", format!("a compaction of revision {}", self.revision)),
            Kind::Read(key) => (key, format!("a read of revision {}", self.revision)),
            Kind::Lease => ("lease", "a lease's grant or revocation".to_owned()),
        }
    }
}

/// A stand-in for each access whose reply no correct store gives.
pub(super) fn flaws(accesses: &[Access], requests: &[Request]) -> Vec<Request> {
    let compactions = accesses.iter().filter(|access| access.kind == Kind::Compaction);
    let attempted = Greatest::of(
        compactions
            .clone()
            .filter(|it| matches!(it.reply, Reply::Served { .. } | Reply::Missing))
            .map(|it| (it.call, it.revision, it.line)),
    );
    let compacted = Greatest::of(accesses.iter().filter_map(|it| match it.reply {
        Reply::Served { returned, .. } if it.kind == Kind::Compaction => {
            Some((returned, it.revision, it.line))
        }
        Reply::Compacted { returned } => Some((returned, it.refused_from(), it.line)),
        _ => None,
    }));
    let current = requests.iter().filter(|it| it.has_a_place()).filter_map(|it| match it.answer {
        Answer::Ok { returned, revision, .. } => Some((it, returned, revision)),
        _ => None,
    });
    let served = accesses.iter().filter_map(Access::reached).map(|it| (it.returned, it.revision, it.line));
    let shown = Greatest::of(current.clone().map(|(it, at, revision)| (at, revision, it.line)).chain(served));
    // With both time and revisions reversed, this gives the least revision that a later request began from.
    let later =
        Greatest::of(current.map(|(it, _, revision)| {
            (!it.call, !revision.saturating_sub(it.changes_a_key().into()), it.line)
        }));
    let mut first_compactions = std::collections::BTreeMap::new();

    let mut flaw = |access: &Access| match access.reply {
        Reply::Served { returned, reached } => {
            let is_compaction = access.kind == Kind::Compaction;
            let gone = compacted.before(access.call).filter(|&(up_to, _)| up_to >= access.refused_from());
            let repeated =
                if is_compaction { first_compactions.insert(access.revision, access.line) } else { None };
            let stale =
                shown.before(access.call).filter(|&(revision, _)| !is_compaction && revision > reached);
            let ahead = later.before(!returned).filter(|&(revision, _)| !revision < reached);
            let why = (gone.map(|(_, line)| line).or(repeated))
                .map(|line| format!("which line {line} shows to be compacted"))
                .or(stale.map(|(revision, line)| {
                    format!(
                        "by a store at revision {reached}, after line {line} had shown revision {revision}"
                    )
                }))
                .or(ahead.map(|(revision, line)| {
                    format!(
                        "by a store at revision {reached}, before line {line} found revision {}",
                        !revision
                    )
                }))?;
            Some((returned, why))
        }
        Reply::Compacted { returned } => {
            let is_explained = attempted
                .before(returned.saturating_add(1))
                .is_some_and(|(up_to, _)| up_to >= access.refused_from());
            (!is_explained).then(|| (returned, "refused as compacted, which nobody had asked for".to_owned()))
        }
        Reply::Future { returned } => {
            let (revision, line) =
                shown.before(access.call).filter(|&(shown, _)| shown >= access.revision)?;
            Some((
                returned,
                format!("refused as a future one, after line {line} had shown revision {revision}"),
            ))
        }
        Reply::OtherRefusal | Reply::Missing => None,
    };
    let stand_in = |access: &Access| {
        let (returned, why) = flaw(access)?;
        let (key, what) = access.describe();
        Some(Request::impossible(access.line, returned, key.to_owned(), format!("{what}, {why}")))
    };
    accesses.iter().filter_map(stand_in).collect()
}

/// Times in order, each with the greatest revision up to then and the line that has it.
struct Greatest(Vec<(i64, u64, u64)>);

impl Greatest {
    fn of(entries: impl Iterator<Item = (i64, u64, u64)>) -> Greatest {
        let (mut entries, mut greatest) = (Vec::from_iter(entries), (0, 0));
        entries.sort_unstable();
        for (_, revision, line) in &mut entries {
            greatest = greatest.max((*revision, *line));
            (*revision, *line) = greatest;
        }
        Greatest(entries)
    }

    fn before(&self, time: i64) -> Option<(u64, u64)> {
        let earlier = &self.0[..self.0.partition_point(|&(at, ..)| at < time)];
        earlier.last().map(|&(_, revision, line)| (revision, line))
    }
}
