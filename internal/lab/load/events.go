package load

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/payment"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	poolSlack       = 4 << 20
	signatureHeader = "signature"
	// hotKey is outside the range of the drawn keys' numbers.
	hotKey = 1 << 63
)

// payloads is what every producer's random values are cut from, so that making one costs nothing.
type payloads struct {
	pool []byte
	// key stands for the customers' keys that sign single events.
	key    ed25519.PrivateKey
	public *ed25519.ExpandedPublicKey
}

func newPayloads(s *scenario.Scenario) *payloads {
	random, p := s.Rand("payloads"), &payloads{}
	for len(p.pool) < poolSlack+s.Load.MaxSize {
		p.pool = binary.LittleEndian.AppendUint64(p.pool, random.Uint64())
	}
	p.key = ed25519.NewKeyFromSeed(p.pool[:ed25519.SeedSize])
	p.public, _ = ed25519.NewExpandedPublicKey(p.key.Public().(ed25519.PublicKey)) // a key just made is valid
	return p
}

// verify checks the signature that each event carries.
func (p *payloads) verify(records []tallylog.Record) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(records))
	for i := range records {
		if len(records[i].Headers) != 1 {
			return false
		}
		batch.AddExpanded(p.public, records[i].Value, records[i].Headers[0].Value)
	}
	return batch.VerifyBatchOnly(nil)
}

// arrivals is one producer's events, a Poisson stream.
type arrivals struct {
	load     *scenario.Load
	payloads *payloads
	topics   []string
	origin   time.Time
	random   *rand.Rand
	zipf     *rand.Zipf
	due      time.Duration // of the next event
	scratch  []byte        // for the keys and payments of one send
}

func (p *process) newArrivals(name string) *arrivals {
	l, random := &p.Scenario.Load, p.Scenario.Rand(name)
	a := &arrivals{load: l, payloads: p.payloads, topics: p.topics, origin: p.Origin, random: random}
	a.zipf = rand.NewZipf(random, l.ZipfExponent, l.ZipfOffset, l.Keys-1)
	a.advance()
	return a
}

// advance moves to the next due time, by at least a nanosecond so that no two events are alike.
func (a *arrivals) advance() {
	rate := a.load.RateAt(a.due) / float64(a.load.Producers)
	a.due += 1 + time.Duration(min(a.random.ExpFloat64()/rate, 1e6)*float64(time.Second))
}

// event makes the event that is due. It is good until a.scratch is next emptied.
func (a *arrivals) event() tallylog.Event {
	number := uint64(hotKey)
	if a.random.Float64() >= a.load.HotShare {
		number = a.zipf.Uint64()
	}
	start := len(a.scratch)
	a.scratch = strconv.AppendUint(append(a.scratch, "account-"...), number, 10)
	e := tallylog.Event{Topic: devnet.Topic, Key: a.scratch[start:], Timestamp: a.origin.Add(a.due)}
	if len(a.topics) > 1 {
		e.Topic = a.topics[a.random.IntN(len(a.topics))]
	}
	if a.load.Values == scenario.Payments {
		start = len(a.scratch)
		a.scratch = payment.Append(a.scratch, a.random, number, a.due)
		e.Value = a.scratch[start:]
	} else {
		size := a.load.MinSize + a.random.IntN(a.load.MaxSize-a.load.MinSize+1)
		e.Value = a.payloads.pool[a.random.IntN(poolSlack):][:size]
	}
	if a.load.Signed {
		e.Headers = []tallylog.Header{{Name: signatureHeader, Value: ed25519.Sign(a.payloads.key, e.Value)}}
	}
	return e
}
