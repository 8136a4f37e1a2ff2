package adapter

import (
	"context"
	"io"
	"testing"
)

// dead is a client whose node has been restarted.
type dead struct{ fake }

func (*dead) Close() error                                  { return nil }
func (*dead) Enqueue(context.Context, string, string) error { return Unknown(io.EOF) }

func TestAPoolOfDeadClientsCostsTwoRequestsAndTimeoutsCloseNoOtherClient(t *testing.T) {
	r, enqueue := newRig(), request{F: "enqueue", Node: "a"}
	for i := 0; i < 20; i++ {
		r.release(loan{pooled: pooled{client: &dead{}}, node: "a"}, nil)
	}
	for i := 0; i < 5; i++ {
		// With no time at all, each failure is a timeout.
		expect(t, `["unknown"]`, r.answer(enqueue)["outcome"])
	}
	for _, want := range []string{`["unknown"]`, `["unknown"]`, `["ok"]`} {
		expect(t, want, r.ask(enqueue)["outcome"])
	}
}

func (*dead) Call(context.Context, Call) (any, error) { return nil, Failed(io.EOF) }

func TestOnlyASessionWithStateKeepsItsClientAfterAFailure(t *testing.T) {
	p := newPool(Adapter{Connect: func(context.Context, string) (Client, error) { return &dead{}, nil }})
	for f, want := range map[string]string{"transaction-txn": "[false]", "log-commit": "[true]"} {
		s := &session{}
		p.answer(request{F: f, TimeoutMs: 60_000, session: s})
		expect(t, want, s.client != nil)
	}
}
