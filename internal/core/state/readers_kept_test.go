package state_test

import (
	"crypto/ecdh"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// One broker has met the topic under this version before, and the other has just restarted.
func TestBrokersAgreeOnAStaleBatchInTheBlockThatChangesItsReadersAgain(t *testing.T) {
	l := newLog()
	l.Execute(nil, l.Change(makePrivate)...)
	wantStatuses(t, l.Send(l.OpenProducer(0, "").Next(event(0, "late"))), refused)
	bundles := l.Bundles([]*batch.Batch{l.OpenProducer(0, "").Next(event(0, "late"))})
	restarted, err := state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	reopen := l.Change(func(c *wire.Cluster) {
		c.Topics[0].Readers, c.Topics[0].Private = l.Keys.Cluster.Topic(1).Readers, false
	})
	block := l.Decide([]batch.Ref{bundles[0].Ref}, reopen...).Block
	one, other := l.Machine.Execute(block, bundles), restarted.Execute(block, bundles)
	if one.Cluster.Private(1) {
		t.Fatal("the readers did not change")
	}
	wantStatuses(t, one, refused)
	wantStatuses(t, other, refused)
}

func giveReadingKeys(c *wire.Cluster) {
	for i, m := range c.Members {
		key, _ := ecdh.X25519().NewPrivateKey(slices.Repeat([]byte{byte(i + 1)}, 32)) // only a wrong size fails
		m.ReadingKey = key.PublicKey().Bytes()
	}
}

func TestNoEventIsAppendedInTheClearToAPrivateTopic(t *testing.T) {
	marked := event(0, "x")
	marked.Key = []byte("\xf7\x9c\x00tlp\xc1\x01\x01\x00\x00\x00")
	open := lane.Fields{Lane: lane.ID{Topic: 2}, Value: []byte("for all")}
	for _, stores := range []bool{false, true} {
		t.Run(fmt.Sprint("stores ", stores), func(t *testing.T) {
			l := newLog(addTopic, func(c *wire.Cluster) { c.Topics[1].Readers = c.Topics[0].Readers }, giveReadingKeys, makePrivate)
			send := func(p *statetest.Producer, readership uint32, events ...lane.Fields) *state.Outcome {
				p.Acked, p.Readership = p.Sequence, readership
				bundles := l.Bundles([]*batch.Batch{p.Next(events...)})
				if stores {
					var err error
					if bundles[0], err = batch.ParseManifest(bundles[0].Manifest()); err != nil {
						t.Fatal(err)
					}
				}
				return l.Execute(bundles)
			}
			p := l.OpenProducer(0, "")
			wantStatuses(t, send(p, 0, event(0, "pay 10")), refused)
			wantStatuses(t, send(p, 1, event(0, "pay 10")), refused)
			wantStatuses(t, send(p, 1, open, marked, event(0, "pay 10")), refused)
			wantStatuses(t, send(p, 0, open), appended)
			wantOffsets(t, results(t, send(p, 1, marked, open, marked))[0], 0, 1, 1)
		})
	}
}
