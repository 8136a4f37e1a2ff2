//! What becomes of a run's folder after the run.

use e2e::{HostDisk, Setup, check, shell, verify};
use verdict::Verdict;

#[test]
fn as_root_the_evidence_survives_a_power_loss_just_after_the_run() {
    let (setup, disk) = (Setup::new(""), HostDisk::new(512));
    disk.mount_on(&setup.path("run"));
    let outcome = setup.finish();
    disk.copy_what_is_durable(&outcome.beside("durable"));
    outcome.assert_pass();
    assert_eq!(verify(&outcome.beside("durable")), 0);
}

#[test]
fn the_record_of_another_run_is_a_gap() {
    let [own, other] = [(); 2].map(|()| Setup::new("workload.duration = '2s'").finish());
    own.assert_pass();
    shell(&format!("cp -r {:?} {:?}", other.folder().join("record"), own.folder()));

    let again = check(&own.folder());
    assert_eq!((again.verdict(), again.operations()), (Verdict::Incomplete, 0));
    assert_eq!(check(&own.export("jsonl").unwrap()).verdict(), Verdict::Incomplete);
    assert!(!own.verify());
}
