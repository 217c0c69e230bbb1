package kafka_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// One user's client is cut off from the brokers, so that its appends wait as those to a full topic do.
func TestOneUsersWaitingRecordsWithoutAcknowledgementStopNoOtherUser(t *testing.T) {
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) {
		var stuck *tallylog.Client
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, withUsers, func(r *rig) {
			stuck = r.cluster.Client(0)
			clients := must(pool.Dial(func() (*tallylog.Client, error) { return stuck, nil }))(t)
			t.Cleanup(clients.Close)
			r.config.Users["logs"] = kafka.User{Password: "logs-secret", Clients: clients}
		})
		signIn := func() *wire {
			w := r.dial("logs")
			ask[*kmsg.SASLHandshakeResponse](w, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
			wantCode(t, ask[*kmsg.SASLAuthenticateResponse](w, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00logs\x00logs-secret")}).ErrorCode, nil)
			return w
		}
		value := strings.Repeat("x", 900<<10)
		sendAsAnother := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			client := r.franz(signedInAs("sender"), kgo.ProducerBatchCompression(kgo.NoCompression()))
			context.AfterFunc(ctx, client.Close) // nothing else gives up a batch in flight
			return client.ProduceSync(ctx, kgo.StringRecord(value)).FirstErr()
		}
		wantOffset(t, signIn().produce(-1, 0, -1, "first"), 0)
		defer r.cluster.Disconnect(stuck)()
		request := produceRequest(-1, 0, -1, value)
		request.Acks = 0
		for sent := range 600 {
			w := signIn()
			w.send(request)
			time.Sleep(time.Millisecond)
			if must(0, w.Close())(t); sent == 200 {
				must(0, sendAsAnother())(t) // the gateway still has room
			}
		}
		if err := sendAsAnother(); err != nil {
			t.Errorf("the first user has gone, and another's record is not stored in 10 s: %v", err)
		}
	})
}
