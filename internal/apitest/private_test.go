package apitest

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

func TestNoBrokersDiskHasAPrivateEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		sent := tallylog.Event{
			Topic: tallytest.Topic, Key: []byte("secret-key"), Value: []byte("secret-value"),
			Headers: []tallylog.Header{{Name: "secret-name", Value: []byte("secret-header")}},
		}
		r.Wait(r.Producer.Send(t.Context(), []byte("visible-cursor"), sent))
		for m := range 2 {
			records, err := Collect(r.Cluster.Client(m).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
			must(t, err)
			if e := records[0]; e.Err != nil || string(slices.Concat(e.Key, e.Value, []byte(e.Headers[0].Name), e.Headers[0].Value)) != "secret-keysecret-valuesecret-namesecret-header" {
				t.Errorf("bank-%d read %+v", m, e)
			}
		}
		holders := 0
		for m := range 4 {
			must(t, r.Cluster.StopBroker(m))
			var disk []byte
			must(t, filepath.WalkDir(r.Folder(m), func(path string, d fs.DirEntry, err error) error {
				if err != nil || d.IsDir() || strings.Contains(d.Name(), "ballast") {
					return err
				}
				content, err := os.ReadFile(path)
				disk = append(disk, bytes.Trim(content, "\x00")...)
				return err
			}))
			if bytes.Contains(disk, []byte("secret-")) {
				t.Errorf("the disk of bank-%d shows the event", m)
			}
			if bytes.Contains(disk, []byte("visible-cursor")) {
				holders++
			}
		}
		if holders < 3 {
			t.Errorf("the search found the event's batch on only %d disks", holders)
		}
	})
}

func TestAReaderOpensWhatWasSentWhileItWasOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.Send("a")
		r.SetReaders("bank-0", "bank-2")
		r.Send("b")
		// Listed again, bank-1 is served every event, as its own broker could serve it at any time.
		r.SetReaders("*")
		r.Send("c")
		for m, want := range []string{"a b c", "a ? c", "? b c", "? ? c"} {
			r.WantRead(r.Cluster.Client(m), want)
		}
	})
}

func TestANewReadingKeyClosesLaterEventsAndAWorkerWaitsForIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.Send("a")
		keyFile := filepath.Join(r.Folder(0), "client.key")
		old, err := os.ReadFile(keyFile)
		must(t, err)
		folder, err := member.Open(r.Folder(0))
		must(t, err)
		_, err = folder.NewReadingKey(func(identity.Peer) bool { return false })
		must(t, err)
		renewed, err := os.ReadFile(keyFile)
		must(t, err)
		r.Change(tallylog.SetReadingKeys(tallylog.Card(folder.Card)))
		r.Send("b")
		r.WantRead(r.Cluster.Client(0), "a b")

		must(t, os.WriteFile(keyFile, old, 0o600))
		c := r.Cluster.Client(0)
		records, err := Collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		if !errors.Is(err, tallylog.ErrNoReadingKey) || !slices.Equal(Shown(records), []string{"a"}) {
			t.Errorf("the old key read %q, %v", Shown(records), err)
		}
		RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		r.AwaitGroup(c, func(l tallylog.GroupLane) bool { return strings.Contains(l.Trouble, "lacks the member's reading key") })
		ring, until := News()
		reader, err := c.OpenReader(t.Context(), tallytest.Topic, ring)
		must(t, err)
		stream, err := reader.Open(0, 0)
		must(t, err)
		until(Gives(stream, 0, "a"))
		until(func() bool {
			_, err := stream.Peek(1)
			return errors.Is(err, tallylog.ErrNoReadingKey)
		})
		must(t, os.WriteFile(keyFile, renewed, 0o600))
		until(Gives(stream, 1, "b"))
		r.AwaitCommitted(c, 2)
		if got := r.Rejections(c); got != nil {
			t.Errorf("rejected %v", got)
		}
	})
}

func TestAProofDisclosesOneEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.Send("pay 10", "pay 20")
		clusterFile, c := filepath.Join(r.Folder(2), member.ClusterFile), r.Cluster.Client(1)
		first, err := c.Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		second, err := c.Prove(t.Context(), tallytest.Topic, 0, 1)
		must(t, err)
		if f, err := tallylog.Verify(clusterFile, first); err != nil || string(f.Event.Value) != "pay 10" || f.Event.Member != "bank-3" {
			t.Fatalf("got %+v, %v", f.Event, err)
		}
		disclosed, _, err := dispute.Decode(first)
		must(t, err)
		other, _, err := dispute.Decode(second)
		must(t, err)
		other.EventKey = disclosed.EventKey
		if f, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(other)); err == nil {
			t.Errorf("one event's key showed %+v", f.Event)
		}
		other.EventKey = nil
		if f, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(other)); err != nil || f.Event.Err == nil || f.Event.Value != nil {
			t.Errorf("with no key: %+v, %v", f.Event, err)
		}
	})
}

func TestTheLargestPrivateEventIsSmallerByTheOverhead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		largest := strings.Repeat("x", tallylog.MaxEventSize-r.Writer.Overhead(tallytest.Topic))
		_, err := r.Producer.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: []byte(largest + "x")})
		if !errors.Is(err, tallylog.ErrLimit) || !errors.Is(err, tallylog.ErrRefused) {
			t.Errorf("one byte more: %v", err)
		}
		r.Send(largest)
		r.WantRead(r.Cluster.Client(0), largest)
	})
}

// Each member was banned for one of the events, so neither can open the whole lane.
func TestALaneGoesToWhicheverMemberCanOpenItsNextEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.SetReaders("bank-0", "bank-1", "bank-2")
		r.Change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) {
			g.Members, g.StallAge.Duration = []string{"bank-1", "bank-2"}, time.Second
		}))
		r.Send("a")
		for _, banned := range []string{"bank-2", "bank-1"} {
			r.Change(tallylog.Ban(banned, true))
			r.Send("without-" + banned)
			r.Change(tallylog.Ban(banned, false))
		}
		var mu sync.Mutex
		var handled []string
		for _, m := range []int{1, 2} {
			RunWorker(t, r.Cluster.Client(m), tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
				mu.Lock()
				defer mu.Unlock()
				handled = append(handled, Shown(b.Events)...)
				return nil
			})
		}
		c := r.Cluster.Client(0)
		r.AwaitCommitted(c, 3)
		mu.Lock()
		defer mu.Unlock()
		if got := strings.Join(handled, " "); got != "a without-bank-2 without-bank-1" || r.Rejections(c) != nil {
			t.Errorf("handled %q, and rejected %v", got, r.Rejections(c))
		}
	})
}

func TestARunningProducerHearsOfARemovalThatTheRemovedReadersBrokerKeepsQuiet(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.Send("a")
		before := r.Writer.Overhead(tallytest.Topic)
		must(t, r.Cluster.StopBroker(1))
		Carry(r.T, r.Cluster, tallylog.UpdateTopic(tallytest.Topic, func(t *tallylog.TopicConfig) { t.Readers = []string{"bank-0"} }))
		for r.Writer.Overhead(tallytest.Topic) == before {
			time.Sleep(10 * time.Millisecond)
		}
		r.Send("b")
		r.SetReaders("*")
		r.WantRead(r.Cluster.Client(1), "a ?")
	})
}

func TestBrokersAreNotToldWhatAHandlerSaysOfAPrivateEvent(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(error) error{
		"error": func(err error) error { return err },
		"panic": func(err error) error { panic(err) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r := NewPrivateRig(t)
			r.Send("secret")
			c := r.Cluster.Client(0)
			RunWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
				return fail(fmt.Errorf("cannot settle %s", b.Events[0].Value))
			})
			r.AwaitGroup(c, func(l tallylog.GroupLane) bool {
				if strings.Contains(l.Trouble, "secret") {
					t.Errorf("every broker has %q", l.Trouble)
				}
				return l.Trouble != ""
			})
		})
	}
}

func TestABacklogOfManyVersionsWaitsOnlyOnceForAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		for _, other := range []string{"bank-2", "bank-3", "bank-2"} {
			r.Send("a")
			r.SetReaders("bank-0", other)
		}
		r.WantRead(r.Cluster.Client(0), "a a a")
		time.Sleep(time.Second)
		must(t, errors.Join(r.Cluster.StopBroker(2), r.Cluster.StopBroker(3)))
		start := time.Now()
		if got := r.ReadThree(t.Context(), r.Cluster.Client(0)); got != "a a a" || time.Since(start) >= 3*time.Second { // one is for the outline
			t.Errorf("read %q in %v", got, time.Since(start))
		}
	})
}

// wantBacklogNotSkipped runs bank-1's worker on a lane whose one event is an honest "pay 10", which bank-0 can open.
// The worker may handle it, or leave it to another.
func wantBacklogNotSkipped(r *PrivateRig) {
	r.Helper()
	c := r.Cluster.Client(1)
	RunWorker(r.T, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
	r.AwaitGroup(c, func(l tallylog.GroupLane) bool { return l.Committed == 1 || l.Trouble != "" })
	rejected, err := Collect(c.Rejected(r.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
	must(r.T, err)
	r.WantRead(r.Cluster.Client(0), "pay 10")
	for _, e := range rejected {
		r.Errorf("an honest worker of %s passed over an honest payment for good: %s", e.Member, e.Reason)
	}
}

// dropBacklogReadingKeys leaves a holder only its own key, as tallylog cert request does.
func dropBacklogReadingKeys(r *PrivateRig, m int) {
	path := filepath.Join(r.Folder(m), "client.key")
	text, err := os.ReadFile(path)
	must(r.T, err)
	own, _ := pem.Decode(text)
	must(r.T, os.WriteFile(path, pem.EncodeToMemory(own), 0o600))
}

func TestNobodyIsHostileAndNoPrivatePaymentIsSkipped(t *testing.T) {
	t.Parallel()
	madeup.Run(t, "with no change", func(t *testing.T) {
		r := NewBacklogRig(t)
		r.Send("pay 10")
		wantBacklogNotSkipped(r)
	})
	// docs/operations.md: "Lift the ban once the member is clean." The member never left the group or the readers.
	madeup.Run(t, "after a ban is lifted", func(t *testing.T) {
		r := NewBacklogRig(t)
		r.Change(tallylog.Ban("bank-1", true))
		r.Send("pay 10")
		r.Change(tallylog.Ban("bank-1", false))
		wantBacklogNotSkipped(r)
	})
	// docs/private-topics.md: "If a client lacks its member's present key, its lanes wait."
	madeup.Run(t, "without the present key", func(t *testing.T) {
		r := NewBacklogRig(t)
		r.Send("pay 10")
		dropBacklogReadingKeys(r, 1)
		wantBacklogNotSkipped(r)
	})
	madeup.Run(t, "without the present key, once the topic is open to all", func(t *testing.T) {
		r := NewBacklogRig(t)
		r.Send("pay 10")
		r.SetReaders("*")
		dropBacklogReadingKeys(r, 1)
		wantBacklogNotSkipped(r)
	})
	// docs/setup.md replaces a member's keys when they are lost, and its new folder has only a new reading key.
	madeup.Run(t, "with only a new key", func(t *testing.T) {
		r := NewBacklogRig(t)
		r.Send("pay 10")
		dropBacklogReadingKeys(r, 1)
		must(t, os.Remove(filepath.Join(r.Folder(1), "reading.key")))
		folder, err := member.Open(r.Folder(1))
		must(t, err)
		_, err = folder.NewReadingKey(func(identity.Peer) bool { return false })
		must(t, err)
		r.Change(tallylog.SetReadingKeys(tallylog.Card(folder.Card)))
		wantBacklogNotSkipped(r)
	})
}
