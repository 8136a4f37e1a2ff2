package sharded

import (
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/state"
)

const (
	// balanceInterval is the pause between one of the balancer's operations and the next.
	balanceInterval = time.Second
	// catchUpDelay throttles a hand-over after its bulk copy, and routingDelay lets nodes learn of the new owner.
	catchUpDelay = 150 * time.Millisecond
	routingDelay = 200 * time.Millisecond
	// restingEpochs is how many hand-overs a slot sits out after its own.
	restingEpochs = 2
	stepAttempts  = 3

	cleanupDelay  = 1400 * time.Millisecond
	purgeInterval = 500 * time.Millisecond
	freezeBudget  = 400 * time.Millisecond
)

// balancer runs on the placement service's leader. A deposed one may go on, since every step is fenced by its epoch.
type balancer struct {
	busy   bool
	nextAt time.Duration
	timers []timer
}

type timer struct {
	at   time.Duration
	fire func()
}

func (s *store) after(delay time.Duration, fire func()) {
	s.balancer.timers = append(s.balancer.timers, timer{s.Now() + delay, fire})
}

func (s *store) balance() {
	b := &s.balancer
	timers := b.timers
	b.timers = nil
	for _, t := range timers {
		if s.Now() >= t.at {
			t.fire()
		} else {
			b.timers = append(b.timers, t)
		}
	}
	machine, _ := s.Leading(placementGroup)
	p, leads := machine.(*placement)
	if !leads || b.busy {
		b.nextAt = s.Now() + balanceInterval
		return
	}
	if p.latest.decision != finished {
		b.busy = true
		s.settle(p.latest)
	} else if s.Now() >= b.nextAt {
		b.busy = true
		s.chooseOperation(p)
	}
}

func (s *store) idle(state.Reply) { s.balancer.busy = false }

func (s *store) chooseOperation(p *placement) {
	group, slot := s.Rand.Uint64N(dataGroups+1), s.Rand.Uint64N(slots)
	switch s.Rand.IntN(4) {
	case 0:
		s.Logf("placement: moving a replica of group %d", group)
		s.CallGroup(group, state.Command{multiraft.Move}, s.idle)
	case 1:
		s.Logf("placement: moving the leadership of group %d", group)
		s.CallGroup(group, state.Command{multiraft.Transfer}, s.idle)
	default:
		for p.moved[slot] > 0 && p.moved[slot]+restingEpochs > p.latest.epoch {
			slot = (slot + 1) % slots
		}
		s.prepare(p.next(slot))
	}
}

// step has a group perform one step, and goes on with its result. If the step fails the balancer
// goes idle, and the next leader to look settles the hand-over.
func (s *store) step(h handover, group uint64, verb, payload string, then func(result string)) {
	var try func(left int)
	try = func(left int) {
		command := state.Command{verb, multiraft.Number(h.slot), multiraft.Number(h.epoch), payload}
		s.CallGroup(group, command, func(reply state.Reply) {
			switch {
			case reply[0] == '+':
				then(string(reply[1:]))
			case reply == stale && h.decision != undecided:
				then("")
			case reply != stale && left > 1:
				try(left - 1)
			default:
				s.idle(reply)
			}
		})
	}
	s.Logf("placement: %s of slot %d in epoch %d, at group %d", verb, h.slot, h.epoch, group)
	try(stepAttempts)
}

// prepare copies the slot while it is served, then freezes it and copies what has changed.
func (s *store) prepare(h handover) {
	freeze := func() {
		s.step(h, h.from, "FREEZE", "", func(changes string) {
			s.step(h, h.to, "INSTALL", changes, func(string) { s.commit(h) })
		})
	}
	s.step(h, placementGroup, "BEGIN", "", func(string) {
		s.step(h, h.from, "COPY", "", func(cells string) {
			s.step(h, h.to, "STAGE", cells, func(string) { s.after(catchUpDelay, freeze) })
		})
	})
}

func (s *store) commit(h handover) {
	answered := false
	commit := func(string) {
		s.step(h, placementGroup, "COMMIT", "", func(string) {
			answered = true
			s.idle(state.OK)
		})
	}
	if bug.ActivateBeforeCommit.On() {
		s.step(h, h.to, "ACTIVATE", "", commit)
		return
	}
	commit("")
	if bug.SlowCommitThaws.On() {
		s.after(freezeBudget, func() {
			if !answered {
				thaw := state.Command{"THAW", multiraft.Number(h.slot), multiraft.Number(h.epoch), ""}
				s.CallGroup(h.from, thaw, func(state.Reply) {})
			}
		})
	}
}

// settle carries out a decision. It aborts a hand-over that has none, since nobody here is preparing that.
func (s *store) settle(h handover) {
	idle := func(string) { s.idle(state.OK) }
	finish := func(string) { s.step(h, placementGroup, "FINISH", "", idle) }
	switch h.decision {
	case undecided:
		s.step(h, placementGroup, "ABORT", "", idle)
	case aborted:
		s.step(h, h.from, "THAW", "", func(string) { s.step(h, h.to, "DISCARD", "", finish) })
	case committed:
		s.step(h, h.to, "ACTIVATE", "", func(string) {
			s.after(routingDelay, func() { s.step(h, h.from, "RELEASE", "", finish) })
		})
	}
}

// janitor runs on a data group's leader. It deletes the copies that the group no longer owns, and old tombstones.
type janitor struct {
	term    uint64
	purgeAt time.Duration
	// cleanAt is 0 for a slot with nothing to clean up.
	cleanAt [slots]time.Duration
}

func (s *store) tidy(group uint64) {
	machine, term := s.Leading(group)
	m, leads := machine.(*shards)
	if !leads {
		return
	}
	j, now, ignore := &s.janitors[group], s.Now(), func(state.Reply) {}
	if j.term != term {
		*j = janitor{term: term, purgeAt: now + purgeInterval}
	}
	if now >= j.purgeAt {
		j.purgeAt = now + purgeInterval
		s.CallGroup(group, state.Command{"PURGE"}, ignore)
	}
	for number := range uint64(slots) {
		switch epoch := m.slots[number].cleanup; {
		case epoch == 0:
			j.cleanAt[number] = 0
		case j.cleanAt[number] == 0:
			j.cleanAt[number] = now + cleanupDelay
		case now >= j.cleanAt[number]:
			s.Logf("group %d: cleaning up slot %d", group, number)
			j.cleanAt[number] = 0
			s.CallGroup(group, state.Command{"CLEAN", multiraft.Number(number), multiraft.Number(epoch), ""}, ignore)
		}
	}
}
