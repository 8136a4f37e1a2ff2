package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/disk"
)

// Kinds of record. All of a node's replicas share one log, and one snapshot file.
const (
	identityRecord = iota
	stateRecord
	positionRecord
	entryRecord
	tombstoneRecord
	jumpRecord
	dataDeletedRecord
)

type storage struct {
	store *disk.Store
	// pending is appended at the next Flush, unless a checkpoint supersedes it.
	pending       [][]byte
	appended      uint64
	checkpointDue bool
}

func (h *Host) record(records ...[]byte) { h.pending = append(h.pending, records...) }

func (r *replica) stateRecord() []byte {
	return codec.Writer{}.Uint(stateRecord, r.group, r.id, r.term, r.votedFor)
}

func (r *replica) positionRecord(kind uint64) []byte {
	return putConfig(codec.Writer{}.Uint(kind, r.group, r.applied, r.appliedTerm), r.settled)
}

func (r *replica) entryRecord(index uint64) []byte {
	e := r.at(index)
	if bug.BulkCopyNotLogged.On() && isBulkCopy(e) {
		e.command = append(slices.Clone(e.command[:len(e.command)-1]), "")
	}
	return putEntry(codec.Writer{}.Uint(entryRecord, r.group, index), e)
}

func isBulkCopy(e entry) bool { return len(e.command) > 0 && e.command[0] == "STAGE" }

func (h *Host) tombstoneRecord(group uint64) []byte {
	return codec.Writer{}.Uint(tombstoneRecord, group, h.tombstones[group])
}

func (h *Host) persist() error {
	if h.checkpointDue || h.appended >= h.SnapshotEvery {
		return h.checkpoint()
	}
	h.persistNow()
	return h.failure
}

func (h *Host) persistNow() {
	if len(h.pending) > 0 && h.failure == nil {
		h.failure = h.store.Append(h.pending...)
		h.appended, h.pending = h.appended+uint64(len(h.pending)), nil
	}
}

// checkpoint replaces the snapshot and the log with the node's whole state.
func (h *Host) checkpoint() error {
	id := h.store.SnapshotID() + 1
	records := [][]byte{codec.Writer{}.Uint(identityRecord, h.disk).Uints(h.founders)}
	var images codec.Writer
	for group, r := range h.replicas {
		records = append(records, h.tombstoneRecord(uint64(group)))
		if r == nil {
			continue
		}
		image, err := r.machine.Save(id)
		if err != nil {
			return err
		}
		images = images.Bytes(image)
		records = append(records, r.stateRecord(), r.positionRecord(positionRecord))
		for index := r.applied + 1; index <= r.last(); index++ {
			records = append(records, r.entryRecord(index))
		}
	}
	if err := h.store.WriteSnapshot(id, images); err != nil {
		return err
	}
	if err := h.store.Checkpoint(id, records); err != nil {
		return err
	}
	h.Logf("wrote checkpoint %d", id)
	h.pending, h.appended, h.checkpointDue = nil, 0, false
	for _, r := range h.replicas {
		if r != nil {
			r.trimLog()
			if err := r.machine.Saved(); err != nil {
				return err
			}
		}
	}
	return nil
}

// trimLog keeps some applied entries in memory, for followers that lag a little.
func (r *replica) trimLog() {
	if keep := r.SnapshotEvery / 4; r.applied > r.base+keep && r.applied <= r.last() {
		base := r.applied - keep
		r.base, r.baseTerm, r.entries = base, r.termAt(base), slices.Clone(r.entries[base-r.base:])
	}
}

// recover ends with a checkpoint, since what was read may not be durable yet.
func (h *Host) recover() error {
	contents, err := h.store.Load()
	if err == nil {
		err = h.replay(contents)
	}
	if errors.Is(err, disk.ErrNoState) {
		h.Logf("%v; starting as a new disk", err)
		clear(h.replicas)
		clear(h.tombstones)
		h.disk, h.founders = 1+h.Rand.Uint64N(1<<48), nil
	} else if err != nil {
		return err
	}
	return h.checkpoint()
}

func (h *Host) replay(contents disk.Contents) error {
	images := codec.NewReader(contents.Snapshot)
	dataDeleted := map[*replica]bool{}
	for _, record := range contents.Records {
		in := codec.NewReader(record)
		kind, group := in.Uint(), in.Uint()
		if kind == identityRecord {
			h.disk, h.founders = group, in.Uints()
			continue
		}
		switch r := h.replicas[group]; kind {
		case stateRecord:
			if id := in.Uint(); r == nil {
				r = h.newReplica(group, id)
			}
			r.term, r.votedFor = in.Uint(), in.Uint()
		case positionRecord:
			r.resetTo(in.Uint(), in.Uint(), getConfig(in))
			if err := r.machine.Load(images.Bytes()); err != nil {
				return err
			}
		case entryRecord:
			index, e := in.Uint(), getEntry(in)
			if r.put(index, e); isBulkCopy(e) {
				bug.BulkCopyNotLogged.Fires()
			}
		case tombstoneRecord:
			h.replicas[group], h.tombstones[group] = nil, in.Uint()
		case jumpRecord:
			bug.PositionBeforeData.Fires()
			r.resetTo(in.Uint(), in.Uint(), getConfig(in))
		case dataDeletedRecord:
			dataDeleted[r] = true
		}
	}
	for _, r := range h.replicas {
		switch {
		case r == nil:
		case dataDeleted[r] && bug.DataDeletedBeforeTombstone.Fires():
			return fmt.Errorf("group %d has a log and no data", r.group)
		case r.applied == 0 && bug.BlankReplicaIsFatal.Fires():
			return fmt.Errorf("group %d has a term and no members", r.group)
		default:
			r.logf("recovered replica %d at index %d", r.id, r.last())
		}
	}
	return nil
}
