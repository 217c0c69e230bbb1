package fair_test

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAFloodDelaysAnotherMemberByOneItem(t *testing.T) {
	q := fair.NewQueue[string]()
	for range 100 {
		q.Push(0, "flood", 1000)
	}
	q.Take(50, 1<<20)
	q.Push(1, "a", 10)
	q.Push(1, "b", 10)
	if got, want := q.Take(3, 1<<20), []string{"a", "b", "flood"}; !slices.Equal(got, want) {
		t.Errorf("took %v, want %v", got, want)
	}
	if got := q.Take(10, 1); len(got) != 1 || q.Bytes(0) != 48_000 {
		t.Errorf("an item over the size gave %v and left %d bytes", got, q.Bytes(0))
	}
}

func TestLevelLeavesSmallDemandsWhole(t *testing.T) {
	for _, c := range []struct {
		demands []float64
		want    float64
	}{{[]float64{10, 500, 20}, 70}, {[]float64{90, 90}, 50}, {[]float64{0, 0}, 100}} {
		if got := fair.Level(100, c.demands); got != c.want {
			t.Errorf("demands %v have level %v, want %v", c.demands, got, c.want)
		}
	}
}

type heldConn struct {
	transport.Conn
	held bool
}

func (c *heldConn) Hold(held bool) { c.held = held }

func TestAValveHoldsUntilTheDebtIsPaidAndThereIsRoom(t *testing.T) {
	w := simhost.New(1)
	valve, conn := fair.NewValve(w.Machine("m").Start(nil, nil).Loop), &heldConn{}
	valve.Add(conn)
	allowance := rate.NewLimiter(100, 10)
	var seen []bool
	for _, step := range []func(){
		func() { valve.Charge(allowance, 10) },
		func() { valve.Charge(allowance, 100) },
		func() { w.RunFor(900 * time.Millisecond) },
		func() { valve.SetFull(true); w.RunFor(time.Second) },
		func() { valve.SetFull(false) },
	} {
		step()
		seen = append(seen, conn.held)
	}
	if want := []bool{false, true, true, true, false}; !slices.Equal(seen, want) {
		t.Errorf("held %v, want %v", seen, want)
	}
}
