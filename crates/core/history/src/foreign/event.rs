//! One entry of a Jepsen history: an invocation or a completion by a client.
//!
//! A test may add any field to its operations. One that is an argument or a result, such as a table's name, changes
//! what the operation means, and no reader can tell that from its name. So only known fields are passed over.

use super::syntax::Edn;

/// The fields that the pipeline reads.
const READ_FIELDS: [&str; 6] = ["process", "type", "f", "value", "key", "index"];

/// Fields that say when, where or with what trouble an operation ran, and not what it did.
const DESCRIPTIVE_FIELDS: &[&str] = &[
    "time",
    "timestamp",
    "wall-time",
    "start-time",
    "end-time",
    "tstag",
    "latency",
    "duration",
    "op-index",
    "node",
    "host",
    "server",
    "client",
    "thread",
    "error",
    "exception",
    "debug",
    "message",
    "note",
    "comment",
    "trace",
    "final?",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Invoke,
    Ok,
    Fail,
    Info,
}

#[derive(Clone, Copy)]
pub(super) struct Event<'a> {
    pub process: i64,
    pub kind: Kind,
    /// The whole entry.
    pub fields: &'a Edn,
}

impl<'a> Event<'a> {
    /// `None` for the nemesis.
    pub fn of(fields: &'a Edn) -> Result<Option<Event<'a>>, String> {
        let process = fields.field("process");
        if process.word() == Some("nemesis") {
            return Ok(None);
        }
        if *process == Edn::Nil && fields.get("faultline").is_some() {
            return Err(
                "this is Faultline's own format, in one JSON array; put each object on a line of its own, \
                        with no brackets around them and no commas between them"
                    .into(),
            );
        }
        if *process == Edn::Nil && is_json_log_record(fields) {
            return Err("this is a log in JSON, as Jepsen writes with --logging-json; check the run's history.edn or \
                        history.txt, or its folder"
                .into());
        }
        let process = process
            .int()
            .ok_or("this is not an operation; make it a map whose `:process` is an integer or :nemesis")?;
        let kind = match fields.field("type").word() {
            Some("invoke") => Kind::Invoke,
            Some("ok") => Kind::Ok,
            Some("fail") => Kind::Fail,
            Some("info") => Kind::Info,
            _ => return Err("`:type` is invalid; make it :invoke, :ok, :fail or :info".into()),
        };
        Ok(Some(Event { process, kind, fields }))
    }

    pub fn is_final(&self) -> bool {
        self.f() == Some("final-read") || *self.fields.field("final?") == Edn::True
    }

    /// The function. Some of Elle's files leave it out.
    pub fn f(&self) -> Option<&'a str> {
        self.fields.field("f").word()
    }

    pub fn value(&self) -> &'a Edn {
        self.fields.field("value")
    }

    /// The steps of a transaction. Some workloads, such as `long-fork`, name a transaction after what it does.
    pub fn steps(&self) -> Option<&'a [Edn]> {
        let is_step = |step| matches!(step_of(step), Some(("r" | "w" | "append", [_, ..])));
        let are_steps = |steps: &'a [Edn]| !steps.is_empty() && steps.iter().all(is_step);
        self.value().items().filter(|&steps| matches!(self.f(), None | Some("txn")) || are_steps(steps))
    }

    /// A `:fail` or an `:info` gives no result, so its fields can only describe its error.
    pub fn require_known_fields(&self, is_known: impl Fn(&str) -> bool) -> Result<(), String> {
        let is_unknown = |name: &&str| {
            !(READ_FIELDS.contains(name)
                || DESCRIPTIVE_FIELDS.contains(name)
                || name.starts_with("faultline/")
                || is_known(name))
        };
        let given = self.fields.fields().filter(|(_, value)| **value != Edn::Nil);
        match given.map(|(name, _)| name.word().unwrap_or_default()).find(is_unknown) {
            Some(name) if matches!(self.kind, Kind::Invoke | Kind::Ok) => {
                let name = name.escape_debug();
                Err(format!(
                    "the field `:{name}` is unknown, and may change what this operation means; if it is the key, \
                     call it `:key`, and if it changes nothing, add --ignore-field {name}"
                ))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn is_json_log_record(entry: &Edn) -> bool {
    entry.get("message").is_some() && ["level", "logger_name"].iter().any(|name| entry.get(name).is_some())
}

/// The function of a transaction's step, and what follows it.
pub(super) fn step_of(step: &Edn) -> Option<(&str, &[Edn])> {
    let (f, rest) = step.items()?.split_first()?;
    Some((f.word()?, rest))
}
