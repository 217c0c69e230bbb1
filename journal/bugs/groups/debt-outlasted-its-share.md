# A member waited for a debt that it had long paid

**Found by** a model, in the gauges of a run on 268 machines.

**How it showed.** At one store, three consumers waited for their member's share for over 20 s, while that share was 18 to 30 MB/s and almost nothing was sent from it. It began in a second in which the share was 0.7 MB/s.

**Cause.** A feed set one timer for the time that a debt would take to pay at the share of that moment, and did not set it again when the share grew. Owners were still sent what they earned, four times a second. Readers got nothing.

**Fix.** Each survey sets the timer again, if that makes it sooner.

**Test.** `TestADebtThatWasMadeAtASmallShareIsPaidAtTheNextOne`.

**Cost.** None was measured.
