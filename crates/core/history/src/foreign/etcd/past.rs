//! Compactions and reads of past revisions, whose rules concern the whole store and so fit no register.
//!
//! Both are linearizable in etcd. Once a reply has shown that a revision is compacted, no later request may use it, and
//! only a compaction can make a revision unavailable. Each reply also shows a revision that the store had reached.

use super::request::{Answer, Request, number};
use crate::foreign::syntax::Edn;

/// Part of etcd's error for a revision that it no longer has.
const COMPACTED: &str = "has been compacted";
/// The key under which a witness shows a compaction.
const COMPACTION_KEY: &str = "compaction";

/// A compaction, or a range that names its revision.
pub(super) struct Access {
    line: u64,
    call: i64,
    /// The first key of the range, or `None` for a compaction.
    key: Option<String>,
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
    OtherRefusal,
    Missing,
}

impl Access {
    pub fn parse(entry: &Edn, request: &Request) -> Result<Option<Access>, String> {
        let (input, output) = (entry.field("Input"), entry.field("Output"));
        let (key, asked) = match input.field("Type").name() {
            Some("compact") => (None, input.field("Compact")),
            Some("range") => (input.field("Range").field("Start").name(), input.field("Range")),
            _ => return Ok(None),
        };
        let Some(revision @ 1..) = asked.field("Revision").int() else { return Ok(None) };
        let reply = match request.answer {
            Answer::Ok { returned, .. } | Answer::Past { returned, .. } => {
                let reached = if key.is_some() { number(output, "Revision")?.max(0) } else { revision };
                Reply::Served { returned, reached: reached.cast_unsigned() }
            }
            Answer::Refused
                if output.field("ClientError").name().is_some_and(|it| it.contains(COMPACTED)) =>
            {
                Reply::Compacted { returned: number(entry, "Return")? }
            }
            Answer::Refused => Reply::OtherRefusal,
            Answer::Missing => Reply::Missing,
        };
        let (key, revision) = (key.map(str::to_owned), revision.cast_unsigned());
        Ok(Some(Access { line: request.line, call: request.call, key, revision, reply }))
    }

    /// The least compaction that makes the store refuse this request.
    fn refused_from(&self) -> u64 {
        self.revision + u64::from(self.key.is_some())
    }

    fn describe(&self) -> String {
        let what = if self.key.is_some() { "a read" } else { "a compaction" };
        format!("{what} of revision {}", self.revision)
    }
}

/// A stand-in for each access whose reply no correct store gives.
pub(super) fn flaws(accesses: &[Access], requests: &[Request]) -> Vec<Request> {
    let compactions = accesses.iter().filter(|access| access.key.is_none());
    let attempted = Greatest::of(
        compactions
            .clone()
            .filter(|it| matches!(it.reply, Reply::Served { .. } | Reply::Missing))
            .map(|it| (it.call, it.revision, it.line)),
    );
    let compacted = Greatest::of(accesses.iter().filter_map(|it| match it.reply {
        Reply::Served { returned, .. } if it.key.is_none() => Some((returned, it.revision, it.line)),
        Reply::Compacted { returned } => Some((returned, it.refused_from(), it.line)),
        _ => None,
    }));
    let current = requests.iter().filter(|it| it.has_a_place()).filter_map(|it| match it.answer {
        Answer::Ok { returned, revision, .. } => Some((it, returned, revision)),
        _ => None,
    });
    let served = accesses.iter().filter_map(|it| match it.reply {
        Reply::Served { returned, reached } => Some((returned, reached, it.line)),
        _ => None,
    });
    let shown = Greatest::of(current.clone().map(|(it, at, revision)| (at, revision, it.line)).chain(served));
    // With both time and revisions reversed, this gives the least revision that a later request began from.
    let later =
        Greatest::of(current.map(|(it, _, revision)| {
            (!it.call, !revision.saturating_sub(it.changes_a_key().into()), it.line)
        }));
    let mut first_compactions = std::collections::BTreeMap::new();

    let mut flaw = |access: &Access| match access.reply {
        Reply::Served { returned, reached } => {
            let is_read = access.key.is_some();
            let gone = compacted.before(access.call).filter(|&(up_to, _)| up_to >= access.refused_from());
            let repeated =
                if is_read { None } else { first_compactions.insert(access.revision, access.line) };
            let stale = shown.before(access.call).filter(|&(revision, _)| is_read && revision > reached);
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
        Reply::OtherRefusal | Reply::Missing => None,
    };
    let stand_in = |access: &Access| {
        let (returned, why) = flaw(access)?;
        let key = access.key.clone().unwrap_or_else(|| COMPACTION_KEY.to_owned());
        Some(Request::impossible(access.line, returned, key, format!("{}, {why}", access.describe())))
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
