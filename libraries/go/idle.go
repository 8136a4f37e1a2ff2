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
// no write, which would lose them to a timeout, and they outlive a refusal. But a store may allow no more connections than
// the plan has workers, so no client is added beyond the limit while another is idle, but for spareReaders.
//
// A client that was asked who leads serves no operation afterwards. It may have answered "nobody" at a timeout, and still
// owe the store's reply.
type idleClients struct {
	shared, readers, refused, leaderFinders []pooled
	// inUse counts the requests in flight. A limit of 0 is none.
	inUse, limit    int
	spareReaders    int
	failures        int
	isTurnOfRefused bool
}

// purpose is what a client is taken for.
type purpose int

const (
	forWrite purpose = iota
	forRead
	forLeader
)

// isFull says whether a new client for the latest request would exceed the limit.
func (c *idleClients) isFull() bool {
	return c.limit > 0 && c.inUse+len(c.shared)+len(c.readers)+len(c.refused)+len(c.leaderFinders) > c.limit
}

// makeRoom is called before a client is added.
func (c *idleClients) makeRoom() []pooled {
	switch {
	case c.isFull() && len(c.leaderFinders) > 0:
		return []pooled{pop(&c.leaderFinders)}
	case c.isFull() && len(c.refused) > 0 && len(c.readers)+len(c.refused) > c.spareReaders:
		return []pooled{pop(&c.refused)}
	}
	return nil
}

func pop(clients *[]pooled) (last pooled) {
	last, *clients = (*clients)[len(*clients)-1], (*clients)[:len(*clients)-1]
	return last
}

func (c *idleClients) putLeaderFinder(back pooled) (excess []pooled) {
	excess, c.leaderFinders = c.leaderFinders, []pooled{back}
	return excess
}

// take gives the refused readers turns with new clients, since they may be dead.
func (c *idleClients) take(use purpose) (taken pooled, ok bool) {
	isRead := use == forRead
	switch {
	case use == forLeader && len(c.leaderFinders) > 0:
		taken = pop(&c.leaderFinders)
	case len(c.shared) > 0 && (use != forLeader || c.isFull()):
		taken = pop(&c.shared)
	case len(c.readers) > 0 && (isRead || c.isFull() && len(c.readers) > c.spareReaders):
		taken = pop(&c.readers)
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
	for _, group := range [][]pooled{c.shared, c.readers, c.refused, c.leaderFinders} {
		for _, each := range group {
			clients = append(clients, each.client)
		}
	}
	return clients
}
