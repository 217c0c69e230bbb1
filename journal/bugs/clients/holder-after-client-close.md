# `Holder.Close` gave an error of neither class once its client was closed

An independent tester of clients (a model) found it.

**How it showed.** After `Client.Close`, it gave a bare `ErrClosed`, where any failure should match `ErrFenced` or `ErrUnknown`.

**The cause.** Only the end of the caller's context was reported as an unknown handover.

**The fix.** Both go through one return, and that error matches `ErrUnknown` as well as its cause.

**Test.** `TestAHolderWhoseClientIsClosedDoesNotKnowOfItsHandover` fails without the fix, and the tester's case passes. It costs nothing, and no attempt failed.
