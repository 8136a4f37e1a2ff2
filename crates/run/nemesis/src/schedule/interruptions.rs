//! Crashes and disk errors in the middle of what a node is doing: a start, a catch-up or a checkpoint.
//!
//! A node that is stopped before it has finished begins again, within a fraction of a second. So one provocation, which
//! may take seconds, is followed by a chain of faults at ever later steps.

use std::time::Duration;

use plan::{ByteSize, Cue, DiskOperation, EventSide, Fault, FaultKind};
use rand::Rng;
use rand::seq::IteratorRandom;
use results::events::{LOG_LINES, START};
use results::journal::Nodes;

use super::background::cut_transfers;
use super::choices::Axis;
use super::crashes::hardest_stop;
use super::draft::{Draft, Injected};
use super::knowledge::whole_milliseconds;

/// How many disk errors a chain has.
const ERRORS_A_TASK: usize = 2;
/// About how many file operations it takes to replace a few files safely.
const LONGEST_TASK: u32 = 14;
/// How long a disk error lasts once it has been met. A store that stops at one has mostly done so by then.
const ERROR_LENGTH: Duration = Duration::from_millis(60);
/// Matches the file operations outside the data directory, whose paths alone are absolute.
const OUTSIDE_DATA: &str = "* /*";

/// What a node is doing when an event of its own is to time a fault. The step is named after it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Activity {
    /// Saving a client's write.
    Request,
    /// Work of its own that is not routine, such as a checkpoint.
    Task,
    /// The first step of a task.
    Checkpoint,
    /// Catching up after a short absence, probably from a log.
    CatchUp,
    /// Catching up after a long absence or damage, probably from a snapshot.
    Rebuild,
    Start,
    /// An operator action.
    Action,
}

impl Activity {
    pub fn name(self) -> &'static str {
        match self {
            Activity::Request => "request",
            Activity::Task => "task",
            Activity::Checkpoint => "checkpoint",
            Activity::CatchUp => "catch-up",
            Activity::Rebuild => "rebuild",
            Activity::Start => "start",
            Activity::Action => "action",
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Start {
    Undisturbed,
    Crashed,
    ReadError,
}

/// May disturb the start that follows `stop`, once. Nothing need wait for that, so a trigger that misses costs no time.
pub(super) fn disturb_start(draft: &mut Draft, victims: &Nodes, stop: &Injected, deadline: &Cue) {
    let values = [
        (Start::Undisturbed, 5.0),
        (Start::Crashed, draft.weight(FaultKind::CrashPoint, victims, 1.0)),
        (
            Start::ReadError,
            draft.weight(FaultKind::DiskError, victims, 2.5 * draft.knowledge.reactions.interest_in_reads()),
        ),
    ];
    let step = match draft.choose(Axis::Start, values) {
        None | Some(Start::Undisturbed) => return,
        Some(Start::Crashed) => crash_in(draft, Activity::Start, victims, &stop.start),
        Some(Start::ReadError) => fail_reads(draft, victims, &stop.start),
    };
    draft.limit_wait(&step, draft.knowledge.start_limit());
    draft.set_deadline(&step, deadline);
}

/// May fail the start that follows `stop` at the reading of a file, or crash it at some of its steps. Returns when
/// the last start begins.
pub(super) fn sweep_start(draft: &mut Draft, victims: &Nodes, stop: &Injected) -> Cue {
    let reads = 1.5 * draft.knowledge.reactions.interest_in_reads();
    let values = [
        (Start::Undisturbed, 2.0),
        (Start::Crashed, draft.weight(FaultKind::CrashPoint, victims, 1.5)),
        (Start::ReadError, draft.weight(FaultKind::DiskError, victims, reads)),
    ];
    match draft.choose(Axis::Starts, values) {
        None | Some(Start::Undisturbed) => stop.end.clone(),
        Some(Start::Crashed) => crash_repeatedly(draft, Activity::Start, victims, &stop.start, None),
        Some(Start::ReadError) => fail_reads(draft, victims, &stop.start).end,
    }
}

/// Has the next checkpoint of `nodes` fail in some ways, and then crashes it at some of its steps. All the nodes meet each fault,
/// since a store that can repair a replica hides what happens to only one. Returns when they are first stopped, and when they are
/// last started.
pub(super) fn sweep_checkpoint(draft: &mut Draft, nodes: &Nodes, at: &Cue) -> Option<[Cue; 2]> {
    if !draft.allows(FaultKind::CrashPoint, nodes) || draft.knowledge.checkpoint_events().is_empty() {
        return None;
    }
    let mut failures = Vec::new();
    if draft.allows(FaultKind::DiskError, nodes) {
        // A checkpoint that is begun again may have less to save, so the first error is at whichever file comes first.
        let operations = [(("write ", DiskOperation::Write), 1.0), (("fsync ", DiskOperation::Sync), 1.0)];
        let (verb, operation) = draft.choose(Axis::File, operations)?;
        let at = Some(draft.knowledge.task_events(&[verb])).filter(|kinds| !kinds.is_empty());
        failures.extend(at.map(|at| Fault::DiskError {
            nodes: nodes.clone(),
            operation,
            count: Some(1),
            at,
        }));
        failures.extend((0..ERRORS_A_TASK).filter_map(|_| error_in_a_task(draft, nodes)));
    }
    if draft.allows(FaultKind::DiskFull, nodes) && !failures.is_empty() {
        // Room for a start, and for the beginning of a large file.
        let free = ByteSize::kib(4 * draft.rng.random_range(1..=3));
        failures.push(Fault::DiskFull { nodes: nodes.clone(), free });
    }
    let kind = hardest_stop(draft, nodes);
    let mut failures = failures.into_iter();
    let first_stop = match kind.zip(failures.next()) {
        Some((kind, failure)) => {
            let failure = draft.inject(failure, at);
            let stop = stop_after(draft, &failure, kind, nodes);
            draft.limit_wait(&failure, draft.checkpoint_limit());
            stop.start
        }
        None => {
            let crash = arm(draft, Activity::Checkpoint, nodes, at, 1);
            let all_stopped = crash.start.plus(draft.few_writes());
            draft.limit_wait(&crash, draft.checkpoint_limit());
            draft.heal(&crash, &all_stopped);
            all_stopped
        }
    };

    let mut now = first_stop.clone();
    for failure in failures {
        let Some(kind) = hardest_stop(draft, nodes) else { break };
        let failure = draft.inject(failure, &now);
        now = stop_after(draft, &failure, kind, nodes).start;
    }
    // Nodes that serve again have finished the checkpoint, or have put it off.
    let served = draft.write_within(&now, draft.knowledge.start_limit() * 5);
    Some([first_stop, crash_repeatedly(draft, Activity::Task, nodes, &now, Some(&served))])
}

/// Lets the disk `failure` last until `nodes` are stopped. They stay down for long enough to arm the next fault.
fn stop_after(draft: &mut Draft, failure: &Injected, kind: FaultKind, nodes: &Nodes) -> Injected {
    draft.limit_wait(failure, draft.knowledge.start_limit());
    let stop = draft.apply(kind, nodes, &failure.start.plus(ERROR_LENGTH), plan::Step::SHORTEST * 2);
    draft.heal(failure, &stop.start);
    stop
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum CatchUp {
    Undisturbed,
    Crashed,
    DiskError,
    ConnectionsReset,
    CrashedOnceDone,
}

/// May disturb `nodes` as they catch up, between `back` and `caught_up`. Returns any step that stops them afterwards. If
/// they `are_needed` for a quorum, a crash may cost another election.
pub(super) fn disturb_catch_up(
    draft: &mut Draft,
    activity: Activity,
    nodes: &Nodes,
    [back, caught_up]: [&Cue; 2],
    are_needed: bool,
) -> Option<Injected> {
    let is_rebuild = activity == Activity::Rebuild;
    let (axis, crashed, crashed_once_done) = match (is_rebuild, are_needed) {
        (true, _) => (Axis::Rebuild, 4.0, 0.6),
        (false, false) => (Axis::CatchUp, 3.0, 1.5),
        (false, true) => (Axis::UrgentCatchUp, 0.2, 0.1),
    };
    let stop = hardest_stop(draft, nodes);
    let in_a_rebuild = |kind, weight| if is_rebuild { draft.weight(kind, nodes, weight) } else { 0.0 };
    let values = [
        (CatchUp::Undisturbed, 4.0),
        (CatchUp::Crashed, draft.weight(FaultKind::CrashPoint, nodes, crashed)),
        (CatchUp::DiskError, in_a_rebuild(FaultKind::DiskError, 0.8)),
        (CatchUp::ConnectionsReset, in_a_rebuild(FaultKind::ConnectionReset, 1.3)),
        (CatchUp::CrashedOnceDone, if stop.is_some() { crashed_once_done } else { 0.0 }),
    ];
    match draft.choose(axis, values)? {
        CatchUp::Undisturbed => {}
        // A log is mostly cut back and refilled by routine operations.
        CatchUp::Crashed if !is_rebuild && draft.chance(0.7) => {
            let step = crash_in(draft, Activity::Request, nodes, back);
            draft.wait_until(&step, caught_up);
        }
        CatchUp::Crashed => drop(crash_repeatedly(draft, activity, nodes, back, Some(caught_up))),
        CatchUp::DiskError => fail_a_task(draft, activity, nodes, back, caught_up),
        CatchUp::ConnectionsReset => cut_transfers(draft, nodes, back, caught_up),
        // A node saves much at once as it catches up, and its next checkpoint would replace what it had saved wrongly.
        CatchUp::CrashedOnceDone => return Some(draft.apply(stop?, nodes, caught_up, Duration::ZERO)),
    }
    None
}

#[derive(Clone, Copy, Debug)]
enum Task {
    Undisturbed,
    Crashed,
    DiskError,
}

/// May disturb a checkpoint or the like, if `nodes` begin one between `at` and `deadline`. Unlike the later faults of
/// a chain, this one meets a task that has the state of a running node to save.
pub(super) fn disturb_tasks(draft: &mut Draft, nodes: &Nodes, at: &Cue, deadline: &Cue) {
    let values = [
        (Task::Undisturbed, 1.6),
        (Task::Crashed, draft.weight(FaultKind::CrashPoint, nodes, 2.0)),
        (Task::DiskError, draft.weight(FaultKind::DiskError, nodes, 0.7)),
    ];
    match draft.choose(Axis::Task, values) {
        None | Some(Task::Undisturbed) => {}
        Some(Task::Crashed) => {
            let step = crash_in(draft, Activity::Task, nodes, at);
            draft.wait_until(&step, deadline);
        }
        Some(Task::DiskError) => fail_a_task(draft, Activity::Task, nodes, at, deadline),
    }
}

/// Crashes `nodes` at ever later steps of what they do between `at` and any `deadline`.
/// Returns when the last crash is over.
pub(super) fn crash_repeatedly(
    draft: &mut Draft,
    activity: Activity,
    nodes: &Nodes,
    at: &Cue,
    deadline: Option<&Cue>,
) -> Cue {
    let count = match activity {
        Activity::CatchUp => 1,
        // Some leaders send a snapshot again only after a second.
        Activity::Rebuild => 3,
        Activity::Action => 4,
        _ => 5,
    };
    let mut steps = (1..=steps_of(activity)).choose_multiple(&mut draft.rng, count);
    steps.sort();
    steps.into_iter().fold(at.clone(), |now, nth| {
        let step = arm(draft, activity, nodes, &now, nth);
        deadline.inspect(|deadline| draft.wait_until(&step, deadline));
        if matches!(activity, Activity::Start | Activity::Task) {
            draft.limit_wait(&step, draft.knowledge.start_limit());
        }
        step.end
    })
}

/// Crashes `victims` between a write to their log and its sync, once they have saved some others.
pub(super) fn tear_a_write(draft: &mut Draft, victims: &Nodes, at: &Cue) -> Injected {
    let syncs = draft.knowledge.logs().into_iter().map(|file| format!("fsync {file}"));
    let syncs = Vec::from_iter(syncs.filter(|kind| draft.knowledge.routine_events.contains(kind)));
    let nth = draft.rng.random_range(3..=8);
    let step = match syncs.is_empty() {
        true => crash_in(draft, Activity::Request, victims, at),
        false => crash_before(draft, syncs, nth, victims, at),
    };
    draft.limit_wait(&step, draft.knowledge.election_limit(draft.plan) + draft.knowledge.start_time());
    step
}

/// Crashes `nodes` between two of their first writes for a leader that they did not follow before. The first saves a vote or
/// an epoch, which is then sent, and the next ones save what the leader sends. `None` if the plan has no crash points, or the
/// store's log is not known.
pub(super) fn crash_in_a_new_term(
    draft: &mut Draft,
    nodes: &Nodes,
    at: &Cue,
    are_starting: bool,
) -> Option<Injected> {
    let mut writes = Vec::from_iter(draft.knowledge.logs().iter().map(|file| format!("write {file}")));
    (draft.allows(FaultKind::CrashPoint, nodes) && !writes.is_empty()).then_some(())?;
    writes.extend(draft.knowledge.task_events(&["write "]));
    let nth = draft.choose(Axis::Vote, [(2, 2.0), (3, 1.6), (4, 0.7)])?;
    // A start writes too, and no election comes that soon.
    let start = whole_milliseconds(draft.knowledge.plain_election_time() / 2);
    let step = crash_before(draft, writes, nth, nodes, &at.plus(start * u32::from(are_starting)));
    draft.limit_wait(&step, draft.knowledge.election_limit(draft.plan));
    Some(step)
}

/// Crashes `victims` as they reach this `count` of operations of these `kinds`.
fn crash_before(draft: &mut Draft, kinds: Vec<String>, count: u32, victims: &Nodes, from: &Cue) -> Injected {
    let mut fault = draft.fault(FaultKind::CrashPoint, victims);
    if let Fault::CrashPoint { at, nth, when, .. } = &mut fault {
        (*at, *nth, *when) = (kinds, count, EventSide::Before);
    }
    draft.inject_as(Activity::Request.name(), fault, from)
}

/// Crashes `victims` at any step of `activity`.
pub(super) fn crash_in(draft: &mut Draft, activity: Activity, victims: &Nodes, at: &Cue) -> Injected {
    let nth = draft.rng.random_range(1..=steps_of(activity));
    arm(draft, activity, victims, at, nth)
}

fn steps_of(activity: Activity) -> u32 {
    match activity {
        Activity::Checkpoint => 1,
        Activity::Request => 4,
        Activity::CatchUp => 5,
        Activity::Start => 9,
        Activity::Task | Activity::Rebuild | Activity::Action => LONGEST_TASK,
    }
}

/// Arms a trigger that names no event, and only excludes some. So it works before any event is known.
fn arm(draft: &mut Draft, activity: Activity, victims: &Nodes, at: &Cue, step: u32) -> Injected {
    let mut excluded = vec![format!("{LOG_LINES}*"), START.to_owned()];
    if !matches!(activity, Activity::Request | Activity::CatchUp | Activity::Start) {
        excluded.extend(draft.knowledge.routine_events.iter().cloned());
    }
    // A runtime keeps files in /tmp and the like, and a store that has a data directory seldom recovers from them.
    if draft.knowledge.written_files().any(|path| !path.starts_with('/')) && draft.chance(0.9) {
        excluded.push(OUTSIDE_DATA.to_owned());
    }
    let mut fault = draft.fault(FaultKind::CrashPoint, victims);
    if let Fault::CrashPoint { at, except, nth, when, .. } = &mut fault {
        (*at, *except, *nth) = (vec!["*".to_owned()], excluded, step);
        // Before one operation is also after the last, with more time to have told others of it. But what follows a rare
        // operation may be a routine one, which no trigger waits for.
        *when = if draft.chance(0.6) { EventSide::Before } else { EventSide::After };
    }
    draft.inject_as(activity.name(), fault, at)
}

/// Fails one write or sync that is not routine, if one comes before `deadline`. A restart then shows whether the store
/// went on as if that had been saved.
fn fail_a_task(draft: &mut Draft, activity: Activity, nodes: &Nodes, at: &Cue, deadline: &Cue) {
    let Some(fault) = error_in_a_task(draft, nodes) else { return };
    let error = draft.inject_as(activity.name(), fault, at);
    draft.wait_until(&error, deadline);
    if let Some(kind) = hardest_stop(draft, nodes) {
        let at = error.end.plus(draft.few_writes());
        let restart = draft.apply(kind, nodes, &at, Duration::ZERO);
        draft.set_deadline(&restart, deadline);
    }
}

fn error_in_a_task(draft: &mut Draft, nodes: &Nodes) -> Option<Fault<Nodes>> {
    let error = |kind: String| {
        let operation = if kind.starts_with("write ") { DiskOperation::Write } else { DiskOperation::Sync };
        Fault::DiskError { nodes: nodes.clone(), operation, count: Some(1), at: vec![kind] }
    };
    choose_error(draft, draft.knowledge.task_events(&["write ", "fsync"]), error)
}

/// Has the reads of one of the files that `victims` write fail as they start.
fn fail_reads(draft: &mut Draft, victims: &Nodes, at: &Cue) -> Injected {
    let files = draft.knowledge.kept_files().iter().map(|file| format!("read {file}")).collect();
    let error =
        |at| Fault::DiskError { nodes: victims.clone(), operation: DiskOperation::Read, count: None, at };
    let fault = choose_error(draft, files, |file| error(vec![file])).unwrap_or_else(|| error(Vec::new()));
    let step = draft.hold(fault, at, ERROR_LENGTH);
    draft.limit_wait(&step, draft.knowledge.start_limit());
    step
}

/// The `error` at one of these `patterns`.
fn choose_error(
    draft: &mut Draft,
    patterns: Vec<String>,
    error: impl Fn(String) -> Fault<Nodes>,
) -> Option<Fault<Nodes>> {
    let reactions = &draft.knowledge.reactions;
    let weighted = patterns.into_iter().map(|pattern| (pattern.clone(), reactions.interest(&error(pattern))));
    draft.choose(Axis::File, weighted).map(&error)
}
