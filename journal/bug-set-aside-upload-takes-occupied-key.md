# A set-aside upload had the key of another reading

**Found by** an independent tester (a model). A live packet was stored, and an archive record of its second was spooled when the station was suspended.
The guide's import refused the row, and advised `--overwrite`, which replaced the packet.

**Cause.** An upload with a refused credential was set aside at its own time, without a look at the keys or at the other rows.

**Fix.** The peer reads the keys itself, and takes the first that neither another reading nor another row has. It keeps hashes of the rows in memory, because
reading the file for each row is quadratic.

**Limit.** An upload of the same second between this and the import can still take the key. The import then refuses the row, and loses nothing.

**Test.** `set_aside_upload_gets_the_key_of_no_other_reading`.
