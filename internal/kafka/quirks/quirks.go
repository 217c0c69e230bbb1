// Package quirks has every guess about which library a Kafka client is, and what that library does unlike the others.
// A guess may be wrong, so each quirk is met in a way that is safe for any client.
package quirks

import (
	"regexp"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// Client is what a request shows of its sender.
type Client struct {
	ID string
	// Software and Release are its library's name and version, if its connection has given them.
	Software, Release string
	Key               kmsg.Key
	Version           int16
}

// Quirks is a set of them.
type Quirks uint

const (
	// SharedID is a client id that the library gives to every program.
	SharedID Quirks = 1 << iota
	// RebuildsBatches makes each retry anew, so that it cannot be told from new records.
	RebuildsBatches
	// RenumbersInNewEpoch sends its unanswered records again as the first of a new epoch.
	RenumbersInNewEpoch
	// RenumbersAtRedial numbers its records anew after a broken connection.
	RenumbersAtRedial
	// HidesCommitErrors does not show its program why a commit failed, and seeks by committing.
	HidesCommitErrors
	// ReadsOnlyInGroups has no reader of chosen partitions.
	ReadsOnlyInGroups
	// HidesJoinErrors retries most refusals of a join in silence.
	HidesJoinErrors
	// HeartbeatsExpire hangs up if a heartbeat of KIP-848 takes longer than the interval between them.
	HeartbeatsExpire
	// ConsumersLookUp has even its consumers ask for a lane's offsets before they fetch it.
	ConsumersLookUp
)

// Has reports whether the set has a quirk.
func (q Quirks) Has(quirk Quirks) bool { return q&quirk != 0 }

var libraries = []struct {
	mayBe  func(Client) bool
	quirks Quirks
}{
	{hasDefaultID, SharedID},
	{mayBeKafkaJS, RebuildsBatches | HidesCommitErrors | ReadsOnlyInGroups},
	{isLibrdkafka, RenumbersInNewEpoch | HidesJoinErrors | HeartbeatsExpire},
	{mayBeSarama, ConsumersLookUp},
	{mayBeOlderSarama, RenumbersAtRedial},
}

// Of returns those of every library that a client may be.
func Of(c Client) (all Quirks) {
	for _, library := range libraries {
		if library.mayBe(c) {
			all |= library.quirks
		}
	}
	return all
}

// Java's default id has the group's name, and kafka-go's the program's.
var defaultID = regexp.MustCompile(`^(|rdkafka|kgo|sarama|kafkajs|(kafka-python|aiokafka)-[0-9.]+)$`)

func hasDefaultID(c Client) bool { return defaultID.MatchString(c.ID) }

// mayBeKafkaJS goes by its newest versions, since it gives no name. Every client that gives one retries a batch as it was,
// and shows its program a commit's refusal.
func mayBeKafkaJS(c Client) bool {
	switch c.Key {
	case kmsg.Produce:
		return c.Software == "" && c.Version <= 7
	case kmsg.Fetch:
		return c.Software == "" && c.Version == 11
	case kmsg.OffsetCommit:
		return c.Software == "" && c.Version == 5
	case kmsg.DescribeGroups:
		return c.Software == "" && c.Version == 2
	}
	return false
}

// isLibrdkafka allows for its bindings, which give their own names, and put its own in their versions.
func isLibrdkafka(c Client) bool {
	return strings.Contains(c.Software+c.Release, "rdkafka") || strings.HasPrefix(c.Software, "confluent-kafka")
}

// mayBeSarama allows for one that is set to give no name, and so for kafka-go.
func mayBeSarama(c Client) bool { return c.Software == "" || c.Software == "sarama" }

// mayBeOlderSarama goes by the request's version too. Up to 1.46 sarama gives its program's version
// for its own, so only a request that it cannot make shows a later one. By default, 1.45 is named only by its client id.
func mayBeOlderSarama(c Client) bool {
	return c.Key == kmsg.Produce && c.Version < 8 && (c.Software == "sarama" || c.ID == "sarama")
}
