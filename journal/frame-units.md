# Units of combined frames

## The problem

`pd.concat` drops `attrs` that differ, and joins columns by name. So 10 °C and 50 °F averaged 30.

## Options

| Option | Verdict |
| --- | --- |
| Name every column by its label, as in `t[degC]` | The only option without a gap, also in Arrow, Parquet and SQL. Not built: it breaks `frame["temperature"]`, which is the manual's first example, for every program, including those that read one station. |
| Labels, and a subclass that resolves a bare name in `frame[...]` | Not built. `loc`, `groupby`, `plot(y=)` and Arrow tables would still break. |
| A `units` dictionary whose `==` raises | Not built. pandas compares `attrs` only if every input has some, and a user's own comparison of units would raise too. |
| Patch `NDFrame.__finalize__` | Not built. It changes pandas for the whole process. |
| Subclasses of `DataFrame` and `Series` | Chosen. `__finalize__` sees the inputs of `concat` and `merge`. |
| Several stations in one call | Chosen too. It uses the existing rule that gives each unit a column, so it has no gap. |

## What the subclasses needed

Of 27 expressions that mix units, 23 raise. Of 47 that do not, none does. pandas 2.1.4, 2.3.3 and 3.1.2 agree.

- An outer `merge` raised nothing at first, because pandas drops the right input's key columns before `__finalize__`. Their units are now kept. That requires
  a selection of columns to remove the other units, or `left.merge(right[["time"]])` would raise.
- pandas concatenates different columns internally, as in `melt`. So only columns of one name are compared.
- `attrs` follow arithmetic, so the correct `(fahrenheit - 32) / 1.8 - celsius` raised. Scaling now removes the unit. Masks have none either.
- Without the `Series` subclass, `pd.concat([a["t"], b["t"]])` mixes. With it, `assert_frame_equal` against a plain frame fails on the class.

## Labels after all

The subclasses left gaps: `rolling` and `describe` drop `attrs`, `merge_ordered` calls no `__finalize__`, a plain frame as the first input makes the result plain, and Arrow and SQL ignore
metadata. Passing the units on through `_constructor` would have closed only the first. So every column is now named by its label, and the subclass has the opposite job: it resolves a bare name.
If it misses a case, the result is a `KeyError` instead of a wrong mean.

The exceptions are the calls that ignore an unknown name or create a column for it: `rename`, `replace`, `round`, `reindex`, `filter` and assignments. `frame.loc[mask, "t"] = nan` would have added a second,
empty `t`. Those are all resolved. An assignment by name takes the unit from the value, or `frame["t"] = (frame["t"] - 32) / 1.8` would leave Celsius under `t[degF]`.
A value without a unit first gave the bare name `t`. A review then replaced both frames' columns by arrays, and they mixed again. Such a column is now `t[from degF]`.

| Also considered | Verdict |
| --- | --- |
| A subclass of `str` with a unit, equal to the bare name | Not built. pandas 3 stores column names as Arrow strings, which drops the subclass. |
| A subclass of `Index` that resolves names | Not built. It would cover every method at once, but `concat` uses the same lookups, and would join `t` with `t[degC]`. |
| Both `t` and `t[degC]` in Parquet | Not built. The bare column would still mix. |

Two `Series` are combined whatever their names, so they keep the check, which now reads their names.

## Plain frames

Testers then found six more faults of the subclasses (`bug-python-frame-subclasses.md`). The claim above, that a missed case is a `KeyError`, was wrong:
pandas aligns on labels silently, and relabelling a scaled frame broke its alignment with an unscaled one. So the subclasses are gone, with 340 lines.

| Option | Verdict |
| --- | --- |
| Wrap more methods | Not built. NumPy's functions and every new release of pandas add cases. |
| Plain frames, with a bare name if the field has one unit | Not built. `pd.concat` of two stations would mix units again. |
| Plain frames with labels | Chosen. `frame["t"]` is a `KeyError`, so a program names the unit of each column that it uses. |
| Keep `attrs["units"]["t"]` | Not kept. It is stale after a conversion, whereas the entry of a label can never be wrong. |
| Name every column without a unit `t[?]` | Not built. It would also break `frame["UV"]` and `frame["reading_count"]`. Only a column beside a labelled one of its field is marked. |

## Joined frames of separate calls

`pd.concat` keeps every label. So a bare name that selects a column of a plain frame also selects it after a join, and the only fix is to mark that column in every frame.

| Option | Verdict |
| --- | --- |
| Mark every number without a unit | It would close the bug, but `frame["temperature"]` would raise for every file that was imported without units. |
| Mark the names of known quantities | Those are the same programs. |
| Mark them in a question with `units` | Chosen. That caller asks for comparable columns, and the peer has given fields of different names one name. The bug stays open for other frames. |
