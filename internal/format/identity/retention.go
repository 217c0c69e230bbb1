package identity

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/wire"
)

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
