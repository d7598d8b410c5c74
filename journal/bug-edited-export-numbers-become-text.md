# Values that a spreadsheet has respelled in an export become text

**Found by** an independent tester (a model). `.5`, `−1.5` and `TRUE` in an edited CSV export were stored as text, with the exit code 0.

**Cause.** Such a row still has an export's form, in which they are text.

**Failed attempt.** Commit `a751495` made an export quote these spellings, like `NA`, so that without quotes they showed another program. I
had assumed that no upload stores them as text. A further tester (a model) uploaded `raining=True`, as Python's `urlencode` writes it. The
backup that 3119c58 made of it then restored a boolean. A backup that changes is worse than a typed number that stays text, so I undid it.
The two files have the same bytes, and no rule can tell them apart.

**Tests.** `uploaded_text_in_an_earlier_export_stays_text` failed with the attempt. Such a file is
[now refused](import-literal-marks.md) without `--file-kind`.
