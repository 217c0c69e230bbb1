package datadir

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/broker/datadir/votelog"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// View is a stopped broker's folder, opened for reading alone.
type View struct {
	*Dir
	Label Label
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
	s, err := load(folder, names)
	if err != nil {
		return nil, err
	}
	s.Votes, err = votelog.OpenView(folder, names)
	return &View{s, *in.Label}, err
}
