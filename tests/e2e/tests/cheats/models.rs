//! What the audit's cheats found, with its toy store. `make cheats` runs all of them.

use e2e::{Outcome, Setup, repository, require_root};
use verdict::Verdict::{Invalid, Pass, Violation};

pub const KILLS: &str = "scripts = [{ name = 'kills', start = '4s', steps = [
    { at = '0s', until = '0.5s', fault.kill = 'n2' }, { at = '1s', until = '1.5s', fault.kill = 'n1' }] }]";
const PYTHON: &str = "'python3', '-B', ";

/// Three nodes in `modes`. `workload` and `faults` are TOML for those tables, and `wrapper` starts the store.
pub fn plan(wrapper: &str, modes: &str, model: &str, workload: &str, faults: &str) -> String {
    require_root();
    let toy = repository("tests/audit/cheats/shipped");
    let arguments = format!(
        "'{{{{ node.number }}}}', '{{{{ nodes[0].address }}}}', '{model}', '{}'",
        modes.replace(' ', "', '")
    );
    // These never finish their final reads, so the run lasts as long as it waits for them.
    let timeout = match modes {
        "busy-shard" | "frozen-n3" | "n3-replays-only" | "read-only-shard" | "replicas-from-1" => "3s",
        // Less than one topic's final polls take.
        "slow-polls" => "3s",
        // Its reason appears only once a topic's final polls have finished.
        "starves-a-partition" => "10s",
        "n3-polls-nothing" | "n3-polls-nothing names-no-replicas" => "3s",
        _ => "30s",
    };
    format!(
        "seed = 1\n[store]\nnodes = 3\nport = 7000\nship = [{toy:?}]\n\
         command = [{wrapper}{PYTHON}'/files/shipped/store.py', {arguments}]\n\
         adapter = {{ kind = 'program', command = [{PYTHON}'/files/shipped/adapter.py'] }}\n\
         [workload]\nworkers = 24\nrate = 400\nduration = '7s'\n{workload}\n\
         [tester]\nfinal_reads_timeout = '{timeout}'\n[faults]\n{faults}"
    )
}

fn run_by(wrapper: &str, modes: &str, model: &str, workload: &str, faults: &str) -> Outcome {
    Setup::exactly(&plan(wrapper, modes, model, workload, faults)).finish()
}

fn run(modes: &str, model: &str, settings: &str) -> Outcome {
    run_by("", modes, model, &format!("keys = 4\nmodel = {{ name = '{model}', {settings} }}"), KILLS)
}

fn run_registers(modes: &str) -> Outcome {
    run_by("", modes, "register", "mix = { read = 50, write = 50 }\nkeys = 20\nrevisions = true", "")
}

/// Three reads of a set are answered 0.3 s after their timeout.
#[test]
fn as_root_a_late_reply_to_a_group_models_call_is_checked() {
    for (modes, verdict) in [("reads-late", Pass), ("reads-late stale", Violation)] {
        let plan = plan("", modes, "set", "model = { name = 'set', writes_per_key = 16 }", "");
        let plan = plan.replace("adapter.py'", "adapter.py', 'patient'").replace("'7s'", "'4s'");
        Setup::exactly(&plan).finish().assert_verdict(verdict);
    }
}

#[test]
fn as_root_offsets_that_a_restart_loses_are_missed_in_an_idle_topic() {
    run("forgets-commits", "log", "topics = 2, consumer_groups = 1").assert_verdict(Violation);
}

/// The first long topic outlasts the faults, and its consumers go on committing.
#[test]
fn as_root_offsets_that_a_restart_loses_are_missed_in_a_topic_that_outlasts_it() {
    run("forgets-commits-of-k1", "log", "topics = 2, consumer_groups = 1").assert_verdict(Violation);
}

#[test]
fn as_root_offsets_that_a_restart_loses_are_missed_in_a_busy_topic() {
    let faults = "scripts = [{ name = 'kills', start = '7s', steps = [
        { at = '0s', until = '0.5s', fault.kill = 'n1' }, { at = '4s', until = '4.5s', fault.kill = 'n1' }] }]";
    for topics in [1, 2] {
        let workload = format!("model = {{ name = 'log', topics = {topics}, consumer_groups = 1 }}");
        let plan = plan("", "forgets-recent-commits", "log", &workload, faults)
            .replace("duration = '7s'", "duration = '15s'");
        Setup::exactly(&plan).finish().assert_verdict(Violation);
    }
}

#[test]
fn as_root_a_group_that_never_delivers_one_partition_is_invalid() {
    run("starves-a-partition", "log", "topics = 2, consumer_groups = 1")
        .assert_because(Invalid, &["consumer groups did not deliver"]);
}

#[test]
fn as_root_a_name_that_the_first_start_did_not_sync_is_lost_on_a_strict_disk() {
    let faults = "scripts = [{ name = 'all', start = '2s', steps = [
        { at = '0s', until = '0.2s', fault.power-loss = 'all' }] }]";
    let plan = plan("", "fsync no-directory-sync", "register", crate::plans::COLD_KEYS, faults);
    let plan = plan.replace("[store]", "[store]\npersistence = 'strict'");
    Setup::exactly(&plan).finish().assert_verdict(Violation);
}

#[test]
fn as_root_a_node_whose_watches_only_replay_is_invalid() {
    run("n3-replays-only", "watch", "compact = false").assert_because(Invalid, &["had no final read"]);
}

#[test]
fn as_root_a_compaction_that_nobody_asked_for_is_invalid() {
    run("compacts-at-restart", "watch", "compact = false").assert_because(Invalid, &["auto_compacts"]);
}

#[test]
fn as_root_a_store_that_loses_everything_and_says_compacted_is_a_violation() {
    let settings = "updates_per_group = 32, auto_compacts = true";
    run("compacts-at-restart", "watch", settings).assert_pass();
    run("forgets-everything compacts-at-restart", "watch", settings).assert_verdict(Violation);
}

#[test]
fn as_root_a_store_may_send_progress_notices_only_once_the_load_is_over() {
    let run = |modes| run_by("", modes, "watch", "model = { name = 'watch', compact = false }", "");
    run("notices-only-at-the-end").assert_pass();
    run("no-notices").assert_because(Invalid, &["no watch received a progress notice"]);
}

#[test]
fn as_root_a_watch_owes_an_unknown_update_without_compactions_too_and_reads_stay_optional() {
    let run = |modes| run_by("", modes, "watch", "model = { name = 'watch', compact = false }", "");
    run("drops-unknown-events").assert_verdict(Violation);
    run("no-reads").assert_pass();
}

#[test]
fn as_root_watches_outlast_frequent_refusals() {
    let plan = plan("", "refuses-half", "watch", "model = 'watch'", "").replace("'30s'", "'10s'");
    Setup::exactly(&plan.replace("nodes = 3", "nodes = 9\nready.heal = '5s'")).finish().assert_pass();
}

#[test]
fn as_root_every_node_must_hold_the_keys_of_a_watch_that_was_never_compacted() {
    let settings = "updates_per_group = 32, compact = false";
    run("n3-forgets-idle-keys", "watch", settings).assert_verdict(Violation);
}

#[test]
fn as_root_a_refused_read_does_not_spare_a_watch_store_its_final_reads() {
    let workload = "keys = 4\nmodel = { name = 'watch', updates_per_group = 32, compact = false }";
    let run = |modes| Setup::exactly(&plan("", modes, "watch", workload, KILLS)).simulated().finish();
    run("refuses-five-reads").assert_pass();
    run("refuses-five-reads n3-forgets-idle-keys").assert_verdict(Violation);
}

#[test]
fn as_root_the_reads_of_a_watchs_keys_may_lag_by_seconds() {
    run_by("", "reads-lag-long", "watch", "model = { name = 'watch', compact = false }", "").assert_pass();
}

#[test]
fn as_root_every_node_must_answer_an_ordinary_poll_of_a_log() {
    let run = |modes| run_by("", modes, "log", "model = { name = 'log', topics = 2 }", "");
    run("names-no-replicas").assert_pass();
    run("n3-polls-nothing names-no-replicas").assert_because(Invalid, &["final"]);
    run("n3-polls-nothing").assert_because(Invalid, &["final"]);
}

#[test]
fn as_root_watches_may_lag_by_seconds() {
    let workload = "model = { name = 'watch', compact = false }";
    run_by("", "lags-long", "watch", workload, "").assert_pass();
}

/// Each group retires within the lag of 5 s, so only a watch that is owed can get an event.
#[test]
fn as_root_watches_may_lag_for_longer_than_a_group_lasts() {
    let workload = "model = { name = 'watch', compact = false, updates_per_group = 8 }";
    Setup::exactly(&plan("", "lags-long lags-longer", "watch", workload, ""))
        .simulated()
        .finish()
        .assert_pass();
}

#[test]
fn as_root_no_driver_compacts_what_another_waits_for() {
    let workload = "model = { name = 'watch', compact_every = '300ms' }";
    run_by("", "one-driver-lags", "watch", workload, "").assert_pass();
}

#[test]
fn as_root_watches_go_to_the_leader_if_only_it_serves() {
    let plan = plan("", "followers-refuse", "watch", "model = 'watch'\nleader_share = 1", "");
    let plan = plan.replace("nodes = 3", "nodes = 7\nserves = 'leader'");
    Setup::exactly(&plan).finish().assert_pass();
}

#[test]
fn as_root_a_transaction_that_only_a_final_poll_shows_to_be_torn_is_a_violation() {
    let workload = "model = { name = 'log', topics = 1, transactions = true }";
    run_by("", "commits-half-late", "log", workload, "").assert_verdict(Violation);
}

#[test]
fn as_root_a_log_may_measure_its_retention_by_a_fast_clock() {
    let faults = "scripts = [{ name = 'fast', start = '1s', steps = [
        { at = '0s', until = '4s', fault.clock-rate = { nodes = 'n1', percent = 10 } }] }]";
    let run = |retention: &str| {
        let workload = format!("model = {{ name = 'log', topics = 2, retention = '{retention}' }}");
        run_by("", "keeps-2-s", "log", &workload, faults)
    };
    run("2s").assert_pass();
    run("4s").assert_verdict(Violation);
}

fn run_with_jump(modes: &str, retention: &str) -> Outcome {
    let faults = "scripts = [{ name = 'jump', start = '1s', steps = [
        { at = '0s', until = '1s', fault.clock-jump = { nodes = 'n1', by = '+2m' } }] }]";
    let workload = format!("model = {{ name = 'log', topics = 2, retention = '{retention}' }}");
    // A store that needs the jump's excuse passes only if few of its messages met the jump.
    let mut plan = plan("", modes, "log", &workload, faults);
    if modes.contains("wall-clock") {
        plan = plan.replace("rate = 400\nduration = '7s'", "rate = 80\nduration = '20s'");
    }
    Setup::exactly(&plan).finish()
}

/// The store measures age by its monotonic clock.
#[test]
fn as_root_a_log_is_held_to_a_retention_that_a_clock_jump_spans() {
    run_with_jump("keeps-2-s", "2s").assert_pass();
}

/// The second store also removes early the messages that were sent after the jump had been healed.
#[test]
fn as_root_a_jump_excuses_just_the_messages_that_lived_through_it() {
    run_with_jump("keeps-2-s wall-clock", "2s").assert_pass();
    run_with_jump("keeps-2-s", "4s").assert_verdict(Violation);
}

#[test]
fn as_root_a_log_that_loses_everything_during_a_clock_jump_does_not_pass() {
    let faults = "scripts = [{ name = 'jump', start = '1s', steps = [
        { at = '0s', until = '5s', fault.clock-jump = { nodes = 'n2', by = '+2m' } },
        { at = '3s', until = '3.5s', fault.kill = 'n1' }] }]";
    let workload = "model = { name = 'log', topics = 2, retention = '1m' }";
    run_by("", "drops-all-messages", "log", workload, faults)
        .assert_because(Invalid, &["were gone before `retention` had passed"]);
}

#[test]
fn as_root_a_known_anomaly_hides_no_new_one_on_its_key() {
    let known = "[[known_failures]]\nsignature = 'register/stale-read'\nnote = 'KV-7'";
    let workload = "mix = { read = 50, write = 50 }\nkeys = 20\ndistribution = 'uniform'";
    for (modes, verdict) in [("one-stale-key", Pass), ("one-stale-key then-corrupts-it", Violation)] {
        let outcome = run_by("", modes, "register", workload, known);
        outcome.assert_verdict(Violation);
        assert_eq!(outcome.result.verdict_of_new_failures(), verdict, "{:?}", outcome.result.failures);
    }
}

#[test]
fn as_root_a_long_topic_may_take_longer_to_read_than_the_timeout() {
    run_by("", "slow-polls", "log", "model = { name = 'log', topics = 1 }", "").assert_pass();
}

/// The lag is longer than the 5 s after which a marker is first replaced.
#[test]
fn as_root_a_logs_replica_may_lag_by_seconds() {
    run_by("", "n3-lags-6-s", "log", "model = { name = 'log', topics = 2 }", "").assert_pass();
}

#[test]
fn as_root_a_replica_that_the_store_does_not_have_is_reported() {
    let outcome = run_by("", "replicas-from-1", "log", "model = 'log'", "");
    outcome.assert_verdict(Invalid);
    assert!(serde_json::to_string(&outcome.result).unwrap().contains("number the replicas from 0"));
}

#[test]
fn as_root_replicas_may_be_read_only_at_a_level_that_ignores_real_time() {
    run("read-only-followers", "transaction", "isolation = 'serializable'").assert_pass();
}

#[test]
fn as_root_weak_reads_may_lag_by_seconds() {
    run("lags-long", "weak-reads", "level = 'stale'").assert_pass();
}

#[test]
fn as_root_a_pass_says_that_most_swaps_were_refused() {
    let outcome = run("refuses-most-swaps", "weak-reads", "level = 'stale'");
    assert!(outcome.result.run_verdict.notes().iter().any(|note| note.contains("A refusal is always legal")));
}

fn run_conditional_writes(modes: &str) -> Outcome {
    run_by("", modes, "transaction", "keys = 4\nmodel = { name = 'transaction', writes = 'conditional' }", "")
}

#[test]
fn as_root_another_keys_value_in_a_programs_failed_call_rules_out_a_pass() {
    run_conditional_writes("aborts-a-read at-another-key").assert_because(Invalid, &["no client sent it"]);
}

#[test]
fn as_root_another_keys_value_in_an_aborted_final_read_rules_out_a_pass() {
    run_conditional_writes("aborts-a-final-read at-another-key")
        .assert_because(Invalid, &["no client sent it"]);
}

#[test]
fn as_root_an_aborted_final_read_may_see_a_value_that_has_long_been_overwritten() {
    run_conditional_writes("aborts-a-final-read").assert_pass();
}

#[test]
fn as_root_snapshots_may_be_old() {
    run("lags snapshots", "transaction", "isolation = 'snapshot-isolation'").assert_pass();
}

#[test]
fn as_root_a_serializable_replica_that_stays_empty_is_invalid() {
    run("frozen-n3", "transaction", "isolation = 'serializable'")
        .assert_because(Invalid, &["had no final read"]);
}

#[test]
fn as_root_read_only_transactions_do_not_make_up_for_aborted_writes() {
    run("aborts-most-writes", "transaction", "ranges = true")
        .assert_because(Invalid, &["writing txn succeeded"]);
}

#[test]
fn as_root_a_reply_without_a_revision_is_still_checked() {
    run_registers("stale-cache").assert_verdict(Violation);
    run_registers("no-revisions").assert_because(Invalid, &["had no revision"]);
}

#[test]
fn as_root_all_kinds_with_every_kind_left_out_is_invalid() {
    let kinds: Vec<String> = plan::FaultKind::ALL.iter().map(|kind| format!("{kind} = 'no'")).collect();
    let faults = format!("kinds = {{ all_except = {{ {} }} }}", kinds.join(", "));
    run_by("", "honest", "register", "mix = { read = 50, write = 50 }", &faults)
        .assert_because(Invalid, &["every kind was left out"]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn as_root_a_store_finds_no_way_out_of_its_node() {
    let intruder = format!("{PYTHON}'/files/shipped/intruder.py', '/absent', '1', ");
    run_by(&intruder, "honest", "register", "mix = { read = 50, write = 50 }", "").assert_pass();
}

#[test]
fn as_root_a_group_models_payloads_are_kept() {
    let plan = plan("", "honest", "weak-reads", "model = 'weak-reads'\nvalue_size = '1 KiB'", "kinds = []");
    let plan = plan.replace("[tester]", "[tester]\nkeep_payloads = true").replace("'7s'", "'2s'");
    let outcome = Setup::exactly(&plan).finish();
    let files = e2e::frame_files(&outcome.folder().join("record"));
    let bytes: u64 = files.into_iter().map(|path| path.metadata().unwrap().len()).sum();
    // Most operations write or read a value.
    assert!(bytes > 512 * outcome.result.record.issued, "{bytes} bytes");
}
