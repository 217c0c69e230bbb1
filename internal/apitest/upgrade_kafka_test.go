package apitest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka/coordinator"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/txn"
	"github.com/tallyway/tallylog/internal/lab/madeup"
)

func TestKafkaTransactionsAreRefusedUntilTheSeventhRules(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := DialAll(t, RunFounded(t, identity.SixthRules))
		clients, err := pool.Dial(func() (*tallylog.Client, error) { return c, nil })
		must(t, err)
		ids := coordinator.New(coordinator.Config{Clients: clients, Accepted: func() error { return nil }})
		defer ids.Close()
		start := func() error {
			request := new(txn.Request)
			return ids.Ask(t.Context(), "t", func(state *txn.Producer, _ time.Time) error {
				_, err := state.Init(request, time.Minute, 1)
				return err
			})
		}
		if err := start(); !errors.Is(err, tallylog.ErrDenied) || !strings.Contains(err.Error(), "cluster upgrade") {
			t.Errorf("before the vote, the answer is %v", err)
		}
		Upgrade(t, c)
		must(t, start())
	})
}
