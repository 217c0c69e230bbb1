package lineio

import (
	"errors"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// docs/commands.md says that UTF-16 is refused. iconv -t UTF-16LE, for one, writes it with no mark.
func TestUTF16WithNoMarkIsRefusedInAnyAlphabet(t *testing.T) {
	for name, order := range map[string]unicode.Endianness{"UTF-16LE": unicode.LittleEndian, "UTF-16BE": unicode.BigEndian} {
		for _, text := range []string{
			"Anna:pay 1\nBen:pay 2\n", // the control, which is refused
			"Иванов:оплата 1\nПетров:оплата 2\n",
			"上海分行:付款\n北京分行:付款\n", // 上 holds the byte of a newline
			"Παπαδόπουλος:πληρωμή\n", "山田:お支払い\r\n", "शर्मा:भुगतान\n", "محمد:دفع\n", "김민준:지불\n",
			"પટેલ:ચુકવણી\n", "上" + strings.Repeat("海分行", 1000) + "\n",
		} {
			saved, err := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
			if err != nil {
				t.Fatal(err)
			}
			if line, err := NewReader(strings.NewReader(saved)).Next(); err == nil || !strings.Contains(err.Error(), "UTF-16") {
				t.Errorf("%q in %s is not refused as UTF-16: its first line is %q, with error %v", text, name, line, err)
			}
		}
	}
}

func TestTextWithNULsIsNotTakenForUTF16(t *testing.T) {
	for _, want := range []string{
		"key\x00value1\x00", "\x00key\tvalue", "Иванов\x00оплата 1\x00",
		"M\xfcller\x00\x00\x00pay 1\x00", "8=FIX.4.4\x0135=D\x0154=1\x0158=\x00\x01", "\x1b[1mpaid\x1b[0m\x00 in full",
	} {
		// So long that what is looked at ends inside a character.
		if line, err := NewReader(strings.NewReader(strings.Repeat(want+"\n", 1000))).Next(); err != nil || string(line) != want {
			t.Errorf("%q is read as %q, with error %v", want, line, err)
		}
	}
}

// The same bytes are also sound text of another kind.
func TestUTF16ThatReadsAsOtherTextIsStoredByteForByte(t *testing.T) {
	for _, text := range []string{"付款", "上海分行:付款", "પટેલ:ચુકવણી", "あい:いえ\n"} {
		saved, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
		if err != nil {
			t.Fatal(err)
		}
		var read []string
		for input := NewReader(strings.NewReader(saved)); err == nil; {
			var line []byte
			if line, err = input.Next(); err == nil {
				read = append(read, string(line))
			}
		}
		if got := strings.Join(read, "\n"); !errors.Is(err, io.EOF) || got != strings.TrimSuffix(saved, "\n") {
			t.Errorf("%q is read as %q, and then %v", saved, got, err)
		}
	}
}

func TestUTF16ThatReadsAsOtherTextIsRefused(t *testing.T) {
	known.Limit(t)
	for _, text := range []string{"付款", "上海分行:付款", "પટેલ:ચુકવણી", "あい:いえ\n"} {
		saved, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
		if err != nil {
			t.Fatal(err)
		}
		if line, err := NewReader(strings.NewReader(saved)).Next(); err == nil {
			t.Errorf("%q would be appended", line)
		}
	}
}
