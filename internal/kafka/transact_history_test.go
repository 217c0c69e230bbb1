package kafka_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/lab/madeup"
)

// balancer stands between one program and two gateways. It loses requests and answers, and holds
// requests back until the program has given up on their connection and gone on.
type balancer struct {
	*rig
	gateways [2]string
	running  *sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
	side   int
	late   []func() // each passes a request on
}

func (b *balancer) oneIn(n int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.random.IntN(n) == 0
}

// deliverSome lets late requests arrive. The program calls it while it has a transaction open.
func (b *balancer) deliverSome() {
	b.mu.Lock()
	n := b.random.IntN(len(b.late) + 1)
	due := b.late[:n]
	b.late = b.late[n:]
	b.mu.Unlock()
	for _, pass := range due {
		pass()
	}
	time.Sleep(100 * time.Millisecond)
}

func (b *balancer) dial(ctx context.Context, network, _ string) (net.Conn, error) {
	b.mu.Lock()
	if b.random.IntN(12) == 0 {
		b.side ^= 1
	}
	address := b.gateways[b.side]
	b.mu.Unlock()
	gateway, err := b.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	theirs, program := net.Pipe()
	b.running.Go(func() {
		_, _ = io.Copy(program, gateway)
		_ = program.Close()
	})
	b.running.Go(func() {
		b.relay(program, gateway)
		_ = program.Close()
		select { // the gateway hears of the end as late as of the requests
		case <-time.After(time.Minute):
		case <-b.Context().Done():
		}
		_ = gateway.Close()
	})
	return theirs, nil
}

func (b *balancer) relay(program, gateway net.Conn) {
	odds := map[kmsg.Key]int{kmsg.EndTxn: 3, kmsg.Produce: 12, kmsg.AddPartitionsToTxn: 12, kmsg.InitProducerID: 12}
	for {
		request := make([]byte, 4)
		if _, err := io.ReadFull(program, request); err != nil {
			return
		}
		request = append(request, make([]byte, binary.BigEndian.Uint32(request))...)
		if _, err := io.ReadFull(program, request[4:]); err != nil {
			return
		}
		pass := func() { _, _ = gateway.Write(request) } // if it fails, so does a read
		switch n := odds[kmsg.Key(binary.BigEndian.Uint16(request[4:]))]; {
		case n == 0 || !b.oneIn(n):
			pass()
			continue
		case b.oneIn(3): // only its answer is lost
			_ = program.Close()
			pass()
		case !b.oneIn(4):
			b.mu.Lock()
			b.late = append(b.late, pass)
			b.mu.Unlock()
		}
		return
	}
}

// verdict is what a program was told of a transaction.
type verdict int

const (
	inDoubt verdict = iota
	wasCommitted
	wasAborted
)

// partsEach is the records of a transaction. Each has the transaction's name as its value.
const partsEach = 4

// transact runs one transaction, and reports whether the client can have another.
func (b *balancer) transact(c *kgo.Client, name string) (_ verdict, goesOn bool) {
	ctx, cancel := context.WithTimeout(b.Context(), patience)
	defer cancel()
	if c.BeginTransaction() != nil {
		return wasAborted, false
	}
	commits := !b.oneIn(3)
	for part := range partsEach {
		if c.ProduceSync(ctx, &kgo.Record{Key: fmt.Append(nil, part), Value: []byte(name)}).FirstErr() != nil {
			commits = false
			break
		}
		b.deliverSome()
	}
	if commits {
		if err := c.EndTransaction(ctx, kgo.TryCommit); err == nil {
			return wasCommitted, true
		} else if !errors.Is(err, kerr.TransactionAbortable) && !errors.Is(err, mustAbort) {
			return inDoubt, false
		}
	}
	return wasAborted, c.EndTransaction(ctx, kgo.TryAbort) == nil
}

// The records have no offsets beside them, so nothing but the gateways' answers keeps the log and the programs in agreement.
func TestTheLogHasWhatTransactionsWereToldThoughRequestsComeLateAndGatewaysChange(t *testing.T) {
	for name, options := range map[string][]kgo.Opt{"an epoch each": nil, "announced": {announcing()}} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				r := newRig(t, withResults(4, topic), func(r *rig) { r.config.Log = slog.New(slog.DiscardHandler) })
				other := r.beside()
				b := &balancer{rig: r, gateways: [2]string{r.address, other.address}, running: new(sync.WaitGroup), random: rand.New(rand.NewPCG(1, 2))}
				t.Cleanup(b.running.Wait)
				options := append([]kgo.Opt{kgo.Dialer(b.dial), kgo.TransactionalID("t"), kgo.DefaultProduceTopic(resultsTopic), kgo.AlwaysRetryEOF()}, options...)

				const transactions = 100
				var told []verdict
				for len(told) < transactions {
					c := r.franz(options...)
					for goesOn := true; goesOn && len(told) < transactions; {
						var v verdict
						v, goesOn = b.transact(c, fmt.Sprint(len(told)))
						if told = append(told, v); len(told)%40 == 0 {
							r.crash()
						}
					}
					c.Close()
				}
				r.teller("t") // which fences whatever is still under way
				r.wantAsTold(told)
			})
		})
	}
}

func (r *rig) wantAsTold(told []verdict) {
	stored := map[string][]string{}
	for _, e := range r.storedIn(resultsTopic) {
		stored[string(e.Value)] = append(stored[string(e.Value)], string(e.Key))
	}
	counts := map[verdict]int{}
	for n, v := range told {
		counts[v]++
		switch parts := slices.Sorted(slices.Values(stored[fmt.Sprint(n)])); {
		case len(parts) > 0 && v == wasAborted:
			r.Errorf("transaction %d was aborted, and the log has its parts %v", n, parts)
		case len(parts) == 0 && v == wasCommitted:
			r.Errorf("transaction %d was committed, and is lost", n)
		case len(parts) > 0 && (len(parts) != partsEach || len(slices.Compact(slices.Clone(parts))) != partsEach):
			r.Errorf("transaction %d is torn or doubled: the log has its parts %v", n, parts)
		}
	}
	if r.Log(counts); counts[wasCommitted] < len(told)/10 || counts[inDoubt] > len(told)/10 {
		r.Errorf("of %d transactions, %d were committed and %d left in doubt", len(told), counts[wasCommitted], counts[inDoubt])
	}
}
