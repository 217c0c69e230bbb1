# A copy could still leave out a topic whose folder its key may not read

**Closed.** An independent reviewer (a model) found it by reading [the fix for short lists](short-list-of-topics.md). It was never released in this form.

**The cause.** That fix failed a copy whose key may not list the source. But a key may list, and be refused what is under one prefix. A folder whose head was refused counted as no topic, so the copy succeeded without it if the list of topics lacked it too.

**The fix.** The copy takes all that it can, and then fails. `TestACopyFailsIfItsKeyMayNotSeeWhetherAFolderIsATopic` failed before.

**Cost.** An archive that shares its prefix with other people's folders takes a key that may ask for a head in each. `verify` still passes over such a folder, as it goes by the list when its key may not list.
