package tallylog_test

import (
	"context"
	"log/slog"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// Member 2 lies, and has the key that member 3 replaced. It shows a new client an event that the cluster never had.
func TestAClientThatNeverSawAChangeOfKeysTakesNoEventFromTheOldOnes(t *testing.T) {
	known.Bug(t)
	port, ports, err := devnet.ClaimPorts()
	must(t, err)
	defer func() { must(t, ports.Close()) }()
	genuine, stolen := devnet.Dir(t.TempDir()), devnet.Dir(filepath.Join(t.TempDir(), "copy"))
	must(t, genuine.Lay(devnet.Spec{Terms: devnet.DefaultTerms(1), Brokers: devnet.Loopback(port, 4)}))
	must(t, exec.CommandContext(t.Context(), "cp", "-a", string(genuine), string(stolen)).Run())
	run := func(dir devnet.Dir, members ...int) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, m := range members {
			settings, err := config.LoadBroker(dir.Broker(m))
			must(t, err)
			must(t, server.CreateData(settings))
			running.Go(func() { _ = server.RunBroker(ctx, settings, slog.New(slog.DiscardHandler)) })
		}
		return func() {
			cancel()
			running.Wait()
		}
	}

	stop := run(genuine, 0, 1, 2, 3)
	fresh, err := member.Create(t.TempDir(), config.Card{Name: "bank-3", Address: "127.0.0.1:1"}, "")
	must(t, err)
	var card tallylog.Card
	must(t, config.Read(fresh.Path(member.CardFile), &card))
	_, err = dialAll(t, genuine).Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	must(t, err)
	stop()

	// A thief would simply sign the event with its two keys. Honest brokers need a third to get that far.
	defer run(stolen, 2, 3)()
	stop = run(stolen, 1)
	appendPayments(t, dialAll(t, stolen), 1, 0, 1)
	stop()

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for record, err := range dialAll(t, stolen).Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
		if err == nil {
			t.Fatalf("it took the event %q", record.Value)
		}
	}
}
