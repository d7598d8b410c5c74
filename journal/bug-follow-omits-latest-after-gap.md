# `--follow --latest` omitted a latest reading that was in a gap

**Found by** an independent tester (a model). The values had 9 fragments at the start, and were never printed after their holders returned.

**Cause.** The listed keys of the last hour counted as printed after the first question, even an incomplete one. Its repetition then left them out.

**Fix.** They are hidden from the question about the period only, until the one for the latest readings has a complete answer.

**Test.** `follow_prints_the_latest_reading_although_its_first_question_fails`.
