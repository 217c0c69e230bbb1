package identity

// Dictionaries are kept for ever, so all of them together have at most 1 MiB.
const (
	MaxDictionarySize = 16 << 10
	MaxDictionaries   = 64
)
