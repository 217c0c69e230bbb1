"""A librdkafka producer for the tests, with JSON lines in and out.

Usage: librdkafka.py TOPIC SETTING=VALUE...
"""
import json
import sys

from confluent_kafka import Producer


def report(error, message):
    offset = message.offset()
    print(json.dumps({
        "Key": (message.key() or b"").decode(), "Value": message.value().decode(), "Lane": message.partition(),
        "Offset": -1 if offset is None else offset, "Error": error.str() if error else "",
    }), flush=True)


topic, *settings = sys.argv[1:]
producer = Producer({"log_level": 2, **dict(setting.split("=") for setting in settings)})
for line in sys.stdin:
    payment = json.loads(line)
    producer.produce(topic, payment["Value"], payment["Key"] or None, on_delivery=report)
    producer.poll(0)
producer.flush()
