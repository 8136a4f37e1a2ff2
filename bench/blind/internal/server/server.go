// Package server runs a node on real sockets, clocks and files.
package server

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"faultline/bench/blind/internal/disk"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

type Config struct {
	Self  uint64
	Hosts []string
	// Port serves clients, and the next one serves peers.
	Port          int
	Data          string
	SnapshotEvery uint64
}

type server struct {
	Config
	node node.Node
	// events run one at a time, on the only goroutine that touches the node.
	events chan func()
	// groups is the reply to GROUPS, which must not wait for the disk.
	groups atomic.Value
}

// Run serves until the node fails.
func Run(config Config, open node.Open) (err error) {
	s := &server{Config: config, events: make(chan func(), 4096)}
	links := map[uint64]link{}
	started := time.Now()
	env := node.Env{
		Self: s.Self, Size: uint64(len(s.Hosts)), SnapshotEvery: s.SnapshotEvery, FS: disk.Dir(s.Data),
		Send:       func(to uint64, message []byte) { links[to].send(message) },
		Now:        func() time.Duration { return time.Since(started) },
		Wall:       func() time.Time { return time.Now().Round(0) },
		Background: s.background,
		Logf:       log.Printf,
		Rand:       rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	if s.node, err = open(env); err != nil {
		return err
	}
	s.publishLeader()
	if err := listen(s.Port+1, s.servePeer); err != nil {
		return err
	}
	if err := listen(s.Port, s.serveClient); err != nil {
		return err
	}
	for _, peer := range env.Peers() {
		links[peer] = s.connect(peer)
	}
	return s.loop()
}

func (s *server) loop() error {
	ticks := time.Tick(node.TickInterval)
	for {
		select {
		case <-ticks:
			s.node.Tick()
		case event := <-s.events:
			event()
		}
		for range len(s.events) {
			(<-s.events)()
		}
		if err := s.node.Flush(); err != nil {
			return err
		}
		s.publishLeader()
	}
}

func (s *server) background(work func() error, done func(error)) {
	go func() {
		err := work()
		s.events <- func() { done(err) }
	}()
}

func (s *server) publishLeader() {
	if sharded, ok := s.node.(node.Sharded); ok {
		s.groups.Store(sharded.Groups())
		return
	}
	leader, term := s.node.Leader()
	members := make([]state.Reply, len(s.Hosts))
	for i := range members {
		members[i] = state.Integer(uint64(i + 1))
	}
	s.groups.Store(state.Array(state.Array(state.Integer(leader), state.Integer(term), state.Array(members...))))
}

func listen(port int, serve func(net.Conn)) error {
	listener, err := net.Listen("tcp", fmt.Sprint(":", port))
	if err != nil {
		return err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				time.Sleep(10 * time.Millisecond)
				continue
			}
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return nil
}
