// Package aged gives a new cluster a long past, in far less time than that would take to live through. The real state
// machine executes one small block for each second of it, and the real storage writes a chapter for each. One member's
// folders are written so, and all members start from those.
package aged

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// Topic has the old events, so that the load's own topics start empty.
const Topic = "past"

// lanes are few, since each chapter lists every lane that has had an event.
const lanes = 4

// Terms returns those to found a cluster with that is to have a past. Its last blocks vote the given ones' checkpoint_bytes back.
func Terms(t config.Terms) config.Terms {
	everyone := []string{config.Everyone}
	t.Topics = append(t.Topics, config.Topic{Name: Topic, Lanes: lanes, Writers: everyone, Readers: everyone})
	t.Settings.CheckpointBytes = 1
	return t
}

// Past is the folder of one member's files.
type Past string

// Broker is the path of its broker's.
func (p Past) Broker() string { return filepath.Join(string(p), "broker") }

// Store is the path of its kth store's.
func (p Past) Store(k int) string { return filepath.Join(string(p), fmt.Sprint("store-", k)) }

// Spec is what a past is to be.
type Spec struct {
	// Cluster was founded with Terms.
	Cluster          devnet.Dir
	Chapters, Stores int
	// CheckpointBytes is the setting from then on, or 0 for the default.
	CheckpointBytes config.Size
}

// Write makes at least so many chapters, which end about now. It syncs nothing.
func (p Past) Write(spec Spec) error {
	c, err := newChain(spec)
	if err != nil {
		return err
	}
	var work errgroup.Group
	blocks, filings := make(chan block, 64), make([]chan filing, spec.Stores)
	// A stage that fails drains its input, so that the one before it ends.
	work.Go(func() error {
		defer close(blocks)
		return c.play(func(b block) { blocks <- b })
	})
	for k := range filings {
		filings[k] = make(chan filing, 64)
		work.Go(func() error {
			defer drain(filings[k])
			return inFolder(p.Store(k), func(folder disk.FS) error { return writeStore(folder, c, filings[k]) })
		})
	}
	work.Go(func() error {
		defer drain(blocks)
		for _, f := range filings {
			defer close(f)
		}
		return inFolder(p.Broker(), func(folder disk.FS) error { return writeBroker(folder, c, blocks, filings) })
	})
	return work.Wait()
}

func drain[T any](c <-chan T) {
	for range c { //nolint:revive // nothing wants them
	}
}

func inFolder(path string, use func(disk.FS) error) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(use(disk.Unsynced(dir)), dir.Close())
}

// block has a snapshot only if it is the last, since no start reads an earlier one.
type block struct {
	*state.Outcome
	snapshot []byte
}

// filing is a store's part of a chapter.
type filing struct {
	datadir.Filing
	bundles []*batch.Bundle
}

func writeBroker(folder disk.FS, c *chain, blocks <-chan block, stores []chan filing) error {
	dir, err := datadir.Open(folder, c.genesis.ID, 0)
	if err != nil {
		return err
	}
	if len(stores) > 0 {
		dir.NoteStores([]*wire.StoreCondition{{}})
	}
	var bundles []*batch.Bundle
	for b := range blocks {
		dir.History.Add(b.Outcome)
		if bundles = append(bundles, b.Bundles...); !b.Checkpoint {
			continue
		}
		if len(stores) == 0 {
			err = dir.Bundles.Append(bundles)
		}
		chapter := dir.History.Cut()
		if err == nil {
			_, err = dir.WriteCheckpoint(chapter, b.snapshot)
		}
		if err = errors.Join(err, dir.Trim(0, b.Height)); err != nil {
			return err
		}
		f := dir.FilingOf(chapter)
		dir.NoteFiled(f, slices.Repeat([]bool{true}, f.Table.Len()))
		for k, store := range stores {
			store <- filing{f, bundles[len(bundles)*k/len(stores) : len(bundles)*(k+1)/len(stores)]}
		}
		bundles = nil
	}
	return nil
}

// group is how many chapters' bundles a store writes at once, since each write takes a page.
const group = 16

func writeStore(folder disk.FS, c *chain, filings <-chan filing) error {
	store, err := datadir.OpenStore(folder, c.genesis.ID, 0)
	for more := true; more && err == nil; {
		var taken []filing
		var bundles []*batch.Bundle
		for f := range filings {
			if taken, bundles = append(taken, f), append(bundles, f.bundles...); len(taken) == group {
				break
			}
		}
		more, err = len(taken) == group, store.Append(bundles)
		for i := 0; i < len(taken) && err == nil; i++ {
			_, err = store.File(taken[i].Chapter, taken[i].Table)
		}
	}
	return err
}

// Inherit puts the history of one of a Past's folders in a server's new one. Files that are never written again are
// shared by hard links, where the disks allow.
func Inherit(from, to string) error {
	dir, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	// A few names at a time, since all of a machine's servers may be given a million at once.
	for err == nil {
		var names []string
		names, err = dir.Readdirnames(1024)
		for i := 0; i < len(names) && err == nil; i++ {
			err = inheritFile(filepath.Join(from, names[i]), filepath.Join(to, names[i]))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func inheritFile(from, to string) error {
	switch kind, _, _ := strings.Cut(filepath.Base(from), "-"); kind {
	case "chapter", "places":
		if os.Link(from, to) != nil {
			return copyFile(from, to)
		}
	case "bundles", "checkpoint", "restart":
		return copyFile(from, to)
	}
	return nil
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
