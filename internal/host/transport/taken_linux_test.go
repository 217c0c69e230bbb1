package transport_test

import (
	"testing"
	"time"
)

func TestWhatAPeerHasReadCountsAsTaken(t *testing.T) {
	s := serve(t, channel)
	near, far := s.connect(s.worker())
	before := near.Taken()
	near.Send(nil, make([]byte, 1<<20))
	<-far.frames
	for near.Taken() < before+1<<20 { // its last acknowledgement may be delayed
		time.Sleep(time.Millisecond)
	}
	if taken := near.Taken() - before; taken > 1<<20+1<<16 {
		t.Errorf("%d bytes count as taken", taken)
	}
}
