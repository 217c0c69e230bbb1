// Package steps is an archiver's end of the cluster. It builds each step of a topic from its own member's
// servers, so that they hash nothing for it, and more archivers go faster.
//
// A step is checked against its seal, but that is only the word of the member's broker until Attest covers it.
// Nothing is tried again: the caller does that.
package steps

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// One read of bundles ends at readBytes or readBundles, and so many reads are under way for each step.
const readBytes, readBundles, readsAhead = 1 << 20, 256, 6

// Source is safe for concurrent use, and ends with its connection.
type Source struct {
	conn    *blocking.Conn
	servers []*server // the voter first; they belong to the loop
}

// Open refuses a certificate that may not archive.
func Open(conn *blocking.Conn) (*Source, error) {
	return &Source{conn: conn}, blocking.Refused(conn.Cluster().ArchiverDenial(conn.Core.Credential.Peer))
}

// Trust follows the cluster's configuration.
func (s *Source) Trust() *identity.Trust { return s.conn.Core.Trust }

// Describe is ordered. The topic keeps the steps above the floor, and the retention names the newest step and checkpoint.
func (s *Source) Describe(ctx context.Context, name string) (_ *wire.Topic, _ *wire.TopicInfo, floor uint64, _ error) {
	current, err := s.conn.Describe(ctx)
	if err != nil {
		return nil, nil, 0, err
	} else if identity.RulesOf(current.GetCluster()) < identity.FifthRules {
		return nil, nil, 0, blocking.Refused(errors.New("archives take version 5 of the rules: run tallylog cluster upgrade"))
	}
	for _, topic := range current.GetCluster().GetTopics() {
		if topic.Name == name { // even if it is deleted
			result, err := s.conn.Submit(ctx, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic.Id}}})
			return topic, result.GetTopic(), result.GetFloor(), err
		}
	}
	return nil, nil, 0, blocking.Refused(fmt.Errorf("topic %q %w", name, client.ErrNotFound))
}

// Seal returns that of the step which ends at a height.
func (s *Source) Seal(ctx context.Context, topic wire.TopicID, height uint64) (*wire.ExtractSeal, error) {
	_, seal, err := s.summary(ctx, topic, height)
	return seal, err
}

// summary returns that of a step's extract if the broker has made one, or else of its chapter.
func (s *Source) summary(ctx context.Context, topic wire.TopicID, height uint64) (*chapter.Summary, *wire.ExtractSeal, error) {
	for _, of := range []wire.TopicID{topic, 0} {
		encoded, err := s.index(ctx, &wire.RepairAsk{Kind: wire.RepairAsk_SUMMARY, Topic: uint32(of), Height: height})
		if err != nil {
			return nil, nil, err
		}
		summary, err := chapter.ParseSummary(encoded)
		for i := 0; err == nil && i < len(summary.Seals); i++ {
			if seal := summary.Seals[i]; wire.TopicID(seal.Topic) == topic && seal.Height == height {
				return summary, seal, nil
			}
		}
	}
	return nil, nil, s.absent(ctx, topic, height)
}

// absent says why a step cannot be had.
func (s *Source) absent(ctx context.Context, topic wire.TopicID, height uint64) error {
	if _, _, floor, err := s.Describe(ctx, s.conn.Cluster().Topic(topic).GetName()); err == nil && height <= floor {
		return fmt.Errorf("the step at block %d is %w", height, client.ErrTrimmed)
	}
	return fmt.Errorf("this member's servers do not yet have all of the step at block %d", height)
}

// Extract returns a step that matches its seal. It lacks only events that are voted lost, or that retention has cut off.
func (s *Source) Extract(ctx context.Context, seal *wire.ExtractSeal) (*chapter.Summary, []byte, error) {
	topic := wire.TopicID(seal.Topic)
	summary, own, err := s.summary(ctx, topic, seal.Height)
	if err != nil {
		return nil, nil, err
	} else if extract.Last(own) != extract.Last(seal) {
		return nil, nil, chapter.ErrUnsealed
	}
	body, err := s.body(ctx, summary, topic)
	if err == nil && summary.Topic == 0 {
		summary, body, err = s.build(ctx, seal, summary, body)
	} else if err == nil {
		summary, body, err = s.check(ctx, summary, body)
	}
	if errors.Is(err, datadir.ErrMissing) {
		err = s.absent(ctx, topic, seal.Height)
	}
	return summary, body, err
}

// body leaves out the pieces that have only other topics' rows.
func (s *Source) body(ctx context.Context, summary *chapter.Summary, topic wire.TopicID) ([]byte, error) {
	var pieces []int
	for i, own := 0, summary.RowsOf(topic); i < summary.Pieces(); i++ {
		if p := summary.Piece(i); p.Offset < summary.AllRows().Offset || p.Offset < own.Offset+own.Length && own.Offset < p.Offset+p.Length {
			pieces = append(pieces, i)
		}
	}
	body := make([]byte, summary.BodySize)
	return body, inOrder(pieces, func(i int) ([]byte, error) {
		return s.index(ctx, &wire.RepairAsk{Kind: wire.RepairAsk_PIECE, Topic: uint32(summary.Topic), Height: summary.Height, Piece: uint32(i)})
	}, func(i int, piece []byte) error {
		if at := summary.Piece(i); int64(copy(body[at.Offset:], piece)) != at.Length {
			return datadir.ErrMissing
		}
		return nil
	})
}

func (s *Source) check(ctx context.Context, summary *chapter.Summary, body []byte) (*chapter.Summary, []byte, error) {
	var cut *wire.Cut
	if summary.Cut {
		_, info, _, err := s.Describe(ctx, s.conn.Cluster().Topic(summary.Topic).GetName())
		if err != nil {
			return nil, nil, err
		}
		cut = &wire.Cut{Topic: uint32(summary.Topic), Height: summary.Height, Starts: info.GetStarts()}
	}
	return chapter.CheckExtract(summary, body, cut, s.conn.Cluster().Lost())
}

func (s *Source) build(ctx context.Context, seal *wire.ExtractSeal, summary *chapter.Summary, body []byte) (*chapter.Summary, []byte, error) {
	build, names, err := datadir.NewBuild(seal, summary, body)
	if err != nil {
		return nil, nil, err
	}
	var reads [][]payloads.Name
	for len(names) > 0 {
		count := 0
		for size := uint32(0); count < min(len(names), readBundles) && size < readBytes; count++ {
			size += names[count].Size
		}
		reads, names = append(reads, names[:count]), names[count:]
	}
	pace := rate.NewLimiter(paceOf(seal, len(reads)), 1)
	err = inOrder(reads, func(names []payloads.Name) ([][]byte, error) {
		if err := pace.Wait(ctx); err != nil {
			return nil, err
		}
		return s.bundles(ctx, names)
	}, func(_ []payloads.Name, found [][]byte) error {
		for _, bundle := range found {
			build.Add(bundle)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return build.Finish(s.conn.Cluster().Lost())
}

// paceOf spreads the reads of a new step over most of the time that it took to fill. Every member's archiver
// starts at the same checkpoint, so a burst would slow a whole quorum's disks at once.
func paceOf(seal *wire.ExtractSeal, reads int) rate.Limit {
	const longest = time.Second
	if time.Since(time.Unix(0, seal.Time)).Abs() > 4*longest {
		return rate.Inf
	}
	return rate.Every(min(time.Duration(seal.Time-seal.Since), longest) * 2 / 3 / time.Duration(max(reads, 1)))
}

// inOrder fetches a few items ahead of the one in use.
func inOrder[T, R any](items []T, fetch func(T) (R, error), use func(T, R) error) error {
	uses := make([]chan func() error, len(items))
	for i, asked := 0, 0; i < len(items); i++ {
		for ; asked < min(len(items), i+readsAhead); asked++ {
			item, ready := items[asked], make(chan func() error, 1)
			uses[asked] = ready
			go func() {
				if result, err := fetch(item); err != nil {
					ready <- func() error { return err }
				} else {
					ready <- func() error { return use(item, result) }
				}
			}()
		}
		if err := (<-uses[i])(); err != nil {
			return err
		}
	}
	return nil
}

// Attest has f+1 voters or more sign a topic's last seal as of a checkpoint. evidence.OpenSeal checks the result.
func (s *Source) Attest(ctx context.Context, topic wire.TopicID, height uint64) (*wire.AttestedSeal, error) {
	attested, err := s.conn.Ask(ctx, &wire.Query{Height: height, Attest: true, TimeSteps: s.conn.Cluster().Rules() >= identity.SixthRules, Question: &wire.Query_SealOf{SealOf: uint32(topic)}})
	if err != nil {
		return nil, err
	}
	c := s.conn.Cluster()
	a := &wire.AttestedSeal{Attested: attested, Opening: c.Era().Opening}
	_, _, err = evidence.OpenSeal(c, a) // an era may have opened since
	return a, err
}

// Ask puts any other query.
func (s *Source) Ask(ctx context.Context, q *wire.Query) (*wire.Attested, error) {
	return s.conn.Ask(ctx, q)
}

// Claim lets retention pass a step, once the archive's head for it is stored. It changes nothing unless the member is listed.
func (s *Source) Claim(ctx context.Context, seal *wire.ExtractSeal, attested *wire.AttestedSeal) error {
	link := extract.Last(seal)
	signed, era, err := evidence.OpenSeal(s.conn.Cluster(), attested)
	if err != nil || link.Height == 0 {
		return err
	} else if link.Hash != signed.Hash {
		return chapter.ErrUnsealed
	}
	return s.claim(ctx, &wire.ArchiveClaim{Topic: seal.Topic, Era: era.Serial, Height: link.Height, Time: seal.Time, Seal: link.Hash[:]})
}

// Checked says that some shares of a topic's due steps in an era have just been read back, up to a height.
func (s *Source) Checked(ctx context.Context, era *identity.Era, topic wire.TopicID, height, shares uint64) error {
	return s.claim(ctx, &wire.ArchiveClaim{Topic: uint32(topic), Era: era.Serial, Seal: make([]byte, proof.Size), Checked: height, Shares: shares})
}

// Withdraw takes back all that the member has claimed of a topic.
func (s *Source) Withdraw(ctx context.Context, topic wire.TopicID) error {
	return s.claim(ctx, &wire.ArchiveClaim{Topic: uint32(topic), Era: s.conn.Cluster().Era().Serial, Seal: make([]byte, proof.Size)})
}

func (s *Source) claim(ctx context.Context, claim *wire.ArchiveClaim) error {
	_, err := s.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Claim{Claim: wire.Encode(claim)}})
	return err
}
