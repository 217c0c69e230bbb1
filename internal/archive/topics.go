package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// topicsObject has a line for each topic. No topic's name starts so.
	topicsObject = "_topics"
	// listTries is far above the rounds that rivals need, since each adds all of its own topics at once.
	listTries = 64
	// maxListed is a topic a day for over a century. It bounds what a false list can cost.
	maxListed = 1 << 16
)

// listedTopics returns what the bucket says, which only the heads can bear out.
func listedTopics(ctx context.Context, b bucket.Bucket) ([]string, error) {
	_, names, err := readList(ctx, b)
	return names, err
}

func readList(ctx context.Context, b bucket.Bucket) (stored []byte, names []string, err error) {
	stored, err = b.Get(ctx, topicsObject, 0, maxObject)
	text := string(stored)
	for name := range strings.FieldsSeq(text) {
		if identity.CheckName("topic", name) != nil {
			continue
		} else if names = append(names, name); len(names) > maxListed {
			return nil, nil, fmt.Errorf("%s names over %d topics: if that is false, delete it, and it is made again, or else begin another archive", topicsObject, maxListed)
		}
	}
	if err == nil && text != strings.Join(names, "\n")+"\n" {
		err = fmt.Errorf("%s: %w", topicsObject, ErrChanged)
	}
	return stored, names, err
}

// list adds topics to the bucket's list, which other keepers and processes add to meanwhile.
func list(ctx context.Context, b bucket.Bucket, more ...string) error {
	for try := 1; ; try++ {
		stored, old, err := readList(ctx, b)
		names := union(old, more)
		if isFault(err) || err == nil && !slices.Equal(names, old) {
			err = b.Replace(ctx, topicsObject, stored, []byte(strings.Join(names, "\n")+"\n"))
		}
		if !errors.Is(err, bucket.ErrReplaced) || try == listTries {
			return err
		}
		_ = sleep(ctx, rand.N(time.Duration(try)*time.Millisecond)) //nolint:gosec // it only spreads rivals out
	}
}

// headedBeyond returns the topics that have a head, apart from some. A list is written after a head, so a kill can leave it short,
// as can a service without conditional puts and the archivers of earlier releases.
func headedBeyond(ctx context.Context, b bucket.Bucket, known []string, passOver func(error) bool) (names []string, _ error) {
	folders, err := b.Folders(ctx)
	if err != nil && !passOver(err) {
		return nil, fmt.Errorf("cannot tell which topics the archive has: %w", err)
	}
	for _, name := range folders {
		if identity.CheckName("topic", name) != nil || slices.Contains(known, name) {
			continue
		}
		stored, err := folder{b, name}.get(ctx, headObject, 0, maxObject)
		if err == nil && !namesAnother(stored, name) || errors.Is(err, bucket.ErrUnreadable) {
			names = append(names, name)
		} else if err != nil && !passOver(err) {
			return nil, err
		}
	}
	return union(names), nil
}

func absent(err error) bool { return errors.Is(err, bucket.ErrNotFound) }

func outOfSight(err error) bool { return absent(err) || errors.Is(err, bucket.ErrRefused) }

// namesAnother reports whether a head is another topic's, as in a folder that an operator has set aside.
func namesAnother(stored []byte, name string) bool {
	signed, h := &wire.ArchiveSigned{}, &wire.ArchiveHead{}
	if wire.Decode(stored, signed) != nil || wire.DecodeAtMost(maxHeadFields, signed.Body, h) != nil {
		return false
	}
	named := h.Attested.GetAttested().GetAnswer().GetTopic()
	return named != nil && named.Name != name
}

// openAll opens the topics that the bucket lists or has a head of, that any of their heads lists, or that the cluster file has a head's member archive.
// One that a recovery has given up comes with no steps.
func openAll(ctx context.Context, b bucket.Bucket, chain *identity.Chain) (topics []*Topic, faults []error) {
	names, err := listedTopics(ctx, b)
	if err != nil {
		faults = append(faults, fmt.Errorf("this is no whole archive: %w", err))
	}
	headed, unseen := headedBeyond(ctx, b, names, outOfSight)
	if names = append(names, headed...); unseen != nil {
		faults = append(faults, unseen)
	} else if _, err := headedBeyond(ctx, b, names, absent); errors.Is(err, bucket.ErrRefused) {
		faults = append(faults, fmt.Errorf("this may lack a topic that %s does not name, so run it again with a key that may list and read all of the archive: %w", topicsObject, err))
	}
	expect := func(member func(uint32) bool, more ...string) {
		for _, config := range chain.Cluster().Config.Topics {
			if !config.Deleted && slices.ContainsFunc(identity.ArchivesOf(config), member) {
				more = append(more, config.Name)
			}
		}
		for _, name := range more {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	expect(func(uint32) bool { return isFault(err) })
	for opened := 0; opened < len(names); { // which grow meanwhile
		t, signed, err := readHead(ctx, folder{b, names[opened]}, chain)
		if err == nil {
			if err = t.current(signed); errors.Is(err, errGivenUp) {
				t.First, err = t.End, nil
			}
		}
		if opened++; err != nil {
			faults = append(faults, err)
		} else {
			topics = append(topics, t)
			expect(func(m uint32) bool { return wire.MemberID(m) == t.Member }, slices.Clip(t.head.Topics)...)
		}
	}
	return topics, faults
}
