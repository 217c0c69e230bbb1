package kafka_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

// teller is a transactional producer that does only what a test says. It writes to the results' topic, and keeps its epoch as Java 3 does.
type teller struct {
	*wire
	id        string
	producer  int64
	epoch     int16
	sequences map[int32]int32
}

func (r *rig) teller(id string) *teller {
	p := &teller{wire: r.dial(id), id: id, producer: -1, epoch: -1}
	wantCode(r, p.init(time.Minute), nil)
	return p
}

// at returns the same producer, on a new connection.
func (p *teller) at(r *rig) *teller {
	again := *p
	again.wire = r.dial(p.id)
	return &again
}

// retrying does what clients do with the codes that ask for that.
func (p *teller) retrying(request func() int16) (code int16) {
	eventually(p, "there is a final answer", func() bool {
		code = request()
		return code != kerr.ConcurrentTransactions.Code && code != kerr.CoordinatorLoadInProgress.Code
	})
	return code
}

func (p *teller) init(timeout time.Duration) int16 {
	return p.retrying(func() int16 {
		r := ask[*kmsg.InitProducerIDResponse](p.wire, &kmsg.InitProducerIDRequest{
			Version: 4, TransactionalID: &p.id, TransactionTimeoutMillis: int32(timeout.Milliseconds()), ProducerID: p.producer, ProducerEpoch: p.epoch,
		})
		if r.ErrorCode == 0 {
			p.producer, p.epoch, p.sequences = r.ProducerID, r.ProducerEpoch, map[int32]int32{}
		}
		return r.ErrorCode
	})
}

// write takes records as produceRequest does, and returns the first refusal.
func (p *teller) write(partition int32, values ...string) int16 {
	code := p.retrying(func() int16 {
		return ask[*kmsg.AddPartitionsToTxnResponse](p.wire, &kmsg.AddPartitionsToTxnRequest{
			Version: 3, TransactionalID: p.id, ProducerID: p.producer, ProducerEpoch: p.epoch,
			Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: resultsTopic, Partitions: []int32{partition}}},
		}).Topics[0].Partitions[0].ErrorCode
	})
	if code != 0 {
		return code
	}
	answer := p.append(p.batch(partition, values...))
	if answer.ErrorCode == 0 {
		wantOffset(p, answer, -int64(len(values)))
		p.sequences[partition] += int32(len(values))
	}
	return answer.ErrorCode
}

func (p *teller) batch(partition int32, values ...string) *kmsg.ProduceRequest {
	q := produceRequest(p.producer, partition, p.sequences[partition], values...)
	q.TransactionID, q.Topics[0].Topic = &p.id, resultsTopic
	const attributesAt, crcAt, epochAt, transactional = 21, 17, 51, 0x10
	batch := q.Topics[0].Partitions[0].Records
	binary.BigEndian.PutUint16(batch[attributesAt:], transactional)
	binary.BigEndian.PutUint16(batch[epochAt:], uint16(p.epoch))
	binary.BigEndian.PutUint32(batch[crcAt:], crc32.Checksum(batch[attributesAt:], crc32.MakeTable(crc32.Castagnoli)))
	return q
}

// stake gives a consumer's offsets in the first lanes.
func (p *teller) stake(c *classic, offsets ...int64) int16 {
	q := &kmsg.TxnOffsetCommitRequest{
		Version: 3, TransactionalID: p.id, ProducerID: p.producer, ProducerEpoch: p.epoch,
		Group: c.group, MemberID: c.id, Generation: c.generation, Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: topic}},
	}
	for number, offset := range offsets {
		q.Topics[0].Partitions = append(q.Topics[0].Partitions, kmsg.TxnOffsetCommitRequestTopicPartition{Partition: int32(number), Offset: offset})
	}
	added := p.retrying(func() int16 {
		return ask[*kmsg.AddOffsetsToTxnResponse](p.wire, &kmsg.AddOffsetsToTxnRequest{Version: 3, TransactionalID: p.id, ProducerID: p.producer, ProducerEpoch: p.epoch, Group: c.group}).ErrorCode
	})
	return cmp.Or(added, p.retrying(func() int16 { return ask[*kmsg.TxnOffsetCommitResponse](p.wire, q).Topics[0].Partitions[0].ErrorCode }))
}

func (p *teller) ending(commit bool) *kmsg.EndTxnRequest {
	return &kmsg.EndTxnRequest{Version: 3, TransactionalID: p.id, ProducerID: p.producer, ProducerEpoch: p.epoch, Commit: commit}
}

func (p *teller) end(commit bool) int16 {
	return p.retrying(func() int16 { return ask[*kmsg.EndTxnResponse](p.wire, p.ending(commit)).ErrorCode })
}

// mustAbort is the answer to the commit of a transaction that has failed.
var mustAbort = kerr.UnknownProducerID

func (r *rig) wantResults(want ...string) {
	r.Helper()
	var got []string
	for _, e := range r.storedIn(resultsTopic) {
		got = append(got, string(e.Value))
	}
	if !slices.Equal(got, want) {
		r.Errorf("the results are %.40q, want %q", got, want)
	}
}

// withThreeEvents has a consumer that has been sent them, and a producer.
func withThreeEvents(t *testing.T, config tallytest.Config, options ...func(*rig)) (*rig, *classic, *teller) {
	r := newRig(t, config, options...)
	r.fill(0, make([]tallylog.Event, 3)...)
	c := r.join("c", group)
	c.fetchTo(0, 3)
	return r, c, r.teller("t")
}

func (c *classic) fetchTo(from, to int64) {
	eventually(c, "it has the events", func() bool {
		records, _ := c.fetch(from, 1<<20, fetchWait)
		from += int64(len(records))
		return from >= to
	})
}

func TestATransactionAppendsItsRecordsWithItsOffsetsOrNeither(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, c, p := withThreeEvents(t, withResults(1, topic))
		stable := func() int16 {
			q := &kmsg.OffsetFetchRequest{Version: 7, Group: group, RequireStable: true, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{0}}}}
			return ask[*kmsg.OffsetFetchResponse](r.dial("c"), q).Topics[0].Partitions[0].ErrorCode
		}
		wantCode(t, cmp.Or(p.write(0, "aborted"), p.stake(c, 3)), nil)
		wantCode(t, stable(), kerr.UnstableOffsetCommit)
		wantCode(t, cmp.Or(p.end(false), stable(), p.write(0, "a", "b"), p.stake(c, 2)), nil)
		r.wantResults()
		r.wantCommitted(0)
		wantCode(t, cmp.Or(p.end(true), p.end(true), stable()), nil)
		wantCode(t, p.end(false), kerr.InvalidTxnState)
		r.wantResults("a", "b")
		r.wantCommitted(2)

		wantCode(t, c.commit(3), kerr.PolicyViolation)
		wantCode(t, cmp.Or(p.stake(c, 3), p.end(true)), nil)
		r.wantCommitted(3)
	})
}

func TestAnotherGatewayTellsARepeatedCommitFromALostTransaction(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic))
		p := r.teller("t")
		wantCode(t, cmp.Or(p.write(0, "a"), p.end(true)), nil)
		r.crash()
		p = p.at(r)
		wantCode(t, p.end(true), nil)
		wantCode(t, p.write(0, "refused"), mustAbort)
		wantCode(t, cmp.Or(p.end(false), p.init(time.Minute), p.write(0, "b"), p.end(true), p.write(0, "lost")), nil)
		wantCode(t, p.at(r.beside()).end(true), mustAbort)
		wantCode(t, p.end(true), mustAbort) // where it still is
		r.wantResults("a", "b")
	})
}

func TestASuccessorFencesAZombie(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic))
		zombie := r.teller("t")
		wantCode(t, zombie.write(0, "zombie"), nil)
		second := r.teller("t")
		wantCode(t, second.write(0, "second"), nil)
		wantCode(t, zombie.end(true), kerr.ProducerFenced)
		wantCode(t, zombie.init(time.Minute), kerr.ProducerFenced)
		third := r.beside().teller("t")
		wantCode(t, second.end(true), mustAbort)
		wantCode(t, cmp.Or(third.write(0, "third"), third.end(true)), nil)
		wantCode(t, second.init(time.Minute), kerr.ProducerFenced)
		r.wantResults("third")
	})
}

func TestALateRequestEndsNoOtherTransaction(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic))
		first := r.teller("t")
		wantCode(t, first.write(0, "a"), nil)
		p := first.at(r)
		wantCode(t, cmp.Or(p.end(true), p.write(0, "aborted")), nil)
		if first.send(first.ending(true)); !hasHungUp(first.wire) {
			t.Error("a connection that the producer has left is answered")
		}
		wantCode(t, ask[*kmsg.EndTxnResponse](r.dial("t"), p.ending(true)).ErrorCode, kerr.ConcurrentTransactions)
		wantCode(t, cmp.Or(p.end(false), p.write(0, "b")), nil)
		wantCode(t, ask[*kmsg.EndTxnResponse](r.dial("t"), p.ending(false)).ErrorCode, kerr.ConcurrentTransactions)
		wantCode(t, cmp.Or(p.write(0, "c"), p.end(true)), nil)
		r.wantResults("a", "b", "c")
	})
}

// librdkafka gives the sequences of batches that it has given up to those of its next transaction.
func TestALateBatchJoinsNoOtherTransaction(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic))
		p, left := r.teller("t"), r.dial("t")
		left.greet()
		wantCode(t, cmp.Or(p.write(0, "aborted"), p.end(false), p.write(0, "a")), nil)
		if left.send(p.batch(0, "late")); !hasHungUp(left) {
			t.Error("a connection from before the abort is answered")
		}
		wantCode(t, p.end(true), nil)
		r.wantResults("a")
	})
}

func hasHungUp(w *wire) bool {
	_, err := w.frame()
	return err != nil
}

func TestATransactionFailsOnceItsLaneHasMovedOrStartedAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, c, p := withThreeEvents(t, withResults(1, topic))
		wantCode(t, cmp.Or(p.write(0, "moved"), p.stake(c, 3)), nil)
		must(r.cluster.TakeLane(t.Context(), group, 0))(t)
		wantCode(t, p.end(true), mustAbort)

		// Its records may be of the first grant, though its offsets are of the second.
		c.lanes = nil
		c.awaitLanes()
		c.fetchTo(0, 3)
		wantCode(t, cmp.Or(p.end(false), p.write(0, "twice")), nil)
		c.lanes = nil
		c.awaitLanes()
		c.fetchTo(0, 3)
		wantCode(t, p.stake(c, 3), kerr.IllegalGeneration)
		wantCode(t, p.end(true), mustAbort)

		time.Sleep(time.Second)
		wantCode(t, cmp.Or(p.end(false), p.write(0, "a"), p.stake(c, 3), p.end(true)), nil)
		r.wantResults("a")
		r.wantCommitted(3)
	})
}

func TestWhatCannotBeSafeIsRefusedInTimeToAbortAndLogged(t *testing.T) {
	for reason, try := range map[string]func(*rig, *classic, *teller) int16{
		"no member id": func(_ *rig, _ *classic, p *teller) int16 { return p.stake(&classic{group: group, generation: -1}, 3) },
		"through this gateway": func(r *rig, _ *classic, p *teller) int16 {
			other := &classic{wire: r.beside().dial("other"), group: group}
			other.rejoin()
			return p.stake(other, 3)
		},
		"only one consumer": func(r *rig, c *classic, p *teller) int16 {
			r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "second", Topic: topic, Members: []string{"*"}}, nil))
			return cmp.Or(p.stake(c, 3), p.stake(r.join("other", "second"), 0))
		},
		"another open transaction": func(r *rig, c *classic, p *teller) int16 {
			other := r.teller("other")
			defer other.end(false)
			return cmp.Or(other.stake(c, 2), p.stake(c, 3))
		},
		"may be repeats":            func(_ *rig, c *classic, p *teller) int16 { return cmp.Or(p.stake(c, 0), p.end(true)) },
		"events that were not sent": func(_ *rig, c *classic, p *teller) int16 { return p.stake(c, 4) },
		"may have 65536 records":    func(_ *rig, _ *classic, p *teller) int16 { return p.write(0, make([]string, 1<<16)...) },
		"would break its order": func(r *rig, _ *classic, p *teller) int16 {
			r.propose(tallylog.SplitTopic(resultsTopic, 2))
			time.Sleep(2 * time.Second)
			return p.write(1, keyIn(0, 2))
		},
		"and other records": func(_ *rig, _ *classic, p *teller) int16 {
			defer func() { p.sequences[0] = 1 }()
			p.sequences[0] = 0
			wantCode(p, p.write(0, "refused"), nil) // a retry
			p.sequences[0] = 0
			return p.write(0, "other")
		},
		"transaction.timeout.ms": func(*rig, *classic, *teller) int16 { time.Sleep(time.Minute); return 1 },
	} {
		madeup.Run(t, reason, func(t *testing.T) {
			log := new(logged)
			r, c, p := withThreeEvents(t, withResults(1, topic), log.instead)
			if wantCode(t, p.write(0, "refused"), nil); try(r, c, p) == 0 {
				t.Fatal("it is accepted")
			}
			wantCode(t, p.end(true), mustAbort)
			wantCode(t, cmp.Or(p.end(false), p.write(0, "a"), p.end(true)), nil)
			r.wantResults("a")
			if r.wantCommitted(0); !log.has(reason) {
				t.Errorf("the log has %s", log.text.String())
			}
		})
	}
}

// Flink's default is an hour.
func TestATimeoutOfOverAMinuteIsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		wantCode(t, newRig(t, withResults(1, topic)).teller("t").init(time.Minute+time.Millisecond), kerr.InvalidTransactionTimeout)
	})
}

func TestAnIdleProducerFreesItsSessionAndGoesOnInItsEpoch(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic))
		p := r.teller("t")
		wantCode(t, cmp.Or(p.write(0, "a"), p.end(true)), nil)
		time.Sleep(2 * time.Minute)
		for _, listed := range must(r.client.Producers(t.Context(), "bank-0"))(t) {
			if listed.Open {
				t.Errorf("%+v is open", listed)
			}
		}
		wantCode(t, cmp.Or(p.write(0, "b"), p.end(true)), nil)
		r.wantResults("a", "b")
	})
}

func TestACommitWaitsOutAnOutage(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, c, p := withThreeEvents(t, withResults(1, topic))
		wantCode(t, cmp.Or(p.write(0, "a"), p.stake(c, 3)), nil)
		r.duringOutage(func() {
			for _, commit := range []bool{true, false} {
				wantCode(t, ask[*kmsg.EndTxnResponse](p.wire, p.ending(commit)).ErrorCode, kerr.ConcurrentTransactions)
			}
		})
		wantCode(t, p.end(true), nil)
		r.wantResults("a")
		r.wantCommitted(3)
	})
}

func TestATransactionKeepsAKeysOrderAcrossASplit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic))
		p, key := r.teller("t"), keyIn(1, 2)
		wantCode(t, p.write(0, key+"a"), nil)
		r.propose(tallylog.SplitTopic(resultsTopic, 2))
		time.Sleep(2 * time.Second)
		wantCode(t, cmp.Or(p.write(1, key+"c"), p.write(0, key+"b"), p.end(true)), nil)
		if r.wantResults("a", "b", "c"); r.storedIn(resultsTopic)[0].Lane != 1 {
			t.Error("they are not in their key's lane")
		}
	})
}

func TestNoTransactionCrossesARecovery(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, withResults(1, topic), quietly)
		backup, p := r.backUp(), r.teller("t")
		wantCode(t, cmp.Or(p.write(0, "given up"), p.end(true), p.write(0, "open")), nil)
		backup.Recover()
		for range 3 { // nothing can be said of its outcome
			wantCode(t, ask[*kmsg.EndTxnResponse](p.wire, p.ending(true)).ErrorCode, kerr.ConcurrentTransactions)
		}
		r.acceptRecovery()
		successor := r.teller("t")
		wantCode(t, successor.write(0, "a"), nil)
		wantCode(t, p.at(r).end(true), kerr.ProducerFenced)
		wantCode(t, successor.end(true), nil)
		r.wantResults("a")
	})
}

func TestAPrivateTopicThatTakesOnlyAGroupsResultsTakesItsTransactions(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		config := withResults(1, topic)
		config.Topics[1].OnlyFrom, config.Topics[1].Readers = group, []string{"bank-1"}
		r, c, p := withThreeEvents(t, config)
		wantCode(t, p.write(0, "no result"), nil)
		wantCode(t, p.end(true), mustAbort)
		wantCode(t, cmp.Or(p.end(false), p.write(0, "a"), p.stake(c, 3), p.end(true)), nil)
		r.wantResults("a")
	})
}

func TestTheProofOfATransactionsRecordNamesAllItsLanes(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, c, p := withThreeEvents(t, withResults(2, topic))
		r.fill(1, tallylog.Event{})
		eventually(t, "it has both lanes", func() bool { c.rejoin(); return len(c.lanes) == 2 })
		eventually(t, "it has the second's event", func() bool {
			q := &kmsg.FetchRequest{Version: 12, MaxBytes: 1 << 20, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{
				{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: 1, PartitionMaxBytes: 1 << 20}}},
			}}
			return len(ask[*kmsg.FetchResponse](c.wire, q).Topics[0].Partitions[0].RecordBatches) > 0
		})
		wantCode(t, cmp.Or(p.write(0, "a"), p.stake(c, 3, 1), p.end(true)), nil)
		e := must(r.client.Verify(must(r.client.Prove(t.Context(), resultsTopic, 0, 0))(t)))(t).Event
		var spans []string
		for _, in := range e.PossibleInputs {
			spans = append(spans, fmt.Sprint(in.Lane, in.From, in.To))
		}
		if e.Inputs != nil || !slices.Equal(spans, []string{"0 0 3", "1 0 1"}) {
			t.Errorf("it is a result of %+v, or perhaps of %q", e.Inputs, spans)
		}
	})
}

func TestOpenTransactionsHaveABoundedShareOfMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	log := new(logged)
	r, large := newRig(t, withResults(1, topic), log.instead), strings.Repeat("x", 1<<20)
	var open []*teller
	for code := int16(0); code == 0; code = open[len(open)-1].write(0, large, large, large) {
		if open = append(open, r.teller(fmt.Sprint(len(open)))); 3*len(open) > 256 {
			t.Fatal("all are kept")
		}
	}
	p := open[len(open)-1]
	wantCode(t, cmp.Or(open[0].end(false), p.end(false), p.write(0, large, large, large), p.end(true)), nil)
	if !log.has("memory for open transactions is full") || len(r.storedIn(resultsTopic)) != 3 {
		t.Errorf("the log has %s", log.text.String())
	}
}

func TestATransactionListsTheEventsThatNobodyCanOpenEvenAfterAnotherHasFailed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, c, p := withThreeEvents(t, withResults(1, topic))
		conn := blocking.Of(r.client)
		hostile := must(blocking.Await(t.Context(), conn, func(done func(*producer.Producer, error)) func() {
			return producer.Open(producer.Config{Client: conn.Core}, patience, done)
		}))(t)
		defer conn.Loop.Post(hostile.Abandon)
		garbled := lane.Fields{Key: []byte("\xf7\x9c\x00tlp\xc1\x01")}
		garbled.Place(conn.Cluster().TopicNamed(topic))
		_, _, err := hostile.Add(nil, []lane.Fields{garbled})
		must(0, err)(t)
		c.fetchTo(3, 4)

		wantCode(t, cmp.Or(p.write(0, "fenced"), p.stake(c, 4)), nil)
		r.beside().teller("t")
		wantCode(t, p.end(true), mustAbort)
		p = r.teller("other")
		wantCode(t, cmp.Or(p.write(0, "a"), p.stake(c, 4), p.end(true)), nil)
		if rejected := r.rejected(); len(rejected) != 1 || !rejected[3] {
			t.Errorf("%v are listed", rejected)
		}
	})
}
