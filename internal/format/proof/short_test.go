package proof

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

// It would fail under a release of Go that saved its state in another form.
func TestSumsOfEveryShortLengthAreTheLibrarys(t *testing.T) {
	message := make([]byte, 2*MaxShort)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message)
	for n := range message {
		want := Hash(sha256.Sum256(message[:n]))
		if n <= MaxShort {
			var short Short
			if got := short.Sum(copy(short[:], message[:n])); got != want {
				t.Errorf("%d bytes have the hash %v, not %v", n, got, want)
			}
		}
		if n > 0 && Sum(Kind(message[0]), message[1:1+n/2], nil, message[1+n/2:n]) != want {
			t.Errorf("%d bytes in parts have another hash", n)
		}
	}
}
