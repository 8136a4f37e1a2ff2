//! Which files and disks a saved plan takes.

use std::fs;
use std::path::Path;

use plan::{Overrides, Plan, PlanError};
use tempfile::tempdir;

const STORE: &str = "[store]\nnodes = 1\nport = 1\ncommand = ['sh']\nadapter.kind = 'etcd'";

fn load(folder: &Path, text: &str) -> Result<Plan, PlanError> {
    Plan::load_text(text, &folder.join("plan.toml"), &Overrides::default())
}

/// As a run saves it.
fn saved(mut plan: Plan) -> String {
    plan.store.digests = plan.store.shipped().into_keys().map(|name| (name, "hash".into())).collect();
    plan.to_toml().unwrap()
}

fn save_disks(folder: &Path, next_key: u64) {
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("n1.tar.zst"), "").unwrap();
    let keys = format!(r#"{{"next_key": {next_key}, "values": {{"0": ["5f3c"]}}}}"#);
    fs::write(folder.join("keys.json"), keys).unwrap();
}

#[test]
fn a_saved_plan_takes_an_installed_program_only_if_its_run_did() {
    let [checkout, elsewhere] = [(); 2].map(|()| tempdir().unwrap());
    let shipping = |path: &str| saved(load(checkout.path(), &format!("{STORE}\nship = ['{path}']")).unwrap());
    assert!(load(elsewhere.path(), &shipping("sh")).is_ok());

    let own = checkout.path().join("sh");
    fs::write(&own, "").unwrap();
    for text in ["sh", "./sh", own.to_str().unwrap()].map(shipping) {
        assert_eq!(load(checkout.path(), &text).unwrap().store.shipped()["sh"], own);
        let error = load(elsewhere.path(), &text).map(drop).unwrap_err().to_string();
        assert!(error.contains("./sh is not beside the plan"), "{error}");
    }
}

#[test]
fn a_saved_plan_starts_from_the_disks_that_it_is_changed_to_name() {
    let [checkout, run] = [(); 2].map(|()| tempdir().unwrap());
    save_disks(&checkout.path().join("a/final"), 1);
    save_disks(&run.path().join("b/final"), 2);
    let plan = load(checkout.path(), &format!("{STORE}\nstart_from = 'a/final'")).unwrap();
    plan.store.link_shipped(run.path()).unwrap();
    let text = saved(plan);
    let first_key = |disks: &str| {
        let text = text.replace("start_from = \"final\"", &format!("start_from = '{disks}'"));
        load(run.path(), &text).ok()?.store.first_key
    };
    let absolute = run.path().join("b/final").display().to_string();
    assert_eq!(["final", "b/final", &absolute, "c/final"].map(first_key), [Some(1), Some(2), Some(2), None]);
}

#[test]
fn a_saved_plan_does_not_take_its_runs_own_folder_for_the_disks_of_that_name() {
    let [checkout, run] = [(); 2].map(|()| tempdir().unwrap());
    save_disks(&checkout.path().join("old/disks"), 7);
    fs::create_dir(run.path().join("disks")).unwrap();
    let plan = load(checkout.path(), &format!("{STORE}\nstart_from = 'old/disks'")).unwrap();
    plan.store.link_shipped(run.path()).unwrap();
    assert_eq!(load(run.path(), &saved(plan)).unwrap().store.first_key, Some(7));
}

#[test]
fn no_shipped_folder_stands_in_for_saved_disks_of_the_same_name() {
    let checkout = tempdir().unwrap();
    ["a/final", "b/final"].iter().for_each(|disks| save_disks(&checkout.path().join(disks), 1));
    let with = |disks| load(checkout.path(), &format!("{STORE}\nship = ['a/final']\nstart_from = '{disks}'"));
    assert!(with("./a/final").is_ok());
    assert!(with("b/final").map(drop).unwrap_err().to_string().contains("rename one"));
}

#[test]
fn saved_damage_counts_against_what_the_later_plan_tolerates() {
    let checkout = tempdir().unwrap();
    save_disks(&checkout.path().join("final"), 1);
    fs::write(checkout.path().join("final/n2.tar.zst"), "").unwrap();
    fs::write(checkout.path().join("final/keys.json"), r#"{"damage": {"n2": "data-loss"}}"#).unwrap();
    let store = STORE.replace("nodes = 1", "nodes = 2\nstart_from = 'final'");
    let tolerating = |disks| load(checkout.path(), &format!("{store}\ntolerates.damaged_disks = {disks}"));
    assert_eq!(tolerating(1).unwrap().store.damaged_from_the_start(), [history::NodeId(1)].into());
    assert!(tolerating(0).map(drop).unwrap_err().to_string().contains("had damaged the disks of n2"));
}

#[test]
fn without_its_table_of_substitutions_a_saved_plan_does_not_show_where_a_variable_went() {
    let [mut filled, plain] = ["nodes = '{{ size }}'", "nodes = 3"].map(|nodes| {
        let store = STORE.replace("nodes = 1", nodes).replace("['sh']", "['sh', '{{ size }}']");
        load(Path::new("."), &format!("seed = 1\nvars.size = 3\n{store}")).unwrap()
    });
    assert_ne!(saved(filled.clone()), saved(plain.clone()));
    filled.substituted.clear();
    assert_eq!(saved(filled), saved(plain));
}
