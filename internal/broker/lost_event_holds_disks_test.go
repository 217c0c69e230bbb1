package broker_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// fillPastALostEvent damages a quiet topic's only event on the first so many disks, and then sends another topic more than they hold.
func fillPastALostEvent(t *testing.T, damaged int) {
	const value = "the quiet topic's only event"
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	l.appendBoth(value)
	l.appendMany(40, 100_000)
	for id, n := range l.Nodes[:damaged] {
		n.Kill()
		names, _ := n.Machine.Disk.Mount().List()
		for _, name := range names {
			data, _ := disk.ReadFile(n.Machine.Disk.Mount(), name)
			if at := bytes.Index(data, []byte(value)); at >= 0 && strings.HasPrefix(name, "bundles-") {
				n.Machine.Disk.FlipBit(name, int64(at))
			}
		}
		l.Restart(wire.MemberID(id))
	}
	l.appendMany(smallDisk/100_000, 100_000)
}

func TestAnEventThatOneBrokerStillHasHoldsNoDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and is slow under the race detector")
	}
	fillPastALostEvent(t, 3)
}

func TestAnEventThatEveryBrokerHasLostHoldsNoDisk(t *testing.T) {
	known.Bug(t)
	fillPastALostEvent(t, 4)
}
