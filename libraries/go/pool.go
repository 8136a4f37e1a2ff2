package adapter

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// defaultRedelivery stands for the plan's redelivery in a copy of the program that gets no prepare.
const defaultRedelivery = 2 * time.Second

// deadPoolFailures is how many of a node's idle clients in a row may fail, without waiting for their timeout, before the
// rest are closed untried. A restart of the node leaves them all dead, and each would cost a request its outcome.
const deadPoolFailures = 2

// pool holds the clients that are not serving a request.
type pool struct {
	Adapter
	lock           sync.Mutex
	idle           map[string][]Client
	failures       map[string]int
	unacknowledged map[string]delivery
	// nextReceipt starts from the time, so that a receipt from before a restart of this program matches nothing.
	nextReceipt int64
	// redelivery is how long a delivery may go unacknowledged before its client is closed, so that the store redelivers.
	redelivery time.Duration
}

type delivery struct {
	client  Client
	message *Message
	expiry  *time.Timer
}

func newPool(a Adapter) *pool {
	return &pool{
		Adapter:        a,
		idle:           map[string][]Client{},
		failures:       map[string]int{},
		unacknowledged: map[string]delivery{},
		nextReceipt:    time.Now().UnixNano(),
		redelivery:     defaultRedelivery,
	}
}

func (p *pool) connect(ctx context.Context, node string) (Client, error) {
	client, err := p.Connect(ctx, node)
	if err != nil {
		return nil, Failed(fmt.Errorf("connecting: %w", err))
	}
	return client, nil
}

func (p *pool) key(node string) string {
	if p.Routes {
		return ""
	}
	return node
}

// take also returns a function to which the caller reports the outcome of its request.
func (p *pool) take(ctx context.Context, node string) (Client, func(error), error) {
	p.lock.Lock()
	idle := p.idle[p.key(node)]
	if len(idle) == 0 {
		p.lock.Unlock()
		client, err := p.connect(ctx, node)
		return client, func(error) {}, err
	}
	defer p.lock.Unlock()
	p.idle[p.key(node)] = idle[:len(idle)-1]
	deadline, _ := ctx.Deadline()
	halfway := deadline.Add(-time.Until(deadline) / 2)
	return idle[len(idle)-1], func(outcome error) {
		// Timeouts leave the pool alone, since a node that is cut off may serve reads only to the clients that it has.
		if outcome == nil || time.Now().Before(halfway) {
			p.noteReuse(p.key(node), outcome)
		}
	}, nil
}

func (p *pool) noteReuse(key string, outcome error) {
	p.lock.Lock()
	defer p.lock.Unlock()
	if outcome == nil {
		delete(p.failures, key)
	} else if p.failures[key]++; p.failures[key] >= deadPoolFailures {
		for _, untried := range p.idle[key] {
			go untried.Close()
		}
		delete(p.idle, key)
	}
}

// release keeps only a client that succeeded, so a late reply is never taken for another's.
func (p *pool) release(node string, client Client, outcome error) {
	if outcome != nil {
		go client.Close()
		return
	}
	p.lock.Lock()
	defer p.lock.Unlock()
	p.idle[p.key(node)] = append(p.idle[p.key(node)], client)
}

func (p *pool) setRedelivery(redelivery time.Duration) {
	p.lock.Lock()
	defer p.lock.Unlock()
	p.redelivery = redelivery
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
	p.release(node, found.client, err)
	return err
}

func (p *pool) closeAll() {
	p.lock.Lock()
	var clients []Client
	for _, idle := range p.idle {
		clients = append(clients, idle...)
	}
	for _, waiting := range p.unacknowledged {
		clients = append(clients, waiting.client)
	}
	p.idle, p.unacknowledged = map[string][]Client{}, map[string]delivery{}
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
