//! No old journal and no log of events causes a panic in attribution.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use plan::{Overrides, Plan};
use results::event_log::LoggedEvent;
use verdict::attribution::{Timeline, migrate};

const PLAN: &str = r#"
[store]
port = 1
adapter.kind = "refstore"
groups = [{ name = "data", nodes = 3, command = ["store"] }]
[[faults.scripts]]
name = "kill"
group = "data"
roles = { a = "follower" }
steps = [{ at = "0s", until = "1s", fault.kill = "a" }]
"#;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    static PARSED: LazyLock<Plan> =
        LazyLock::new(|| Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap());
    let Ok(json) = serde_json::from_slice::<serde_json::Value>(bytes) else { return };
    let mut log = migrate(&json).unwrap_or_default();
    log.extend(serde_json::from_value::<Vec<LoggedEvent>>(json).unwrap_or_default());
    let timeline = Timeline::of(&PARSED, &log);
    drop((timeline.crashes(), timeline.excuses(), timeline.incidents().count()));
});
