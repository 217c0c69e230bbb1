package kafka

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// library is a Kafka client whose ways settle something that its requests leave in doubt.
type library int32

const (
	unknownLibrary library = iota
	ofSarama
	ofLibrdkafka
)

// noteLibrary takes the name that most clients give in a connection's first request.
func (c *conn) noteLibrary(q *kmsg.ApiVersionsRequest, body []byte) {
	switch {
	case q.Version < 0 || q.Version > apis[kmsg.ApiVersions].newest || c.decode(q, body) != nil:
	case q.ClientSoftwareName == "sarama":
		c.named.Store(int32(ofSarama))
	case strings.Contains(q.ClientSoftwareName+" "+q.ClientSoftwareVersion, "rdkafka"): // its bindings give their own names
		c.named.Store(int32(ofLibrdkafka))
	}
}

func (c call) library() library {
	named := library(c.named.Load())
	if named == unknownLibrary && c.caller.ClientID == "sarama" {
		return ofSarama // by default, 1.45 gives its name only so
	}
	return named
}
