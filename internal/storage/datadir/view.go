package datadir

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// View is a stopped broker's or store's folder, opened for reading alone.
type View struct {
	*Dir         // nil for a store's
	Store *Store // nil for a broker's
	Label Label
	// Manifest is nil unless the folder is a backup.
	Manifest *Manifest
}

// Loose returns the bundles that are in no chapter.
func (v *View) Loose() []batch.Ref {
	if v.Label.IsStore() {
		return v.Store.Loose()
	}
	return v.Bundles.Loose()
}

// OpenView changes no file, and nor may its caller.
func OpenView(folder disk.FS) (*View, error) {
	var in Inspection
	if err := in.readLabel(folder); err != nil {
		return nil, err
	} else if in.Label == nil {
		return nil, fmt.Errorf("%w: its %s is damaged, so whose it is cannot be told", ErrForeign, labelName)
	}
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	v := &View{Label: *in.Label}
	if v.Label.IsBackup() {
		if v.Manifest, names, err = finishedBackup(folder, names); err != nil {
			return nil, err
		}
	}
	if v.Label.IsStore() {
		v.Store, err = loadStore(folder, names)
	} else if v.Dir, err = load(folder, names); err == nil {
		v.Votes, err = votelog.OpenView(folder, names)
	}
	return v, err
}
