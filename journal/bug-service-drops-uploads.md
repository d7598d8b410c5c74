# Uploads stopped when a peer became a service

**Found by** an independent tester (a model) who followed the guides. The peer ran with `--uploads`, its service did not, and `doctor` said "healthy".

**Cause.** The unit has only the configuration file, and nothing recorded the flag.

**Fix.** The peer records the address, and `systemd-unit` passes it unless the configuration has one. `doctor` warns about a running peer that has logins or spooled
uploads but no listener, which covers a service that was installed earlier, and the packaged one.

**Rejected.** Starting the listener from the record would open a port that no flag closes.

**Test.** `service_keeps_the_upload_address_and_the_doctor_misses_a_listener`.
