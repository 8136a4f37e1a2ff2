package bug

// Never read this file if you work on the nemesis.

// Set k.
var (
	BulkCopyNotLogged          = inSharded("k01", Shallow)
	StageKeepsOldCopy          = inSharded("k02", Sequence)
	FreezeEndsWithLeader       = inSharded("k03", Sequence)
	SnapshotOmitsStagedSlot    = inSharded("k04", Sequence)
	DataDeletedBeforeTombstone = inSharded("k05", CrashWindow)
	PositionBeforeData         = inSharded("k06", CrashWindow)
	ReadsDuringTransfer        = inSharded("k07", Environment)
	ChangesByWallClock         = inSharded("k08", Environment)
)

// Set u.
var (
	EmptyAnsweredLocally    = inQueue("u01", Shallow, fifo)
	RecoveryInFileOrder     = inQueue("u02", Sequence, fifo)
	CursorSavesReadPosition = inQueue("u03", Sequence, atLeastOnce)
	TimersEndWithTerm       = inQueue("u04", Sequence, atLeastOnce)
	UnlistedSegmentAdopted  = inQueue("u05", CrashWindow, fifo)
	CompactionDeletesFirst  = inQueue("u06", CrashWindow, fifo)
	CompactionNotSynced     = inQueue("u07", Environment, fifo)
	CompactionErrorIgnored  = inQueue("u08", Environment, atLeastOnce)
)
