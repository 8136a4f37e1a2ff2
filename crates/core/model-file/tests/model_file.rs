//! What a model's file can and can't do, and what its author is told.

use std::path::Path;

use history::own::{Call, Datum, Name, Settings, Written};
use model_file::{ModelError, ModelFile, Outcome};
use serde_json::{Value as Json, json};

/// A file whose `step` has `body` as its line 6.
fn with_step(body: &str) -> String {
    format!(
        "local calls, cache = 0, {{}}
        return {{ initial = 0, operations = {{
          get = {{ read = function(state) return state end }},
          put = {{
            step = function(state, args)
              {body}
            end }} }} }}"
    )
}

fn load(source: &str) -> Result<Settings, ModelError> {
    model_file::load(
        &Written { file: "m.lua".into(), source: Some(source.into()), ..Written::default() },
        Path::new(""),
    )
}

fn put(source: &str, args: Json) -> Vec<Outcome> {
    let written = Written { source: Some(source.into()), ..Written::default() };
    let file = ModelFile::open(written.try_into().unwrap()).unwrap();
    let call = Call { f: Name::new("put").unwrap(), args: Datum::new(args).unwrap(), is_read: false };
    file.audited_step(file.initial(), &file.prepare(&call).unwrap()).unwrap()
}

fn replies(body: &str, args: Json) -> Vec<String> {
    put(&with_step(body), args).iter().map(|outcome| outcome.reply.as_str().to_owned()).collect()
}

#[test]
fn a_mistake_in_a_step_is_refused_with_its_line() {
    for (body, message) in [
        ("return state +", "m.lua, line 7: unexpected symbol"),
        ("error('no')", "m.lua, line 6: no"),
        ("error({})", "m.lua, line 6:"),
        ("return state + args.missing", "m.lua, line 6: attempt to perform arithmetic on a nil value"),
        ("while true do end", "m.lua, line 6: one call ran for more than 2 million instructions"),
        ("while true do for _ in pairs({ 1, 2, 3 }) do end end", "m.lua, line 6: one call ran for more"),
        ("local function f() return 1 + f() end return f()", "m.lua, line"),
        ("local s = 'x' while true do s = s .. s end", "m.lua, line 5: the model used more than 64 MiB"),
        ("total = 1 return state", "m.lua, line 6: `total` is a global"),
        ("math.max = nil return state", "m.lua, line 6: `math.max` is a global"),
        ("calls = calls + 1 return calls", "m.lua, line 5: the model is not deterministic: `put`"),
        (
            "cache[1] = cache[1] or state return state + 1, cache[1]",
            "m.lua, line 5: the model is not deterministic",
        ),
        ("return state, tostring({})", "m.lua, line 6: a model can't turn a table into a string"),
        ("return state, ('%s'):format({})", "m.lua, line 6: a model can't turn a table into a string"),
        ("return state, string.format('%p', 'x')", "m.lua, line 6: a model can't use the format"),
        ("state = state + 1", "m.lua, line 5: a `step` must return the new state"),
        ("return 1 / 2", "m.lua, line 5: a state, a reply or arguments can hold only integers"),
        ("return function() end", "can't hold a function"),
        ("local t = {} t[1] = t return t", "can't be more than 32 tables deep"),
        ("local t = {} for _ = 1, 30 do t = { t, t } end return t", "can't be larger than 1 MiB"),
        ("return { [{}] = 1 }", "can't have a table as a key"),
        ("return state, { nil, 2 }", "must be JSON"),
        ("return state, choose({})", "m.lua, line 6: `choose` needs a list"),
        ("for _ = 1, 11 do choose({ 1, 2 }) end return state", "more than 1024 outcomes"),
    ] {
        let error = load(&with_step(body)).unwrap_err().to_string();
        assert!(error.contains(message), "{body}: {error}");
    }
}

#[test]
fn a_model_has_no_io_clock_or_randomness_and_nothing_that_outruns_its_limits() {
    let names = "io os require load dofile print pcall xpcall coroutine debug collectgarbage setmetatable getmetatable \
                 rawset next _G _ENV math.random string.rep string.find string.gsub string.dump table.move ('').rep";
    for name in names.split_whitespace() {
        let error = load(&with_step(&format!("return state, type({name})"))).unwrap_err().to_string();
        assert!(error.starts_with("m.lua, line 6: ") && error.contains("not available"), "{name}: {error}");
    }
    assert!(load("\x1bLuaT").unwrap_err().to_string().contains("binary chunk"));
}

#[test]
fn no_function_walks_the_whole_length_of_a_table_with_holes() {
    for (call, message) in [
        ("table.remove(t, 1)", "`table.remove` needs a list"),
        ("table.insert(t, 1, 0)", "`table.insert` needs a list"),
        ("table.concat(t)", "invalid value (nil) at index 3"),
        ("table.unpack(t)", "too many results"),
        ("table.sort(t, function() return false end)", "more than 2 million instructions"),
    ] {
        let body = format!("local t = {{}} for i = 60, 0, -1 do t[1 << i] = 0 end {call} return state");
        let error = load(&with_step(&body)).unwrap_err().to_string();
        assert!(error.starts_with("m.lua, line 6: ") && error.contains(message), "{call}: {error}");
    }
}

#[test]
fn insert_and_remove_shift_a_list() {
    let body = "table.insert(args, 4) table.insert(args, 1, table.remove(args, 2)) return state, args";
    assert_eq!(replies(body, json!([1, 2, 3])), ["[2,1,3,4]"]);
    let many = "local t = {} for i = 1, 250000 do table.insert(t, i) end return state, #t";
    assert_eq!(replies(many, json!([])), ["250000"]);
    let error = load(&with_step("table.insert({}, 5, 1)")).unwrap_err().to_string();
    assert!(error.starts_with("m.lua, line 6: bad argument #2 to 'insert'"), "{error}");
}

#[test]
fn a_mistake_in_the_files_table_is_named() {
    let operations = |more: &str| {
        format!("return {{ operations = {{ get = {{ read = function() return 1 end }}, {more} }} }}")
    };
    let put = |fields: &str| operations(&format!("put = {{ step = function() return 1 end, {fields} }}"));
    for (source, message) in [
        (String::new(), "what the file returns must be a table"),
        ("while true do end".into(), "line 1: one call ran"),
        ("return { inital = 0 }".into(), "has a field `inital`"),
        (operations(""), "give an operation that has a `step`"),
        (operations("{}"), "give each operation a name"),
        (operations("['a b'] = {}"), "can't name an operation"),
        (operations("put = {}"), "either a `step` or a `read`"),
        (put("wieght = 1"), "`put` has a field `wieght`"),
        (put("weight = 0"), "a `weight` from 1"),
        (put("draw = function() return 1 end"), "a `draw` must return a table"),
        (
            put("draw = function(random) return { random(0) } end"),
            "line 1: `random` was given an empty range",
        ),
        (put("draw = function() return { choose({ 1 }) } end"), "`choose` is only for"),
        (put("").replace("read =", "draw = function() return {} end, read ="), "a `read` and no `draw`"),
        (put("") + &" ".repeat(64 << 10), "longer than 64 KiB"),
    ] {
        let error = load(&source).unwrap_err().to_string();
        assert!(error.contains(message), "{source:.200}: {error}");
    }
}

#[test]
fn arguments_come_back_unchanged_as_a_reply() {
    let args = json!({"big": i64::MAX, "list": [1, null, "1", [], {"a": false}], "text": "é"});
    assert_eq!(replies("return state, args", args.clone()), [args.to_string()]);
    assert_eq!(replies("return state, { 4 / 2, {} }", json!([])), ["[2,[]]"]);
    assert_eq!(Datum::new(json!({"b": 2.0, "a": {}, "c": null})).unwrap().as_str(), r#"{"a":[],"b":2}"#);
    assert!(Datum::new(json!(0.5)).is_err() && Datum::new(json!(u64::MAX)).is_err());
}

#[test]
fn pairs_is_sorted() {
    let body = "local keys = {} for key in pairs(args) do keys[#keys + 1] = key end return state, table.concat(keys)";
    let args: Json = ('a'..='z').map(|letter| (letter.to_string(), 1)).collect();
    assert_eq!(replies(body, args), [r#""abcdefghijklmnopqrstuvwxyz""#]);
}

#[test]
fn sort_is_stable() {
    for length in (0..20).chain([333]) {
        let mut pairs: Vec<[i64; 2]> = (0..length).map(|place| [place * 7 % 5, place]).collect();
        let sorted = replies(
            "table.sort(args, function(a, b) return a[1] < b[1] end) return state, args",
            json!(pairs),
        );
        pairs.sort();
        assert_eq!(sorted, [json!(pairs).to_string()]);
    }
}

#[test]
fn a_step_has_one_outcome_for_each_distinct_way_to_choose() {
    let body = "local first = choose({ 1, 2, 2 }) return state, first == 1 and first or choose({ 'a', 'b' })";
    assert_eq!(replies(body, json!([])), ["1", r#""a""#, r#""b""#]);
}

#[test]
fn nil_is_an_option_wherever_it_stands() {
    for options in [
        "({ 1, nil })",
        "({ nil, 1 })",
        "{ 1, args.absent }",
        "({ nil, 1, nil, nil, })",
        "({ name = 2; 1; nil; })",
        "({ table.unpack({ 1 }, 1, 2) })",
        "({ 1, state == 7 and 2 or nil })",
        "({ choose({ 1, nil }) })",
        "({ 1, nil -- }\n })",
        "({ [2] = 1 })",
        "(state == 0 and { 1, nil } or { 2 })",
        "(state ~= 0 and { 2 } or ({ 1, nil }))",
    ] {
        let mut replies = replies(&format!("return state, choose{options}"), json!({"present": 1}));
        replies.sort();
        assert_eq!(replies, ["1", "null"], "{options}");
    }
    assert_eq!(replies("local pick = choose return state, pick{ 1, nil }", json!([])), ["1", "null"]);
    assert_eq!(replies("return state, choose({ nil })", json!([])), ["null"]);
}

#[test]
fn no_option_is_made_up_and_a_models_own_choose_gets_its_list_unchanged() {
    for body in [
        "return state, choose({ 1, table.unpack({}) })",
        "return state, (choose({ function(a, b) return 1, 2 end })())",
        "local choose = function(list) return #list end return state, choose({ 5 })",
        "local own = { choose = function(list) return #list end } return state, own.choose({ 5 })",
        "local function sized(list) return { #list } end return state, choose(sized({ 5 }))",
        "return state, choose(({ { 1 } })[1])",
        "return state, #'choose({ 1 })' - 12",
    ] {
        assert_eq!(replies(body, json!([])), ["1"], "{body}");
    }
}

proptest::proptest! {
    #[test]
    fn strings_and_comments_among_the_options_hide_none(
        items in proptest::collection::vec((0..5, r#"(choose|end|é|--|[{}(),;="'\\\[\] ]){0,6}"#, 0..4), 1..5),
    ) {
        let (mut list, mut expected) = (String::new(), std::collections::BTreeSet::new());
        for (kind, text, separator) in items {
            let (item, value) = match kind {
                0 => ("nil".to_owned(), Json::Null),
                1 => (json!(text).to_string(), json!(text)),
                2 => (format!("[=======[{text}]=======]"), json!(text)),
                3 => ("1 <= 2".to_owned(), json!(true)),
                _ => ("{ a = 1 }".to_owned(), json!({"a": 1})),
            };
            list += &match separator {
                0 => format!("{item},"),
                1 => format!("{item} ;\r\n"),
                2 => format!("{item} -- {text}\n,"),
                _ => format!("{item}, --[=======[{text}]=======]"),
            };
            expected.insert(value.to_string());
        }
        let replies = replies(&format!("return state, choose({{{list}}})"), json!([]));
        proptest::prop_assert_eq!(std::collections::BTreeSet::from_iter(replies), expected);
    }
}

#[test]
fn a_file_from_windows_loads_and_its_settings_name_its_hash_and_operations() {
    let dir = tempfile::tempdir().unwrap();
    let (path, written) = (dir.path().join("m.lua"), Written { file: "m.lua".into(), ..Written::default() });
    assert!(model_file::load(&written, &path).unwrap_err().to_string().starts_with("can't read the model"));
    std::fs::write(&path, format!("\u{feff}{}", with_step("return state").replace('\n', "\r\n"))).unwrap();
    let loaded = model_file::load(&written, &path).unwrap().written();
    let sum = std::process::Command::new("sha256sum").arg(&path).output().unwrap().stdout;
    assert_eq!(loaded.sha256.as_ref().unwrap().as_bytes(), &sum[..64]);
    assert_eq!((loaded.reads[0].as_str(), loaded.writes[0].as_str()), ("get", "put"));
    let edited = Written { source: Some(with_step("return 1")), ..loaded.clone() };
    assert!(Settings::try_from(edited).unwrap_err().contains("remove `sha256`"));
}
