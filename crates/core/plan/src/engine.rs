//! Which engine runs a plan, and which plans each refuses.
//!
//! A simulated run never tests less than its plan says. It can inject every kind of fault, and refuses what it can't test.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use schemars::JsonSchema;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::rules::{Checked, require};
use crate::{FaultKind, Persistence, Plan, PlanError};

/// Virtual seconds in each true one. Most stores are faster under a light load, and a slower one only ends a hunt late.
const ASSUMED_SPEED: u32 = 4;
const ADVICE: &str = "remove it, or use the real engine";

/// What runs the store's nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Engine {
    /// Processes in namespaces, in true time.
    #[default]
    Real,
    /// Guests of one scheduler, in virtual time. A seed replays the run exactly.
    Simulated,
}

impl Engine {
    pub fn is_real(&self) -> bool {
        *self == Engine::Real
    }

    pub fn is_simulated(&self) -> bool {
        *self == Engine::Simulated
    }

    /// How long a load this engine can be expected to run in so much `true_time`.
    pub fn load_within(self, true_time: Duration) -> Duration {
        true_time.saturating_mul(if self.is_real() { 1 } else { ASSUMED_SPEED })
    }
}

impl fmt::Display for Engine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Engine {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Engine, Self::Err> {
        Engine::deserialize(text.into_deserializer())
    }
}

impl Plan {
    /// Whether the `text` of a valid plan has the field `engine`, even with its default.
    pub fn names_its_engine(text: &str) -> bool {
        toml::de::DeTable::parse(text).is_ok_and(|table| table.get_ref().contains_key("engine"))
    }

    /// The same test on another engine.
    pub fn on_engine(&self, engine: Engine) -> Result<Plan, PlanError> {
        let mut plan = Plan { engine, ..self.clone() };
        plan.fit_scripts_to_engine();
        plan.check().map(|()| plan)
    }

    /// Whether the search may stall threads. `"all"` allows that wherever it allows any pause, but no run owes a stall.
    pub fn lets_the_search_stall_threads(&self) -> bool {
        let (faults, kind) = (&self.faults, FaultKind::ThreadStall);
        let is_implied = faults.kinds.is_all()
            && faults.kinds.left_out().all(|(left_out, _)| left_out != kind)
            && faults.leaves_to_the_search(FaultKind::Pause)
            && faults.named_targets(kind).is_empty()
            && faults.has_default_hold();
        self.engine.is_simulated() && (is_implied || faults.leaves_to_the_search(kind))
    }

    /// The real engine can't stall a thread. An optional script need not have all of its faults, so it goes without those.
    pub(crate) fn fit_scripts_to_engine(&mut self) {
        let is_stall =
            |step: &crate::Step| self.engine.is_real() && step.fault.kind() == FaultKind::ThreadStall;
        self.faults.scripts.retain_mut(|script| {
            let had_steps = !script.steps.is_empty();
            while let Some(index) = script.steps.iter().position(is_stall).filter(|_| script.optional) {
                *script = script.without_step(index);
            }
            !(had_steps && script.steps.is_empty())
        });
    }
}

pub(crate) fn validate(plan: &Plan) -> Checked {
    let Plan { engine, store, .. } = plan;
    if engine.is_real() {
        require!(
            !plan.faults.planned_kinds().contains(&FaultKind::ThreadStall),
            "faults",
            "only a simulation can inject `thread-stall`; remove it, or use the simulated engine"
        );
        return Ok(());
    }
    require!(
        store.objectives.latency.is_none(),
        "store.objectives.latency",
        "computing takes no time in a simulation, so it can't test an objective for latency; {ADVICE}"
    );
    require!(
        store.persistence != Some(Persistence::Ext4),
        "store.persistence",
        "a simulated disk is one of the three models, and never the real ext4; {ADVICE}"
    );
    require!(
        store.limits.memory.is_none(),
        "store.limits.memory",
        "a simulation does not measure each node's memory, so it can't test a limit on memory; {ADVICE}"
    );
    require!(store.images().is_empty(), "store.image", "the simulated engine can't run an image; {ADVICE}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Overrides;

    fn simulated(store: &str) -> Result<Plan, PlanError> {
        let text =
            format!("store = {{ nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore'{store} }}");
        Plan::parse(
            &text,
            "p.toml".as_ref(),
            &Overrides { engine: Some(Engine::Simulated), ..Default::default() },
        )
    }

    #[test]
    fn a_saved_plan_keeps_its_engine_unless_it_is_given_another() {
        let saved = simulated("").unwrap().to_toml().unwrap();
        let load =
            |engine| Plan::parse(&saved, "p.toml".as_ref(), &Overrides { engine, ..Default::default() });
        assert_eq!(load(None).unwrap().engine, Engine::Simulated);
        assert_eq!(load(Some(Engine::Real)).unwrap().engine, Engine::Real);
    }

    fn with_faults(faults: &str) -> Plan {
        let text = format!(
            "engine = 'simulated'\nstore = {{ nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }}\n[faults]\n{faults}"
        );
        Plan::parse(&text, "p.toml".as_ref(), &Overrides::default()).unwrap()
    }

    #[test]
    fn the_search_stalls_threads_only_in_a_simulation_whose_plan_allows_any_pause() {
        for (faults, is_allowed) in [
            ("kinds = 'all'", true),
            ("kinds = ['thread-stall']", true),
            ("kinds = ['pause']", false),
            ("kinds.all_except.pause = 'its leases need bounded delays'", false),
            ("kinds.all_except.thread-stall = 'too slow'", false),
            ("kinds = 'all'\ntune.pause.hold = '50ms'", false),
            ("kinds = 'all'\ntune.pause.targets = ['follower']", false),
            ("kinds = 'all'\nhold = '50ms'", false),
        ] {
            assert_eq!(with_faults(faults).lets_the_search_stall_threads(), is_allowed, "{faults}");
        }
        assert!(
            !with_faults("kinds = 'all'").on_engine(Engine::Real).unwrap().lets_the_search_stall_threads()
        );
    }

    #[test]
    fn the_real_engine_leaves_the_stalls_out_of_an_optional_script_and_refuses_any_other() {
        let stall = "{ at = '0s', until = '1s', fault.thread-stall = { nodes = 'all', by = '5ms' } }";
        let kill = "{ at = '0s', until = '1s', fault.kill = 'n1' }";
        let on_real = |optional: bool, steps: &str| {
            let plan = with_faults(&format!(
                "scripts = [{{ name = 's', optional = {optional}, steps = [{steps}] }}]"
            ));
            plan.on_engine(Engine::Real).map(|plan| Vec::from_iter(plan.faults.planned_kinds()))
        };
        assert_eq!(on_real(true, &format!("{stall}, {kill}")).unwrap(), [FaultKind::Kill]);
        assert_eq!(on_real(true, stall).unwrap(), []);
        assert!(on_real(false, stall).is_err());
    }

    #[test]
    fn a_plan_with_faster_clocks_loads_as_the_same_plan_without_them() {
        let (fast, plain) = (simulated(", speed = 8").unwrap(), simulated("").unwrap());
        assert_eq!(Plan { seed: plain.seed, ..fast }, plain);
    }

    #[test]
    fn what_a_simulation_cannot_test_is_refused_by_name() {
        for (store, named) in [
            (", objectives.latency = '100ms'", "an objective for latency"),
            (", limits.memory = '1 GiB'", "a limit on memory"),
            (", persistence = 'ext4'", "never the real ext4"),
        ] {
            let refusal = simulated(store).unwrap_err().to_string();
            assert!(refusal.contains(named), "{refusal}");
        }
    }
}
