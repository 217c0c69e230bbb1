package pemtext

import (
	"testing"
)

func TestABlockWithNoSoundBeginningIsRefusedUnlessItIsCommentedOut(t *testing.T) {
	const begin, rest = "-----BEGIN CERTIFICATE-----\n", "AAAA\n-----END CERTIFICATE-----\n"
	for second, sound := range map[string]bool{begin: true, "# " + begin: true, "": false, begin[1:]: false, "—–BEGIN CERTIFICATE—–\n": false} {
		if _, err := Tidy([]byte(begin + rest + second + rest)); (err == nil) != sound {
			t.Errorf("a second block that begins with %q gave %v", second, err)
		}
	}
}

func TestABlockWithAWordProcessorsDashesIsRefused(t *testing.T) {
	if _, err := Tidy([]byte("—–BEGIN CERTIFICATE—–\nAAAA\n—–END CERTIFICATE—–\n")); err == nil {
		t.Error("it is passed over")
	}
}
