//! Stores that run from container images. `skopeo` converts and pushes the images, to Debian's `docker-registry`.

use std::fs::{self, File};
use std::process::Command;

use e2e::{Scratch, Setup, output, program, repository, require_root, wait_for};

/// It says what it sees, and then runs the store on a volume that is in none of a node's usual directories.
const ENTRY_POINT: &str = r#"#!/usr/bin/bash
echo "seen: $UID $PWD $GREETING $(</srv/state/seed) $(</srv/state/starts)"
echo -n x >> /srv/state/starts
[ -e /etc/debian_version ] && echo "seen: the host's files"
for folder in / /usr/bin /etc /srv; do echo > $folder/escaped && echo "seen: a writable $folder"; done
echo > /extra/file || echo "seen: no volume from the plan"
exec faultline-refstore --data=/srv/state/store "$@"
"#;

/// Holds an OCI layout, `layout`, and the cache of the runs that it sets up.
struct ImageDir(Scratch);

impl ImageDir {
    fn new() -> ImageDir {
        let image_dir = ImageDir(Scratch::default());
        image_dir.0.write("entry", ENTRY_POINT);
        image_dir.make("first");
        image_dir
    }

    fn make(&self, seed: &str) {
        self.0.write("seed", seed);
        let config = r#"{"Entrypoint": ["/entry"], "Cmd": ["--unused"], "User": "1234", "WorkingDir": "/srv",
            "Env": ["GREETING=hello"], "Volumes": {"/srv/state": {}}}"#;
        let mut make = Command::new(repository("scripts/make-image"));
        make.args(["layout", "bash", "./entry=/entry", "./seed=/srv/state/seed", "./seed=/var/lib/release"])
            .arg(program("faultline-refstore"));
        output(make.args(["--config", config]).current_dir(self.0.root()));
    }

    fn copy_to(&self, destination: &str) {
        let mut skopeo = Command::new("skopeo");
        skopeo.args(["--insecure-policy", "copy", "--dest-tls-verify=false", "oci:layout", destination]);
        output(skopeo.current_dir(self.0.root()));
    }

    fn cached(&self, setup: Setup) -> Setup {
        setup.under(&["env", &format!("XDG_CACHE_HOME={}", self.0.path("cache").display())])
    }

    fn setup(&self, image: &str, changes: &str) -> Setup {
        self.cached(Setup::new(&format!(
            r#"store.image = "{image}"
            store.volumes = ["/extra"]
            store.ship = []
            store.command = []
            store.args = ["--node={{{{ node.number }}}}", "--peers=198.18.0.1,198.18.0.2,198.18.0.3"]
            {changes}"#
        )))
    }
}

fn seen(outcome: &e2e::Outcome, node: &str) -> Vec<String> {
    let log = fs::read_to_string(outcome.folder().join(format!("logs/{node}.log"))).unwrap();
    log.lines().filter_map(|line| Some(line.strip_prefix("seen: ")?.trim().to_owned())).collect()
}

#[test]
fn as_root_a_saved_image_runs_as_it_says_and_its_volume_is_on_the_faulted_disk() {
    require_root();
    let image_dir = ImageDir::new();
    let archive = format!("docker-archive:{}", image_dir.0.path("saved.tar").display());
    image_dir.copy_to(&archive);
    let faults = r#"faults.scripts = [{ name = "each", steps = [
        { at = "0s", until = "200ms", fault.kill = "n1" },
        { at = "1s", until = "1200ms", fault.wipe = "n1" },
        { at = "2s", until = "2200ms", fault.power-loss = "n2" },
    ] }]"#;
    let outcome = image_dir.setup(&archive, &format!("store.persistence = 'strict'\n{faults}")).finish();
    outcome.assert_pass();
    let (new, restarted) = ("1234 /srv hello first", "1234 /srv hello first x");
    assert_eq!(seen(&outcome, "n1"), [new, restarted, new]);
    assert_eq!(seen(&outcome, "n2").len(), 2);
    assert!(outcome.result.run.digests[&archive].starts_with("sha256:"));
}

#[test]
fn a_saved_plan_runs_its_pinned_image_after_the_tag_has_moved_and_the_registry_has_gone() {
    let image_dir = ImageDir::new();
    let storage = image_dir.0.path("registry");
    let config = format!(
        "version: 0.1\nstorage: {{filesystem: {{rootdirectory: {storage:?}}}}}\nhttp: {{addr: '127.0.0.1:0'}}"
    );
    image_dir.0.write("registry.yml", &config);
    let mut serve = coordination::command_tied_to_thread("docker-registry".as_ref());
    serve.arg("serve").arg(image_dir.0.path("registry.yml")).stdout(std::process::Stdio::null());
    let mut registry = serve.stderr(File::create(image_dir.0.path("registry.log")).unwrap()).spawn().unwrap();
    let image = wait_for("the registry listens", || {
        let log = image_dir.0.read("registry.log");
        Some(format!("{}/team/store:1", log.split_once("listening on ")?.1.split_once('"')?.0))
    });
    image_dir.copy_to(&format!("docker://{image}"));
    let first = image_dir.setup(&image, "workload.duration = '2s'").finish();
    first.assert_pass();
    let inspect = ["inspect", "--tls-verify=false", "--format={{.Digest}}", &format!("docker://{image}")];
    assert_eq!(first.result.run.digests[&image], output(Command::new("skopeo").args(inspect)).trim());

    image_dir.make("second");
    image_dir.copy_to(&format!("docker://{image}"));
    let saved = fs::read_to_string(first.folder().join("plan.toml")).unwrap();
    let replay = || seen(&image_dir.cached(Setup::exactly(&saved)).finish(), "n1");
    fs::remove_dir_all(image_dir.0.path("cache")).unwrap();
    assert_eq!(replay(), ["1234 /srv hello first"]);
    registry.kill().unwrap();
    registry.wait().unwrap();
    assert_eq!(replay(), ["1234 /srv hello first"]);
}

#[test]
fn a_hostile_or_damaged_image_is_refused_before_the_run_starts() {
    let image_dir = ImageDir::new();
    let image = format!("oci:{}", image_dir.0.path("layout").display());
    let blobs =
        fs::read_dir(image_dir.0.path("layout/blobs/sha256")).unwrap().map(|blob| blob.unwrap().path());
    fs::write(blobs.max_by_key(|blob| blob.metadata().unwrap().len()).unwrap(), "damaged").unwrap();
    let refusal = image_dir.setup(&image, "").refusal();
    assert!(refusal.contains("its contents have the digest"), "{refusal}");

    let mut make = Command::new(repository("scripts/make-image"));
    output(make.args(["layout", "./seed=../../escaped"]).current_dir(image_dir.0.root()));
    let refusal = image_dir.setup(&image, "").refusal();
    assert!(refusal.contains("contains `..`"), "{refusal}");
}

/// Upgrades n1 to an image with this `entry_point`, and then downgrades it.
fn upgrade_to(entry_point: &str) -> e2e::Outcome {
    let (old, new) = (ImageDir::new(), ImageDir::new());
    new.0.write("entry", entry_point);
    new.make("second");
    let changes = format!(
        r#"store.builds = ["old", "new"]
        store.build_images.new = "oci:{}"
        store.actions.downgrade = {{}}
        workload.duration = "3s"
        faults.scripts = [{{ name = "there and back", steps = [
            {{ at = "0s", until = "500ms", fault.action = {{ name = "upgrade", nodes = "n1" }} }},
            {{ at = "1s", until = "1500ms", fault.action = {{ name = "downgrade", nodes = "n1" }} }},
        ] }}]"#,
        new.0.path("layout").display()
    );
    old.setup(&format!("oci:{}", old.0.path("layout").display()), &changes).finish()
}

#[test]
fn an_upgrade_changes_a_nodes_image_and_keeps_its_disk() {
    let outcome = upgrade_to(&ENTRY_POINT.replace("$GREETING", "upgraded"));
    outcome.assert_pass();
    let expected = ["1234 /srv hello first", "1234 /srv upgraded first x", "1234 /srv hello first xx"];
    assert_eq!(seen(&outcome, "n1")[..3], expected);
}

#[test]
fn an_upgrade_replaces_what_the_old_image_had_in_var() {
    let outcome = upgrade_to(&ENTRY_POINT.replace("$GREETING", "$(</var/lib/release)"));
    assert_eq!(seen(&outcome, "n1")[1], "1234 /srv second first x");
}

#[test]
fn as_root_a_new_image_that_crashes_on_the_old_ones_data_is_a_store_failure() {
    let crash_once = "[ -e /srv/state/crashed ] || { echo > /srv/state/crashed; exit 3; }\nexec ";
    upgrade_to(&ENTRY_POINT.replace("exec ", crash_once)).assert_verdict(verdict::Verdict::StoreFailure);
}
