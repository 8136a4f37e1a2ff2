//! Whose a file is, when a node gets another build or starts from a saved disk.

use std::collections::BTreeMap;
use std::fs;

use results::DeviationKind;
use sandbox::{Action, Configuration, Image, NodeSpec, Program, State, UNPACK_DISK};
use tempfile::TempDir;

use crate::rig::*;

/// An image with a shell and `rm`, in whose `/var/lib` the script `setup` has run.
fn image(setup: &str) -> (Image, TempDir) {
    let folder = open_folder();
    shell(&format!(
        r"cd {:?}; mkdir -p bin etc var/lib; touch etc/hosts; cp /bin/bash /bin/rm bin
        cp --parents $(ldd bin/* | grep -o ' /\S*\|\s/lib\S*' | sort -u) .; cd var/lib; {setup}",
        folder.path()
    ));
    let (root, working_directory) = (folder.path().into(), "/var/lib".into());
    (Image { root, volumes: Vec::new(), working_directory, env: BTreeMap::new(), user: None }, folder)
}

/// A store that prints each of its `files` and what that holds, on one line.
fn showing(files: &str) -> String {
    format!("shopt -s globstar; echo $(for it in {files}; do [ -f $it ] && echo $it=$(<$it); done); {WAIT}")
}

const WAIT: &str = "read <> <(:)";

fn node(image: Option<&Image>, command: &str, files: &[(&str, &str)]) -> NodeSpec {
    let rendered = files.iter().map(|&(name, text)| (name.into(), text.into())).collect();
    NodeSpec { program: Program { image: image.cloned(), ..program(command) }, rendered, ..script("") }
}

/// Runs `node` until its first line, and kills it.
fn stopped(node: NodeSpec) -> Rig {
    let rig = Rig::running(1, node);
    rig.await_lines(N1, 1);
    rig.act(&[N1], Action::Kill);
    rig
}

fn upgrade(to: &NodeSpec) -> Action {
    Action::Configure(Configuration {
        init: Vec::new(),
        command: to.program.command.clone(),
        env: BTreeMap::new(),
        rendered: to.rendered.clone(),
        outdated: to.rendered.keys().cloned().collect(),
        image: Some(1),
    })
}

/// What is in `/var/lib` after an upgrade, and whether the node doubts that.
fn upgraded(old: &str, write: &str, new: &str) -> (String, bool) {
    let (old, new) = (image(old), image(new));
    let mut first = node(Some(&old.0), &format!("{write}; echo; {WAIT}"), &[]);
    first.program.build_images = vec![old.0.clone(), new.0.clone()];
    let rig = stopped(first);
    rig.act(&[N1], upgrade(&node(None, &showing("** */conf/*"), &[])));
    rig.act(&[N1], Action::Start);
    (rig.await_lines(N1, 2).remove(1), rig.deviations().contains(&DeviationKind::MixedFiles))
}

#[test]
fn an_upgrade_keeps_a_data_directory_that_both_images_seed_alike() {
    let seeded = |id| format!("mkdir db; echo seed | tee db/id db/gone; echo {id} > release");
    let found = upgraded(&seeded("old"), "rm db/gone; echo x > db/table; echo y > other", &seeded("new"));
    assert_eq!(found, ("db/id=seed db/table=x other=y release=new".into(), false));
}

#[test]
fn an_upgrade_replaces_an_installation_that_the_store_has_written_in() {
    let installed = |id| format!("mkdir -p app/bin; echo '#!{id}' > app/bin/run; echo {id} > app/flags");
    let found = upgraded(&installed("old"), "echo x > app/table", &installed("new"));
    assert_eq!(found, ("app/bin/run=#!new app/flags=new app/table=x".into(), false));
}

#[test]
fn an_upgrade_that_replaces_what_may_be_data_is_a_deviation() {
    let seeded = |id| format!("mkdir -p db/wal; echo {id} > db/id");
    for (file, new) in [("table", "new"), ("wal/1", "new"), ("server.pid", "new"), ("wal/1", "old")] {
        let found = upgraded(&seeded("old"), &format!("echo x > db/{file}"), &seeded(new));
        assert_eq!(found, (format!("db/id={new} db/{file}=x"), new != "old"));
    }
}

#[test]
fn an_upgrade_replaces_a_directory_with_a_link() {
    let new = "mkdir app ../../etc/app; echo new > ../../etc/app/settings; ln -s /etc/app app/conf";
    let found = upgraded("mkdir -p app/conf/more; echo old > app/conf/more/settings", "true", new);
    assert_eq!(found, ("app/conf/settings=new".into(), false));
}

#[test]
fn a_node_that_is_created_again_during_an_upgrade_finishes_it() {
    let (old, new, folder) = (image("echo old > release"), image("echo new > release"), open_folder());
    let [first, second] = [(&old.0, "old"), (&new.0, "new")].map(|(image, build)| {
        let mut node = node(Some(image), &showing("release /config/*"), &[("build", build)]);
        node.program.build_images = vec![old.0.clone(), new.0.clone()];
        NodeSpec { persistent: Some(folder.path().join("n1")), ..node }
    });
    stopped(first).act(&[N1], upgrade(&second));
    assert_eq!(stopped(second).output(N1), ["release=new /config/build=new"]);
}

/// Starts `later` from the saved disk of `first`. Returns its first line.
fn restored(first: NodeSpec, mut later: NodeSpec) -> Result<String, String> {
    let (folder, mut archive) = (open_folder(), Vec::new());
    stopped(first).sandbox.save_disk(N1, 1 << 20, &mut archive).unwrap();
    fs::write(folder.path().join("disk"), zstd::encode_all(&archive[..], 0).unwrap()).unwrap();
    later.program.shipped.insert("disk".into(), folder.path().join("disk"));
    later.program.init = vec![UNPACK_DISK.into(), "/files/disk".into()];
    later.program.init.extend(later.rendered.keys().cloned());
    let rig = Rig::empty(1, None);
    rig.sandbox.add_node(later).unwrap();
    drop(rig.attempt(Action::Start));
    let line = rig.await_lines(N1, 1).remove(0);
    if !line.starts_with("cannot unpack") {
        return Ok(line);
    }
    assert!(eventually(|| matches!(rig.sandbox.status(N1).unwrap().state, State::Exited(_))));
    Err(line)
}

#[test]
fn a_saved_disk_has_the_stores_changes_to_a_rendered_file_and_the_later_plan_its_own() {
    for name in ["/config/conf", "/data/conf"] {
        let restore = |write: &str, later| {
            let first = node(None, &format!("{write} {name}; echo; {WAIT}"), &[(name, "a=1\nb=1\n")]);
            restored(first, node(None, &showing(name), &[(name, later)]))
        };
        assert_eq!(restore("echo epoch=7 >>", "a=1\nb=1\n"), Ok(format!("{name}=a=1 b=1 epoch=7")));
        assert_eq!(restore("echo epoch=7 >>", "a=1\nb=2\n"), Ok(format!("{name}=a=1 b=2 epoch=7")));
        assert_eq!(restore("true", "c=3\n"), Ok(format!("{name}=c=3")));
        assert_eq!(restore("rm", "a=1\nb=1\n"), Ok(String::new()));
        for write in ["echo b=3 >", "rm"] {
            assert!(restore(write, "a=1\nb=2\n").unwrap_err().contains("have both changed"));
        }
    }
}

#[test]
fn a_saved_data_directory_is_not_mixed_with_that_of_a_later_image() {
    let seeded = |id| {
        image(&format!("mkdir db ../../data; echo {id} | tee {{db,../../data}}/{{id,{id},gone}} release"))
    };
    let (old, new) = (seeded("old"), seeded("new"));
    let mut first =
        node(Some(&old.0), &format!("rm db/gone /data/gone; echo; {WAIT}"), &[("/data/a/conf", "1")]);
    let undeclared = |image| restored(first.clone(), node(Some(image), &showing("db/*"), &[]));
    assert_eq!(undeclared(&old.0).unwrap(), "db/id=old db/old=old");
    assert!(undeclared(&new.0).unwrap_err().contains("store.volumes"));
    first.program.image.as_mut().unwrap().volumes.push("/var/lib/db".into());
    let later = node(Some(&new.0), &showing("** /data/**"), &[("/data/a/conf", "2")]);
    let expected = "db/id=old db/old=old release=new /data/a/conf=2 /data/id=old /data/old=old";
    assert_eq!(restored(first, later).unwrap(), expected);
}

#[test]
fn a_seed_that_the_store_has_removed_does_not_come_back_with_its_saved_disk() {
    let (mut seeded, _folder) = image(
        "mkdir -p {db,../../vol}/seed/deep; echo 1 | tee {db,../../vol}/seed/deep/id
        echo '#!' | tee ../../vol/{tool,first-start}",
    );
    seeded.volumes = vec!["/vol".into()];
    let first = node(Some(&seeded), &format!("rm -r db/seed /vol/{{seed,first-start}}; echo; {WAIT}"), &[]);
    let later = node(Some(&seeded), &format!("shopt -s globstar; echo ** /vol/**; {WAIT}"), &[]);
    assert_eq!(restored(first, later).unwrap(), "db /vol/ /vol/tool");
}

#[test]
fn a_volume_has_the_modes_and_times_that_the_image_gave_it() {
    let (mut seeded, _folder) = image(
        r"cd ../..; cp /bin/stat bin; cp --parents $(ldd bin/stat | grep -o ' /\S*') .
        mkdir -p vol/db; touch -d @1000 vol/db/key vol/db vol
        printf '%s\0' '750 /vol' '700 /vol/db' '4400 /vol/db/key' > .faultline",
    );
    seeded.volumes = vec!["/vol".into()];
    let show = format!("echo $(/bin/stat -c %a@%Y /vol /vol/db /vol/db/key); {WAIT}");
    assert_eq!(stopped(node(Some(&seeded), &show, &[])).output(N1), ["750@1000 700@1000 600@1000"]);
}
