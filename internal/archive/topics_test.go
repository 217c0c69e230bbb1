package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// wantAllListed has writers that share nothing but the bucket add a topic each.
func wantAllListed(t *testing.T, b bucket.Bucket) {
	var writers sync.WaitGroup
	var want []string
	for i := range 10 {
		name := fmt.Sprint("topic-", i)
		want = append(want, name)
		writers.Go(func() {
			if err := list(t.Context(), b, name); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if got, err := listedTopics(t.Context(), b); err != nil || !slices.Equal(got, want) {
		t.Errorf("the list has %v: %v", got, err)
	}
}

func TestTopicsThatAreListedAtOnceAllStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newMemory()
		b.delay = 30 * time.Millisecond // so all read before any writes
		wantAllListed(t, b)
	})
	b, err := bucket.Open(t.TempDir(), bucket.Access{})
	must(t, err)
	wantAllListed(t, b)
}

// getOnly is a bucket as a key sees it that may not list.
type getOnly struct{ *memory }

func (getOnly) Folders(context.Context) ([]string, error) { return nil, bucket.ErrRefused }

// The list may be short, and the source may be deleted after a copy that succeeds.
func TestAKeyThatMayNotListGoesByTheListButPassesNothingForWhole(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(2)
		b, to := getOnly{newMemory()}, newMemory()
		must(c, c.archiver(b, 0).Run(c.Context()))
		must(c, c.verify(b.memory))
		b.objects["refunds/head"] = []byte("damaged, and of a topic that the list lacks")
		wantError(c, c.verify(b), "may lack a topic")
		wantError(c, c.copy(b, to), "may lack a topic")
		c.wantWhole(to, 0)
	})
}

func TestOnlyAFolderWithAHeadThatMayBeItsOwnIsATopic(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		b := c.archive(newMemory())
		b.objects["set-aside/head"], b.objects["notes/readme"] = b.objects[topic+"/head"], []byte("text")
		c.wantWhole(c.archive(b), 0)
		b.objects["refunds/head"] = []byte("damaged")
		wantError(c, c.verify(b), "refunds/head")
	})
}

// partSighted is a bucket as a key sees it that may list, but not get what is under refunds.
type partSighted struct{ *memory }

func (b partSighted) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(name, "refunds/") {
		return nil, bucket.ErrRefused
	}
	return b.memory.Get(ctx, name, offset, length)
}

func TestACopyFailsIfItsKeyMayNotSeeWhetherAFolderIsATopic(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		b, to := c.archive(newMemory()), newMemory()
		b.objects["refunds/head"] = []byte("of a topic that the list lacks")
		wantError(c, c.copy(partSighted{b}, to), "may lack a topic")
		c.wantWhole(to, 0)
	})
}

func TestNoTopicIsLeftOffALongList(t *testing.T) {
	b, c := newMemory(), identitytest.New(4, 1).Cluster
	var want []string
	for i := range 1100 {
		want = append(want, fmt.Sprintf("%064d", i))
	}
	must(t, list(t.Context(), b, want[1:]...))
	must(t, list(t.Context(), b, want[0]))
	if got, err := Topics(t.Context(), b, c, 0, true); err != nil || !slices.Equal(got, want) {
		t.Errorf("an archiver keeps up %d topics of %d: %v", len(got), len(want), err)
	}
	b.objects[topicsObject] = []byte(strings.Repeat("a\n", maxListed+1))
	if _, err := Topics(t.Context(), b, c, 0, true); err == nil {
		t.Error("a list past the limit was taken in part")
	}
}
