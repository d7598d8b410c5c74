# Values that a spreadsheet has respelled in an export become text (open)

**Found by** an independent tester (a model). `.5`, `−1.5` and `TRUE` in an edited CSV export were stored as text, with the exit code 0.

**Cause.** Such a row still has an export's form, in which they are text.

**Failed attempt.** Commit `a751495` made an export quote these spellings, like `NA`, so that without quotes they showed another program. I
had assumed that no upload stores them as text. A further tester (a model) uploaded `raining=True`, as Python's `urlencode` writes it. The
backup that 3119c58 made of it then restored a boolean. A backup that changes is worse than a typed number that stays text, so I undid it.
The two files have the same bytes, and no rule can tell them apart.

**Tests.** `value_that_a_spreadsheet_has_respelled_in_an_export_keeps_its_type` is expected to fail.
`uploaded_text_in_an_earlier_export_stays_text` failed with the attempt.
