# A feed whose turns take seconds tells of few debts

**How it showed.** In [a check of the promises](../../promise-check.md#with-rations-crowds-and-transactions), a test build slept in five brokers' feeds for each byte that they sent, beside two liars that withheld. Groups fell 23 and 40 s behind, and no broker stated a ration.

**The likely cause.** A feed finds its debts at its surveys, on its own loop. When one turn of that loop takes seconds, so does the time between surveys. Its statements then lapse, it does not count as short, and [no ration](../../decisions/appends-give-way.md) begins. One feed with one owner shows that much. The checker's whole case was not traced again.

| The loop can send this part of what is appended | Statements in 20 s |
|---|---|
| 1.25 | 0 |
| 0.5 | 20 |
| 0.1 | 2 |

**Why it is open.** A real feed's loop only queues bytes, and other goroutines send them. On the worst day at full size the busiest feed's loop was half busy on average, and rations began as they should. [Feeds have since gone by the clock](debts-that-did-not-count.md), which raised the last row only to 3.

**Test.** `TestAFeedWhoseTurnsTakeSecondsStillTellsOfItsDebts` is marked.

**Found by** the independent check of the promises.
