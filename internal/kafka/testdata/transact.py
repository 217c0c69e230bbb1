"""A librdkafka worker for the tests, which settles each payment in a transaction, and aborts some on purpose.

Usage: transact.py GATEWAY NAME TOPIC...
"""
import random
import sys

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def until_answered(call, *args):
    while True:
        try:
            return call(*args)
        except KafkaException as e:
            if not e.args[0].retriable():
                raise


def settle(payments, aborts):
    for p in payments:
        producer.produce("settled", (b"aborted " if aborts else b"settled ") + p.value(), p.key())
    ends = {(p.topic(), p.partition()): p.offset() + 1 for p in payments}
    until_answered(producer.send_offsets_to_transaction, [TopicPartition(*lane, end) for lane, end in ends.items()], consumer.consumer_group_metadata())
    if aborts:
        producer.flush()
    else:
        until_answered(producer.commit_transaction)
    return not aborts


gateway, name, *topics = sys.argv[1:]
common = {"bootstrap.servers": gateway, "client.id": name, "log_level": 2, "reconnect.backoff.max.ms": 500}
consumer = Consumer({**common, "group.id": "settlement", "enable.auto.commit": False, "heartbeat.interval.ms": 200})
producer = Producer({**common, "transactional.id": name, "partitioner": "murmur2_random"})
until_answered(producer.init_transactions)
payments = []
consumer.subscribe(topics, on_revoke=lambda *_: payments.clear())
while True:
    payments.clear()
    while len(payments) < 200 and (p := consumer.poll(0.002 if payments else 1)) is not None:
        if not p.error():
            payments.append(p)
    if not payments:
        continue
    producer.begin_transaction()
    try:
        if settle(payments, random.randrange(8) == 0):
            continue
    except KafkaException as e:
        print(name, e, file=sys.stderr)
    until_answered(producer.abort_transaction)
    for lane, first in {(p.topic(), p.partition()): p.offset() for p in reversed(payments)}.items():
        consumer.seek(TopicPartition(*lane, first))
