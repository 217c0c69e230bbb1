package main

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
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
