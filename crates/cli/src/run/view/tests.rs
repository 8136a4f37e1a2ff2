use super::*;

fn night() -> (Status, Status) {
    let mut before =
        Status { phase: Phase::Loading, elapsed: Duration::from_secs(20_000), ..Status::default() };
    (before.counts.ok, before.counts.unknown) = (760_000_000, 40_000_000);
    let mut status = Status {
        elapsed: Duration::from_secs(20_002),
        faults_in_force: vec!["partition of n1, n2, n3, n4, n5, n6, n7 from n8, n9, n10, n11, n12".into(); 3],
        checking_lag: Some(Duration::from_millis(1500)),
        violated_keys: 2,
        cannot_pass: Some("pause of n2 was not confirmed".into()),
        ..before.clone()
    };
    (status.counts.ok, status.counts.unknown) = (760_076_000, 40_004_000);
    (before, status)
}

#[test]
fn the_panel_fits_any_terminal() {
    let (before, status) = night();
    for planned in [0, 30, 21_600].map(Duration::from_secs) {
        for width in [2, 20, 80, 120] {
            let panel = Frame { status: &status, before: &before, planned }.panel(width);
            assert!(panel.lines().count() > 1, "{panel}");
            assert!(panel.lines().all(|row| console::measure_text_width(row) < width), "{panel}");
        }
    }
}

#[test]
fn a_plain_line_says_all_that_the_panel_does() {
    let (before, status) = night();
    let line = Frame { status: &status, before: &before, planned: Duration::from_secs(21_600) }.line();
    let wanted = [
        "5:33:22 of 6:00:00, 26:38 left",
        "38000 ok, 0 failed, 2000 unknown",
        "partition",
        "1.5 s behind",
        "2 keys violated",
        "can no longer pass",
    ];
    assert!(wanted.iter().all(|part| line.contains(part)), "{line}");
}
