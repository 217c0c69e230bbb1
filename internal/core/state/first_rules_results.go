package state

// firstMaxEvents is the longest batch that the release with the first rules took.
const firstMaxEvents = 4096

// fitOwnWindow takes a member's excess from the session that appended so many events. It
// spares that result, unless the batch is longer than these rules reckoned with.
func (p *producers) fitOwnWindow(s *session, events int) {
	count := p.surplus(s, MemberWindowBytes)
	if events <= firstMaxEvents {
		count = min(count, len(s.results)-1)
	}
	p.forget(s, count)
}
