# A spool could use up a server's open files

**How it showed.** With a limit of 256 open files and 240 late topics, a broker exited at its next bundle or vote file.

**Cause.** A spool keeps its files open, since they have no names. It had up to 512, and one more for each topic, and nothing counted them against the limit.

**Fix.** It gets a sixteenth of the limit, up to 2,048. Where that is few, its files grow larger. A topic with none takes the place of the idlest if an owner awaits its events, and otherwise stays in memory.

**Test.** `TestManyLateTopicsKeepWithinTheOpenFiles`.

**Cost.** With more late topics than files, more events are read from their bundles again. A limit above 4,096 has room for up to 1,792 fewer connections.

**Found by** an independent tester (a model), on real processes.
