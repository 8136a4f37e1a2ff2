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

/// How many disk errors a chain has before its crashes.
const ERRORS_A_TASK: usize = 2;
/// About how many file operations it takes to replace a few files safely.
const LONGEST_TASK: u32 = 14;
/// A task begins again after each crash, so one catch-up can be crashed at this many of its steps.
const CRASHES_A_TASK: usize = 4;
/// Matches the file operations outside the data directory, whose paths alone are absolute.
const OUTSIDE_DATA: &str = "* /*";

/// What a node is doing when an event of its own is to time a fault. The step is named after it.
#[derive(Clone, Copy, PartialEq)]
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
    fn name(self) -> &'static str {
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
        (Start::Undisturbed, 9.0),
        (Start::Crashed, draft.weight(FaultKind::CrashPoint, victims, 1.0)),
        (
            Start::ReadError,
            draft.weight(FaultKind::DiskError, victims, draft.knowledge.reactions.interest_in_reads()),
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

/// Fails the start that follows `stop` at the reading of some files, and then crashes it at some of its steps.
pub(super) fn sweep_start(draft: &mut Draft, victims: &Nodes, stop: &Injected, deadline: &Cue) {
    let mut now = stop.start.clone();
    for _ in 0..ERRORS_A_TASK {
        let Some(kind) = hardest_stop(draft, victims).filter(|_| draft.allows(FaultKind::DiskError, victims))
        else {
            break;
        };
        let error = fail_reads(draft, victims, &now);
        let stop = stop_after(draft, &error, kind, victims);
        [&error, &stop].into_iter().for_each(|step| draft.set_deadline(step, deadline));
        now = stop.start;
    }
    if draft.allows(FaultKind::CrashPoint, victims) {
        crash_repeatedly(draft, Activity::Start, victims, &now, deadline);
    }
}

/// Stops `nodes` as they begin their next checkpoint, has it fail in some ways, and then crashes it at some of its steps.
/// All the nodes meet each fault, since a store that can repair a replica hides what happens to only one.
pub(super) fn sweep_checkpoint(draft: &mut Draft, nodes: &Nodes, at: &Cue) -> Option<()> {
    if !draft.allows(FaultKind::CrashPoint, nodes) || draft.knowledge.checkpoint_events().is_empty() {
        return None;
    }
    let first = arm(draft, Activity::Checkpoint, nodes, at, 1);
    draft.limit_wait(&first, draft.checkpoint_limit());
    let all_stopped = first.start.plus(draft.few_writes() * 2);
    draft.heal(&first, &all_stopped);

    let mut failures = Vec::new();
    for _ in 0..ERRORS_A_TASK {
        failures.extend(
            draft.allows(FaultKind::DiskError, nodes).then(|| error_in_a_task(draft, nodes)).flatten(),
        );
    }
    if draft.allows(FaultKind::DiskFull, nodes) && draft.chance(0.5) {
        // Room for a start, and for the beginning of a large file.
        let free = ByteSize::kib(4 * draft.rng.random_range(2..=4));
        failures.push(Fault::DiskFull { nodes: nodes.clone(), free });
    }
    let mut now = all_stopped;
    for failure in failures {
        let Some(kind) = hardest_stop(draft, nodes) else { break };
        let failure = draft.inject(failure, &now);
        now = stop_after(draft, &failure, kind, nodes).start;
    }
    let ready = draft.ready(&now);
    crash_repeatedly(draft, Activity::Task, nodes, &now, &ready);
    Some(())
}

/// Lets the disk `failure` last until `nodes` are stopped. They stay down for long enough to arm the next fault.
fn stop_after(draft: &mut Draft, failure: &Injected, kind: FaultKind, nodes: &Nodes) -> Injected {
    draft.limit_wait(failure, draft.knowledge.start_limit());
    let finished = failure.start.plus(draft.few_writes());
    let stop = draft.apply(kind, nodes, &finished, plan::Step::SHORTEST * 2);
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
        (true, _) => (Axis::Rebuild, 3.0, 1.2),
        (false, false) => (Axis::CatchUp, 2.5, 1.5),
        (false, true) => (Axis::UrgentCatchUp, 0.2, 0.1),
    };
    let stop = hardest_stop(draft, nodes);
    let in_a_rebuild = |kind, weight| if is_rebuild { draft.weight(kind, nodes, weight) } else { 0.0 };
    let values = [
        (CatchUp::Undisturbed, 4.0),
        (CatchUp::Crashed, draft.weight(FaultKind::CrashPoint, nodes, crashed)),
        (CatchUp::DiskError, in_a_rebuild(FaultKind::DiskError, 0.8)),
        (CatchUp::ConnectionsReset, in_a_rebuild(FaultKind::ConnectionReset, 0.8)),
        (CatchUp::CrashedOnceDone, if stop.is_some() { crashed_once_done } else { 0.0 }),
    ];
    match draft.choose(axis, values)? {
        CatchUp::Undisturbed => {}
        // A log is mostly cut back and refilled by routine operations.
        CatchUp::Crashed if !is_rebuild && draft.chance(0.7) => {
            let step = crash_in(draft, Activity::Request, nodes, back);
            draft.wait_until(&step, caught_up);
        }
        CatchUp::Crashed => crash_repeatedly(draft, activity, nodes, back, caught_up),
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

/// May disturb a checkpoint or the like, if `nodes` begin one between `at` and `deadline`.
pub(super) fn disturb_tasks(draft: &mut Draft, nodes: &Nodes, at: &Cue, deadline: &Cue) {
    let values = [
        (Task::Undisturbed, 1.0),
        (Task::Crashed, draft.weight(FaultKind::CrashPoint, nodes, 2.0)),
        (Task::DiskError, draft.weight(FaultKind::DiskError, nodes, 4.0)),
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

/// Crashes `nodes` at ever later steps of what they do between `at` and `deadline`.
pub(super) fn crash_repeatedly(
    draft: &mut Draft,
    activity: Activity,
    nodes: &Nodes,
    at: &Cue,
    deadline: &Cue,
) {
    let count = if activity == Activity::CatchUp { 1 } else { CRASHES_A_TASK };
    let mut steps = (1..=steps_of(activity)).choose_multiple(&mut draft.rng, count);
    steps.sort();
    let (mut now, mut deadline) = (at.clone(), deadline.clone());
    for (place, nth) in steps.into_iter().enumerate() {
        // Some leaders send a snapshot again at once, and some only after a second.
        if place == 1 && activity == Activity::Rebuild {
            deadline = draft.sooner(
                &deadline,
                &now,
                whole_milliseconds(draft.knowledge.plain_election_time() * 3 / 2),
            );
        }
        let step = arm(draft, activity, nodes, &now, nth);
        draft.wait_until(&step, &deadline);
        if activity == Activity::Start {
            draft.limit_wait(&step, draft.knowledge.start_limit());
        }
        now = step.end;
    }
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
    // A file is often renamed between its writing and its reading.
    let pattern = |file: &str| format!("read {}*", file.split(['.', '#']).next().unwrap_or(file));
    let files = draft.knowledge.written_files().map(pattern).collect();
    let error =
        |at| Fault::DiskError { nodes: victims.clone(), operation: DiskOperation::Read, count: None, at };
    let fault = choose_error(draft, files, |file| error(vec![file])).unwrap_or_else(|| error(Vec::new()));
    draft.hold(fault, at, Duration::from_millis(50))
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
