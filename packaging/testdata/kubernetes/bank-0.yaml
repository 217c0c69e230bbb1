stores:
  a: {address: "bank-0-store-a.test:7400"}
  b: {address: "bank-0-store-b.test:7400", settings: {cache_bytes: 64MiB}}
relays:
  a: {address: "bank-0-relay-a.test:7400", secret: relay, service: {type: LoadBalancer}}
gateways:
  a: {address: "bank-0-gateway-a.test:7400", secret: gateway, tlsSecret: kafka-tls, flags: [--metrics, "0.0.0.0:7450"]}
  b: {address: "bank-0-gateway-b.test:7400", secret: gateway, tlsSecret: kafka-tls, usersSecret: kafka-users}
archivers:
  disk: {secret: archiver, volumes: {archive: {size: 1Gi, storageClass: slow}}}
  s3: {secret: archiver, to: "s3://bank-0/log", flags: [--index, "key,header:payee", --backup]}
voter:
  settings: {archive: "s3://bank-0/log"}
s3Secret: s3
metricsFrom:
  - namespaceSelector: {matchLabels: {name: monitoring}}
defaults:
  all:
    pod: {nodeSelector: {pool: payments}}
