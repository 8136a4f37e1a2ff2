//! Estimates the room that a run needs on a machine, before the run is admitted.
//!
//! The figures are a little above what `bench/flat-night` measured, with the final reads included.

use coordination::{MachineName, RoleKind};
use history::{GroupModel, Model};
use plan::Plan;

use crate::Mode;
use crate::placement::Placement;

/// What a frame adds to its entries.
const FRAME_HEADER_BYTES: u64 = 12;
/// A value in a list that the record has not shown lately.
const LIST_VALUE_BYTES: u64 = 5;

/// A run is admitted with room to extend its load by one part in so many. To count all of `max_extension` would ask of a run of
/// one minute the room for 31. A longer extension goes on for as long as there is [room](crate::disk_room).
const EXTENSION_SHARE: u32 = 10;

/// Bytes, for one operation or for all of them.
struct Sizes {
    /// In each copy.
    record: u64,
    evidence: u64,
    /// In the temporary files of whoever checks the record.
    temporary: u64,
}

/// The bytes that a machine needs, estimated from the plan's model and rate.
pub(crate) fn disk_needed(plan: &Plan, mode: Mode, hosts_nodes: bool) -> u64 {
    let Sizes { record, evidence, temporary } = of_run(plan);
    match mode {
        Mode::Local => sum([record.saturating_mul(plan.tester.copies.into()), evidence, temporary]),
        Mode::Fleet if hosts_nodes => 0,
        // A machine's roles are decided only once the run has it, and a successor may go to any.
        Mode::Fleet => {
            let name = |number| format!("m{number}").parse().expect("a plain name");
            let machines = Vec::from_iter((0..plan.role_counts().machines).map(name));
            let roles = Placement::new(plan, &machines).unwrap_or_default().instances;
            let on_machine = |machine: &MachineName| {
                sum(roles.iter().filter(|it| it.machine == *machine).map(|it| of_role(plan, it.slot.kind)))
            };
            machines.iter().map(on_machine).max().unwrap_or_default()
        }
    }
}

/// The bytes that one role of a fleet's run writes.
fn of_role(plan: &Plan, kind: RoleKind) -> u64 {
    let (Sizes { record, evidence, temporary }, counts) = (of_run(plan), plan.role_counts());
    let copies = u64::from(plan.tester.copies);
    match kind {
        RoleKind::Recorder => record.saturating_mul(copies) / u64::from(counts.recorders).max(copies),
        RoleKind::Checker => sum([evidence, temporary]) / u64::from(counts.checkers.max(1)),
        // That check makes evidence of its own.
        RoleKind::Controller if may_pass_only_if_checked_alone(plan) => {
            sum([record, evidence, evidence, temporary])
        }
        RoleKind::Controller => sum([record, evidence]),
        RoleKind::Driver | RoleKind::Nemesis | RoleKind::Clock => 0,
    }
}

/// Whether a correct store's run may need the controller to check the whole record by itself: for the times of its restores or
/// its clock jumps, or for messages that were delivered again. That check also follows a gap, but such a run can't pass, and
/// its confirmed violations stand even if the check finds no room.
fn may_pass_only_if_checked_alone(plan: &Plan) -> bool {
    match plan.checked_model() {
        Model::FifoQueue => true,
        Model::Group(GroupModel::Eventual(settings)) => settings.restores_unknown,
        Model::Group(GroupModel::Log(log)) => {
            log.jumps_span_retention || log.retention_without_jumps.is_some()
        }
        _ => false,
    }
}

fn sum(parts: impl IntoIterator<Item = u64>) -> u64 {
    parts.into_iter().fold(0, u64::saturating_add)
}

fn of_run(plan: &Plan) -> Sizes {
    let Plan { workload, tester, .. } = plan;
    let Sizes { record, evidence, temporary } = of_operation(plan);
    let payload =
        if tester.keep_payloads { workload.value_sizes().most.min(plan::ValueSize::LARGE) / 2 } else { 0 };
    let duration =
        workload.duration.saturating_add(tester.max_extension.min(workload.duration / EXTENSION_SHARE));
    let operations = u64::from(workload.mean_rate()).saturating_mul(duration.as_secs());
    let commits = duration.div_duration_f64(plan.commit_interval()) as u64;
    let frames = commits.saturating_mul(plan.role_counts().drivers.into()).min(operations.saturating_mul(2));
    Sizes {
        record: operations
            .saturating_mul(record + payload)
            .saturating_add(frames.saturating_mul(FRAME_HEADER_BYTES)),
        evidence: operations.saturating_mul(if tester.keep_certificates { evidence } else { 0 }),
        temporary: operations.saturating_mul(temporary),
    }
}

fn of_operation(Plan { workload, .. }: &Plan) -> Sizes {
    let (record, evidence, temporary) = match workload.model {
        Model::Register => (19, 5, 2),
        Model::Append => {
            // A read shows half a list on average, and a final read the whole of it.
            let (mix, length) = (workload.mix(), u64::from(workload.list_length));
            let reads =
                length / 2 * u64::from(mix.read) / (u64::from(mix.read) + u64::from(mix.append)).max(1);
            (18 + (reads + 1) * LIST_VALUE_BYTES, 5, 8)
        }
        Model::FifoQueue | Model::AtLeastOnceQueue => (17, 6, 6),
        Model::Group(GroupModel::Log(log)) => {
            (14 + 2 * u64::from(log.batch), 1, 20 + 5 * u64::from(log.batch))
        }
        Model::Group(GroupModel::Scan(_)) => (25, 64, 25),
        Model::Group(GroupModel::Transaction(_)) => (31, 7, 36),
        Model::Group(GroupModel::Set(_) | GroupModel::Watch(_)) => (28, 7, 32),
        Model::Group(_) => (24, 7, 25),
    };
    Sizes { record, evidence, temporary }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NIGHT: u64 = 40_000 * 6 * 3600;

    fn night(model: &str, tester: &str) -> Plan {
        let text = format!(
            "store = {{ nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }}
             workload = {{ model = '{model}', workers = 2000, rate = 40000, duration = '6h' }}
             tester = {{ {tester} }}"
        );
        Plan::parse(&text, "p.toml".as_ref(), &Default::default()).unwrap()
    }

    /// The bytes of an operation in one copy of the record, in the evidence and in temporary files.
    #[test]
    fn no_model_is_admitted_on_less_than_it_was_measured_to_need() {
        for (model, record, evidence, temporary) in [
            ("register", 17, 5, 2),
            ("append", 39, 5, 8),
            ("log", 27, 0, 55),
            ("transaction", 29, 6, 31),
            ("set", 25, 7, 23),
            ("watch", 26, 7, 28),
            ("scan", 23, 58, 22),
            ("bank", 22, 6, 21),
        ] {
            let (plan, measured) = (night(model, ""), 2 * record + evidence + temporary);
            let each = disk_needed(&plan, Mode::Local, true) / NIGHT;
            assert!((measured..2 * measured).contains(&each), "{model}: {each}");
            assert!(disk_needed(&plan, Mode::Fleet, false) / NIGHT >= record + evidence, "{model}");
        }
    }

    fn plan(workload: &str, tester: &str) -> Plan {
        let text = format!(
            "store = {{ nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }}
             workload = {{ duration = '100m', {workload} }}
             tester = {{ {tester} }}"
        );
        Plan::parse(&text, "p.toml".as_ref(), &Default::default()).unwrap()
    }

    #[test]
    fn bursts_and_a_likely_extension_take_room() {
        let evidence = |workload, tester| of_run(&plan(workload, tester)).evidence;
        let steady = evidence("rate = 10100", "max_extension = '0s'");
        assert_eq!(
            evidence("rate = 200, shape = { burst_rate = 20000, burst_share = 0.5 }", "max_extension = '0s'"),
            steady
        );
        assert_eq!(evidence("rate = 10100", "max_extension = '5m'"), steady / 20 * 21);
        assert_eq!(evidence("rate = 10100", "max_extension = '5h'"), steady / 10 * 11);
    }

    #[test]
    fn a_machine_needs_room_for_all_its_roles_at_once() {
        let needs = |workload, tester| {
            let plan = plan(workload, tester);
            (disk_needed(&plan, Mode::Fleet, false), of_run(&plan))
        };
        let (apart, Sizes { record, evidence, .. }) = needs("rate = 10000", "");
        assert_eq!(apart, record + evidence);
        let (beside_a_recorder, _) = needs("rate = 10000", "machines = 5, drivers = 2, recorders = 3");
        assert!(beside_a_recorder >= apart + record * 2 / 3);
        let (alone, Sizes { record, evidence, temporary }) = needs("rate = 10000, model = 'fifo-queue'", "");
        assert!(alone >= record + evidence + temporary);
    }

    #[test]
    fn a_night_of_logs_fits_small_machines_only_if_its_temporary_files_are_spread() {
        let fits = |tester| disk_needed(&night("log", tester), Mode::Fleet, false) < 30 << 30;
        assert_eq!(
            ["checkers = 2", "checkers = 1", "checkers = 2, machines = 5"].map(fits),
            [true, false, false]
        );
    }
}
