//! Programs that behave, and programs that don't. None of the latter may get an `ok` or a `failed`.

use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use adapters::{
    Adapter, Client, Failure, Key, Late, Members, Program, Received, Request, Response, Target, Unsupported,
};
use futures::FutureExt;
use history::{GroupCall, Model, NodeId, lock, log, transaction};

const READ: Request = Request::Read { key: Key(1) };

fn program(script: &'static str) -> Program {
    program_for(Model::Register, script)
}

fn target_for(model: Model) -> Target {
    Target {
        revisions: false,
        nodes: vec![([127, 0, 0, 1], 7).into()],
        members: Members::new([NodeId(0)]),
        model,
        keys: 1,
        timeout: Duration::from_secs(5),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::from_secs(1),
    }
}

fn program_for(model: Model, script: &'static str) -> Program {
    Program::new(target_for(model), move || {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        Ok(command)
    })
}

async fn client(program: &Program) -> Box<dyn Client> {
    program.connect(NodeId(0)).await.unwrap()
}

async fn assert_unknown(script: &'static str, reason: &str) {
    match client(&program(script)).await.perform(READ).await {
        Err(Failure::Unknown(why)) => assert!(why.contains(reason), "{why}"),
        other => panic!("{script} gave {other:?}"),
    }
}

#[tokio::test]
async fn a_request_is_the_documented_line() {
    let echo = r#"read -r line; printf '{"id":0,"outcome":"failed","error":"%s"}\n' "$(echo $line | tr -d '"')"; cat"#;
    let swap = Request::Cas { key: Key(1), expect: None, value: b"v" };
    let line = "{id:0,f:cas,node:127.0.0.1:7,key:k1,expect:null,value:v,timeout_ms:5000}";
    assert_eq!(client(&program(echo)).await.perform(swap).await, Err(Failure::certain(line)));
}

#[tokio::test]
async fn answers_may_come_in_any_order() {
    let program = program(
        r#"read a; read b
        echo '{"id":1,"outcome":"ok","value":null}'
        echo '{"id":0,"outcome":"ok","value":""}'; cat"#,
    );
    let (mut first, mut second) = (client(&program).await, client(&program).await);
    let answers = tokio::join!(first.perform(READ), second.perform(READ));
    assert_eq!(answers, (Ok(Response::Value(Some("".into()))), Ok(Response::Value(None))));
}

#[tokio::test]
async fn a_pause_of_the_load_ends_the_process_that_has_the_pool() {
    let program = program(
        r#"id=0; while read -r line; do echo "{\"id\":$id,\"outcome\":\"ok\",\"value\":\"$$\"}"; id=$((id + 1)); done"#,
    );
    let process_id = async || match client(&program).await.perform(READ).await {
        Ok(Response::Value(Some(id))) => String::from_utf8(id.to_vec()).unwrap(),
        other => panic!("{other:?}"),
    };
    let (first, mut idle) = (process_id().await, client(&program).await);
    program.set_paused(true);
    // The old process succeeds while the new one starts.
    let (_, probe) = tokio::join!(program.close_idle_connections(), idle.perform(READ));
    probe.unwrap();
    assert!(!idle.is_open());
    drop(idle);
    assert!(process_id().await != first && process_id().await != first);
    let has_ended = async {
        while std::fs::read(format!("/proc/{first}/cmdline")).is_ok_and(|command| !command.is_empty()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), has_ended).await.unwrap();
}

#[tokio::test]
async fn the_process_that_serves_was_told_whether_the_load_is_paused() {
    let script = r#"id=0; while read -r line; do echo "{\"id\":$id,\"outcome\":\"ok\",\"value\":\"$0\"}"; id=$((id + 1)); done"#;
    let program = Program::noting_pauses(target_for(Model::Register), move |is_paused| {
        let mut command = Command::new("sh");
        command.args(["-c", script, &is_paused.to_string()]);
        Ok(command.try_into()?)
    });
    for changes in [&[true][..], &[false], &[true, false], &[true, false, true]] {
        let takeovers = changes.iter().map(async |&is_paused| {
            program.set_paused(is_paused);
            program.close_idle_connections().await;
        });
        futures::future::join_all(takeovers).await;
        let told = changes.last().unwrap().to_string();
        assert_eq!(client(&program).await.perform(READ).await, Ok(Response::Value(Some(told.into()))));
    }
}

#[tokio::test]
async fn a_delivery_is_acknowledged_by_its_receipt() {
    let program = program(
        r#"read a; echo '{"id":0,"outcome":"ok","value":"m","receipt":"r7"}'
        read b; case $b in *'"f":"ack"'*'"receipt":"r7"'*) echo '{"id":1,"outcome":"ok"}'; cat;; esac"#,
    );
    let mut client = client(&program).await;
    assert_eq!(client.perform(Request::Dequeue { key: Key(0) }).await, Ok(Response::Delivered("m".into())));
    client.acknowledge().await.unwrap();
}

#[tokio::test]
async fn a_crash_is_unknown_and_the_program_is_started_again() {
    let program = program("read a; echo 'out of cheese' >&2; exit 3");
    for _ in 0..2 {
        let mut client = client(&program).await;
        assert!(client.is_open());
        let Err(Failure::Unknown(why)) = client.perform(READ).await else { panic!("it never answers") };
        assert!(why.contains("exit status: 3") && why.contains("out of cheese"), "{why}");
        assert!(!client.is_open());
    }
}

#[tokio::test]
async fn closing_consumers_tells_the_program_and_ends_it() {
    let told = std::env::temp_dir().join(format!("faultline-close-{}", std::process::id()));
    let program = program(
        r#"read -r a; echo "$a" > "${TMPDIR:-/tmp}/faultline-close-$PPID"
        echo '{"id":0,"outcome":"failed"}'; cat"#,
    );
    drop(client(&program).await);
    program.close_consumers().await;
    assert!(std::fs::read_to_string(&told).unwrap().contains(r#""f":"close""#));
    // Only a new process answers a request that is numbered 0.
    assert!(matches!(client(&program).await.perform(READ).await, Err(Failure::Certain(_))));
    std::fs::remove_file(told).unwrap();
}

#[tokio::test]
async fn nonsense_is_unknown() {
    assert_unknown("read a; echo 'debug: hello'; cat", "printed `debug: hello`").await;
    assert_unknown(r"read a; printf '\377\n'; cat", "not a line of text").await;
    assert_unknown(r#"read a; echo '{"id":0,"outcome":"fine"}'; cat"#, "no answer").await;
    assert_unknown(r#"read a; echo '{"id":0,"outcome":"ok","val":"v"}'; cat"#, "unknown field `val`").await;
    assert_unknown(r#"read a; echo '{"id":9,"outcome":"ok","value":"v"}'; cat"#, "never made").await;
}

#[tokio::test]
async fn a_read_without_a_value_is_not_a_read_of_nothing() {
    let answer = client(&program(r#"read a; echo '{"id":0,"outcome":"ok"}'; cat"#)).await.perform(READ).await;
    assert_eq!(answer, Err(Failure::unreadable("the adapter answered ok without \"value\"")));
}

#[tokio::test]
async fn a_value_that_is_not_unicode_is_passed_on() {
    for (script, value) in [
        (r#"read a; printf '{"id":0,"outcome":"ok","value":"a\377"}\n'; cat"#, "a\u{fffd}"),
        (r#"read a; printf '%s\n' '{"id":0,"outcome":"ok","value":"a\udcff"}'; cat"#, "a\u{ff}"),
    ] {
        assert_eq!(
            client(&program(script)).await.perform(READ).await,
            Ok(Response::Value(Some(value.into())))
        );
    }
}

#[tokio::test]
async fn a_crash_has_lost_a_reply_only_if_an_operation_was_waiting() {
    let (program, (report, failures)) = (program("read a; exit 3"), std::sync::mpsc::channel());
    program.report_failures_to(Box::new(move |failure| report.send(failure.lost_reply).unwrap()));
    assert!(adapters::is_own_failure(&program.prepare().await.unwrap_err()));
    client(&program).await.perform(READ).await.unwrap_err();
    assert_eq!(failures.try_iter().collect::<Vec<_>>(), [false, true]);
}

/// A machine that is going down kills its driver next, and the run survives that. A sandbox reports a kill as 137.
#[tokio::test]
async fn a_kill_is_reported_only_after_half_a_second() {
    for script in ["read a; kill -9 $$", "read a; exit 137"] {
        let (program, began) = (program(script), std::time::Instant::now());
        client(&program).await.perform(READ).await.unwrap_err();
        assert!(began.elapsed().as_millis() >= 500, "{script}");
    }
}

#[tokio::test]
async fn a_flood_on_standard_error_is_mostly_left_out_of_the_log() {
    let log = tempfile::tempfile().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(log.try_clone().unwrap()).finish();
    // Not for this thread alone: another test that logs first would turn the call site off.
    tracing::subscriber::set_global_default(subscriber).unwrap();
    let flood = "read a; yes $(printf %0500d 0) | head -c 30000000 >&2; echo 'last words' >&2; exit 3";
    assert_unknown(flood, "last words").await;
    assert!((1 << 20..10 << 20).contains(&log.metadata().unwrap().len()));
}

#[tokio::test(start_paused = true)]
async fn a_hang_is_unknown() {
    assert_unknown("exec sleep 60", "hung").await;
}

#[tokio::test]
async fn a_call_of_a_group_model_is_the_documented_line() {
    let echo = r#"read hello; echo '{"id":0,"outcome":"ok"}'
        read -r line; printf '{"id":2,"outcome":"failed","error":"%s"}\n' "$(echo $line | tr -d '"')"; cat"#;
    let (program, renew) =
        (program_for(lock::Settings::default().into(), echo), lock::Call::Renew { token: 7 });
    let answer = client(&program).await.perform_call(Key(1), &GroupCall::Lock(renew)).await;
    let start = "{id:2,f:lock-renew,node:127.0.0.1:7,key:k1,session:1,args:{token:7},settings:{";
    assert!(matches!(&answer, Err(Failure::Certain(line)) if line.starts_with(start)), "{answer:?}");
}

#[tokio::test]
async fn a_program_that_lacks_the_model_is_refused_with_the_reason() {
    for (script, reason) in [
        (r#"read a; echo '{"id":0,"outcome":"failed","error":"no such f"}'; cat"#, "no such f"),
        (r#"read a; echo '{"id":0,"outcome":"ok","models":["log"]}'; cat"#, r#"lists the models ["log"]"#),
        ("read a; exit 3", "did not accept `hello`"),
    ] {
        let error = program_for(lock::Settings::default().into(), script).prepare().await.unwrap_err();
        let Unsupported(why) = error.downcast().unwrap();
        assert!(why.contains("lacks the lock model") && why.contains(reason), "{why}");
    }
}

/// The driver has given the operation up, and the run ends before the program would be killed as hung.
#[tokio::test(start_paused = true)]
async fn an_operation_that_is_never_answered_is_reported_at_the_end() {
    let (program, (report, failures)) = (program("exec sleep 60"), std::sync::mpsc::channel());
    program.report_failures_to(Box::new(move |failure| report.send(failure).unwrap()));
    tokio::time::timeout(Duration::from_millis(5100), client(&program).await.perform(READ))
        .await
        .unwrap_err();
    program.await_abandoned().await;
    assert!(failures.try_iter().any(|failure| failure.unanswered == Some(NodeId(0))));
}

/// A library keeps a session's client after `failed`, even if its connection is closed for good.
#[tokio::test]
async fn a_session_that_fails_a_second_after_its_last_success_is_ended_unless_it_holds_a_consumer() {
    const SECOND: Duration = Duration::from_secs(1);
    let only_commits_fail = r#"while read -r line; do id=${line#*:}
        case $line in *log-commit*) outcome=failed;; *) outcome=ok;; esac
        echo "{\"id\":${id%%,*},\"outcome\":\"$outcome\"}"; done"#;
    let program = program_for(log::Settings::default().into(), only_commits_fail);
    let commit = GroupCall::Log(log::Call::Commit(log::Commit { group: 0, offsets: Vec::new() }));
    let survives_a_failure = async |client: &mut Box<dyn Client>| {
        assert!(matches!(client.perform_call(Key(0), &commit).await, Err(Failure::Certain(_))));
        client.is_open()
    };
    let (mut dead, mut working, mut consumer) =
        (client(&program).await, client(&program).await, client(&program).await);
    drop(consumer.perform_call(Key(0), &GroupCall::Log(log::Call::Consume { group: 0 })).await);
    tokio::time::sleep(SECOND).await;

    assert!(dead.is_open(), "idleness alone ends no session");
    assert!(!survives_a_failure(&mut dead).await);
    assert!(dead.keep_open() && dead.is_open() && !dead.keep_open());
    assert!(survives_a_failure(&mut consumer).await);
    let began = std::time::Instant::now();
    drop(working.perform_call(Key(0), &GroupCall::Log(log::Call::Open { partitions: 1 })).await);
    assert!(survives_a_failure(&mut working).await || began.elapsed() >= SECOND, "as after an abort");
}

/// Gives an operation up once the program has it. The program then runs the `late` commands, and answers `leader`.
async fn late_answer(call: Option<GroupCall>, request: Request<'_>, late: &str) -> (Vec<bool>, Option<Late>) {
    let id = u8::from(call.is_some());
    let script = format!(
        r#"read a; read b; answer() {{ echo "{{\"id\":{id},$1}}"; }}; {late}
        echo '{{"id":{},"outcome":"ok"}}'; cat >/dev/null"#,
        id + 1
    );
    let program = program(script.leak());
    let (report, failures) = mpsc::channel();
    program.report_failures_to(Box::new(move |failure| report.send(failure.lost_reply).unwrap()));
    let mut client = client(&program).await;
    match &call {
        Some(call) => assert!(client.perform_call(Key(1), call).now_or_never().is_none()),
        None => assert!(client.perform(request).now_or_never().is_none()),
    }
    program.shards().await.unwrap();
    (failures.try_iter().collect(), client.late_response().unwrap().try_recv().ok())
}

async fn give_up_on(call: Option<GroupCall>, request: Request<'_>, late: &str) -> (Vec<bool>, Vec<Received>) {
    let (failures, late) = late_answer(call, request, late).await;
    (failures, late.map(|late| late.values).unwrap_or_default())
}

#[tokio::test]
async fn a_late_refusal_is_passed_on() {
    let refusal = r#"answer '"outcome":"failed","error":"no"'"#;
    let (_, late) = late_answer(None, Request::Enqueue { key: Key(1), value: b"v" }, refusal).await;
    assert_eq!(late.unwrap().outcome.err(), Some(Failure::certain("no")));
}

#[tokio::test]
async fn an_ack_that_ends_in_a_crash_or_is_unreadable_after_its_timeout_has_lost_a_reply() {
    for late in [r#"echo '{"id":1,"outcome":"unreadable"}'"#, "exit 3"] {
        let script = format!(
            r#"read a; echo '{{"id":0,"outcome":"ok","value":"m","receipt":"r"}}'
            read b; read c; {late}; echo '{{"id":2,"outcome":"ok"}}'; cat >/dev/null"#
        );
        let (program, (report, failures)) = (program(script.leak()), mpsc::channel());
        program.report_failures_to(Box::new(move |failure| report.send(failure.lost_reply).unwrap()));
        let mut client = client(&program).await;
        client.perform(Request::Dequeue { key: Key(0) }).await.unwrap();
        assert!(client.acknowledge().now_or_never().is_none());
        program.shards().await.unwrap();
        assert_eq!(Vec::from_iter(failures.try_iter()), [true], "{late}");
    }
}

#[tokio::test]
async fn a_late_answer_that_is_unreadable_or_a_crash_has_lost_a_reply() {
    for late in [r#"answer '"outcome":"unreadable"'"#, r#"answer '"outcome":"ok"'"#, "exit 3", "echo what"] {
        assert_eq!(give_up_on(None, READ, late).await, (vec![true], vec![]), "{late}");
    }
    for fields in [r#""outcome":"unknown""#, r#""outcome":"failed""#, r#""outcome":"ok","value":null"#] {
        assert_eq!(give_up_on(None, READ, &format!("answer '{fields}'")).await, (vec![], vec![]), "{fields}");
    }
}

#[tokio::test]
async fn the_values_of_a_late_answer_are_passed_on_if_a_prompt_answers_would_be() {
    let (key, value) = (Key(1), b"w".as_slice());
    let swap = Request::Cas { key, expect: None, value };
    let steps = vec![transaction::Step::Read { key: 3.into() }];
    let call = || Some(GroupCall::Transaction(transaction::Call::Txn { steps: steps.clone() }));
    for (call, request, fields, is_read) in [
        (None, READ, r#""outcome":"ok","value":"v""#, true),
        (None, Request::ReadList { key }, r#""outcome":"ok","values":["v"]"#, true),
        (None, Request::Dequeue { key }, r#""outcome":"ok","value":"v","receipt":"r""#, true),
        (None, swap, r#""outcome":"ok","swapped":false,"found":"v""#, true),
        (None, swap, r#""outcome":"ok","swapped":true,"found":"v""#, false),
        (None, Request::Write { key, value }, r#""outcome":"ok","value":"v""#, false),
        (call(), READ, r#""outcome":"ok","reply":{"refused":false,"results":[{"list":["v"]}]}"#, true),
        (call(), READ, r#""outcome":"failed","received":[{"key":3,"value":"v"}]"#, true),
    ] {
        let values =
            Vec::from_iter(is_read.then(|| Received { key: call.as_ref().map(|_| 3), value: "v".into() }));
        assert_eq!(
            give_up_on(call, request, &format!("answer '{fields}'")).await,
            (vec![], values),
            "{fields}"
        );
    }
}

#[tokio::test]
async fn a_late_answer_passes_on_what_a_refused_transaction_found_and_any_result_that_has_no_step() {
    let steps = vec![transaction::Step::Cas { key: 3.into(), expect: None, value: "w".into() }];
    let call = GroupCall::Transaction(transaction::Call::Txn { steps });
    let fields = r#""outcome":"ok","reply":{"refused":true,"results":[{"list":["v"]},{"list":["x"]}]}"#;
    let values = [(Some(3), "v"), (None, "x")].map(|(key, value)| Received { key, value: value.into() });
    assert_eq!(give_up_on(Some(call), READ, &format!("answer '{fields}'")).await, (vec![], values.into()));
}

/// The run's verdict may excuse such an operation by a fault, and the exit must not undo that.
#[tokio::test]
async fn a_program_that_exits_at_close_has_lost_no_reply_of_an_operation_that_was_given_up() {
    let (program, (report, failures)) = (program("read a; read b; exit 0"), mpsc::channel());
    program.report_failures_to(Box::new(move |failure| report.send(failure.lost_reply).unwrap()));
    let mut client = client(&program).await;
    assert!(client.perform(READ).now_or_never().is_none());
    program.close_consumers().await;
    assert_eq!(failures.try_iter().collect::<Vec<_>>(), [false]);
}

#[tokio::test]
async fn a_copy_that_is_never_prepared_gets_hello_first_too() {
    let script = r#"read a; case $a in *hello*) echo '{"id":0,"outcome":"ok","models":["lock"]}';; *) exit;; esac
        read b; echo '{"id":1,"outcome":"ok","leader":"127.0.0.1:7"}'; cat"#;
    let program = program_for(lock::Settings::default().into(), script);
    assert_eq!(program.shards().await.unwrap()[0].leader, Some(NodeId(0)));
}

#[tokio::test(start_paused = true)]
async fn an_action_is_no_hang_until_its_own_timeout_has_passed() {
    let program = program("exec sleep 60");
    let mut action = program.perform_action("vacuum", NodeId(0));
    assert!(tokio::time::timeout(Duration::from_secs(69), &mut action).await.is_err());
    assert!(action.await.unwrap_err().to_string().contains("unanswered for 70s"));
}

#[tokio::test]
async fn an_action_is_told_its_own_timeout() {
    let script =
        r#"read a; case $a in *'"timeout_ms":60000'*) echo '{"id":0,"outcome":"ok"}';; *) exit;; esac; cat"#;
    program(script).perform_action("vacuum", NodeId(0)).await.unwrap();
}

#[tokio::test]
async fn a_request_has_its_callers_timeout() {
    let echo = r#"read -r line; printf '{"id":0,"outcome":"failed","error":"%s"}\n' "${line##*:}"; cat"#;
    let program = program(echo);
    let mut client = client(&program).await;
    client.set_timeout(Duration::from_secs(7));
    assert_eq!(client.perform(READ).await, Err(Failure::certain("7000}")));
}

#[tokio::test]
async fn a_session_whose_failure_may_be_a_timeout_is_not_used_again() {
    let always_fails =
        r#"while read -r line; do id=${line#*:}; echo "{\"id\":${id%%,*},\"outcome\":\"failed\"}"; done"#;
    let program = program_for(log::Settings::default().into(), always_fails);
    for (timeout, is_kept) in [(Duration::from_secs(3600), true), (Duration::ZERO, false)] {
        let mut client = client(&program).await;
        client.set_timeout(timeout);
        let answer = client.perform_call(Key(0), &GroupCall::Log(log::Call::Consume { group: 0 })).await;
        assert!(matches!(answer, Err(Failure::Certain(_))));
        assert_eq!((client.keep_open(), client.is_open()), (false, is_kept));
    }
}
