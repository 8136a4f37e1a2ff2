//! An earlier build could archive a result whose record was never collected. A fetch must tell so without the record.

use std::fs;

use coordination::Revision;

use super::Simulation;
use super::fleet::write;
use crate::archive::{Archived, Coverage};

const UNSEALED: [&str; 3] = ["result.json", "evidence/terms.json", "record/recorder-0/frames"];

impl Simulation {
    async fn archive_files(&self, names: &[&str], coverage: Coverage) -> Archived {
        let folder = self.world.scratch();
        names.iter().for_each(|name| write(&folder.path().join(name), "archived"));
        self.world.archive().save(folder.path(), &[], coverage, None, Revision::ABSENT).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn an_attempt_shows_that_its_record_has_no_manifest_however_little_is_fetched() {
    for (names, is_unsealed) in [
        (&UNSEALED[..], true),
        (&["result.json", "evidence/terms.json"], true),
        (&["result.json", "evidence/terms.json", "superseded/m1/record/manifest.json"], true),
        (&["result.json", "evidence/terms.json", "record/manifest.json"], false),
        (&["result.json", "evidence/terms.json", "record/manifest.spare.json"], false),
        // These were trimmed, and then archived again with a returning machine's files.
        (&["result.json", "logs/m1.log"], false),
        (&["result.json", "record/recorder-0/frames", "superseded/m1/evidence/terms.json"], false),
    ] {
        for case in ["whole", "left out", "trimmed", "trimmed, with no entry"] {
            let simulation = Simulation::new(1, false);
            let archived = simulation.archive_files(names, Coverage::default()).await;
            if case.starts_with("trimmed") {
                archived.keepers.iter().for_each(|keeper| simulation.trim(keeper, &archived));
            }
            if case.ends_with("no entry") {
                simulation.lose_etcd().await;
            }
            let left_out: &[_] = if case == "left out" { &["record", "evidence"] } else { &[] };
            let folder = simulation.world.scratch();
            let retrieval = simulation.world.archive().retrieve(None, folder.path(), left_out).await.unwrap();
            assert_eq!(retrieval.is_unsealed, is_unsealed, "{names:?}, {case}");
        }
    }
}

/// The attempt has a fetch's verdict, which was reached while the leader's machine was away.
#[tokio::test(start_paused = true)]
async fn a_final_result_is_not_judged_by_the_attempt_that_it_replaces() {
    let simulation = Simulation::new(1, false);
    let (leader, archive) = (simulation.machine(4), simulation.world.archive());
    for name in ["result.json", "evidence/terms.json", "record/manifest.json"] {
        write(&simulation.world.run_folder(leader).join(name), "final");
    }
    let archived = simulation.archive_files(&UNSEALED, Coverage::AllBut(vec![leader.clone()])).await;
    let archived = Archived { result_machine: Some(leader.clone()), ..archived };
    archive.store.put(&Archived::ALL.key(&archive.run), &archived).await.unwrap();
    let folder = simulation.world.scratch();
    let retrieval = archive.retrieve(None, folder.path(), &["record", "evidence"]).await.unwrap();
    assert_eq!(fs::read_to_string(folder.path().join("result.json")).unwrap(), "final");
    assert!(!retrieval.is_unsealed);
}
