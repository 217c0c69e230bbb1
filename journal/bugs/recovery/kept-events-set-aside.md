# Events that a recovery kept were set aside too

**Open, with no test of its own.** Nothing was lost, and the export says that some of its events may be in the log too.

**How it showed.** `recover-store-ahead.txtar` failed once at `d008727f`, under the race detector on a busy machine. Beside the twelve events that were given up, the broker had set aside two that the new era kept. About a hundred further runs did not show it again.

**Likely cause, from reading.** A broker on an empty folder may pull bundles for the first blocks, and then jump to a checkpoint. If its store has already filed that chapter, nothing files the new copies. They stay loose, and every loose bundle of an earlier era is set aside.

**What a fix needs.** `givenUp.copyFirst` should free a bundle that a kept chapter names.

**Another race in that script** showed in those runs, in about one of four. It stopped the broker half a second after its start, before any checkpoint of its own had said that it has stores, so `inspect` took their bundles for missing. The script now waits for the broker to vote before it sends more.
