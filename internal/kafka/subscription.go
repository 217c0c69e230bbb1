package kafka

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
)

// A consumer subscribes to all its group's topics, and to no other. With fewer it would leave
// its lanes' other events unhandled, and with more it would wait for records that never come.

const maxPattern = 1024

// errSubscription is Kafka's error for the classic protocol, whose answers have no room for the reason.
var errSubscription = kerr.InconsistentGroupProtocol

// subscribing returns a subscription with the parts that a request gives. A nil one stays as it was.
func subscribing(s consumer.Subscription, names []string, pattern *string) (consumer.Subscription, error) {
	if names != nil {
		s.Names = names
	}
	if pattern == nil {
		return s, nil
	} else if s.Pattern = nil; *pattern == "" {
		return s, nil
	} else if len(*pattern) > maxPattern {
		return s, fmt.Errorf("a pattern has at most %d bytes: %w", maxPattern, kerr.InvalidRegularExpression)
	}
	compiled, err := regexp.Compile(*pattern)
	if err != nil {
		return s, fmt.Errorf("%w: %w", err, kerr.InvalidRegularExpression)
	}
	compiled.Longest()
	s.Pattern = compiled
	return s, nil
}

// topicsOf returns, in order, those that a subscription names or matches. As in Kafka, a pattern must match a whole name.
// It passes over those that the profile may not read, which no group of its own could have.
func (v *view) topicsOf(s consumer.Subscription) []string {
	topics := slices.Clone(s.Names)
	for i := 0; s.Pattern != nil && v != nil && i < len(v.Topics); i++ {
		if name := v.Topics[i].Name; s.Pattern.FindString(name) == name && v.allowed[name]&mayRead != 0 {
			topics = append(topics, name)
		}
	}
	slices.Sort(topics)
	return slices.Compact(topics)
}

// checkSubscription takes a group's topics, and the result of topicsOf.
func checkSubscription(group string, topics, subscribed []string) error {
	if len(topics) == len(subscribed) && !slices.ContainsFunc(topics, func(t string) bool { return !slices.Contains(subscribed, t) }) {
		return nil
	}
	return coded{fmt.Errorf("consumers of group %.140q must subscribe to %s and to no other, but this one subscribes to %s", group, listTopics(topics), listTopics(subscribed)), errSubscription}
}

func listTopics(names []string) string {
	var quoted []string
	for _, name := range names[:min(len(names), lane.MaxGroupTopics+1)] {
		quoted = append(quoted, fmt.Sprintf("%.64q", name))
	}
	switch {
	case len(names) == 0:
		return "none"
	case len(names) == 1:
		return "topic " + quoted[0]
	case len(names) > len(quoted):
		quoted = append(quoted, "more")
	}
	return "topics " + strings.Join(quoted[:len(quoted)-1], ", ") + " and " + quoted[len(quoted)-1]
}

// strandsOf returns the names that a consumer's state has for some of a topic's partitions. It drops the numbers that no
// lane can have. A consumer may be granted one of a split that is news to the catalog.
func strandsOf(topics []string, topic string, partitions []int32) (strands []int32) {
	for _, partition := range partitions {
		if strand, ok := consumer.Strand(topics, topic, partition); ok {
			strands = append(strands, strand)
		}
	}
	return strands
}

// byPlace undoes strandsOf, for each of so many topics.
func byPlace(topics int, strands []int32) [][]int32 {
	partitions := make([][]int32, topics)
	for _, strand := range strands {
		place := lane.PlaceOf(wire.Strand(strand))
		partitions[place] = append(partitions[place], int32(lane.NumberOf(wire.Strand(strand))))
	}
	return partitions
}

// maxUntold bounds the refusals that await their clients' next look for a coordinator.
const maxUntold = 256

// reasonWait is how long a client has to ask for a reason. Its question may wait behind a fetch, while it joins again and again.
const reasonWait = 5 * time.Second

// reason is why a consumer's joins have been refused since a time.
type reason struct {
	error
	since time.Time
}

// programsFaults are the refusals that only a change to the consumer's program or settings can end.
var programsFaults = []*kerr.Error{errSubscription, kerr.InvalidGroupID, kerr.InvalidRegularExpression}

// withReason changes the refusal of a join, so that librdkafka looks for its coordinator again. It shows the reason
// of no other answer. One that does not ask in time may be asking another gateway, and gets the bare refusal.
func (c call) withReason(group string, err error) error {
	if !c.Has(quirks.HidesJoinErrors) || !slices.Contains(programsFaults, ofGroups.of(err)) {
		return err
	}
	key := c.key(group, "")
	untold, _ := c.untold.Peek(key)
	switch waited := time.Since(untold.since); {
	case waited >= 2*reasonWait: // that was an earlier program's, if there was any
		untold.since = time.Now()
	case waited >= reasonWait:
		c.untold.Remove(key)
		return err
	}
	c.untold.Add(key, reason{err, untold.since})
	return coded{err, kerr.NotCoordinator}
}

// untoldReason returns, once, what withReason has kept.
func (c call) untoldReason(group string) error {
	if !c.Has(quirks.HidesJoinErrors) {
		return nil
	}
	untold, _ := c.untold.Peek(c.key(group, ""))
	c.untold.Remove(c.key(group, ""))
	return untold.error
}
