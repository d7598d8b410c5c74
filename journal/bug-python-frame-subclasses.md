# Python's frames gave wrong results without an error

**Found by** independent testers (models). `mean() + 2 * std()` was NaN. `update`, `fillna`, `clip` and `isin` ignored a name that
`frame[...]` accepted. `humidity` hid `humidity[%]`. Celsius values stayed labelled `degF` after `apply`, and `np.maximum` mixed units.

**Cause.** Subclasses wrapped 60 methods of pandas to resolve bare names and track units. Every other method saw only the labels.

**Fix.** Frames are plain, and only a label selects its column (`frame-units.md`). A column without a unit beside a labelled one is `humidity[?]`.

**Cost.** Programs must write `frame["tempf[degF]"]`. Methods that ignore an unknown key, such as `rename`, ignore a bare name. Nothing
stops a program that subtracts `frame["t[degC]"]` from `frame["t[degF]"]`, or assigns to the wrong label. `pd.concat` no longer unites
`attrs["closed_losses"]`. After joining frames that were read separately, `humidity` can again be only a part of its field.

**Tests.** `python/tests/test_frame_units.py`. Its tests of arithmetic, alignment, bare names, conversion and columns without a unit failed before the fix.
