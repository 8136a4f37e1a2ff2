//! Where data goes that does not fit in memory.

use std::env;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access, statfs};

/// Linux keeps this folder on a disk, for large temporary files.
const ON_A_DISK: &str = "/var/tmp";
/// The types of tmpfs and ramfs, from statfs(2).
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// `$TMPDIR`, if that is set. Otherwise `/tmp`, or `/var/tmp` where `/tmp` is itself in memory, as on many distributions.
pub fn spill_folder() -> PathBuf {
    env::var_os("TMPDIR")
        .map_or_else(|| on_a_disk(Path::new("/tmp"), Path::new(ON_A_DISK)).into(), PathBuf::from)
}

fn on_a_disk<'a>(usual: &'a Path, other: &'a Path) -> &'a Path {
    let is_memory = statfs(usual).is_ok_and(|it| MEMORY_FILE_SYSTEMS.contains(&(it.f_type as u32)));
    if is_memory && access(other, Access::WRITE_OK).is_ok() { other } else { usual }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_in_memory_is_used_only_if_the_other_cannot_be_written() {
        let (memory, program) = (Path::new("/dev/shm"), env::current_exe().unwrap());
        let disk = program.parent().unwrap();
        assert_eq!(on_a_disk(memory, disk), disk);
        assert_eq!(on_a_disk(memory, &disk.join("missing")), memory);
        assert_eq!(on_a_disk(Path::new("/proc"), disk), Path::new("/proc"));
    }
}
