use super::*;

#[test]
fn variable_parts_are_masked() {
    for (event, kind) in [
        ("wal/0000000000000000-00000000000003e8.wal", "wal/#-#.wal"),
        ("version-2/log.1a", "version-#/log.#"),
        ("snap/tmp482910377", "snap/#"),
        ("snap/db", "snap/db"),
        ("n12/2F_FAUL3X9ABCDEF/é*", "n#/#_#/é#"),
    ] {
        assert_eq!(mask(event), kind);
    }
}

#[test]
fn a_pattern_matches_a_whole_kind() {
    for (pattern, expected) in [
        ("fsync wal/#.log", true),
        ("fsync wal/*.log", true),
        ("*", true),
        ("*sync *l/*", true),
        ("fsync #", false),
        ("fsync wal", false),
        ("*.log*.log", false),
        ("fsync wal/#*#.log", false),
    ] {
        assert_eq!(matches(pattern, "fsync wal/#.log"), expected, "{pattern}");
    }
}

#[test]
fn a_trigger_fires_once_at_its_nth_match_and_names_what_came_before() {
    let mut watch = Watch::default();
    let (any_of, except) = (vec!["write *".into()], vec!["write b".into()]);
    watch.arm(7, Trigger { any_of, except, nth: 2, when: When::After, reaction: Reaction::Kill });
    let mut hits = Vec::new();
    for kind in ["write a", "write b", "write b", "fsync a", "write c", "write d"] {
        assert!(watch.observe(Duration::ZERO, When::Before, kind, kind).is_empty());
        hits.extend(watch.observe(Duration::ZERO, When::After, kind, kind));
    }
    let [hit] = &hits[..] else { panic!("{hits:?}") };
    assert_eq!((hit.id, hit.kind.as_str()), (7, "write c"));
    assert_eq!(hit.preceding, ["write a", "write b", "fsync a"]);
    let repeats = watch.take_trace(Duration::ZERO).into_iter().filter(|entry| entry.kind == "write b");
    assert_eq!(repeats.map(|entry| entry.count).sum::<u32>(), 2);
}

#[test]
fn lines_that_differ_only_in_their_numbers_are_one_kind() {
    for (line, kind) in [
        (
            "2027-01-05T01:34:07.081200Z  INFO leading group-1 in term 3",
            "log: INFO leading group-# in term #",
        ),
        ("\x1b[2m2027-01-05T01:34:07Z\x1b[0m \x1b[32m INFO\x1b[0m saved", "log: INFO saved"),
        ("[2027-01-05 01:34:07,081] synced in 1.5ms", "log: synced in #"),
        ("[2027-01-05 01:34:09,002] synced in 870µs", "log: synced in #"),
        ("voters [1, 2, 3] at 198.18.0.2:2380, 5 snapshots", "log: voters [#] at # snapshots"),
        (
            r#"{"ts":"2027-01-05T01:34:07Z","msg":"8e9e05c52164694d is leader"}"#,
            r##"log: {"ts":"#","msg":"# is leader"}"##,
        ),
    ] {
        assert_eq!(kind_of_line(line), kind);
    }
}

#[test]
fn lines_are_whole_and_bounded_however_they_are_written() {
    let mut lines = Lines::default();
    for output in ["one\n\ntw", "o\n", &"x".repeat(90_000), "x\nunfinished"] {
        lines.feed(output.as_bytes());
    }
    let lines = lines.take();
    assert_eq!(lines, ["one", "two", &"x".repeat(65_536)]);
    assert_eq!(head_of(&lines[2]), "x".repeat(240));
}
