# An archiver stored a head that nobody accepted, and then stopped for good

**How it showed.** After two recoveries 8 s apart, `archive verify` and `consume --archive` called a private topic's head "not signed by this cluster's brokers", in both members' archives. The archivers refused their own heads, also after a restart, and archived that topic no more.

**Cause.** A head has a seal and its aids, which are the lists of readers and the dictionaries. A reader needs them all attested in one era. After a new era an archiver fetches the aids afresh, and nothing checked that the answer was of the seal's era. A request that waited out an outage was answered in the next. The vote for new rules also begins an era.

**Fix.** A fresh aid must hold in the seal's era, or the draft is dropped and made again. An archiver takes in such a head that an earlier release stored, if its own member signed it and the seal holds, and replaces its aids. Readers are told that it is out of date. A head that can no longer be attested afresh, since brokers have let go of its topic, is not mended.

**Tests.** `TestAnArchiverStoresNoHeadOfTwoEras` fails without the check. `TestAnArchiverMendsAHeadOfTwoErasThatAnEarlierReleaseStored` has the old head.

**Cost.** One check of signatures for each aid at a change of era.

**Found by** a model that tested the operator's tools and wrote none of the code, on real processes. It shows at 0b27131f.
