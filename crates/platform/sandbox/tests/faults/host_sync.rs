//! A `sync` by any program on the host, or a shortage of memory, saves what a test meant an ext4 disk to lose.

use std::time::{Duration, Instant};

use history::NodeId;
use sandbox::Action;

use crate::fuse::Shell;
use crate::rig::*;

const MAX_VOID_TRIALS: usize = 4;

/// An ext4 disk with one unsynced write, to which the test does nothing.
pub struct Bystander {
    shell: Shell,
    /// When Linux may write the witness back by itself, which by default is after 30 s.
    written_back_at: Instant,
}

impl Bystander {
    pub fn new() -> Bystander {
        let shell = Shell::on(EXT4);
        let centiseconds = std::fs::read_to_string("/proc/sys/vm/dirty_expire_centisecs").unwrap();
        let written_back_at =
            Instant::now() + Duration::from_millis(10) * centiseconds.trim().parse().unwrap();
        shell.run("echo unsynced > witness");
        Bystander { shell, written_back_at }
    }

    /// A `sync` that is under way gets 10 s to reach this disk. An old witness proves nothing, or a hang would void its own trial.
    pub fn was_synced(&self) -> bool {
        // Call 451 is `cachestat`, whose second count is of dirty pages.
        const WAS_SAVED: &str = r#"perl -e 'open F, "witness"; ($all, $counts) = ("\0" x 16, "\0" x 40);
            print syscall(451, fileno F, $all, $counts, 0) == 0 && (unpack "Q2", $counts)[1] == 0 ? "yes" : "no"'"#;
        let is_saved = || self.shell.run(&WAS_SAVED.replace('\n', "")) == "0 yes";
        let give_up_at = Instant::now() + Duration::from_secs(10);
        eventually(|| is_saved() || Instant::now() > give_up_at)
            && is_saved()
            && Instant::now() < self.written_back_at
    }
}

/// `Err` says which unsynced write was kept, and that is all that a `sync` can cause. Any other failure is a panic.
pub type Trial = Result<(), String>;

/// A trial that keeps an unsynced write is void only if a bystander was synced too. One trial must pass.
pub fn unless_the_host_syncs(trial: impl Fn() -> Trial) {
    for _ in 0..MAX_VOID_TRIALS {
        let bystander = Bystander::new();
        let Err(kept) = trial() else { return };
        assert!(bystander.was_synced(), "{kept}");
        eprintln!("that trial is void, since the host synced during it: {kept}");
    }
    trial().unwrap()
}

/// Requires `found` to be `expected`, or else exactly what a `sync` would have left.
#[track_caller]
pub fn expect_loss(found: &str, expected: &str, if_synced: &str) -> Trial {
    if found == expected {
        return Ok(());
    }
    assert_eq!(found, if_synced, "expected {expected:?}");
    Err(format!("found {found:?}, and not {expected:?}"))
}

/// Requires a confirmed power loss, or else one whose probe objects only to a write that was kept.
pub fn lose_power(rig: &Rig, nodes: &[NodeId], seed: u64) -> Trial {
    let mut trial = Ok(());
    for evidence in rig.sandbox.act(nodes, &Action::PowerLoss { seed }).unwrap() {
        if !evidence.confirmed {
            assert!(evidence.detail.starts_with("the disk kept"), "{}", evidence.detail);
            trial = Err(evidence.detail);
        }
    }
    trial
}
