# A drained store had its member's only copy

This is open, and has no marked test.

At `dc47a42`, `tallylab sim --from 52018 --log` fails `knows-its-gaps`. A store was said to be drained, and had its member's only copy of one bundle. The run's faults include `restock`, `store-rot` and `old-disk`. It fails the same way without `137e647`.

The cause is not traced, and may be in the product or in the check.
