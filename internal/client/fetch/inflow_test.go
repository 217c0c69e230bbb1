package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// The link carries half of what comes, and the sources' kernels would queue all the rest.
func TestVouchersWaitBehindLittleOfWhatAWorkerIsTooSlowToRead(t *testing.T) {
	const size = 1000
	r := newRig(t, setup{})
	for _, b := range r.brokers {
		b.sendBuffer = 4 << 20
	}
	c := r.consume(1, lanesUpTo(16)...)
	r.flow(200*ms, 0)
	r.clients[0].Machine.Link, c.paced = &simhost.Link{BytesPerSecond: 3 * size * int(time.Second/blockTime)}, true
	for block := range uint32(20 * time.Second / blockTime) {
		r.append(2, size, block%16)
		r.world.RunFor(blockTime)
	}
	if t.Logf("a voucher took %v", c.vouchDelay); c.vouchDelay > 5*time.Second {
		t.Error("that is more than a stall age")
	}
}
