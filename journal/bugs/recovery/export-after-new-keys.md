# An export gave no way forward after keys were replaced

An independent tester of the manual (a model) found it. The fifth release has it too.

**How it showed.** After three of four members had replaced their keys, `recover export` with the newest cluster file printed none of an earlier backup's 2,000 events. It failed, and asked for the folders of more brokers.

**The cause.** The refusal is right, since a thief of the replaced keys could have made that backup. But a cluster file of the backup's time exports all of it, and neither the message nor the manual said so.

**The fix.** Both now say so, and that the folder must then be trusted. Accepting replaced keys unasked would be a guess, and was not tried.

**Test.** `TestAForgedFolderIsNotBelieved` requires the advice, and fails without it. It replaces no keys, so only the tester's run shows that the advice works.

**Cost.** None.
