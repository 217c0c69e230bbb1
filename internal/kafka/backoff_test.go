package kafka_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// librdkafka hangs up whenever a record expires unanswered, and then sends those that are next to expire.
func TestKcatStoresWhatItIsGivenAfterAnOutageOfASlowCluster(t *testing.T) {
	known.Race(t)
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 4}, quietly, func(r *rig) { r.distance = time.Second })
	kcat := exec.CommandContext(t.Context(), "kcat", "-P", "-E", "-b", r.address, "-t", topic, "-K", ":",
		"-X", "partitioner=murmur2_random", "-X", "enable.idempotence=true", "-X", "message.timeout.ms=10000")
	in := must(kcat.StdinPipe())(t)
	must(0, kcat.Start())(t)
	send := func(when string, count int) {
		for n := range count {
			must(fmt.Fprintf(in, "account-%d:%s%0200d\n", n%20, when, n))(t)
			time.Sleep(10 * time.Millisecond)
		}
	}
	send("before", 1000)
	r.duringOutage(func() { send("during", 3000) })
	r.fill(0, tallylog.Event{})
	send("after", 500)
	must(0, in.Close())(t)
	_ = kcat.Wait() // it fails if any record did
	var stored int
	for _, record := range r.stored() {
		if strings.HasPrefix(string(record.Value), "after") {
			stored++
		}
	}
	if stored != 500 {
		t.Errorf("%d of the 500 records from after the outage are stored", stored)
	}
}
