package server_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func TestAFoundingThatFailsCanBeRunAgain(t *testing.T) {
	t.Parallel()
	cfg, err := config.LoadBroker(unpackFixture(t, storesFixture).Broker(0))
	check(t, err)
	cfg.Data = t.TempDir()
	for _, try := range []struct{ fault, want error }{{syscall.ENOSPC, syscall.ENOSPC}, {}, {want: datadir.ErrForeign}, {want: datadir.ErrForeign}} {
		if err := server.FoundData(cfg, func() (bool, error) { return true, try.fault }); !errors.Is(err, try.want) {
			t.Fatalf("it gives %v, and not %v", err, try.want)
		}
	}
}
