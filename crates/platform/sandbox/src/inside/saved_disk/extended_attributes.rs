//! The extended attributes that a store may set: those of the `user` namespace, on a file or a directory.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{XattrFlags, fgetxattr, flistxattr, lsetxattr};
use rustix::io::Errno;

use crate::Beneath;

/// Linux's limit on a value, and on a list of names.
const MAX_BYTES: usize = 64 << 10;

/// A name and a value.
pub type ExtendedAttribute = (Vec<u8>, Vec<u8>);

/// A file system that has no extended attributes, as the FUSE disk, gives none.
pub fn read(root: &Beneath, path: &Path) -> io::Result<Vec<ExtendedAttribute>> {
    match (root.directory(path), root.read(path)) {
        (Ok(directory), _) => read_from(&directory),
        (_, Ok(file)) => read_from(&file),
        _ => Ok(Vec::new()),
    }
}

fn read_from(file: impl AsFd + Copy) -> io::Result<Vec<ExtendedAttribute>> {
    let mut names = vec![0; MAX_BYTES];
    let length = match flistxattr(file, &mut names[..]) {
        Err(Errno::OPNOTSUPP) => 0,
        listed => listed?,
    };
    let with_value = |name: &[u8]| {
        let mut value = vec![0; MAX_BYTES];
        let length = fgetxattr(file, name, &mut value[..])?;
        Ok((name.to_vec(), value[..length].to_vec()))
    };
    names[..length]
        .split(|&byte| byte == 0)
        .filter(|name| name.starts_with(b"user."))
        .map(with_value)
        .collect()
}

pub fn write(path: &Path, attributes: &[ExtendedAttribute]) -> io::Result<()> {
    Ok(attributes
        .iter()
        .try_for_each(|(name, value)| lsetxattr(path, &name[..], value, XattrFlags::empty()))?)
}
