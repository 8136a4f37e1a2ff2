// Package sharded is a store of registers that rebalances itself.
//
// Keys hash to slots, and each slot belongs to one of several Raft groups. Group 0 is the placement
// service. Its leader hands slots over between groups, and has groups move their replicas and their
// leadership. Any node takes any request, and routes it by what the groups' leaders announce.
package sharded

import (
	"hash/crc32"

	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

const (
	slots          = 8
	dataGroups     = 4
	placementGroup = 0
)

type store struct {
	*multiraft.Host
	// owners has the group that has announced the highest epoch of each slot.
	owners   [slots]struct{ group, epoch uint64 }
	groups   state.Reply
	balancer balancer
	janitors [dataGroups + 1]janitor
}

// Open recovers a node from its disk.
func Open(env node.Env) (node.Node, error) {
	host, err := multiraft.Open(env, dataGroups+1, func(group uint64) multiraft.Machine {
		if group == placementGroup {
			return newPlacement()
		}
		return newShards(group)
	})
	s := &store{Host: host}
	for slot := range uint64(slots) {
		s.owners[slot].group = firstOwner(slot)
	}
	s.updateRoutes()
	return s, err
}

func slotOf(key string) uint64      { return uint64(crc32.ChecksumIEEE([]byte(key))) % slots }
func firstOwner(slot uint64) uint64 { return 1 + slot%dataGroups }

func (s *store) Submit(request node.Request) {
	switch c := request.Command; c[0] {
	case "READY":
		s.Ready(request.Answer)
	case "GET", "SET", "DEL", "CAS", "CASNIL":
		owner := &s.owners[slotOf(c[1])]
		s.Call(func() uint64 { return owner.group }, c, request.Answer)
	default:
		request.Answer("-ERR this store has only registers\r\n")
	}
}

func (s *store) Tick() {
	s.updateRoutes()
	s.Host.Tick()
	s.balance()
	for group := uint64(1); group <= dataGroups; group++ {
		s.tidy(group)
	}
}

// Groups lists the slots, since a client takes a key's group to be fixed. A slot's term grows with each hand-over.
func (s *store) Groups() state.Reply { return s.groups }

func (s *store) updateRoutes() {
	for group := uint64(1); group <= dataGroups; group++ {
		for slot, epoch := range s.Route(group).Summary {
			if owner := &s.owners[slot]; epoch > owner.epoch {
				owner.group, owner.epoch = group, epoch
			}
		}
	}
	var groups [slots]state.Reply
	for slot, owner := range s.owners {
		route := s.Route(owner.group)
		var members []state.Reply
		for _, m := range route.Members() {
			members = append(members, state.Integer(m.Node))
		}
		groups[slot] = state.Array(state.Integer(route.Leader), state.Integer(owner.epoch<<24+route.Term), state.Array(members...))
	}
	s.groups = state.Array(groups[:]...)
}
