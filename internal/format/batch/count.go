package batch

// EventCount is how many events all the bundle's batches have.
func (b *Bundle) EventCount() (n int) {
	for i := range b.Batches {
		n += len(b.Batches[i].Events)
	}
	return n
}

// EventCount is how many events some bundles have.
func EventCount(bundles []*Bundle) (n int) {
	for _, b := range bundles {
		n += b.EventCount()
	}
	return n
}
