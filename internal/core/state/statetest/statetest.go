// Package statetest runs the real state machine without a cluster, to make outcomes for
// tests. Its functions panic where the real ones return errors.
package statetest

import (
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Log decides and executes one block at each step. It opens a stream and a producer
// when it first needs them, in blocks of their own.
type Log struct {
	*controltest.Chain
	Machine *state.Machine
	// Executed, if set, sees every block, those that the Log adds by itself too.
	Executed func(*control.Decided, *state.Outcome)

	relay    *identity.Credential
	stream   wire.StreamID
	producer *Producer
}

// New returns a log with no blocks.
func New(keys *identitytest.Keys) *Log {
	return &Log{Chain: controltest.New(keys), Machine: state.New(keys.Cluster), relay: keys.Credential(0, identity.Relay)}
}

// Execute runs a block that orders the bundles, which are sorted, and the requests.
func (l *Log) Execute(bundles []*batch.Bundle, requests ...*identity.Request) *state.Outcome {
	refs := make([]batch.Ref, len(bundles))
	for i, bundle := range bundles {
		refs[i] = bundle.Ref
	}
	decided := l.Decide(refs, requests...)
	outcome := l.Machine.Execute(decided.Block, bundles)
	if l.Executed != nil {
		l.Executed(decided, outcome)
	}
	return outcome
}

// Do runs a block with one request, and returns its result.
func (l *Log) Do(author *identity.Credential, body *wire.Request) *wire.Result {
	return Result(l.Execute(nil, l.Sign(author, body)), 0)
}

// Result decodes the answer to one of a block's requests.
func Result(outcome *state.Outcome, index int) *wire.Result {
	result := new(wire.Result)
	if err := wire.Decode(outcome.Answers[index].Leaf, result); err != nil {
		panic(err)
	}
	if result.Refusal != nil {
		result.Refusal.Reason = outcome.Answers[index].Reason
	}
	return result
}

// Bundles packs each list of batches into the next bundle of the log's stream.
func (l *Log) Bundles(lists ...[]*batch.Batch) []*batch.Bundle {
	if _, open := l.State.Streams().Get(l.stream); !open {
		l.stream = wire.StreamID(Result(l.Execute(nil, l.OpenStream(l.relay, "relay:7400")), 0).GetStream().GetId())
	}
	stream, _ := l.State.Streams().Get(l.stream)
	bundles := make([]*batch.Bundle, len(lists))
	for i, batches := range lists {
		bundles[i] = batchtest.Bundle(l.Keys.Cluster, l.relay, l.stream, stream.Next+uint64(i), batches...)
	}
	return bundles
}

// Send runs a block with one bundle of these batches.
func (l *Log) Send(batches ...*batch.Batch) *state.Outcome { return l.Execute(l.Bundles(batches)) }

// Append runs a block in which a producer of member 0 appends these events.
func (l *Log) Append(events ...lane.Fields) *state.Outcome {
	if l.producer == nil {
		l.producer = l.OpenProducer(0, "")
	}
	return l.Send(l.producer.Next(events...))
}

// Signed returns an outcome as one broker's executor would hand it on.
func (l *Log) Signed(broker wire.Seat, outcome *state.Outcome) *state.Executed {
	return &state.Executed{Outcome: outcome, Signed: l.Keys.Notary(broker).Sign(identity.DomainRoot, outcome.Root)}
}

// Event returns an event for a lane of the first topic.
func Event(number uint32, value string) lane.Fields {
	return lane.Fields{Lane: lane.ID{Topic: identitytest.TopicID, Number: number}, Value: []byte(value)}
}

// Producer signs the batches of one session. Terms are those of its next batch.
type Producer struct {
	batch.Terms
	Credential *identity.Credential
	cluster    *identity.Cluster
}

// OpenProducer runs a block that opens a session under a new certificate.
func (l *Log) OpenProducer(member wire.MemberID, name string) *Producer {
	return l.OpenProducerAs(l.Keys.Credential(member, identity.Producer), name)
}

// OpenProducerAs runs a block that opens a session.
func (l *Log) OpenProducerAs(author *identity.Credential, name string) *Producer {
	result := l.Do(author, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{Name: name}}})
	if refusal := result.GetRefusal(); refusal != nil {
		panic(refusal.GetReason())
	}
	opened := result.GetProducer()
	return &Producer{batch.Terms{Session: wire.SessionID(opened.GetSession()), Cursor: opened.GetCursor()}, author, l.Keys.Cluster}
}

// Next signs the session's next batch.
func (p *Producer) Next(events ...lane.Fields) *batch.Batch {
	b := batchtest.Batch(p.cluster, p.Credential, p.Terms, events...)
	p.Sequence++
	return b
}
