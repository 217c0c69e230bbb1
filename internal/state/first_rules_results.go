package state

// fitOwnWindow takes a member's excess from the session that appended, and spares its last result.
func (p *producers) fitOwnWindow(s *session) {
	p.forget(s, min(p.surplus(s, MemberWindowBytes), len(s.results)-1))
}
