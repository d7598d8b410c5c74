# Units were chosen without their field or their row

**Found by** independent testers (models).

| How it showed | Fix |
| --- | --- |
| `Pressure[in]` was converted to 763 mm. | A pressure in a unit of length keeps its numbers. Taking it for mercury would be wrong for a column of water. |
| Import stored Ambient Weather's rain rate in `in`. Uploads had the rule already. | Both call one rule, which import applies to each row. |
| WeeWX's CSV had no units, although its database has. | Both use one table, by the row's `usUnits`. |
| `cm/h` was not converted. | It is. |
| `Temp (°C) LGR S/N: 1002` had no unit. | A unit in parentheses may precede a remark with `:` or `#`. Other trailing words would have changed the labels of ordinary files. |

**Cost.** Such files get other labels than before, so a repeated import needs `--overwrite`.

**Tests.** `row_units` in the tests of the files, and `query::pressure_in_a_unit_of_length_is_not_converted_as_rain`.
