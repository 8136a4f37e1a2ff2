//! A time in which one subject owed a success and had none. Readiness, the load's services and single keys have
//! different evidence, and are put into this one form so that one set of rules judges them.

use std::fmt;

use history::{Class, Interval, NodeId, Time};
use results::event_log::Subject;
use results::journal::{Nodes, names};
use results::obligations::Classifier;

use crate::Obligation;
use results::spans::Spans;

pub(super) struct Silence {
    pub what: What,
    /// From the beginning of the limit until the success, or else for as long as one was waited for.
    pub during: Interval,
    pub is_served: bool,
    /// The time that counts against the limit, unless the tester was sending nothing.
    pub counted: Spans,
    /// When the last request was sent that is known to have had no answer in time.
    pub last_failure: Option<Time>,
    /// How many requests were sent while the load was paused.
    pub probes: u32,
    /// Whether the window had to last until the success. A busy store always has some key waiting.
    pub holds_window: bool,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum What {
    Readiness {
        last_answer: String,
        /// If the store served the load meanwhile, the nodes that did not.
        silent: Option<Nodes>,
    },
    Service(Obligation),
    Key(Subject),
}

impl What {
    /// The one node that owed the success, if any other would not have done.
    pub fn node(&self) -> Option<NodeId> {
        match self {
            What::Service(Obligation::Node(node)) => Some(*node),
            What::Key(subject) => subject.node,
            _ => None,
        }
    }

    /// Whether it is every write of the load at one node. That is judged as a silent node is, and not as one key.
    pub fn is_writes_at_a_node(&self) -> bool {
        matches!(self, What::Key(Subject { key: None, node: Some(_), is_final: false, .. }))
    }

    pub fn class(&self) -> Option<Class> {
        if let What::Service(Obligation::Class(class)) = self { Some(*class) } else { None }
    }

    /// Whether the two differ at most in their nodes.
    pub fn is_like(&self, other: &What) -> bool {
        match (self, other) {
            (What::Service(Obligation::Node(_)), What::Service(Obligation::Node(_))) => true,
            (What::Key(one), What::Key(other)) => (&one.kind, one.key) == (&other.kind, other.key),
            _ => self == other,
        }
    }

    /// A kind of request that has failed for every key is named by the first key of that kind among the `others`.
    pub fn narrowed<'a>(&self, mut others: impl Iterator<Item = &'a What>) -> What {
        let What::Key(subject @ Subject { key: None, .. }) = self else { return self.clone() };
        let key = others.find_map(|other| match other {
            What::Key(other) if other.is_final && other.kind == subject.kind => other.key,
            _ => None,
        });
        What::Key(Subject { key, ..subject.clone() })
    }

    /// As in "no read of k7 succeeded on n1 n2".
    pub fn on<'a>(&'a self, nodes: &'a Nodes, plan: &'a plan::Plan) -> impl fmt::Display + 'a {
        fmt::from_fn(move |f| {
            match self {
                What::Readiness { .. } => f.write_str("not ready"),
                What::Service(Obligation::Node(_)) => f.write_str("no operation succeeded"),
                What::Service(obligation) => f.write_str(&Classifier::of(&plan.workload).lack(*obligation)),
                What::Key(Subject { kind, key: None, .. }) => write!(f, "no {kind} succeeded"),
                What::Key(Subject { kind, key: Some(key), .. }) => {
                    write!(f, "no {kind} of {} succeeded", record::key_name(*key))
                }
            }?;
            if nodes.is_empty() { Ok(()) } else { write!(f, " on {}", names(nodes).join(" ")) }
        })
    }
}
