package kafka

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

var errOlderSarama = fmt.Errorf("sarama before 1.48 numbers its records anew after a broken connection, so it cannot be idempotent: "+
	"use 1.49 or later, with Version set to 2.4 or later: %w", kerr.UnsupportedVersion)

// noteSarama takes the name that most clients give in a connection's first request.
func (c *conn) noteSarama(q *kmsg.ApiVersionsRequest, body []byte) {
	if q.Version >= 0 && q.Version <= q.MaxVersion() && c.decode(q, body) == nil {
		c.sarama = c.sarama || q.ClientSoftwareName == "sarama"
	}
}

// mayBeOlderSarama is the only place where a client's name counts. Up to 1.46 sarama gives its program's version
// for its own, so only a request that it cannot make shows a later one. By default, 1.45 is named only by its client id.
func (c call) mayBeOlderSarama(q *kmsg.ProduceRequest) bool {
	return q.Version < 8 && (c.sarama || c.caller.ClientID == "sarama")
}
