package adapter

import (
	"sort"
	"time"
)

// deadPoolFailures is how many of a node's idle clients in a row may fail, without waiting for their timeout, before the
// shared ones are closed untried. A restart of the node leaves them all dead, and each would cost a request its outcome.
const deadPoolFailures = 2

// reservedReaders is how many of a node's idle clients serve only reads. Each driver has its own, and a store may limit
// its connections.
const reservedReaders = 2

// maxRefusing is how long a reader is kept while it returns nothing but [Failed], since its connection may be dead.
const maxRefusing = time.Minute

// pooled is a client, and how its requests have ended.
type pooled struct {
	client        Client
	hasServed     bool
	refusingSince time.Time
}

// idleClients are those of one node. The methods that return a slice of pooled return the clients that are to be closed.
//
// A node that is cut off may let no new client in, and serve stale reads to those that it has. So the latest readers get
// no write, which would lose them to a timeout, and they outlive a refusal.
type idleClients struct {
	shared, readers, refused []pooled
	failures                 int
	isTurnOfRefused          bool
}

// take gives the refused readers turns with new clients, since they may be dead.
func (c *idleClients) take(isRead bool) (taken pooled, ok bool) {
	switch {
	case len(c.shared) > 0:
		taken, c.shared = c.shared[len(c.shared)-1], c.shared[:len(c.shared)-1]
	case isRead && len(c.readers) > 0:
		taken, c.readers = c.readers[len(c.readers)-1], c.readers[:len(c.readers)-1]
	case isRead && len(c.refused) > 0:
		if c.isTurnOfRefused = !c.isTurnOfRefused; c.isTurnOfRefused {
			taken, c.refused = c.refused[0], c.refused[1:]
		}
	}
	return taken, taken.client != nil
}

// put takes back a client that succeeded. A new client's read shows that the refused readers can be replaced.
func (c *idleClients) put(back pooled, isRead bool) []pooled {
	isNew := !back.hasServed && back.refusingSince.IsZero()
	back = pooled{client: back.client, hasServed: true}
	if !isRead {
		c.shared = append(c.shared, back)
		return nil
	}
	if c.readers = append(c.readers, back); len(c.readers) > reservedReaders {
		c.shared, c.readers = append(c.shared, c.readers[0]), c.readers[1:]
	}
	if isNew {
		return c.trimRefused(0)
	}
	return c.trimRefused(reservedReaders - len(c.readers))
}

// putRefused puts those that have served first, since a node may refuse every client that it has not yet let in.
func (c *idleClients) putRefused(back pooled, now time.Time) []pooled {
	if back.refusingSince.IsZero() {
		back.refusingSince = now
	}
	if now.Sub(back.refusingSince) >= maxRefusing {
		return []pooled{back}
	}
	c.refused = append(c.refused, back)
	sort.SliceStable(c.refused, func(a, b int) bool { return c.refused[a].hasServed && !c.refused[b].hasServed })
	return c.trimRefused(reservedReaders - len(c.readers))
}

func (c *idleClients) trimRefused(room int) (excess []pooled) {
	if len(c.refused) > room {
		c.refused, excess = c.refused[:room:room], c.refused[room:]
	}
	return excess
}

func (c *idleClients) noteReuse(outcome error) (untried []pooled) {
	if outcome == nil {
		c.failures = 0
	} else if c.failures++; c.failures >= deadPoolFailures {
		untried, c.shared = c.shared, nil
	}
	return untried
}

func (c *idleClients) all() (clients []Client) {
	for _, group := range [][]pooled{c.shared, c.readers, c.refused} {
		for _, each := range group {
			clients = append(clients, each.client)
		}
	}
	return clients
}
