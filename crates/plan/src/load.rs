//! From a file and a command line to a checked plan.

use std::path::Path;
use std::time::Duration;

use serde::Deserialize;
use serde::de::IntoDeserializer;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::template::Scope;
use crate::{File, Mistake, Plan, Vars, rules, vars};

/// What the command line changes in a plan.
#[derive(Clone, Debug, Default)]
pub struct Overrides {
    pub seed: Option<u64>,
    pub duration: Option<Duration>,
    pub rate: Option<u32>,
    /// Each `--var`'s name and value.
    pub vars: Vec<(String, String)>,
}

impl Plan {
    pub fn load(file: &Path, overrides: &Overrides) -> Result<Plan, Mistake> {
        let text = std::fs::read_to_string(file).map_err(|error| {
            Mistake::at(file.display().to_string(), format!("{error}; give the path of a plan in TOML"))
        })?;
        Plan::parse(&text, file, overrides)
    }

    /// `file` is named in errors, and the paths in the plan are relative to it.
    pub fn parse(text: &str, file: &Path, overrides: &Overrides) -> Result<Plan, Mistake> {
        let malformed = |error: toml::de::Error| {
            Mistake::at("", error.message()).quoting(file, text, error.span().unwrap_or_default())
        };
        let table = DeTable::parse(text).map_err(malformed)?;
        let original = Spanned::new(table.span(), DeValue::Table(table.into_inner()));
        let locate = |mistake: Mistake| mistake.located(file, text, &original);

        let declared = original.get_ref().get("vars").cloned();
        let declared = declared.map(|vars| Vars::deserialize(vars.into_deserializer()));
        let vars = overrides.fill(declared.transpose().map_err(malformed)?.unwrap_or_default());
        let vars = vars.map_err(locate)?;
        let mut filled = original.clone();
        vars::fill(&mut filled, "", &Scope::of_vars(&vars)).map_err(locate)?;

        let mut plan = Plan { vars, ..Plan::deserialize(filled.into_deserializer()).map_err(malformed)? };
        if original.get_ref().get("seed").is_none() {
            plan.seed = rand::random::<u32>().into();
        }
        overrides.apply(&mut plan);
        plan.anchor(file);
        rules::check(&plan).map_err(locate)?;
        Ok(plan)
    }

    /// The plan as a file that stands alone, with its seed and overrides written in.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Takes from the plan's file what depends on where it is.
    fn anchor(&mut self, file: &Path) {
        if self.name.is_empty() {
            self.name = file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        }
        let file = std::path::absolute(file).unwrap_or_else(|_| file.to_owned());
        for shipped in self.store.files.values_mut() {
            if let File::Source(path) = shipped {
                *path = file.with_file_name("").join(&path);
            }
        }
    }
}

impl Overrides {
    fn fill(&self, mut vars: Vars) -> Result<Vars, Mistake> {
        for (name, text) in &self.vars {
            let Some(var) = vars.get_mut(name) else {
                let declared: Vec<&str> = vars.keys().map(String::as_str).collect();
                let problem = format!(
                    "--var {name} is not a variable of this plan; declare it under [vars], or use one of [{}]",
                    declared.join(", ")
                );
                return Err(Mistake::at("vars", problem));
            };
            *var = var.like(text).map_err(|wanted| {
                Mistake::at(format!("vars.{name}"), format!("--var {name}={text} won't do; give {wanted}"))
            })?;
        }
        Ok(vars)
    }

    fn apply(&self, plan: &mut Plan) {
        plan.seed = self.seed.unwrap_or(plan.seed);
        plan.workload.duration = self.duration.unwrap_or(plan.workload.duration);
        plan.workload.rate = self.rate.unwrap_or(plan.workload.rate);
    }
}
