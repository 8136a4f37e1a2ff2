package multiraft

import (
	"bytes"
	"slices"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
)

const (
	announceTicks = 10
	silenceTicks  = 24
	// foundingIndex is where every log begins. It is above the ids of the first members.
	foundingIndex = 10
)

// gossip is what nodes tell each other directly: their disks, and the groups that they lead.
type gossip struct {
	disk uint64
	// founders has each node's disk when the cluster was founded, or is nil if this node has yet to learn them.
	founders  []uint64
	peers     []peer
	routes    []Route
	announced []byte
}

type peer struct{ disk, heard uint64 }

// Route is a group as its latest known leader described it.
type Route struct {
	// Leader is 0 if that node has fallen silent.
	Leader, Term uint64
	Summary      []uint64
	config       config
	heard        uint64
}

func (r Route) Members() []Member { return r.config.members }

func (h *Host) Route(group uint64) Route {
	route := h.routes[group]
	if h.ticks-route.heard > silenceTicks {
		route.Leader = 0
	}
	return route
}

func (h *Host) livePeers() []uint64 {
	return slices.DeleteFunc(h.Peers(), func(n uint64) bool {
		return h.peers[n].disk == 0 || h.ticks-h.peers[n].heard > silenceTicks
	})
}

func (h *Host) announce() {
	w := codec.Writer{}.Uint(h.disk).Uints(h.founders)
	for group, r := range h.replicas {
		if machine, term := h.Leading(uint64(group)); machine != nil {
			w = putConfig(w.Uint(term, r.group), r.settled).Uints(machine.Summary())
		}
	}
	if bytes.Equal(w, h.announced) && (h.ticks+h.Self)%announceTicks != 0 {
		return
	}
	h.announced = w
	h.hear(h.Self, w)
	for _, to := range h.Peers() {
		h.post(to, message{kind: announcement, data: w})
	}
}

func (h *Host) hear(from uint64, data []byte) {
	in := codec.NewReader(data)
	h.peers[from] = peer{in.Uint(), h.ticks}
	founders := in.Uints()
	if h.founders == nil && founders == nil && h.Self == 1 && from != 1 {
		founders = h.disksIfAllAreNew()
	}
	if h.founders == nil && founders != nil {
		h.join(founders)
	}
	for term := in.Uint(); term != 0; term = in.Uint() {
		group := in.Uint()
		h.learn(group, Route{Leader: from, Term: term, config: getConfig(in), Summary: in.Uints(), heard: h.ticks})
	}
}

// disksIfAllAreNew is called only while no node has named the founders.
func (h *Host) disksIfAllAreNew() []uint64 {
	disks := []uint64{h.disk}
	for _, n := range h.Peers() {
		if h.peers[n].disk == 0 {
			return nil
		}
		disks = append(disks, h.peers[n].disk)
	}
	return disks
}

// join creates the first replicas, unless this node has lost the disk that they were on.
func (h *Host) join(founders []uint64) {
	h.founders, h.checkpointDue = founders, true
	for group := range uint64(len(h.replicas)) {
		first := config{index: foundingIndex}
		for id := uint64(1); id <= replicationFactor; id++ {
			n := (2*group+id-1)%h.Size + 1
			first.members = append(first.members, Member{id, n, founders[n-1], true})
		}
		for _, m := range first.members {
			if m.Node == h.Self && m.Disk == h.disk {
				r := h.newReplica(group, m.ID)
				r.term = 1
				r.resetTo(foundingIndex, 1, first)
			}
		}
	}
}

func (h *Host) learn(group uint64, route Route) {
	known, r := h.routes[group], h.replicas[group]
	if route.config.index == known.config.index && !slices.Equal(route.Members(), known.Members()) ||
		route.Term > known.Term && route.config.index < known.config.index {
		bug.SwapInOneStep.Fires() // Two majorities have each committed.
	}
	if route.Term >= known.Term {
		h.routes[group] = route
	}
	if r != nil && r.id <= route.config.index {
		if _, member := route.config.find(r.id); !member {
			r.destroy()
		}
	}
}
