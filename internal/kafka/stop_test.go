package kafka_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/tallytest"
)

// A producer that is not idempotent would have a batch stored again if it got no answer.
func TestOrderlyStopAnswersEveryBatchThatItHasSentOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, writeOnly(1), quietly)
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "before"), 0)
	var stopping sync.WaitGroup
	r.duringOutage(func() {
		w.send(produceRequest(7, 0, 1, "sent on"))
		eventually(t, "the gateway has the batch", func() bool { return r.metric("received_records_total") == 2 })
		stopping.Go(r.stop)
		eventually(t, "the gateway is stopping", func() bool {
			probe, err := net.Dial("tcp", r.address)
			return err != nil || probe.Close() != nil
		})
		w.send(produceRequest(7, 0, 2, "late"))
	})
	answer := &kmsg.ProduceResponse{Version: 9}
	w.receive(answer)
	wantOffset(t, answer.Topics[0].Partitions[0], 1)
	// A reset could make a client drop the answers that it has yet to read.
	if _, err := w.frame(); !errors.Is(err, io.EOF) {
		t.Errorf("after the last answer came %v, want the connection's orderly end", err)
	}
	must(0, w.Close())(t)
	stopping.Wait()

	r.start()
	wantOffset(t, r.dial("p").produce(7, 0, 2, "late"), 2)
	r.wantStored("before", "sent on", "late")
}

// slowToClose is a listener whose Accept fails before its Close has let go of the port, as Go's own can.
type slowToClose struct {
	net.Listener
	release chan struct{}
}

func (l slowToClose) Close() error {
	defer func() { <-l.release }()
	return l.Listener.Close()
}

func TestServeReturnsOnlyOnceItsPortIsFree(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	config := r.config
	gateway := must(kafka.New(config))(t)
	listener := slowToClose{must(kafka.Listen("127.0.0.1:0", kafka.TLSFiles{}))(t), make(chan struct{})}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	// The delay only gives a wrong Serve its chance to return.
	time.AfterFunc(time.Second, func() { close(listener.release) })
	gateway.Serve(stopped, listener)
	select {
	case <-listener.release:
	default:
		t.Error("it returned while the listener was still closing")
	}
}
