// Package payment makes up ISO 20022 credit transfers (pacs.008), so that a load compresses about as real
// ones do. Every message has ids, an amount and references of its own. An account keeps its name, address
// and bank, and the rest varies in which parts are there. IBANs have the right shape, and no true check digits.
package payment

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Every message is within these sizes.
const (
	MinSize = 1300
	MaxSize = 3000
)

const (
	banks     = 750
	creditors = 10_000_000
	digits    = "0123456789"
	hex       = "0123456789abcdef"
	capitals  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

var (
	// day is fixed, so that one seed gives the same bytes on any date.
	day = time.Date(2026, time.March, 17, 9, 0, 0, 0, time.UTC)

	countries = strings.Fields("DE DE DE FR FR IT IT ES NL BE AT PT IE FI")
	syllables = strings.Fields("al an ar bel ber bro ca cor da del do e en fa fel ga gren ha hol i ja ka kel la len lo ma mer mi mon na ner no o pa per ra ren ri ro sa sen son sta ta ter to u va ver wi zo")
	firms     = strings.Fields("GmbH AG SARL SA SpA BV Ltd Holding Logistics Trading Energy Services")
	streets   = strings.Fields("Street Road Avenue Strasse Weg Platz Laan Boulevard")
	purposes  = strings.Fields("SUPP SALA GDDS SCVE RENT TAXS INSU LOAN UBIL OTHR")
	words     = strings.Fields("Invoice Order Rent Salary Refund Contract Customer Policy Premium Deposit Instalment Fee Subscription for of and March February April quarter delivery thanks ref no. account balance payment goods services")
)

// message is one that is being written.
type message struct {
	text   []byte
	random *rand.Rand
	// A party's details are drawn from its own number, so that they are the same each time.
	seed  rand.PCG
	fixed *rand.Rand
}

// Append adds a transfer from an account, made so long into the day. It depends on nothing but its arguments.
func Append(to []byte, random *rand.Rand, account uint64, at time.Duration) []byte {
	m := &message{text: to, random: random}
	m.fixed = rand.New(&m.seed)
	creditor := uint64(math.Pow(creditors, random.Float64())) // a few shops are paid often
	m.add(`<?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>`)
	m.header(account, ^creditor, day.Add(at))
	m.party("Dbtr", account)
	m.account("DbtrAcct", account)
	m.agent("DbtrAgt", account)
	m.agent("CdtrAgt", ^creditor)
	m.party("Cdtr", ^creditor)
	m.account("CdtrAcct", ^creditor)
	if m.chance(0.15) {
		m.party("UltmtCdtr", random.Uint64())
	}
	if m.chance(0.4) {
		m.add("<Purp><Cd>", pick(random, purposes), "</Cd></Purp>")
	}
	m.remittance(len(to) + MaxSize)
	m.add("</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>")
	return m.text
}

// Samples returns so many payments, of any accounts.
func Samples(random *rand.Rand, count int) (payments [][]byte) {
	for i := range count {
		payments = append(payments, Append(nil, random, random.Uint64N(1_000_000), time.Duration(i)*time.Second))
	}
	return payments
}

func (m *message) header(debtor, creditor uint64, at time.Time) {
	m.add("<GrpHdr><MsgId>").time(at, "20060102").code(m.random, digits+capitals, 16)
	m.add("</MsgId><CreDtTm>").time(at, "2006-01-02T15:04:05.000Z")
	m.add("</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Prtry>INST</Prtry></ClrSys></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId>")
	if m.chance(0.6) {
		m.add("<InstrId>").code(m.random, digits, 14).add("</InstrId>")
	}
	if m.add("<EndToEndId>"); m.chance(0.3) {
		m.add("NOTPROVIDED")
	} else {
		m.code(m.random, digits+capitals, 10+m.random.IntN(20))
	}
	m.add("</EndToEndId><TxId>").code(m.random, digits, 18).add("</TxId><UETR>")
	m.code(m.random, hex, 8).add("-").code(m.random, hex, 4).add("-4").code(m.random, hex, 3).add("-").code(m.random, "89ab", 1)
	m.code(m.random, hex, 3).add("-").code(m.random, hex, 12)
	m.add("</UETR></PmtId><PmtTpInf><InstrPrty>HIGH</InstrPrty><ClrChanl>RTNS</ClrChanl><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>")
	m.amount("IntrBkSttlmAmt").add("<IntrBkSttlmDt>").time(at, time.DateOnly).add("</IntrBkSttlmDt><AccptncDtTm>")
	m.time(at.Add(-time.Duration(m.random.IntN(900))*time.Millisecond), "2006-01-02T15:04:05.000Z").add("</AccptncDtTm><ChrgBr>SLEV</ChrgBr>")
	m.agent("InstgAgt", debtor)
	m.agent("InstdAgt", creditor)
}

func (m *message) party(tag string, number uint64) {
	country := m.bankOf(number)
	m.seed.Seed(number, 1)
	if m.add("<", tag, "><Nm>").name(); m.fixed.IntN(3) == 0 {
		m.add(" ", pick(m.fixed, firms))
	} else {
		m.add(" ").name()
	}
	if m.add("</Nm>"); m.fixed.IntN(10) < 7 {
		m.add("<PstlAdr><StrtNm>").name().add(" ", pick(m.fixed, streets), "</StrtNm><BldgNb>").number(1 + m.fixed.IntN(200))
		m.add("</BldgNb><PstCd>").code(m.fixed, digits, 5).add("</PstCd><TwnNm>").name().add("</TwnNm><Ctry>", country, "</Ctry></PstlAdr>")
	}
	if m.fixed.IntN(5) == 0 {
		m.add("<Id><OrgId><LEI>").code(m.fixed, digits+capitals, 20).add("</LEI></OrgId></Id>")
	}
	m.add("</", tag, ">")
}

// bankOf starts drawing the details of a party's bank, and returns its country. A few banks have most accounts.
func (m *message) bankOf(party uint64) (country string) {
	m.seed.Seed(party, 2)
	m.seed.Seed(uint64(math.Pow(banks, m.fixed.Float64())), 3)
	return pick(m.fixed, countries)
}

func (m *message) agent(tag string, party uint64) {
	country := m.bankOf(party)
	m.add("<", tag, "><FinInstnId><BICFI>").code(m.fixed, capitals, 4).add(country).code(m.fixed, capitals, 2).add("XXX</BICFI></FinInstnId></", tag, ">")
}

func (m *message) account(tag string, party uint64) {
	m.add("<", tag, "><Id><IBAN>", m.bankOf(party), "00").code(m.fixed, digits, 8)
	check := len(m.text) - 10
	m.seed.Seed(party, 4)
	m.text[check], m.text[check+1] = digits[m.fixed.IntN(10)], digits[m.fixed.IntN(10)]
	m.code(m.fixed, digits, 10).add("</IBAN></Id></", tag, ">")
}

// remittance says what is paid for: in free text, or as a list of invoices that stops short of a length.
func (m *message) remittance(limit int) {
	const lastInvoice = 300 // with the closing tags
	if m.add("<RmtInf>"); m.chance(0.7) || len(m.text) > limit-lastInvoice {
		m.add("<Ustrd>")
		for range 1 + m.random.IntN(8) {
			m.add(pick(m.random, words), " ")
		}
		m.code(m.random, digits, 4+m.random.IntN(8)).add("</Ustrd></RmtInf>")
		return
	}
	for more := true; more && len(m.text) <= limit-lastInvoice; more = m.chance(0.7) {
		m.add("<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>CINV</Cd></CdOrPrtry></Tp><Nb>").code(m.random, digits, 9).add("</Nb><RltdDt>")
		m.time(day.AddDate(0, 0, -m.random.IntN(60)), time.DateOnly).add("</RltdDt></RfrdDocInf><RfrdDocAmt>").amount("RmtdAmt").add("</RfrdDocAmt></Strd>")
	}
	m.add("</RmtInf>")
}

// amount is about 60 euros at the median, with a long tail.
func (m *message) amount(tag string) *message {
	m.add("<", tag, ` Ccy="EUR">`).number(1 + int(min(math.Exp(4+1.6*m.random.NormFloat64()), 99_998))).add(".")
	if m.chance(0.4) {
		m.add("00")
	} else {
		m.code(m.random, digits, 2)
	}
	return m.add("</", tag, ">")
}

func (m *message) name() *message {
	first := len(m.text)
	for range 2 + m.fixed.IntN(3) {
		m.add(pick(m.fixed, syllables))
	}
	m.text[first] -= 'a' - 'A'
	return m
}

func (m *message) add(parts ...string) *message {
	for _, part := range parts {
		m.text = append(m.text, part...)
	}
	return m
}

func (m *message) code(random *rand.Rand, alphabet string, length int) *message {
	for range length {
		m.text = append(m.text, alphabet[random.IntN(len(alphabet))])
	}
	return m
}

func (m *message) number(n int) *message {
	m.text = strconv.AppendInt(m.text, int64(n), 10)
	return m
}

func (m *message) time(at time.Time, layout string) *message {
	m.text = at.AppendFormat(m.text, layout)
	return m
}

func (m *message) chance(p float64) bool { return m.random.Float64() < p }

func pick(random *rand.Rand, from []string) string { return from[random.IntN(len(from))] }
