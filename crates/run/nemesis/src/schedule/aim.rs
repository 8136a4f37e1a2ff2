//! The target of each drawn fault, and the shape of each partition.
//!
//! Every target, shape and operator action that the plan names is required: it comes in the first round, and a run
//! without it is invalid. After that, targets and shapes are shuffled independently, so every pair of them occurs.

use plan::{FaultKind, NodeGroup, Plan, Shape, Target};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

/// The shapes that treat the target's nodes differently from all the others.
const TARGETED_SHAPES: [Shape; 2] = [Shape::Isolate, Shape::OneWay];

#[derive(Clone)]
pub(crate) struct Aim {
    pub target: Target,
    /// The shape of a partition. Other kinds ignore it.
    pub shape: Shape,
    /// For an operator action, its name. `None` for any.
    pub action: Option<String>,
    /// The group that the action must reach, which comes before its target.
    pub group: Option<NodeGroup>,
}

impl Aim {
    fn at(target: Target, shape: Shape) -> Aim {
        Aim { target, shape, action: None, group: None }
    }
}

/// The endless sequence of aims for one kind of fault.
#[derive(Clone)]
pub(crate) struct Aims {
    /// The first round's remaining aims, with the next one last.
    required: Vec<Aim>,
    targets: ShuffledCycle<Target>,
    shapes: ShuffledCycle<Shape>,
}

impl Aims {
    pub fn new(plan: &Plan, kind: FaultKind, rng: &mut impl Rng) -> Aims {
        let (named_targets, named_shapes) = (plan.faults.named_targets(kind), plan.faults.named_shapes(kind));
        let targets = plan.targets(kind);
        let shapes = if named_shapes.is_empty() { &Shape::ALL } else { named_shapes };
        // A short run may get no further than the first round. So where the plan names nothing, that round has
        // the default that is likeliest to expose a bug, which is the first.
        let first_targets = shuffled(&targets[..named_targets.len().max(1)], rng);
        let first_shapes = shuffled(&shapes[..named_shapes.len().max(1)], rng);

        // A ring cuts the same pairs whatever its target, so it would not test one.
        let (mut targeted, mut others): (Vec<Shape>, Vec<Shape>) =
            first_shapes.iter().partition(|shape| TARGETED_SHAPES.contains(shape));
        if targeted.is_empty() || named_targets.is_empty() {
            targeted.append(&mut others);
        }
        let pairs = first_targets.iter().cycle().zip(targeted.iter().cycle());
        let mut required: Vec<Aim> = (pairs.take(first_targets.len().max(targeted.len())))
            .map(|(&target, &shape)| Aim::at(target, shape))
            .collect();
        required.extend(others.iter().filter_map(|&shape| Some(Aim::at(*targets.choose(rng)?, shape))));
        if kind == FaultKind::Action {
            required = for_each_action(plan, &required);
        }
        required.shuffle(rng);
        Aims {
            required,
            targets: ShuffledCycle::without(targets, &first_targets, rng),
            shapes: ShuffledCycle::without(shapes, &first_shapes, rng),
        }
    }

    /// How many more faults it takes to cover what the plan names.
    pub fn required(&self) -> usize {
        self.required.len()
    }

    pub fn next(&mut self, rng: &mut impl Rng) -> Aim {
        let required = self.required.pop();
        required.unwrap_or_else(|| Aim::at(self.targets.next(rng), self.shapes.next(rng)))
    }
}

/// Spreads the required actions over the `aims`. One that several groups have gets an aim for each group that is owed it.
fn for_each_action(plan: &Plan, aims: &[Aim]) -> Vec<Aim> {
    let (store, mut anywhere, mut by_group) = (&plan.store, Vec::new(), Vec::new());
    for name in store.required_actions() {
        let is_shared =
            store.groups().iter().filter(|group| store.actions_of(group).contains(&name)).count() > 1;
        match store.groups_owed_action(&name) {
            // One restore reaches every group.
            owed if is_shared && !owed.is_empty() && name != plan::RESTORE => {
                by_group.extend(owed.into_iter().map(|group| (Some(name.clone()), Some(group))));
            }
            _ => anywhere.push((Some(name), None)),
        }
    }
    if by_group.is_empty() || !plan.faults.named_targets(FaultKind::Action).is_empty() {
        anywhere.resize(anywhere.len().max(aims.len()), (None, None));
    }
    let actions = anywhere.into_iter().chain(by_group).zip(aims.iter().cycle());
    actions.map(|((action, group), aim)| Aim { action, group, ..*aim }).collect()
}

/// Yields each item once, in a random order, before it repeats any.
#[derive(Clone)]
struct ShuffledCycle<T> {
    items: Vec<T>,
    left: Vec<T>,
}

impl<T: Copy + PartialEq> ShuffledCycle<T> {
    fn without(items: &[T], used: &[T], rng: &mut impl Rng) -> ShuffledCycle<T> {
        let mut left = shuffled(items, rng);
        left.retain(|item| !used.contains(item));
        ShuffledCycle { items: items.to_vec(), left }
    }

    fn next(&mut self, rng: &mut impl Rng) -> T {
        if self.left.is_empty() {
            self.left = shuffled(&self.items, rng);
        }
        self.left.pop().expect("a plan's lists of targets and shapes are not empty")
    }
}

fn shuffled<T: Copy>(items: &[T], rng: &mut impl Rng) -> Vec<T> {
    let mut items = items.to_vec();
    items.shuffle(rng);
    items
}
