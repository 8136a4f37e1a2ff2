package sim

import (
	"time"

	"faultline/bench/blind/internal/state"
)

// A fault acts on one machine, and returns what undoes it.
type fault func(c *cluster, m *machine) (undo func())

var faults = map[string]fault{
	"kill":       func(c *cluster, m *machine) func() { return c.hold(m, false) },
	"power loss": func(c *cluster, m *machine) func() { return c.hold(m, true) },
	"power loss everywhere": func(c *cluster, _ *machine) func() {
		for _, m := range c.machines {
			c.stop(m, true)
		}
		return func() {}
	},
	"crash point": func(_ *cluster, m *machine) func() {
		m.disk.crashIn, m.disk.namesOnly, m.powerLossAtCrash = 1+draw(8), draw(3) > 0, draw(2) == 0
		return func() {}
	},
	"pause": func(_ *cluster, m *machine) func() {
		m.paused = true
		return func() { m.paused = false }
	},
	"isolate": func(c *cluster, m *machine) func() {
		return c.onLinks(m, 3, func(l *link, on bool) { l.cut = on })
	},
	"cut one way": func(c *cluster, m *machine) func() {
		return c.onLinks(m, 1+draw(2), func(l *link, on bool) { l.cut = on })
	},
	"cut a link": func(c *cluster, m *machine) func() {
		l := &c.links[m.id-1][draw(c.size())]
		l.cut = true
		return func() { l.cut = false }
	},
	"delay": func(c *cluster, m *machine) func() {
		return c.onLinks(m, 1+draw(3), func(l *link, on bool) {
			if l.delay = 0; on {
				l.delay = draw(400 * time.Millisecond)
			}
		})
	},
	"connection reset": func(c *cluster, m *machine) func() {
		peer := (m.id+draw(c.size()-1))%c.size() + 1
		c.links[m.id-1][peer-1].queue = nil
		m.post(func() { m.node.Reconnected(peer) })
		return func() {}
	},
	"clock jump": func(_ *cluster, m *machine) func() {
		m.wallSkew = draw(2*time.Minute) - time.Minute
		return func() { m.wallSkew = 0 }
	},
	"clock rate": func(_ *cluster, m *machine) func() {
		m.clockRate = []float64{0.25, 0.5, 2, 4}[draw(4)]
		return func() { m.clockRate = 1 }
	},
	"disk error": func(_ *cluster, m *machine) func() {
		m.disk.failing = []string{"read", "write", "sync"}[draw(3)]
		return func() { m.disk.failing = "" }
	},
	"wipe":   func(c *cluster, m *machine) func() { return c.damage(m, func() { m.disk = newDisk() }) },
	"damage": func(c *cluster, m *machine) func() { return c.damage(m, m.disk.damage) },
}

func (c *cluster) hold(m *machine, powerLoss bool) (undo func()) {
	c.stop(m, powerLoss)
	m.held = true
	return func() { m.held = false }
}

// onLinks changes the machine's links: outgoing for direction 1, incoming for 2, and both for 3.
func (c *cluster) onLinks(m *machine, direction int, set func(l *link, on bool)) (undo func()) {
	each := func(on bool) {
		for peer := range c.links {
			if direction&1 != 0 {
				set(&c.links[m.id-1][peer], on)
			}
			if direction&2 != 0 {
				set(&c.links[peer][m.id-1], on)
			}
		}
	}
	each(true)
	return func() { each(false) }
}

// damage harms the disk unless another machine has yet to repair its own.
func (c *cluster) damage(m *machine, harm func()) (undo func()) {
	for _, other := range c.machines {
		if other.damaged && other != m {
			return func() {}
		}
	}
	m.damaged = true
	undo = c.hold(m, false)
	harm()
	return undo
}

// episode overlaps a few faults under load, heals them, and waits until every node is ready.
func (c *cluster) episode(kinds []fault, load func()) {
	events := map[time.Duration][]func(){}
	at, end := c.now, c.now
	for range 1 + draw(6) {
		at += someTime()
		until, inject, undo := at+someTime(), kinds[draw(len(kinds))], func() {}
		events[at] = append(events[at], func() { undo = inject(c, c.machines[draw(c.size())]) })
		events[until] = append(events[until], func() { undo() })
		end = max(end, until)
	}
	for end += someTime() + 500*time.Millisecond; c.now <= end && c.failure == ""; c.advance() {
		for _, event := range events[c.now] {
			event()
		}
		load()
	}
	c.awaitReady()
}

func (c *cluster) awaitReady() {
	for _, m := range c.machines {
		c.call(m, func(m *machine, answer func(state.Reply)) { m.submit(state.Command{"READY"}, answer) })
		m.damaged = false
	}
}

// someTime is up to 2.5 s, and often much less.
func someTime() time.Duration { return step * time.Duration(1+draw(512>>(2*draw(3)))) }
