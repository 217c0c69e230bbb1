# An idle or unlisted topic's archive outlived its age

**How it showed.** Eighty seconds into an age of twelve, an idle topic's last step was still there, and so were all steps of a topic that had unlisted the archive.

**Cause.** The last step was always kept, and an unlisted head was only renewed.

**Fix.** The last step goes too. An unlisted archive goes by the time in the brokers' word on its listing, and by the longer of the topic's ages then and now.

**Tests.** `TestAnIdleOrUnlistedTopicsLastStepsGoAtTheirAge`.

**Cost.** Taking an archive off the list no longer keeps its steps for ever.

**Found by** an independent tester of the operator's tools (a model).
