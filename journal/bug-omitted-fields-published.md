# Fields that `--omit-field` called private were published

**Found by** an independent tester (a model), on real peers, in three forms. The guide's command added a password login, while the Ecowitt
console kept using its passkey login. A new password took the options of the passkey's login. And `indoor_temperature` or
`indoorhumidity[%]`, as tables show them, matched no parameter.

**Cause.** Options belong to one login's file, and a new login took those of the station's first file in path order. Names were compared only with
the console's parameters.

**Fix.** The flag adds its names to the station's other login. Without a flag, a login keeps the options of the one of its kind that it replaces. The
first of its kind takes the other's omitted fields, but not its URL, because a service takes one protocol. The command prints the options of each login.
A name matches the parameter, its label, its common name, or `name_2`. `ID`, `action` and `dateutc` cannot be omitted, and are refused.

**Rejected.** One file of options for each station needs a migration that merges two lists, and so changes existing logins.

**Also fixed.** Omitting `stationtype` changed the unit of `hourlyrainin`, because the parameter was gone before the unit was chosen.

**Tests.** `omitted_fields_apply_to_every_login_and_a_new_secret_keeps_its_own_options`, `field_is_omitted_by_each_name_that_an_answer_shows`,
`omitted_field_still_determines_the_unit_of_another`.
