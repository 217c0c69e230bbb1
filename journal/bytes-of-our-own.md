# Reading certificates and encoding hashes without a library's choices

## The problem

A test proposed a CA with a negative serial number, and executed the block under the x509 rules of two releases of Go. It got two roots.
Roots also covered whatever bytes the protobuf library chose, which it promises to keep only within one binary.

## Certificates

A reader of about 100 lines on `cryptobyte` takes the few fields that matter and skips the extensions. It accepts what OpenSSL 3.0 issued in versions
1 and 3, and a million fuzzed inputs found none that it and `crypto/x509` both accept and read differently.

My first plan was to use it under the first rules too. But a hostile member could then leave, in the last blocks before the upgrade, a certificate
that only the library reads, and no broker could replay its log. So the first rules keep the library. They also accept the profile, since a
cluster file of that time must be able to check approvals made later.

## Encoding

| Option | Verdict |
|---|---|
| Keep the library, and pin its bytes in tests | A program that uses the client can raise the library's version without running our tests |
| A layout by hand for each hashed message | Dozens of messages, each a chance to forget a field |
| **One encoder over the descriptors, with four stated rules** | Chosen |

It gave the library's bytes for 68,500 random messages of every type, and for a chain of 5,676 blocks that the released code recorded. The
one surprise is that the library puts a oneof after fields with higher numbers, so that is now a rule.

It is slower: 560 ns against 217 ns for a batch's result with ten offsets. At the budget of 40,000 batches a second that is 1.4% of a core. Frames that
nobody hashes still go through the library.
