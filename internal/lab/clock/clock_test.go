package clock

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"
)

func TestTheAnswerWithTheLeastRoundTripWinsUntilItIsOld(t *testing.T) {
	const ms = time.Millisecond
	c := New(time.Now())
	c.learn(0, 31*ms, 2*ms)
	c.learn(100*ms, 170*ms, 141*ms) // held up on the way there
	if got := time.Duration(c.offset.Load()); got != 30*ms || c.Accuracy() != (Accuracy{2, 30 * ms, ms}) {
		t.Fatalf("offset %v, accuracy %+v", got, c.Accuracy())
	}
	for range window {
		c.learn(0, 37*ms, 4*ms)
	}
	if got := time.Duration(c.offset.Load()); got != 35*ms {
		t.Fatalf("offset %v after the clock drifted", got)
	}
}

// follow has a clock follow a reference, and returns a context that ends with the reason if it stops.
func follow(t *testing.T, follower, reference *Clock) context.Context {
	t.Helper()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("udp", server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(func() { cancel(); _, _ = server.Close(), conn.Close() })
	ctx, stop := context.WithCancelCause(ctx)
	go reference.Echo(server)
	go func() { stop(follower.Follow(ctx, conn, 50*time.Millisecond, func() {})) }()
	return ctx
}

func TestAFollowerTakesTheReferencesTime(t *testing.T) {
	reference, follower := New(time.Now()), New(time.Now().Add(time.Hour))
	follower.run = reference.run // so its machine's clock is an hour slow
	if !follower.Until(follow(t, follower, reference), 0) {
		t.Fatalf("the follower still reads %v", follower.Now())
	}
}

func TestAFollowerRefusesTheTimeOfAnotherRun(t *testing.T) {
	follower := New(time.Now().Add(time.Hour))
	ctx := follow(t, follower, New(time.Now()))
	if follower.Until(ctx, 0) || !strings.Contains(context.Cause(ctx).Error(), "another run") {
		t.Fatalf("the follower reads %v, and ended with %v", follower.Now(), context.Cause(ctx))
	}
}
