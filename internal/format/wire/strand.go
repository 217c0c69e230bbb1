package wire

// Strand names one topic's part of a group's lane. It equals the lane's number only in the group's first topic,
// so it has a type of its own. Package lane makes one, and takes it apart.
type Strand uint32

// These messages have a strand in a field that is called lane.

// Strand returns the one that is granted.
func (m *Grant) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that is committed.
func (m *LaneCommit) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that has the event.
func (m *VotedRejection) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that is vouched for.
func (m *VouchedRange) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that is asked for.
func (m *FeedSubscription) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that was received.
func (m *FeedReceipt) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that is delivered.
func (m *FeedPart) Strand() Strand { return Strand(m.GetLane()) }

// Strand returns the one that is meant.
func (m *FeedNotice) Strand() Strand { return Strand(m.GetLane()) }
