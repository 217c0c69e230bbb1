package repair

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// commitSteps is how often progress within a chapter is made durable.
const commitSteps = 32

// mending is the filling in of one chapter's bundles.
type mending struct {
	*keeper
	filing  datadir.Filing
	lacked  []payloads.Name // at the start, by rising index
	wanted  []payloads.Name // and not yet asked for
	steps   int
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
		case k.listsStores():
			m.ask()
		default:
			m.offer(m.start)
		}
	})
}

func (m *mending) ask() {
	m.cfg.Stores.File(m.cfg.Loop, m.filing.Chapter, nil, func(held []bool) {
		if m.cfg.Store.NoteFiled(m.filing, held) {
			m.done(nil)
		} else {
			m.offer(m.start)
		}
	})
}

func (m *mending) offer(then func(lacking []payloads.Name)) {
	f := m.cfg.Store.Again(m.filing)
	m.cfg.Stores.File(m.cfg.Loop, f.Chapter, f.Table, func(held []bool) {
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
	m.step()
}

func (m *mending) step() {
	// A store that has come may have the rest.
	if len(m.wanted) == 0 || m.filing.Height <= m.cfg.Store.History.Floor() || m.changes != m.changed {
		m.finish()
		return
	}
	var downloads []*bundlesDownload
	var bytes int64
	most := maxBundlesAsked
	if identity.NamesStores(m.cfg.Trust.Cluster().Config) {
		most = pull.MaxAsked / stepPieces // since all may be pulled from one peer, which hangs up on more
	}
	for len(downloads) < stepPieces && len(m.wanted) > 0 {
		count, size := onePiece(m.wanted, most)
		downloads = append(downloads, &bundlesDownload{cluster: m.cfg.Trust.Cluster(), height: m.filing.Height, wanted: slices.Clone(m.wanted[:count])})
		m.wanted, bytes = m.wanted[count:], bytes+size
	}
	goOn, left := m.paced(bytes, m.step), len(downloads)
	var refused error
	for _, d := range downloads {
		m.download(d, func(err error) {
			if errors.Is(err, errNotSupplied) {
				m.failed = err
			} else {
				refused = cmp.Or(refused, err)
			}
			if left--; left == 0 {
				m.put(downloads, refused, goOn)
			}
		})
	}
}

// onePiece returns how many of the first bundles one ask is for, and their bytes.
func onePiece(names []payloads.Name, most int) (count int, size int64) {
	for ; count < min(len(names), most) && size < pieceSize; count++ {
		size += int64(names[count].Size)
	}
	return count, size
}

// download asks a store that is being drained before it asks other members. It leaves in d what is yet to be kept.
func (m *mending) download(d *bundlesDownload, done func(error)) {
	l := m.cfg.Loop
	fromPeers := func() {
		if identity.NamesStores(d.cluster.Config) {
			m.refill(d.wanted, m.peers, done)
			return
		}
		fetch(l, d, m.peers, func(ok bool) {
			if ok {
				done(nil)
			} else {
				done(errNotSupplied)
			}
		})
	}
	if !m.anyStore(wire.StoreCondition_UNLISTED) {
		fromPeers()
		return
	}
	m.cfg.Stores.Read(l, payloads.Wholes(d.wanted), func(found [][]byte) {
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

// put ends a step. refused is why a store did not keep what it pulled.
func (m *mending) put(downloads []*bundlesDownload, refused error, goOn func()) {
	var got []*batch.Bundle
	for _, d := range downloads {
		got = append(got, d.got...)
	}
	kept := func(err error) {
		switch m.steps++; {
		case err != nil:
			m.failed, m.refused = err, err
			m.finish()
		case m.steps%commitSteps == 0:
			m.offer(func([]payloads.Name) { goOn() })
		default:
			goOn()
		}
	}
	if len(got) == 0 || refused != nil {
		kept(refused)
	} else {
		m.cfg.Stores.Mend(m.cfg.Loop, got, kept)
	}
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
	ask := &wire.RepairAsk{Kind: wire.RepairAsk_BUNDLES, Height: d.height}
	for _, w := range d.wanted {
		ask.Bundles = append(ask.Bundles, w.Index)
	}
	return ask
}

func (d *bundlesDownload) take(a answer) verdict {
	var found [][]byte
	for _, size := range a.head.GetSizes() {
		if int64(size) > int64(len(a.body)) {
			break
		}
		found, a.body = append(found, a.body[:size]), a.body[size:]
	}
	return d.keep(found)
}

// keep is given what was found for the first of the wanted bundles.
func (d *bundlesDownload) keep(found [][]byte) verdict {
	d.wanted = slices.DeleteFunc(d.wanted, func(w payloads.Name) bool {
		if len(found) == 0 {
			return false
		}
		b, err := batch.ParseBundle(found[0])
		// The hash leaves out the relay's signature, so that must be checked too.
		if found = found[1:]; err != nil || b.Ref != w.Ref || !b.VerifyKept(d.cluster) {
			return false
		}
		d.got = append(d.got, b)
		return true
	})
	if len(d.wanted) > 0 {
		return tryAnother
	}
	return complete
}
