//! The lines of a node's log that bear on a store failure. A log may be gigabytes, so little of it is read.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anstream::adapter::strip_str;
use history::{NodeId, Time};
use results::events::FATAL_WORDS;
use results::{LogSpan, StoreFailure, StoreFailureKind};

/// Enough for the stack dump that a Go or Java program prints after the line that says what went wrong.
const BYTES: u64 = 256 << 10;
/// All that a node logged shortly before a crash is read, up to this much. A dump of many threads takes megabytes.
const MAX_RECENT_BYTES: u64 = 32 << 20;
const LAST_LINES: usize = 8;
/// Earlier messages that are quoted because they contain one of [`FATAL_WORDS`]: the first, and the last of the others.
const FATAL_LINES: usize = 4;
const LONGEST_LINE: usize = 300;
/// The start of every line that a node's init adds to the log.
const INIT_PREFIX: &str = "faultline: ";
const STARTED_LINE: &str = "faultline: started the store\n";
/// What a JVM's answer to the tester's request for its stacks begins with. Its frames name exceptions that were never thrown.
const JVM_THREAD_DUMP: &str = "Full thread dump ";
/// A store has survived what it logged this long before the wait for its recovery. Few faults last longer.
const MAX_FATAL_LINE_AGE: Duration = Duration::from_secs(300);
/// A store logs exceptions and aborts that it survives. One from before this can't name a crash, or every later crash would
/// share its signature.
const RECENT: Duration = Duration::from_secs(2);
const OLD_LINES_END: &str = "logged over 2 s before the crash";
/// Among a crash's quoted lines, if its message may be among those that could not be read.
pub(crate) const LINES_MISSING: &str = "faultline: the log lacks some lines";

/// What `node` logged up to its `failure`, since it was last started.
pub(crate) fn before(logs: &Path, node: NodeId, failure: &StoreFailure) -> io::Result<Vec<String>> {
    let (kind, at) = (failure.kind, failure.during.until);
    let file = results::open_log(logs, node)?;
    let log_spans = LogSpan::all(logs, node).unwrap_or_default();
    let later = log_spans.iter().find(|log_span| log_span.after.0 > at.0);
    let mut end = later.map_or(file.metadata()?.len(), |log_span| log_span.bytes.start);
    if let Some(id) = &failure.exit_id {
        end = end_of_exit(&file, id, end)?.unwrap_or(end);
    }
    let is_crash = kind == StoreFailureKind::Crash;
    let last_old = log_spans.iter().rfind(|log_span| may_be_old(log_span, at));
    let recent = if is_crash { last_old.map_or(0, |old| old.bytes.end.min(end)) } else { end };
    let start = recent.clamp(end.saturating_sub(MAX_RECENT_BYTES), end.saturating_sub(BYTES));
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    if start > recent {
        bytes
            .splice(..0, format!("{INIT_PREFIX}{} {}\n", start - recent, results::LOG_GAP_LINE).into_bytes());
    } else if is_crash {
        let old = (recent - start) as usize;
        if let Some(line_end) = bytes[..old].iter().rposition(|&byte| byte == b'\n') {
            bytes.splice(
                line_end..line_end,
                format!("\n{INIT_PREFIX}the lines above may have been {OLD_LINES_END}").into_bytes(),
            );
        }
    }
    let text = strip_str(&String::from_utf8_lossy(&bytes)).to_string();
    let last_id = text.lines().rev().find_map(exit_id_on);
    if failure.exit_id.as_deref().zip(last_id).is_some_and(|(ours, last)| ours != last) {
        return Ok(vec![LINES_MISSING.to_owned()]);
    }
    let text =
        text.rsplit_once(JVM_THREAD_DUMP).filter(|_| !is_crash).map_or(&text[..], |(before, _)| before);
    Ok(select(text, kind))
}

/// The first line of a panic or the like that `node` logged between its last start and the end of a missed recovery. A node
/// that is stuck often goes on logging, so that may be far before the [last lines](before).
pub(crate) fn first_fatal_line(
    logs: &Path,
    node: NodeId,
    failure: &StoreFailure,
) -> io::Result<Option<String>> {
    let (file, spans) = (results::open_log(logs, node)?, LogSpan::all(logs, node).unwrap_or_default());
    let later = spans.iter().find(|span| span.after.0 > failure.during.until.0);
    let end = file.metadata()?.len().min(later.map_or(u64::MAX, |span| span.bytes.start));
    let old = spans.iter().rfind(|span| (span.by + MAX_FATAL_LINE_AGE).0 < failure.during.from.0);
    let start = old.map_or(0, |span| span.bytes.end).clamp(end.saturating_sub(MAX_RECENT_BYTES), end);
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    let text = strip_str(&String::from_utf8_lossy(&bytes)).to_string();
    let since_start = text.rsplit(STARTED_LINE).next().unwrap_or_default();
    let lines = Vec::from_iter(
        since_start.lines().map(str::trim_end).take_while(|line| !line.starts_with(JVM_THREAD_DUMP)),
    );
    let is_fatal = |&index: &usize| {
        let message = Message::at(&lines, index, &FATAL_WORDS).filter(|message| !message.is_frame);
        let is_routine = || is_handled(&lines, index) || results::events::is_routine_line(lines[index]);
        message.is_some() && !lines[index].starts_with(INIT_PREFIX) && !is_routine()
    };
    let message = (0..lines.len()).find(is_fatal).and_then(|index| Message::at(&lines, index, &FATAL_WORDS));
    Ok(message.map(|message| lines[message.lines].join(" ").chars().take(LONGEST_LINE).collect()))
}

/// A span is long if no controller dated the log for a while. The first has all that came before the run's clock began.
fn may_be_old(log_span: &LogSpan, crash: Time) -> bool {
    log_span.by.0 < crash.0 && (log_span.after == Time(0) || (log_span.after + RECENT).0 < crash.0)
}

/// Where the log's last line on the exit with this `id` ends. Logs are dated only to 200 ms, so that may be on either side
/// of the offset `near`, and other exits may lie between.
fn end_of_exit(file: &File, id: &str, near: u64) -> io::Result<Option<u64>> {
    let from = near.saturating_sub(4 * BYTES);
    let mut bytes = vec![0; file.metadata()?.len().min(near + BYTES).saturating_sub(from) as usize];
    file.read_exact_at(&mut bytes, from)?;
    let (mut end, line_end) = (from + bytes.len() as u64, format!("{id}\n"));
    for line in bytes.split_inclusive(|byte| *byte == b'\n').rev() {
        if line.ends_with(line_end.as_bytes()) {
            return Ok(Some(end));
        }
        end -= line.len() as u64;
    }
    Ok(None)
}

fn exit_id_on(line: &str) -> Option<&str> {
    Some(&line[line.rfind('#').filter(|_| line.contains(results::EXIT_LOG_LINE))?..])
}

fn select(text: &str, kind: StoreFailureKind) -> Vec<String> {
    let mut lines: Vec<&str> = text.lines().map(str::trim_end).filter(|line| !line.is_empty()).collect();
    // Logs are dated only to 200 ms, so the text may reach into the node's next start.
    if kind == StoreFailureKind::Crash
        && let Some(exit) = lines.iter().rposition(|line| line.contains(results::EXIT_LOG_LINE))
    {
        let last = lines[exit];
        lines.truncate(exit);
        // A server and its wrapper each have a line, with one id.
        let is_same = |line: &str| exit_id_on(line).is_some_and(|id| Some(id) == exit_id_on(last));
        lines.retain(|line| !(is_same(line) && line.starts_with(INIT_PREFIX)));
        let is_another = |line: &&str| line.contains(results::EXIT_LOG_LINE) && !is_same(line);
        lines.drain(..lines.iter().rposition(is_another).map_or(0, |index| index + 1));
        lines.push(last);
    }
    let is_gap = |line: &&str| line.contains(INIT_PREFIX) && line.ends_with(results::LOG_GAP_LINE);
    let has_gap = lines.iter().rev().take_while(|line| !line.ends_with(OLD_LINES_END)).any(is_gap);
    let missing = (has_gap && kind == StoreFailureKind::Crash).then(|| LINES_MISSING.to_owned());
    let last = lines.len().saturating_sub(LAST_LINES);
    let started = lines[..last].iter().rposition(|line| line.starts_with(INIT_PREFIX)).unwrap_or(0);
    let (lines, last) = (&lines[started..], last - started);
    let unhandled = (0..last).filter(|&index| !is_handled(lines, index));
    let mut fatal = distinct(unhandled.filter_map(|index| Message::at(lines, index, &FATAL_WORDS)));
    if fatal.len() > FATAL_LINES {
        fatal.drain(1..=fatal.len() - FATAL_LINES);
    }
    let error = last_words(lines)
        .and_then(|index| Message::at(lines, index, &["error"]))
        .filter(|_| !fatal.is_empty());
    let quoted: BTreeSet<usize> =
        fatal.into_iter().chain(error).flat_map(|it| it.lines).chain(last..lines.len()).collect();
    let quoted = quoted.into_iter().map(|index| lines[index].chars().take(LONGEST_LINE).collect());
    missing.into_iter().chain(quoted).collect()
}

/// Whether a crashed node may have logged a message that its quoted `lines` lack.
pub(crate) fn is_partial(lines: &[String]) -> bool {
    lines.iter().any(|line| line.contains(LINES_MISSING))
}

/// What a store logged that may say why it crashed.
struct Message {
    lines: Range<usize>,
    /// Without the text that precedes it on its line.
    text: String,
    /// Whether it only names a function, such as `panic`, in a stack dump.
    is_frame: bool,
}

impl Message {
    /// The message that begins at the first of `words` on the line of this `index`, or at a "recovered" before that.
    fn at(lines: &[&str], index: usize, words: &[&str]) -> Option<Message> {
        let (line, lowercase) = (lines[index], lines[index].to_ascii_lowercase());
        // Redis's crash report lists the errors that its clients happened to get, such as `errorstat_EXECABORT`.
        let start = words
            .iter()
            .filter_map(|word| lowercase.find(word))
            .min()
            .filter(|_| !line.starts_with("errorstat_"))?;
        let start = lowercase[..start].find("recovered").unwrap_or(start);
        let next = lines.get(index + 1).and_then(|&next| match line.ends_with("ASSERTION FAILED ===") {
            // Redis says which assertion on the next line, after its role and the date.
            true => next.find("==> ").map(|start| &next[start..]),
            false => line.ends_with(':').then_some(next),
        });
        let is_call = line.ends_with(')')
            && line
                .split_once('(')
                .is_some_and(|(name, rest)| !name.contains(' ') && !rest.starts_with("): "));
        Some(Message {
            lines: index..index + 1 + usize::from(next.is_some()),
            text: [&line[start..], next.unwrap_or_default()].join(" ").trim_end().to_owned(),
            is_frame: is_call || line.starts_with(char::is_whitespace),
        })
    }
}

/// The first of `messages`, and each later one that is no frame and has words that no earlier one has together.
fn distinct(messages: impl Iterator<Item = Message>) -> Vec<Message> {
    let (mut distinct, mut seen) = (Vec::new(), Vec::<BTreeSet<String>>::new());
    for message in messages {
        let words: BTreeSet<String> = constant_words(&message.text).map(str::to_owned).collect();
        if distinct.is_empty() || !message.is_frame && !seen.iter().any(|earlier| words.is_subset(earlier)) {
            distinct.push(message);
            seen.push(words);
        }
    }
    distinct
}

/// Words with a digit in them are mostly times, addresses, indexes and line numbers. An asserted expression is source
/// code, so it is one more word if it has numbers or operators.
pub(crate) fn constant_words(message: &str) -> impl Iterator<Item = &str> {
    let tokens = message.split(|it: char| !it.is_alphanumeric() && !PAYLOAD_PUNCTUATION.contains(&it));
    let words = tokens.map(before_payload).flat_map(|token| token.split(PAYLOAD_PUNCTUATION));
    let has_more =
        |expression: &&str| expression.contains(|it: char| it.is_numeric() || "<>=!&|+-*/%".contains(it));
    let expressions = message.split("; ").filter_map(asserted).filter(has_more);
    words.filter(|word| !word.is_empty() && !word.contains(char::is_numeric)).chain(expressions)
}

/// A value that a run stores is 13 hexadecimal digits, and then filler of letters, digits and this punctuation.
const PAYLOAD_DIGITS: usize = 13;
const PAYLOAD_PUNCTUATION: [char; 2] = ['-', '_'];

/// Cuts a `token` after the digits of its first payload, whose filler would otherwise give new words in every run.
fn before_payload(token: &str) -> &str {
    let is_digits = |bytes: &[u8]| bytes.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    let start = token.as_bytes().windows(PAYLOAD_DIGITS).position(is_digits);
    start.map_or(token, |start| &token[..start + PAYLOAD_DIGITS])
}

/// The expression, in the assertions of Redis, glibc, musl and Rust.
fn asserted(message: &str) -> Option<&str> {
    let between = |start: &str, end: &str| Some(message.split_once(start)?.1.rsplit_once(end)?.0);
    let of_rust = || Some(message.strip_prefix("panicked at ")?.split_once(": assertion failed: ")?.1);
    (between(" '", "' is not true").or_else(|| between("Assertion `", "' failed")))
        .or_else(|| between("Assertion failed: ", " (").filter(|_| message.ends_with(')')))
        .or_else(of_rust)
}

/// Whether the line is a warning, or the exception that a Java logger prints below one. The store survived both.
fn is_handled(lines: &[&str], index: usize) -> bool {
    let is_warning = |line: &str| line.contains(" WARN ");
    let is_exception = lines[index]
        .split(':')
        .next()
        .is_some_and(|class| class.ends_with("Exception") && !class.contains(' '));
    is_warning(lines[index]) || is_exception && index > 0 && is_warning(lines[index - 1])
}

/// The last line that is not of the kind that a store's other threads go on logging while it exits.
fn last_words(lines: &[&str]) -> Option<usize> {
    (0..lines.len()).rfind(|&index| {
        let line = lines[index];
        !(line.starts_with(char::is_whitespace)
            || line.starts_with(INIT_PREFIX)
            || line.contains(" INFO ")
            || is_handled(lines, index))
    })
}

/// The fatal messages among a crashed node's quoted `lines`. A log does not say which of them the store survived, so all of
/// them name the crash.
pub(crate) fn fatal_message(lines: &[String]) -> Option<String> {
    let recent = lines.iter().rposition(|line| line.ends_with(OLD_LINES_END)).unwrap_or(0);
    let said =
        lines[recent..].iter().map(|line| line.split_once(": ").map_or(line.as_str(), |(_node, text)| text));
    let said: Vec<&str> = said.filter(|line| !line.starts_with(INIT_PREFIX)).collect();
    let has_fatal = (0..said.len()).any(|index| Message::at(&said, index, &FATAL_WORDS).is_some());
    let last = if has_fatal { last_words(&said) } else { said.len().checked_sub(1) };
    let mut messages = (0..said.len()).filter_map(|index| {
        let error = || Message::at(&said, index, &["error"]).filter(|_| Some(index) == last);
        Message::at(&said, index, &FATAL_WORDS).or_else(error)
    });
    let first = messages.next()?;
    let later = messages.filter(|message| !is_handled(&said, message.lines.start));
    let texts = distinct([first].into_iter().chain(later)).into_iter().map(|message| message.text);
    Some(texts.collect::<Vec<_>>().join("; "))
}

/// For each node among the quoted `lines`, the first fatal message that is not a warning's.
pub(crate) fn first_fatal_messages(lines: &[String]) -> impl Iterator<Item = String> {
    lines.chunk_by(|a, b| a.split(": ").next() == b.split(": ").next()).filter_map(|of_node| {
        let said = of_node.iter().filter_map(|line| Some(line.split_once(": ")?.1));
        let said: Vec<&str> = said.filter(|line| !line.starts_with(INIT_PREFIX)).collect();
        let mut unhandled = (0..said.len()).filter(|&index| !is_handled(&said, index));
        unhandled.find_map(|index| Message::at(&said, index, &FATAL_WORDS)).map(|message| message.text)
    })
}

#[cfg(test)]
mod tests {
    use history::Interval;

    use super::*;

    fn crash(at: Time) -> StoreFailure {
        StoreFailure::new(StoreFailureKind::Crash, [NodeId(0)], Interval { from: at, until: at }, "")
    }

    #[test]
    fn each_of_several_crashes_within_200_ms_has_its_own_message() {
        let logs = tempfile::tempdir().unwrap();
        let exit = |id| format!("{INIT_PREFIX}{} {}\n", results::EXIT_LOG_LINE, results::exit_id(id));
        let log = format!("panic: new\n{}{}panic: known\n{}", exit(1), exit(1), exit(2));
        std::fs::write(logs.path().join("n1.log"), log).unwrap();
        let message = |id| {
            let failure = StoreFailure { exit_id: Some(results::exit_id(id)), ..crash(Time(0)) };
            let lines = before(logs.path(), NodeId(0), &failure).unwrap();
            fatal_message(&lines.iter().map(|line| format!("n1: {line}")).collect::<Vec<_>>())
        };
        assert_eq!([1, 2, 3].map(message), [Some("panic: new".into()), Some("panic: known".into()), None]);
    }

    #[test]
    fn a_message_is_found_before_a_long_dump_and_one_that_was_not_read_is_not_taken_for_none() {
        let logs = tempfile::tempdir().unwrap();
        let read = |said: &str, dump: u64| {
            let dump = format!("{:99}\n", "goroutine 7 [select]:").repeat(dump as usize / 100);
            let log = format!("{said}\n{dump}{INIT_PREFIX}{}\n", results::EXIT_LOG_LINE);
            std::fs::write(logs.path().join("n1.log"), log).unwrap();
            let lines = before(logs.path(), NodeId(0), &crash(Time(0))).unwrap();
            let lines = Vec::from_iter(lines.iter().map(|line| format!("n1: {line}")));
            (fatal_message(&lines), is_partial(&lines))
        };
        assert_eq!(read("panic: new", 2 * BYTES), (Some("panic: new".into()), false));
        assert_eq!(read("elected", 2 * BYTES), (None, false));
        assert_eq!(read("panic: new", MAX_RECENT_BYTES + BYTES), (None, true));
        assert_eq!(read(&format!("{INIT_PREFIX}9 {}", results::LOG_GAP_LINE), 2000), (None, true));
    }

    #[test]
    fn an_exception_that_the_store_survived_does_not_name_its_crash() {
        let (logs, node, old) = (tempfile::tempdir().unwrap(), NodeId(0), "caught an exception\n");
        let log_span = LogSpan { after: Time(1), by: Time(1), bytes: 0..old.len() as u64 };
        std::fs::write(results::log_index(logs.path(), node), serde_json::to_string(&log_span).unwrap())
            .unwrap();
        let message = |last_words: &str, seconds| {
            std::fs::write(logs.path().join("n1.log"), format!("{old}{last_words}")).unwrap();
            let at = Time(0) + Duration::from_secs(seconds);
            let lines = before(logs.path(), node, &crash(at)).unwrap();
            fatal_message(&lines.iter().map(|line| format!("n1: {line}")).collect::<Vec<_>>())
        };
        assert_eq!(message("panic: index 7\n", 3).as_deref(), Some("panic: index 7"));
        assert_eq!(message("", 3), None);
        assert_eq!(message("", 1).as_deref(), Some("exception"));
    }

    #[test]
    fn a_line_that_may_be_old_does_not_name_a_crash() {
        let (logs, node, old) = (tempfile::tempdir().unwrap(), NodeId(0), "recovered from panic: known\n");
        std::fs::write(logs.path().join("n1.log"), format!("{old}panic: new\n")).unwrap();
        let message = |millis: [i64; 3]| {
            let [after, by, at] = millis.map(|millis| Time(millis * 1_000_000));
            let log_span = serde_json::to_string(&LogSpan { after, by, bytes: 0..old.len() as u64 }).unwrap();
            std::fs::write(results::log_index(logs.path(), node), log_span).unwrap();
            let lines = before(logs.path(), node, &crash(at)).unwrap();
            fatal_message(&lines.iter().map(|line| format!("n1: {line}")).collect::<Vec<_>>()).unwrap()
        };
        assert_eq!(message([0, 330, 1960]), "panic: new");
        assert_eq!(message([1000, 8000, 9000]), "panic: new");
        assert_eq!(message([7800, 8000, 9000]), "recovered from panic: known; panic: new");
    }

    fn message_of(log: &str) -> Option<String> {
        let lines = select(log, StoreFailureKind::Crash);
        fatal_message(&lines.iter().map(|line| format!("n1: {line}")).collect::<Vec<_>>())
    }

    #[test]
    fn a_panic_that_the_store_survived_does_not_hide_the_next() {
        let known = "thread 'a' panicked at src/log.rs:12:5:\nthe term went back\n";
        let others = ["panic: a", "panic: b", "panic: c", "panic: d", ""].join("\n");
        let new = ["panic: new", "thread 'b' panicked at src/log.rs:90:5:\nthe log has a hole"];
        for survived in [known.to_owned(), known.repeat(10), format!("{known}{others}")] {
            for frames in [0, 50] {
                let stack = "   1: core::panicking::panic_fmt\n".repeat(frames);
                let message = |last_words: &str| message_of(&format!("{survived}{last_words}\n{stack}"));
                for new in new {
                    assert!(
                        message(new).unwrap().ends_with(new.lines().last().unwrap()),
                        "{:?}",
                        message(new)
                    );
                }
            }
            assert_ne!(message_of(&format!("{survived}Error: bad checksum")), message_of(&survived));
        }
    }

    #[test]
    fn a_crash_with_no_panic_of_its_own_is_not_named_as_one_that_the_store_survived() {
        let known = message_of("panic: known\n");
        assert_ne!(message_of("recovered from panic: known\n"), known);
        for last_words in [
            "memory allocation of 70368744177664 bytes failed",
            "terminate called after throwing an instance of 'std::bad_alloc'\n  what():  std::bad_alloc",
            "free(): invalid next size (fast)",
            "malloc(): corrupted top size",
            "double free or corruption (out)",
            "*** stack smashing detected ***: terminated",
        ] {
            assert_ne!(message_of(&format!("panic: known\n{last_words}\n")), known, "{last_words}");
        }
    }

    /// ZooKeeper's, as it refuses to start.
    #[test]
    fn a_message_is_the_same_whatever_other_threads_log_after_the_last_error() {
        let stack = "\tat main\n".repeat(LAST_LINES);
        let log =
            format!("java.lang.IllegalStateException: gap\n{stack}[main] ERROR Exiting JVM with code 1\n");
        let warning = format!("[worker] WARN Unexpected exception\njava.lang.NullPointerException\n{stack}");
        for rest in ["", "[worker] INFO Processing srvr command\n", &warning] {
            let message = message_of(&format!("{log}{rest}"));
            assert_eq!(message.as_deref(), Some("Exception: gap; ERROR Exiting JVM with code 1"), "{rest}");
        }
    }

    #[test]
    fn a_crash_of_redis_is_the_same_whatever_errors_its_clients_got() {
        for cause in ["", "7:M 05 Jan 2027 19:02:31.4 # === ASSERTION FAILED ===\n"] {
            let report = |errors: &str| format!("{cause}# Errorstats\n{errors}{}", "db0:keys=1\n".repeat(20));
            assert_eq!(message_of(&report("errorstat_EXECABORT:count=1\n")), message_of(&report("")));
        }
    }

    #[test]
    fn each_assertion_and_panic_of_redis_has_its_own_words_on_any_node_and_day() {
        let words = |prefix: &str, lines: &[&str]| {
            let cause: String = lines.iter().map(|line| format!("{prefix} 19:02:31.4 # {line}\n")).collect();
            let message = message_of(&format!("{cause}{}", "db0:keys=1\n".repeat(20))).unwrap_or_default();
            constant_words(&message).collect::<Vec<_>>().join(" ")
        };
        let (failed, context) = ("=== ASSERTION FAILED ===", "=== ASSERTION FAILED CLIENT CONTEXT ===");
        let crashes: [&[&str]; 6] = [
            &[failed, "==> db.c:190 'de != NULL' is not true"],
            &[failed, "==> replication.c:742 'offset <= end' is not true"],
            &[context, "client->argc = 2", failed, "==> db.c:190 'de != NULL' is not true"],
            &[context, "client->argc = 2", failed, "==> t_list.c:88 'ln != NULL' is not true"],
            &["Guru Meditation: Unknown list encoding #t_list.c:52"],
            &["Guru Meditation: Unknown object type #rdb.c:701"],
        ];
        let monday = crashes.map(|lines| words("7:M 04 Jan 2027", lines));
        assert_eq!(BTreeSet::from_iter(&monday).len(), crashes.len(), "{monday:#?}");
        assert_eq!(monday, crashes.map(|lines| words("12:S 05 Feb 2027", lines)));
    }

    #[test]
    fn a_message_is_the_same_with_its_repeats_its_stack_and_later_warnings() {
        let first = r#"panic","ts":"12:00","msg":"tocommit(7) is out of range"}"#;
        let stack = "goroutine 9 [running]:\npanic({0x1, 0x2})\n\t/go/src/runtime/panic.go:7 +0x1\n\
            zap.(*Logger).Panic(0xc0, {0x1})\n";
        let warning = "[worker] WARN Unexpected exception\njava.io.IOException: not running\n";
        for rest in ["", stack, &stack.repeat(9), warning] {
            let log = format!("{{\"level\":\"{first}\npanic: tocommit(7) is out of range\n{rest}");
            assert_eq!(message_of(&log).as_deref(), Some(first));
        }
    }

    #[test]
    fn warnings_do_not_crowd_out_the_exception_that_ended_the_store() {
        let warning =
            "[worker] WARN Unexpected exception\njava.io.IOException: not running\n".repeat(FATAL_LINES);
        let first_quoted = |end: &str| {
            let log = format!("{warning}{end}\n{}", "\tat main\n".repeat(LAST_LINES));
            select(&log, StoreFailureKind::Crash).remove(0)
        };
        assert_eq!(
            first_quoted("[main] ERROR Can't load\njava.io.IOException: gap"),
            "java.io.IOException: gap"
        );
        let uncaught = "Exception in thread \"main\" java.io.IOException: gap";
        assert_eq!(first_quoted(&format!("[main] WARN slow\n{uncaught}")), uncaught);
    }

    #[test]
    fn a_panic_is_quoted_although_a_stack_dump_and_a_restart_follow_it() {
        let (exit, stack) =
            (format!("{INIT_PREFIX}{}", results::EXIT_LOG_LINE), "main.apply()\n".repeat(500));
        let log = format!("panic: old\n{exit}\npanic: index 7\n{stack}{exit}\nrestarted\n");
        let lines = select(&log, StoreFailureKind::Crash);
        assert_eq!((lines[0].as_str(), lines.len()), ("panic: index 7", 1 + LAST_LINES));
        assert_eq!(lines.last().unwrap(), &exit);
    }
}
