package kafka_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/tallytest"
)

// kill is crash, and the gateway gets no chance to change its files either.
func (r *rig) kill() {
	state := r.TempDir()
	for _, file := range must(filepath.Glob(filepath.Join(r.config.State, "kafka.*")))(r) { // and none that is half written
		must(0, os.Link(file, filepath.Join(state, filepath.Base(file))))(r)
	}
	r.config.State = state
	r.crash()
}

// verdict fetches until it gets the event at an offset, or an error that no client retries.
func (w *wire) verdict(offset int64) (code int16) {
	eventually(w, "there is an event or an error", func() bool {
		records, got := w.fetch(offset, 1, fetchWait)
		code = got
		return len(records) > 0 || code != 0 && !kerr.IsRetriable(kerr.ErrorForCode(code))
	})
	return code
}

// The reader is paused through all of it, so the second process learns nothing of its position.
func TestGatewayRefusesWhatAnEarlierProcessServedOfALostHistoryUntilAnOrderlyStop(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	backup.Send(topic, "old-0")
	wantCode(t, r.dial("paused").verdict(0), nil)
	r.kill()

	backup.Recover()
	backup.Send(topic, "new-0", "new-1")
	for range 2 {
		wantCode(t, r.dial("paused").verdict(1), kerr.TopicAuthorizationFailed)
		wantCode(t, r.dial("p").settle("refused").ErrorCode, kerr.TopicAuthorizationFailed)
		r.kill()
	}
	wantCode(t, r.dial("paused").verdict(1), kerr.TopicAuthorizationFailed)
	r.stop()
	r.start()
	wantCode(t, r.dial("new").verdict(0), nil)
	wantOffset(t, r.dial("p").settle("stored"), 2)
}

func TestRecoveryThatKeepsAllFromBeforeAGatewaysStartCostsItNoTopic(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dial("p").settle("kept"), 0)
	r.kill()
	wantCode(t, r.dial("c").verdict(0), nil)
	eventually(t, "the gateway is idle", func() bool { return r.gateway.HasDated(topic) })

	r.backUp().Recover()
	wantOffset(t, r.dial("p").settle("new"), 1)
	r.kill()
	wantCode(t, r.dial("c").verdict(1), nil)
}

func TestGatewayDoesNotStartWithoutItsState(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.stop()
	files := must(filepath.Glob(filepath.Join(r.config.State, "kafka.*")))(t)
	must(0, os.WriteFile(files[0], []byte("{"), 0o600))(t)
	for state, want := range map[string]string{r.config.State: "is damaged", files[0]: "not a directory"} {
		config := r.config
		config.State = state
		if _, err := kafka.New(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "--state") {
			t.Errorf("the error is %v, want one that says %q", err, want)
		}
	}
}
