package wire

import "testing"

func TestAReasonIsTheSameWhateverUnicodeCallsPrintable(t *testing.T) {
	const name = "caf\u00e9 \U0001f600"
	printable, unprintable := Refuse(Refusal_INVALID, "%q", name), Refuse(Refusal_INVALID, "%+q", name)
	if printable.Reason != unprintable.Reason {
		t.Errorf("%s is not %s", printable.Reason, unprintable.Reason)
	}
}

func TestAReasonCanAlwaysBeEncoded(t *testing.T) {
	var decoded Refusal
	if err := Decode(Encode(Refuse(Refusal_INVALID, "%s", "a\xff")), &decoded); err != nil || decoded.Reason != `a\ufffd` {
		t.Errorf("got %q, %v", decoded.Reason, err)
	}
}
