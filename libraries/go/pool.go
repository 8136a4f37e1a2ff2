package adapter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// planRedelivery is the plan's redelivery, or 30 s if Faultline did not start the program.
func planRedelivery() time.Duration {
	if redelivery, err := time.ParseDuration(os.Getenv("FAULTLINE_REDELIVERY_MS") + "ms"); err == nil {
		return redelivery
	}
	return 30 * time.Second
}

// pool holds the clients that are not serving a request.
type pool struct {
	Adapter
	lock           sync.Mutex
	idle           map[string]*idleClients
	unacknowledged map[string]delivery
	// nextReceipt starts from the time, so that a receipt from before a restart of this program matches nothing.
	nextReceipt int64
	// redelivery is how long a delivery may go unacknowledged before its client is closed, so that the store redelivers.
	redelivery time.Duration
	// lacksLeaders is set once a client has turned out to be no [LeaderFinder].
	lacksLeaders atomic.Bool
}

type delivery struct {
	client  Client
	message *Message
	expiry  *time.Timer
}

func newPool(a Adapter) *pool {
	return &pool{
		Adapter:        a,
		idle:           map[string]*idleClients{},
		unacknowledged: map[string]delivery{},
		nextReceipt:    time.Now().UnixNano(),
		redelivery:     planRedelivery(),
	}
}

func (p *pool) connect(ctx context.Context, node string) (Client, error) {
	client, err := p.Connect(ctx, node)
	if err != nil {
		return nil, Failed(fmt.Errorf("connecting: %w", err))
	}
	return client, nil
}

// idleAt needs the lock.
func (p *pool) idleAt(node string) *idleClients {
	if p.Routes {
		node = ""
	}
	if p.idle[node] == nil {
		workers, _ := strconv.Atoi(os.Getenv("FAULTLINE_WORKERS"))
		spareReaders, _ := strconv.Atoi(os.Getenv("FAULTLINE_SPARE_READERS"))
		p.idle[node] = &idleClients{limit: workers, spareReaders: spareReaders}
	}
	return p.idle[node]
}

// loan is a client that is serving a request.
type loan struct {
	pooled
	node    string
	use     purpose
	wasIdle bool
	// A request that ends after halfway may have waited for a timeout.
	halfway time.Time
}

// countRequest counts a request, and so its client, until the function that it returns is called.
func (p *pool) countRequest(node string) (done func()) {
	p.lock.Lock()
	defer p.lock.Unlock()
	idle := p.idleAt(node)
	idle.inUse++
	return func() {
		p.lock.Lock()
		defer p.lock.Unlock()
		idle.inUse--
	}
}

// halfwayOf is the middle of the time that a request has left.
func halfwayOf(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return deadline.Add(-time.Until(deadline) / 2)
}

func (p *pool) take(ctx context.Context, node string, use purpose) (l loan, err error) {
	l = loan{node: node, use: use, halfway: halfwayOf(ctx)}
	p.lock.Lock()
	if l.pooled, l.wasIdle = p.idleAt(node).take(use); !l.wasIdle {
		discard(p.idleAt(node).makeRoom()...)
	}
	p.lock.Unlock()
	if !l.wasIdle {
		l.client, err = p.connect(ctx, node)
	}
	return l, err
}

// report notes the outcome of a request. Timeouts leave the pool alone, since a node that is cut off may serve reads only
// to the clients that it has.
func (p *pool) report(l loan, outcome error) {
	if l.wasIdle && (outcome == nil || time.Now().Before(l.halfway)) {
		p.lock.Lock()
		defer p.lock.Unlock()
		discard(p.idleAt(l.node).noteReuse(outcome)...)
	}
}

// release keeps only a client that owes no reply, so a late reply is never taken for another's.
func (p *pool) release(l loan, outcome error) {
	p.lock.Lock()
	defer p.lock.Unlock()
	switch now := time.Now(); {
	case outcome == nil && l.use != forLeader:
		discard(p.idleAt(l.node).put(l.pooled, l.use == forRead)...)
	case outcome == nil && now.Before(l.halfway):
		discard(p.idleAt(l.node).putLeaderFinder(l.pooled)...)
	case l.use == forRead && now.Before(l.halfway) && isRefusal(outcome):
		discard(p.idleAt(l.node).putRefused(l.pooled, now)...)
	default:
		discard(l.pooled)
	}
}

// isRefusal says whether the store said no. A read that was lost had no effect either, but its reply may still come.
func isRefusal(err error) bool {
	return isCertain(err) && !isExplained(err) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF)
}

func discard(unwanted ...pooled) {
	for _, each := range unwanted {
		go each.client.Close()
	}
}

func (p *pool) awaitAck(client Client, message *Message) (receipt string) {
	p.lock.Lock()
	defer p.lock.Unlock()
	receipt = fmt.Sprint(p.nextReceipt)
	p.nextReceipt++
	p.unacknowledged[receipt] = delivery{client, message, time.AfterFunc(p.redelivery, func() {
		if expired, ok := p.takeDelivery(receipt); ok {
			expired.client.Close()
		}
	})}
	return receipt
}

func (p *pool) takeDelivery(receipt string) (delivery, bool) {
	p.lock.Lock()
	defer p.lock.Unlock()
	found, ok := p.unacknowledged[receipt]
	delete(p.unacknowledged, receipt)
	return found, ok
}

func (p *pool) ack(ctx context.Context, node, receipt string) error {
	found, ok := p.takeDelivery(receipt)
	if !ok {
		return Failed(errors.New("the consumer has been closed"))
	}
	found.expiry.Stop()
	err := found.message.Ack(ctx)
	p.release(loan{pooled: pooled{client: found.client}, node: node}, err)
	return err
}

func (p *pool) closeAll() {
	p.lock.Lock()
	var clients []Client
	for _, idle := range p.idle {
		clients = append(clients, idle.all()...)
	}
	for _, waiting := range p.unacknowledged {
		clients = append(clients, waiting.client)
	}
	p.idle, p.unacknowledged = map[string]*idleClients{}, map[string]delivery{}
	p.lock.Unlock()

	var closing sync.WaitGroup
	closing.Add(len(clients))
	for _, client := range clients {
		go func(client Client) {
			defer closing.Done()
			client.Close()
		}(client)
	}
	closing.Wait()
}
