# The latest reading hid the expiry of later ones

**Found by** an independent tester (a model).

**How it showed.** `latest=true` returned an older reading with `expired_before: null`, for 37 s with a period of 640 s.

**Cause.** `send_latest_reading` cleared the expiry time because readings expire oldest first. That holds only within one range.

**Fix.** The answer keeps an expiry time that is later than the returned reading, also from an earlier scan of the same search.

**Tests.** `latest_reading_reports_only_an_expiry_of_later_ones`.
