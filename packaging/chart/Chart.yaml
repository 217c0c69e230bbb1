apiVersion: v2
name: tallylog
description: One member of a Tallylog cluster, with its voter, stores, relays, Kafka gateways and archivers
# containers.sh sets both.
version: 0.0.0
appVersion: 0.0.0
