//! The record's format, from the encoder to a folder and back.

mod damage;
mod events;
mod hostile;
mod late;
mod script;
mod timing;
