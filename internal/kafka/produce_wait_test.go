package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAppendGivesUpBeforeItsClientHangsUp(t *testing.T) {
	const clients = 30 * time.Second
	if wait := produceWait(&kmsg.ProduceRequest{TimeoutMillis: int32(clients.Milliseconds())}); wait > clients-time.Second || wait < clients/2 {
		t.Errorf("it waits %v of the client's %v", wait, clients)
	}
}
