//! A simulated run has files with whatever names its user gave them.

use std::fs;

use super::Simulation;
use super::fleet::write;
use crate::RelativePath;
use crate::archive::{Archived, MANIFEST};

/// A run with this shipped file, which every machine has pruned.
async fn pruned_with(name: &str) -> (Simulation, Archived, RelativePath) {
    let simulation = Simulation::new(1, false);
    let path: RelativePath = format!("simulation/files/{name}").parse().unwrap();
    let folder = simulation.world.run_folder(simulation.machine(0));
    write(&path.under(&folder), "shipped");
    write(&folder.join("logs/.partial1"), "in transit");
    let archived = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    assert!(!folder.exists());
    (simulation, archived, path)
}

async fn assert_is_fetched(simulation: &Simulation, path: &RelativePath) {
    let (retrieval, folder) = simulation.peek().await;
    assert_eq!(retrieval.missing, [""; 0]);
    assert_eq!(fs::read_to_string(path.under(folder.path())).unwrap(), "shipped");
    assert!(!folder.path().join("logs/.partial1").exists());
}

#[tokio::test(start_paused = true)]
async fn a_shipped_file_of_any_name_is_archived_and_is_in_a_manifest_that_is_made_again() {
    for name in [".env", "app/.libs/libz.so", "app/.manifest.json", "TRIMMED.txt", "confé"] {
        let (simulation, archived, path) = pruned_with(name).await;
        assert_is_fetched(&simulation, &path).await;
        for keeper in &archived.keepers {
            fs::remove_file(simulation.copy_on(keeper, &archived).join(MANIFEST)).unwrap();
        }
        simulation.tend_all().await;
        assert!(simulation.copy_on(&archived.keepers[0], &archived).join(MANIFEST).exists(), "{name}");
        assert_is_fetched(&simulation, &path).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_with_an_escaped_name_survives_its_loss_on_each_keeper_in_turn() {
    let (simulation, archived, path) = pruned_with("a[1]/confé~").await;
    for keeper in &archived.keepers {
        fs::remove_file(path.in_archive(&simulation.copy_on(keeper, &archived))).unwrap();
        simulation.tend_all().await;
    }
    assert_is_fetched(&simulation, &path).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_an_earlier_build_restored_under_its_plain_name_is_recovered() {
    let (simulation, archived, path) = pruned_with("a[1]/confé~").await;
    for copy in archived.keepers.iter().map(|keeper| simulation.copy_on(keeper, &archived)) {
        fs::remove_file(path.in_archive(&copy)).unwrap();
        write(&path.under(&copy), "shipped");
    }
    simulation.tend_all().await;
    assert_is_fetched(&simulation, &path).await;
}
