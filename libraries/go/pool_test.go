package adapter

import (
	"context"
	"errors"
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

// refusing is a client whose calls all fail for certain, with one cause.
type refusing struct {
	dead
	cause error
}

func (f *refusing) Call(context.Context, Call) (any, error) { return nil, Failed(f.cause) }

func TestOnlyASessionWithStateKeepsItsClientAndOnlyAfterAPromptRefusal(t *testing.T) {
	refusal := errors.New("no")
	for _, each := range []struct {
		request request
		cause   error
		want    string
	}{
		{request{F: "transaction-txn", TimeoutMs: 60_000}, refusal, "[false,false]"},
		{request{F: "log-commit", TimeoutMs: 60_000}, refusal, "[true,false]"},
		{request{F: "log-commit", TimeoutMs: 60_000}, io.EOF, "[false,true]"},
		{request{F: "log-commit", TimeoutMs: 0}, refusal, "[false,true]"},
	} {
		client, s := &refusing{cause: each.cause}, &session{}
		each.request.session = s
		newPool(Adapter{Connect: func(context.Context, string) (Client, error) { return client, nil }}).answer(each.request)
		expect(t, each.want, s.client != nil, s.isClosed)
	}
}
