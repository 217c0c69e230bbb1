package config

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAKeyFileIsWholeWhateverEachPartWasSavedAs(t *testing.T) {
	utf16 := func(order unicode.Endianness) func(string) string {
		return func(text string) string {
			saved, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
			return saved
		}
	}
	ways := map[string]func(string) string{
		"plain":             func(text string) string { return text },
		"marked":            func(text string) string { return "\ufeff" + text },
		"UTF-16":            utf16(unicode.LittleEndian),
		"big-endian UTF-16": utf16(unicode.BigEndian),
		"CRLF":              strings.NewReplacer("\n", "\r\n").Replace,
		"CR":                strings.NewReplacer("\n", "\r").Replace,
		"unended, Ctrl-Z":   func(text string) string { return strings.TrimSpace(text) + "\x1a" },
	}
	_, own, _ := ed25519.GenerateKey(rand.Reader)
	reading, _ := ecdh.X25519().GenerateKey(rand.Reader)
	added, _ := ecdh.X25519().GenerateKey(rand.Reader)
	first, _ := encodeKey(own)
	second, _ := encodeKey(reading)
	path := filepath.Join(t.TempDir(), "key")
	for firstWay, saveFirst := range ways {
		for secondWay, saveSecond := range ways {
			if err := os.WriteFile(path, []byte(saveFirst(string(first))+saveSecond(string(second))), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := AddReadingKeys(path, added); err != nil {
				t.Fatal(err)
			}
			if keys, err := ReadReadingKeys(path); err != nil || !holds(keys, reading) || !holds(keys, added) {
				t.Errorf("%s, then %s: %d reading keys, %v", firstWay, secondWay, len(keys), err)
			}
			if key, err := ReadKey(path); err != nil || !own.Equal(key) {
				t.Errorf("%s, then %s: the holder's own key: %v", firstWay, secondWay, err)
			}
		}
	}
}

func TestAKeyThatWasCommentedOutStaysOut(t *testing.T) {
	_, old, _ := ed25519.GenerateKey(rand.Reader)
	_, own, _ := ed25519.GenerateKey(rand.Reader)
	first, _ := encodeKey(old)
	second, _ := encodeKey(own)
	path := filepath.Join(t.TempDir(), "key")
	for _, mark := range []string{"#", "# ", "; ", "old: ", "-----END CERTIFICATE-----# "} {
		if err := os.WriteFile(path, []byte(mark+string(first)+string(second)), 0o600); err != nil {
			t.Fatal(err)
		}
		if key, err := ReadKey(path); err != nil || !own.Equal(key) {
			t.Errorf("after %q, the key that was read is not the second: %v", mark, err)
		}
	}
}

func TestNoKeyOfAFileIsPassedOverInSilence(t *testing.T) {
	var parts [2]string
	for i := range parts {
		key, _ := ecdh.X25519().GenerateKey(rand.Reader)
		text, _ := encodeKey(key)
		parts[i] = string(text)
	}
	path := filepath.Join(t.TempDir(), "key")
	for text, refusal := range map[string]string{
		strings.TrimSpace(parts[0]) + "# since May\n" + parts[1]: "",
		parts[0] + "# since May" + parts[1]:                      "block 2 does not begin its line",
		parts[0][:50] + "\n" + parts[1]:                          "block 1 is cut short or damaged",
		parts[0] + parts[1][:50]:                                 "block 2 is cut short or damaged",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		keys, err := ReadReadingKeys(path)
		if err == nil && (refusal != "" || len(keys) != 2) || err != nil && (refusal == "" || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%d keys and %v, from\n%s", len(keys), err, text)
		}
	}
}
