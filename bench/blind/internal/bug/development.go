package bug

// Set h.
var (
	OldCopyServesReads    = inSharded("h01", Shallow)
	TombstonesPurgedEarly = inSharded("h02", Sequence)
	CleanupNotCancelled   = inSharded("h03", Sequence)
	SwapInOneStep         = inSharded("h04", Sequence)
	ActivateBeforeCommit  = inSharded("h05", CrashWindow)
	BlankReplicaIsFatal   = inSharded("h06", CrashWindow)
	SlowCommitThaws       = inSharded("h07", Environment)
	ChangesSentOnce       = inSharded("h08", Environment)
)

// Set q.
var (
	DequeueResent               = inQueue("q01", Shallow, fifo)
	CommitOnRejection           = inQueue("q02", Sequence, fifo)
	OffsetsRestart              = inQueue("q03", Sequence, atLeastOnce)
	SnapshotFloorIsHighestAck   = inQueue("q04", Sequence, atLeastOnce)
	InstallDeletesSegmentsFirst = inQueue("q05", CrashWindow, fifo)
	CursorsReplacedFirst        = inQueue("q06", CrashWindow, fifo)
	IdleQueueExpires            = inQueue("q07", Environment, fifo)
	DamagedSegmentTruncated     = inQueue("q08", Environment, atLeastOnce)
)
