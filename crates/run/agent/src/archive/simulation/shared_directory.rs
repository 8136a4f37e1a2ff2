//! Every machine archives to one directory, and has pruned its own files.

use std::fs;
use std::path::PathBuf;

use super::Simulation;
use super::fleet::write;
use crate::archive::{Archived, Depth, MANIFEST, SPARE};

async fn pruned() -> (Simulation, Archived, PathBuf) {
    let simulation = Simulation::new(1, false);
    simulation.world.sharing.lock().extend(simulation.world.machines.clone());
    let archived = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    assert!(!simulation.world.run_folder(simulation.machine(0)).exists());
    let copy = simulation.copy_on(simulation.machine(0), &archived);
    (simulation, archived, copy)
}

#[tokio::test(start_paused = true)]
async fn a_run_survives_one_damaged_file() {
    for name in ["record/frames", "result.json", "logs/m3.log", MANIFEST] {
        let (simulation, _, copy) = pruned().await;
        write(&copy.join(name), "damaged");
        assert_eq!(simulation.fetch_whole().await.0, [""; 0], "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_copy_and_its_spare_repair_each_other() {
    let (simulation, _, copy) = pruned().await;
    for file in [copy.join(SPARE).join("record/frames"), copy.join("record/frames")] {
        write(&file, "damaged");
        simulation.world.archive().replicate(Depth::Contents, &|_| true, None).await.unwrap();
        assert_eq!(fs::read_to_string(file).unwrap(), "frames");
    }
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_run_has_a_spare_of_only_what_is_left() {
    for name in ["result.json", MANIFEST] {
        let (simulation, archived, copy) = pruned().await;
        simulation.trim(simulation.machine(0), &archived);
        write(&copy.join(name), "damaged");
        assert_eq!(simulation.fetch_whole().await.0, [""; 0], "{name}");
        assert!(!copy.join(SPARE).join("record").exists() && !crate::archive::has_folders(&copy));
    }
}

#[tokio::test(start_paused = true)]
async fn copies_in_two_directories_have_no_spare() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    simulation.tend_all().await;
    assert!(
        archived.keepers.iter().all(|keeper| !simulation.copy_on(keeper, &archived).join(SPARE).exists())
    );
}
