//! A run leaves a page that explains it, and reaches its verdict even if it can't.

use std::fs;

use e2e::{Setup, faultline, output};
use verdict::Verdict;

/// The page quotes only the logs around the violation, and the store alone logs nothing once it has a leader.
const LOGS_ALL_THE_TIME: &str = r#"store.command = ["sh", "-c", '''
    while sleep 0.1; do echo "still running"; done &
    exec faultline-refstore --node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} --data=/data --bug={{ bug }}
''']"#;

/// The bug spoils one write in a hundred, on one replica, so it needs more writes than a busy disk allows.
#[test]
fn the_page_of_a_corrupt_value_shows_its_bytes_and_the_logs_of_that_moment() {
    let outcome = Setup::new(LOGS_ALL_THE_TIME)
        .in_memory()
        .flags(&["--var=bug=corrupt-value", "--duration=10s"])
        .finish();
    assert_eq!(outcome.verdict(), Verdict::Violation);
    let page = outcome.folder().join("report.html");
    let html = fs::read_to_string(&page).unwrap();
    assert!(html.contains("wrote, with 1 byte missing from its end"));
    assert!(html.contains("What happened, in order") && !html.contains("be read"));
    assert!(html.contains("still running") || html.contains("routine line"), "the logs were not read");

    let logs = outcome.folder().join("logs");
    let listening = fs::read_to_string(logs.join("n1.log")).unwrap().find("is listening").unwrap() as u64;
    let log_spans = results::LogSpan::all(&logs, history::NodeId(0)).unwrap();
    assert!(log_spans.iter().any(|log_span| log_span.bytes.contains(&listening)), "{log_spans:?}");

    fs::remove_file(&page).unwrap();
    output(faultline().arg("report").arg(outcome.folder()));
    assert!(fs::read_to_string(&page).unwrap() == html, "the page was not made the same again");
}

#[test]
fn a_page_that_cannot_be_written_leaves_the_verdict_alone() {
    let run = Setup::new("").under_load();
    fs::create_dir(run.folder().join("report.html")).unwrap();
    run.finish().assert_pass();
}
