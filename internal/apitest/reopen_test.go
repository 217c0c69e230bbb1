package apitest

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// seenValues is what a reader or a worker has had so far.
type seenValues struct {
	mu     sync.Mutex
	values []string
}

func (s *seenValues) add(records ...tallylog.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range records {
		s.values = append(s.values, string(r.Value))
	}
}

func (s *seenValues) handle(_ context.Context, b tallylog.Batch) error {
	s.add(b.Events...)
	return nil
}

// want gives the cluster a minute.
func (s *seenValues) want(t *testing.T, who string, values ...string) {
	t.Helper()
	time.Sleep(time.Minute)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.values, values) {
		t.Fatalf("%s has had %q, want %q", who, s.values, values)
	}
}

func sendValue(t *testing.T, p *tallylog.Producer, value string) (wait func() error) {
	pending, err := p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)})
	must(t, err)
	return func() error { return errorOf(pending.Wait(t.Context())) }
}

func TestClientsThatLostNothingWaitForTheReopeningAndThenGoOn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "first")
		p, err := cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		var read, handled seenValues
		reader := plainReader(t, cluster, 2)
		go func() {
			for r, err := range reader.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic}) {
				if err != nil && t.Context().Err() == nil {
					t.Errorf("the reader ended: %v", err)
				}
				read.add(r)
			}
		}()
		leave, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, handled.handle)
		handled.want(t, "the worker", "first")

		backup := recoverytest.BackUp(t, cluster)
		backup.RecoverClosed()
		wait := sendValue(t, p, "second")
		read.want(t, "the reader", "first")
		handled.want(t, "the worker", "first")
		for name, err := range map[string]error{
			"a new producer": errorOf(cluster.Client(0).OpenProducer(t.Context(), "")),
			"a new reader":   firstError(plainReader(t, cluster, 3).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic})),
			"a ledger":       firstError(reader.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group})),
		} {
			if !errors.Is(err, tallylog.ErrAwaitsReopening) || !errors.Is(err, tallylog.ErrRefused) || !strings.Contains(err.Error(), "tallylog cluster reopen") {
				t.Errorf("%s got %v", name, err)
			}
		}

		backup.Reopen()
		must(t, wait())
		read.want(t, "the reader", "first", "second")
		handled.want(t, "the worker", "first", "second")
		leave()
		if err := result(); err != nil && !errors.Is(err, context.Canceled) {
			t.Errorf("the worker ended with %v", err)
		}
	})
}

// Neither the writer nor the worker has heard of the votes, so only the brokers can stop them.
func TestALostBanAndALostPauseHoldUntilTheyAreRepeated(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "first")
		banned := cluster.Client(3)
		p, err := banned.OpenProducer(t.Context(), "")
		must(t, err)
		backup, reconnect := recoverytest.BackUp(t, cluster), cluster.Disconnect(banned)
		votes := []tallylog.Change{tallylog.Ban("bank-3", true), tallylog.PauseGroup(tallytest.Group)}
		ApplyChanges(t, cluster, votes...)
		backup.RecoverClosed()
		reconnect()

		var handled seenValues
		sendValue(t, p, "banned")
		leave, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, handled.handle)
		handled.want(t, "a worker of the closed cluster")
		ApplyChanges(t, cluster, votes...)
		backup.Reopen()
		handled.want(t, "a worker of the paused group")
		backup.Send(tallytest.Topic, "second")
		ApplyChanges(t, cluster, tallylog.ResumeGroup(tallytest.Group))
		handled.want(t, "a worker of the resumed group", "first", "second")
		leave()
		_ = result()
	})
}

// plainReader is a member's client with no other role.
func plainReader(t *testing.T, cluster *tallytest.Cluster, id int) *tallylog.Client {
	folder, err := member.Open(filepath.Dir(cluster.Profile(id)))
	must(t, err)
	_, err = folder.Issue(identity.Peer{Name: "reader", Roles: identity.Reader}, member.DefaultValidity, folder.Identity("reader"))
	must(t, err)
	c, err := tallylog.Dial(t.Context(), folder.Path("reader.toml"), madeup.Dialer(t))
	must(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestAWorkerThatEmitsWaitsForTheReopeningAndAppendsEachResultOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := withNetted(t, 2)
		sendNumbers(t, cluster.Client(0), 0, 20)
		leave, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, echo)
		wantNumbers(t, allNetted(t, cluster.Client(0)), 20, 1)
		backup := recoverytest.BackUp(t, cluster)
		backup.RecoverClosed()
		time.Sleep(30 * time.Second)
		backup.Reopen()
		sendNumbers(t, cluster.Client(0), 20, 40)
		wantNumbers(t, allNetted(t, cluster.Client(0)), 40, 1)
		leave()
		must(t, result())
	})
}
