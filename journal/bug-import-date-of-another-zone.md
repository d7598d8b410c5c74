# A local date was joined with a time in UTC

**Found by** an independent tester (a model). Of `Date,Local Time,UTC Date,Time UTC`, the import took `Date` and `Time UTC`. Rows between
the two midnights were a day off, with the exit code 0.

**Cause.** The date and the time were each chosen by their own name.

**Fix.** If their headers differ in what they say about the zone, and the file has another date or time, it needs `--time-column`.

**Cost.** `Date,Time UTC,Local Time` needs the flag too, since its date may belong to either.

**Test.** `date_is_not_joined_with_the_time_of_another_zone` failed before the fix.
