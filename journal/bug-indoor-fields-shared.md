# Indoor fields were shared by default

**Found by** a review (a model). Every member could read a home's indoor temperature, humidity and CO2, which show when someone is in, unless its owner had read the guide.

**Fix.** A station's first login of each kind omits them, and says so. `--share-indoor` turns that off. A new secret keeps the setting of the login that it replaces, so that no existing feed changes.
`--omit-field` replaces a login's list, but keeps `indoor`: naming one more sensor must not share the others.

The group was compared with the parsers of public projects for Ecowitt and Ambient Weather. It lacked the air quality monitors, whose fields have `co2` or `aqin`, and it had `rain_in`, which a default must not
drop. Numbered sensors stay shared, because Weather Underground's `temp2f` is outdoors. The command names them.

**Tests.** `new_login_omits_indoor_fields_and_an_existing_one_keeps_its_setting`, `indoor_group_has_the_indoor_fields_of_each_protocol_and_no_others`.

An independent tester (a model) then found that a unit hid an indoor name, as in `inTemp_F`, and that `pressure_in` and `et_in` were dropped. A unit may now follow any indoor name, and more quantities
in inches are listed. An unknown name with `_in` is still omitted, because a published reading cannot be recalled. The second test has these names.
