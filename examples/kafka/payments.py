"""Sends and settles payments through a Tallylog gateway, with confluent-kafka.

    tallylog kafka --listen 127.0.0.1:9092 &
    python3 payments.py 127.0.0.1:9092 send acct-1 'pay 10'
    python3 payments.py 127.0.0.1:9092 settle payments.db
"""

import signal
import sqlite3
import sys
import threading
import uuid

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

TOPIC, GROUP = "payments", "settlement"


def send(gateway, account, payment):
    producer = Producer({
        "bootstrap.servers": gateway,
        "partitioner": "murmur2_random",  # keeps each account in its own lane
        "enable.idempotence": True,  # stores a retry once
    })

    def delivered(error, record):
        if error:
            raise KafkaException(error)
        print("lane", record.partition(), "offset", record.offset())

    producer.produce(TOPIC, key=account, value=payment, on_delivery=delivered)
    producer.flush()


def settle_once(database, record):
    """Settles a payment only if it is its lane's next. Returns the offset that is next then."""
    with database:
        database.execute("BEGIN IMMEDIATE")
        row = database.execute("SELECT next FROM lanes WHERE lane = ?", (record.partition(),)).fetchone()
        following = row[0] if row else 0  # where the group began
        if record.offset() != following:
            return following
        database.execute("INSERT INTO settled VALUES (?, ?)", (record.key(), record.value()))
        database.execute("REPLACE INTO lanes VALUES (?, ?)", (record.partition(), following + 1))
    print(record.partition(), record.offset(), record.key(), record.value(), flush=True)
    return following + 1


def settle(gateway, path):
    database = sqlite3.connect(path, timeout=60)  # all the group's consumers share it
    database.executescript("""
        CREATE TABLE IF NOT EXISTS lanes (lane INTEGER PRIMARY KEY, next INTEGER);
        CREATE TABLE IF NOT EXISTS settled (account BLOB, payment BLOB);
    """)
    stopping = threading.Event()
    for stop in signal.SIGINT, signal.SIGTERM:
        signal.signal(stop, lambda *_: stopping.set())
    consumer = Consumer({
        "bootstrap.servers": gateway,
        "group.id": GROUP,
        "client.id": f"settle-{uuid.uuid4()}",  # tells its fetches from other programs'
        "enable.auto.offset.store": False,  # commits only what has been settled
        "auto.commit.interval.ms": 1000,  # well within the group's stall age
    })
    consumer.subscribe([TOPIC])
    try:
        while not stopping.is_set():
            record = consumer.poll(0.2)
            if record is None:
                continue
            if record.error():
                raise KafkaException(record.error())
            following = settle_once(database, record)
            if record.offset() < following:
                consumer.store_offsets(record)  # it was settled, now or before
            else:
                consumer.seek(TopicPartition(TOPIC, record.partition(), following))  # the client has skipped some
    finally:
        consumer.close()  # commits, and hands the lanes over


if __name__ == "__main__":
    gateway, command, *arguments = sys.argv[1:]
    {"send": send, "settle": settle}[command](gateway, *arguments)
