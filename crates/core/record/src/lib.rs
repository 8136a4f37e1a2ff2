//! The record of a run: its format, and how it is read back.
//!
//! Each driver writes one [`Stream`] of numbered, checksummed [`Frame`]s. A stream has one writer
//! that never restarts, so a frame's bytes never change: any intact copy of it is the right one, and
//! whatever is missing has a number. An [`Encoder`] makes frames, a [`Decoder`] turns them back into
//! entries, and an [`Assembler`] joins those into operations on the run's timeline. Any process may also
//! write a stream of [events](Record::each_event).
//!
//! Where a stream ends is never inferred from the frames that are found. The [`Manifest`] gives the end, and
//! a [`Record`] reports anything that is missing as a [`Gap`]. With no manifest, only a [`Prefix`] can be checked.
//!
//! There is no network and no runtime here, so that the verifier can read a record with little else.
//! Getting frames onto several disks is the `recorder` crate's job.

mod assembler;
mod codec;
mod copies;
mod decoder;
mod encoder;
mod enqueue_log;
mod entry;
mod events;
mod folder;
mod frame;
mod manifest;
mod margin;
mod packing;
mod prefix;
mod redeliveries;
mod reply_size;
mod search;
mod stream;
mod suspect_clocks;
mod unrecorded;

pub use assembler::{Assembler, Summary, Timed, key_name, key_number};
pub use codec::Malformed;
pub use copies::FileName;
pub use decoder::Decoder;
pub use encoder::{CHUNK_BYTES, Encoded, Encoder, Overdue, Oversized};
pub use enqueue_log::EnqueueLog;
pub use entry::{Answer, Checkpoint, Entry, Finish, Start, damaged, damaged_bytes};
pub use folder::{Cursor, Reading, Record};
pub use frame::{Frame, Frames, MAX_FRAME_BYTES};
pub use manifest::{Closure, Gap, Manifest, Proof, Sealed, VERSION};
pub use margin::{Margin, Widths};
pub use prefix::{Listed, Prefix};
pub use redeliveries::Unacknowledged;
pub use reply_size::{OversizedReply, fit};
pub use search::Search;
pub use stream::{FrameNo, Position, Stream, StreamId};
pub use suspect_clocks::SuspectClocks;
pub use unrecorded::{SentValues, UnrecordedValue};
