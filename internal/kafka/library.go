package kafka

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// library is a Kafka client whose ways settle something that its requests leave in doubt.
type library int32

const (
	unknownLibrary library = iota
	ofLibrdkafka
	ofOtherStock // franz-go, Java's or sarama
)

// noteLibrary takes the name that most clients give in a connection's first request.
// franz-go gives it only in a version that is not offered.
func (c *conn) noteLibrary(q *kmsg.ApiVersionsRequest, body []byte) {
	if q.Version < 0 || q.Version > q.MaxVersion() || c.decode(q, body) != nil {
		return
	}
	switch c.sarama = c.sarama || q.ClientSoftwareName == "sarama"; {
	case q.ClientSoftwareName == "kgo", q.ClientSoftwareName == "apache-kafka-java", q.ClientSoftwareName == "sarama":
		c.named.Store(int32(ofOtherStock))
	case strings.Contains(q.ClientSoftwareName+" "+q.ClientSoftwareVersion, "rdkafka"),
		strings.HasPrefix(q.ClientSoftwareName, "confluent-kafka"): // its bindings give their own names
		c.named.Store(int32(ofLibrdkafka))
	}
}

func (c call) library() library {
	named := library(c.named.Load())
	if named == unknownLibrary && c.caller.ClientID == "sarama" {
		return ofOtherStock // by default, 1.45 gives its name only so
	}
	return named
}

// mayBeKafkaPython judges by a fetch, since that client gives its name on one connection at most. It knows no
// version after 10, in which it asks for a session unless told not to, and names no log start.
// kafka-go does neither, and must not get an early, empty answer.
func mayBeKafkaPython(q *kmsg.FetchRequest) bool {
	namesNoStart := func(t kmsg.FetchRequestTopic) bool {
		return len(t.Partitions) > 0 && t.Partitions[0].LogStartOffset < 0
	}
	return q.Version < 10 || q.Version == 10 && (q.SessionEpoch == 0 || slices.ContainsFunc(q.Topics, namesNoStart))
}
