//! A script's events.
//!
//! | Short form | Is |
//! | --- | --- |
//! | `ready`, `unready` | `Readiness` |
//! | `incident KIND` | An incident of the tester |
//! | `starved PERCENT [late=SECONDS] [delay=SECONDS]` | `Starved`, on the machine of the nodes |
//! | `delayed NODE SECONDS` | `NodesDelayed` |
//! | `watched` | `ClusterWatched` |
//! | `probing` with no fields | `Probing` by every driver, which reaches every node |
//! | `unserved`, `served` or `released`, then `[final] KIND [KEY] [NODE] [probes=N] [deletes=N] [sporadic=SECONDS]` | That event, for that subject |
//! | `check NAME ENDING [final]` | One run of a check. The ending is an exit code, or a name such as `timed-out` |
//! | `exit NODE STATUS [FIELDS]` | `Exited`. The status is a code or a signal, and lengths of time are in seconds |

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use history::{Class, NodeId};
use results::event_log::{Failures, HealthEvent, RunEvent, ServiceEvent, Subject};
use results::{Exit, ExitStatus};
use serde_json::json;

use crate::{fields, overlay};

const DELETE: Class = Class::Operation(3);
const CATEGORIES: [&str; 5] = ["process", "service", "health", "reply", "load"];

pub fn parse(name: &str, rest: &str, drivers: u32) -> Vec<RunEvent> {
    let service = match name {
        "exit" => return vec![exit(rest)],
        "check" => return vec![check(rest)],
        "incident" => return vec![RunEvent::incident(serde_json::from_value(json!(rest)).unwrap(), rest)],
        "starved" => return vec![starved(rest)],
        "delayed" => {
            let (node, seconds) = rest.split_once(' ').unwrap();
            let delays = vec![(NodeId::named(node).unwrap(), Duration::from_secs(seconds.parse().unwrap()))];
            return vec![RunEvent::Health(HealthEvent::NodesDelayed { delays })];
        }
        "made-up" => return vec![by_serde_name("unsent", rest)],
        "watched" => return vec![RunEvent::Health(HealthEvent::ClusterWatched)],
        "probing" if rest.is_empty() => {
            let probing = |slot| RunEvent::Health(HealthEvent::Probing { slot, unreachable: [].into() });
            return (0..drivers).map(probing).collect();
        }
        "ready" => ServiceEvent::Readiness { is_ready: true, detail: String::new() },
        "unready" => ServiceEvent::Readiness { is_ready: false, detail: "no leader".into() },
        "unserved" => {
            let field = |name| rest.split(' ').find_map(|word| word.strip_prefix(name)).unwrap_or("0");
            let probes: u32 = field("probes=").parse().unwrap();
            let sporadic_for = Duration::from_secs_f64(field("sporadic=").parse().unwrap());
            let sent_to = rest.split(' ').filter_map(|word| word.strip_prefix("to-")?.split_once('='));
            let probes_by_node =
                sent_to.map(|(node, count)| (NodeId::named(node).unwrap(), count.parse().unwrap())).collect();
            let deletes: u32 = field("deletes=").parse().unwrap();
            ServiceEvent::Unserved {
                subject: subject(rest),
                attempts: (probes + 1).max(field("attempts=").parse().unwrap()),
                probes,
                probes_by_node,
                failures_by_class: vec![(
                    DELETE,
                    Failures { attempts: deletes, probes: deletes.min(probes) },
                )],
                sporadic_for,
            }
        }
        "served" => ServiceEvent::Served { subject: subject(rest) },
        "released" => ServiceEvent::Released { subject: subject(rest) },
        _ => return vec![by_serde_name(name, rest)],
    };
    vec![RunEvent::Service(service)]
}

fn starved(text: &str) -> RunEvent {
    let seconds = |name| text.split(' ').find_map(|word| word.strip_prefix(name)?.parse().ok());
    let length = |name| Duration::from_secs_f64(seconds(name).unwrap_or(0.0));
    RunEvent::Health(HealthEvent::Starved {
        machine: "m1".into(),
        nodes: (0..3).map(NodeId).collect(),
        share_percent: text.split(' ').next().unwrap().parse().unwrap(),
        latest_wakeup: length("late="),
        store_delay: length("delay="),
    })
}

fn exit(text: &str) -> RunEvent {
    static IDS: AtomicU64 = AtomicU64::new(1000);
    let mut words = text.splitn(3, ' ');
    let (node, status) = (NodeId::named(words.next().unwrap()), words.next().unwrap());
    let status = status.parse().map_or(ExitStatus::Signal(status.into()), ExitStatus::Code);
    let mut exit = json!(Exit::new(IDS.fetch_add(1, Ordering::Relaxed), status));
    overlay(&mut exit, fields(words.next().unwrap_or_default()));
    for pointer in ["/uptime", "/unread_damage", "/io_error/age"] {
        if let Some(length) = exit.pointer_mut(pointer).filter(|length| length.is_number()) {
            *length = json!(Duration::from_secs_f64(length.as_f64().unwrap()));
        }
    }
    serde_json::from_value(json!({ "process": { "exited": { "node": node, "exit": exit } } })).unwrap()
}

fn check(text: &str) -> RunEvent {
    let words = Vec::from_iter(text.split(' '));
    let id = words.iter().find_map(|word| word.strip_prefix("id=")).map_or(0, |id| id.parse().unwrap());
    if words[1] == "begins" {
        return RunEvent::CheckBegins(results::event_log::CheckStart { name: words[0].into(), id });
    }
    let ending = words[1].parse::<u8>().map_or(json!(words[1]), |code| json!({ "exited": code }));
    let event = json!({
        "name": words[0],
        "id": id,
        "ending": ending,
        "is_final": words.contains(&"final"),
        "is_inherited": words.contains(&"inherited"),
        "was_stalled": words.contains(&"stalled"),
        "output": "n2 differs",
    });
    RunEvent::Check(serde_json::from_value(event).unwrap())
}

fn subject(text: &str) -> Subject {
    let mut words = text.trim_start_matches("final ").split(' ');
    Subject {
        kind: words.next().unwrap().into(),
        key: words.clone().find_map(|word| word.strip_prefix('k')?.parse().ok()),
        part: 0,
        node: words.find_map(NodeId::named),
        is_final: text.starts_with("final "),
    }
}

fn by_serde_name(name: &str, rest: &str) -> RunEvent {
    let event = if rest.is_empty() { json!(name) } else { json!({ name: fields(rest) }) };
    let tries = CATEGORIES.map(|category| serde_json::from_value::<RunEvent>(json!({ category: event })));
    let parsed = tries.iter().find_map(|each| each.as_ref().ok());
    parsed.unwrap_or_else(|| panic!("{event} is no event: {tries:#?}")).clone()
}
