package kafka

import "github.com/twmb/franz-go/pkg/kmsg"

// mayBeKafkaJS goes by its newest versions, since it gives no name. Every client that gives one retries a batch as it was,
// and shows its program a commit's refusal.
func (c call) mayBeKafkaJS(request kmsg.Request) bool {
	switch version := request.GetVersion(); kmsg.Key(request.Key()) {
	case kmsg.Produce:
		return c.software == "" && version <= 7
	case kmsg.OffsetCommit:
		return c.software == "" && version == 5
	case kmsg.DescribeGroups:
		return c.software == "" && version == 2
	}
	return false
}

// emptyToKafkaJS is the state of a group with no workers. Its admin.setOffsets hides what comes of its commit,
// but fails at once, and shows the state, unless that is just "Empty".
const emptyToKafkaJS = "Empty, but Tallylog sets a group's offsets only as it is made"

// noteSeek takes the outcome of a commit. KafkaJS seeks by committing an offset and asking for it back, so the group's would make it skip.
func (c call) noteSeek(q *kmsg.OffsetCommitRequest, p kmsg.OffsetCommitRequestTopicPartition, behind bool) {
	if delete(c.soughtBack, p.Partition); behind && c.mayBeKafkaJS(q) {
		c.soughtBack[p.Partition] = uint64(p.Offset)
	}
}

// followSeeks has each seek answer one question about its lane.
func (c call) followSeeks(offsets map[int32]uint64) {
	for lane := range offsets {
		if offset, ok := c.soughtBack[lane]; ok {
			offsets[lane] = offset
			delete(c.soughtBack, lane)
		}
	}
}
