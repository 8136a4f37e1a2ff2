//! The errors with which the disk refuses a request.

pub type Result<T> = core::result::Result<T, Errno>;

/// Each has Linux's name and number, so `errno as i32` is what the store is to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Errno {
    EPERM = 1,
    ENOENT = 2,
    EIO = 5,
    ENXIO = 6,
    EINVAL = 22,
    EFBIG = 27,
    ENOSPC = 28,
    ENAMETOOLONG = 36,
    ENOTEMPTY = 39,
    EOPNOTSUPP = 95,
}
