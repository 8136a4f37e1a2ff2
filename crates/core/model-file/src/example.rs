//! Sequences of calls that need no store: the trial of a file that is being loaded, and `faultline conform`'s example.

use history::Op;
use history::own::{Call, Settings};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::{ModelError, ModelFile, Operation};

/// How many keys the trial plays, and how many calls each gets.
const TRIAL_KEYS: usize = 8;
const TRIAL_CALLS: i64 = 32;

impl ModelFile {
    /// Plays random calls against the model alone, so that most mistakes show before a store is started.
    pub(crate) fn try_out(&self) -> Result<(), ModelError> {
        let mut rng = SmallRng::seed_from_u64(0);
        for _ in 0..TRIAL_KEYS {
            let (mut state, mut seen) = (self.initial().clone(), None);
            for unique in 0..TRIAL_CALLS {
                let operation = self.operations().choose(&mut rng).expect("a model has operations");
                let call = self.prepare(&self.draw(operation, &mut rng, unique, seen.as_ref())?)?;
                let outcomes = self.audited_step(&state, &call)?;
                let outcome = outcomes.choose(&mut rng).expect("a step has an outcome").clone();
                state = outcome.state.unwrap_or(state);
                if self.is_seen(operation) {
                    seen = Some(outcome.reply);
                }
            }
        }
        Ok(())
    }

    /// Whether the replies to `operation` are what a `draw` gets as `seen`.
    pub fn is_seen(&self, operation: &Operation) -> bool {
        self.operations()
            .iter()
            .find(|it| it.is_final_read())
            .is_some_and(|first| first.name == operation.name)
    }

    /// The call after the `earlier` ones, of an example that makes each write twice, and every read before and after each.
    pub fn example(&self, earlier: &[Op]) -> Result<Option<Call>, ModelError> {
        let of_kind =
            |is_read| self.operations().iter().filter(move |operation| operation.is_read == is_read);
        let writes = of_kind(false).chain(of_kind(false));
        let order: Vec<&Operation> =
            of_kind(true).chain(writes.flat_map(|write| [write].into_iter().chain(of_kind(true)))).collect();
        let Some(operation) = order.get(earlier.len()) else { return Ok(None) };
        let sightings = order.iter().zip(earlier).filter(|(operation, _)| self.is_seen(operation));
        let seen = sightings.filter_map(|(_, op)| op.reply_of::<Settings>()).next_back();
        let number = earlier.len() as u64;
        self.draw(operation, &mut SmallRng::seed_from_u64(number), number as i64, seen).map(Some)
    }
}
