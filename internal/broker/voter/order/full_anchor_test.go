package order_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// refusing has no room for any write while full is set.
type refusing struct {
	disk.FS
	full *bool
}

type refusingFile struct {
	disk.File
	full *bool
}

func (r refusing) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := r.FS.Open(name, mode)
	return refusingFile{f, r.full}, err
}

func (r refusing) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := r.FS.Create(name, mode)
	return refusingFile{f, r.full}, err
}

func (f refusingFile) WriteAt(b []byte, offset int64) (int, error) {
	if *f.full {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

// The log has a vote that the state folder never noted. Were it sent, a backup without it would pass for the latest.
func TestABrokerThatStartsWithNoRoomToNoteItsVotesSendsNoneUntilThereIs(t *testing.T) {
	c := newCluster(t, 4, 1)
	b := c.brokers[3]
	b.state = simhost.NewDisk(1)
	c.run()
	c.brokers[2].process.Kill()
	b.stateFull = true
	c.RunFor(2 * time.Second)
	b.process.Kill()

	votes := 0
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if from == b.id && frame.GetAgreement().GetVote() != nil {
			votes++
		}
	}
	c.start(b)
	if c.RunFor(10 * time.Second); votes > 0 || b.failure != nil {
		t.Fatalf("it has sent %d votes, and stopped with %v", votes, b.failure)
	}
	b.stateFull = false
	c.awaitProgress(20*time.Second, c.brokers[0], b)
}
