//! Estimates the room that a run needs on a machine, before the run is admitted.
//!
//! The figures are a little above what `bench/flat-night` measured, with the final reads included.

use history::{GroupModel, Model};
use plan::Plan;

use crate::Mode;

/// What a frame adds to its entries.
const FRAME_HEADER_BYTES: u64 = 12;
/// A value in a list that the record has not shown lately.
const LIST_VALUE_BYTES: u64 = 5;

/// Bytes, for one operation or for all of them.
struct Sizes {
    /// In each copy.
    record: u64,
    evidence: u64,
    /// In the checkers' temporary files, which are gone before the record is collected.
    temporary: u64,
}

/// The bytes that a machine needs, estimated from the plan's model and rate.
pub(crate) fn disk_needed(plan: &Plan, mode: Mode, hosts_nodes: bool) -> u64 {
    let (Sizes { record, evidence, temporary }, counts) = (of_run(plan), plan.role_counts());
    let (copies, checkers) = (u64::from(plan.tester.copies), u64::from(counts.checkers.max(1)));
    let sum = |parts: &[u64]| parts.iter().copied().fold(0, u64::saturating_add);
    match mode {
        Mode::Local => sum(&[record.saturating_mul(copies), evidence, temporary]),
        Mode::Fleet if hosts_nodes => 0,
        Mode::Fleet => {
            // Any of the tester's machines may host the leading controller, which collects a whole copy and all the evidence.
            let at_the_end = sum(&[record, evidence]);
            let shares_machines = counts.machines < counts.drivers + counts.recorders + counts.checkers;
            let recorder = record.saturating_mul(copies) / u64::from(counts.recorders).max(copies);
            let checker = sum(&[evidence, temporary]) / checkers;
            at_the_end.max(sum(&[checker, if shares_machines { recorder } else { 0 }]))
        }
    }
}

fn of_run(plan: &Plan) -> Sizes {
    let Plan { workload, tester, .. } = plan;
    let Sizes { record, evidence, temporary } = of_operation(plan);
    let payload =
        if tester.keep_payloads { workload.value_sizes().most.min(plan::ValueSize::LARGE) / 2 } else { 0 };
    let operations = u64::from(workload.rate).saturating_mul(workload.duration.as_secs());
    let commits = workload.duration.div_duration_f64(plan.commit_interval()) as u64;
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

    #[test]
    fn a_night_of_logs_fits_small_machines_only_if_its_temporary_files_are_spread() {
        let fits = |tester| disk_needed(&night("log", tester), Mode::Fleet, false) < 30 << 30;
        assert_eq!(
            ["checkers = 2", "checkers = 1", "checkers = 2, machines = 5"].map(fits),
            [true, false, false]
        );
    }
}
