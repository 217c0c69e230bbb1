package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/coordinator"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/kafka/txn"
)

const (
	// maxTransactionMemory bounds the records of all open transactions. One user may have four fifths.
	maxTransactionMemory = 256 << 20
	maxTransactionalID   = 1024
	// maxTransactionWait ends before clients give up on a request.
	maxTransactionWait = 5 * time.Second
)

var (
	errNoMember  = errors.New("its offsets come with no member id, so a zombie's could not be told: send them with the consumer's group metadata")
	errRebuilder = errors.New("this client may be KafkaJS, whose retries cannot be told from new records, so it cannot have transactions")
)

// dialect is how the answers of one kind of request say what package txn has decided. Clients survive only certain codes in each.
type dialect struct {
	// abort has a client abort, and then take a new epoch if it needs one. From the version abortable, there is a code for just that.
	abort, askAgain   *kerr.Error
	abortable, fenced int16 // the latter is the first version with PRODUCER_FENCED
	renews            int16 // the first version of txn.Request.Renews
}

const never = 1 << 14

var dialects = map[kmsg.Key]dialect{
	kmsg.InitProducerID:     {kerr.UnknownProducerID, kerr.ConcurrentTransactions, never, 4, never},
	kmsg.AddPartitionsToTxn: {kerr.UnknownProducerID, kerr.ConcurrentTransactions, never, 2, never},
	kmsg.AddOffsetsToTxn:    {kerr.UnknownProducerID, kerr.ConcurrentTransactions, 4, 2, never},
	kmsg.EndTxn:             {kerr.UnknownProducerID, kerr.ConcurrentTransactions, 4, 2, 5},
	kmsg.TxnOffsetCommit:    {kerr.IllegalGeneration, kerr.CoordinatorLoadInProgress, 4, never, 5},
	// Java would take UNKNOWN_PRODUCER_ID for retention, and retry.
	kmsg.Produce: {kerr.InvalidProducerIDMapping, kerr.NotEnoughReplicas, 11, never, 12},
}

// txnCall has the handlers of transactions' requests.
type txnCall struct{ call }

func offerTxn[Q kmsg.Request, R kmsg.Response](newest int16, handle func(txnCall, context.Context, Q, R) error) api {
	return offer(newest, func(c call, ctx context.Context, q Q, r R) error { return handle(txnCall{c}, ctx, q, r) }) //nolint:revive // it has the form of a method
}

// transacting is one request of a transactional id.
type transacting struct {
	call
	dialect
	id      string
	version int16
	request txn.Request
}

func (c txnCall) about(q kmsg.Request, id string, producer int64, epoch int16) *transacting {
	d := dialects[kmsg.Key(q.Key())]
	return &transacting{c.call, d, id, q.GetVersion(), txn.Request{Term: txn.TermOf(producer, epoch), Connection: c.number, Newest: c.accepted.Load(), Renews: q.GetVersion() >= d.renews}}
}

func newCoordinator(g *Gateway, user string) *coordinator.Coordinator {
	room := func(bytes int) (func(), bool) {
		held := g.transactionMemory.ask(int64(bytes), g)
		if !held.isGranted() {
			held.repay()
			return nil, false
		}
		return held.repay, true
	}
	expired := func(id string, why error) { g.warn("gave up a transaction", "transactional_id", id, "error", why) }
	return coordinator.New(coordinator.Config{Clients: g.Clients, User: user, Accepted: g.catalog.accepted, Room: room, Expired: expired})
}

// ask returns the state's answer, if that is of the accepted history.
func (t *transacting) ask(ctx context.Context, request func(state *txn.Producer, now time.Time) error) error {
	if t.id == "" || len(t.id) > maxTransactionalID {
		return fmt.Errorf("a transactional id has 1 to %d bytes: %w", maxTransactionalID, kerr.InvalidRequest)
	}
	ctx, cancel := context.WithTimeout(ctx, maxTransactionWait)
	defer cancel()
	if err := t.catalog.follow(ctx); err != nil {
		return err
	}
	err := t.transactions.Ask(ctx, t.id, request)
	return cmp.Or(t.catalog.accepted(), err)
}

// coded gives an answer its code. While the outcome of a transaction may be unknown, any trouble has the client ask again.
func (t *transacting) coded(err error, mayHaveCommitted bool) error {
	if err == nil {
		return nil
	}
	code, exact := errors.AsType[*kerr.Error](err)
	switch {
	case errors.Is(err, txn.ErrAbort), errors.Is(err, txn.ErrOutside):
		if code = t.abort; t.version >= t.abortable {
			code = kerr.TransactionAbortable
		}
	case errors.Is(err, txn.ErrFenced):
		if code = kerr.InvalidProducerEpoch; t.version >= t.fenced {
			code = kerr.ProducerFenced
		}
	case errors.Is(err, txn.ErrCommitted):
		code = kerr.InvalidTxnState
	case errors.Is(err, txn.ErrSequence):
		code = kerr.OutOfOrderSequenceNumber
	case errors.Is(err, txn.ErrLeftBehind):
		t.close()
		code = t.askAgain
	case exact:
	case !mayHaveCommitted && (errors.Is(err, tallylog.ErrDenied) || errors.Is(err, errUnaccepted)):
		code = kerr.TransactionalIDAuthorizationFailed
	default:
		code = t.askAgain
	}
	return coded{fmt.Errorf("transactional id %.80q: %w", t.id, err), code}
}

func (c txnCall) initTransactions(ctx context.Context, q *kmsg.InitProducerIDRequest, r *kmsg.InitProducerIDResponse) error {
	timeout := millis(q.TransactionTimeoutMillis)
	if timeout <= 0 || timeout > txn.MaxTimeout {
		return fmt.Errorf("transaction.timeout.ms may be at most %d, since an open transaction is only in the gateway's memory. "+
			"For that reason Flink's exactly-once sink would lose records, whatever its timeout: %w", txn.MaxTimeout.Milliseconds(), kerr.InvalidTransactionTimeout)
	}
	t := c.about(q, *q.TransactionalID, q.ProducerID, q.ProducerEpoch)
	var term txn.Term
	err := t.ask(ctx, func(state *txn.Producer, _ time.Time) (err error) {
		term, err = state.Init(&t.request, timeout, rand.Uint64())
		return err
	})
	r.ProducerID, r.ProducerEpoch = term.Numbers()
	return t.coded(err, false)
}

func (t *transacting) add(ctx context.Context, partitions []txn.Partition) error {
	return t.coded(t.ask(ctx, func(state *txn.Producer, now time.Time) error { return state.Add(now, &t.request, partitions) }), false)
}

// addPartitionsToTxn leaves the refusal of a partition to its first batch, whose answer has room for the reason.
func (c txnCall) addPartitionsToTxn(ctx context.Context, q *kmsg.AddPartitionsToTxnRequest, r *kmsg.AddPartitionsToTxnResponse) error {
	partitions := []txn.Partition{}
	for _, asked := range q.Topics {
		answers := kmsg.AddPartitionsToTxnResponseTopic{Topic: asked.Topic}
		for _, number := range asked.Partitions {
			if t, err := c.catalog.lane(ctx, asked.Topic, number); err == nil {
				partitions = append(partitions, txn.Partition{Topic: t.name, Number: number})
			}
			answers.Partitions = append(answers.Partitions, kmsg.AddPartitionsToTxnResponseTopicPartition{Partition: number})
		}
		r.Topics = append(r.Topics, answers)
	}
	return c.about(q, q.TransactionalID, q.ProducerID, q.ProducerEpoch).add(ctx, partitions)
}

func (c txnCall) addOffsetsToTxn(ctx context.Context, q *kmsg.AddOffsetsToTxnRequest, _ *kmsg.AddOffsetsToTxnResponse) error {
	err := c.about(q, q.TransactionalID, q.ProducerID, q.ProducerEpoch).add(ctx, nil)
	if errors.Is(err, txn.ErrElsewhere) && c.Has(quirks.KeepsDeadEpoch) {
		return nil // the offsets themselves are refused, and then its abort
	}
	return err
}

func (c txnCall) txnOffsetCommit(ctx context.Context, q *kmsg.TxnOffsetCommitRequest, r *kmsg.TxnOffsetCommitResponse) error {
	member, refusal := c.consumers.Named(q.Group, q.MemberID)
	if q.MemberID == "" {
		refusal = errNoMember
	}
	var offsets []groups.Offset
	named := false
	for _, asked := range q.Topics {
		answers := kmsg.TxnOffsetCommitResponseTopic{Topic: asked.Topic}
		for _, p := range asked.Partitions {
			if answers.Partitions, named = append(answers.Partitions, kmsg.TxnOffsetCommitResponseTopicPartition{Partition: p.Partition}), true; refusal != nil {
				continue
			}
			strand, ok := consumer.Strand(member.Topics, asked.Topic, p.Partition)
			if offsets = append(offsets, groups.Offset{Lane: strand, Offset: uint64(p.Offset)}); !ok || p.Offset < 0 {
				refusal = fmt.Errorf("its group has no offset %d of partition %d in topic %.64q", p.Offset, p.Partition, asked.Topic)
			}
		}
		r.Topics = append(r.Topics, answers)
	}
	if !named { // its answer has no room for an error
		return nil
	}
	stake := func(began time.Time, earlier txn.Offsets) (txn.Offsets, error) {
		if refusal != nil {
			return nil, refusal
		}
		before, _ := earlier.(*consumer.Stake)
		return member.Stake(before, began, q.Generation, offsets)
	}
	t := c.about(q, q.TransactionalID, q.ProducerID, q.ProducerEpoch)
	return t.coded(t.ask(ctx, func(state *txn.Producer, now time.Time) error { return state.Stake(now, &t.request, stake) }), false)
}

// stableOffsets is call.committed, less the offsets that a transaction may yet move. A consumer that started there would repeat its results.
func (c txnCall) stableOffsets(ctx context.Context, q *kmsg.OffsetFetchRequest, asked kmsg.OffsetFetchRequestGroup) ([]kmsg.OffsetFetchResponseGroupTopic, error) {
	unstable := map[partition]bool{} // before they are read
	for _, t := range asked.Topics {
		for _, number := range t.Partitions {
			if c.consumers.Unstable(asked.Group, t.Topic, number) {
				unstable[partition{t.Topic, number}] = true
			}
		}
	}
	requires := q.RequireStable || c.member != nil // not every consumer asks
	topics, err := c.committed(ctx, asked)
	for _, t := range topics {
		for i := range t.Partitions {
			if a := &t.Partitions[i]; requires && (unstable[partition{t.Topic, a.Partition}] || c.consumers.Unstable(asked.Group, t.Topic, a.Partition)) {
				a.Offset, a.ErrorCode = -1, kerr.UnstableOffsetCommit.Code
			}
		}
	}
	return topics, err
}

func (c txnCall) endTxn(ctx context.Context, q *kmsg.EndTxnRequest, r *kmsg.EndTxnResponse) error {
	t := c.about(q, q.TransactionalID, q.ProducerID, q.ProducerEpoch)
	var term txn.Term
	err := t.ask(ctx, func(state *txn.Producer, now time.Time) (err error) {
		if term, err = state.End(now, &t.request, q.Commit); err == nil && !q.Commit && !t.request.Renews && c.Has(quirks.KeepsDeadEpoch) {
			r.ErrorCode = kerr.UnknownProducerID.Code // the abort then succeeds, once it has a new epoch
		}
		return err
	})
	r.ProducerID, r.ProducerEpoch = term.Numbers()
	return t.coded(err, true)
}

// produceInTransaction answers at once, since the records are only kept. Their offsets are not known yet, so all are below zero.
func (c txnCall) produceInTransaction(q *kmsg.ProduceRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(c.link, min(produceWait(q), c.Timeout))
	defer cancel()
	response, decoder := q.ResponseKind().(*kmsg.ProduceResponse), records.Decoder{Budget: maxDecoded, Transactional: true}
	topics, _ := c.runsOf(ctx, q)
	for i, asked := range q.Topics {
		answers := make([]kmsg.ProduceResponseTopicPartition, len(asked.Partitions))
		response.Topics = append(response.Topics, kmsg.ProduceResponseTopic{Topic: asked.Topic, Partitions: answers})
		for j, run := range topics[i] {
			a := &answers[j]
			a.Default()
			err := run.Err
			if err == nil {
				err = c.about(q, *q.TransactionID, run.ProducerID, run.ProducerEpoch).produce(ctx, q, &decoder, run, asked.Partitions[j].Records)
			}
			if a.Partition, a.BaseOffset, a.LogStartOffset, run.Events = run.Partition, -int64(len(run.Events)), 0, nil; err != nil {
				a.BaseOffset, a.ErrorCode, a.ErrorMessage = -1, c.code(ofAppends, err), new(err.Error())
			}
		}
	}
	return response
}

func (t *transacting) produce(ctx context.Context, q *kmsg.ProduceRequest, decoder *records.Decoder, run *appender.Run, raw []byte) error {
	if err := t.producing.Acquire(ctx, 1); err != nil {
		return err
	}
	err := t.decodeRun(q, decoder, run, raw)
	t.producing.Release(1)
	t.metrics.received.Add(float64(len(run.Events)))
	b := &txn.Batch{Partition: txn.Partition{Topic: run.Topic, Number: run.Partition}, Sequence: run.Sequence, Events: run.Events, Err: err}
	if t.Has(quirks.RebuildsBatches) {
		b.Err = errRebuilder
	} else if err == nil {
		b.Err = t.transactions.Prepare(ctx, b)
	}
	err = t.ask(ctx, func(state *txn.Producer, now time.Time) error { return state.Produce(now, &t.request, b) })
	if b.Err != nil && errors.Is(err, b.Err) { // the program's own mistakes keep their usual codes
		if code := ofAppends.of(b.Err); code == kerr.InvalidRecord || code == kerr.TopicAuthorizationFailed {
			return coded{err, code}
		}
	}
	return t.coded(err, false)
}
