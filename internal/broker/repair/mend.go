package repair

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// commitPieces is how often progress within a chapter is made durable.
const commitPieces = 128

// mending is the filling in of one chapter's bundles.
type mending struct {
	*keeper
	filing  datadir.Filing
	lacked  []payloads.Name // at the start, by rising index
	wanted  []payloads.Name // and not yet asked for
	pieces  int
	changed int   // the keeper's changes at the start
	failed  error // why some stay wanted
	done    func(error)
}

// fillBundles first only asks the stores, since most gaps at a voter are of its knowledge. Then it
// offers them the chapter, so that they file what is loose, and fetches what is left.
func (k *keeper) fillBundles(gap datadir.Gap, done func(error)) {
	m := &mending{keeper: k, changed: k.changes, done: done}
	k.onDisk(func() (err error) {
		m.filing, err = k.cfg.Store.Filing(gap.Height)
		return err
	}, func(err error) {
		switch {
		case err != nil:
			done(err)
		case k.cfg.listsStores():
			m.ask()
		default:
			m.offer(m.start)
		}
	})
}

func (m *mending) ask() {
	m.stores.File(m.cfg.Loop, m.filing.Chapter, nil, func(held []bool) {
		if m.cfg.Store.NoteFiled(m.filing, held) {
			m.done(nil)
		} else {
			m.offer(m.start)
		}
	})
}

func (m *mending) offer(then func(lacking []payloads.Name)) {
	f := m.cfg.Store.Again(m.filing)
	m.stores.File(m.cfg.Loop, f.Chapter, f.Table, func(held []bool) {
		m.cfg.Store.NoteFiled(f, held)
		then(f.Lacking(held))
	})
}

func (m *mending) start(lacking []payloads.Name) {
	if len(lacking) == 0 {
		m.done(nil)
		return
	} else if m.refused != nil {
		m.done(m.refused)
		return
	}
	m.cfg.Log.Info("filling in history from peers", "height", m.filing.Height, "bundles", len(lacking))
	m.lacked, m.wanted = lacking, lacking
	m.stream(m.filing.Height, m.goesOn, m.fetchPiece, m.finish)
}

func (m *mending) goesOn() bool {
	// A store that has come may have the rest.
	return len(m.wanted) > 0 && m.refused == nil && m.filing.Height > m.cfg.Store.History.Floor() && m.changes == m.changed
}

func (m *mending) fetchPiece(ended func()) (bytes int) {
	most := maxBundlesAsked
	if identity.NamesStores(m.cfg.Trust.Cluster().Config) {
		most = maxPulled
	}
	count := onePiece(m.wanted, most)
	d := &bundlesDownload{cluster: m.cfg.Trust.Cluster(), height: m.filing.Height, wanted: slices.Clone(m.wanted[:count])}
	m.wanted = m.wanted[count:]
	for _, name := range d.wanted {
		bytes += int(name.Size)
	}
	kept := func(err error) {
		switch m.pieces++; {
		case err != nil:
			m.failed, m.refused = err, err
			ended()
		case m.pieces%commitPieces == 0:
			m.offer(func([]payloads.Name) { ended() })
		default:
			ended()
		}
	}
	m.download(d, func(err error) {
		if errors.Is(err, errNotSupplied) {
			m.failed, err = cmp.Or(m.failed, err), nil
		}
		if len(d.got) == 0 || err != nil {
			kept(err)
		} else {
			m.stores.Mend(m.cfg.Loop, d.got, kept)
		}
	})
	return bytes
}

// onePiece returns how many of the first bundles one ask is for.
func onePiece(names []payloads.Name, most int) (count int) {
	for size := int64(0); count < min(len(names), most) && size < pieceSize; count++ {
		size += int64(names[count].Size)
	}
	return count
}

// download asks a store that is being drained before it asks other members. It leaves in d what is yet to be kept.
func (m *mending) download(d *bundlesDownload, done func(error)) {
	l := m.cfg.Loop
	fetched := func(bool) {
		m.spliceBundles(d, slices.Clone(d.wanted), func() {
			if len(d.wanted) == 0 {
				done(nil)
			} else {
				done(errNotSupplied)
			}
		})
	}
	fromPeers := func() {
		if !identity.NamesStores(d.cluster.Config) {
			m.fetch(d, fetched)
			return
		}
		m.refill(d.wanted, m.peers, func(left []payloads.Name, err error) {
			if d.wanted = left; errors.Is(err, errNotSupplied) {
				m.fromBackup(d, fetched)
			} else {
				done(err)
			}
		})
	}
	if !m.anyStore(wire.StoreCondition_UNLISTED) {
		fromPeers()
		return
	}
	m.stores.Read(l, payloads.Wholes(d.wanted), func(found [][]byte) {
		var v verdict
		l.Go(func() { v = d.keep(found) }, func() {
			if v == complete {
				done(nil)
			} else {
				fromPeers()
			}
		})
	})
}

func (m *mending) finish() {
	m.offer(func(lacking []payloads.Name) {
		switch {
		case len(lacking) == 0 || m.changes != m.changed || m.filing.Height <= m.cfg.Store.History.Floor():
			m.done(nil)
		case slices.ContainsFunc(lacking, m.lackedAtStart):
			m.done(cmp.Or(m.failed, datadir.ErrFull)) // a store that took them had no room to file them
		default:
			m.done(datadir.ErrDamaged) // found meanwhile
		}
	})
}

func (m *mending) lackedAtStart(n payloads.Name) bool {
	_, found := slices.BinarySearchFunc(m.lacked, n, func(a, b payloads.Name) int { return cmp.Compare(a.Index, b.Index) })
	return found
}

// bundlesDownload keeps what each peer has, since several may each lack some.
type bundlesDownload struct {
	cluster *identity.Cluster
	height  uint64
	wanted  []payloads.Name
	got     []*batch.Bundle
}

func (d *bundlesDownload) next() *wire.RepairAsk {
	return askBundles(wire.RepairAsk_BUNDLES, d.height, d.wanted)
}

func askBundles(kind wire.RepairAsk_Kind, height uint64, names []payloads.Name) *wire.RepairAsk {
	ask := &wire.RepairAsk{Kind: kind, Height: height}
	for _, n := range names {
		ask.Bundles = append(ask.Bundles, n.Index)
	}
	return ask
}

func (d *bundlesDownload) take(a answer) verdict { return d.keep(a.bundles()) }

func (a answer) bundles() (found [][]byte) {
	rest := a.body
	for _, size := range a.head.GetSizes() {
		if int64(size) > int64(len(rest)) {
			break
		}
		found, rest = append(found, rest[:size]), rest[size:]
	}
	return found
}

// keep is given what was found for the first of the wanted bundles.
func (d *bundlesDownload) keep(found [][]byte) verdict {
	d.wanted = slices.DeleteFunc(d.wanted, func(w payloads.Name) bool {
		if len(found) == 0 {
			return false
		}
		stored := found[0]
		found = found[1:]
		return d.keepOne(w, stored)
	})
	if len(d.wanted) > 0 {
		return tryAnother
	}
	return complete
}

// keepOne reports whether some bytes are the bundle that is named.
func (d *bundlesDownload) keepOne(name payloads.Name, stored []byte) bool {
	b, err := batch.ParseBundle(stored)
	// The hash leaves out the relay's signature, so that must be checked too.
	if err != nil || b.Ref != name.Ref || !b.VerifyKept(d.cluster) {
		return false
	}
	d.got = append(d.got, b)
	return true
}
