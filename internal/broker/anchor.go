package broker

import "fmt"

// anchorVotes marks a data folder that may be an old copy.
func (b *Broker) anchorVotes() error {
	if b.cfg.Anchor.Folder == nil {
		return nil
	}
	suspicion, err := b.store.Votes.Anchor(b.cfg.Anchor)
	if err != nil {
		return fmt.Errorf("%w: the setting state must name a folder that the broker may write, apart from its data", err)
	}
	if suspicion != "" {
		b.cfg.Log.Warn("the vote log may be old, so this broker votes only once the others have let it rejoin", "because", suspicion)
	}
	return nil
}
