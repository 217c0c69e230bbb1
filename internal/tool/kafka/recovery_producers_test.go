package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

func TestOnlyThePlainProducersThatLostRecordsAreToldOfARecovery(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	send := func(w *wire, value string) (answer kmsg.ProduceResponseTopicPartition) {
		eventually(t, "there is an answer that no client retries", func() bool {
			answer = w.produce(-1, 0, -1, value)
			return !kerr.IsRetriable(kerr.ErrorForCode(answer.ErrorCode))
		})
		return answer
	}
	// These have the client id that a library gives by default.
	kept, bereft, another := r.dial("default"), r.dial("default"), r.dial("default")
	wantOffset(t, send(kept, "kept"), 0)
	backup := recoverytest.BackUp(t, r.cluster)
	returning := r.dial("returning")
	for i, w := range []*wire{bereft, another, returning} {
		wantOffset(t, send(w, "lost"), int64(1+i))
	}
	must(0, returning.Close())(t)

	backup.Recover()
	wantOffset(t, send(r.dial("default"), "new"), 1)
	wantOffset(t, send(kept, "kept"), 2)
	for i, w := range []*wire{bereft, another, r.dial("returning")} {
		wantCode(t, send(w, "untold").ErrorCode, kerr.TopicAuthorizationFailed)
		wantOffset(t, send(w, "told"), int64(3+i))
	}
}

func TestIdleGatewayRefusesNothingOnceRetentionHasPassedARecoveryThatLostNothing(t *testing.T) {
	t.Parallel()
	all := []string{"*"}
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}}}, quietly)
	w := r.dial("test")
	wantOffset(t, w.produce(-1, 0, -1, "kept"), 0)
	eventually(t, "it is read", func() bool {
		records, _ := w.fetch(0, 1<<20, time.Second)
		return len(records) == 1
	})
	must(0, w.Close())(t)
	eventually(t, "the gateway is idle", func() bool { return r.gateway.HasDated(topic) })
	backup := recoverytest.BackUp(t, r.cluster)
	backup.Recover()

	admin := r.cluster.Client(0).Admin()
	keepFor := func(age time.Duration) {
		p, err := admin.Propose(t.Context(), "", tallylog.UpdateSettings(func(s *tallylog.Settings) { s.RetentionAge.Duration = age }))
		for member := 1; err == nil && !p.Applied; member++ {
			p, err = r.cluster.Client(member).Admin().Approve(t.Context(), p.ID)
		}
		must(0, err)(t)
	}
	keepFor(time.Second)
	backup.Send(topic, "later")
	eventually(t, "retention has passed the recovery", func() bool {
		return must(r.client.DescribeTopic(t.Context(), topic))(t)[0].Start == 2
	})
	keepFor(time.Hour)

	w = r.dial("test")
	wantOffset(t, w.produce(-1, 0, -1, "last"), 2)
	eventually(t, "it is read", func() bool {
		records, code := w.fetch(2, 1<<20, time.Second)
		if !kerr.IsRetriable(kerr.ErrorForCode(code)) {
			wantCode(t, code, nil)
		}
		return len(records) == 1
	})
}
