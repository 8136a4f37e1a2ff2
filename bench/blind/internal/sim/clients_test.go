package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"faultline/bench/blind/internal/state"
)

const keys = 40

// clients offer one workload, and check each reply. The checks are sound but not complete.
type clients struct {
	*cluster
	model  string
	issued int
	// writes holds each key's writes by value. Deletes are under "".
	writes map[string]map[string][]*operation
	// superseded is when the latest acknowledged write of each key began.
	superseded map[string]time.Duration
	// enqueued is a time for each queue. Every message that was acknowledged before it has been dequeued.
	enqueued map[string]time.Duration
	// abandons is how many deliveries in 100 are lost on their way to the consumer.
	abandons  int
	longest   map[string][]string
	delivered map[string]bool
	// excused counts each queue's dequeues whose outcome is unknown.
	excused map[string]int
}

type operation struct {
	began, acknowledged time.Duration
	refused, found      bool
}

func newClients(c *cluster, model string) *clients {
	return &clients{
		cluster: c, model: model, writes: map[string]map[string][]*operation{}, superseded: map[string]time.Duration{},
		longest: map[string][]string{}, delivered: map[string]bool{}, excused: map[string]int{},
		enqueued: map[string]time.Duration{},
	}
}

func (c *clients) load() {
	for _, perform := range []func(*machine, string, func(state.Reply)){c.write, c.read} {
		key := fmt.Sprint("k", draw(1+draw(keys)))
		if c.model == "append" {
			key = fmt.Sprint("k", c.issued/50+draw(4))
		}
		perform(c.machines[draw(c.size())], key, func(state.Reply) {})
	}
}

func (c *clients) write(m *machine, key string, done func(state.Reply)) {
	c.issued++
	value, start, op := fmt.Sprint("v", c.issued), c.now, &operation{began: c.now}
	command := state.Command{"ENQUEUE", key, value}
	switch {
	case c.model == "append":
		command[0] = "RPUSH"
	case c.model == "register" && len(key) > 2 && draw(5) == 0:
		command, value = state.Command{"DEL", key}, ""
	case c.model == "register":
		command[0] = "SET"
	}
	if c.writes[key] == nil {
		c.writes[key] = map[string][]*operation{}
	}
	c.writes[key][value] = append(c.writes[key][value], op)
	m.submit(command, func(reply state.Reply) {
		if op.refused = isRefusal(reply); reply[0] != '-' {
			op.acknowledged, c.superseded[key] = c.now, max(c.superseded[key], start)
		}
		if op.refused && op.found {
			c.fail("%s: refused %s, which was read", key, value)
		}
		done(reply)
	})
}

func isRefusal(reply state.Reply) bool { return reply == state.NotLeader || reply == state.Busy }

func (c *clients) read(m *machine, key string, done func(state.Reply)) {
	start, superseded, known, passed := c.now, c.superseded[key], len(c.longest[key]), c.enqueued[key]
	command := map[string]state.Command{
		"register": {"GET", key}, "append": {"LRANGE", key, "0", "-1"},
		"fifo-queue": {"DEQUEUE", key}, "at-least-once-queue": {"RESERVE", key},
	}[c.model]
	if command[0] == "DEQUEUE" {
		c.excused[key]++
	}
	m.submit(command, func(reply state.Reply) {
		defer done(reply)
		if command[0] == "DEQUEUE" && reply != state.Unknown {
			c.excused[key]--
		}
		if reply[0] == '-' {
			return
		}
		lines := strings.Split(string(reply), "\r\n")
		values := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return line == "" || strings.Contains("*$:", line[:1]) })
		for _, value := range values {
			if ops := c.writes[key][value]; ops == nil || ops[0].refused {
				c.fail("%s: read %q, which was refused or never written", key, value)
			} else {
				ops[0].found = true
			}
		}
		switch {
		case c.model == "register":
			c.checkRegister(key, strings.Join(values, ""), superseded)
		case c.model == "append":
			c.checkList(key, values, start, known)
		case len(values) == 0:
			if command[0] == "DEQUEUE" {
				c.enqueued[key] = max(c.enqueued[key], start)
			}
		case c.model == "fifo-queue" && c.delivered[values[0]]:
			c.fail("%s: delivered %s twice", key, values[0])
		case c.model == "fifo-queue":
			c.delivered[values[0]] = true
			c.checkOrder(key, values[0], passed)
		case draw(100) >= c.abandons:
			c.delivered[values[0]] = true
			m.submit(state.Command{"ACK", key, lines[1][1:]}, func(state.Reply) {})
		}
	})
}

// checkOrder fails if the message was in the queue when an earlier dequeue passed over it.
func (c *clients) checkOrder(key, value string, passed time.Duration) {
	for _, op := range c.writes[key][value] {
		if op.acknowledged != 0 && op.acknowledged < passed {
			c.fail("%s: %s was passed over", key, value)
		}
		c.enqueued[key] = max(c.enqueued[key], op.began)
	}
}

func (c *clients) checkRegister(key, value string, superseded time.Duration) {
	current := func(op *operation) bool {
		return !op.refused && (op.acknowledged == 0 || op.acknowledged >= superseded)
	}
	if superseded > 0 && !slices.ContainsFunc(c.writes[key][value], current) {
		c.fail("%s: stale read of %q", key, value)
	}
}

func (c *clients) checkList(key string, values []string, start time.Duration, known int) {
	shared := min(len(values), len(c.longest[key]))
	if len(values) < known || !slices.Equal(values[:shared], c.longest[key][:shared]) {
		c.fail("%s: the list shrank or changed", key)
	}
	if len(values) > shared {
		c.longest[key] = values
	}
	if len(slices.Compact(slices.Sorted(slices.Values(values)))) < len(values) {
		c.fail("%s: a value was appended twice", key)
	}
	for value, ops := range c.writes[key] {
		if at := ops[0].acknowledged; at != 0 && at < start && !slices.Contains(values, value) {
			c.fail("%s: %s is missing", key, value)
		}
	}
}

// finish reads every key from every node, or drains every queue.
func (c *clients) finish() {
	c.abandons = 0
	for end := c.now + 2*state.RedeliveryTimeout; c.now < end; {
		c.advance()
	}
	for _, key := range slices.Sorted(maps.Keys(c.writes)) {
		writes := c.writes[key]
		read := func(m *machine, done func(state.Reply)) { c.read(m, key, done) }
		if !strings.HasSuffix(c.model, "queue") {
			for _, m := range c.machines {
				c.call(m, read)
			}
			continue
		}
		for c.call(c.machines[0], read) != state.Nil {
		}
		lost := 0
		for value, ops := range writes {
			if ops[0].acknowledged != 0 && !c.delivered[value] {
				lost++
			}
		}
		if lost > c.excused[key] {
			c.fail("%s: %d messages are lost", key, lost)
		}
	}
}
