package broker_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAStoreThatComesBackWithoutAFewOfManyChaptersGetsThemAgain(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = keepAll()
		identitytest.Stores(0, 0, 0, 1)(c)
	})
	l.appendMany(110, 25_000)
	l.Nodes[3].Stores[0].Kill()
	folder := l.storeDisk(3, 0).Mount()
	names, err := folder.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "places-") })
	if err != nil || len(names) < 100 {
		t.Fatalf("the store has %d chapters: %v", len(names), err)
	}
	for _, i := range []int{2, 50, 51, 95} {
		if err := folder.Remove(names[i]); err != nil {
			t.Fatal(err)
		}
	}
	l.RestartStore(3, 0)
	l.expectStored(0)
}
