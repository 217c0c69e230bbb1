package kafka

import (
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// library is a Kafka client whose ways settle something that its requests leave in doubt.
type library int32

const (
	unknownLibrary library = iota
	ofSarama
	ofOlderSarama // which may date a retry anew
	ofLibrdkafka
)

// noteLibrary takes the name that most clients give in a connection's first request.
func (c *conn) noteLibrary(q *kmsg.ApiVersionsRequest, body []byte) {
	switch {
	case q.Version < 0 || q.Version > apis[kmsg.ApiVersions].newest || c.decode(q, body) != nil:
	case q.ClientSoftwareName == "sarama":
		c.named.Store(int32(saramaOf(q.ClientSoftwareVersion)))
	case strings.Contains(q.ClientSoftwareName+" "+q.ClientSoftwareVersion, "rdkafka"): // its bindings give their own names
		c.named.Store(int32(ofLibrdkafka))
	}
}

// saramaOf knows versions from 1.50.3 on, which send a retry as it was. Older ones give "dev" or the program's version.
func saramaOf(version string) library {
	var minor, patch int
	if _, err := fmt.Sscanf(version, "v1.%d.%d\n", &minor, &patch); err == nil && (minor > 50 || minor == 50 && patch >= 3) {
		return ofSarama
	}
	return ofOlderSarama
}

func (c call) library() library {
	named := library(c.named.Load())
	if named == unknownLibrary && c.caller.ClientID == "sarama" {
		return ofOlderSarama // by default, 1.45 gives its name only so
	}
	return named
}
