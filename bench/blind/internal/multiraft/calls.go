package multiraft

import (
	"slices"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

// calls are the commands that this node is routing to leaders. A write is sent again only after a
// refusal, so none takes effect twice.
type calls struct {
	lastCall uint64
	// open is in order of age, and waiting has those that are in flight.
	open    []*call
	waiting map[uint64]*call
	// local holds the requests and responses from this node to itself.
	local [][]byte
}

type call struct {
	group    func() uint64
	command  state.Command
	deadline time.Duration
	// done is nil once it has been called.
	done func(state.Reply)
	// id is 0 while the call is not in flight. term is that of the leader that it was sent to.
	id, term uint64
}

// Call has a group's leader serve a command. It asks for the group before each attempt.
func (h *Host) Call(group func() uint64, command state.Command, done func(state.Reply)) {
	c := &call{group: group, command: command, deadline: h.Now() + node.RequestTimeout, done: done}
	h.open = append(h.open, c)
	h.attempt(c)
}

// CallGroup is Call for a fixed group.
func (h *Host) CallGroup(group uint64, command state.Command, done func(state.Reply)) {
	h.Call(func() uint64 { return group }, command, done)
}

// Ready answers OK if every group serves, and has replaced whatever this node lost.
func (h *Host) Ready(answer func(state.Reply)) {
	left, result := len(h.replicas), state.OK
	for group := range uint64(left) {
		h.CallGroup(group, state.Command{health, Number(h.Self), Number(h.disk)}, func(reply state.Reply) {
			if reply != state.OK {
				result = "-LOADING a group has no leader, or lacks a replica\r\n"
			}
			if left--; left == 0 {
				answer(result)
			}
		})
	}
}

func (h *Host) attempt(c *call) {
	group := c.group()
	if route := h.Route(group); route.Leader != 0 {
		h.lastCall++
		c.id, c.term, h.waiting[h.lastCall] = h.lastCall, route.Term, c
		h.sendNow(route.Leader, message{kind: request, group: group, round: c.id, data: codec.Writer{}.Strings(c.command)})
	}
}

// sendNow is for requests and responses, which promise nothing about this node's disk.
func (h *Host) sendNow(to uint64, m message) {
	if to == h.Self {
		h.local = append(h.local, m.encode())
	} else {
		h.Send(to, m.encode())
	}
}

func (h *Host) serve(from uint64, m message) {
	answer := func(reply state.Reply) { h.sendNow(from, message{kind: response, round: m.round, data: []byte(reply)}) }
	if r := h.replicas[m.group]; r != nil {
		r.take(commandOf(m), answer)
	} else {
		answer(state.NotLeader)
	}
}

func (h *Host) complete(m message) {
	if c := h.waiting[m.round]; c != nil {
		h.abandon(c)
		if reply := state.Reply(m.data); reply != state.NotLeader {
			c.finish(reply)
		}
	}
}

func (h *Host) abandon(c *call) {
	delete(h.waiting, c.id)
	c.id = 0
}

func (c *call) finish(reply state.Reply) {
	done := c.done
	c.done = nil
	done(reply)
}

func (h *Host) retryCalls() {
	now := h.Now()
	for _, c := range h.open {
		switch {
		case c.done == nil:
		case now >= c.deadline && c.id == 0:
			c.finish(state.NotLeader)
		case now >= c.deadline:
			h.abandon(c)
			c.finish(state.Unknown)
		case c.id == 0:
			h.attempt(c)
		case h.Route(c.group()).Term == c.term:
		case c.command[0] == "GET" || c.command[0] == health || c.command[0] == "DEQUEUE" && bug.DequeueResent.Fires():
			h.abandon(c)
			h.attempt(c)
		}
	}
	h.open = slices.DeleteFunc(h.open, func(c *call) bool { return c.done == nil })
}
