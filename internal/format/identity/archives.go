package identity

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Archivers are the roles that may archive. An admin is master of a broker that has every topic anyway.
const Archivers = Archiver | Admin

// ArchiverDenial is nil if a peer may archive, and so read every topic as its own member's servers store it.
func (c *Cluster) ArchiverDenial(p Peer) error {
	switch {
	case !p.Roles.Has(Archivers):
		return fmt.Errorf("certificate %s lacks the role archiver", p.Name)
	case p.Limits != "":
		return fmt.Errorf("certificate %s is limited to %s, and an archiver reads every topic", p.Name, p.Limits)
	case c.Participant(p.Member):
		return fmt.Errorf("%s is a participant, and has no broker to archive from", c.Member(p.Member).GetName())
	}
	return nil
}

// Archived reports whether brokers may serve a topic from archives.
func (c *Cluster) Archived(topic wire.TopicID) bool {
	return len(c.Topic(topic).GetArchives()) > 0 && !c.Topic(topic).GetDeleted()
}

// Archives reports whether a peer may archive for one of a topic's listed members, which need not be a reader.
func (c *Cluster) Archives(p Peer, topic wire.TopicID) bool {
	return slices.Contains(ArchivesOf(c.Topic(topic)), uint32(p.Member)) && c.ArchiverDenial(p) == nil
}

// ListArchives encodes a topic's archives.
func ListArchives(members []uint32) (list []byte) {
	for _, m := range slices.Sorted(slices.Values(members)) {
		list = binary.LittleEndian.AppendUint16(list, uint16(m))
	}
	return list
}

// ArchivesOf undoes ListArchives.
func ArchivesOf(t *wire.Topic) (members []uint32) {
	for list := t.GetArchives(); len(list) >= 2; list = list[2:] {
		members = append(members, uint32(binary.LittleEndian.Uint16(list)))
	}
	return members
}

func (c *Cluster) checkArchives(t *wire.Topic) error {
	members := ArchivesOf(t)
	switch {
	case t.ArchiveAge < 0:
		return errors.New("archive_age cannot be negative")
	case !slices.Equal(ListArchives(members), t.Archives):
		return errors.New("its list of archives is malformed")
	}
	if err := c.checkList("archives", members); err != nil {
		return err
	}
	for _, m := range members {
		if c.Participant(wire.MemberID(m)) {
			return fmt.Errorf("archives: %s is a participant, and has no broker to archive from", c.Config.Members[m].Name)
		}
	}
	return nil
}

// RetentionAge returns how long a topic's events are kept, in nanoseconds.
func (c *Cluster) RetentionAge(id wire.TopicID) int64 {
	return cmp.Or(c.Topic(id).GetRetentionAge(), c.Config.GetSettings().GetRetentionAge())
}

// checkRetention keeps the sizes of all topics within the cluster's, which disks are sized by.
func (c *Cluster) checkRetention() error {
	left, sharing := c.Config.GetSettings().GetRetentionBytes(), ""
	for _, t := range c.Config.Topics {
		switch {
		case c.Rules() == FirstRules && (t.RetentionAge != 0 || t.RetentionBytes != 0):
			return fmt.Errorf("topic %s can have its own retention only after `tallylog cluster upgrade`", t.Name)
		case t.RetentionAge < 0:
			return fmt.Errorf("topic %s: retention_age cannot be negative", t.Name)
		case t.RetentionBytes > left:
			return errors.New("the topics' retention_bytes add up to more than the cluster's")
		case t.RetentionBytes == 0 && !t.Deleted:
			sharing = t.Name
		}
		left -= t.RetentionBytes
	}
	if left == 0 && sharing != "" {
		return fmt.Errorf("other topics reserve all of the cluster's retention_bytes, which leaves none for topic %s", sharing)
	}
	return nil
}
