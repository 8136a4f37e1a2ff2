//! A plan that can't be carried out is refused before anything starts, with advice on how to fix it.

use std::fs;

use e2e::Setup;

#[track_caller]
fn assert_refused(setup: Setup, words: &[&str]) {
    let why = setup.refusal();
    assert!(words.iter().all(|word| why.contains(word)), "{why}");
}

#[test]
fn a_plan_error_is_shown_at_its_line() {
    assert_refused(Setup::exactly("seed = 1\n\n[workload]\nwrokers = 3\n"), &["plan.toml:4", "wrokers"]);
}

#[test]
fn a_template_that_keeps_doubling_a_string() {
    let doubling =
        "{% set n = namespace(s='x') %}{% for i in range(40) %}{% set n.s = n.s ~ n.s %}{% endfor %}";
    // The limit on the heap protects the machine if the plan is not refused.
    let setup = Setup::new(&format!("store.files.a = \"{doubling}\"")).under(&[
        "prlimit",
        "--data=2147483648",
        "--core=0",
    ]);
    assert_refused(setup, &["templates take more than 256 MiB"]);
}

#[test]
fn a_template_that_is_too_large_for_all_the_nodes_together() {
    let setup = Setup::new("store.nodes = 40\nstore.files.a = \"{{ 'x' * 20000000 }}\"");
    assert_refused(setup.under(&["prlimit", "--data=2147483648", "--core=0"]), &["its share of 512 MiB"]);
}

#[test]
fn a_template_that_nests_a_list_too_deeply() {
    let nesting =
        "{% set n = namespace(s=[]) %}{% for i in range(100000) %}{% set n.s = [n.s] %}{% endfor %}{{ n.s }}";
    let setup = Setup::new(&format!("store.files.a = \"{nesting}\""));
    assert_refused(setup.under(&["prlimit", "--core=0"]), &["template"]);
}

#[test]
fn a_template_that_recurses_for_ever_or_is_one_long_expression() {
    let cycles = "{% set a = namespace() %}{% set a.s = a %}{% set b = namespace() %}{% set b.s = b %}";
    let long_sum = format!("{{{{ port{} }}}}", "+port".repeat(200_000));
    for template in [format!("{cycles}{{{{ a }}}}"), format!("{cycles}{{{{ a == b }}}}"), long_sum] {
        let setup = Setup::new(&format!("store.files.a = \"{template}\""));
        assert_refused(setup.under(&["prlimit", "--core=0", "--stack=8388608"]), &["overflows the stack"]);
    }
}

#[test]
fn a_template_that_takes_hours_in_one_instruction() {
    let setup = Setup::new("store.files.a = \"{{ ([1] * 100000000000) | sum }}\"");
    assert_refused(setup.under(&["prlimit", "--core=0", "--cpu=30"]), &["over 5 s of CPU time"]);
}

#[test]
fn a_program_to_ship_that_is_missing() {
    assert_refused(Setup::new("store.ship = ['no-such-store']"), &["no-such-store"]);
}

#[test]
fn a_program_to_run_that_is_missing() {
    assert_refused(Setup::new("store.command = ['no-such-store']"), &["no-such-store", "ship"]);
}

#[test]
fn a_record_that_the_disk_has_no_room_for() {
    let setup = Setup::new("workload = { rate = 10000000, duration = '30days' }");
    assert_refused(setup, &["free", "shorten the run"]);
}

#[test]
fn power_loss_without_root() {
    let setup = Setup::new("faults.kinds = ['kill', 'power-loss']").without_root();
    assert_refused(setup, &["root", "leave power-loss out"]);
}

#[test]
fn a_folder_that_is_in_use() {
    let setup = Setup::new("");
    fs::create_dir(setup.path("run")).unwrap();
    fs::write(setup.path("run/result.json"), "{}").unwrap();
    assert_refused(setup, &["not empty", "--out"]);
}

#[test]
fn a_disk_that_needs_root() {
    assert_refused(Setup::new("store.persistence = 'ext4'").without_root(), &["root", "store.persistence"]);
}
