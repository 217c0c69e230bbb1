package worker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// redialAfter changes the configuration while a worker's connections are broken, and wants it to stop.
func redialAfter(t *testing.T, edit func(*wire.Cluster), want error) {
	for tenths := range 8 {
		t.Run(fmt.Sprint(tenths), func(t *testing.T) {
			c := start(t, 4, 100*time.Millisecond)
			m := c.settle(1)[0]
			c.Partition(m.process.Machine)
			m.process.Machine.Reset(1)
			config := proto.CloneOf(c.Keys.Cluster.Config)
			edit(config)
			c.change(config)
			c.RunFor(time.Duration(tenths) * 100 * time.Millisecond)
			c.Heal()
			if c.RunFor(10 * time.Second); !errors.Is(m.err, want) {
				t.Errorf("it stopped with %v", m.err)
			}
		})
	}
}

// A worker hears of its group's deletion twice: its session ends, and its sources refuse it.
// Whichever comes first, as when its connections were broken, it must stop with ErrNotFound.
func TestAWorkerThatRedialsAfterItsGroupIsDeletedStopsWithErrNotFound(t *testing.T) {
	redialAfter(t, func(c *wire.Cluster) { c.Groups = nil }, client.ErrNotFound)
}

func TestAWorkerThatRedialsAfterItsMemberIsBarredStopsWithErrDenied(t *testing.T) {
	redialAfter(t, func(c *wire.Cluster) { c.Groups[0].Members = []uint32{3} }, client.ErrDenied)
}
