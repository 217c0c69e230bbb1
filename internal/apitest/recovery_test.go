package apitest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// One member hands out a file with a recovery that is later than any real one, and gives up nothing.
func TestARecoveryThatWasWrittenIntoAFileHidesNoRealOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		path := filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile)
		known, err := config.LoadCluster(path)
		must(t, err)
		known.ClusterFile.Recoveries, known.ClusterFile.Unlisted = []config.Recovery{{Height: 1 << 40, Term: 1 << 62, Steady: 1}}, 1<<61
		must(t, os.WriteFile(path, config.Encode(known.ClusterFile), 0o644))

		backup := recoverytest.BackUp(t, cluster)
		pay := func(value string) []byte {
			backup.Send(tallytest.Topic, value)
			c := cluster.Client(1)
			defer func() { _ = c.Close() }()
			proof, err := c.Prove(t.Context(), tallytest.Topic, 0, 0)
			must(t, err)
			return proof
		}
		lost := pay("lost")
		backup.Recover()
		kept := pay("kept")
		judge := func(who string, verify func([]byte) (tallylog.Finding, error)) {
			_, ofLost := verify(lost)
			if _, ofKept := verify(kept); ofLost == nil || ofKept != nil {
				t.Errorf("%s says %v of the lost payment, and %v of the real one", who, ofLost, ofKept)
			}
		}
		exported := ExportFile(t, cluster)
		judge("an export", func(proof []byte) (tallylog.Finding, error) { return tallylog.Verify(exported, proof) })
		first := cluster.Client(0)
		_, err = first.DescribeCluster(t.Context())
		must(t, err)
		judge("a client", first.Verify)
		must(t, first.Close())

		key := replaceMember(t, cluster, "bank-3")
		c := cluster.Client(0)
		_, err = c.DescribeCluster(t.Context())
		must(t, err)
		must(t, c.Close())
		wantStartFrom(t, cluster.Profile(0), key)
		copied, err := config.LoadCluster(path + ".newest")
		must(t, err)
		if copied.Cluster.Era().Parent == nil {
			t.Error("the kept copy lacks the real recovery")
		}
		kept, err = cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0) // under the keys now in force
		must(t, err)
		judge("the kept copy", func(proof []byte) (tallylog.Finding, error) { return tallylog.Verify(path, proof) })
	})
}

func firstOf(ctx context.Context, c *tallylog.Client, span tallylog.Span) (string, error) {
	for record, err := range c.Read(ctx, span) {
		return string(record.Value), err
	}
	return "", nil
}

// Each call has a client of its own, which was cut off while topics a and b swapped their ids.
func TestAClientThatMissedARecoveryTakesNoTopicForAnother(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		calls := map[string]struct {
			want string
			call func(*tallylog.Client) (string, error)
		}{
			"Read": {"for-a", func(c *tallylog.Client) (string, error) { return firstOf(ctx, c, tallylog.Span{Topic: "a"}) }},
			"Read until the end": {"for-a", func(c *tallylog.Client) (string, error) {
				return firstOf(ctx, c, tallylog.Span{Topic: "a", UntilEnd: true})
			}},
			"DescribeTopic": {"[{0 0 1}]", func(c *tallylog.Client) (string, error) {
				lanes, err := c.DescribeTopic(ctx, "a")
				return fmt.Sprint(lanes), err
			}},
			"OffsetsAt": {"[1]", func(c *tallylog.Client) (string, error) {
				offsets, err := c.OffsetsAt(ctx, "a", time.Now().Add(time.Second))
				return fmt.Sprint(offsets), err
			}},
			"OpenReader": {"for-a", func(c *tallylog.Client) (string, error) {
				reader, err := c.OpenReader(ctx, "a", func() {})
				if err != nil {
					return "", err
				}
				defer reader.Close()
				stream, err := reader.Open(0, 0)
				for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					var records []tallylog.Record
					if records, err = stream.Peek(0); len(records) > 0 {
						return string(records[0].Value), err
					}
				}
				return "", err
			}},
		}
		cluster := madeup.Cluster(t, tallytest.Config{})
		backup := recoverytest.BackUp(t, cluster)
		backup.CreateTopic("a", 1)
		backup.CreateTopic("b", 2)
		var checks []func()
		for name, c := range calls {
			client := cluster.Client(0)
			_, err := client.DescribeTopic(ctx, "a")
			must(t, err)
			reconnect := cluster.Disconnect(client)
			checks = append(checks, func() {
				reconnect()
				if got, err := c.call(client); got != c.want || err != nil {
					t.Errorf("%s gives %q and %v, want %q", name, got, err, c.want)
				}
			})
		}
		// This one is cut off once it has the topic's id, and before it has any event.
		opener := cluster.Client(0)
		reader, err := opener.OpenReader(ctx, "a", func() {})
		must(t, err)
		defer reader.Close()
		reconnect := cluster.Disconnect(opener)
		checks = append(checks, func() {
			reconnect()
			stream, err := reader.Open(0, 0)
			var records []tallylog.Record
			for ; err == nil && len(records) == 0 && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				records, err = stream.Peek(0)
			}
			if len(records) > 0 || !errors.Is(err, tallylog.ErrHistoryLost) {
				t.Errorf("a reader of the lost topic gets %d records and %v", len(records), err)
			}
		})

		backup.Recover()
		backup.CreateTopic("b", 2)
		backup.CreateTopic("a", 1)
		backup.Send("a", "for-a")
		backup.Send("b", "for-b", "for-b")
		var checking sync.WaitGroup
		for _, check := range checks {
			checking.Go(check)
		}
		checking.Wait()
	})
}

// The client's file has a change of version 5 that the recovery's admins never heard of, and the real ones come below or above that.
func TestAnExportLeadsPastAGivenUpChangeAndHasTheRealOnes(t *testing.T) {
	t.Parallel()
	for name, topics := range map[string][]string{"below": nil, "above": {"p", "q", "r", "s"}} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
			backup := recoverytest.BackUp(t, cluster)
			for _, topic := range []string{"u", "v", "w"} {
				backup.CreateTopic(topic, 1)
			}
			moveAndForget(t, cluster, "127.0.0.1:1")
			lost, err := os.ReadFile(ExportFile(t, cluster))
			must(t, err)
			backup.Recover()
			must(t, os.WriteFile(filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile), lost, 0o644))
			exported := func() config.Known {
				known, err := config.LoadCluster(ExportFile(t, cluster))
				must(t, err)
				return known
			}
			if known := exported(); known.Cluster.Member(3).Address == "127.0.0.1:1" {
				t.Errorf("the export still leads to the address of version %d", known.Cluster.Version())
			}

			for _, topic := range topics {
				backup.CreateTopic(topic, 1)
			}
			key := replaceMember(t, cluster, "bank-3")
			if known := exported(); !bytes.Equal(known.Cluster.Member(3).BrokerKey, key) {
				t.Errorf("the export has %d changes up to version %d, and lacks the new key", len(known.Chain.Changes()), known.Cluster.Version())
			}
			wantStartFrom(t, cluster.Profile(0), key)
		})
	}
}

func TestFlushFailsOnceARecoveryHasGivenUpAnAcknowledgedSend(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		cluster := madeup.Cluster(t, tallytest.Config{})
		backup := recoverytest.BackUp(t, cluster)
		p, err := cluster.Client(0).OpenProducer(ctx, "outbox")
		must(t, err)
		_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
		must(t, err)
		must(t, p.Flush(ctx))
		backup.Recover()
		for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			err = p.Flush(ctx)
		}
		if !errors.Is(err, tallylog.ErrHistoryLost) {
			t.Errorf("the event is not in the log, and Flush got %v", err)
		}
	})
}

// One request lasts 40 s at most, and the admins of a real recovery take longer.
func TestCloseHearsOfARecoveryThatComesAfterItsFirstRequestHasExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a request to expire")
	}
	madeup.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		cluster := madeup.Cluster(t, tallytest.Config{})
		backup := recoverytest.BackUp(t, cluster)
		p, err := cluster.Client(0).OpenProducer(ctx, "outbox")
		must(t, err)
		_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
		must(t, err)
		must(t, p.Flush(ctx))
		must(t, errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)))
		closed := make(chan error, 1)
		go func() { closed <- p.Close(ctx) }()
		time.Sleep(42 * time.Second)
		backup.Recover()
		if err := <-closed; !errors.Is(err, tallylog.ErrHistoryLost) {
			t.Errorf("the event is not in the log, and Close got %v", err)
		}
	})
}
