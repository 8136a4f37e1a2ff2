//! Objects by number. A number is never used again, so a stale one finds nothing and never another object.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut};

pub trait Id: Copy {
    fn from_index(index: usize) -> Self;
    fn to_index(self) -> usize;
}

macro_rules! id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
        pub struct $name(pub(crate) u32);

        impl $crate::table::Id for $name {
            fn from_index(index: usize) -> Self {
                $name(index as u32)
            }

            fn to_index(self) -> usize {
                self.0 as usize
            }
        }
    };
}
pub(crate) use id;

pub struct Table<K, T> {
    slots: Vec<Option<Box<T>>>,
    key: PhantomData<K>,
}

impl<K: Id, T> Table<K, T> {
    pub fn starting_at(first: usize) -> Self {
        Table { slots: (0..first).map(|_| None).collect(), key: PhantomData }
    }

    /// The number that the next object gets.
    pub fn next_id(&self) -> K {
        K::from_index(self.slots.len())
    }

    pub fn add(&mut self, value: T) -> K {
        let id = self.next_id();
        self.insert(id, value);
        id
    }

    pub fn insert(&mut self, id: K, value: T) {
        self.slots.resize_with(self.slots.len().max(id.to_index() + 1), || None);
        self.slots[id.to_index()] = Some(Box::new(value));
    }

    pub fn get(&self, id: K) -> Option<&T> {
        self.slots.get(id.to_index())?.as_deref()
    }

    pub fn get_mut(&mut self, id: K) -> Option<&mut T> {
        self.slots.get_mut(id.to_index())?.as_deref_mut()
    }

    pub fn remove(&mut self, id: K) -> Option<Box<T>> {
        self.slots.get_mut(id.to_index())?.take()
    }
}

impl<K: Id, T> Index<K> for Table<K, T> {
    type Output = T;

    #[track_caller]
    fn index(&self, id: K) -> &T {
        self.get(id).expect("the object is still referred to")
    }
}

impl<K: Id, T> IndexMut<K> for Table<K, T> {
    #[track_caller]
    fn index_mut(&mut self, id: K) -> &mut T {
        self.get_mut(id).expect("the object is still referred to")
    }
}
