package tallylog

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// ClusterInfo is a cluster's configuration, and its open relays, as of one block.
type ClusterInfo struct {
	Name string `json:"name"`
	// Fingerprint is that of the cluster file, and never changes.
	Fingerprint string   `json:"fingerprint"`
	Version     uint64   `json:"version"`
	Settings    Settings `json:"settings"`
	// Faulty is f, the number of voters that may be hostile.
	Faulty  int           `json:"faulty"`
	Members []MemberInfo  `json:"members"`
	Topics  []TopicConfig `json:"topics"`
	Groups  []GroupConfig `json:"groups"`
	Relays  []RelayInfo   `json:"relays"`
	// SilentRelays are standalone ones that lost their streams without being stopped, until they are back or [Admin.RetireRelay] is called.
	SilentRelays []RelayInfo `json:"silent_relays,omitempty"`
}

// MemberInfo is one member. Its ID is its broker's too.
type MemberInfo struct {
	ID int `json:"id"`
	Card
	// Banned is about its clients and relays. Its broker goes on.
	Banned bool `json:"banned"`
	// Revoked lists the serial numbers of certificates, in hexadecimal.
	Revoked []string `json:"revoked"`
	// Standing is "voter", "candidate", "leaving", "draining", "participant" or "left".
	Standing string `json:"standing"`
	// Allowance is nil unless it is a participant. CA is then only the key of its CA.
	Allowance *Allowance `json:"allowance,omitempty"`
	// FormerCA is set from ChangeCA until RetireCA.
	FormerCA config.Base64 `json:"former_ca,omitempty"`
}

// RelayInfo is a relay with its latest stream.
type RelayInfo struct {
	Stream   uint64 `json:"stream"`
	Member   string `json:"member"`
	Address  string `json:"address"`
	Embedded bool   `json:"embedded"`
	// Bundles counts those of its stream that have been ordered.
	Bundles uint64 `json:"bundles"`
}

// DescribeCluster returns the configuration in force.
func (c *Client) DescribeCluster(ctx context.Context) (*ClusterInfo, error) {
	answer, err := c.conn.Describe(ctx)
	if err != nil {
		return nil, err
	}
	current := answer.GetCluster()
	roster, err := identity.RosterOf(current)
	if err != nil {
		return nil, err
	}
	terms := config.TermsOf(current)
	info := &ClusterInfo{
		Name: terms.Name, Fingerprint: c.conn.Profile.Cluster.ID.String(), Version: current.Version, Faulty: roster.Faulty(),
		Settings: Settings(terms.Settings), Topics: []TopicConfig{}, Groups: []GroupConfig{}, Relays: []RelayInfo{},
	}
	for _, topic := range terms.Topics {
		info.Topics = append(info.Topics, TopicConfig(topic))
	}
	for _, group := range terms.Groups {
		info.Groups = append(info.Groups, GroupConfig(group))
	}
	own, err := identity.OwnGroupsOf(current)
	if err != nil {
		return nil, err
	}
	for _, g := range own.Groups {
		info.Groups = append(info.Groups, GroupConfig(config.GroupOf(current, g.Group)))
	}
	for id, m := range current.Members {
		member := MemberInfo{id, Card(config.CardOf(m)), m.Banned, []string{}, health.Standing(roster, wire.MemberID(id), m), (*Allowance)(config.AllowanceOf(m)), m.FormerCa}
		for _, serial := range m.Revoked {
			member.Revoked = append(member.Revoked, hex.EncodeToString(serial))
		}
		info.Members = append(info.Members, member)
	}
	for _, s := range answer.GetStreams() {
		info.Relays = append(info.Relays, RelayInfo{s.Id, current.Members[s.Member].Name, s.Address, s.Embedded, s.Next})
	}
	for _, s := range answer.GetSilentRelays() {
		info.SilentRelays = append(info.SilentRelays, RelayInfo{s.Id, current.Members[s.Member].Name, s.Address, s.Embedded, s.Next})
	}
	return info, nil
}

// LaneRange is the offsets [Start, End) that a lane still keeps.
type LaneRange struct {
	Lane  int    `json:"lane"`
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// DescribeTopic returns each lane's range. The answer is ordered with all appends, so
// it covers every event acknowledged before the call.
func (c *Client) DescribeTopic(ctx context.Context, name string) (lanes []LaneRange, err error) {
	o, err := c.conn.CurrentOutline(ctx, name)
	for lane, end := range o.Lanes.GetTopic().GetEnds() {
		lanes = append(lanes, LaneRange{lane, o.Lanes.GetTopic().Starts[lane], end})
	}
	return lanes, err
}

// OffsetsAt returns, for each lane, the first kept offset that was appended at or after
// a time, or else the lane's end. It waits for a time that is still to come, and fails with
// ErrInvalid if that is past ctx's deadline. If retention has passed the time, it returns
// the offsets with an error that matches ErrTrimmed. Lost events that nothing dates count as after it.
func (c *Client) OffsetsAt(ctx context.Context, name string, at time.Time) ([]uint64, error) {
	return c.offsetsAt(ctx, name, at, false)
}

func (c *Client) offsetsAt(ctx context.Context, name string, at time.Time, exact bool) ([]uint64, error) {
	if err := c.conn.AwaitBlockTime(ctx, at); err != nil {
		return nil, err
	}
	_, spans, err := c.locate(ctx, spanQuery{Span: Span{Topic: name, Since: at}, current: true, exact: exact})
	var offsets []uint64
	for _, span := range spans {
		offsets = append(offsets, span.From)
	}
	return offsets, err
}

// ProducerInfo is an open session, or a name whose last session has ended or has been idle for 10 minutes.
type ProducerInfo struct {
	Member  string `json:"member"`
	Session uint64 `json:"session"`
	Name    string `json:"name"` // as the producer chose it
	// Cursor is shown only to the producer's own member.
	Cursor []byte `json:"cursor_base64,omitempty"`
	Open   bool   `json:"open"`
	// These are of a session that has not ended: its certificate's name, the batches that it has
	// appended, and the time since the last.
	Holder  string   `json:"holder"`
	Batches uint64   `json:"batches"`
	Idle    Duration `json:"idle"`
}

// Producers lists one member's producers, oldest first.
func (c *Client) Producers(ctx context.Context, member string) ([]ProducerInfo, error) {
	listed, err := c.conn.Producers(ctx, member, 0)
	var producers []ProducerInfo
	for _, p := range listed {
		producers = append(producers, ProducerInfo{member, p.Session, p.Name, p.Cursor, p.Open && !p.Away, p.Holder, p.Batches, Duration{Duration: time.Duration(p.Idle)}})
	}
	return producers, err
}

// ClusterFile returns the profile's cluster file with the certificate of every change of keys and
// addresses since, and of every recovery. Any member can check it, so it may travel by any route. A member
// whose keys were replaced needs it in order to start. It takes f+1 brokers to show certificates
// that the client's own file lacks, and a quorum to say that there are none.
func (c *Client) ClusterFile(ctx context.Context) ([]byte, error) {
	// Only an ordered read names every recovery that an earlier release made.
	reading, cancel := context.WithTimeout(ctx, min(2*time.Second, blocking.TimeLeft(ctx)/3))
	_, unread := c.conn.Describe(reading)
	cancel()
	chain, err := c.exportChain(ctx, blocking.TimeLeft(ctx))
	if err != nil {
		return nil, err
	}
	known, doubts := c.conn.Profile.Known, c.conn.Core.FirstEraDoubts()
	if later, _ := known.Chain.Outranks(chain); later {
		chain = known.Chain
	}
	file := known.ClusterFile.With(chain)
	if unread == nil {
		file = file.BarredAsIn(c.conn.Cluster())
	}
	if unread == nil && chain.Cluster().Era().Parent == nil {
		file = file.Doubting(doubts)
	}
	return file.After(doubts).Dated(time.Now()), nil
}
