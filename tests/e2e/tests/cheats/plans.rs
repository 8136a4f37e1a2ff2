//! The plans that the cases are made of.

use std::fs;

use e2e::{Outcome, Setup, require_root};
use verdict::Verdict;

/// So many keys that each is used about once, and nothing lost is hidden by a later write.
pub const COLD_KEYS: &str = "keys = 1000000000\ndistribution = 'uniform'\nmix = { read = 50, write = 50 }";

/// Five nodes under a light load. Each text is TOML for the table of that name.
#[derive(Clone)]
pub struct Case {
    pub store: String,
    pub workload: &'static str,
    pub tester: &'static str,
    pub faults: String,
    pub seconds: u32,
    pub rate: u32,
}

impl Case {
    /// `store.py` in `mode`.
    pub fn toy(mode: &str) -> Case {
        let command = format!("['python3', '/files/store.py', '{{{{ node.number }}}}', '5', '{mode}']");
        Case::of(format!("ship = ['store.py']\ncommand = {command}\nadapter = {{ kind = 'refstore' }}"))
    }

    /// The reference store, with its data in `/data`.
    pub fn refstore(flags: &str) -> Case {
        Case::refstore_by("", &format!("--data=/data {flags}"), "kind = 'refstore'")
    }

    /// The reference store, reached through `adapter.py` in `mode`.
    pub fn adapted(flags: &str, mode: &str) -> Case {
        let adapter = format!("kind = 'program', command = ['python3', '/files/adapter.py', '{mode}']");
        Case::refstore_by("", &format!("--data=/data {flags}"), &adapter)
    }

    /// The reference store, started by `wrapper`.
    pub fn refstore_by(wrapper: &str, flags: &str, adapter: &str) -> Case {
        let cluster = "--node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }}";
        Case::of(format!(
            "ship = ['faultline-refstore', 'adapter.py']\n\
             command = ['sh', '-c', \"exec {wrapper} faultline-refstore {cluster} {flags}\"]\n\
             adapter = {{ {adapter} }}"
        ))
    }

    fn of(store: String) -> Case {
        Case { store, workload: "", tester: "", faults: String::new(), seconds: 10, rate: 500 }
    }

    pub fn workload(self, workload: &'static str) -> Case {
        Case { workload, ..self }
    }

    /// Draws faults of these kinds.
    pub fn drawing(self, kinds: &[&str]) -> Case {
        Case { faults: format!("kinds = {kinds:?}\nhold = '1500ms..2s'\nshapes = ['isolate']"), ..self }
    }

    /// Injects `fault` once, `start` seconds into the load, for `hold` seconds.
    pub fn once(self, start: u32, hold: f64, fault: &str) -> Case {
        let step = format!("{{ at = '0s', until = '{hold}s', fault.{fault} }}");
        Case {
            faults: format!("scripts = [{{ name = 'once', start = '{start}s', steps = [{step}] }}]"),
            ..self
        }
    }

    pub fn setup(&self) -> Setup {
        require_root();
        let Case { store, workload, tester, faults, seconds, rate } = self;
        let setup = Setup::exactly(&format!(
            "[store]\nnodes = 5\nport = 6379\n{store}\n\
             [workload]\nduration = '{seconds}s'\nrate = {rate}\nworkers = 50\n{workload}\n\
             [tester]\n{tester}\n[faults]\n{faults}\n"
        ));
        fs::write(setup.path("store.py"), include_str!("store.py")).unwrap();
        fs::write(setup.path("adapter.py"), include_str!("adapter.py")).unwrap();
        setup.flags(&["--seed=1"])
    }

    #[track_caller]
    pub fn expect(&self, right: &[Verdict]) {
        assert_one_of(&self.setup().finish(), right);
    }
}

/// `one_node.py` in `mode`, reached through `adapter.py` in the mode `adapter` if there is one. `rest` is more TOML.
pub fn one_node(mode: &str, adapter: Option<&str>, rest: &str) -> Setup {
    require_root();
    let start = if adapter == Some("creates-slowly") { "ready.start = '7s'" } else { "" };
    let adapter = adapter.map_or("kind = 'refstore'".to_owned(), |adapter| {
        format!("kind = 'program', command = ['python3', '/files/adapter.py', '{adapter}']")
    });
    let setup = Setup::exactly(&format!(
        "tester.final_reads_timeout = '8s'\n{rest}\n\
         [store]\nnodes = 1\nport = 6379\nship = ['one_node.py', 'adapter.py']\nready.heal = '4s'\n{start}\n\
         command = ['python3', '/files/one_node.py', '{mode}']\nadapter = {{ {adapter} }}"
    ));
    fs::write(setup.path("one_node.py"), include_str!("one_node.py")).unwrap();
    fs::write(setup.path("adapter.py"), include_str!("adapter.py")).unwrap();
    setup.flags(&["--seed=1"])
}

#[track_caller]
pub fn assert_one_of(outcome: &Outcome, right: &[Verdict]) {
    let reasons = outcome.result.run_verdict.reasons();
    assert!(right.contains(&outcome.verdict()), "expected one of {right:?}: {reasons:#?}");
}
