-- Any number of transactions may write to the outbox at once. Their ids do not commit in
-- order, so the producer goes by position, which a row gets only once it has committed.
CREATE TABLE outbox (
	id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
	position bigint UNIQUE,
	payer text NOT NULL, payee text NOT NULL, cents bigint NOT NULL
);
CREATE INDEX ON outbox (id) WHERE position IS NULL;
-- migrated is the one cursor that counts as a position though it is a bare number.
CREATE TABLE outbox_end (position bigint NOT NULL, migrated bigint);
INSERT INTO outbox_end VALUES (0);

-- The journal has no unique key on purpose: nothing but the recipes keeps a payment from
-- being applied twice.
CREATE TABLE journal (
	entry bigint GENERATED ALWAYS AS IDENTITY,
	id text NOT NULL, payer text NOT NULL, payee text NOT NULL, cents bigint NOT NULL
);
CREATE VIEW balances AS
	SELECT account, sum(cents) AS cents
	FROM (SELECT payee AS account, cents FROM journal UNION ALL SELECT payer, -cents FROM journal) AS legs
	GROUP BY account;

-- For a shared database.
CREATE TABLE fences (lane integer PRIMARY KEY, epoch bigint NOT NULL, next bigint NOT NULL);

-- For orders and their cancellations. A lane has one epoch, and a next offset in each topic.
CREATE TABLE order_fences (lane integer PRIMARY KEY, epoch bigint NOT NULL, next jsonb NOT NULL);
CREATE TABLE orders (
	id text NOT NULL, payer text NOT NULL, payee text NOT NULL, cents bigint NOT NULL,
	cancelled boolean NOT NULL DEFAULT false
);
CREATE INDEX ON orders (payer, id);

-- For separate databases.
CREATE TABLE ledgers (id bigint PRIMARY KEY); -- of the groups whose commits may credit staged payments
CREATE TABLE staged (
	lane integer, epoch bigint, at bigint, appended bigint NOT NULL,
	id text NOT NULL, payer text NOT NULL, payee text NOT NULL, cents bigint NOT NULL,
	PRIMARY KEY (lane, at, epoch)
);
