package liar

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

const (
	// gapAfter is how many bundles a relay that leaves gaps sends to each broker before one.
	gapAfter = 50
	// replayDepth is how many batches back a replaying relay reaches.
	replayDepth = 16

	pullsEvery   = 5 * time.Millisecond
	pullsAtATime = 16
)

// filterBundles has the embedded relay send a broker only the bundles that keep accepts.
func (l *liar) filterBundles(told func(), open func(to wire.MemberID) (keep func(bundle []byte) bool)) {
	l.tap(channel.Stream, func(c link) tap {
		if c.served {
			return tap{}
		}
		keep := open(c.Peer().Member)
		return tap{out: func(f transport.Frame) {
			if len(f.Body) > 0 && !keep(f.Body) {
				told()
				return
			}
			c.Send(f.Head, f.Body)
		}}
	})
}

// sendToFew keeps its relay's bundles from f honest brokers. They are ordered all the same, so those must pull.
func sendToFew(l *liar, told func()) {
	starved := l.honestVoters()[:l.Trust.Cluster().Faulty()]
	l.filterBundles(told, func(to wire.MemberID) func([]byte) bool {
		return func([]byte) bool { return !slices.Contains(starved, to) }
	})
}

// sendGaps has its relay hold a bundle back from everyone, and go on with later ones.
func sendGaps(l *liar, told func()) {
	l.filterBundles(told, func(wire.MemberID) func([]byte) bool {
		return func(bundle []byte) bool {
			b, err := batch.ParseBundle(bundle)
			return err != nil || b.Number%gapAfter != gapAfter-1
		}
	})
}

// replayBatches has its relay submit an earlier batch again after each new one.
func replayBatches(l *liar, told func()) {
	l.tap(channel.Produce, func(link) tap {
		var seen []transport.Frame
		return tap{in: func(f transport.Frame, receive receiver) (func(), error) {
			fresh, err := receive(f)
			if err != nil {
				return nil, err
			}
			seen = append(seen[max(0, len(seen)-replayDepth):], f)
			again, err := receive(seen[0])
			told()
			return func() {
				for _, step := range []func(){fresh, again} {
					if step != nil {
						step()
					}
				}
			}, err
		}}
	})
}

// skipBatches has its relay lose every third batch, and submit those that follow it.
func skipBatches(l *liar, told func()) {
	l.tap(channel.Produce, func(link) tap {
		count := 0
		return tap{in: func(f transport.Frame, receive receiver) (func(), error) {
			if count++; count%3 == 0 {
				told()
				return nil, nil
			}
			return receive(f)
		}}
	})
}

// forgeResults has its relay move an event in a result that shares a later one's proof.
func forgeResults(l *liar, told func()) {
	l.tap(channel.Produce, func(c link) tap {
		return tap{out: func(f transport.Frame) {
			var m wire.ToProducer
			var first wire.BatchResult
			if wire.Decode(f.Head, &m) == nil && len(m.Earlier) > 0 && wire.Decode(m.Earlier[0], &first) == nil && len(first.Offsets) > 0 {
				told()
				first.Offsets[0]++
				m.Earlier[0] = wire.Encode(&first)
				f.Head = wire.Encode(&m)
			}
			c.Send(f.Head, f.Body)
		}}
	})
}

// answerPulls changes each bundle that another broker pulls.
func (l *liar) answerPulls(told func(), change func(bundle []byte) []byte) {
	open := func(c link) tap {
		if !c.served {
			return tap{}
		}
		return tap{out: func(f transport.Frame) {
			if len(f.Body) > 0 {
				told()
				f.Body = change(f.Body)
			}
			c.Send(f.Head, f.Body)
		}}
	}
	l.tap(pull.Channel, open)
	l.tap(pull.HistoryChannel, open)
	l.tap(pull.FollowerChannel, open)
}

// denyBundles says that it does not have the bundles that it reported.
func denyBundles(l *liar, told func()) { l.answerPulls(told, func([]byte) []byte { return nil }) }

// forgeBundles answers pulls in turn with a changed bundle, and with the true one that was pulled before.
func forgeBundles(l *liar, told func()) {
	var stale []byte
	l.answerPulls(told, func(bundle []byte) []byte {
		if answer := stale; answer != nil {
			stale = nil
			return answer
		}
		stale = slices.Clone(bundle)
		bundle[len(bundle)-1] ^= 1
		return bundle
	})
}

// floodPulls asks every other broker for a bundle again and again, and throws the answers away.
func floodPulls(l *liar, told func()) {
	var wanted atomic.Pointer[[]byte] // an encoded wire.Pull
	learn := func(parse func([]byte) (*batch.Bundle, error)) func(link) tap {
		return func(link) tap {
			return tap{in: func(f transport.Frame, receive receiver) (func(), error) {
				if len(f.Body) > 0 && wanted.Load() == nil {
					if b, err := parse(f.Body); err == nil {
						wanted.Store(new(wire.Encode(&wire.Pull{Stream: uint64(b.Stream), Number: b.Number, Hash: b.Hash[:]})))
					}
				}
				return receive(f)
			}}
		}
	}
	l.tap(channel.Stream, learn(batch.ParseBundle))
	l.tapPassed(learn(batch.ParseManifest))
	l.tap(pull.Channel, func(c link) tap {
		if c.served {
			return tap{}
		}
		ticker := loop.Every(c.loop, pullsEvery, func() {
			for i, pull := 0, wanted.Load(); i < pullsAtATime && pull != nil && l.Active(); i++ {
				c.Send(*pull)
				told()
			}
		})
		return tap{closed: ticker.Stop, in: func(f transport.Frame, receive receiver) (func(), error) {
			if pull := wanted.Load(); pull != nil && bytes.Equal(f.Head, *pull) {
				return nil, nil
			}
			return receive(f)
		}}
	})
}

// bundleFiles starts the names of the files that hold payloads.
const bundleFiles = "bundles"

// reportUnstored throws bundles away in place of writing them, so the broker reports what it does not hold.
func reportUnstored(l *liar, told func()) {
	l.Disk = forgetfulDisk{l.Disk, func() bool {
		if !l.Active() {
			return false
		}
		told()
		return true
	}}
}

type forgetfulDisk struct {
	disk.FS
	forget func() bool
}

func (d forgetfulDisk) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || !strings.HasPrefix(name, bundleFiles) {
		return f, err
	}
	return forgetfulFile{f, d.forget}, nil
}

type forgetfulFile struct {
	disk.File
	forget func() bool
}

func (f forgetfulFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.forget() {
		return len(b), nil
	}
	return f.File.WriteAt(b, offset)
}
