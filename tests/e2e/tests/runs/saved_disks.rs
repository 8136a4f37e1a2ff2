//! A run that starts from saved disks does not blame the store for what the tester did to them.

use e2e::{Outcome, Setup};

const STORE: &str =
    "faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/store";

fn run(command: &str, changes: &str) -> Outcome {
    Setup::new(&format!("store.command = ['sh', '-c', '{command}']\nworkload.duration = '2s'\n{changes}"))
        .finish()
}

fn start_from(old: &Outcome) -> String {
    old.assert_pass();
    format!("store.start_from = {:?}", old.folder().join("disks/final"))
}

#[test]
fn the_nodes_are_killed_for_their_disks_only_if_the_plan_kills_them_all() {
    let command = format!(r#"trap "touch flushed; kill \$!; exit 0" TERM; {STORE} & wait"#);
    let kill =
        "faults.scripts = [{ name = 'kill', steps = [{ at = '0s', until = '200ms', fault.kill = 'all' }] }]";
    for (faults, check) in [("", "-e"), (kill, "! -e")] {
        let old = run(&command, &format!("tester.save_disks = true\n{faults}"));
        run(&format!("test {check} flushed || exit; exec {STORE}"), &start_from(&old)).assert_pass();
    }
}
