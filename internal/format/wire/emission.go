package wire

// OpenEmission returns nil if the commit has none that can be read.
func (c *Commit) OpenEmission() *Emission {
	e := &Emission{}
	if len(c.GetEmission()) == 0 || Decode(c.Emission, e) != nil {
		return nil
	}
	return e
}
