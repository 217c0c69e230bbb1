package packed

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyway/tallylog/internal/format/identity"
)

const (
	// The slower levels save under a tenth, for up to three times the processor time.
	level = zstd.SpeedFastest
	// contentSize leaves room for a dictionary's entropy tables, and one sample gives at most a quarter of it.
	contentSize = identity.MaxDictionarySize - 512
	maxSample   = contentSize / 4
	// The tables gain nothing from more samples than this.
	maxSamples = 1000
)

var errFewSamples = errors.New("the samples are too few or too short: give a few hundred typical values")

// Train makes a dictionary from typical values. It holds some of them whole, and the rest shape its tables.
func Train(samples [][]byte) ([]byte, error) {
	options := zstd.BuildDictOptions{ID: 1, Offsets: [3]int{1, 4, 8}, Level: level}
	// A sorted file must not give all its samples of one kind.
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(samples))
	for i, chosen := range order[:min(len(order), maxSamples)] {
		sample := samples[chosen][:min(len(samples[chosen]), maxSample)]
		if room := contentSize - len(options.History); room > 0 && i%2 == 0 {
			options.History = append(options.History, sample[:min(len(sample), room)]...)
		} else {
			options.Contents = append(options.Contents, sample)
		}
	}
	dictionary, err := zstd.BuildDict(options)
	if err != nil {
		return nil, fmt.Errorf("%w (%w)", errFewSamples, err)
	} else if !Load(1, dictionary).Usable() {
		return nil, errFewSamples
	}
	return dictionary, nil
}
