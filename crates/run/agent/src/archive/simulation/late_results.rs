//! A controller's machine returns with its result after etcd has lost the run, and after the run was archived.

use std::fs;
use std::path::Path;

use super::Simulation;
use super::fleet::write;

fn write_result(folder: &Path, author: &str, problems: &[results::Problem]) {
    write(&folder.join("facts.json"), serde_json::json!({"problems": problems}).to_string());
    for name in ["result.json", "evidence/share.bin", &format!("evidence/{author}.bin")] {
        write(&folder.join(name), author);
    }
}

/// Does as `fleet fetch --archive` for a run that etcd has lost, and then lets the machines prune.
async fn archive_without(simulation: &Simulation, away: &[usize]) {
    simulation.set_down(&Vec::from_iter(away.iter().map(|number| simulation.machine(*number))));
    let (archive, to) = (simulation.world.archive(), simulation.world.scratch());
    let retrieval = archive.retrieve(None, to.path(), &[]).await.unwrap();
    if !to.path().join("result.json").exists() {
        write_result(to.path(), "fetch", &[results::Problem::NoResult]);
    }
    archive.save_retrieved(&retrieval, to.path()).await.unwrap();
    simulation.tend_all().await;
}

/// A run whose `controllers` have each written a result, and archived nothing.
fn with_results_on(controllers: &[usize], has_bucket: bool) -> Simulation {
    let simulation = Simulation::new(1, has_bucket);
    for machine in controllers.iter().map(|number| simulation.machine(*number)) {
        write_result(&simulation.world.run_folder(machine), machine.as_str(), &[]);
    }
    simulation
}

fn read(folder: &tempfile::TempDir, name: &str) -> String {
    fs::read_to_string(folder.path().join(name)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_controllers_result_replaces_the_verdict_that_a_fetch_reached_without_it() {
    for has_bucket in [false, true] {
        let simulation = with_results_on(&[4], has_bucket);
        archive_without(&simulation, &[4]).await;
        archive_without(&simulation, &[]).await;
        assert!(!simulation.world.run_folder(simulation.machine(4)).exists());
        let (_, folder) = simulation.peek().await;
        assert_eq!(read(&folder, "result.json"), "m4");
        assert_eq!(read(&folder, "facts.json"), r#"{"problems":[]}"#);
        assert!(!folder.path().join("evidence/fetch.bin").exists());
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_result_does_not_replace_another_controllers() {
    let simulation = with_results_on(&[3, 4], false);
    archive_without(&simulation, &[4]).await;
    archive_without(&simulation, &[]).await;
    let (_, folder) = simulation.peek().await;
    assert_eq!([read(&folder, "result.json"), read(&folder, "superseded/m4/result.json")], ["m3", "m4"]);
}

#[tokio::test(start_paused = true)]
async fn a_late_result_is_not_final_if_the_archive_has_others_that_may_be() {
    let simulation = with_results_on(&[2, 3, 4], false);
    archive_without(&simulation, &[4]).await;
    archive_without(&simulation, &[]).await;
    let (_, folder) = simulation.peek().await;
    assert_eq!([read(&folder, "result.json"), read(&folder, "superseded/m4/result.json")], ["fetch", "m4"]);
}
