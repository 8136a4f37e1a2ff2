package adapter

import (
	"context"
	"errors"
	"io"
	"math/rand"
	"os"
	"testing"
	"time"
)

var busy = Failed(errors.New("busy"))

// node has the errors that its clients return. The first client is the old one.
type node struct {
	rig
	connects          int
	old, new, written error
}

type nodeClient struct {
	fake
	at    *node
	isOld bool
}

func (c *nodeClient) Close() error                                { return nil }
func (c *nodeClient) Write(context.Context, string, string) error { return c.at.written }

func (c *nodeClient) Read(context.Context, string) (*string, error) {
	if c.isOld {
		return nil, c.at.old
	}
	return nil, c.at.new
}

// nodeWithAReader has served one read.
func nodeWithAReader() *node {
	n := &node{}
	n.pool = newPool(Adapter{Connect: func(context.Context, string) (Client, error) {
		n.connects++
		return &nodeClient{at: n, isOld: n.connects == 1}, nil
	}})
	n.outcomes("read", 1)
	return n
}

func (n *node) outcomes(f string, count int) (outcomes []any) {
	for len(outcomes) < count {
		outcomes = append(outcomes, n.ask(request{F: f})["outcome"])
	}
	return outcomes
}

func TestANodeThatLetsNobodyInIsStillReadAfterFailedWritesAndRefusedReads(t *testing.T) {
	for _, shutOut := range []error{os.ErrDeadlineExceeded, busy} {
		n := nodeWithAReader()
		n.old, n.new, n.written = busy, shutOut, shutOut
		n.outcomes("write", 20)
		n.outcomes("read", 20)
		n.old = nil
		expect(t, `["ok"]`, n.outcomes("read", 4)[3])
	}
}

func TestADriverWithOneWorkerKeepsAReaderOfANodeThatLetsNobodyIn(t *testing.T) {
	t.Setenv("FAULTLINE_WORKERS", "1")
	t.Setenv("FAULTLINE_SPARE_READERS", "1")
	n := nodeWithAReader()
	n.new, n.written = os.ErrDeadlineExceeded, os.ErrDeadlineExceeded
	for _, n.old = range []error{nil, busy} {
		for i := 0; i < 10; i++ {
			n.outcomes("write", 2)
			n.outcomes("read", 1)
		}
	}
	n.old = nil
	expect(t, `["ok"]`, n.outcomes("read", 4)[3])
}

func TestADeadReaderThatReturnsFailedIsReplacedByTheFirstNewClientThatReads(t *testing.T) {
	n := nodeWithAReader()
	n.old = busy
	expect(t, `["failed","failed","ok","ok"]`, n.outcomes("read", 4)...)
	expect(t, `[1]`, len(n.idle[""].all()))
}

func TestANodeThatRefusesEveryReadHoldsTwoClientsAndNeitherForEver(t *testing.T) {
	idle, start, closed := idleClients{}, time.Now(), 0
	for i := 0; i < 5; i++ {
		closed += len(idle.putRefused(pooled{client: &fake{}}, start))
	}
	taken, _ := idle.take(forRead)
	expect(t, `[3,1,1]`, closed, len(idle.putRefused(taken, start.Add(maxRefusing))), len(idle.all()))
}

func TestAReaderThatMayStillGetItsReplyIsClosedAlthoughItReturnsFailed(t *testing.T) {
	for timeoutMs, errs := range map[int64][]error{0: {busy}, 60_000: {Failed(os.ErrDeadlineExceeded), Failed(io.EOF)}} {
		for _, err := range errs {
			n := nodeWithAReader()
			n.old = err
			expect(t, `["failed",0]`, n.answer(request{F: "read", TimeoutMs: timeoutMs})["outcome"], len(n.idle[""].all()))
		}
	}
}

func TestWritesShareAllButTwoOfTheReadersClients(t *testing.T) {
	idle, shared := idleClients{}, 0
	for i := 0; i < 10; i++ {
		idle.put(pooled{client: &fake{}}, true)
	}
	for _, ok := idle.take(forWrite); ok; _, ok = idle.take(forWrite) {
		shared++
	}
	expect(t, `[8]`, shared)
}

func (c *nodeClient) Leaders(context.Context, []string) ([]string, error) {
	c.isOld = true
	return []string{""}, nil
}

func TestAClientThatWasAskedWhoLeadsServesNoOperation(t *testing.T) {
	for _, limit := range []int{1, 100} {
		n := nodeWithAReader()
		n.old, n.idle[""].limit = Unknown(io.EOF), limit
		n.outcomes("read", 2)
		n.ask(request{F: "leader", Nodes: []string{""}})
		expect(t, `["ok","ok","ok"]`, n.outcomes("read", 3)...)
	}
}

func TestNoClientIsAddedBeyondTheDriversWorkersWhileAnotherIsIdle(t *testing.T) {
	chance := rand.New(rand.NewSource(1))
	for i := 0; i < 10; i++ {
		limit, spare := 1+i/2, i%2
		p := newPool(Adapter{Connect: func(context.Context, string) (Client, error) { return &dead{}, nil }})
		idle := p.idleAt("")
		idle.limit, idle.spareReaders = limit, spare
		ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
		var ends []func()
		for step := 0; step < 2000; step++ {
			if len(ends) < limit && chance.Intn(2) == 0 {
				done, outcome := p.countRequest(""), []error{nil, nil, busy}[chance.Intn(3)]
				taken, _ := p.take(ctx, "", purpose(chance.Intn(3)))
				ends = append(ends, func() { p.release(taken, outcome); done() })
			} else if len(ends) > 0 {
				ends[0]()
				ends = ends[1:]
			}
			expect(t, `[true]`, len(ends)+len(idle.all()) <= limit+spare)
		}
		cancel()
	}
}
