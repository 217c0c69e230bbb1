package tallylog_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/tallytest"
)

// This is for the race detector, or a panic, to fail.
func TestCloseIsSafeWhileConnectionsOpen(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	var closing sync.WaitGroup
	for range 4 {
		closing.Go(func() {
			for pause := range 20 {
				client := cluster.Client(0)
				time.Sleep(time.Duration(pause) * time.Millisecond / 2)
				if err := client.Close(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	closing.Wait()
}
