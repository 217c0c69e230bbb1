package kafka_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/tallytest"
)

func TestNewFranzProducerLosesNoRecordToGatewaysThatEndBeforeTheirFirstAnswer(t *testing.T) {
	files, own := selfSigned(t)
	for name, secure := range map[string]bool{"killed": false, "stopped, with TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var options []kgo.Opt
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) {
				if secure {
					r.tls, options = files, []kgo.Opt{kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}})}
				}
			})
			outcome := make(chan error, 1)
			r.duringOutage(func() {
				r.crash() // so that it knows no topic
				r.franz(options...).Produce(t.Context(), kgo.StringRecord("first"), func(_ *kgo.Record, err error) { outcome <- err })
				for range 3 {
					eventually(t, "the client waits for the topic", func() bool { return len(outcome) > 0 || r.metric("requests_total Metadata") > 0 })
					if !secure {
						r.answers.closeAll()
					}
					r.stop()
					r.start()
				}
			})
			must(0, <-outcome)(t)
			r.wantStored("first")
		})
	}
}

// After a reset, franz-go would try for ever, and never say that TLS may be missing.
func TestMistakenClientsConnectionEndsInOrder(t *testing.T) {
	t.Parallel()
	w := newRig(t, tallytest.Config{}, quietly).dial("c")
	must(io.WriteString(w, "GET / HTTP/1.1\r\n\r\n"))(t)
	if _, err := w.frame(); !errors.Is(err, io.EOF) {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestGatewayThatWaitsForItsStateStopsWhenAsked(t *testing.T) {
	t.Parallel()
	config := newRig(t, tallytest.Config{Lanes: 1}, quietly).config
	ctx, stop := context.WithCancel(t.Context())
	defer time.AfterFunc(100*time.Millisecond, stop).Stop()
	if _, err := kafka.New(ctx, config); !errors.Is(err, context.Canceled) {
		t.Fatalf("a second gateway got %v", err)
	}
}
