package kafka_test

import (
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// The next process may not read, and so would have to refuse the retry of a stored batch.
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
