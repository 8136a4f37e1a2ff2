//! One entry of etcd's `operations.json`, as the steps that it ran.

use crate::Value;
use crate::foreign::syntax::Edn;

pub(super) struct Request {
    pub line: u64,
    pub client: i64,
    pub call: i64,
    pub answer: Answer,
    pub conditions: Vec<Condition>,
    /// Those of the branch that ran. If no answer came, those of both branches.
    pub steps: Vec<Step>,
    /// If no answer came, how many of the last `steps` are of the branch for a failed condition.
    steps_on_failure: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Answer {
    Ok {
        returned: i64,
        revision: u64,
        conditions_held: bool,
    },
    /// A read of an earlier revision, which the store must have reached by when the read returned.
    Past {
        returned: i64,
        revision: u64,
    },
    Refused,
    Missing,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Condition {
    pub key: String,
    pub expected: Expected,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Expected {
    /// The key's last revision, or 0 if it must be absent.
    Revision(u64),
    Version(u64),
}

impl Condition {
    pub fn revision(&self) -> Option<u64> {
        if let Expected::Revision(revision) = self.expected { Some(revision) } else { None }
    }
}

pub(super) enum Step {
    Put {
        key: String,
        value: Value,
        lease: i64,
    },
    Delete {
        key: String,
        was_absent: bool,
    },
    /// Reads `start` alone if `end` is empty. `is_cut_short` if a limit left keys out, which `count` includes.
    Range {
        start: String,
        end: String,
        found: Vec<Found>,
        is_cut_short: bool,
        count: Option<i64>,
    },
    Revoke {
        lease: i64,
    },
    /// A reply about `key` that no state of the store gives. It is checked as a read of `what`, which nobody wrote.
    Impossible {
        key: String,
        what: String,
    },
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Found {
    pub key: String,
    /// `None` if only keys were asked for.
    pub value: Option<Value>,
    pub revision: u64,
    /// Older reports have none.
    pub version: Option<u64>,
}

/// The client of a request that the report only implies.
const NO_CLIENT: i64 = -1;

impl Request {
    /// Stands for something that the report shows of a past `revision`.
    pub fn implied(line: u64, returned: i64, revision: u64, step: Step) -> Request {
        Request {
            line,
            client: NO_CLIENT,
            call: returned,
            answer: Answer::Past { returned, revision },
            conditions: Vec::new(),
            steps: vec![step],
            steps_on_failure: 0,
        }
    }

    /// Stands for a reply that no state of the store gives. At revision 0, it can contradict no other request.
    pub fn impossible(line: u64, returned: i64, key: String, what: String) -> Request {
        Request::implied(line, returned, 0, Step::Impossible { key, what })
    }

    pub fn parse(line: u64, entry: &Edn) -> Result<Request, String> {
        let (input, output) = (entry.field("Input"), entry.field("Output"));
        let is_set = |name| {
            !matches!(output.field(name), Edn::Nil | Edn::Number(_) | Edn::Other)
                && output.field(name).name() != Some("")
        };
        let mut answer = if is_set("ClientError") {
            Answer::Refused
        } else if ["Error", "Err", "Persisted", "PartialResponse"].into_iter().any(is_set)
            || *output == Edn::Nil
        {
            Answer::Missing
        } else {
            let conditions_held = *output.field("Txn").field("Failure") != Edn::True;
            // A compaction returns -1.
            let revision = number(output, "Revision")?.max(0).cast_unsigned();
            Answer::Ok { returned: number(entry, "Return")?, revision, conditions_held }
        };
        let result = |name| match (answer, output.field(name)) {
            (Answer::Ok { .. }, Edn::Nil) => Err(missing(name, "the request's result")),
            (_, result) => Ok(result),
        };
        let txn = input.field("Txn");
        let steps = match text(input, "Type")? {
            "txn" => txn_steps(txn, result("Txn")?, answer)?,
            "range" => {
                let mut steps = vec![range(input.field("Range"), result("Range")?)?];
                let revision = input.field("Range").field("Revision").int().filter(|&revision| revision > 0);
                if let (Some(asked), Answer::Ok { returned, revision, .. }) =
                    (revision.map(i64::cast_unsigned), answer)
                {
                    answer = Answer::Past { returned, revision: asked };
                    if revision < asked {
                        let what = format!("revision {asked} of a store that was at revision {revision}");
                        steps =
                            vec![Step::Impossible { key: text(input.field("Range"), "Start")?.into(), what }];
                    }
                }
                steps
            }
            "leaseRevoke" => vec![Step::Revoke { lease: number(input.field("LeaseRevoke"), "LeaseID")? }],
            "leaseGrant" | "defragment" | "compact" => Vec::new(),
            other => {
                return Err(format!("the request type {other:?} is unknown; remove it if it changes no key"));
            }
        };
        let conditions = list(txn, "Conditions").iter().map(condition).collect::<Result<_, _>>()?;
        let (client, call) = (number(entry, "ClientId")?, number(entry, "Call")?);
        if matches!(answer, Answer::Ok { returned, .. } if returned < call) {
            return Err("`Return` is before `Call`; correct the times".into());
        }
        let steps_on_failure = list(txn, "OperationsOnFailure").len().min(steps.len());
        Ok(Request { line, client, call, answer, conditions, steps, steps_on_failure })
    }

    /// The steps that an unanswered request runs if its conditions hold, and if they don't.
    pub fn branches(&self) -> [&[Step]; 2] {
        self.steps.split_at(self.steps.len() - self.steps_on_failure).into()
    }

    pub fn writes_on_failure(&self) -> bool {
        self.branches()[1].iter().any(|step| matches!(step, Step::Put { .. } | Step::Delete { .. }))
    }

    pub fn is_impossible(&self) -> bool {
        matches!(self.steps[..], [Step::Impossible { .. }])
    }

    pub fn found(&self) -> impl Iterator<Item = &Found> {
        self.steps.iter().flat_map(|step| match step {
            Step::Range { found, .. } => &found[..],
            _ => &[],
        })
    }

    pub fn is_revocation(&self) -> bool {
        matches!(self.steps[..], [Step::Revoke { .. }])
    }

    /// Whether its revision gives its place in the order. A revocation does not say whether it changed the revision,
    /// and a defragmentation may be answered by a member that lags.
    pub fn has_a_place(&self) -> bool {
        !self.is_revocation() && self.steps.len() + self.conditions.len() > 0
    }

    pub fn held_conditions(&self) -> &[Condition] {
        if matches!(self.answer, Answer::Ok { conditions_held: true, .. }) { &self.conditions } else { &[] }
    }

    pub fn changed_keys(&self) -> impl Iterator<Item = &str> {
        self.steps.iter().filter_map(|step| match step {
            Step::Put { key, .. } | Step::Delete { key, was_absent: false } => Some(key.as_str()),
            _ => None,
        })
    }

    pub fn changes_a_key(&self) -> bool {
        self.changed_keys().next().is_some()
    }
}

fn txn_steps(txn: &Edn, response: &Edn, answer: Answer) -> Result<Vec<Step>, String> {
    let (on_success, on_failure) = (list(txn, "OperationsOnSuccess"), list(txn, "OperationsOnFailure"));
    let Answer::Ok { conditions_held, .. } = answer else {
        return on_success.iter().chain(on_failure).map(|operation| step(operation, &Edn::Nil)).collect();
    };
    let (operations, results) =
        (if conditions_held { on_success } else { on_failure }, list(response, "Results"));
    if operations.len() != results.len() {
        return Err(missing("Results", "a list with one result for each operation that ran"));
    }
    operations.iter().zip(results).map(|(operation, result)| step(operation, result)).collect()
}

fn step(operation: &Edn, result: &Edn) -> Result<Step, String> {
    match text(operation, "Type")? {
        "put-operation" => {
            let put = operation.field("Put");
            let lease = put.field("LeaseID").int().unwrap_or(0);
            Ok(Step::Put { key: text(put, "Key")?.into(), value: value(put)?, lease })
        }
        "delete-operation" => {
            let key = text(operation.field("Delete"), "Key")?.into();
            Ok(match result.field("Deleted").int() {
                Some(count @ (..0 | 2..)) => {
                    Step::Impossible { key, what: format!("{count} deletions of one key") }
                }
                count => Step::Delete { key, was_absent: count == Some(0) },
            })
        }
        "range-operation" => range(operation.field("Range"), result),
        other => Err(format!("the operation type {other:?} is unknown; use a report of etcd 3.6 or later")),
    }
}

fn range(options: &Edn, result: &Edn) -> Result<Step, String> {
    let has_values = *options.field("KeysOnly") != Edn::True;
    let found = list(result, "KVs").iter().map(|pair| {
        let (key, value) = (text(pair, "Key")?.into(), has_values.then(|| value(pair)).transpose()?);
        Ok(Found { key, value, revision: revision(pair, "ModRevision")?, version: version(pair) })
    });
    let found: Vec<Found> = found.collect::<Result<_, String>>()?;
    let limit = options.field("Limit").int().unwrap_or(0);
    let is_cut_short = limit > 0 && found.len() as i64 >= limit;
    let (start, end) = (text(options, "Start")?, options.field("End").name().unwrap_or_default());
    let count = result.field("Count").int();
    Ok(match excess(start, end, limit, &found) {
        Some(what) => Step::Impossible { key: start.into(), what },
        None => Step::Range { start: start.into(), end: end.into(), found, is_cut_short, count },
    })
}

/// What a range returned beyond what it asked for.
fn excess(start: &str, end: &str, limit: i64, found: &[Found]) -> Option<String> {
    let is_asked = |key: &str| match end {
        "" => key == start,
        "\0" => start <= key,
        _ => (start..end).contains(&key),
    };
    let outside = found.iter().find(|found| !is_asked(&found.key));
    let unsorted = found.windows(2).find(|pair| pair[0].key >= pair[1].key);
    (outside.map(|found| format!("the key {}, which it did not ask for", found.key)))
        .or(unsorted.map(|pair| format!("the key {} after {}", pair[1].key, pair[0].key)))
        .or((1..found.len() as i64)
            .contains(&limit)
            .then(|| format!("{} keys, with a limit of {limit}", found.len())))
}

fn condition(condition: &Edn) -> Result<Condition, String> {
    let expected = match condition.field("ExpectedVersion").int() {
        Some(version @ 1..) => Expected::Version(version.cast_unsigned()),
        _ => Expected::Revision(revision(condition, "ExpectedRevision")?),
    };
    Ok(Condition { key: text(condition, "Key")?.into(), expected })
}

pub(super) fn version(holder: &Edn) -> Option<u64> {
    holder.field("Version").int().filter(|&version| version != 0).map(i64::cast_unsigned)
}

/// The report has only the hash of a long value.
pub(super) fn value(holder: &Edn) -> Result<Value, String> {
    let value = holder.field("Value");
    match value.field("Hash").int() {
        Some(hash) if hash != 0 => Ok(Value::Int(hash)),
        _ if matches!(value, Edn::Map(_)) => Ok(value.field("Value").name().unwrap_or_default().into()),
        _ => Err(missing("Value", "an object with a `Value` or a `Hash`")),
    }
}

pub(super) fn list<'a>(holder: &'a Edn, name: &str) -> &'a [Edn] {
    holder.field(name).items().unwrap_or_default()
}

pub(super) fn text<'a>(holder: &'a Edn, name: &str) -> Result<&'a str, String> {
    holder.field(name).name().ok_or_else(|| missing(name, "a string"))
}

pub(super) fn number(holder: &Edn, name: &str) -> Result<i64, String> {
    holder.field(name).int().ok_or_else(|| missing(name, "an integer"))
}

pub(super) fn revision(holder: &Edn, name: &str) -> Result<u64, String> {
    number(holder, name)?.try_into().map_err(|_| missing(name, "a whole number from 0"))
}

fn missing(name: &str, expected: &str) -> String {
    format!("`{name}` is missing or invalid in this operation of etcd; make it {expected}")
}
