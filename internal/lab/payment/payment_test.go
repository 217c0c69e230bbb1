package payment

import (
	"bytes"
	"compress/flate"
	"encoding/xml"
	"math/rand/v2"
	"testing"
	"time"
)

type transfer struct {
	ID     string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>PmtId>UETR"`
	Debtor string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>Dbtr>Nm"`
	IBAN   string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>DbtrAcct>Id>IBAN"`
}

func TestPaymentsAreXMLWithIdsOfTheirOwnAndDebtorsThatStayTheSame(t *testing.T) {
	random, ids, debtors := rand.New(rand.NewPCG(1, 2)), map[string]bool{}, map[uint64]transfer{}
	for i := range uint64(1000) {
		var got transfer
		if err := xml.Unmarshal(Append(nil, random, i%50, time.Duration(i)), &got); err != nil || ids[got.ID] || len(got.IBAN) != 22 {
			t.Fatalf("got %+v, %v", got, err)
		}
		ids[got.ID], got.ID = true, ""
		if before, seen := debtors[i%50]; seen && before != got {
			t.Fatalf("account %d was %+v, and is %+v", i%50, before, got)
		}
		debtors[i%50] = got
	}
}

func TestSizesSpanTheStatedRange(t *testing.T) {
	random, least, most := rand.New(rand.NewPCG(1, 2)), MaxSize, 0
	var text []byte
	for range 50_000 {
		text = Append(text[:0], random, random.Uint64(), 0)
		least, most = min(least, len(text)), max(most, len(text))
	}
	if least < MinSize || least > MinSize+200 || most > MaxSize || most < MaxSize-200 {
		t.Errorf("sizes run from %d to %d", least, most)
	}
}

// Copies of a few messages would flatter compression, and random text would hide its gain.
func TestOneSeedGivesOneStreamThatCompressesLikeText(t *testing.T) {
	stream := func() (text []byte) {
		random := rand.New(rand.NewPCG(1, 2))
		for i := range 500 {
			text = Append(text, random, random.Uint64N(1e6), time.Duration(i)*time.Millisecond)
		}
		return text
	}
	var packed bytes.Buffer
	zip, _ := flate.NewWriter(&packed, flate.BestCompression)
	text := stream()
	_, _ = zip.Write(text)
	_ = zip.Close()
	if ratio := float64(len(text)) / float64(packed.Len()); ratio < 4 || ratio > 8 || !bytes.Equal(text, stream()) {
		t.Errorf("it compresses %.1f times, or differs the second time", ratio)
	}
}

func BenchmarkAppend(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var text []byte
	size := 0
	for b.Loop() {
		text = Append(text[:0], random, random.Uint64(), 0)
		size += len(text)
	}
	b.ReportMetric(float64(size)/float64(b.N), "bytes/payment")
}
