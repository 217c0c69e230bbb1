package config

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAReadingKeyIsFoundHoweverItWasAppended(t *testing.T) {
	_, own, _ := ed25519.GenerateKey(rand.Reader)
	reading, _ := ecdh.X25519().GenerateKey(rand.Reader)
	first, _ := encodeKey(own)
	second, _ := encodeKey(reading)
	little, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(second)
	big, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().Bytes(second)
	for name, text := range map[string][]byte{
		"with a mark":          slices.Concat(first, []byte("\ufeff"), second),
		"as UTF-16":            slices.Concat(first, little),
		"as big-endian UTF-16": slices.Concat(first, big),
		"to an unended line":   slices.Concat(bytes.TrimSpace(first), second),
		"indented":             slices.Concat(first, []byte("  "), bytes.ReplaceAll(second, []byte("\n"), []byte("\n  "))),
	} {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if keys, err := ReadReadingKeys(path); err != nil || !holds(keys, reading) {
			t.Errorf("%s: %d keys, %v", name, len(keys), err)
		}
		if key, err := ReadKey(path); err != nil || !own.Equal(key) {
			t.Errorf("%s: the holder's own key: %v", name, err)
		}
	}
}

func TestAReadingKeyIsFoundAfterAKeyInUTF16(t *testing.T) {
	_, own, _ := ed25519.GenerateKey(rand.Reader)
	reading, _ := ecdh.X25519().GenerateKey(rand.Reader)
	first, _ := encodeKey(own)
	second, _ := encodeKey(reading)
	first, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(first)
	path := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(path, slices.Concat(first, second), 0o600); err != nil {
		t.Fatal(err)
	}
	if keys, err := ReadReadingKeys(path); err != nil || !holds(keys, reading) {
		t.Errorf("%d keys, %v", len(keys), err)
	}
}
