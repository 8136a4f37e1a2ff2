//! Every seeded bug, with what it takes to see it. `tests/refstore/README.md` describes each one.

use std::io::Write;

use serde::Serialize;

#[derive(Serialize)]
struct Entry {
    #[serde(skip)]
    bug: Bug,
    name: &'static str,
    /// The workload that exposes the bug best.
    model: &'static str,
    /// The kinds of fault that together expose it.
    faults: &'static [&'static str],
    /// The most forgiving model of the disk under which drawn faults of every kind expose it. `None` if it is
    /// tested on real ext4.
    persistence: Option<&'static str>,
    /// Whether only the revisions in replies show it.
    revisions: bool,
    description: &'static str,
}

impl Entry {
    const fn new(
        bug: Bug,
        name: &'static str,
        model: &'static str,
        faults: &'static [&'static str],
        description: &'static str,
    ) -> Entry {
        Entry { bug, name, model, faults, persistence: None, revisions: false, description }
    }
}

macro_rules! catalogue {
    ($($bug:ident: $name:literal, $model:literal, $faults:expr, $description:literal
        $(, $field:ident = $value:expr)*;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $(#[doc = $description] $bug,)*
        }

        const CATALOGUE: &[Entry] = &[
            $(Entry { $($field: $value,)* ..Entry::new(Bug::$bug, $name, $model, &$faults, $description) },)*
        ];
    };
}

catalogue! {
    DeposedLeaderReads: "deposed-leader-reads", "register", ["partition"],
        "A leader that can't reach a majority stays on, and answers reads from its own state";
    ReplaySkipsLog: "replay-skips-log", "register", ["kill"],
        "After a restart, the entries already in the log are taken as applied";
    LeaseIgnoresPause: "lease-ignores-pause", "register", ["pause"],
        "A read lease is not checked against real time after a pause";
    WallClockOrdering: "wall-clock-ordering", "register", ["clock-jump"],
        "Writes are ordered by the leader's wall clock, and one that seems old is dropped";
    AckBeforeFsync: "ack-before-fsync", "register", ["power-loss"],
        "Entries are acknowledged once written, and never synced";

    SnapshotInTwoFiles: "snapshot-in-two-files", "register", ["crash-point"],
        "A snapshot's position and its state are renamed into place one after the other",
        persistence = Some("journal");
    LeaseCountsTicks: "lease-counts-ticks", "register", ["slow-disk"],
        "A read lease is timed in ticks of the loop that also waits for the disk",
        persistence = Some("journal");
    DiskErrorDeniesWrite: "disk-error-denies-write", "append", ["disk-error"],
        "A leader that can't save an entry says that it had no effect, although its followers have it",
        persistence = Some("journal");
    FullDiskDropsWrites: "full-disk-drops-writes", "register", ["disk-full"],
        "A committed value that finds no room in the value file is acknowledged and dropped",
        persistence = Some("journal");
    ResentAsNew: "resent-as-new", "append", ["connection-reset"],
        "Requests that were in flight when a link broke are forwarded again as new ones",
        persistence = Some("journal");
    MonotonicClockOrdering: "monotonic-clock-ordering", "register", ["clock-rate"],
        "Writes are ordered by the monotonic clocks of the nodes that received them",
        persistence = Some("journal");

    RenameBeforeSync: "rename-before-sync", "register", ["power-loss"],
        "A snapshot's state is renamed into place unsynced, and an empty one is taken for a first start",
        persistence = Some("own-name");
    RenameNotSynced: "rename-not-synced", "register", ["power-loss"],
        "The rename of a snapshot's state is left for the sync of another file to save",
        persistence = Some("own-name");
    FileSyncedForDirectory: "file-synced-for-directory", "register", ["power-loss"],
        "After the rename of a snapshot's state, the file is synced and not its directory",
        persistence = Some("strict");

    AckBeforeMajority: "ack-before-majority", "register", ["partition"],
        "The leader acknowledges a write before it is replicated";
    WallClockLease: "wall-clock-lease", "register", ["clock-jump", "partition"],
        "A read lease is timed by the wall clock";
    TermNotPersisted: "term-not-persisted", "register", ["partition", "kill"],
        "A restart forgets the term and the vote";
    TornTailAccepted: "torn-tail-accepted", "register", ["kill"],
        "The log's last record is left torn, and recovery accepts it unchecked";
    SnapshotMissesWrites: "snapshot-misses-writes", "register", ["kill"],
        "A snapshot stops one key short in each shard of the table";
    AmnesiacVotes: "amnesiac-votes", "register", ["partition", "wipe"],
        "A node with an empty disk takes itself for new, and votes at once";
    RetryAppliedTwice: "retry-applied-twice", "append", ["pause"],
        "A write that is forwarded again is applied again";

    EvenQuorum: "even-quorum", "register", ["action", "partition"],
        "While a member is removed, half of the rest count as a majority";
    RejoinSkipsEntries: "rejoin-skips-entries", "register", ["action"],
        "A member that is added again does not apply what was written while it was out";

    FollowerReads: "follower-reads", "register", [],
        "A follower answers reads from its own state";
    LateInvalidation: "late-invalidation", "register", [],
        "A read cache is invalidated 1.5 ms after the write";
    SplitSwap: "split-swap", "register", [],
        "A swap compares when it is proposed, and writes when it is applied";
    CorruptValue: "corrupt-value", "register", [],
        "A value is stored one byte short";
    WrongKey: "wrong-key", "register", [],
        "A read returns what the previous read left in the buffer";
    DroppedWrite: "dropped-write", "register", [],
        "A committed write is acknowledged but not applied";
    DeletedValueReturns: "deleted-value-returns", "register", [],
        "A tombstone is reused while it still hides a value";

    QueueLoses: "queue-loses", "at-least-once-queue", ["kill"],
        "A new leader assumes that the head of each queue was delivered";
    QueueDuplicates: "queue-duplicates", "fifo-queue", ["kill"],
        "A new leader puts each queue's last delivery back";
    QueueReorders: "queue-reorders", "fifo-queue", ["kill"],
        "A new leader requeues the head of each queue at its tail";

    ReplayCountsTwice: "replay-counts-twice", "register", ["kill"],
        "After a restart, the last entry of the log adds to the revision a second time",
        revisions = true;
    SnapshotOmitsRevision: "snapshot-omits-revision", "register", ["kill"],
        "A snapshot holds the registers and not the revision counter, which starts again from 0",
        revisions = true;

    SessionForgetsWrites: "session-forgets-writes", "weak-reads", [],
        "A session waits for a replica to catch up with its reads, and not with its writes";
    LaggingReadsUncommitted: "lagging-reads-uncommitted", "weak-reads", ["partition"],
        "A leader answers stale and session reads with swaps that it has proposed and not yet committed";

    FailoverTruncatesLog: "failover-truncates-log", "log", ["kill"],
        "A new leader cuts each log back to a high watermark that is one entry behind";
    PollReadsUnreplicated: "poll-reads-unreplicated", "log", ["partition"],
        "A leader's polls return messages that it has proposed and not yet committed";
    PollSkipsSegmentStart: "poll-skips-segment-start", "log", [],
        "A poll that crosses into a new segment leaves out that segment's first message";
    AbortedMessageVisible: "aborted-message-visible", "log", [],
        "A poll that begins at a message of an aborted transaction returns it";
    RebalanceKeepsPosition: "rebalance-keeps-position", "log", [],
        "A partition's new consumer goes on from where the last one had read, and not from the committed offset";

    FenceChecksLastWrite: "fence-checks-last-write", "lock", [],
        "While a lock is held, a write is accepted if its token is no lower than that of the last write";
    FailoverExpiresLeases: "failover-expires-leases", "lock", ["kill"],
        "A new leader has no timer for the leases that it inherits, and takes them to have expired";
    LockUsesWallClock: "lock-uses-wall-clock", "lock", ["clock-jump"],
        "The leader times the lease of a lock by its wall clock";

    CommitSkipsReadValidation: "commit-skips-read-validation", "transaction", [],
        "A transaction reads a snapshot and aborts only if a row that it writes has changed, which is snapshot isolation";
    ConditionCheckedOnReceipt: "condition-checked-on-receipt", "transaction", [],
        "A transaction's conditions are checked when the leader receives it, and not when it is applied";
    RangeMissesNewRows: "range-misses-new-rows", "transaction", [],
        "A range read in a writing transaction finds only the rows that existed when the leader received it";
    RefusalKeepsEarlierWrites: "refusal-keeps-earlier-writes", "transaction", [],
        "A refused transaction keeps the writes that came before the condition that failed";

    SnapshotOmitsChanges: "snapshot-omits-changes", "watch", ["kill"],
        "A snapshot leaves out the changes that watches read, and does not mark them as compacted";
    WatchIgnoresCompaction: "watch-ignores-compaction", "watch", [],
        "A watch that is behind a compaction goes on from the oldest change that is left";
    ProgressOvertakesEvents: "progress-overtakes-events", "watch", [],
        "A progress notice gives the replica's revision while events are still waiting to be sent";
    WatchSplitsRevision: "watch-splits-revision", "watch", [],
        "A response is cut off at four events, and the next begins with the following revision";

    FailoverDropsMember: "failover-drops-member", "set", ["kill"],
        "A new leader takes each set's newest member for uncommitted, and drops it";
    FailoverRepeatsAdd: "failover-repeats-add", "counter", ["kill"],
        "A new leader applies each counter's last add again";
    FailoverReissuesIds: "failover-reissues-ids", "unique-ids", ["kill"],
        "A new leader goes on from the start of the block of ids that its predecessor was using";
    CreditAppliedLate: "credit-applied-late", "bank", [],
        "A transfer debits at once, and its credit is applied with the bank's next transfer";
    FailoverDropsTombstone: "failover-drops-tombstone", "scan", ["kill"],
        "A new leader drops each table's newest tombstone, and the value under it returns";
    CatchUpSkipsOverwrites: "catch-up-skips-overwrites", "eventual", ["kill"],
        "A follower that applies a backlog adds the keys that it lacks, and leaves the others as they were";
    OverwriteKeepsDeadline: "overwrite-keeps-deadline", "ttl", [],
        "A value that replaces another expires when that one would have";
    FailoverClearsDeadlines: "failover-clears-deadlines", "ttl", ["kill"],
        "A new leader has no deadline for the values that it inherits, so they never expire";
}

impl Bug {
    pub(super) fn named(name: &str) -> Option<Bug> {
        CATALOGUE.iter().find(|entry| entry.name == name).map(|entry| entry.bug)
    }

    pub(super) fn name(self) -> &'static str {
        CATALOGUE[self as usize].name
    }

    /// How rarely the bug fires by default. A store that corrupted every value would never have shipped.
    pub(super) fn usual_odds(self) -> u32 {
        match self {
            Bug::CorruptValue | Bug::WrongKey | Bug::DroppedWrite => 100,
            _ => 1,
        }
    }
}

pub fn list(mut out: impl Write) -> anyhow::Result<()> {
    for entry in CATALOGUE {
        writeln!(out, "{}", serde_json::to_string(entry)?)?;
    }
    Ok(())
}
