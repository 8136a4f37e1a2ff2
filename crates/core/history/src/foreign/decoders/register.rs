//! Registers, with or without versions.

use super::{Completion, Decoder, Operation, misfit, seen, written};
use crate::edn::{KEY_REVISION, STORE_REVISION};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::{Call, Found, Initial, Model, Options, Outcome, Reply, Revisions, Value};

/// What a Jepsen test's register begins as, if not as nil.
pub(super) const USUAL_INITIAL: Value = Value::Int(0);

/// `options` with each of the usual first values.
pub(super) fn usual_initials(options: &Options) -> [Options; 2] {
    [None, Some(USUAL_INITIAL)].map(|value| Options { initial: Some(Initial { value }), ..options.clone() })
}

pub(in crate::foreign) struct Registers<'a> {
    /// The user's options, if neither they nor the file say what a register begins as.
    assuming: Option<&'a Options>,
    saw_usual_initial: bool,
    has_versions: bool,
}

impl Registers<'_> {
    pub fn new(options: &Options, is_assumed: bool) -> Registers<'_> {
        let assuming = (is_assumed && options.initial.is_none()).then_some(options);
        Registers { assuming, saw_usual_initial: false, has_versions: false }
    }
}

impl Decoder for Registers<'_> {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        Ok(match (*f, value.items()) {
            ("read" | "get", _) => Call::Read,
            ("put", _) if is_absent_string(value) => Call::Delete,
            ("write" | "put", _) => Call::Write(written(value)?),
            ("delete", _) => Call::Delete,
            ("cas", Some([expect, value])) => Call::Cas { expect: seen(expect)?, value: written(value)? },
            ("cas", _) => return Err("a `:cas` needs two values; write them as [expected new]".into()),
            _ => return Err(misfit(f, "registers", ":read, :write, :cas and :delete")),
        })
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let (outcome, revisions) = match (&completion, &call) {
            (Completion::Ok(parts), _) => {
                let reply = match call {
                    Call::Read if parts.f == "get" && is_absent_string(&parts.value) => Reply::Saw(None),
                    Call::Read => Reply::Saw(seen(&parts.value)?),
                    Call::Cas { .. } => Reply::Swapped,
                    _ => Reply::Done,
                };
                let version = revision(parts.version, "the version")?;
                self.has_versions |= version.is_some();
                let exported = exported_revisions(parts.event.fields)?;
                (origin.ok(reply), Revisions { key: version.or(exported.key), ..exported })
            }
            // To Jepsen a refused `cas` merely failed. Our own exports add what it observed.
            (Completion::Failed(Some(Parts { event, .. })), Call::Cas { .. })
                if event.fields.get("faultline/found").is_some() =>
            {
                let found = match event.fields.field("faultline/found") {
                    Edn::Keyword(word) if word == ":untold" => Found::Untold,
                    found => seen(found)?.map_or(Found::Null, Found::Value),
                };
                (origin.ok(Reply::Refused(found)), exported_revisions(event.fields)?)
            }
            (Completion::Failed(_), _) => (Outcome::Failed, Revisions::NONE),
            (Completion::Unknown(_), _) => (Outcome::Unknown, Revisions::NONE),
        };
        if let (Call::Cas { expect: Some(value), .. }, _)
        | (_, Outcome::Ok { reply: Reply::Saw(Some(value)), .. }) = (&call, &outcome)
        {
            self.saw_usual_initial |= *value == USUAL_INITIAL;
        }
        output.add_with_revisions(origin, &key, call, outcome, revisions);
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        if self.has_versions {
            output.note("Versions are checked as key revisions, which must grow but need not grow by 1.");
        }
        output.caveats.assumption = self.assuming.filter(|_| self.saw_usual_initial).map(usual_initials);
        Model::Register
    }
}

/// In Porcupine's files, which have `:get` and `:put`, an absent key is the empty string.
fn is_absent_string(value: &Edn) -> bool {
    matches!(value, Edn::Text(text) if text.is_empty())
}

fn exported_revisions(entry: &Edn) -> Result<Revisions, String> {
    let field = |name| revision(entry.field(name), format_args!("`:{name}`"));
    Ok(Revisions { key: field(KEY_REVISION)?, store: field(STORE_REVISION)? })
}

/// One that is too large for a signed 64-bit integer is written as a string.
fn revision(given: &Edn, name: impl std::fmt::Display) -> Result<Option<u64>, String> {
    let number = match given {
        Edn::Nil => return Ok(None),
        Edn::Int(number) => u64::try_from(*number).ok(),
        Edn::Text(digits) => digits.parse().ok(),
        _ => None,
    };
    number.map(Some).ok_or_else(|| format!("{name} is invalid; make it a whole number from 0"))
}
