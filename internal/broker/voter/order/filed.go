package order

// compared is how much of the state the cluster file was last compared with.
type compared struct {
	recovery uint64
	changes  int
}

// checkFile takes Trust off a change that the broker's own history has given up. Its
// peers may have keys that the change hides, and so be unable to tell it.
func (o *Order) checkFile() {
	recoveries, changes := o.state.Recoveries(), o.state.MembersChanges()
	now := compared{recoveries.Term(), len(changes)}
	if now.recovery == 0 || now == o.compared {
		return
	}
	o.compared = now
	if filed := o.cfg.Trust.Filed(); recoveries.Standing(filed, changes) < len(filed) {
		o.cfg.Log.Warn("a recovery gave up a change in the cluster file: replace it by a file from tallylog cluster export")
		o.cfg.Trust.LeaveFile(o.state.Cluster())
	}
}
