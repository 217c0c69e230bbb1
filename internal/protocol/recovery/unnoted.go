package recovery

// MayLoseRevocations names the members that must check what they revoked in any blocks that the plan gives up.
// Those that signed are among them, since no signature shows that its folder has noted all of its member's.
func (p *Plan) MayLoseRevocations() []string {
	names := []string{}
	if !p.MayLoseVotes() {
		return names
	}
	for id := range p.Cluster.Members() {
		if !p.Cluster.Gone(id) {
			names = append(names, p.Cluster.Member(id).GetName())
		}
	}
	return names
}
