//! No number in a run's folder makes a command panic, or decides how much memory or time it takes.
//!
//! Each case puts one extreme number in one file. To try every case: `CASES=1000000 scripts/test damaged_numbers`.

use std::path::Path;
use std::process::Command;

use e2e::Scratch;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use crate::text;
use crate::versions::{copy_of, read};

/// These count CPU seconds and bytes of data, so a busy machine can't break them. An undamaged folder takes under 1% of each.
const LIMITS: [&str; 2] = ["--cpu=20", "--data=2000000000"];
const FOLDERS: [&str; 4] = ["4", "5", "5-crash", "4-no-recovery"];

/// The JSON pointer of each number and each duration in `json`, with what may take its place.
fn cases(json: &Value, pointer: String) -> Vec<(String, Value)> {
    let inner =
        |name: &str, json| cases(json, format!("{pointer}/{}", name.replace('~', "~0").replace('/', "~1")));
    let extremes = match json {
        Value::Object(fields) => return fields.iter().flat_map(|(name, json)| inner(name, json)).collect(),
        Value::Array(items) => {
            return items
                .iter()
                .enumerate()
                .take(3)
                .flat_map(|(at, json)| inner(&at.to_string(), json))
                .collect();
        }
        Value::Number(number) if number.is_f64() => json!([0, -1, 1e18, 1e308, -1e308]),
        Value::Number(_) => json!([0, -1, u16::MAX, u32::MAX, 1_i64 << 54, i64::MAX, i64::MIN, u64::MAX]),
        Value::String(text) if text.starts_with(char::is_numeric) && text.ends_with(['s', 'm', 'h']) => {
            json!(["0s", "1ns", "29days", "290years", format!("{}s", u64::MAX)])
        }
        _ => json!([]),
    };
    extremes.as_array().unwrap().iter().map(|extreme| (pointer.clone(), extreme.clone())).collect()
}

/// What is wrong with how `command` ended on a folder with a damaged `file`.
fn misbehaviour(command: &str, folder: &Path, file: &str) -> Option<String> {
    let mut limited = Command::new("prlimit");
    limited.args(LIMITS).arg(e2e::faultline().get_program()).args([command, text(folder)]);
    match command {
        "check" => limited.arg("--jobs=2"),
        "compare" => limited.arg(folder),
        _ => &mut limited,
    };
    let output = limited.env("RAYON_NUM_THREADS", "2").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let is_right = output.status.code().is_some_and(|code| code <= 6 && (code != 2 || said.contains(file)));
    (!is_right).then(|| format!("{command} ended with {}: {:?}", output.status, said.trim()))
}

fn damage(file: &str, commands: &[&str], always: &[&str]) {
    let (most, mut wrong) = (std::env::var("CASES").map_or(60, |cases| cases.parse().unwrap()), Vec::new());
    for name in FOLDERS {
        let scratch = Scratch::in_memory();
        let folder = copy_of(name, &scratch);
        let mut original = read(&folder.join(file));
        if let Some(plan) = original.get_mut("plan") {
            plan["store"]["objectives"] = json!({ "recovery": "1s", "latency": "100ms" });
        }
        std::fs::write(folder.join(file), original.to_string()).unwrap();
        assert_ne!(crate::faultline("check", &folder, &[]).status.code(), Some(2));

        let mut cases = cases(&original, String::new());
        cases.shuffle(&mut SmallRng::seed_from_u64(0));
        let is_chosen =
            |(at, (pointer, _)): &(usize, &(String, Value))| *at < most || always.contains(&&**pointer);
        for (_, (pointer, extreme)) in cases.iter().enumerate().filter(is_chosen) {
            let mut damaged = original.clone();
            *damaged.pointer_mut(pointer).unwrap() = extreme.clone();
            std::fs::write(folder.join(file), damaged.to_string()).unwrap();
            let found = commands.iter().filter_map(|command| misbehaviour(command, &folder, file));
            wrong.extend(found.map(|how| format!("{name} {pointer} = {extreme}: {how}")));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn in_the_facts() {
    let window = "/journal/episodes/0/faults/0/window/until";
    damage(
        "facts.json",
        &["check", "report"],
        &[window, "/load/start", "/load/end", "/began/secs_since_epoch"],
    );
}

#[test]
fn in_the_result() {
    damage("result.json", &["check", "report", "compare"], &[]);
}

#[test]
fn in_the_series() {
    damage("series.json", &["report"], &["/step_ns"]);
}
