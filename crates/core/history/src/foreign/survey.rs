//! The first pass over a Jepsen history, which finds its model and its layout.
//!
//! A file says neither, and a read of `nil` fits them all. So this pass goes on until an entry rules out every model but
//! one, which is usually among the first few. Transactions of one step are checked key by key, and a queue may be
//! drained at last, so the pass over such a file goes to its end.

use std::io::Read;

use super::event::{Event, Kind, step_of};
use super::layout::{Keys, Layout};
use super::source::Source;
use super::syntax::Edn;
use crate::{Error, GroupModel, Model, Options, Shape};

pub(super) struct Survey {
    pub shape: Shape,
    pub layout: Layout,
    pub export: Option<Export>,
}

/// What one of Faultline's exports declares, in an entry that Jepsen skips.
#[derive(Clone, Copy)]
pub(super) struct Export {
    shape: Shape,
    pub drained: bool,
}

/// What the entries so far have shown.
#[derive(Default)]
struct Signs {
    reads: bool,
    reads_a_list: bool,
    reads_a_number: bool,
    /// Porcupine's names, `:get` and `:put`.
    gets_or_puts: bool,
    appends: bool,
    queues: bool,
    /// Both a set and a counter have `:add`.
    adds: bool,
    write_step: bool,
    append_step: bool,
    /// Whether a transaction can't be checked as an operation of one key.
    needs_transactions: bool,
}

impl Survey {
    pub fn of(mut source: Source<impl Read>, options: &Options) -> Result<Survey, Error> {
        let (mut signs, mut layout, mut export) = (Signs::default(), Layout::default(), None);
        let level = match options.settings {
            Some(Model::Group(GroupModel::Transaction(settings))) => Some(settings.isolation),
            _ => None,
        };
        let mut shape = None;
        while shape.is_none()
            && let Some((_, entry)) = source.next()?
        {
            export = export.or_else(|| Export::declared_in(&entry));
            // The second pass reports a malformed entry.
            let Ok(Some(event)) = Event::of(&entry) else { continue };
            if event.kind == Kind::Invoke {
                layout = Layout::of(event);
            }
            shape = match options.model.or(export.map(|export| export.shape)) {
                Some(given) => (event.kind == Kind::Invoke).then_some(given),
                None => signs.learn(event, layout),
            };
            if level.is_some() && signs.append_step {
                shape = Some(Shape::Transaction);
            }
        }
        let shape = match shape.or(options.model).or(export.map(|export| export.shape)) {
            Some(shape) => shape,
            None => {
                // Only strict serializability is a property of each key by itself.
                signs.needs_transactions |= level.is_some_and(|level| level != Default::default());
                signs.conclusion()
            }
        };
        if matches!(shape, Shape::Transaction | Shape::Log) {
            layout = Layout { keys: Keys::InSteps, has_versions: false };
        }
        Ok(Survey { shape, layout, export })
    }
}

impl Signs {
    /// The model, if no later entry could change it.
    fn learn(&mut self, event: Event, layout: Layout) -> Option<Shape> {
        if let Some(steps) = event.steps() {
            return self.learn_steps(steps, event);
        }
        // Such an entry may lack the steps that make its function a transaction.
        if matches!(event.kind, Kind::Fail | Kind::Info) {
            return None;
        }
        let Ok(parts) = layout.parts(event).or_else(|_| Layout::default().parts(event)) else {
            return None;
        };
        let result = if event.kind == Kind::Ok { &*parts.value } else { &Edn::Nil };
        match (parts.f, result) {
            ("write" | "cas" | "delete", _) => return Some(Shape::Register),
            ("acquire" | "release", _) => return Some(Shape::Mutex),
            ("send" | "poll" | "assign" | "subscribe", _) => return Some(Shape::Log),
            // Jepsen drains a queue in order to count what was lost, and then ignores order.
            ("drain", _) => return Some(Shape::AtLeastOnceQueue),
            ("broadcast", _) => return Some(Shape::Set),
            ("generate", _) => return Some(Shape::UniqueIds),
            ("transfer", _) | ("read", Edn::Map(_)) => return Some(Shape::Bank),
            ("read" | "final-read", Edn::Set(_)) => return Some(Shape::Set),
            ("read" | "final-read", Edn::Int(_)) => (self.reads, self.reads_a_number) = (true, true),
            ("add", _) => self.adds = true,
            ("enqueue" | "dequeue", _) => self.queues = true,
            ("append", _) => self.appends = true,
            ("read" | "final-read" | "get", Edn::List(_)) => self.reads_a_list = true,
            ("get" | "put", _) => self.gets_or_puts = true,
            ("read", _) => self.reads = true,
            _ => {}
        }
        match self {
            Signs { appends: true, reads_a_list: true, .. } => Some(Shape::Append),
            Signs { adds: true, reads_a_list: true, .. } => Some(Shape::Set),
            Signs { adds: true, reads_a_number: true, .. } => Some(Shape::Counter),
            _ => None,
        }
    }

    fn learn_steps(&mut self, steps: &[Edn], event: Event) -> Option<Shape> {
        self.needs_transactions |= steps.len() != 1;
        for step in steps.iter().filter_map(step_of) {
            match step {
                ("send" | "poll", _) => return Some(Shape::Log),
                ("w", _) => self.write_step = true,
                ("append", _) => self.append_step = true,
                ("r", [_, Edn::List(_)]) => self.reads_a_list = true,
                _ => {}
            }
        }
        let is_certain = (self.append_step || self.write_step) && self.needs_transactions;
        (is_certain || self.append_step && event.f().is_none()).then_some(Shape::Transaction)
    }

    fn conclusion(&self) -> Shape {
        match *self {
            // With no read, a counter would be just as legal.
            Signs { adds: true, .. } => Shape::Set,
            Signs { queues: true, .. } => Shape::FifoQueue,
            Signs { appends: true, gets_or_puts: true, .. } => Shape::Kv,
            Signs { appends: true, .. } => Shape::Append,
            Signs { gets_or_puts: true, reads_a_list: false, .. } => Shape::Register,
            Signs { needs_transactions: true, reads: false, .. } => Shape::Transaction,
            Signs { append_step: true, .. } | Signs { reads_a_list: true, .. } => Shape::Append,
            _ => Shape::Register,
        }
    }
}

impl Export {
    fn declared_in(entry: &Edn) -> Option<Export> {
        let shape = entry.get("faultline/model")?.name()?.parse().ok()?;
        Some(Export { shape, drained: entry.get("faultline/drained") == Some(&Edn::True) })
    }
}
