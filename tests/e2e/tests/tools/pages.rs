//! The commands in the docs, run as they are written.

use std::fs;

use e2e::repository;

use crate::user_dir::UserDir;

/// For the end of a plan. There, a skew bound can be this wide and still true.
pub const ON_A_BUSY_MACHINE: &str = "\n[tester]\nskew_limit = \"5s\"\n";

pub fn blocks<'a>(page: &'a str, language: &str) -> Vec<&'a str> {
    let fenced = page.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

/// Every command must succeed, unless its comment says what it exits with.
pub fn script(page: &str) -> String {
    let page = fs::read_to_string(repository(page)).unwrap();
    let demand = |line: &str| match line.split_once("# exits with ") {
        Some((command, code)) => format!("{command} && exit 99 || test $? = {code}\n"),
        None => format!("{line}\n"),
    };
    blocks(&page, "sh").concat().lines().map(demand).collect()
}

#[test]
fn the_tutorial_leads_to_a_pass_and_a_violation() {
    let script =
        script("docs/tutorial.md").replace("\n[faults]\n", &format!("{ON_A_BUSY_MACHINE}[faults]\n"));
    let printed = UserDir::new().run(&script, 0);
    let milestones =
        ["BROKEN     ok waits for the store's reply", "PASS", "VIOLATION", "lost-write", "illegal-reply"];
    assert!(milestones.iter().all(|milestone| printed.contains(milestone)), "{printed}");
}

#[test]
fn completions_and_man_pages_know_the_commands_and_hide_the_roles() {
    let user_dir = UserDir::new();
    let complete = "faultline completions bash > c; . ./c; COMP_WORDS=(faultline ''); COMP_CWORD=1
                    _faultline faultline '' faultline; echo ${COMPREPLY[*]}";
    let offered = user_dir.run(complete, 0);
    assert!(
        offered.contains(" run ") && offered.contains(" doctor ") && !offered.contains("nemesis"),
        "{offered}"
    );

    user_dir.run("faultline man --out man1", 0);
    assert!(user_dir.text("man1/faultline-run.1").contains("seeds"));
    let main_page = user_dir.text("man1/faultline.1");
    assert!(["EXAMPLES", "tutorial.md", "5 invalid", "doctor"].iter().all(|part| main_page.contains(part)));
    assert!(!user_dir.path("man1/faultline-nemesis.1").exists());
}

#[test]
fn as_root_the_doctor_tells_an_ordinary_user_what_needs_root() {
    let user_dir = UserDir::new();
    let as_nobody = "chmod a+rx .; install \"$(command -v faultline)\" .
                     setpriv --reuid=65534 --regid=65534 --clear-groups ./faultline doctor";
    let result = user_dir.json(as_nobody, 0);
    let disks = result["abilities"].as_array().unwrap().iter().find(|ability| ability["name"] == "disks");
    assert!(disks.unwrap()["problem"].to_string().contains("root"), "{result:#}");
}
