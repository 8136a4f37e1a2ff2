//! Four models, each in Lua for the checker and in Rust for brute force. Every state is a list of integers.

use history::own::{Settings, Written};
use serde_json::{Value as Json, json};

pub type State = Vec<i64>;

pub struct TestModel {
    pub lua: &'static str,
    pub operations: &'static [&'static str],
    pub outcomes: fn(&State, &str, i64) -> Vec<(State, Json)>,
}

pub const REGISTER: TestModel = TestModel {
    lua: "return { operations = {
        get = { read = function(held) return { held } end },
        set = { step = function(held, args) return args[1] end },
        cas = { step = function(held, args) if held == args[1] then return held + 1, true end return held, false end } } }",
    operations: &["get", "set", "cas"],
    outcomes: |state, f, value| match f {
        "get" => vec![(state.clone(), json!(state))],
        "set" => vec![(vec![value], Json::Null)],
        _ if *state == [value] => vec![(vec![value + 1], json!(true))],
        _ => vec![(state.clone(), json!(false))],
    },
};

pub const COUNTER: TestModel = TestModel {
    lua: "return { initial = 0, operations = {
        get = { read = function(total) return total end },
        add = { step = function(total, args) return total + args[1] end },
        take = { step = function(total, args) total = math.max(0, total - args[1]) return total, total end } } }",
    operations: &["get", "add", "take"],
    outcomes: |state, f, value| {
        let total: i64 = state.iter().sum();
        match f {
            "get" => vec![(state.clone(), json!(total))],
            "add" => vec![(vec![total + value], Json::Null)],
            _ => vec![(vec![(total - value).max(0)], json!((total - value).max(0)))],
        }
    },
};

pub const LIST: TestModel = TestModel {
    lua: "return { initial = {}, operations = {
        get = { read = function(list) return list end },
        push = { step = function(list, args) table.insert(list, args[1]) return list end } } }",
    operations: &["get", "push"],
    outcomes: |state, f, value| match f {
        "get" => vec![(state.clone(), json!(state))],
        _ => vec![([&state[..], &[value]].concat(), Json::Null)],
    },
};

/// `take` removes any item and says which, `drop` removes any and does not, and `peek` shows any.
pub const BAG: TestModel = TestModel {
    lua: "local function any(bag)
        local places = {}
        for place in ipairs(bag) do places[place] = place end
        return #bag > 0 and choose(places) or 1
    end
    return { initial = {}, operations = {
        peek = { read = function(bag) return bag[any(bag)] end },
        put = { step = function(bag, args) table.insert(bag, args[1]) table.sort(bag) return bag end },
        drop = { step = function(bag) table.remove(bag, any(bag)) return bag end },
        take = { step = function(bag) local item = table.remove(bag, any(bag)) return bag, item end } } }",
    operations: &["peek", "put", "drop", "take"],
    outcomes: |state, f, value| {
        let without = |place| [&state[..place], &state[place + 1..]].concat();
        let each = |outcome: &dyn Fn(usize) -> (State, Json)| (0..state.len()).map(outcome).collect();
        match f {
            "put" => vec![([&state[..], &[value]].concat(), Json::Null)],
            _ if state.is_empty() => vec![(Vec::new(), Json::Null)],
            "peek" => each(&|place| (state.clone(), json!(state[place]))),
            "drop" => each(&|place| (without(place), Json::Null)),
            _ => each(&|place| (without(place), json!(state[place]))),
        }
    },
};

pub fn settings(lua: &str) -> Settings {
    Written { file: "m.lua".into(), source: Some(lua.into()), ..Written::default() }.try_into().unwrap()
}
