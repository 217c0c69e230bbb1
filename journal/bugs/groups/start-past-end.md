# A lane that started past its end in one topic could not be handed over

**How it showed.** A group of two topics started at offset 10, and one lane of one topic ended at 3. Each release of that lane was refused, so it was taken at the deadline, and `consume --until-end` exited with 4 after 10 s.

**Cause.** An entry beyond the grant's end was refused even if it did not advance, and a lane's strands fail together.

**Fix.** Under the eighth rules only an entry that advances can be past the end.

**Tests.** `TestALaneThatBeginsPastItsEndInOneTopicCanBeHandedOver`.

**Cost.** None.

**Found by** a tester, a model that did not write the code.
