package config

import (
	"crypto/ecdh"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"slices"
)

// A member's reading keys follow the holder's own key in its key file, as further PEM blocks.
// So a profile names nothing new, and other tools still find the first key.

// ReadReadingKeys returns the X25519 keys in a key file.
func ReadReadingKeys(path string) ([]*ecdh.PrivateKey, error) {
	text, err := ReadPEM(path)
	return readingKeysIn(text), err
}

func readingKeysIn(text []byte) (keys []*ecdh.PrivateKey) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(*ecdh.PrivateKey); ok {
			keys = append(keys, key)
		}
	}
	return keys
}

func holds(keys []*ecdh.PrivateKey, key *ecdh.PrivateKey) bool {
	return slices.ContainsFunc(keys, func(other *ecdh.PrivateKey) bool { return other.Equal(key) })
}

// AddReadingKeys puts those that a key file lacks at its end, and makes the file if need be. It reports whether there were any.
func AddReadingKeys(path string, keys ...*ecdh.PrivateKey) (added bool, _ error) {
	text, err := ReadPEM(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	held := readingKeysIn(text)
	for _, key := range keys {
		if holds(held, key) {
			continue
		}
		block, err := encodeKey(key)
		if err != nil {
			return false, err
		}
		// The file's last line may lack its end.
		text, held, added = slices.Concat(text, []byte("\n"), block), append(held, key), true
	}
	if !added {
		return false, nil
	}
	return true, Replace(path, text, Secret)
}
