//! etcd has lost a run's entry, and a fetch takes the result from the leader's machine, m3, which may have damaged it.

use std::fs;
use std::path::PathBuf;

use super::Simulation;
use super::lost_entry::read;
use crate::archive::{RESULT_MACHINE, SUPERSEDED, own_hashes};

const HASHED: [&str; 4] =
    ["result.json", "evidence/share.bin", "record/manifest.json", "record/collected/frames"];

impl Simulation {
    async fn without_entry_or_keepers() -> Simulation {
        let (simulation, archived) = Simulation::archived_by_m3(false).await;
        simulation.lose_etcd().await;
        simulation.set_down(&Vec::from_iter(&archived.keepers));
        simulation
    }

    fn leaders_folder(&self) -> PathBuf {
        self.world.run_folder(self.machine(3))
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_named_by_each_fetch_and_is_not_archived() {
    for name in HASHED.into_iter().chain([own_hashes::path().as_str()]) {
        let simulation = Simulation::without_entry_or_keepers().await;
        simulation.write_on(3, name, "damaged");
        let (archive, folder) = (simulation.world.archive(), simulation.world.scratch());
        for _ in 0..2 {
            let retrieval = archive.retrieve(None, folder.path(), &[]).await.unwrap();
            assert!(retrieval.missing.concat().contains(name), "{name}: {retrieval:?}");
            assert!(archive.save_retrieved(&retrieval, folder.path()).await.is_err());
        }
        simulation.set_down(&[]);
        let (missing, folder) = simulation.fetch_whole().await;
        assert!(missing.is_empty() && read(&folder, name) != "damaged", "{name}: {missing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_named_although_the_leader_never_began_to_archive() {
    for damaged in &HASHED[1..] {
        let simulation = Simulation::new(1, false);
        HASHED[1..].iter().for_each(|name| simulation.write_on(3, name, "m3"));
        own_hashes::hash_record_and_evidence(&simulation.leaders_folder()).unwrap();
        simulation.write_on(3, "result.json", "m3");
        let leader = Some(simulation.machine(3).clone());
        simulation.world.archive().run_store.put(&RESULT_MACHINE, &leader).await.unwrap();
        assert_eq!(simulation.fetch_whole().await.0.concat(), "");
        simulation.write_on(3, damaged, "damaged");
        assert!(simulation.fetch_whole().await.0.concat().contains(damaged), "{damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_file_is_named() {
    let simulation = Simulation::without_entry_or_keepers().await;
    fs::remove_file(simulation.leaders_folder().join("record/collected/frames")).unwrap();
    assert!(simulation.fetch_whole().await.0.concat().contains("record/collected/frames"));
}

#[tokio::test(start_paused = true)]
async fn intact_files_are_whole_although_logs_and_recorders_files_have_changed() {
    for left_out in [&[][..], &["record", "evidence"]] {
        let simulation = Simulation::without_entry_or_keepers().await;
        simulation.write_on(3, "logs/m3.log", "m3, and more");
        fs::remove_dir_all(simulation.leaders_folder().join("record/recorder-0")).unwrap();
        simulation.write_on(4, "record/collected/frames", "another machine's, and longer");
        let folder = simulation.world.scratch();
        let retrieval = simulation.world.archive().retrieve(None, folder.path(), left_out).await.unwrap();
        assert!(retrieval.missing.is_empty(), "{retrieval:?}");
        assert_eq!(read(&folder, "result.json"), "m3");
        assert!(!own_hashes::path().under(folder.path()).exists());
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_files_of_the_machine_that_etcd_names_are_taken_from_an_attempt() {
    for has_bucket in [false, true] {
        let (simulation, _) = Simulation::archived_by_m3(has_bucket).await;
        simulation.lose_etcd().await;
        let leader = Some(simulation.machine(3).clone());
        simulation.world.archive().run_store.put(&RESULT_MACHINE, &leader).await.unwrap();
        HASHED.iter().for_each(|name| simulation.write_on(3, name, "damaged"));
        let (missing, folder) = simulation.fetch_whole().await;
        assert!(missing.is_empty(), "{missing:?}");
        assert_eq!(HASHED.map(|name| read(&folder, name)), ["m3", "m3", "final", "frames"]);
        assert!(!folder.path().join(SUPERSEDED).exists());
    }
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_copy_is_not_completed_with_a_damaged_file() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    archived.keepers.iter().for_each(|keeper| simulation.trim(keeper, &archived));
    simulation.lose_etcd().await;
    simulation.write_on(3, "evidence/share.bin", "damaged");
    assert!(simulation.fetch_whole().await.0.concat().contains("evidence/share.bin"));
}

#[tokio::test(start_paused = true)]
async fn the_hashes_of_a_withdrawn_result_do_not_judge_the_next() {
    let simulation = Simulation::without_entry_or_keepers().await;
    verdict::RunDir::at(simulation.leaders_folder()).withdraw_result().unwrap();
    for name in ["result.json", "evidence/share.bin"] {
        simulation.write_on(3, name, "next");
    }
    let (missing, folder) = simulation.fetch_whole().await;
    assert!(missing.is_empty() && read(&folder, "result.json") == "next", "{missing:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_hash_does_not_condemn_an_archived_file() {
    let (simulation, _) = Simulation::archived_by_m3(false).await;
    simulation.lose_etcd().await;
    let file = own_hashes::path().under(&simulation.leaders_folder());
    let [right, wrong] =
        ["m3", "M3"].map(|text| serde_json::to_string(&blake3::hash(text.as_bytes())).unwrap());
    let json = fs::read_to_string(&file).unwrap();
    assert!(json.contains(&right));
    fs::write(&file, json.replace(&right, &wrong)).unwrap();
    let (missing, folder) = simulation.fetch_whole().await;
    assert!(missing.is_empty() && read(&folder, "result.json") == "m3", "{missing:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_log_is_named() {
    for damage in ["M3", "m", "M3, and more"] {
        let simulation = Simulation::without_entry_or_keepers().await;
        simulation.write_on(3, "logs/m3.log", damage);
        assert!(simulation.fetch_whole().await.0.concat().contains("logs/m3.log"), "{damage}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_of_a_log_is_replaced_by_the_original_although_that_has_grown() {
    let simulation = Simulation::without_entry_or_keepers().await;
    simulation.write_on(3, "logs/m4.log", "damaged, and the longest");
    simulation.write_on(4, "logs/m4.log", "m4, and more");
    let (missing, folder) = simulation.fetch_whole().await;
    assert_eq!((missing.concat(), read(&folder, "logs/m4.log")), (String::new(), "m4, and more".into()));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_of_a_recorder_is_named() {
    let simulation = Simulation::without_entry_or_keepers().await;
    simulation.write_on(3, "record/recorder-0/frames", "damaged");
    assert!(simulation.fetch_whole().await.0.concat().contains("record/recorder-0/frames"));
}

#[tokio::test(start_paused = true)]
async fn the_hashes_of_an_earlier_build_are_read() {
    let simulation = Simulation::without_entry_or_keepers().await;
    let files = serde_json::json!({"result.json": blake3::hash(b"m3")});
    let stored = serde_json::json!([blake3::hash(files.to_string().as_bytes()), files]);
    simulation.write_on(3, own_hashes::path().as_str(), &stored.to_string());
    assert_eq!(simulation.fetch_whole().await.0.concat(), "");
    simulation.write_on(3, "result.json", "damaged");
    assert!(simulation.fetch_whole().await.0.concat().contains("result.json"));
}
