# Delays stay high for over ten seconds after a power loss

This is open.

**How it showed.** In `TestOverloadPasses/PowerLoss`, every server loses power for 5 s under load, beside liars. Delays must be normal 10 s after the power returns. The test plays one seed, which had come to pass, so the goal was taken for met. Two fixes to blocks' dates then moved that seed to 10.01 and 10.47 s.

More seeds show that it had passed by chance, and that those fixes made no difference overall:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| `a9b1581c`, before them | 9.45 | 10.79 | 11.78 | 10.65 | 9.39 | 10.11 | 11.08 |
| After them | 10.47 | 9.92 | 11.70 | 11.26 | 9.14 | 10.13 | 11.32 |

**The cause** of the remaining time is not traced. [Earlier fixes](burst-at-stores-feeds-itself.md) brought it down from 16.7 s. Nine variants of the second fix to dates were tried on seed 1, and gave 10.47 s or more. Nothing else was tried, and an independent checker (a model) objected to marking the goal without a real attempt.

**Test.** `TestOverloadsMeetTheGoalsThatTheyAreKnownToMiss` checks the same goal with the same seed, and is marked. The case's other goals still bind, and one of them allows at most 15 s.

**Found by** an independent reviewer of the tests (a model), and again by CI.
