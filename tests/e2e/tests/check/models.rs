//! Each group model's example history in `docs/models`, through `faultline check` and `faultline-verify`.

use std::fs;

use e2e::{repository, verify};
use history::GroupModel;

use crate::{check, text};

/// For each model, a replacement that makes its example illegal.
const VIOLATIONS: [(&str, &str, &str); 13] = [
    ("lock", r#"{"resource": 7}"#, r#"{"resource": null}"#),
    ("log", "[[0, 7], [2, 8]]", "[[2, 8]]"),
    ("transaction", "[[1, [7]]]", "[[1, [7, 7]]]"),
    ("watch", r#", {"revision": 45, "key": 3, "value": null}]"#, r#"], "progress": 45"#),
    ("weak-reads", r#"{"value": null}"#, r#"{"value": 8}"#),
    ("own", r#""reply": 5"#, r#""reply": 3"#),
    ("set", "[8, 7]", "[8]"),
    ("counter", r#"{"count": 5}"#, r#"{"count": 3}"#),
    ("unique-ids", r#"{"id": 8}"#, r#"{"id": 7}"#),
    ("bank", "[[0, 55], [1, 45]]", "[[0, 60], [1, 40]]"),
    ("scan", r#"{"names": []}"#, r#"{"names": [3]}"#),
    ("eventual", r#""reply": {"value": 7}"#, r#""reply": {"value": null}"#),
    ("ttl", r#""reply": {"value": 7}"#, r#""reply": {"value": null}"#),
];

/// The model's page from `start` to the end of that block of code.
fn block(model: &str, start: &str) -> Option<String> {
    let page = fs::read_to_string(repository(&format!("docs/models/{model}.md"))).unwrap();
    Some(page[page.find(start)?..].split_once("```")?.0.to_owned())
}

fn example(model: &str) -> String {
    block(model, r#"{"faultline""#).unwrap()
}

#[test]
fn evidence_is_confirmed_for_its_own_history_and_not_for_the_other() {
    for model in GroupModel::NAMES {
        let (_, from, to) = VIOLATIONS.iter().find(|(name, ..)| name == model).expect("add the model above");
        let (legal, illegal) = (example(model), example(model).replace(from, to));
        assert_ne!(legal, illegal, "the example of {model} has changed");
        for (history, other, violated) in [(&legal, &illegal, 0), (&illegal, &legal, 1)] {
            let dir = tempfile::tempdir().unwrap();
            let (file, out) = (dir.path().join("history.jsonl"), dir.path().join("out"));
            fs::write(&file, history).unwrap();
            let (mut flags, lua) = (vec!["--out", text(&out)], dir.path().join("counter.lua"));
            if let Some(source) = block(model, "return {\n  initial") {
                fs::write(&lua, source).unwrap();
                flags.extend(["--model", text(&lua)]);
            }
            let (_, result) = check(&file, &flags);
            fs::write(&lua, "error('the folder must have its own copy')").unwrap();
            assert_eq!([&result["keys"]["violated"], &result["keys"]["unknown"]], [violated, 0], "{result}");
            assert_eq!(verify(&out), 0, "{model}");

            fs::write(out.join("history.jsonl"), other).unwrap();
            assert_eq!(verify(&out), 1, "{model}");
        }
    }
}
