package wire

// Listed returns a list with one problem, or with none if the text is empty.
func (k Problem_Kind) Listed(text string) []*Problem {
	if text == "" {
		return nil
	}
	return []*Problem{{Kind: k, Text: text}}
}
