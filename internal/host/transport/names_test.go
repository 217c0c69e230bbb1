package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// testNames is a name whose look-up is slow, and whose addresses but one drop packets.
type testNames struct {
	lookUps atomic.Int32
	answer  atomic.Pointer[[]string]
}

func (n *testNames) lookUp(context.Context, string) ([]string, error) {
	n.lookUps.Add(1)
	time.Sleep(5 * time.Second) // the first name server is silent
	if answer := n.answer.Load(); answer != nil {
		return *answer, nil
	}
	return nil, errors.New("no such host")
}

func (*testNames) connect(ctx context.Context, _, address string) (net.Conn, error) {
	if address == "alive:7400" {
		return new(net.TCPConn), nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func timeDial(t *testing.T, n *names) (time.Duration, error) {
	const address = "broker.example:7400"
	ctx, cancel := context.WithTimeout(t.Context(), dialTimeout(address))
	defer cancel()
	began := time.Now()
	_, err := n.dial(ctx, "tcp", address)
	return time.Since(began), err
}

func TestADialOutlastsASilentNameServerAndADeadFirstAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fake testNames
		fake.answer.Store(&[]string{"dead", "alive"})
		n := newNames(fake.lookUp, fake.connect)
		if took, err := timeDial(t, n); err != nil || took != 5*time.Second+ConnectTimeout {
			t.Errorf("the first dial gave %v after %v", err, took)
		}
		fake.answer.Store(nil)
		for range 3 {
			time.Sleep(time.Minute)
			if took, err := timeDial(t, n); err != nil || took != 0 {
				t.Errorf("a later dial, with no name server, gave %v after %v", err, took)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestRedialsShareLookUpsAndFollowAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fake testNames
		n := newNames(fake.lookUp, fake.connect)
		for range 70 * 20 {
			go func() { _, _ = timeDial(t, n) }()
			time.Sleep(50 * time.Millisecond)
		}
		if got := fake.lookUps.Load(); got > 10 {
			t.Errorf("70 s of redials made %d look-ups", got)
		}
		for _, address := range []string{"dead", "alive"} {
			fake.answer.Store(&[]string{address})
			time.Sleep(time.Minute)
			_, _ = timeDial(t, n)
			time.Sleep(time.Minute)
		}
		if _, err := timeDial(t, n); err != nil {
			t.Errorf("after the name moved: %v", err)
		}
		time.Sleep(time.Minute)
	})
}
