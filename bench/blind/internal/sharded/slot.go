package sharded

import (
	"bytes"
	"maps"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/state"
)

type phase uint64

const (
	absent phase = iota
	serving
	// copying and frozen are the source's phases in a hand-over, and staging is the target's.
	copying
	frozen
	staging
	released
)

// stepOrder is the order of one hand-over's steps, at its source and at its target.
var stepOrder = map[string]uint64{
	"COPY": 1, "FREEZE": 2, "THAW": 3, "RELEASE": 4,
	"STAGE": 1, "INSTALL": 2, "DISCARD": 3, "ACTIVATE": 4,
}

// slot is one group's copy of a slot.
type slot struct {
	phase phase
	// epoch is that of the hand-over that brought the slot here. fence orders the steps, so that a late one is refused.
	epoch, fence uint64
	// version counts this group's writes. The next purge removes the tombstones up to purgeTo.
	version, purgeTo uint64
	// cleanup is the epoch that left a copy to be deleted, or 0.
	cleanup uint64

	copiedVersion, frozenVersion, frozenTerm uint64
	copiedAt                                 time.Duration
	cells                                    cells
}

func (s *slot) serves(stamp multiraft.Stamp) bool {
	return s.phase == serving || s.phase == copying ||
		s.phase == frozen && stamp.Term != s.frozenTerm && bug.FreezeEndsWithLeader.Fires()
}

// step may be repeated, when a reply was lost.
func (s *slot) step(verb string, epoch uint64, payload string, stamp multiraft.Stamp) state.Reply {
	if verb == "CLEAN" {
		return s.clean(epoch)
	}
	fence := epoch*8 + stepOrder[verb]
	if fence < s.fence {
		if verb == "DISCARD" && s.epoch == epoch {
			bug.ActivateBeforeCommit.Fires()
		}
		return stale
	}
	repeated := fence == s.fence
	if s.fence = fence; !repeated {
		s.advance(verb, epoch, payload, stamp)
	}
	switch verb {
	case "COPY":
		return "+" + state.Reply(s.cells.encode(func(c cell) bool { return c.value != state.Nil }))
	case "FREEZE":
		return "+" + state.Reply(s.changes(repeated))
	}
	return state.OK
}

func (s *slot) advance(verb string, epoch uint64, payload string, stamp multiraft.Stamp) {
	switch verb {
	case "COPY":
		s.phase, s.copiedVersion, s.copiedAt = copying, s.version, stamp.Wall
	case "FREEZE":
		s.phase, s.frozenVersion, s.frozenTerm = frozen, s.version, stamp.Term
	case "THAW":
		s.phase = serving
	case "RELEASE":
		if s.phase == serving && s.version != s.frozenVersion {
			bug.SlowCommitThaws.Fires()
		}
		s.phase, s.cleanup = released, epoch
	case "STAGE":
		s.stage(decodeCells([]byte(payload)))
	case "INSTALL":
		s.receive(decodeCells([]byte(payload)))
	case "DISCARD":
		s.phase, s.cleanup = absent, epoch
	case "ACTIVATE":
		s.phase, s.epoch = serving, epoch
	}
}

// stage replaces any copy that an earlier hand-over left here, and cancels its clean-up.
func (s *slot) stage(bulk cells) {
	maps.DeleteFunc(s.cells, func(key string, left cell) bool {
		_, replaced := bulk[key]
		return replaced || left.value == state.Nil || !bug.StageKeepsOldCopy.Fires()
	})
	if s.phase = staging; !bug.CleanupNotCancelled.On() {
		s.cleanup = 0
	}
	s.receive(bulk)
}

func (s *slot) receive(from cells) {
	for key, c := range from {
		s.cells[key] = cell{value: c.value}
	}
}

// changes are the cells that were written or deleted since the bulk copy.
func (s *slot) changes(repeated bool) []byte {
	changes := s.cells.encode(func(c cell) bool { return c.version > s.copiedVersion })
	if repeated && len(changes) > 0 && bug.ChangesSentOnce.Fires() {
		return nil
	}
	if bug.ChangesByWallClock.On() {
		found := s.cells.encode(func(c cell) bool { return c.version > s.copiedVersion && c.written >= s.copiedAt })
		if !bytes.Equal(found, changes) && bug.ChangesByWallClock.Fires() {
			return found
		}
	}
	return changes
}

func (s *slot) clean(epoch uint64) state.Reply {
	if s.cleanup != epoch {
		return stale
	}
	if s.phase != absent && s.phase != released {
		bug.CleanupNotCancelled.Fires()
	}
	s.cells, s.cleanup = cells{}, 0
	return state.OK
}

// purge keeps the tombstones that a hand-over has yet to pass on.
func (s *slot) purge() {
	maps.DeleteFunc(s.cells, func(_ string, c cell) bool {
		if c.value != state.Nil || c.version > s.purgeTo {
			return false
		}
		needed := (s.phase == copying || s.phase == frozen) && c.version > s.copiedVersion
		return !needed || bug.TombstonesPurgedEarly.Fires()
	})
	s.purgeTo = s.version
}
