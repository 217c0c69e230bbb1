package appender

// Recovered closes the sessions that producers share, since a recovery may have ended them for what only
// one had sent. One with sends on their way is left to fail by itself, so that none is overtaken.
func (a *Appender) Recovered() {
	a.closeIf(func(s *slot) bool { return s.name == "" && s.quiet() })
}
