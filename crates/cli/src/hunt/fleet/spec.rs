//! What a fleet's hunt was asked to do. It is written once, before any hunter starts.
//!
//! Each run draws the plan's variables afresh, so the spec has the plan's text. No machine can see the user's files, so
//! it also has all that loading the plan would find there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::SystemTime;

use agent::{Bundle, Shipment};
use anyhow::{Context, Result};
use coordination::Needs;
use history::Model;
use hunt::Settings;
use plan::{ImagePin, Overrides, Plan, SavedDamage, Store};
use serde::{Deserialize, Serialize};

use crate::exit::usage;
use crate::hunt::Arguments;
use crate::nights::Setup;
use crate::version::BUILD;

/// A hunt's cluster shares one machine with its tester.
const MAX_NODES: usize = 25;
/// The search for variants ends after this many seeds in a row that draw no new one.
const SEEDS_TRIED: u64 = 64;
const MAX_VARIANTS: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct Spec {
    /// The plan's name.
    pub name: String,
    text: String,
    rate: Option<u32>,
    pub vars: Vec<(String, String)>,
    variants: Vec<Variant>,
    /// In any draw of the variables.
    #[serde(default)]
    most_nodes: u16,
    pub settings: Settings,
    pub needs: Needs,
    /// The name of the store's build.
    pub build: Option<String>,
    /// By the user's clock.
    pub began: SystemTime,
    /// Whether the user's command wants the corpus afterwards.
    pub keeps_corpus: bool,
}

/// The files, images and model that some draws of the variables name.
#[derive(Serialize, Deserialize)]
struct Variant {
    /// Those, as the plan writes them.
    written: String,
    ship: Vec<PathBuf>,
    pins: BTreeMap<String, ImagePin>,
    bundle: Bundle,
    model: Model,
    /// From the saved disks, if the plan starts from any.
    #[serde(default)]
    first_key: Option<u64>,
    #[serde(default)]
    saved_damage: BTreeMap<String, SavedDamage>,
}

impl Spec {
    /// The spec, and the files to send to the first machine.
    pub(super) fn of(
        arguments: &Arguments,
        first: &Plan,
        settings: &Settings,
    ) -> Result<(Spec, Vec<Shipment>)> {
        let (file, Overrides { rate, vars, .. }) = (&arguments.plan.file, arguments.plan.overrides());
        let mut spec = Spec {
            name: first.name.clone(),
            text: std::fs::read_to_string(file)?,
            rate,
            vars,
            variants: Vec::new(),
            most_nodes: 0,
            settings: settings.clone(),
            needs: Needs { build: Some(BUILD.into()), ..Needs::default() },
            build: first.build.clone(),
            began: SystemTime::now(),
            keeps_corpus: arguments.plan.corpus.is_some(),
        };
        let (mut shipments, mut seed, mut in_vain) = (Vec::new(), first.seed, 0);
        while in_vain < SEEDS_TRIED {
            let with_seed = |plan_error| usage(format!("with seed {seed}: {plan_error}"));
            let parsed = Plan::parse(&spec.text, file, &spec.overrides(seed)).map_err(with_seed)?;
            spec.add_needs(&parsed)?;
            let written = written(&parsed)?;
            in_vain += 1;
            if spec.variants.iter().all(|variant| variant.written != written) {
                let mut plan = Plan::load(file, &spec.overrides(seed)).map_err(with_seed)?;
                image::pull(&mut plan.store).map_err(usage)?;
                let shipment = Shipment::of(&Bundle::sources(&plan.store)).map_err(usage)?;
                let (Store { ship, pins, first_key, saved_damage, .. }, model) =
                    (plan.store, plan.workload.model);
                spec.variants.push(Variant {
                    written,
                    ship,
                    pins,
                    bundle: shipment.bundle(),
                    model,
                    first_key,
                    saved_damage,
                });
                shipments.push(shipment);
                in_vain = 0;
            }
            if spec.variants.len() > MAX_VARIANTS {
                let limit = format!("a fleet's hunt ships at most {MAX_VARIANTS} sets of files and images");
                return Err(usage(format!(
                    "{limit}, and the plan's variables draw more; fix some with --var"
                )));
            }
            seed = seed.wrapping_add(1);
        }
        Ok((spec, shipments))
    }

    /// The plan with this seed, as the user's machine would have loaded it.
    pub fn plan(&self, seed: u64) -> Result<Plan> {
        let mut plan =
            Plan::parse(&self.text, &PathBuf::from(format!("{}.toml", self.name)), &self.overrides(seed))?;
        let written = written(&plan)?;
        let variant = self.variants.iter().find(|variant| variant.written == written);
        let Variant { ship, pins, bundle, model, first_key, saved_damage, .. } = variant.with_context(|| {
            format!(
                "it draws files that none of the first {SEEDS_TRIED} seeds did; fix that variable with --var"
            )
        })?;
        (plan.store.ship, plan.store.pins, plan.store.digests) =
            (ship.clone(), pins.clone(), bundle.digests());
        (plan.workload.model, plan.store.first_key) = (*model, *first_key);
        plan.store.saved_damage.clone_from(saved_damage);
        Ok(plan)
    }

    /// What a run of `plan` ships.
    pub fn bundle_of(&self, Plan { store, .. }: &Plan) -> Result<Bundle> {
        let is_its =
            |variant: &&Variant| variant.pins == store.pins && variant.bundle.digests() == store.digests;
        Ok(self
            .variants
            .iter()
            .find(is_its)
            .context("the hunt has not shipped the plan's files")?
            .bundle
            .clone())
    }

    /// What all the runs ship.
    pub fn files(&self) -> Bundle {
        Bundle::union(self.variants.iter().map(|variant| &variant.bundle))
    }

    /// It has all the models that the variables draw, so that it does not depend on the first seed.
    pub fn setup(&self) -> Setup {
        let models = BTreeSet::from_iter(self.variants.iter().map(|variant| variant.model.to_string()));
        let vars = self.vars.iter().cloned().collect();
        Setup { model: Vec::from_iter(models).join(", "), nodes: self.most_nodes, vars }
    }

    fn overrides(&self, seed: u64) -> Overrides {
        Overrides {
            seed: Some(seed),
            duration: self.settings.load,
            rate: self.rate,
            engine: Some(self.settings.engine),
            vars: self.vars.clone(),
            build: self.build.clone(),
        }
    }

    fn add_needs(&mut self, plan: &Plan) -> Result<()> {
        let nodes = plan.store.provisioned().len();
        if nodes > MAX_NODES {
            return Err(usage(format!(
                "a fleet's hunt puts each cluster on one machine, so it may have at most {MAX_NODES} nodes, and the \
                 plan has {nodes}; lower store.nodes, or use `faultline run --fleet`"
            )));
        }
        self.most_nodes = self.most_nodes.max(nodes as u16);
        if plan.engine.is_real() {
            self.needs.abilities.extend(controller::abilities_needed(plan));
        }
        Ok(())
    }
}

fn written(plan: &Plan) -> Result<String> {
    let shipped = Vec::from_iter(plan.store.ship.iter().chain(&plan.store.start_from));
    Ok(serde_json::to_string(&(shipped, plan.store.images(), plan.workload.model))?)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn a_hunts_digest_has_its_model_and_its_nodes() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("plan.toml");
        std::fs::write(&file, "store = { nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }")
            .unwrap();
        let command = Arguments::augment_args(clap::Command::new("hunt"));
        let arguments =
            Arguments::from_arg_matches(&command.get_matches_from(["hunt", file.to_str().unwrap()])).unwrap();
        let (spec, _) = Spec::of(&arguments, &arguments.plan.load().unwrap(), &Settings::default()).unwrap();
        let Setup { model, nodes, .. } = super::super::digest::of(&spec, &Default::default()).setup;
        assert_eq!((model.as_str(), nodes), ("register", 3));
    }
}
