package main

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// initdb makes such a database where no locale is set. A name with U+2028 stopped its lane there for good.
func TestADatabaseThatIsNotUTF8IsRefused(t *testing.T) {
	t.Parallel()
	server := startPostgres(t)
	admin := must(pgxpool.New(t.Context(), server.url("postgres")))
	defer admin.Close()
	must(admin.Exec(t.Context(), `CREATE DATABASE plain ENCODING 'SQL_ASCII' TEMPLATE template0`))
	db, err := open(t.Context(), server.url("plain"), endless)
	if err == nil {
		defer db.Close()
		err = createTables(t.Context(), db)
	}
	if !errors.Is(err, errEncoding) {
		t.Errorf("got %v", err)
	}
}

func TestANameIsReadAsItWasSentOrRejected(t *testing.T) {
	t.Parallel()
	for sent, want := range map[string]string{
		"M\xfcller": "", "M\xf6ller": "", `M\ud800ller`: "", `M\udc00ller`: "", `a","payee":"b`: "", `a","PAYEE":"b`: "",
		"Müller": "Müller", `M\u00f6ller`: "Möller", `\ud842\udfb7`: "𠮷", "M\ufffdller": "M\ufffdller",
	} {
		value := `{"id":"1","Payer":"alice","payee":"` + sent + `","cents":5,"_id":"7"}`
		got, err := decode(tallylog.Batch{Events: []tallylog.Record{{Value: []byte(value)}}})
		if _, rejected := errors.AsType[*tallylog.Rejection](err); rejected != (want == "") || !rejected && got[0].Payee != want {
			t.Errorf("%q gave %+v, %v", sent, got, err)
		}
	}
	if (payment{Payer: "Jos\xc3", Payee: "\xa9", Cents: 1}).check() == nil {
		t.Error("two halves of a character passed for two names")
	}
}

// A bank whose other programs use Latin-1 makes that the default of its database's connections.
func TestNamesStayApartWhateverEncodingTheDatabaseGivesItsClients(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	server, client := startPostgres(t), tallytest.New(t, tallytest.Config{}).Client(0)
	db := server.create("bank")
	must(db.Exec(ctx, `INSERT INTO outbox (payer, payee, cents) VALUES ('alice', 'Müller', 1), ('alice', 'Möller', 2)`))
	must(db.Exec(ctx, `ALTER DATABASE bank SET client_encoding = 'LATIN1'`))
	db.Reset()
	must(sendPage(ctx, must(client.OpenProducer(ctx, "outbox")), db, "outbox", 0))

	var payees []string
	for record, err := range client.Read(ctx, tallylog.Span{Topic: topic, UntilEnd: true}) {
		payees = append(payees, must(decode(tallylog.Batch{Events: []tallylog.Record{must(record, err)}}))[0].Payee)
	}
	if !slices.Equal(payees, []string{"Müller", "Möller"}) {
		t.Errorf("the payees are %q", payees)
	}
}
