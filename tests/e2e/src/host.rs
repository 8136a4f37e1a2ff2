//! A private disk and memory cgroup, with which a test can make a host unhealthy without affecting anything
//! else.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::Signal;

use crate::{Scratch, output, require_root, shell, wait_until};

/// ext4 on a loop device. Only the thread that made it, and what that thread then starts, can see it.
pub struct HostDisk {
    device: String,
    mount: PathBuf,
    _image: Scratch,
}

impl HostDisk {
    pub fn new(mebibytes: u32) -> HostDisk {
        require_root();
        unshare(CloneFlags::CLONE_NEWNS).unwrap();
        let scratch = Scratch::default();
        let (image, mount) = (scratch.path("image"), scratch.path("mount"));
        // With no journal to abort, it works again once its device does.
        shell(&format!(
            "mount --make-rprivate /; mkdir {mount:?}; truncate --size={mebibytes}M {image:?}
             mkfs.ext4 -q -m0 -O ^has_journal -E nodiscard {image:?}
             mount -o loop,errors=continue {image:?} {mount:?}"
        ));
        let device = output(Command::new("findmnt").args(["-no", "SOURCE"]).arg(&mount)).trim().to_owned();
        HostDisk { device, mount, _image: scratch }
    }

    /// Makes `folder` a folder of this disk.
    pub fn mount_on(&self, folder: &Path) {
        let own = tempfile::tempdir_in(&self.mount).unwrap().keep();
        shell(&format!("mkdir -p {folder:?}; mount --bind {own:?} {folder:?}"));
    }

    pub fn fill(&self) {
        // What `fallocate` cannot take is a few blocks.
        shell(&format!("cd {:?}; ! fallocate -l 1T ballast; ! cat /dev/zero >rest", self.mount));
    }

    pub fn fill_but(&self, mebibytes: u32) {
        let free = "$(df --output=avail -BM . | tr -dc 0-9)";
        shell(&format!("cd {:?}; fallocate -l $(({free} - {mebibytes}))M ballast", self.mount));
    }

    pub fn free(&self) {
        shell(&format!("cd {:?}; rm ballast rest", self.mount));
    }

    /// Copies the folder that [`mount_on`](Self::mount_on) made to `to`, as a power loss would leave it now.
    pub fn copy_what_is_durable(&self, to: &Path) {
        // debugfs reads the device, and so does not see the file system's cache.
        let (image, copy) = (self._image.path("image"), self._image.path("copy"));
        shell(&format!(
            "mkdir {copy:?}; debugfs -c -R 'rdump / {}' {image:?}; mv {copy:?}/.tmp* {to:?}",
            copy.display()
        ));
    }

    /// Makes every read and write of the device fail with EIO, by shrinking it to one sector.
    pub fn fail(&self) {
        self.limit_device(512);
    }

    /// Fails for a second while the kernel writes back its cache, which is then evicted as it would be in time.
    pub fn drop_cached_writes(&self) {
        self.fail();
        // It may not return until the device works again.
        let mut sync = Command::new("sync").arg("--file-system").arg(&self.mount).spawn().unwrap();
        thread::sleep(Duration::from_secs(1));
        self.limit_device(0);
        sync.wait().unwrap();
        let evict = "find . -type f -exec dd if={} iflag=nocache count=0 status=none ';'";
        shell(&format!("cd {:?}; {evict} || true", self.mount));
    }

    fn limit_device(&self, bytes: u64) {
        // `losetup` can't change the limit of a device that is attached. These are LOOP_GET_STATUS64 and
        // LOOP_SET_STATUS64, and the offset of `lo_sizelimit`.
        let script = "import fcntl, struct, sys
device, status = open(sys.argv[1]), bytearray(232)
fcntl.ioctl(device, 0x4C05, status)
struct.pack_into('Q', status, 32, int(sys.argv[2]))
fcntl.ioctl(device, 0x4C04, status)";
        output(Command::new("python3").args(["-c", script, &self.device, &bytes.to_string()]));
    }
}

impl Drop for HostDisk {
    fn drop(&mut self) {
        self.limit_device(0);
        Command::new("umount").args(["--lazy", "--all-targets", &self.device]).status().ok();
    }
}

/// A cgroup of either version, with a limit on its memory.
pub struct MemoryCgroup(PathBuf);

impl MemoryCgroup {
    pub fn new(mebibytes: u64) -> MemoryCgroup {
        require_root();
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
        let (parent, limits) = match memberships.lines().find_map(|line| line.split_once(":memory:/")) {
            Some((_, own)) => {
                (Path::new("/sys/fs/cgroup/memory").join(own), ["memory.limit_in_bytes", "memory.swappiness"])
            }
            // In version 2, a cgroup that has processes can give no controller to its children.
            None => ("/sys/fs/cgroup".into(), ["memory.max", "memory.swap.max"]),
        };
        let cgroup = tempfile::Builder::new().prefix("faultline-test-").tempdir_in(parent).unwrap().keep();
        fs::write(cgroup.join(limits[0]), (mebibytes << 20).to_string()).unwrap();
        // It is absent where there is no swap.
        fs::write(cgroup.join(limits[1]), "0").ok();
        MemoryCgroup(cgroup)
    }

    /// A command that runs its arguments in this cgroup.
    pub fn wrapper(&self) -> [String; 4] {
        ["sh", "-c", &format!(r#"echo $$ >{:?} && exec "$@""#, self.0.join("cgroup.procs")), "sh"]
            .map(String::from)
    }

    /// Allocates until the OOM killer ends the allocator.
    pub fn exhaust(&self) {
        let [shell, wrapper @ ..] = self.wrapper();
        let allocate = ["tail", "/dev/zero"];
        let ended = Command::new(shell).args(wrapper).args(allocate).status().unwrap();
        assert_eq!(ended.signal(), Some(Signal::SIGKILL as i32), "the OOM killer did not end the allocator");
    }
}

impl Drop for MemoryCgroup {
    fn drop(&mut self) {
        wait_until("the cgroup to empty", || fs::remove_dir(&self.0).is_ok());
    }
}
