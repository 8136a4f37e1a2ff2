package sim

import (
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"faultline/bench/blind/internal/disk"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

const step = 5 * time.Millisecond

// random makes every choice of a trial.
var random = rand.New(rand.NewPCG(rand.Uint64(), 0))

func draw[T ~int | ~int64 | ~uint64](n T) T { return T(random.Uint64N(uint64(n))) }

type cluster struct {
	open     node.Open
	now      time.Duration
	machines []*machine
	links    [][]link
	// onLog, if set, is told each line that a node logs.
	onLog func(m *machine, line string)
	// elected has the node that last logged its election in each group.
	elected map[int]*machine
	// soon runs at the end of this step.
	soon []func()
	// failure is the first thing that the store did wrong.
	failure string
}

type machine struct {
	id    uint64
	disk  *memoryDisk
	node  node.Node
	inbox []func()
	// life counts the times that the node has stopped.
	life                      int
	held, paused, damaged     bool
	powerLossAtCrash          bool
	clock, nextTick, wallSkew time.Duration
	clockRate                 float64
	jobs                      []func()
}

// link is a TCP connection: a cut delays what is queued, and a reset loses it.
type link struct {
	queue []packet
	cut   bool
	delay time.Duration
}

type packet struct {
	sent time.Duration
	data []byte
}

func newCluster(open node.Open, size int) *cluster {
	c := &cluster{open: open, elected: map[int]*machine{}}
	for i := range size {
		c.machines = append(c.machines, &machine{id: uint64(i + 1), disk: newDisk(), clockRate: 1})
		c.links = append(c.links, make([]link, size))
	}
	return c
}

func (c *cluster) size() uint64 { return uint64(len(c.machines)) }

func (c *cluster) fail(format string, args ...any) {
	if c.failure == "" {
		c.failure = fmt.Sprintf(format, args...)
	}
}

func (c *cluster) advance() {
	c.now += step
	for from := range c.links {
		for to := range c.links[from] {
			c.deliver(c.machines[from], c.machines[to], &c.links[from][to])
		}
	}
	for _, m := range c.machines {
		m.clock += time.Duration(float64(step) * m.clockRate)
		if !m.held && !m.paused && draw(4) > 0 {
			c.run(m)
		}
	}
	for _, event := range c.soon {
		event()
	}
	c.soon = nil
}

func (c *cluster) deliver(from, to *machine, l *link) {
	if l.cut && len(l.queue) > 0 && c.now-l.queue[0].sent > 2*time.Second {
		l.queue = nil
	}
	for ; !l.cut && len(l.queue) > 0 && l.queue[0].sent+l.delay <= c.now; l.queue = l.queue[1:] {
		data := l.queue[0].data
		to.post(func() { to.node.Receive(from.id, data) })
	}
}

func (m *machine) post(event func()) {
	if m.node != nil {
		m.inbox = append(m.inbox, event)
	}
}

func (c *cluster) run(m *machine) {
	var err error
	defer func() {
		switch cause := recover(); {
		case cause == crash{}:
			c.stop(m, m.powerLossAtCrash)
		case cause == nil && err == nil:
		default:
			if !m.damaged && !disk.IsDeviceFailure(err) {
				c.fail("node %d crashed: %v, %v", m.id, cause, err)
			}
			c.stop(m, false)
		}
	}()
	if m.node == nil {
		if draw(8) == 0 {
			m.node, err = c.open(c.env(m))
		}
		return
	}
	if len(m.jobs) > 0 && draw(4) == 0 {
		job := m.jobs[0]
		m.jobs = m.jobs[1:]
		job()
	}
	if m.clock >= m.nextTick {
		m.nextTick = max(m.nextTick+node.TickInterval, m.clock)
		m.inbox = append(m.inbox, m.node.Tick)
	}
	events := m.inbox
	m.inbox = nil
	for _, event := range events {
		event()
	}
	err = m.node.Flush()
}

func (c *cluster) env(m *machine) node.Env {
	return node.Env{
		Self: m.id, Size: c.size(), SnapshotEvery: 200, FS: m.disk, Rand: random,
		Send: func(to uint64, data []byte) {
			l := &c.links[m.id-1][to-1]
			l.queue = append(l.queue, packet{c.now, data})
		},
		Now:  func() time.Duration { return m.clock },
		Wall: func() time.Time { return time.Unix(1e9, 0).Add(c.now + m.wallSkew) },
		Background: func(work func() error, done func(error)) {
			m.jobs = append(m.jobs, func() {
				err := work()
				m.post(func() { done(err) })
			})
		},
		Logf: func(format string, args ...any) {
			line := fmt.Sprintf(format, args...)
			log.Printf("%v n%d %s", c.now, m.id, line)
			var group int
			if _, err := fmt.Sscanf(line, "group %d: leading", &group); err == nil {
				c.elected[group] = m
			}
			if c.onLog != nil {
				c.onLog(m, line)
			}
		},
	}
}

func (c *cluster) stop(m *machine, powerLoss bool) {
	m.node, m.inbox, m.jobs, m.paused = nil, nil, nil, false
	m.life++
	if powerLoss {
		m.disk.losePower()
	}
	for from := range c.links {
		c.links[from][m.id-1].queue = nil
		if out := &c.links[m.id-1][from]; out.cut {
			out.queue = nil
		}
	}
}

func (m *machine) submit(command state.Command, answer func(state.Reply)) {
	if m.node == nil {
		answer(state.NotLeader)
	}
	m.post(func() { m.node.Submit(node.Request{Command: command, Answer: answer}) })
}

// call performs a command, trying again for up to 20 s.
func (c *cluster) call(m *machine, perform func(*machine, func(state.Reply))) (reply state.Reply) {
	for deadline := c.now + 20*time.Second; c.failure == ""; {
		var answer state.Reply
		perform(m, func(r state.Reply) { answer = r })
		for life := m.life; ; {
			if c.advance(); answer != "" || life != m.life || c.now > deadline {
				break
			}
		}
		if answer != "" && answer[0] != '-' {
			return answer
		}
		if c.now > deadline {
			c.fail("node %d does not serve", m.id)
		}
	}
	return state.Nil
}
