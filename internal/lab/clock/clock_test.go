package clock

import (
	"context"
	"net"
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

func TestAFollowerTakesTheReferencesTime(t *testing.T) {
	reference, follower := New(time.Now()), New(time.Now().Add(time.Hour))
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("udp", server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = server.Close(), conn.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go reference.Echo(server)
	go follower.Follow(ctx, conn)
	if !follower.Until(ctx, 0) {
		t.Fatalf("the follower still reads %v", follower.Now())
	}
}
