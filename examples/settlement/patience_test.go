package main

import (
	"context"
	"syscall"
	"testing"
	"time"
)

func TestAFrozenDatabaseIsGivenUpOnAndUsedAgainOnceItAnswers(t *testing.T) {
	server := startPostgres(t)
	server.create("bank")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	db := must(open(ctx, server.url("bank"), patience(time.Second)))
	defer db.Close()
	var backend int
	for db.QueryRow(ctx, `SELECT pg_backend_pid()`).Scan(&backend) != nil {
		check(t, ctx.Err())
	}
	signal := func(s syscall.Signal) {
		check(t, syscall.Kill(backend, s))
		check(t, server.server.Process.Signal(s))
	}

	signal(syscall.SIGSTOP)
	for _, what := range []string{"an open connection", "a new one"} {
		if _, err := number(ctx, db); err == nil || ctx.Err() != nil {
			t.Errorf("%s gave %v, with its caller's context at %v", what, err, ctx.Err())
		}
	}
	signal(syscall.SIGCONT)
	for _, err := number(ctx, db); err != nil; _, err = number(ctx, db) {
		check(t, ctx.Err())
	}
}

func TestASecondHostIsReachedWhileTheFirstIsFrozen(t *testing.T) {
	first, second := startPostgres(t), startPostgres(t)
	second.create("bank")
	check(t, first.server.Process.Signal(syscall.SIGSTOP))
	defer func() { check(t, first.server.Process.Signal(syscall.SIGCONT)) }()
	db := must(open(t.Context(), second.url("bank")+" host="+first.dir+","+second.dir, patience(5*time.Second)))
	defer db.Close()
	_, err := number(t.Context(), db)
	check(t, err)
}
