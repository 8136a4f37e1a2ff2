//! The node as its disk sees it: the triggers on file operations, and the init that carries out their reactions.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use disk_model::{Event, Fate, Notice, Operation};

use super::protocol::Alert;
use crate::When;
use crate::channel::Channel;
use crate::events::{Namer, Watch, is_named_by};
use crate::health::{Cause, Problem, ProblemLog};

/// A file in the disk's root, for init to see whether faults are in force.
pub const PROBE: &str = "probe";

pub type Reply = Box<dyn FnOnce(disk_model::Result<()>) + Send>;

pub struct Node {
    pub watch: Watch,
    pub problems: ProblemLog,
    /// The origin of the disk's times.
    pub began: Instant,
    /// While this is set, it collects the replies to the syncs that succeed.
    pub postponed: Option<Vec<Reply>>,
    namer: Namer,
    init: Channel,
}

impl Node {
    pub fn new(init: Channel) -> Node {
        let (watch, problems, namer) = Default::default();
        Node { watch, problems, began: Instant::now(), postponed: None, namer, init }
    }

    /// `thread` is numbered as in the node, where init is 1. Paths are from the disk's root.
    pub fn operation(&mut self, thread: u32, verb: &str, paths: &[String]) -> Operation {
        match thread {
            1 if paths == [PROBE] => Operation::Probe,
            1 => Operation::Init,
            _ => Operation::Store(self.namer.event(verb, paths)),
        }
    }

    /// Sends an alert, and returns once init has acted on it. If init has exited, the node has ended.
    pub fn alert(&mut self, alert: &Alert, descriptors: &[BorrowedFd]) {
        let answer = self.init.send_with(alert, descriptors).and_then(|()| self.init.receive::<()>());
        if !matches!(answer, Ok(Some(()))) {
            std::process::exit(0);
        }
    }
}

impl disk_model::Node for Node {
    type Reply = Reply;

    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    fn observe(&mut self, when: When, event: &Event) -> Fate {
        let hits = self.watch.observe(self.now(), when, &event.kind, &event.text);
        let fate = hits.iter().map(|hit| hit.reaction.fate()).max().unwrap_or(Fate::Survives);
        hits.into_iter().for_each(|hit| self.alert(&Alert::Hit(hit), &[]));
        fate
    }

    fn matches(&self, patterns: &[String], event: &Event) -> bool {
        is_named_by(patterns, event)
    }

    fn notice(&mut self, notice: Notice) {
        match notice {
            Notice::PowerCut => self.alert(&Alert::Kill, &[]),
            Notice::IoError => self.alert(&Alert::IoError, &[]),
            Notice::TooSmall { request, free_bytes } => {
                let request = request.map_or("a mapped page".to_owned(), |event| format!("`{}`", event.text));
                let left = free_bytes >> 20;
                let detail =
                    format!("{request} did not fit in the {left} MiB that were left; raise store.disk");
                self.problems.record(Problem::new(Cause::NodeDiskFull, detail), Instant::now());
            }
        }
    }

    fn reply(&mut self, reply: Reply, outcome: disk_model::Result<()>) {
        match &mut self.postponed {
            Some(postponed) if outcome.is_ok() => postponed.push(reply),
            _ => reply(outcome),
        }
    }
}
