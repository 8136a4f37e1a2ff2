//! Which engine runs a plan, and which plans the simulated one refuses.
//!
//! A simulated run never tests less than its plan says. It can inject every kind of fault, and refuses what it can't test.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use schemars::JsonSchema;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::rules::{Checked, require};
use crate::{Persistence, Plan, PlanError};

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
    /// The same test on another engine.
    pub fn on_engine(&self, engine: Engine) -> Result<Plan, PlanError> {
        let plan = Plan { engine, ..self.clone() };
        plan.check().map(|()| plan)
    }
}

pub(crate) fn validate(plan: &Plan) -> Checked {
    let Plan { engine, store, .. } = plan;
    if engine.is_real() {
        return Ok(());
    }
    require!(
        store.objectives.latency.is_none(),
        "store.objectives.latency",
        "computing takes no time in a simulation, so it can't test an objective for latency; {ADVICE}"
    );
    require!(!store.is_at_speed(), "store.speed", "a simulation already skips all idle time; {ADVICE}");
    require!(
        store.persistence != Some(Persistence::Ext4),
        "store.persistence",
        "a simulated disk is one of the three models, and never the real ext4; {ADVICE}"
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

    #[test]
    fn what_a_simulation_cannot_test_is_refused_by_name() {
        for (store, named) in [
            (", objectives.latency = '100ms'", "an objective for latency"),
            (", persistence = 'ext4'", "never the real ext4"),
            (", speed = 2", "skips all idle time"),
        ] {
            let refusal = simulated(store).unwrap_err().to_string();
            assert!(refusal.contains(named), "{refusal}");
        }
    }
}
