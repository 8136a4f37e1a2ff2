//! From a file and a command line to a checked plan.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use serde::Deserialize;
use serde::de::IntoDeserializer;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::filling::Uses;
use crate::template::Scope;
use crate::vars::Declaration;
use crate::{Adapter, Engine, Plan, PlanError, Vars, filling, rules, vars};

/// What the command line changes in a plan.
#[derive(Clone, Debug, Default)]
pub struct Overrides {
    pub seed: Option<u64>,
    pub duration: Option<Duration>,
    pub rate: Option<u32>,
    pub engine: Option<Engine>,
    /// Each `--var`'s name and value.
    pub vars: Vec<(String, String)>,
    pub build: Option<String>,
}

impl Plan {
    /// Reads and checks a plan, and finds the files that it ships.
    pub fn load(file: &Path, overrides: &Overrides) -> Result<Plan, PlanError> {
        let text = std::fs::read_to_string(file).map_err(|error| {
            PlanError::at(file.display().to_string(), format!("{error}; give the path of a plan in TOML"))
        })?;
        Plan::load_text(&text, file, overrides)
    }

    /// As [`load`](Self::load), for a caller that has read the `file` itself.
    pub fn load_text(text: &str, file: &Path, overrides: &Overrides) -> Result<Plan, PlanError> {
        let mut plan = Plan::parse(text, file, overrides)?;
        let store = &mut plan.store;
        (store
            .ship_saved_disks(file)
            .and_then(|()| store.find_shipped(file))
            .and_then(|()| store.read_saved_keys()))
        .map_err(|plan_error| plan_error.located(file, text))?;
        plan.workload.load_model(file).map_err(|plan_error| plan_error.located(file, text))?;
        Ok(plan)
    }

    /// Checks a plan without touching the disk. `file` only gives it a name.
    pub fn parse(text: &str, file: &Path, overrides: &Overrides) -> Result<Plan, PlanError> {
        let _meter = crate::metering::Meter::start();
        // TOML lets a parser keep the line endings within a string, and a shell takes a CR for part of a word.
        let text = &text.replace("\r\n", "\n");
        let malformed = |error: toml::de::Error| {
            PlanError::at("", error.message()).quoting(file, text, error.span().unwrap_or_default())
        };
        let table = DeTable::parse(text).map_err(malformed)?;
        let original = Spanned::new(table.span(), DeValue::Table(table.into_inner()));
        let locate = |plan_error: PlanError| plan_error.located(file, text);

        let declared = original.get_ref().get("vars").cloned();
        let declared = declared.map(|vars| BTreeMap::deserialize(vars.into_deserializer()));
        let declared = declared.transpose().map_err(malformed)?.unwrap_or_default();
        let vars_of =
            |seed| vars::draw(&declared, seed).and_then(|vars| overrides.fill(vars)).map_err(locate);

        let seed = match (overrides.seed, original.get_ref().get("seed").cloned()) {
            (Some(seed), _) => seed,
            (None, None) => rand::random::<u32>().into(),
            (None, Some(mut seed)) => {
                // The seed may itself be a variable.
                filling::fill(&mut seed, "seed", &Scope::of_vars(&vars_of(0)?)).map_err(locate)?;
                u64::deserialize(seed.into_deserializer()).map_err(malformed)?
            }
        };
        let vars = vars_of(seed)?;
        let mut filled = original.clone();
        let mut substituted = Vars::new();
        if let DeValue::Table(fields) = filled.get_mut() {
            fields.remove("vars");
            if let Some(earlier) = fields.remove("substituted") {
                substituted = Vars::deserialize(earlier.into_deserializer()).map_err(malformed)?;
            }
        }
        let mut uses = Uses::default();
        uses.add(&filled, "", false);
        require_substituted_values(&vars, &substituted).map_err(locate)?;
        overrides.require_effect(&declared, &vars, &uses).map_err(locate)?;
        substituted.extend(vars.clone().into_iter().filter(|(name, _)| uses.in_fields.contains(name)));
        filling::fill(&mut filled, "", &Scope::of_vars(&vars)).map_err(locate)?;

        let mut plan = Plan {
            seed,
            vars,
            substituted,
            ..Plan::deserialize(filled.into_deserializer()).map_err(malformed)?
        };
        if std::mem::replace(&mut plan.build, overrides.build.clone()).is_some() {
            return Err(locate(PlanError::at("build", "a plan does not name its build; give --build")));
        }
        if plan.against.is_some() {
            return Err(locate(PlanError::at(
                "against",
                "a plan does not name an earlier build; give --against",
            )));
        }
        if plan.store.nodes == 0 {
            plan.store.nodes = plan.store.members_in_groups();
        }
        overrides.apply(&mut plan);
        if plan.name.is_empty() {
            plan.name = file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        }
        plan.withhold_unsafe_compaction();
        plan.faults.kinds.leave_out(|kind| plan.store.objection_to(kind));
        plan.faults.kinds.leave_out_implied();
        plan.fit_scripts_to_engine();
        plan.expand_locations().map_err(locate)?;
        plan.remove_absent_commands();
        rules::check(&plan).map_err(locate)?;
        Ok(plan)
    }

    /// The plan as a file that stands alone, with its seed and overrides written in.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        let mut saved = Plan { build: None, against: None, ..self.clone() };
        if let Adapter::Program { command, env, .. } = &mut saved.store.adapter {
            command.iter_mut().chain(env.values_mut()).for_each(filling::escape);
        }
        toml::to_string(&saved)
    }

    /// Checks a plan that was changed after it was loaded.
    pub fn check(&self) -> Result<(), PlanError> {
        rules::check(self)
    }
}

/// A result would otherwise name a value that the run did not have.
fn require_substituted_values(vars: &Vars, substituted: &Vars) -> Result<(), PlanError> {
    match substituted.iter().find(|(name, value)| vars.get(*name).is_some_and(|now| now != *value)) {
        None => Ok(()),
        Some((name, value)) => Err(PlanError::at(
            format!("substituted.{name}"),
            format!(
                "this plan was saved with {name}={value} written into its fields, so another value would have no \
                 effect there; give that value to the original plan"
            ),
        )),
    }
}

impl Overrides {
    /// Refuses a new value for a variable that nothing uses.
    fn require_effect(
        &self,
        declared: &BTreeMap<String, Declaration>,
        vars: &Vars,
        uses: &Uses,
    ) -> Result<(), PlanError> {
        let is_unchanged = |name| matches!(declared.get(name), Some(Declaration::Fixed(value)) if vars.get(name) == Some(value));
        match self.vars.iter().find(|(name, _)| !uses.anywhere.contains(name) && !is_unchanged(name)) {
            None => Ok(()),
            Some((name, _)) => Err(PlanError::at(
                format!("vars.{name}"),
                format!(
                    "nothing in this plan uses `{name}`, so --var would change nothing; use it as {{{{ {name} }}}}"
                ),
            )),
        }
    }

    fn fill(&self, mut vars: Vars) -> Result<Vars, PlanError> {
        for (name, text) in &self.vars {
            let Some(var) = vars.get_mut(name) else {
                let declared: Vec<&str> = vars.keys().map(String::as_str).collect();
                let problem = format!(
                    "--var {name} is not a variable of this plan; declare it under [vars], or use one of [{}]",
                    declared.join(", ")
                );
                return Err(PlanError::at("vars", problem));
            };
            *var = var.like(text).map_err(|wanted| {
                PlanError::at(
                    format!("vars.{name}"),
                    format!("--var {name}={text} has the wrong type; give {wanted}"),
                )
            })?;
        }
        Ok(vars)
    }

    fn apply(&self, plan: &mut Plan) {
        plan.workload.duration = self.duration.unwrap_or(plan.workload.duration);
        plan.engine = self.engine.unwrap_or(plan.engine);
        if let Some(rate) = self.rate {
            plan.workload.fix_rate(rate);
        }
        // A file's times were by the store's clocks at any speed, but its load needed less room for the faults.
        if std::mem::replace(&mut plan.store.speed, 1) > 1 && !plan.faults.kinds.is_all() {
            plan.workload.duration = plan.workload.duration.max(plan.faults.least_duration());
        }
    }
}
