//! Where a file's entries have their keys, their versions and their values.

use std::borrow::Cow;
use std::mem::{Discriminant, discriminant};

use super::event::{Event, step_of};
use super::syntax::Edn;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Layout {
    pub keys: Keys,
    /// Whether a value is `[version value]`.
    pub has_versions: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Keys {
    /// The file has one key, or transactions of one step, which name theirs.
    #[default]
    One,
    /// `:value [key value]`, or for a `:cas` also `[key expected new]`.
    Paired,
    /// `:key key`.
    Field,
    /// Each of an entry's steps names its own, so the decoder gets the whole value.
    InSteps,
}

/// An entry, taken apart.
pub(super) struct Parts<'a> {
    pub f: &'a str,
    /// Nil in a file with one key, and in a completion that leaves out its `:key`.
    pub key: &'a Edn,
    pub version: &'a Edn,
    pub value: Cow<'a, Edn>,
    pub event: Event<'a>,
}

impl Layout {
    /// The layout that an invocation shows. No version is known before the reply, so a pair that begins with nil has no key.
    pub fn of(invocation: Event) -> Layout {
        let is_cas = invocation.f() == Some("cas");
        let inner = |value: &'_ Edn| match value.items() {
            Some([outer, inner]) if !is_cas || inner.items().is_some() => {
                Some((*outer == Edn::Nil, inner.clone()))
            }
            _ => None,
        };
        let value = invocation.value();
        let (keys, value) = match inner(value) {
            _ if invocation.steps().is_some() => return Layout::default(),
            _ if *invocation.fields.field("key") != Edn::Nil => (Keys::Field, value.clone()),
            Some((false, inner)) => (Keys::Paired, inner),
            None if is_cas && value.items().is_some_and(|items| items.len() == 3) => (Keys::Paired, Edn::Nil),
            _ => (Keys::One, value.clone()),
        };
        Layout { keys, has_versions: matches!(inner(&value), Some((true, _))) }
    }

    pub fn parts<'a>(&self, event: Event<'a>) -> Result<Parts<'a>, String> {
        let key_field = event.fields.field("key");
        if self.keys != Keys::Field && *key_field != Edn::Nil {
            return Err(
                "this entry has a `:key`, unlike the others; give every invocation one, or none".into()
            );
        }
        let f = event.steps().map(|_| "txn").or(event.f()).ok_or("`:f` is missing; add it, as a keyword")?;
        let whole = event.value();
        let (f, key, value) = match (self.keys, f, whole.items()) {
            (Keys::InSteps, ..) => (f, &Edn::Nil, Cow::Borrowed(whole)),
            (Keys::Field, ..) => (f, key_field, Cow::Borrowed(whole)),
            (_, "txn", steps) => only_step(steps.unwrap_or_default())?,
            (Keys::One, ..) => (f, &Edn::Nil, Cow::Borrowed(whole)),
            (Keys::Paired, _, Some([key, value])) => (f, key, Cow::Borrowed(value)),
            (Keys::Paired, "cas", Some([key, pair @ ..])) => (f, key, Cow::Owned(Edn::List(pair.into()))),
            (Keys::Paired, ..) => {
                return Err("other entries have a [key value] pair as `:value`; give this one too".into());
            }
        };
        let (version, value) = match value {
            _ if !self.has_versions || *value == Edn::Nil => (&Edn::Nil, value),
            Cow::Borrowed(Edn::List(pair)) if pair.len() == 2 => (&pair[0], Cow::Borrowed(&pair[1])),
            _ => return Err("other entries have a [version value] pair; give this one too".into()),
        };
        Ok(Parts { f, key, version, value, event })
    }
}

fn only_step(steps: &[Edn]) -> Result<(&str, &Edn, Cow<'_, Edn>), String> {
    match (steps.first().and_then(step_of), steps.len()) {
        (Some(("r", [key])), 1) => Ok(("read", key, Cow::Owned(Edn::Nil))),
        (Some(("r", [key, value])), 1) => Ok(("read", key, Cow::Borrowed(value))),
        (Some(("w", [key, value])), 1) => Ok(("write", key, Cow::Borrowed(value))),
        (Some((f, [key, value])), 1) => Ok((f, key, Cow::Borrowed(value))),
        _ => Err("keys are checked apart; give each transaction one step, like [[:r 1 nil]]".into()),
    }
}

/// Makes strings of a file's keys, which must be of one type so that two can't become the same string.
#[derive(Default)]
pub(super) struct KeyNames(Option<Discriminant<Edn>>);

impl KeyNames {
    pub fn of(&mut self, key: &Edn) -> Result<String, String> {
        let is_same_type = *self.0.get_or_insert(discriminant(key)) == discriminant(key);
        match key {
            Edn::Nil if is_same_type => Ok("k".to_owned()),
            Edn::Nil => Err("this entry has no key, unlike the others; give it one".into()),
            Edn::Int(number) if is_same_type => Ok(number.to_string()),
            Edn::Text(name) | Edn::Keyword(name) if is_same_type => Ok(name.clone()),
            _ => {
                Err("this key is unlike the others; make them all integers, all strings or all keywords"
                    .into())
            }
        }
    }
}
